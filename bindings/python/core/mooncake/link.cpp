#include "link.hpp"

#include <algorithm>

#include "failure.hpp"

namespace stile::python {
namespace {

using Kind = Transfer::Kind;

/// Before asking again for a ticket.
constexpr std::chrono::milliseconds kPause{1};
/// A short slice that has been overtaken so often holds other writers back, so as not to starve.
constexpr unsigned kExclusiveAfter = 2;
/// After that only an older copy that does not end can refuse it. The pauses add up to 30 s.
constexpr unsigned kMostRefusals = 250;

Status kept_out() {
  return fail(Errc::peer_failed,
              "for 30 s the peer has been copying another sender's write to those bytes; its pages "
              "are too slow to fault in");
}

template <typename Action>
Status unless_out_of_memory(const Action& action) noexcept {
  try {
    return action();
  } catch (const std::bad_alloc&) {
    return fail(Errc::origin_failed);
  }
}

void finish(std::list<SharedTransfer>& queue, std::list<SharedTransfer>::iterator place,
            std::optional<Error> error) noexcept {
  const SharedTransfer transfer = std::move(*place);
  queue.erase(place);
  transfer->batch = {};
  transfer->error = std::move(error);
  transfer->done = true;
  transfer->doorbell.ring();
}

}  // namespace

bool Transfer::wait(std::chrono::nanoseconds timeout) {
  const std::uint32_t seen = doorbell.rings();
  if (!done) doorbell.wait(seen, timeout);
  return done;
}

Link::Link(Endpoints endpoints, RegionKey table, std::uint64_t writer,
           std::shared_ptr<Mailbox> mailbox)
    : table_(table),
      writer_(writer),
      mailbox_(std::move(mailbox)),
      address_(endpoints[0].peer()),
      shared_{*this, std::move(endpoints[0])},
      alone_{*this, std::move(endpoints[1])},
      asking_{*this, std::move(endpoints[2])} {}

bool Link::expects_completions() const {
  return std::ranges::any_of(std::array{&shared_, &alone_, &asking_}, [](const Channel* channel) {
    return channel->resetting || !channel->outstanding.empty();
  });
}

void Link::found_at(const Address& address) {
  if (address == address_) return;
  for (Channel* channel : {&shared_, &alone_, &asking_}) must(channel->endpoint.redirect(address));
  address_ = address;
}

// Where it can, a question goes on the endpoint that its transfer will use. That saves
// connections, and its answer then shows that any doubt there has ended.
void Link::submit(SharedTransfer transfer) {
  const bool busy = !shared_.waiting.empty() || !shared_.outstanding.empty();
  Channel& channel = transfer->kind == Kind::question && busy ? asking_ : shared_;
  channel.waiting.push_back(std::move(transfer));
  advance();
}

void Link::cancel(Transfer& transfer) noexcept {
  transfer.unwanted = true;
  const auto place_in = [&](Queue& queue) {
    return std::ranges::find(queue, &transfer, &SharedTransfer::get);
  };
  for (Channel* channel : {&shared_, &alone_}) {
    if (const auto place = place_in(channel->waiting); place != channel->waiting.end()) {
      return finish(channel->waiting, place, Error(Errc::cancelled));
    }
    // If it is doubtful, the completions are on their way. With no reset, the transfer runs on.
    if (!channel->doubtful && place_in(channel->outstanding) != channel->outstanding.end()) {
      std::ignore = reset(*channel);
    }
  }
}

void Link::list_unfinished(std::vector<SharedTransfer>& transfers) const {
  for (const Channel* channel : {&shared_, &alone_}) {
    for (const Queue* queue : {&channel->outstanding, &channel->waiting}) {
      std::ranges::copy_if(*queue, std::back_inserter(transfers),
                           [](const SharedTransfer& each) { return each->kind != Kind::question; });
    }
  }
}

void Link::close() noexcept {
  closed_ = true;
  for (Channel* channel : {&shared_, &alone_, &asking_}) {
    channel->endpoint.close();
    fail_waiting(*channel, Error(Errc::cancelled));
  }
}

Link::Clock::time_point Link::resume(Clock::time_point now) noexcept {
  if (paused_until_ && now >= *paused_until_) {
    paused_until_.reset();
    advance();
  }
  return paused_until_.value_or(Clock::time_point::max());
}

void Link::advance() noexcept {
  if (!asking_.waiting.empty()) mend(asking_);
  while (!asking_.doubtful && issue_next(asking_)) {
  }

  for (Channel* channel : {&shared_, &alone_}) {
    if (!shared_.waiting.empty() || !alone_.waiting.empty()) mend(*channel);
  }
  const auto is_sound = [this] { return !shared_.doubtful && !alone_.doubtful; };
  while (is_sound() && !paused_until_ && alone_.outstanding.empty() && issue_next(alone_)) {
  }
  while (is_sound() && issue_next(shared_)) {
  }
}

/// False if there is none, or it must go on waiting.
bool Link::issue_next(Channel& channel) noexcept {
  if (channel.waiting.empty()) return false;
  const auto next = channel.waiting.begin();
  const Status accepted = issue(channel, **next);
  const bool refused = !accepted && has_stuck(accepted.error().code()) && channel.endpoint.error();
  if (accepted) {
    channel.outstanding.splice(channel.outstanding.end(), channel.waiting, next);
  } else if (!refused) {
    finish(channel.waiting, next, accepted.error());
  } else if (channel.outstanding.empty()) {  // Otherwise a completion is about to tell of it.
    channel.doubtful = true;
    mend(channel);
  }
  return !refused;
}

Status Link::issue(Channel& channel, Transfer& transfer) const noexcept {
  Opening& opening = transfer.opening;
  const auto send = [&] {
    if (transfer.batch.pieces.empty() && !opening.ticket)
      return channel.endpoint.flush(channel.tag());
    return transfer.kind == Kind::write
               ? opening.ticket->write(channel.endpoint,
                                       transfer.remainder.next_slice(transfer.batch.pieces),
                                       channel.tag())
               : channel.endpoint.get(transfer.batch.gets(), channel.tag());
  };
  if (!opening.wanted || opening.ticket) return unless_out_of_memory(send);

  const Ticket::Request request{writer_, opening.refusals >= kExclusiveAfter};
  Status asked = unless_out_of_memory(
      [&] { return Ticket::ask(channel.endpoint, request, opening.answer, channel.tag()); });
  opening.under_way = asked.has_value();
  opening.followed = asked && transfer.kind == Kind::question && unless_out_of_memory(send);
  return asked;
}

void Link::mend(Channel& channel) noexcept {
  // The endpoint forgets its error in a reset, so first what is outstanding hears of it.
  if (!channel.doubtful || channel.resetting || !channel.outstanding.empty()) return;
  if (const Status accepted = reset(channel); !accepted) fail_waiting(channel, accepted.error());
}

Status Link::reset(Channel& channel) noexcept {
  Status accepted = unless_out_of_memory([&] { return channel.endpoint.reset(channel.tag()); });
  if (accepted) channel.doubtful = channel.resetting = true;
  return accepted;
}

void Link::deliver(const Completion& completion) noexcept {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): it is what tag() made.
  Channel& channel = *reinterpret_cast<Channel*>(completion.tag);
  Link& link = channel.link;
  if (channel.outstanding.empty()) {
    link.settle_reset(channel, completion.code);
  } else if (Opening& opening = channel.outstanding.front()->opening; opening.under_way) {
    link.settle_opening(channel, completion.code);
  } else {
    const Errc first = std::exchange(opening.outcome, Errc::ok);
    link.settle_oldest(channel, first != Errc::ok ? first : completion.code);
  }
  link.advance();
}

