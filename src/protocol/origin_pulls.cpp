// Puts that leave as references, and replies that have to be pulled. All that goes wrong has one
// remedy: the channel is closed, and the buffers that its mover had stay in use until it has gone.
#include <algorithm>
#include <tuple>
#include <utility>

#include "protocol/markers.hpp"
#include "protocol/origin.hpp"

namespace stile::protocol {
namespace {

bool will_pull(Lender& lender, const Layout& destination) {
  for (std::size_t at = 0; at < destination.places(); ++at) {
    if (!lender.will_pull(destination.place(at))) return false;
  }
  return true;
}

}  // namespace

OriginReferences& Origin::references(OriginChannel& channel) {
  if (!channel.references) channel.references = std::make_unique<OriginReferences>(incarnation_);
  return *channel.references;
}

// A mover is preferred even for a put that has been staged, since it spares both CPUs a copy.
bool Origin::find_source_on_device(OriginChannel& channel, Sequence sequence) {
  const EndpointQueue::DevicePiece* const piece = queue_.device_piece(sequence);
  if (piece == nullptr || !queue_[sequence].is_bulk()) return true;
  const auto source = channel.lender != nullptr ? channel.lender->lend(piece->place) : std::nullopt;
  if (source) {
    references(channel).next_source = source;
  } else {
    queue_.need_bytes(sequence);
  }
  return source || piece->staged != nullptr;
}

Layout Origin::destination_of(Sequence get) const {
  const EndpointQueue::DevicePiece* const piece = queue_.device_piece(get);
  return piece != nullptr ? piece->place : queue_[get].local_layout();
}

// For an operation whose descriptor is at `descriptor_at`, and whose operands have been appended.
// True if it has no payload for the stream.
bool Origin::append_reference(OriginChannel& channel, Sequence sequence,
                              std::size_t descriptor_at) {
  const Operation& operation = queue_[sequence];
  if (!operation.is_worth_a_reference()) return false;
  ByteQueue& frames = channel.output.frames();
  if (operation.is_bulk()) {
    Sources sources;
    if (channel.references && channel.references->next_source) {
      sources.add(*std::exchange(channel.references->next_source, std::nullopt));
    } else if (!sources.lend(*channel.lender, operation.local_layout())) {
      return false;
    }
    references(channel).lent.add(sequence, operation.length);
    frames.append(sources.bytes());
    stripe_.by_reference = true;
  } else if (operation.opcode != wire::Opcode::get ||
             !will_pull(*channel.lender, destination_of(sequence))) {
    return false;
  }
  frames.overwrite(descriptor_at + offsetof(wire::Descriptor, atomic), wire::kByReference);
  return true;
}

// False if there is none.
bool Origin::compose_mover_message(OriginChannel& channel) {
  if (!wire::append_mover_frame(channel.output.frames(), channel.lender->take_message()))
    return false;
  channel.progress.note_composed(channel.progress.written_bytes() + channel.output.frames().size());
  ++questions_;
  ++counters_.control_frames;
  return true;
}

bool Origin::handle_loan(OriginChannel& channel, const wire::Reply& reply, Bytes body) {
  const std::size_t places = body.size() / sizeof(Reference);
  if (places == 0 || body.size() % sizeof(Reference) != 0 || !channel.lender->is_open() ||
      reply.code != Errc::ok)
    return false;
  BorrowedReplies& replies = references(channel).replies;
  replies.note_loan();
  const Operation* const get = queue_.awaiting(reply.sequence);
  if (get == nullptr) return true;
  if (get->opcode != wire::Opcode::get || places != get->entries() ||
      replies.size() >= wire::kWindowOperations) {
    return false;
  }
  Bytes rest = body;
  for (Reference source; wire::take(rest, source);) {
    if (!source.suits(get->length / places)) return false;
  }
  replies.push(reply.sequence, body);
  return true;
}

Instant Origin::pulls_due(const OriginChannel& channel) const {
  if (!channel.references || !channel.is_up()) return kNever;
  return channel.references->pulls.overdue_at(kPullTimeout + 2 * paths_[channel].rtt.minimum());
}

Pull* Origin::poll_pull(OriginChannel& channel, std::size_t most_bytes, Instant now) {
  if (!channel.references || !channel.is_up()) return nullptr;
  channel.references->pulls.note_started(now);
  if (now >= pulls_due(channel)) {
    STILE_RARE("origin: a mover is closed for being late");
    handle_broken(channel, now);
    return nullptr;
  }
  BorrowedReplies& replies = channel.references->replies;
  Pulls& pulls = channel.references->pulls;
  if (most_bytes == 0 || pulls.is_full()) return nullptr;

  Pull* pull = nullptr;
  for (; replies.next() != nullptr; replies.pop()) {
    const Sequence sequence = replies.next()->get;
    Operation* const get = queue_.awaiting(sequence);
    STILE_RARE_IF(get != nullptr && get->landing, "origin: a loan finds its duplicate landing");
    if (get == nullptr || get->landing || sequence >= rejected_) continue;
    if (pull == nullptr) pull = &pulls.begin(sequence);
    if (sequence != pull->operations.end || pull->size_bytes >= most_bytes) break;
    const Layout into = destination_of(sequence);
    if (!pull->reads.empty() && into.place(0).device != pull->reads.back().to.device) break;
    pull->add(replies.next_sources(), into);
    get->landing = true;
  }
  return pull;
}

// As in end_copy(), one that is ok settles its gets whatever has become of the channel.
void Origin::end_pull(OriginChannel& channel, Pull& pull, bool ok, Instant now) {
  STILE_RARE_IF(!ok, "origin: a pull fails");
  if (!ok) return handle_broken(channel, now);
  const Range gets = pull.operations;
  channel.replies.note_reply(false);
  channel.replies.note_read(pull.size_bytes);
  channel.delivery.note_reply(now);
  channel.suspicion.clear();
  // As for replies in the stream: a pull that was quick shows that its lane is not what is slow.
  const Duration took = now - std::min(now, channel.references->pulls.moved_at());
  const bool was_quick = took <= (kFastestLane / 4).time_for(pull.size_bytes);
  detector_.handle_replies_read(channel, was_quick ? pull.size_bytes : 0, took);
  channel.references->pulls.end(pull, now);
  for (Sequence at = gets.begin; at < gets.end; ++at) {
    Operation* const get = queue_.awaiting(at);
    if (get == nullptr) continue;
    get->awaits_result = false;
    if (EndpointQueue::DevicePiece* const piece = queue_.device_piece(at)) piece->was_pulled = true;
  }
  if (gets.end > queue_.floor()) queue_.acknowledge(gets);  // Or else the endpoint has failed.
  take_frames(channel, now);
}

void Origin::handle_broken(OriginChannel& channel, Instant now) {
  if (channel.is_closed()) return;
  dialer_.lose(channel, now);
  if (queue_.waiting()) {
    paths_.probe_all(now);
    tend_lanes(now);
  }
  follow_up();
}

// As for a GPU that has hung: only device_failed says that a buffer may yet be touched, and no
// reset succeeds until the mover has closed.
void Origin::handle_stuck(OriginChannel& channel) {
  if (!channel.references) return;
  OriginReferences& references = *channel.references;
  const bool has_work = references.lent.has_any_from(queue_.floor()) || !references.pulls.empty();
  if (!has_work && references.in_use() == Sequence::none && !channel.lender->is_reading_in_vain())
    return;
  queue_.blame_device_from(references.in_use());
  if ((queue_.spoil_resets() || has_work) && !failure_)
    fail({.code = Errc::device_failed}, Errc::device_failed);
  references.is_stuck = true;
  follow_up();
}

bool Origin::has_stuck_mover() const {
  return std::ranges::any_of(paths_.channels(), [](const auto& each) {
    return each->references && each->references->is_stuck;
  });
}

void Origin::recall_lent_puts() {
  for (const auto& each : paths_.channels()) {
    if (each->references) each->references->lent.recall_from(queue_.floor());
  }
}

// Its mover has closed.
void Origin::forget_references(const OriginReferences& references, Instant now) {
  if (references.lent.recalled() != Sequence::none) extend_doubt(references.target, now);
  // The same, should they fail later: the lease counts from now, as if a frame had just left.
  if (references.lent.has_any_from(queue_.floor())) std::ignore = lease_.grant(now);
  for (const Pull& pull : references.pulls.all()) {
    for (Sequence at = pull.operations.begin; at < pull.operations.end; ++at) {
      Operation* const get = queue_.awaiting(at);
      if (get == nullptr) continue;
      STILE_RARE("origin: a get is asked for again after its pull");
      get->landing = false;
      get->begun = true;
      ask_anew_for(at);
    }
  }
}

// Its duplicates may have been answered while it was being pulled, and those replies were dropped.
// A lane that still seemed to owe one might be too full to ask again.
void Origin::ask_anew_for(Sequence get) {
  paths_.orphans().insert(get);
  for (const auto& channel : paths_.channels()) {
    const Flights& flights = channel->flights;
    bool has_it = false;
    for (auto at = flights.head(); at != flights.tail(); ++at)
      has_it |= flights[at].range.contains(get);
    if (has_it) paths_.orphan_flights(*channel);
  }
}

// A card keeps no deadline. What it has read from a mover that has just closed may land until its
// retries run out, which is within a lease's term. Only that process's own welcome says more.
void Origin::extend_doubt(Incarnation process, Instant now) {
  STILE_RARE("origin: puts that failed wait for their mover");
  const Instant until = now + kLeaseTerm;
  if (doubt_.process == process) {
    doubt_.expires_at = std::max(doubt_.expires_at, until);
  } else if (last_met_ != process) {
    all_expired_at_ = std::max(all_expired_at_, until);
    queue_.hold_resets(until);
  }
}

// While there is work, its bundles do this.
void Origin::confirm_loans(Instant now) {
  for (const auto& each : paths_.channels()) {
    if (!each->references || !each->is_up() || each->probe.wanted_at() != kNever) continue;
    if (each->references->replies.take_unconfirmed()) paths_.probe(*each, now);
  }
}

}  // namespace stile::protocol
