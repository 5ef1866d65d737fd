// The fetching half of a member: which source it reads from, and how much.
#pragma once

#include <map>
#include <optional>

#include "weights/pace.hpp"
#include "weights/read_window.hpp"
#include "weights/search.hpp"

namespace stile::weights {

struct Source {
  Address address;
  RegionKey catalogue{};
  std::uint64_t have_bytes = 0;
  /// Changes whenever the reads that are under way must be given up. They must have ended before
  /// the next is issued: a read that fails may leave anything in its buffer.
  std::uint64_t era = 0;
};

class Follower {
 public:
  Follower(std::uint64_t random, Duration timeout, Instant progressed_at, Instant now);

  void add_seed(const Address& seed) { search_.add_seed(seed); }

  /// Whether it answers an ask of this follower's, and not one of an earlier fetch's.
  [[nodiscard]] bool has_asked(std::uint64_t serial) const {
    return serial - first_serial_ < next_serial_ - first_serial_;
  }
  /// A serve or a referral must be of the stock's offer.
  void handle_serve(Stock& stock, const Address& from, const Header& serve, Instant now);
  void handle_referral(Stock& stock, const Address& from, const Message& referral, Instant now);
  void handle_decline(const Stock& stock, const Address& from);

  [[nodiscard]] std::optional<Source> source() const;
  [[nodiscard]] std::optional<ByteRange> next_read(Instant now);
  void handle_landed(Stock& stock, Instant now);
  void handle_failed_read(Stock& stock);

  /// After each event, and at the deadline.
  void advance(Stock& stock, Instant now);
  [[nodiscard]] Instant deadline() const { return deadline_; }
  /// Leaves its sources.
  void stop(Stock& stock);

  /// It has no source that answers.
  [[nodiscard]] bool is_cut_off(Instant now) const;
  /// When bytes last landed, or came nearer to landing.
  [[nodiscard]] Instant progressed_at() const { return progressed_at_; }

 private:
  struct Link {
    Address address;
    Header latest{};  ///< Of its serves.
    Instant heard_at{};
    Instant guest_until{};
    std::size_t told = 0;  ///< Of the roster.
  };

  [[nodiscard]] const Link* read_link() const;
  [[nodiscard]] bool is_searching(const Stock& stock, Instant now) const;
  void update(const Stock& stock, Link& link, const Header& serve, Instant now);
  void follow(Stock& stock, Link link, Instant now);
  void lose(const Stock& stock, std::uint64_t incarnation);
  void leave(Stock& stock, std::optional<Link>& link);
  void restart_reads(const Stock& stock);
  Message& ask(Stock& stock, const Address& to, Claim claim, bool is_referred);
  void ask(Stock& stock, const Search::Candidate& candidate);
  [[nodiscard]] bool is_behind_a_ring(const Stock& stock, Instant now) const;
  void watch_pace(Stock& stock, Instant now);
  void run_trial(Stock& stock, Instant now);

  Search search_;
  Pace pace_;
  ReadWindow window_;
  std::optional<Link> parent_;
  std::optional<Link> trial_;  // It is read from once it has served.
  std::uint64_t era_ = 0;
  Duration timeout_;
  bool is_passed_ = false;

  std::uint64_t first_serial_;
  std::uint64_t next_serial_;
  /// The asks of the present search, by serial, and whether each was as a guest.
  std::map<std::uint64_t, bool> open_asks_;

  /// Doubles with each change of source until bytes land, so that no link is too slow to be used.
  int wait_factor_ = 1;
  Instant moved_at_;  // It or its parent has, or it has found a new one.
  Instant progressed_at_;
  Instant advanced_at_;
  Instant heartbeat_at_{};
  Instant deadline_{};
};

}  // namespace stile::weights
