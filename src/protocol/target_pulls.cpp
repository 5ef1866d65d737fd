// Puts whose bytes are pulled, and gets that are answered by a loan. Order, duplicates and keys are
// judged as for any other. All that goes wrong has one remedy: the channel is closed, and whatever
// it has pinned or is writing stays so until handle_closed().
#include <algorithm>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

TargetReferences& Target::references(TargetChannel& channel) {
  if (!channel.references) channel.references = std::make_unique<TargetReferences>(held_);
  has_met_references_ = true;
  return *channel.references;
}

// The channel reads on, so what they wait for can come behind them.
bool Target::take_references(TargetChannel& channel) {
  const auto rest = std::span(channel.arrivals).subspan(channel.next);
  const Arrival& first = rest.front();
  const auto end = std::ranges::find_if(rest, [&](const Arrival& each) {
    return !each.is_put_by_reference() || each.barrier != first.barrier;
  });
  const std::span<const Arrival> run(rest.begin(), end);
  if (!is_wanted(first)) {
    drop_reference(channel, first);
    ++channel.next;
    return true;
  }
  const bool due = is_due(first);
  if (!references(channel).waiting.push(run, due)) {
    STILE_RARE("target: no room for references");
    channel.wait = due ? Wait::mover : Wait::memory;
    return false;
  }
  channel.next += static_cast<std::uint32_t>(run.size());
  return true;
}

void Target::drop_reference(TargetChannel& channel, const Arrival& put) {
  references(channel).note_settled(put.descriptor.length);
  if (put.sequence < rejected_) ++counters_.duplicates_dropped;
}

Pull* Target::poll_pull(TargetChannel& channel, std::size_t most_bytes, Instant now) {
  if (!channel.references || !channel.is_open()) return nullptr;
  TargetReferences& references = *channel.references;
  references.pulls.note_started(now);
  if (now >= channel.pulls_due()) {
    STILE_RARE("target: a mover is closed for being late");
    handle_broken(channel);
    return nullptr;
  }
  if (references.waiting.next() == nullptr || most_bytes == 0 || references.pulls.is_full())
    return nullptr;

  lease_.read(host_.clock);
  Pull* pull = nullptr;
  bool took_any = false;
  for (const Arrival* next = nullptr; (next = references.waiting.next()) != nullptr;
       references.waiting.pop(), took_any = true) {
    const Arrival& put = *next;
    if (!is_wanted(put)) {
      STILE_RARE("target: a waiting reference was overtaken");
      drop_reference(channel, put);
      continue;
    }
    if (!is_due(put)) break;
    if (pull != nullptr && (put.sequence != pull->operations.end || pull->size_bytes >= most_bytes))
      break;
    if (duplicate_is_at_work(put)) {
      hurry_duplicate_of(put);
      break;
    }
    const Resolved to = channel.pins.resolve(put);
    if (to.error != Errc::ok) {
      references.note_settled(put.descriptor.length);
      reject(channel, put.sequence, to.error);
      continue;
    }
    if (pull == nullptr) {
      pull = &references.pulls.begin(put.sequence);
      pull->device = to.device;
      pull->expires = lease_.deadline();
    }
    if (to.device != pull->device) break;
    if (pull->pins.empty() || !channel.pins.has_pinned(*pull->pins.back()))
      pull->pins.push_back(host_.sockets.lender(channel)->keep(channel.pins.hand_over()));
    pull->add(put.source_bytes(), to.layout_of(put));
  }
  if (!took_any) return nullptr;
  if (channel.wait == Wait::mover) wake(channel);
  follow_up(channel);
  // Last, since there is no pull if memory has run out.
  if (pull != nullptr) mark_begun(pull->operations);
  return pull;
}

void Target::end_pull(TargetChannel& channel, Pull& pull, bool ok, Instant now) {
  const Range puts = pull.operations;
  const std::size_t size_bytes = pull.size_bytes;
  STILE_RARE_IF(!ok, "target: a pull fails");
  // If it has been closed meanwhile, its puts may belong to an era that has ended.
  if (!ok || !channel.is_open()) return handle_broken(channel);
  applied_.make_room();
  channel.references->pulls.end(pull, now);
  channel.references->note_settled(size_bytes);
  held_.discard(puts);  // A duplicate may have been staged in full meanwhile.
  applied_.insert(puts);
  counters_.applied_operations += puts.size();
  counters_.applied_bytes += size_bytes;
  unreported_bytes_ += static_cast<std::uint32_t>(size_bytes);
  handle_activity(channel, now);
  lease_.read(host_.clock);
  follow_up(channel);
}

// As with any hang-up, the origin may have died.
void Target::handle_broken(TargetChannel& channel) noexcept {
  if (channel.is_open()) {
    lease_.read(host_.clock);
    lease_.handle_hang_up();
  }
  close(channel);
}

