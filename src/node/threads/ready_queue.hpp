// The order in which a thread runs its ready tasks: in turn within four lines, which share the
// thread by time. In the last, a turn is so many bytes.
//
// In one line, a block would wait behind every peer that has a few bytes to say,
// those behind every block of a backlog, and a handshake behind both, eight times
// over. Here no line waits for another while it uses less than its share.
//
// A few tasks are served at once, but a crowd must not outvote the blocks. So the
// shares of urgent and small work shrink as they lengthen.
//
// Small work is not all alike: a run may be of one operation or of thousands. So tasks that have
// lately had batches wait apart, and the two kinds halve that line's share. Likewise in the overdue
// line, where *followers* wait apart: those of a peer for which another endpoint is asking already.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/slist.hpp>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <iterator>

#include "values/time.hpp"

namespace stile::node {

enum class Line : std::uint8_t {
  /// What deadlines hang on: timers and handshakes. From half the time down to a quarter.
  /// With more, the replacements that slow answers provoke would keep the answers slow for ever.
  urgent,
  /// The tasks of an endpoint that has waited long for progress. Up to three quarters of the rest.
  /// A failover is a dozen short turns, and on a full thread each would wait for everyone's work.
  overdue,
  /// From a third of the rest down to an eighth. It gets cheaper by waiting, as it
  /// comes in bigger batches.
  small,
  bulk,
};

/// A place in a line.
class Queued : public boost::intrusive::slist_base_hook<> {
 public:
  [[nodiscard]] bool is_queued() const { return is_linked(); }
  /// It has copied so much.
  void spend(std::size_t bytes) { spent_bytes_ += static_cast<std::uint32_t>(bytes); }
  /// It has had a run, of hundreds of small operations or not.
  void note_run(bool batch) {
    if (runs_as_batch_ > 0) --runs_as_batch_;
    if (batch) runs_as_batch_ = kRunsCountedAsBatch;
  }
  void set_follower(bool follower) { follower_ = follower; }

 private:
  friend class ReadyQueue;

  /// The short runs between its long ones, for acknowledgements and timers, are part of that work.
  static constexpr std::uint8_t kRunsCountedAsBatch = 32;

  std::uint32_t spent_bytes_ = 0;  // Beyond the turns that it has had.
  std::uint8_t runs_as_batch_ = 0;
  bool follower_ = false;
};

class ReadyQueue {
 public:
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::size_t size() const {
    return lines_[0].size() + lines_[1].size() + lines_[2].size() + lines_[3].size() +
           batches_.items.size() + followers_.items.size();
  }
  [[nodiscard]] std::size_t bulk_size() const { return lines_.back().size(); }
  /// The one that has waited longest in the small line, batches apart, or null.
  [[nodiscard]] const Queued* first_small() const {
    const Items& waiting = lines_[static_cast<std::size_t>(Line::small)];
    return waiting.empty() ? nullptr : &waiting.front();
  }
  void clear() {
    for (auto& line : lines_) line.clear();
    batches_.items.clear();
    followers_.items.clear();
  }

  /// Within each line, the last are first.
  void reverse() {
    for (auto& line : lines_) line.reverse();
    batches_.items.reverse();
    followers_.items.reverse();
  }

  void push(Queued& item, Line line) { place(item, line).push_back(item); }
  void push_first(Queued& item, Line line) { place(item, line).push_front(item); }
  /// For one that has just run, and has more to do. If it is copying, it keeps its place to the end
  /// of its turn. The other lines may still come first.
  void push_again(Queued& item, Line line, std::size_t bulk_bytes) {
    item.spend(bulk_bytes);
    bulk_bytes > 0 ? push_first(item, line) : push(item, line);
  }

  /// Moves those of the small or the bulk line for which `goes` is true to the overdue line.
  template <typename Goes>
  void promote(Line line, const Goes& goes) {
    const auto sift = [&](Items& waiting) {
      for (auto before = waiting.before_begin(); std::next(before) != waiting.end();) {
        if (Queued& item = *std::next(before); goes(item)) {
          waiting.erase_after(before);
          push(item, Line::overdue);
        } else {
          ++before;
        }
      }
    };
    sift(items(line));
    if (line == Line::small) sift(batches_.items);
  }

