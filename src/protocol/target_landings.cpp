// Puts into a device's memory, and gets from it. Order, duplicates and keys are judged as for any
// other: what gets here has just been resolved.
#include <algorithm>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {

using State = Landing::State;
using Way = Landing::Way;

Landings& Target::landings() {
  if (!landings_) landings_ = std::make_unique<Landings>(host_.regions);
  return *landings_;
}

// For a put that is here in full. False if it has to wait for a buffer.
bool Target::admit(TargetChannel& channel, const Arrival& put, Resolved to, bool was_held) {
  const std::size_t size = put.descriptor.length;
  const Landings::Opened landing =
      landings().with_room_for(size, *to.device, Way::to_device, was_held ? nullptr : &channel);
  if (!landing) {
    STILE_RARE_IF(was_held, "target: a held put waits for a buffer");
    if (landing.error() == Errc::try_again) return false;
    reject(channel, put.sequence, landing.error());
    return true;
  }
  (*landing)->make_room(put);
  landings_->admit({put.sequence, put.sequence + 1});
  std::copy_n(put.data, size, (*landing)->add(put, to.at, channel.pins).data());
  return true;
}

// Aims a read at one buffer, for as many of the bundle's puts as it holds, and returns their
// number. What has come of the first stays in the input too, in case the rest does not come now.
std::size_t Target::plan_landing(TargetChannel& channel, Resolved to) {
  const auto rest = std::span(channel.arrivals).subspan(channel.next);
  const Landings::Opened opened = landings().open(*to.device, Way::to_device, &channel);
  if (!opened) {
    STILE_RARE("target: a read waits for a buffer");
    if (opened.error() == Errc::try_again) {
      channel.wait = Wait::buffer;
    } else {
      reject(channel, rest.front().sequence, opened.error());
    }
    follow_up(channel);
    return 0;
  }
  Landing& landing = **opened;
  landing.state = State::filling;
  const MutableBytes first = landing.add(rest.front(), to.at, channel.pins);
  std::ranges::copy(channel.input.bytes(), first.begin());
  channel.slices.push_back(first.subspan(channel.input.size()));

  for (const Arrival& put : rest.subspan(1, std::min(rest.size(), kMaxPayloadSlices) - 1)) {
    if (!may_join_read(put) || !landing.has_room_for(put.descriptor.length)) break;
    const Resolved next = channel.pins.resolve(put);
    if (next.device != to.device) break;
    channel.slices.push_back(landing.add(put, next.at, channel.pins));
  }
  return landing.entries.size();
}

// Admits the puts that a read has brought in full. The start of another goes back to the input, so
// that a lane which stalls keeps no buffer.
void Target::end_filling(TargetChannel& channel, Landing& landing, std::size_t count) {
  const std::size_t early_bytes = channel.input.size();
  std::size_t whole = 0;
  for (; whole < landing.entries.size() && count >= channel.slices[whole].size(); ++whole)
    count -= channel.slices[whole].size();
  if (whole == landing.entries.size()) {
    channel.input.commit(count);
  } else {
    STILE_RARE_IF(count > 0, "target: half a put leaves its buffer");
    channel.input.append(channel.slices[whole].first(count));
  }
  if (whole == 0) return landings_->drop(landing);

  channel.input.consume(early_bytes);
  channel.next += static_cast<std::uint32_t>(whole);
  while (landing.entries.size() > whole) landing.remove_last();
  const Range puts{landing.pieces.front().sequence, landing.pieces.front().sequence + whole};
  landings_->admit(puts);
  held_.discard(puts);  // Duplicates may have been staged in full during the read.
  landing.state = State::ready;
}

Errc Target::fetch(TargetChannel& channel, const Arrival& get, Resolved from) {
  const Landings::Opened landing =
      landings().with_room_for(get.descriptor.length, *from.device, Way::to_host, &channel);
  STILE_RARE_IF(!landing, "target: a get waits for a buffer");
  if (!landing) return landing.error();
  (*landing)->add(get, from.at, channel.pins);
  return Errc::ok;
}

Landing* Target::next_landing() noexcept {
  while (Landing* const landing = landings_->next_ready()) {
    if (landing->pieces.empty()) {  // Memory ran out.
      landings_->drop(*landing);
      continue;
    }
    landing->state = State::under_way;
    if (landing->way == Way::to_device) landing->expires = lease_.deadline();
    const Arrival* const due = next_due();
    if (due != nullptr && due->descriptor.opcode == wire::Opcode::call) {
      for (const auto& channel : channels_) wake(*channel);
    }
    return landing;
  }
  return nullptr;
}

void Target::end_landing(Landing& landing, Errc outcome) {
  landing.pins.clear();
  landing.outcome = outcome;
  if (landing.way == Way::to_device && outcome == Errc::device_failed) landings_->give_up(landing);
  // Whoever runs next applies what has waited for it, and acknowledges.
  const bool has_bearer = landing.bearer != nullptr && landing.bearer->is_open();
  for (const auto& channel : channels_) {
    if (!has_bearer || channel.get() == landing.bearer) wake(*channel);
  }
  STILE_RARE_IF(landing.bearer == nullptr && !has_channels(),
                "target: a landing outlives its lanes");
  if (landing.way == Way::to_host && has_bearer) {
    landing.state = State::fetched;
    return;
  }
  try {
    if (landing.way == Way::to_device && !landing.disowned) settle(landing);
  } catch (...) {
    landings_->drop(landing);
    landings_->disown();
    throw;
  }
  landings_->drop(landing);
}

void Target::settle(const Landing& landing) {
  // Duplicates of its puts may have been dropped, and only a lost connection makes sure of more.
  if (landing.outcome == Errc::try_again) {
    STILE_RARE("target: a landing expires");
    landings_->disown();
    return abandon();
  }
  for (const auto& [sequence, size_bytes] : landing.entries) {
    if (landing.outcome == Errc::ok) {
      mark_applied(
          {.sequence = sequence, .descriptor = {.length = static_cast<std::uint32_t>(size_bytes)}});
    } else if (soft_) {
      refuse_softly(sequence, landing.outcome);
    } else if (sequence < rejected_) {
      stop_at(sequence, landing.outcome);
    }
  }
  landings_->forget_below(applied_.floor());
}

// Its lane is then not to blame. One that has no room to hold an early operation waits for the
// floor, and so for the others' landings too.
bool Target::awaits_device(const TargetChannel& channel) const {
  if (!landings_) return false;
  if (channel.wait != Wait::memory) return landings_->has_work_of(channel);
  return has_landings() || std::ranges::any_of(channels_, [](const auto& each) {
           return each->wait == Wait::buffer;
         });
}

void Target::handle_free_buffer() noexcept {
  const bool holds_work = next_due() != nullptr;
  for (const auto& channel : channels_) {
    if (holds_work || channel->wait == Wait::buffer || channel->has_gets()) wake(*channel);
  }
}

}  // namespace stile::protocol
