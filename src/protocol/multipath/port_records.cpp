#include "protocol/multipath/port_records.hpp"

#include <algorithm>
#include <utility>

namespace stile::protocol {

void PortRecords::note(Route route, const LaneFinding& finding, Instant now) {
  using Kind = LaneFinding::Kind;
  const std::lock_guard lock(mutex_);
  OwnPort& own = ports_.at(route.own_port);
  auto* far = std::ranges::find(own.far_ports, route.far_port, &FarPort::name);
  if (finding.kind == Kind::answered || finding.kind == Kind::passed) {
    if (far != own.far_ports.end()) far->record.note(finding, now);
    return own.record.note(finding, now);
  }

  if (far == own.far_ports.end()) {
    far = std::ranges::min_element(own.far_ports, {},
                                   [](const FarPort& each) { return each.record.blamed_at(); });
    *far = {.name = route.far_port};
  }
  // A far port that is known to be bad says nothing more of ours, however often it fails.
  const bool is_news = finding.is_a_strike() && !far->record.is_on_probation(now) &&
                       std::exchange(own.last_witness, route.far_port) != route.far_port;
  const bool is_silence = finding.kind != Kind::slow &&
                          (!far->record.is_unanswered(now) || own.record.is_unanswered(now));
  far->record.note(finding, now);
  if (is_news) own.record.note({.kind = Kind::slow, .since = finding.since}, now);
  if (is_silence) own.record.note({.kind = Kind::unanswered}, now);
  clean_at_.store(now + LaneRecord::kRemembered, std::memory_order_relaxed);
}

LaneRecord PortRecords::read(Route route, Instant now) const {
  const std::lock_guard lock(mutex_);
  const OwnPort& own = ports_.at(route.own_port);
  const auto* const found = std::ranges::find(own.far_ports, route.far_port, &FarPort::name);
  const LaneRecord far = found != own.far_ports.end() ? found->record : LaneRecord();
  LaneRecord record =
      own.record.is_on_probation(now) && !far.is_on_probation(now) ? own.record : far;
  record.share_silence_of(own.record);
  record.share_silence_of(far);
  return record;
}

}  // namespace stile::protocol