  Queued& pop() {
    const Line line = next_line();
    Apart* const apart = apart_from(line);
    from_apart_ = apart != nullptr && !apart->items.empty() &&
                  (items(line).empty() || apart->rest.owed < Duration::zero());
    for (Items& waiting = from_apart_ ? apart->items : items(line);;) {
      Queued& item = waiting.front();
      waiting.pop_front();
      if (line != Line::bulk || item.spent_bytes_ < kTurnBytes) return item;
      // Deficit round robin: a long write is paid for by missing turns.
      item.spent_bytes_ -= kTurnBytes;
      waiting.push_back(item);
    }
  }

  /// A run from that line took so long.
  void charge(Line line, Duration time) {
    if (Apart* const apart = apart_from(line)) apart->rest.add(from_apart_ ? time : -time);
    urgent_.add(line == Line::urgent ? -time : time / odds(Line::urgent, kUrgentOdds));
    if (line == Line::urgent) return;
    overdue_.add(line == Line::overdue ? -time : time * kOverdueTimesTheRest);
    if (line == Line::overdue) return;
    small_.add(line == Line::small ? -time : time / odds(Line::small, kSmallOdds));
  }

 private:
  /// Short, since whatever has little to copy waits for one turn of every other.
  static constexpr std::uint32_t kTurnBytes = 64 << 10;

  using Items = boost::intrusive::slist<Queued, boost::intrusive::cache_last<true>>;

  /// How many times its own time a line leaves to those after it.
  struct Odds {
    std::size_t least;
    std::size_t most;
    std::size_t tasks_per_step;
  };
  static constexpr Odds kUrgentOdds{.least = 1, .most = 3, .tasks_per_step = 32};
  static constexpr Odds kSmallOdds{.least = 2, .most = 7, .tasks_per_step = 16};
  static constexpr int kOverdueTimesTheRest = 3;

  /// The time that a line is owed. Neither debt nor credit is saved up, except that
  /// a long run is made up for. Within reason: the process may have been stopped in it.
  struct Credit {
    static constexpr Duration kSaved = std::chrono::milliseconds(1);
    static constexpr Duration kMost = std::chrono::milliseconds(20);

    void add(Duration time) {
      owed = std::clamp(owed + time, -kSaved, std::clamp(std::max(owed, time), kSaved, kMost));
    }
    Duration owed{};
  };

  /// The part of a line that waits apart.
  struct Apart {
    Items items;
    Credit rest;  ///< What they owe to the rest of that line.
  };

  Apart* apart_from(Line line) {
    if (line == Line::small) return &batches_;
    return line == Line::overdue ? &followers_ : nullptr;
  }
  Items& items(Line line) { return lines_[static_cast<std::size_t>(line)]; }
  Items& place(const Queued& item, Line line) {
    if (line == Line::small && item.runs_as_batch_ > 0) return batches_.items;
    return line == Line::overdue && item.follower_ ? followers_.items : items(line);
  }
  std::size_t length(Line line) {
    const Apart* const apart = apart_from(line);
    return items(line).size() + (apart != nullptr ? apart->items.size() : 0);
  }
  int odds(Line line, const Odds& range) {
    return static_cast<int>(
        std::clamp(length(line) / range.tasks_per_step, range.least, range.most));
  }
  /// The first that is owed time, or else the last that has anything to do.
  Line next_line() {
    const auto is_owed = [&](Line line, const Credit& credit) {
      return length(line) > 0 && credit.owed >= Duration::zero();
    };
    if (is_owed(Line::urgent, urgent_)) return Line::urgent;
    if (is_owed(Line::overdue, overdue_)) return Line::overdue;
    if (is_owed(Line::small, small_)) return Line::small;
    for (const Line line : {Line::bulk, Line::small, Line::overdue}) {
      if (length(line) > 0) return line;
    }
    return Line::urgent;
  }

  std::array<Items, 4> lines_;
  Credit urgent_;
  Credit overdue_;
  Credit small_;
  Apart batches_;
  Apart followers_;
  bool from_apart_ = false;  // The last to be popped was one of those.
};

}  // namespace stile::node
