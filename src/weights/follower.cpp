#include "weights/follower.hpp"

#include <algorithm>

namespace stile::weights {
namespace {

constexpr std::size_t kMostOpenAsks = 1024;
constexpr int kMostWaitFactor = 16;

// Every host has the same loopback addresses, which count only if they are a node's first.
bool share_a_host(std::span<const LaneAddress> ours, std::span<const LaneAddress> theirs) {
  if (ours.empty() || ours[0].socket.ip == theirs[0].socket.ip) return true;
  return std::ranges::any_of(ours, [&](const LaneAddress& lane) {
    return !lane.socket.is_loopback() && std::ranges::any_of(theirs, [&](const LaneAddress& other) {
      return other.socket.ip == lane.socket.ip;
    });
  });
}

}  // namespace

Follower::Follower(std::uint64_t random, Duration timeout, Instant progressed_at, Instant now)
    : search_(random),
      timeout_(timeout),
      first_serial_(random >> 1U),
      next_serial_(first_serial_),
      moved_at_(now),
      progressed_at_(progressed_at),
      advanced_at_(now) {}

void Follower::handle_serve(Stock& stock, const Address& from, const Header& serve, Instant now) {
  const auto asked = open_asks_.find(serve.serial);
  if (asked != open_asks_.end() && serve.have_bytes <= stock.have_bytes) {
    // The search has led to a place in a line. If that stands still, the fault is further up.
    search_.forget_referrals();
    if (parent_ && parent_->address.incarnation == from.incarnation) moved_at_ = now;
  }
  for (std::optional<Link>* const link : {&parent_, &trial_}) {
    if (*link && (*link)->address.incarnation == from.incarnation)
      return update(stock, **link, serve, now);
  }
  if (asked == open_asks_.end() || !is_searching(stock, now)) {
    stock.post(from, Kind::leave, 0);
    return;
  }
  if (parent_) wait_factor_ = std::min(2 * wait_factor_, kMostWaitFactor);
  leave(stock, trial_);
  follow(stock, {from, serve, now, asked->second ? now + kGuestStay : Instant()}, now);
  restart_reads(stock);
}

void Follower::update(const Stock& stock, Link& link, const Header& serve, Instant now) {
  const Header before = std::exchange(link.latest, serve);
  link.heard_at = now;
  if (serve.catalogue != before.catalogue) {
    pace_.restart();
    if (&link == read_link()) restart_reads(stock);
    return;
  }
  link.latest.have_bytes = std::max(serve.have_bytes, before.have_bytes);
  // One that has been sent down the line waits for its source to catch up.
  if (serve.have_bytes > before.have_bytes && before.have_bytes <= stock.have_bytes)
    moved_at_ = progressed_at_ = now;
}

void Follower::follow(Stock& stock, Link link, Instant now) {
  leave(stock, parent_);
  parent_ = std::move(link);
  moved_at_ = now;
  pace_.restart();
}

void Follower::handle_referral(Stock& stock, const Address& from, const Message& referral,
                               Instant now) {
  const bool is_sent_away = parent_ && parent_->address.incarnation == from.incarnation;
  if (is_sent_away && referral.header.is_passed != 0) is_passed_ = true;
  lose(stock, from.incarnation);
  if (!is_sent_away && (open_asks_.erase(referral.header.serial) == 0 || !is_searching(stock, now)))
    return;
  const Address& to = referral.members.front();
  if (to.incarnation == stock.self) return;
  if (const auto candidate = search_.handle_referral(from, to, now)) ask(stock, *candidate);
}

void Follower::handle_decline(const Stock& stock, const Address& from) {
  lose(stock, from.incarnation);
}

void Follower::lose(const Stock& stock, std::uint64_t incarnation) {
  const Link* const read = read_link();
  for (std::optional<Link>* const link : {&parent_, &trial_})
    if (*link && (*link)->address.incarnation == incarnation) link->reset();
  if (read_link() != read) restart_reads(stock);
}

void Follower::leave(Stock& stock, std::optional<Link>& link) {
  if (!link) return;
  const Link* const read = read_link();
  stock.post(link->address, Kind::leave, 0);
  link.reset();
  if (read_link() != read) restart_reads(stock);
}

void Follower::stop(Stock& stock) {
  leave(stock, trial_);
  leave(stock, parent_);
  stock.bottleneck = {};
  stock.depth = 0;
  open_asks_.clear();
}

const Follower::Link* Follower::read_link() const {
  if (trial_ && trial_->latest.kind == Kind::serve) return &*trial_;
  return parent_ ? &*parent_ : nullptr;
}

std::optional<Source> Follower::source() const {
  const Link* const link = read_link();
  if (link == nullptr) return std::nullopt;
  return Source{link->address, link->latest.catalogue, link->latest.have_bytes, era_};
}

void Follower::restart_reads(const Stock& stock) {
  ++era_;
  window_ = ReadWindow(stock.have_bytes);
}

std::optional<ByteRange> Follower::next_read(Instant now) {
  const Link* const link = read_link();
  return link == nullptr ? std::nullopt : window_.next(link->latest.have_bytes, now);
}

void Follower::handle_landed(Stock& stock, Instant now) {
  stock.have_bytes = window_.handle_landed(now);
  moved_at_ = progressed_at_ = now;
  if (parent_ && read_link() == &*parent_) parent_->heard_at = now;
  wait_factor_ = 1;
  search_.forget_referrals();
}

void Follower::handle_failed_read(Stock& stock) {
  const bool was_of_trial = trial_ && read_link() == &*trial_;
  if (read_link() != nullptr) search_.handle_failed_read(read_link()->address.incarnation);
  leave(stock, was_of_trial ? trial_ : parent_);
  if (!was_of_trial) search_.hold_until(advanced_at_ + kHeartbeat / 4);
}

bool Follower::is_cut_off(Instant now) const {
  return !parent_ || now - parent_->heard_at >= wait_factor_ * kSourceSilence;
}

// It keeps its parent meanwhile, in case that is only late.
bool Follower::is_searching(const Stock& stock, Instant now) const {
  if (is_cut_off(now)) return true;
  const bool is_starved = parent_->latest.have_bytes <= stock.have_bytes;
  return now - moved_at_ >=
         (is_starved ? std::min(kStarvation, timeout_ / 3) : wait_factor_ * kReadStall);
}

Message& Follower::ask(Stock& stock, const Address& to, Claim claim, bool is_referred) {
  Message& message = stock.post(to, Kind::ask, next_serial_++);
  message.header.claim = claim;
  message.header.is_referred = is_referred ? 1 : 0;
  message.header.is_passed = is_passed_ ? 1 : 0;
  return message;
}

void Follower::ask(Stock& stock, const Search::Candidate& candidate) {
  if (open_asks_.size() == kMostOpenAsks) open_asks_.erase(open_asks_.begin());
  open_asks_[next_serial_] = candidate.as_guest;
  ask(stock, candidate.address, candidate.as_guest ? Claim::guest : Claim::turn,
      candidate.is_referred);
}

// It has been told of all those that the depth counts, so some have been counted twice.
bool Follower::is_behind_a_ring(const Stock& stock, Instant now) const {
  const std::size_t known = stock.roster.members().size();
  return parent_ && parent_->latest.have_bytes <= stock.have_bytes &&
         now - progressed_at_ >= kSourceSilence && known < Roster::kMost &&
         parent_->latest.depth > known;
}

void Follower::advance(Stock& stock, Instant now) {
  if (const Duration gap = now - std::exchange(advanced_at_, now); gap > 2 * kHeartbeat) {
    moved_at_ = excused(moved_at_, gap, now);
    progressed_at_ = excused(progressed_at_, gap, now);
    if (parent_) parent_->heard_at = excused(parent_->heard_at, gap, now);
    pace_.restart();
    leave(stock, trial_);
  }
  if (trial_) run_trial(stock, now);
  if (is_behind_a_ring(stock, now)) {
    leave(stock, parent_);
    stock.upstream = {};  // They would take it back.
    search_.stop();
  }
  const int depth = is_cut_off(now) ? 0 : parent_->latest.depth + 1;
  stock.depth = static_cast<std::uint16_t>(std::min(depth, UINT16_MAX));
  if (parent_) {
    stock.upstream = {parent_->address.incarnation};
    std::copy_n(parent_->latest.upstream.begin(), stock.upstream.size() - 1, &stock.upstream[1]);
    if (!trial_) watch_pace(stock, now);
  }
  if (now >= heartbeat_at_) {
    heartbeat_at_ = now + kHeartbeat;
    if (parent_) {
      const Claim claim = now < parent_->guest_until ? Claim::guest : Claim::turn;
      Message& heartbeat = ask(stock, parent_->address, claim, true);
      heartbeat.header.is_heartbeat = 1;
      stock.roster.tell(heartbeat, parent_->told);
    }
  }
  deadline_ = heartbeat_at_;
  if (!is_searching(stock, now)) {
    search_.stop();
    open_asks_.clear();
    deadline_ = std::min(deadline_, parent_->heard_at + wait_factor_ * kSourceSilence);
    return;
  }
  // Its place in a line is worth nothing once that has stood still for half the time it has.
  const bool goes_round = now - progressed_at_ >= timeout_ / 2;
  for (const Search::Candidate& candidate : search_.poll(stock, is_cut_off(now), now))
    ask(stock, goes_round ? Search::Candidate{candidate.address, false, true} : candidate);
  deadline_ = std::min(deadline_, search_.deadline());
}

void Follower::watch_pace(Stock& stock, Instant now) {
  pace_.measure(stock, parent_->latest.have_bytes, now);
  const std::uint64_t parent = parent_->address.incarnation;
  const bool is_local = share_a_host(stock.lanes, parent_->address.lanes);
  const std::uint64_t above_parents_host = parent_->latest.above_host;
  stock.above_host = is_local ? above_parents_host : parent;
  Bottleneck above = parent_->latest.bottleneck;
  if (!is_local && above.hosts_source != 0) above = {above.hosts_source, 1};
  stock.bottleneck = {above.source, above.distance + 1, above.hosts_source};
  if (pace_.is_lagging()) {
    stock.bottleneck = {parent, 1, above.hosts_source != 0 ? above.hosts_source : parent};
    above = {is_local || above_parents_host == 0 ? stock.upstream[1] : above_parents_host, 0};
  }
  const bool wants_trial = pace_.wants_trial(above, now);
  if (pace_.is_acquitted() && !pace_.is_lagging()) stock.bottleneck.source = 0;
  if (!wants_trial || is_searching(stock, now)) return;
  const Address* const member = stock.roster.find(above.source);
  if (member == nullptr || above.source == stock.self || above.source == stock.upstream[0]) return;
  pace_.begin_trial(now);
  trial_ = {*member};
  ask(stock, trial_->address, Claim::guest, false);
}

void Follower::run_trial(Stock& stock, Instant now) {
  if (read_link() != &*trial_) {
    if (pace_.has_trial_lapsed(now)) leave(stock, trial_);
    return;
  }
  const std::optional<bool> won = pace_.judge_trial(stock.have_bytes, now);
  if (!won) return;
  if (*won) {
    ask(stock, trial_->address, Claim::pass, true);
    follow(stock, *trial_, now);
    trial_.reset();
  } else {
    leave(stock, trial_);
    pace_.restart();
  }
}

}  // namespace stile::weights
