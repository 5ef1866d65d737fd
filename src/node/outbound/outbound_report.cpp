// What an endpoint tells its caller and its operator: errors, counters and snapshots.
#include <fmt/format.h>

#include <new>

#include "node/devices/stager.hpp"
#include "node/outbound/outbound.hpp"

namespace stile::node {
namespace {

bool is_atomic(protocol::wire::Opcode opcode) {
  return opcode == protocol::wire::Opcode::atomic || opcode == protocol::wire::Opcode::fetch;
}

std::string_view noun(protocol::wire::Opcode opcode) {
  if (opcode == protocol::wire::Opcode::put) return "a put";
  if (protocol::wire::is_call(opcode)) return "a call";
  return opcode == protocol::wire::Opcode::get ? "a get" : "an atomic";
}

/// As from a proxy with nobody behind it.
constexpr std::uint8_t kHangUpsOfARefusal = 3;

}  // namespace

void Outbound::Access::note_lane_error(protocol::LaneId lane, std::string_view message,
                                       LaneReply reply) const noexcept {
  CompactVector<LaneError>& errors = outbound_.lane_errors_;
  const std::size_t at = protocol::raw(lane);
  try {
    errors.resize(std::max(errors.size(), at + 1));
    if (errors[at].at < outbound_.origin_.silent_since_unexcused()) errors[at].hang_ups = 0;
    if (reply == LaneReply::hang_up && errors[at].hang_ups < kHangUpsOfARefusal)
      ++errors[at].hang_ups;
    errors[at].at = clock_now();
    errors[at].reply = reply;
    errors[at].message = message;
  } catch (const std::exception&) {  // Memory has run out.
    if (at < errors.size()) errors[at].message.clear();
    static_assert(kMaxLanes <= 16);
    outbound_.starved_lanes_ |= 1U << at;
  }
}

protocol::Watch::Lanes Outbound::refused_lanes() const {
  protocol::Watch::Lanes refused;
  if (identity_.is_turned_away(situation())) return refused.set();
  const std::size_t count = std::min(lane_errors_.size(), lanes_.address().lanes.size());
  for (std::size_t at = 0; at < count; ++at) {
    const LaneError& error = lane_errors_[at];
    if (error.reply == LaneReply::not_yet || was_silent(at)) continue;
    // Its process has been replaced, which it has yet to see for itself.
    if (error.reply == LaneReply::refusal && awaited() != wanted()) continue;
    refused[at] = true;
    // The peer itself would say the same on every lane. But a port may lead to a stranger.
    const bool is_final = error.reply == LaneReply::denial || error.reply == LaneReply::outdated;
    const protocol::LaneId lane{static_cast<std::uint8_t>(at)};
    if (is_final && peer_->watch().has_answered_by(lanes_.number(lane), awaited()))
      return refused.set();
  }
  return refused;
}

std::string_view Outbound::lane_error(std::size_t lane, Instant since) const {
  if (lane < lane_errors_.size()) {
    if (lane_errors_[lane].at < since) return {};
    if (!lane_errors_[lane].message.empty()) return lane_errors_[lane].message;
  }
  return (starved_lanes_ >> lane & 1U) != 0 ? kOutOfMemory : std::string_view();
}

bool Outbound::was_silent(std::size_t lane) const {
  if (lane_error(lane, origin_.silent_since_unexcused()).empty()) return true;
  if (lane >= lane_errors_.size()) return false;  // Memory has run out.
  const LaneError& last = lane_errors_[lane];
  return last.reply == LaneReply::none ||
         (last.reply == LaneReply::hang_up && last.hang_ups < kHangUpsOfARefusal);
}

Error Outbound::explain(const protocol::Origin::Failure& failure) const noexcept try {
  const bool is_ours = !failure.rejected || failure.rejected->at.key == RegionKey{0};
  if (failure.code == Errc::device_failed && is_ours && !failure.hung_put && stager_)
    return stager_->failure();
  std::string message = fmt::format("peer {}", lanes_.name().to_string());
  if (const auto& request = failure.rejected; request && request->is_list()) {
    message += fmt::format(" rejected {} of {} pages of {} bytes, the first of them at offset {}",
                           noun(request->opcode), request->entries(),
                           request->length / request->entries(), request->at.offset);
  } else if (request) {
    message += fmt::format(" rejected {} of {} bytes at offset {}", noun(request->opcode),
                           request->length, request->at.offset);
  }
  message += fmt::format(": {}", stile::describe(failure.code));
  if (failure.code == Errc::peer_restarted && origin_.last_met() == protocol::Incarnation::unknown)
    message += "; the process that its address names has been replaced, so resolve() it again";
  if (failure.unsent && failure.code == Errc::peer_restarted &&
      !origin_.presumes(origin_.last_met())) {
    message +=
        "; it was not sent, since the process that its address names has been replaced: resolve() "
        "it again";
  } else if (failure.unsent && failure.code == Errc::peer_restarted) {
    message +=
        "; it was not sent, since the node that answers has only some of the peer's lanes: connect "
        "to the peer's present address, or first issue work with one of its handles";
  } else if (failure.unsent) {
    message +=
        "; it was not sent, since its handle is of another process: get the peer's present handle, "
        "and reset the endpoint";
  }
  if (failure.hung_put) message += "; an earlier put may yet land there, so reset again later";
  if (failure.code == Errc::access_denied && failure.rejected &&
      is_atomic(failure.rejected->opcode))
    message += "; no region on a GPU takes atomics";
  bool was_silence = false;
  if (failure.code == Errc::peer_failed) {
    bool had_no_route = true;  // That says nothing of the peer. One such lane may never have any.
    for (unsigned lane = 0; lane < lanes_.address().lanes.size(); ++lane) {
      const std::string_view error =
          lane_error(raw(lanes_.lane(lane)), origin_.silent_since_unexcused());
      message += fmt::format("; lane {}: {}", lane, error.empty() ? "no answer" : error);
      const std::size_t at = raw(lanes_.lane(lane));
      was_silence |= was_silent(at);
      had_no_route &= at < lane_errors_.size() && lane_errors_[at].reply == LaneReply::no_route;
    }
    was_silence |= had_no_route;
  }
  Error error(failure.code, std::move(message));
  error.set_silence(was_silence);
  return error;
} catch (const std::bad_alloc&) {
  return Error(failure.code);
}

protocol::Incarnation Outbound::last_met() const {
  const std::lock_guard lock(mutex_);
  return origin_.last_met();
}

Counters Outbound::counters() const {
  const std::lock_guard lock(mutex_);
  return origin_.counters();
}

std::uint64_t Outbound::fallback_bytes() const {
  const std::lock_guard lock(mutex_);
  return origin_.fallback_bytes();
}

void Outbound::add_to(Snapshot& totals) const {
  const std::lock_guard lock(mutex_);
  partners_.add_sent_bytes(origin_, totals.lanes);
  origin_.add_to(totals);
}

const LaneMeter& Outbound::meter() {
  const std::lock_guard lock(mutex_);
  if (!meter_) meter_ = std::make_unique<LaneMeter>();
  return *meter_;
}

void Outbound::update_meter() noexcept {
  const auto sent_by = [this](unsigned at) { return origin_.sent_bytes(lanes_.lane(at)); };
  meter_->update(static_cast<unsigned>(lanes_.address().lanes.size()), sent_by,
                 origin_.counters().reissued_bytes);
}

EndpointSnapshot Outbound::describe() const {
  EndpointSnapshot snapshot{.error = submissions_.error()};
  const std::lock_guard lock(mutex_);
  snapshot.peer = lanes_.address();
  origin_.describe(snapshot);
  const Instant now = clock_now();
  snapshot.held_for = now - std::min({now, origin_.held_since(), awaits_admission_since()});
  snapshot.queued_operations += submissions_.size() + commands_.size() - taken_;
  health_.describe(snapshot, now);
  std::vector<ports::Partner> expected;
  if (!partners_.knows(snapshot.lanes.size() - 1)) expected = pairing(*context_->ports.states());
  for (std::size_t at = 0; at < snapshot.lanes.size(); ++at) {
    LaneSnapshot& lane = snapshot.lanes[at];
    lane.last_error = lane_error(at);
    lane.own_lane = partners_.knows(at) || at >= expected.size() ? partners_[at] : expected[at];
    // The protocol takes a lane that is never dialled for one that fails.
    if (!lane.own_lane) lane.state = LaneState::idle;
  }
  std::swap(snapshot.lanes.front(), snapshot.lanes[lanes_.number(protocol::LaneId{0})]);
  return snapshot;
}

}  // namespace stile::node
