// Whom a member asks while it lacks a source that feeds it.
//
// It asks in rounds: those that were upstream of it, some seeds, and some of the roster. It does
// not wait for the dead to answer, and it follows each referral at once.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "values/time.hpp"
#include "weights/stock.hpp"

namespace stile::weights {

class Search {
 public:
  struct Candidate {
    Address address;
    bool is_referred = false;
    bool as_guest = false;
  };

  explicit Search(std::uint64_t random);

  /// A seed that has the offer, with its incarnation.
  void add_seed(const Address& seed);
  /// A member that answers may still be unable to serve, so it goes to the end of each round.
  void handle_failed_read(std::uint64_t member) { failed_[member] = ++failures_; }

  /// Those to ask now. One that `is_cut_off` has no source that answers, and tries harder.
  [[nodiscard]] std::vector<Candidate> poll(const Stock& stock, bool is_cut_off, Instant now);
  [[nodiscard]] Instant deadline() const { return next_at_; }

  /// Gives the one to ask, unless that was asked just now.
  [[nodiscard]] std::optional<Candidate> handle_referral(const Address& from, const Address& to,
                                                         Instant now);
  /// The next search begins at once, from the nearest member upstream.
  void stop();
  void hold_until(Instant time) { next_at_ = std::max(next_at_, time); }
  void forget_referrals() { referred_at_.clear(); }

 private:
  void begin_round(const Stock& stock, bool is_cut_off);
  [[nodiscard]] bool has_misled(const Address& member, Instant now) const;

  std::vector<Address> seeds_;
  std::set<std::uint64_t> seed_processes_;
  std::size_t next_seed_ = 0;
  std::size_t next_member_;
  std::deque<Candidate> round_;
  std::size_t width_ = 0;  // How many of the roster this round asks.
  Instant next_at_{};
  std::map<std::uint64_t, Instant> followed_at_;
  /// Who has referred it since it last made progress, and when first.
  std::map<std::uint64_t, Instant> referred_at_;
  /// The number of the latest failed read from each.
  std::map<std::uint64_t, std::uint64_t> failed_;
  std::uint64_t failures_ = 0;
};

}  // namespace stile::weights
