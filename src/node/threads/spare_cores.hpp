// What a node knows of the machine's idle cores. Its own idle threads say nothing of them: eight
// ranks on one host would each count the same ones.
#pragma once

#include <atomic>
#include <limits>
#include <mutex>
#include <optional>

#include "os/idle_cores.hpp"

namespace stile::node {

/// Any thread may use it, and none waits for another.
class SpareCores {
 public:
  static constexpr unsigned kUnknown = std::numeric_limits<unsigned>::max();
  /// Two ticks tell an idle core from one that is half busy. A look takes 50 us on 32 cores.
  static constexpr Duration kLookEvery = 2 * os::IdleCores::kTick;

  SpareCores(const os::Cores& cores, Instant now, const std::filesystem::path& root = "/");

  /// As often as a thread likes, while it has a train. Gives the cores that were idle between the
  /// last two looks, however far apart. Nothing while another thread is here.
  std::optional<os::Cores> look(Instant now) noexcept;
  /// How many more threads the node could keep busy. None until a train has lasted for two looks.
  [[nodiscard]] unsigned count(Instant now) const;

 private:
  std::mutex mutex_;
  os::IdleCores system_;
  os::Cores idle_;
  std::atomic<Instant> looked_at_;
  std::atomic<unsigned> count_{0};
};

}  // namespace stile::node