void Link::settle_reset(Channel& channel, Errc code) noexcept {
  channel.resetting = false;
  channel.doubtful = code != Errc::ok;
  if (code == Errc::ok) {
    channel.write_failed = false;
    return;
  }
  lost_ = true;
  fail_waiting(channel, channel.explain(code));
}

void Link::settle_opening(Channel& channel, Errc code) noexcept {
  const auto oldest = channel.outstanding.begin();
  Opening& opening = (*oldest)->opening;
  opening.under_way = false;
  const Result<Ticket> ticket = code == Errc::ok ? Ticket::from(opening.answer) : fail(code);
  if (ticket) opening.ticket = *ticket;

  if (opening.followed) {
    opening.outcome = code;
  } else if (code != Errc::ok) {
    settle_oldest(channel, code);
  } else if ((*oldest)->unwanted || closed_) {
    finish(channel.outstanding, oldest, Error(Errc::cancelled));
  } else if (ticket || (*oldest)->kind == Kind::question) {
    opening.wanted = ticket.has_value();
    channel.waiting.splice(channel.waiting.begin(), channel.outstanding, oldest);
  } else if (ticket.error().code() == Errc::try_again) {
    repeat_oldest_after(channel, kPause);
  } else {
    finish(channel.outstanding, oldest, ticket.error());
  }
}

