// Which trains may use a node's links, in one direction. A node has one of these for what it
// sends, and one for what it receives.
//
// Trains that share a link fairly all finish late. So a few go at a time, oldest first, and the
// rest are held. Only trains that are moving bytes count against those behind them. So one whose
// other end is busy, stalled or dead holds nobody up for longer than a lapse, the two ends of a
// train need not agree on anything, and holds cannot form a cycle.
//
// How many is "a few" is measured: as few as keep the links full.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/rate.hpp"
#include "protocol/tuning.hpp"

namespace stile::protocol {

/// An endpoint's backlog of bulk work, as either end tells its node of it.
struct Train {
  std::uint64_t unsent_bytes = 0;  ///< Zero once it has ended.
  Instant since{};                 ///< When the oldest of those were issued.
  std::uint64_t moved_bytes = 0;   ///< Since the last news of it.
  bool held_elsewhere = false;     ///< By the node at its other end.
};

class Turns {
 public:
  /// A train's place in the line. Its owner keeps it, and leaves before destroying it.
  class Place {
   public:
    [[nodiscard]] bool is_held() const { return held_; }

   private:
    friend class Turns;

    Instant since_{};
    Instant not_before_{};  // It cannot claim to be older than its last turn's end.
    Instant moved_at_{};
    std::uint32_t unsent_bytes_ = 0;  // Up to a turn's worth. Zero if it is not in the line.
    std::uint32_t served_bytes_ = 0;  // In this turn.
    bool held_ = false;
    bool held_elsewhere_ = false;
  };

  /// The tuning must outlive it.
  explicit Turns(const Tuning& tuning) : tuning_(tuning) {}
  explicit Turns(Tuning&&) = delete;

  /// Joins the line, stays in it or leaves it, and decides whether the train is held. Only
  /// joining takes memory. If that runs out, nothing has changed.
  void update(Place& place, const Train& train, Instant now);

  /// A connection with more to do has waited so long for one of the node's own threads.
  void note_thread_wait(Duration wait);

  /// A train that was held and may now go. To be asked, until there is none, at deadline().
  [[nodiscard]] Place* poll_release(Instant now);
  [[nodiscard]] Instant deadline() const { return deadline_; }

  /// One of those in the line, or null.
  [[nodiscard]] Place* any() const { return line_.empty() ? nullptr : line_.back(); }
  /// How many trains may move at once.
  [[nodiscard]] std::size_t width() const { return width_; }

 private:
  [[nodiscard]] Instant rank(const Place& place) const;
  /// For how long a train that is using its turn may be still.
  [[nodiscard]] Duration lapse() const { return kLapse + 2 * thread_wait_; }
  [[nodiscard]] bool is_moving(const Place& place, Instant now) const;
  /// When the train may go at the earliest, unless one ahead of it leaves.
  [[nodiscard]] Instant held_until(const Place& place, Instant now) const;
  void measure(Instant now);
  void share_threads(Rate rate, bool holding);
  void adapt_width(Rate rate, bool holding, Instant now);

  const Tuning& tuning_;
  std::vector<Place*> line_;  // In no order.
  Instant deadline_ = kNever;

  Duration thread_wait_{};  // The longest of late.
  Rate peak_{0};
  Instant round_began_{};
  std::uint64_t round_bytes_ = 0;
  std::size_t usual_width_ = tuning_.fewest_trains;
  std::size_t width_ = usual_width_;  // In this round. Any but the usual one is a trial.
  Rate usual_rate_{0};                // With that width.
  unsigned rounds_ = 0;               // With that width, in which it mattered.
};

}  // namespace stile::protocol
