// What a node knows of the machine's idle cores. Its own idle threads say nothing of them: eight
// ranks on one host would each count the same ones.
#pragma once

#include <atomic>
#include <limits>
#include <mutex>
#include <optional>
#include <string>

#include "os/idle_cores.hpp"

namespace stile::node {

/// Any thread may use it, and none waits for another.
class SpareCores {
 public:
  static constexpr unsigned kUnknown = std::numeric_limits<unsigned>::max();
  /// Two ticks tell an idle core from one that is half busy. A look takes 50 us on 32 cores.
  static constexpr Duration kLookEvery = 2 * os::IdleCores::kTick;
  /// Extra streams cost shorter fenced trains an eighth more CPU time, and hardly speed them up.
  static constexpr Duration kWorthWideningAfter = std::chrono::milliseconds(100);

  SpareCores(const os::Cores& cores, Instant now, const std::filesystem::path& root = "/");

  /// As often as a thread likes, while it has a train. Gives the cores that were idle between the
  /// last two looks, however far apart. Nothing while another thread is here.
  std::optional<os::Cores> look(Instant now) noexcept;
  /// A put has had to wait at a fence.
  void note_fence(Instant now);
  /// How many more threads the machine has cores for. None while fenced trains come in, until they
  /// have lasted for kWorthWideningAfter. Unknown if the system does not say, or if no thread is
  /// busy enough to look: it is then the other end that wants more streams.
  [[nodiscard]] unsigned count(Instant now) const;
  [[nodiscard]] const std::string& root() const { return root_; }

 private:
  const std::string root_;
  std::mutex mutex_;
  os::IdleCores system_;
  os::Cores idle_;
  std::atomic<Instant> busy_since_;
  std::atomic<Instant> fence_at_{Instant::min()};
  std::atomic<Instant> looked_at_;
  std::atomic<unsigned> count_{kUnknown};
};

}  // namespace stile::node
