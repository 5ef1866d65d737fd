// The order in which ready tasks run: in turn within three lines, which share the
// threads by time.
//
// In one line, a block would wait behind every peer that has a few bytes to say,
// those behind every block of a backlog, and a handshake behind both, eight times
// over. Here no line waits for another while it uses less than its share.
//
// A few tasks are served at once, but a crowd must not outvote the blocks. So the
// shares of the first two lines shrink as they lengthen.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "protocol/ring.hpp"
#include "values/time.hpp"

namespace stile::node {

enum class Line : std::uint8_t {
  /// What deadlines hang on: timers and handshakes. From half the time down to a quarter.
  /// With more, the rivals that slow answers provoke would keep the answers slow for ever.
  urgent,
  /// From a third of the rest down to an eighth. It gets cheaper by waiting, as it
  /// comes in bigger batches.
  small,
  bulk,
};

template <typename Item>
class ReadyQueue {
 public:
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t size(Line line) const {
    return lines_[static_cast<std::size_t>(line)].size();
  }
  void clear() { *this = ReadyQueue(); }

  /// Up to this many items, push() cannot fail. A task that is to be woken has work already.
  void reserve(std::size_t count) {
    for (auto& line : lines_) line.reserve(count);
  }

  void push(Item item, Line line) {
    items(line).push(item);
    ++size_;
  }

  Item pop() {
    const Line line = is_next(Line::urgent, urgent_) ? Line::urgent
                      : is_next(Line::small, small_) ? Line::small
                      : !items(Line::bulk).empty()   ? Line::bulk
                                                     : Line::small;
    const Item item = items(line).front();
    items(line).pop();
    --size_;
    return item;
  }

  /// A run from that line took so long.
  void charge(Line line, Duration time) {
    urgent_.add(line == Line::urgent ? -time : time / odds(Line::urgent, kUrgentOdds));
    if (line == Line::urgent) return;
    small_.add(line == Line::small ? -time : time / odds(Line::small, kSmallOdds));
  }

 private:
  /// How many times its own time a line leaves to those after it.
  struct Odds {
    std::size_t least;
    std::size_t most;
    std::size_t tasks_per_step;
  };
  static constexpr Odds kUrgentOdds{.least = 1, .most = 3, .tasks_per_step = 32};
  static constexpr Odds kSmallOdds{.least = 2, .most = 7, .tasks_per_step = 16};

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

  protocol::Ring<Item>& items(Line line) { return lines_[static_cast<std::size_t>(line)]; }
  int odds(Line line, const Odds& range) {
    return static_cast<int>(
        std::clamp(items(line).size() / range.tasks_per_step, range.least, range.most));
  }
  bool is_next(Line line, const Credit& credit) {
    return !items(line).empty() && (credit.owed >= Duration::zero() || items(line).size() == size_);
  }

  std::array<protocol::Ring<Item>, 3> lines_;
  std::size_t size_ = 0;
  Credit urgent_;
  Credit small_;
};

}  // namespace stile::node
