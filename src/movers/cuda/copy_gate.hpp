// Lets a mover's two threads copy to and from the application's memory, until it closes.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>

#include "memory/doubt.hpp"
#include "movers/mover.hpp"

namespace stile::movers::cuda {

/// Any thread may use it. The lock is never held across a driver call.
class CopyGate {
 public:
  enum class Side : std::uint8_t { lending, pulling };

  /// False once it has closed. Otherwise leave() must follow, when the device has finished.
  [[nodiscard]] bool enter(Side side, int ordinal);
  void leave(Side side) noexcept;

  void close() noexcept;
  [[nodiscard]] bool is_open() const { return is_open_; }
  /// After close(): closing, closed or stuck.
  [[nodiscard]] Mover::Stage stage() noexcept;
  /// Nobody waits for its copies any longer, so the process has to know that they may yet land.
  void give_up() noexcept;

 private:
  std::mutex mutex_;
  std::atomic<bool> is_open_{true};
  Instant closed_at_{};
  std::array<std::optional<memory::Doubt>, 2> copies_;
};

}  // namespace stile::movers::cuda
