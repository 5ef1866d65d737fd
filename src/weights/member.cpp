#include "weights/member.hpp"

namespace stile::weights {

Member::Member(Stock stock, Fetching fetching, Instant now)
    : stock_(std::move(stock)),
      state_(State::fetching),
      follower_(std::in_place, fetching.random, fetching.timeout, fetching.progressed_at, now),
      timeout_(fetching.timeout) {}

void Member::add_seed(const Address& seed) {
  if (seed.incarnation != stock_.self) follower_->add_seed(seed);
}

bool Member::is_fellow(const Header& header) const {
  return header.offer == stock_.offer && header.have_bytes <= stock_.total_bytes &&
         (header.have_bytes % kChunkBytes == 0 || header.have_bytes == stock_.total_bytes);
}

void Member::handle(const Address& from, const Message& message, Instant now) {
  if (from.incarnation == stock_.self || state_ > State::whole) return;
  const Header& header = message.header;
  if (header.kind == Kind::leave) return relay_.handle_leave(from.incarnation);
  if (header.kind == Kind::dispute) {
    if (is_fellow(header) && header.serial < stock_.have_bytes)
      disputed_ = header.serial / kChunkBytes;
    return;
  }
  if (message.is_answer()) return handle_answer(from, message, now);
  if (!is_fellow(header)) {
    stock_.post(from, Kind::decline, header.serial);
    return;
  }
  relay_.handle_ask(stock_, from, header, now);
  for (const Address& member : message.members) stock_.roster.add(member);
}

void Member::handle_answer(const Address& from, const Message& message, Instant now) {
  const Header& header = message.header;
  const bool is_awaited = state_ == State::fetching && follower_->has_asked(header.serial);
  has_been_answered_ |= is_awaited;
  if (!is_awaited || !is_fellow(header) || stock_.is_whole()) {
    // An earlier fetch's serve may cross the present one's ask, which its next ask repairs.
    if (header.kind == Kind::serve) stock_.post(from, Kind::leave, 0);
    if (is_awaited) follower_->handle_decline(stock_, from);
    return;
  }
  stock_.roster.add(from);
  for (const Address& member : message.members) stock_.roster.add(member);
  if (header.kind == Kind::serve) return follower_->handle_serve(stock_, from, header, now);
  if (header.kind == Kind::refer) return follower_->handle_referral(stock_, from, message, now);
  follower_->handle_decline(stock_, from);
}

std::optional<Source> Member::source() const {
  return state_ == State::fetching ? follower_->source() : std::nullopt;
}

std::optional<ByteRange> Member::next_read(Instant now) {
  return state_ == State::fetching ? follower_->next_read(now) : std::nullopt;
}

void Member::handle_mismatch(std::size_t chunk) {
  if (const std::optional<Source> from = source())
    stock_.post(from->address, Kind::dispute, chunk * kChunkBytes);
  handle_failed_read();
}

void Member::advance(Instant now) {
  if (state_ == State::fetching && stock_.is_whole()) {
    follower_->stop(stock_);
    state_ = State::handing_over;
    handover_ends_at_ = now + kHandover;
  }
  if (state_ == State::fetching) {
    follower_->advance(stock_, now);
    if (now - follower_->progressed_at() >= timeout_) state_ = State::timed_out;
  }
  if (state_ == State::handing_over && (!relay_.has_heir() || now >= handover_ends_at_))
    state_ = State::whole;
  if (std::exchange(announced_bytes_, stock_.have_bytes) != stock_.have_bytes)
    relay_.announce(stock_, now);
}

Instant Member::deadline() const {
  if (state_ == State::fetching) return follower_->deadline();
  return state_ == State::handing_over ? handover_ends_at_ : kNever;
}

void Member::stop() {
  if (follower_) follower_->stop(stock_);
  relay_.dismiss(stock_);
}

Letter decline(const Address& from, const Message& ask) {
  const Header header{
      .kind = Kind::decline, .serial = ask.header.serial, .version = ask.header.version};
  return {from, {header, ask.name, {}}};
}

}  // namespace stile::weights
