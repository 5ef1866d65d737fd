// NIXL's transfer request: prepared once, then posted, checked, and perhaps posted again.
#pragma once

#include <chrono>
#include <memory>
#include <mutex>
#include <optional>

#include "nixl/backend.hpp"
#include "nixl/page_list.hpp"

namespace stile::nixl {

/// One descriptor, and the registration that is to cover it.
struct Piece {
  const Registration& memory;
  std::uint64_t address = 0;
  std::uint64_t size_bytes = 0;
  std::span<const FileWindow> windows{};  ///< The registration's, unless finish() is given all.
};

/// Makes a plan from pairs of descriptors.
class Planner {
 public:
  Planner(Operation operation, std::shared_ptr<const Peer> peer);

  [[nodiscard]] Status add(const Piece& local, const Piece& remote);
  /// `windows` are those of the destination's owner.
  [[nodiscard]] std::shared_ptr<const Plan> finish(std::span<const FileWindow> windows = {});

 private:
  Operation operation_;
  std::shared_ptr<const Peer> peer_;
  PageList local_;
  PageList remote_;
  std::vector<FileWindow> windows_;  // Of the destination.
  const FileWindow* last_windows_ = nullptr;
  std::size_t pairs_ = 0;
  std::uint64_t size_bytes_ = 0;
};

/// Any thread may use it. Destroying it does not cancel it.
class Request {
 public:
  using Clock = std::chrono::steady_clock;

  struct Times {
    Clock::time_point started, posted;
    Clock::time_point ended;  ///< When check() first saw it.
  };

  explicit Request(std::shared_ptr<const Plan> plan) : plan_(std::move(plan)) {}

  /// Gives try_again while the last post is running. That its peer is dead is left to check().
  [[nodiscard]] Status post(Backend& backend, std::optional<std::string_view> message);
  [[nodiscard]] bool was_posted() const;
  /// Whether the last post is done, or else its error, which may be that of post() itself.
  [[nodiscard]] Result<bool> check();

  /// Returns at once.
  void cancel();
  /// Cancels it, and waits until its memory is free: for the peer's answer to what was sent, or for
  /// two seconds of its silence.
  void abort();

  [[nodiscard]] std::uint64_t size_bytes() const { return plan_->local.size_bytes(); }
  [[nodiscard]] Times times() const;

 private:
  /// The last post, to be cancelled.
  [[nodiscard]] std::optional<Posting> take_back();
  void note_silence(Clock::time_point now) const;

  const std::shared_ptr<const Plan> plan_;
  mutable std::mutex mutex_;
  std::optional<Result<Posting>> last_;
  Times times_;
  std::shared_ptr<DeadPeers> dead_peers_;  // Unless the post has been cancelled.
  std::chrono::nanoseconds deadline_{};
  Clock::time_point seen_running_at_;
};

}  // namespace stile::nixl
