// Whether the machine has cores for more streams. A node's own idle threads do not show that: eight
// ranks on one host would each count the same cores (journal/widening-on-idle-cores.md).
#pragma once

#include <atomic>
#include <limits>
#include <mutex>

#include "os/idle_cores.hpp"

namespace stile::node {

/// Any thread may use it. None waits for another.
class SpareCores {
 public:
  static constexpr unsigned kAny = std::numeric_limits<unsigned>::max();

  explicit SpareCores(const os::Cores& cores, const std::filesystem::path& root = "/")
      : idle_(cores, root) {}

  /// As often as a thread likes, while it copies much.
  void look(Instant now) noexcept;
  /// None until the node has been at work for two looks. kAny if the system does not say.
  [[nodiscard]] unsigned count(Instant now) const;

 private:
  std::mutex mutex_;
  os::IdleCores idle_;
  std::atomic<Instant> looked_at_{};
  std::atomic<unsigned> count_{0};
};

}  // namespace stile::node
