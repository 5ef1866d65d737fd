// From gets to their replies.
//
// A reply is a copy, and not a view of the region. Memory may change while a get reads it, and the
// checksum must be of the bytes that are sent. And a reply may wait for a full socket, which a
// revocation must not.
//
// A get is simply read again if it comes again: the origin lets nothing that is fenced behind it
// leave before it has a reply. For the same reason its failure needs no record here, unless
// refusals are soft.
#include <algorithm>
#include <tuple>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {
namespace {

std::size_t reply_bytes(std::size_t length) {
  return sizeof(wire::Header) + sizeof(wire::Reply) + length;
}

}  // namespace

// Its reply would be dropped. And what is fenced behind it may be landing, which a copy would race.
bool Target::is_stale(const Arrival& get) const {
  return get.sequence < std::max(confirmed_, replied_) && applied_.contains(get.sequence);
}

void Target::set_copying(TargetChannel& channel, bool copying) {
  channel.copying = copying;
  oldest_copy_ = Sequence::none;
  for (const auto& each : channels_) {
    if (!each->copying) continue;
    oldest_copy_ = std::min(oldest_copy_, each->gets->oldest_copy);
  }
}

bool Target::take_get(TargetChannel& channel, const Arrival& get) {
  // No origin sends a get before its flush is over.
  if (!is_ready(get) && !channel.has_gets()) {
    refuse(channel);
    return false;
  }
  // The gets ahead of it count as applied only once they are answered.
  const std::size_t most_bytes = tuning_.unsent_reply_bytes / (short_of_memory_ ? 32 : 1);
  if (!is_ready(get) || channel.output.size() + channel.asked_bytes() >= most_bytes) {
    STILE_RARE("target: replies back up");
    channel.wait = Wait::output;
    return false;
  }
  if (get.sequence >= rejected_) return true;
  if (get.by_reference && answer_by_loan(channel, get)) return true;
  if (!channel.gets) channel.gets = std::make_unique<TargetChannel::Gets>();
  channel.gets->unanswered.push(get);
  channel.gets->reply_bytes += reply_bytes(get.descriptor.length);
  if (get.descriptor.length > wire::kMaxInlineBytes && !std::exchange(channel.pulls, true))
    channel.served_beyond = confirmed_;
  return true;
}

std::span<Copy> Target::begin_copy(TargetChannel& channel) {
  if (!channel.has_gets() || !channel.is_open()) return {};
  auto& [unanswered, asked_bytes, copies, oldest_copy] = *channel.gets;
  oldest_copy = Sequence::none;
  // The output must not move under the copies that point into it.
  std::ignore = channel.output.room(asked_bytes);
  const std::size_t asked_before = asked_bytes;
  for (; !unanswered.empty(); unanswered.pop()) {
    const Arrival get = unanswered.front();
    if (!copies.empty() && !channel.pins.has_room_for(get.descriptor.key)) break;
    if (is_stale(get)) {
      STILE_RARE("target: confirmed get dropped");
      ++counters_.duplicates_dropped;
      asked_bytes -= reply_bytes(get.descriptor.length);
    } else if (!answer(channel, get)) {
      break;
    }
  }
  STILE_RARE_IF(!unanswered.empty() && !copies.empty(), "target: gets need more pins than it has");
  if (landings_) answer_fetched(channel);
  set_copying(channel, !copies.empty());
  if (channel.copying) return copies;
  // If they were all stale, no write will come to make room.
  if (channel.wait == Wait::output && asked_bytes < asked_before) wake(channel);
  lease_.read(host_.clock);
  follow_up(channel);
  return copies;
}

// False if it has to wait for a buffer, or for the copies that need the channel's pin.
bool Target::answer(TargetChannel& channel, const Arrival& get) {
  TargetChannel::Gets& gets = *channel.gets;
  Resolved from = channel.pins.resolve(get);
  if (from.device != nullptr) {
    from.error = gets.copies.empty() ? fetch(channel, get, from) : Errc::try_again;
    if (from.error != Errc::device_failed) return from.error == Errc::ok;
  }
  const Layout source = from.error == Errc::ok ? get.layout_at(from.at) : Place();
  begin_reply(channel, get.sequence, source, from.error);
  gets.oldest_copy = std::min(gets.oldest_copy, get.sequence);
  gets.reply_bytes -= reply_bytes(get.descriptor.length);
  return true;
}

