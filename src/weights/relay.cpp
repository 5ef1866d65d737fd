#include "weights/relay.hpp"

#include <algorithm>

#include "weights/tuning.hpp"

namespace stile::weights {

void Relay::handle_ask(Stock& stock, const Address& from, const Header& ask, Instant now) {
  if (!is_of_use(stock, from.incarnation, ask)) {
    // Those who are cut off pool what they know, since any of them may have heard of a holder.
    if (ask.have_bytes > 0) stock.roster.add(from);
    std::size_t told = ask.serial % std::max<std::size_t>(stock.roster.members().size(), 1);
    stock.roster.tell(stock.post(from, Kind::decline, ask.serial), told);
    return;
  }
  // Only one that nobody follows yet may be sent to the end, or that could be behind itself.
  const bool is_newcomer = stock.roster.add(from) && ask.have_bytes == 0;
  if (ask.claim != Claim::guest && !take_place(stock, from, ask, now)) {
    followers_.erase(from.incarnation);
    const bool goes_last = is_newcomer && last_newcomer_;
    stock.post(from, Kind::refer, ask.serial).members = {goes_last ? *last_newcomer_
                                                                   : followers_.at(heir_).address};
    if (is_newcomer) last_newcomer_ = from;
    return;
  }
  Client& client = followers_[from.incarnation];
  client = {from, ask.serial, ask.have_bytes, now, client.served_at, client.told};
  // A follower that hears of progress needs no other sign of life.
  if (ask.is_heartbeat == 0 || now - client.served_at >= kHeartbeat / 2) serve(stock, client, now);
}

// A member that has no more than the asker may be behind it in the line.
bool Relay::is_of_use(const Stock& stock, std::uint64_t asker, const Header& ask) const {
  if (stock.is_whole() || stock.have_bytes > ask.have_bytes) return true;
  if (ask.is_referred == 0) return false;
  return followers_.contains(asker) || ask.is_passed != 0 ||
         stock.have_bytes + kSlackBytes >= ask.have_bytes;
}

bool Relay::take_place(Stock& stock, const Address& from, const Header& ask, Instant now) {
  if (heir_ == 0) {
    last_newcomer_.reset();
  } else if (heir_ != from.incarnation) {
    const Client& heir = followers_.at(heir_);
    const bool is_ahead = ask.is_passed == 0 && ask.have_bytes > heir.have_bytes + kSlackBytes;
    const bool passes = ask.claim == Claim::pass;
    if (!is_ahead && !passes && now - heir.heard_at < kHeirSilence) return false;
    Message& referral = stock.post(heir.address, Kind::refer, heir.serial);
    referral.members = {from};
    referral.header.is_passed = passes ? 1 : 0;
    handle_leave(heir_);
  }
  // In this order, a shortage of memory leaves no heir that is not a follower.
  followers_.try_emplace(from.incarnation, Client{from, ask.serial, ask.have_bytes, now});
  heir_ = from.incarnation;
  return true;
}

void Relay::handle_leave(std::uint64_t incarnation) {
  followers_.erase(incarnation);
  if (heir_ == incarnation) heir_ = 0;
}

void Relay::announce(Stock& stock, Instant now) {
  for (auto next = followers_.begin(); next != followers_.end();) {
    auto& [incarnation, client] = *next++;
    if (now - client.heard_at < kFollowerForgotten) {
      serve(stock, client, now);
    } else {
      handle_leave(std::uint64_t{incarnation});
    }
  }
}

void Relay::dismiss(Stock& stock) {
  for (const auto& [incarnation, client] : followers_)
    stock.post(client.address, Kind::decline, client.serial);
  followers_.clear();
  heir_ = 0;
}

void Relay::serve(Stock& stock, Client& client, Instant now) {
  client.served_at = now;
  Message& message = stock.post(client.address, Kind::serve, client.serial);
  stock.roster.tell(message, client.told);
  if (client.told == stock.roster.members().size()) message.header.depth = stock.depth;
}

}  // namespace stile::weights