// As after a landing that has hung: the puts fail, and so does every reset until the mover closes.
void Target::handle_stuck(TargetChannel& channel, Instant now) {
  if (!channel.references) return;
  channel.references->is_stuck = true;
  for (const Pull& pull : channel.references->pulls.all()) {
    for (Sequence at = pull.operations.begin; at < pull.operations.end; ++at) {
      if (channel.hello.era != era_ || at >= rejected_ || applied_.contains(at)) continue;
      soft_ ? refuse_softly(at, Errc::device_failed) : stop_at(at, Errc::device_failed);
    }
  }
  volunteer_news(now - kHeartbeat);
  wake_all();
}

bool Target::has_hung_put() noexcept {
  const auto is_hung = [](const auto& each) {
    return each->has_stuck_mover() && !each->references->pulls.empty();
  };
  return (landings_ && landings_->has_hung_put()) || std::ranges::any_of(channels_, is_hung);
}

bool Target::is_pulling_on_time(const TargetChannel& channel, Instant now) const {
  return host_.sockets.has_ended_pulls(channel) ||
         now < channel.references->pulls.overdue_at(tuning_.retransmit_after +
                                                    2 * channel.round_trip);
}

// Only what is due is pulled, so the floor is about to rise.
bool Target::is_pulling_on_time(Instant now) const {
  return std::ranges::any_of(channels_, [&](const auto& each) {
    return each->is_open() && each->references && !each->references->pulls.empty() &&
           !host_.sockets.is_neglected(*each) && is_pulling_on_time(*each, now);
  });
}

bool Target::is_being_pulled(Sequence put) const {
  return std::ranges::any_of(channels_, [&](const auto& each) {
    return each->references && each->references->pulls.contains(put);
  });
}

// The origin has given up on that pull, and its hang-up may be as stuck as the pull is.
void Target::hurry_duplicate_of(const Arrival& put) {
  for (const auto& each : channels_) {
    if (!each->references || !each->references->pulls.contains(put.sequence)) continue;
    STILE_RARE("target: a duplicate waits for a pull");
    if (each->references->contest(put.sequence)) wake(*each);
  }
}

// One that is pulling asks again when that ends.
void Target::wake_those_that_can_pull(const TargetChannel& running) {
  for (const auto& other : channels_) {
    if (other.get() == &running || !other->is_open() || !other->references) continue;
    const Arrival* const next = other->references->waiting.next();
    if (next == nullptr || !other->references->pulls.empty()) continue;
    const Arrival& put = *next;
    if (is_wanted(put) && !is_due(put)) continue;
    if (is_wanted(put) && duplicate_is_at_work(put)) {
      hurry_duplicate_of(put);
    } else {
      wake(*other);
    }
  }
}

// False if it is to be answered as any other is, with its bytes or its refusal.
bool Target::answer_by_loan(TargetChannel& channel, const Arrival& get) {
  if (is_stale(get) || references(channel).loans.is_full()) return false;
  const Resolved from = channel.pins.resolve(get);
  if (from.error != Errc::ok) return false;
  RegionPin pin(host_.regions.pin(get.descriptor.key), Unpin{&host_.regions});
  Lender& lender = *host_.sockets.lender(channel);
  Sources sources;
  if (!pin || !sources.lend(lender, from.layout_of(get))) return false;
  channel.references->loans.add(get.sequence, lender.keep(std::move(pin)));
  wire::append_frame(channel.output, wire::FrameType::reply,
                     wire::Reply{.sequence = get.sequence, .by_reference = 1},
                     sources.bytes().size());
  channel.output.append(sources.bytes());
  if (is_wanted(get)) mark_applied(get);
  return true;
}

// The origin of a closed channel may still be reading, whatever it has confirmed in a later era.
void Target::release_loans() {
  for (const auto& each : channels_) {
    if (!each->references || !each->is_open()) continue;
    const Lender* const lender = host_.sockets.lender(*each);
    if (lender == nullptr || !lender->is_reading_in_vain())
      each->references->loans.release_below(confirmed_);
  }
}

// Referenced bytes count as the stream's do, once they are pulled. Those that wait for something
// other than the mover have arrived, as staged puts have: a lane that seemed to owe them would be
// too full for the retransmission that they wait for. Nor do they make it busy, which would hide a
// stream that has stalled with that retransmission in it.
void Target::report_on_references(const TargetChannel& channel, wire::LaneReport& report,
                                  Instant now) const {
  const TargetReferences& references = *channel.references;
  report.arrived_bytes += references.settled_bytes();
  const Pulls& pulls = references.pulls;
  if (host_.sockets.is_neglected(channel)) return;
  if (pulls.empty()) {
    report.arrived_bytes += references.waiting.payload_bytes();
    return;
  }
  report.busy = is_pulling_on_time(channel, now);
  report.pull_is_overdue = !report.busy;
  STILE_RARE_IF(report.pull_is_overdue, "target: a pull is reported to stand still");
  const std::int64_t quiet_us = report.busy ? 0 : (now - pulls.moved_at()) / 1us;
  report.quiet_us = static_cast<std::uint32_t>(std::clamp<std::int64_t>(quiet_us, 0, UINT32_MAX));
}

}  // namespace stile::protocol
