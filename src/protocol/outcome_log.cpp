#include "protocol/outcome_log.hpp"

#include <algorithm>

#include "protocol/markers.hpp"

namespace stile::protocol {

using Kind = wire::Outcome::Kind;

void OutcomeLog::make_room() {
  entries_.reserve(entries_.size() + 1);
  refused_.make_room();
}

void OutcomeLog::log_result(Sequence call, const CallResult& result) {
  Entry& entry = entries_.push({call, Kind::handled, result});
  entry.result.size = std::min<std::uint8_t>(result.size, kMaxResultBytes);
}

void OutcomeLog::log_refusal(Sequence sequence, Errc reason, bool written_in_part) {
  entries_.push({sequence, written_in_part ? Kind::stopped : Kind::refused, {.status = reason}});
}

void OutcomeLog::note_refusal(Sequence sequence, Errc reason) {
  refused_.insert({sequence, sequence + 1});
  last_reason_ = reason;
}

Errc OutcomeLog::refusal_among(Range operations) const {
  const bool confirmed = operations.contains(last_confirmed_refusal_);
  STILE_RARE_IF(confirmed, "target: a call follows a confirmed refusal");
  const bool unconfirmed = refused_.first_from(operations.begin) < operations.end;
  return confirmed || unconfirmed ? last_reason_ : Errc::ok;
}

void OutcomeLog::compose(const TargetChannel& channel, ByteQueue& output) {
  constexpr std::size_t kPerFrame = wire::kMaxBodyBytes / (sizeof(wire::Outcome) + kMaxResultBytes);
  std::uint64_t& place = places_[&channel];
  for (place = std::max(place, entries_.head()); place < entries_.tail();) {
    const std::size_t frame_at = output.size();
    wire::Header header{.type = wire::FrameType::outcomes};
    output.append_value(header);
    for (const auto end = std::min(entries_.tail(), place + kPerFrame); place < end; ++place) {
      const auto& [sequence, kind, result] = entries_[place];
      output.append_value(wire::Outcome{sequence, kind, result.status, result.size});
      output.append(result.bytes());
    }
    header.body_bytes = static_cast<std::uint32_t>(output.size() - frame_at - sizeof header);
    output.overwrite(frame_at, header);
  }
}

void OutcomeLog::confirm(Sequence confirmed) {
  while (!entries_.empty() && entries_.front().sequence < confirmed) entries_.pop();
  for (const Range run : refused_.ranges()) {
    if (run.begin >= confirmed) break;
    last_confirmed_refusal_ = Sequence{raw(std::min(run.end, confirmed)) - 1};
  }
  refused_.erase_below(confirmed);
}

std::size_t OutcomeLog::heap_bytes() const {
  constexpr std::size_t kBytesPerRange = 64;
  return sizeof *this + entries_.capacity() * sizeof(Entry) +
         refused_.ranges().size() * kBytesPerRange;
}

}  // namespace stile::protocol
