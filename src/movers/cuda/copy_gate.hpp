// Lets a mover's two threads copy to and from the application's memory, until it closes.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "memory/doubt.hpp"
#include "movers/close_watch.hpp"

namespace stile::movers::cuda {

/// Any thread may use it. The lock is never held across a driver call.
class CopyGate {
 public:
  enum class Side : std::uint8_t { lending, pulling };

  /// `wake` is not called once close() has returned.
  explicit CopyGate(std::function<void()> wake) : wake_(std::move(wake)) {}
  void wake();

  /// The packer's, which lasts until hear_hang_up(). The peer's puller says nothing there while it
  /// waits for an answer, unless it is closing.
  void watch(int socket);
  void hear_hang_up() noexcept;
  /// As in Mover.
  [[nodiscard]] bool is_reading_in_vain();

  /// False once either end has closed. Otherwise leave() must follow, when the device has finished.
  [[nodiscard]] bool enter(Side side, int ordinal);
  void leave(Side side) noexcept;

  void close() noexcept;
  [[nodiscard]] bool is_open() const { return is_open_; }
  /// After close(): closing, closed or stuck.
  [[nodiscard]] Mover::Stage stage() noexcept;
  /// Nobody waits for its copies any longer, so the process has to know that they may yet land.
  void give_up() noexcept;

 private:
  [[nodiscard]] bool has_either_closed() const;

  const std::function<void()> wake_;
  std::mutex mutex_;
  int socket_ = -1;
  std::atomic<bool> is_open_{true};
  CloseWatch watch_;
  std::array<std::optional<memory::Doubt>, 2> copies_;
};

}  // namespace stile::movers::cuda
