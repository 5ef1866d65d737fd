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
// lately had batches wait apart, and the two kinds halve that line's share.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/slist.hpp>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "values/time.hpp"

namespace stile::node {

enum class Line : std::uint8_t {
  /// What deadlines hang on: timers and handshakes. From half the time down to a quarter.
  /// With more, the rivals that slow answers provoke would keep the answers slow for ever.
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
    runs_as_batch_ = batch ? kRunsCountedAsBatch : runs_as_batch_ - (runs_as_batch_ > 0 ? 1 : 0);
  }

 private:
  friend class ReadyQueue;

  /// The short runs between its long ones, for acknowledgements and timers, are part of that work.
  static constexpr std::uint32_t kRunsCountedAsBatch = 32;

  std::uint32_t spent_bytes_ = 0;  // Beyond the turns that it has had.
  std::uint32_t runs_as_batch_ = 0;
};

class ReadyQueue {
 public:
  [[nodiscard]] bool empty() const { return size() == 0; }
  [[nodiscard]] std::size_t size() const {
    return lines_[0].size() + lines_[1].size() + lines_[2].size() + lines_[3].size() +
           batches_.size();
  }
  void clear() {
    for (auto& line : lines_) line.clear();
    batches_.clear();
  }

  void push(Queued& item, Line line) { place(item, line).push_back(item); }
  void push_first(Queued& item, Line line) { place(item, line).push_front(item); }
  /// For one that has just run, and has more to do. If it is copying, it keeps its place to the end
  /// of its turn. The other lines may still come first.
  void push_again(Queued& item, Line line, std::size_t bulk_bytes) {
    item.spend(bulk_bytes);
    bulk_bytes > 0 ? push_first(item, line) : push(item, line);
  }

  Queued& pop() {
    const Line line = next_line();
    in_batch_ = line == Line::small && !batches_.empty() &&
                (items(line).empty() || light_.owed < Duration::zero());
    for (Items& waiting = in_batch_ ? batches_ : items(line);;) {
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
    urgent_.add(line == Line::urgent ? -time : time / odds(Line::urgent, kUrgentOdds));
    if (line == Line::urgent) return;
    overdue_.add(line == Line::overdue ? -time : time * kOverdueTimesTheRest);
    if (line == Line::overdue) return;
    small_.add(line == Line::small ? -time : time / odds(Line::small, kSmallOdds));
    if (line == Line::small) light_.add(in_batch_ ? time : -time);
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

  Items& items(Line line) { return lines_[static_cast<std::size_t>(line)]; }
  Items& place(const Queued& item, Line line) {
    return line == Line::small && item.runs_as_batch_ > 0 ? batches_ : items(line);
  }
  std::size_t length(Line line) {
    return items(line).size() + (line == Line::small ? batches_.size() : 0);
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
  Items batches_;          // The rest of the small line.
  Credit light_;           // What those owe to it.
  bool in_batch_ = false;  // The last to be popped was one of them.
};

}  // namespace stile::node