void Target::answer_fetched(TargetChannel& channel) {
  while (Landing* const landing = landings_->find(channel, Landing::State::fetched)) {
    // Memory ran out, and a lost connection has the origin ask again.
    if (landing->outcome == Errc::try_again) return close(channel);
    const bool ok = landing->outcome == Errc::ok;
    MutableBytes rest = landing->buffer->bytes;
    for (const Landing::Entry& get : landing->entries) {
      begin_reply(channel, get.sequence, Place{rest.data(), ok ? get.size_bytes : 0},
                  landing->outcome);
      rest = rest.subspan(get.size_bytes);
      channel.gets->reply_bytes -= reply_bytes(get.size_bytes);
    }
    landing->state = Landing::State::replying;
    if (!ok) landings_->drop(*landing);
  }
}

void Target::begin_reply(TargetChannel& channel, Sequence get, const Layout& from, Errc error) {
  make_room_for(from, channel.gets->copies);
  wire::append_frame(channel.output, wire::FrameType::reply,
                     wire::Reply{.sequence = get, .code = error}, from.size());
  if (error == Errc::ok) {
    std::byte* const reply = channel.output.room(from.size()).data();
    from.for_each_slice(0, [&](Bytes slice, std::size_t position) {
      channel.gets->copies.push_back({get, slice, reply + position});
    });
    channel.output.commit(from.size());
  } else {
    refuse_get(channel, get, error);
  }
}

void Target::refuse_get(TargetChannel& channel, Sequence get, Errc error) {
  if (soft_) return refuse_get_softly(get, error);
  // The flush that covers earlier operations may be behind this one, and never end.
  flushes_.insert(Sequence{raw(get) - 1});
  channel.ack_due = true;
}

// Each becomes a refusal. The last goes first, so that the others' copies still point at theirs.
void Target::withdraw_faulted_replies(TargetChannel& channel) {
  std::vector<Copy>& copies = channel.gets->copies;
  for (auto end = copies.end(); end != copies.begin();) {
    auto first = end - 1;
    while (first != copies.begin() && first[-1].to + first[-1].from.size() == first->to) --first;
    if (std::any_of(first, end, [](const Copy& each) { return each.faulted; })) {
      const Sequence get = first->get;
      const std::size_t at = first->to - channel.output.bytes().data();
      channel.output.erase(at, end[-1].to + end[-1].from.size() - first->to);
      channel.output.overwrite(
          at - reply_bytes(0),
          wire::Header{.type = wire::FrameType::reply, .body_bytes = sizeof(wire::Reply)});
      channel.output.overwrite(at - sizeof(wire::Reply),
                               wire::Reply{.sequence = get, .code = kMissingMemory});
      refuse_get(channel, get, kMissingMemory);
      first = copies.erase(first, end);
    }
    end = first;
  }
}

void Target::end_copy(TargetChannel& channel) {
  set_copying(channel, false);
  if (landings_) landings_->drop(channel, Landing::State::replying);
  // If it has been closed meanwhile, its gets may belong to an era that has ended.
  STILE_RARE_IF(!channel.is_open(), "target: closed in mid-copy");
  if (channel.is_open()) withdraw_faulted_replies(channel);
  for (Sequence last = Sequence::none; const Copy& copy : channel.gets->copies) {
    if (std::exchange(last, copy.get) == copy.get) continue;
    const Arrival get{.sequence = copy.get, .descriptor = {.opcode = wire::Opcode::get}};
    if (channel.is_open() && is_wanted(get)) mark_applied(get);
  }
  channel.gets->copies.clear();
  // What has waited for the copy must be applied by a channel that can say so.
  if (!channel.is_open()) {
    channel.pins.release();
    for (const auto& other : channels_) wake(*other);
    return;
  }
  lease_.read(host_.clock);
  follow_up(channel);
}

}  // namespace stile::protocol
