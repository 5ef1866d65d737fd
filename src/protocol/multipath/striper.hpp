// How much of a block each path should take, so that they all finish it at once (earliest
// completion first). It has no state of its own.
#pragma once

#include <tuple>

#include "protocol/multipath/path_set.hpp"

namespace stile::protocol {

class Striper {
 public:
  Striper(const PathSet& paths, const Tuning& tuning, Direction way);

  [[nodiscard]] Direction way() const { return way_; }
  /// As they were when it was made.
  [[nodiscard]] const PathSet::Mask& carriers() const { return carriers_; }
  /// The carriers are all alike, and any will do as well as another.
  [[nodiscard]] bool are_even() const;
  /// Of all the carriers together.
  [[nodiscard]] Rate capacity() const;
  /// The same, with nothing presumed.
  [[nodiscard]] Rate proven() const;
  /// The most that may be in flight, lest it make a queue that a lease cannot cross.
  [[nodiscard]] std::size_t queue_limit() const;
  /// A carrier's part of a block, if none had anything else to send.
  [[nodiscard]] std::size_t share(const Path& taker, std::size_t block_bytes) const;
  /// How much of `bytes` a carrier would finish no later than those that are `able` to take
  /// them, which include itself, would finish the rest.
  [[nodiscard]] std::size_t allotment(const Path& taker, std::size_t bytes,
                                      const PathSet::Mask& able) const;
  /// Those of them for which that is anything.
  [[nodiscard]] PathSet::Mask allotted(std::size_t bytes, const PathSet::Mask& able) const;
  /// How much new work a carrier may take, whatever its rate is presumed to be.
  [[nodiscard]] std::size_t headroom(const Path& path) const;
  /// It is slow, and owes enough, or will with so many more.
  [[nodiscard]] bool is_full(const Path& path, std::size_t more_bytes = 0) const;
  /// The carriers that new work should keep off, since another crosses the same slow links.
  [[nodiscard]] PathSet::Mask redundant(const Path& used_last) const;
  /// The carriers that have gone as long without work as the first third of the `free` ones.
  [[nodiscard]] PathSet::Mask next_in_turn(const PathSet::Mask& free) const;
  /// Where all carriers trickle, those that have nothing to send and are about as good as any.
  [[nodiscard]] PathSet::Mask starved() const;
  /// How much longer its round trip is than the best path's.
  [[nodiscard]] Duration detour(const Path& path) const;

 private:
  struct Outlook;
  struct Outlooks;

  [[nodiscard]] Rate rate(const Path& path) const { return std::min(path[way_].rate(), ceiling_); }
  [[nodiscard]] Duration pacing_delay(const Path& path) const {
    return way_ == Direction::out ? path.pacer.delay_left() : 0ns;
  }
  template <typename Visit>
  void for_each_carrier(const Visit& visit) const {
    std::ignore =
        paths_.those_that(carriers_, [&](const Path& path) { return visit(path), false; });
  }
  [[nodiscard]] bool is_untried(const Path& path) const;
  [[nodiscard]] Outlook bare_outlook(const Path& path) const;
  [[nodiscard]] Outlook outlook(const Path& path) const;
  [[nodiscard]] std::size_t allotment(const Outlook& taker, std::size_t bytes,
                                      const Outlooks& able) const;

  const PathSet& paths_;
  const Tuning& tuning_;
  Direction way_;
  PathSet::Mask carriers_;
  bool puts_queue_ = false;      // On some carrier.
  Rate ceiling_ = kFastestLane;  // The most that any is presumed to do.
};

/// A path that is believed slow gets no work, and so could never show that it has been mended.
void begin_trials(PathSet& paths, const Tuning& tuning, Direction way, Instant now);

}  // namespace stile::protocol
