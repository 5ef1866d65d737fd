// Where `stile top` draws: a whole terminal, or else plain text, frame after frame.
#pragma once

#include <termios.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace stile::tools {

struct ScreenSize {
  std::size_t rows = SIZE_MAX;
  std::size_t columns = SIZE_MAX;
};

/// It takes the signals that would end or stop the process, so that it can put the terminal
/// back first. So there may be no other thread.
class Terminal {
 public:
  enum class Wakeup : std::uint8_t { time, redraw, quit };

  /// Plain text if asked for, or if standard output is no terminal that can be drawn on.
  explicit Terminal(bool plain);
  Terminal(const Terminal&) = delete;
  Terminal& operator=(const Terminal&) = delete;
  ~Terminal();

  [[nodiscard]] ScreenSize size() const;
  /// Cuts off what does not fit. False if nobody is reading any more.
  [[nodiscard]] bool show(const std::vector<std::string>& lines) const;
  [[nodiscard]] Wakeup wait_until(std::chrono::steady_clock::time_point deadline);

 private:
  void take_over();
  void hand_back();
  [[nodiscard]] Wakeup handle_signal();

  const bool interactive_;
  int signals_ = -1;
  std::optional<termios> keyboard_;  // As it was, while we read keys from it.
};

}  // namespace stile::tools
