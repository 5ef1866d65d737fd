// The cluster keys that a node accepts now. Any thread may use it.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "stile/config.hpp"

namespace stile::lanes {

/// What a link remembers of the key that it was made with.
enum class KeyNumber : std::uint16_t { none };

class Keyring {
 public:
  struct Entry {
    ClusterKey key;
    KeyNumber number{};
  };
  using Entries = std::vector<Entry>;

  /// A key that it has already keeps its number. True if any has gone.
  bool replace(std::span<const ClusterKey> keys);

  /// The first is the one to dial with.
  [[nodiscard]] Entries entries() const;
  /// It takes no memory if there is room for kMaxClusterKeys.
  void copy_to(Entries& entries) const;
  /// It takes no lock.
  [[nodiscard]] bool has_withdrawn(KeyNumber number) const;

 private:
  mutable std::mutex mutex_;
  Entries entries_;
  std::uint16_t last_number_ = 0;
  /// Those of the entries. None ever changes its place, or a reader could miss it.
  std::array<std::atomic<KeyNumber>, kMaxClusterKeys> numbers_{};
};

}  // namespace stile::lanes