void Link::repeat_oldest_after(Channel& channel, Clock::duration pause) noexcept {
  alone_.waiting.splice(alone_.waiting.end(), channel.outstanding, channel.outstanding.begin());
  paused_until_ = Clock::now() + pause;
  mailbox_->has_paused_links = true;
}

void Link::settle_oldest(Channel& channel, Errc code) noexcept {
  const auto oldest = channel.outstanding.begin();
  const bool is_question = (*oldest)->kind == Kind::question;
  const bool is_wanted = !(*oldest)->unwanted && !closed_;
  Opening& opening = (*oldest)->opening;
  Remainder& remainder = (*oldest)->remainder;
  const std::span<Put> pieces = (*oldest)->batch.pieces;
  if (code == Errc::ok) {
    if (is_question) lost_ = false;
    if (!remainder.advance(pieces)) return finish(channel.outstanding, oldest, std::nullopt);
    if (!is_wanted) return finish(channel.outstanding, oldest, Error(Errc::cancelled));
    opening = {.wanted = true};
    return alone_.waiting.splice(alone_.waiting.end(), channel.outstanding, oldest);
  }

  channel.write_failed |= (*oldest)->kind == Kind::write;
  const bool is_news = !std::exchange(channel.doubtful, true);
  const Errc cause = is_news ? channel.explain(code).code() : code;
  if (cause == Errc::access_denied && (*oldest)->kind == Kind::write && is_wanted) {
    if (!remainder.shrink(pieces) && ++opening.refusals == kMostRefusals) {
      return finish(channel.outstanding, oldest, unless_out_of_memory(kept_out).error());
    }
    opening.ticket.reset();
    return repeat_oldest_after(channel, opening.refusals * kPause);
  }
  if (code == Errc::cancelled && &channel == &shared_ && is_wanted) {
    Queue& again = (is_question ? asking_ : alone_).waiting;
    return again.splice(again.end(), channel.outstanding, oldest);
  }
  if (is_question || code == Errc::peer_failed || code == Errc::peer_restarted) lost_ = true;
  // One verdict serves all that waits, which would otherwise take two seconds each.
  if (is_news && code == Errc::peer_failed) fail_waiting(channel, channel.explain(code));
  finish(channel.outstanding, oldest, channel.explain(code));
}

/// All that this channel holds up.
void Link::fail_waiting(Channel& channel, const Error& error) noexcept {
  for (Channel* each : {&shared_, &alone_, &asking_}) {
    if ((each == &asking_) != (&channel == &asking_)) continue;
    while (!each->waiting.empty()) finish(each->waiting, each->waiting.begin(), error);
  }
}

Error Link::Channel::explain(Errc code) const {
  const std::optional<Error> stuck = endpoint.error();
  // One that is refused part of the way through completes as cancelled.
  const bool tells_why =
      stuck && (stuck->code() == code || (code == Errc::cancelled && is_rejection(stuck->code())));
  return tells_why ? *stuck : Error(code);
}

}  // namespace stile::python
