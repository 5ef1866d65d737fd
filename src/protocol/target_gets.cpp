// From gets to their replies.
//
// A reply is a copy, and not a view of the region. Memory may change while a get reads it, and the
// checksum must be of the bytes that are sent. And a reply may wait for a full socket, which a
// revocation must not.
//
// A get is simply read again if it comes again: the origin lets nothing that is fenced behind it
// leave before it has a reply. For the same reason its failure needs no record here, unless
// refusals are soft.
#include <tuple>

#include "protocol/markers.hpp"
#include "protocol/target.hpp"

namespace stile::protocol {
namespace {

std::size_t reply_bytes(const wire::Arrival& get) {
  return sizeof(wire::Header) + sizeof(wire::Reply) + get.descriptor.length;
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
  if (!is_ready(get) ||
      channel.output.size() + channel.asked_bytes() >= tuning_.unsent_reply_bytes) {
    STILE_RARE("target: replies back up");
    channel.wait = Wait::output;
    return false;
  }
  if (get.sequence >= rejected_) return true;
  if (!channel.gets) channel.gets = std::make_unique<TargetChannel::Gets>();
  channel.gets->unanswered.push(get);
  channel.gets->reply_bytes += reply_bytes(get);
  if (get.descriptor.length > wire::kMaxInlineBytes && !std::exchange(channel.pulls, true))
    channel.served_beyond = confirmed_;
  return true;
}

std::span<const Copy> Target::begin_copy(TargetChannel& channel) {
  if (!channel.has_gets() || !channel.is_open()) return {};
  auto& [unanswered, asked_bytes, copies, oldest_copy] = *channel.gets;
  oldest_copy = Sequence::none;
  // The output must not move under the copies that point into it.
  std::ignore = channel.output.room(asked_bytes);
  for (; !unanswered.empty(); unanswered.pop()) {
    const Arrival& get = unanswered.front();
    if (!copies.empty() && !channel.pins.has_room_for(get.descriptor.key)) break;
    if (is_stale(get)) {
      STILE_RARE("target: confirmed get dropped");
      ++counters_.duplicates_dropped;
    } else {
      begin_reply(channel, get);
      oldest_copy = std::min(oldest_copy, get.sequence);
    }
    asked_bytes -= reply_bytes(get);
  }
  STILE_RARE_IF(channel.has_gets(), "target: gets need more pins than it has");
  set_copying(channel, !copies.empty());
  if (channel.copying) return copies;
  // If they were all stale, no write will come to make room.
  if (channel.wait == Wait::output) wake(channel);
  lease_.read(host_.clock);
  follow_up(channel);
  return copies;
}

void Target::begin_reply(TargetChannel& channel, const Arrival& get) {
  const auto [at, error] = channel.pins.resolve(get);
  const Bytes bytes(at, error == Errc::ok ? get.descriptor.length : 0);
  wire::append_frame(channel.output, wire::FrameType::reply,
                     wire::Reply{.sequence = get.sequence, .code = error}, bytes.size());
  if (error == Errc::ok) {
    channel.gets->copies.push_back({get.sequence, bytes, channel.output.room(bytes.size()).data()});
    channel.output.commit(bytes.size());
  } else if (soft_) {
    refuse_get_softly(get.sequence, error);
  } else {
    // The flush that covers earlier operations may be behind this one, and never end.
    flushes_.insert(Sequence{raw(get.sequence) - 1});
    channel.ack_due = true;
  }
}

void Target::end_copy(TargetChannel& channel) {
  set_copying(channel, false);
  // If it has been closed meanwhile, its gets may belong to an era that has ended.
  STILE_RARE_IF(!channel.is_open(), "target: closed in mid-copy");
  for (const Copy& copy : channel.gets->copies) {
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
