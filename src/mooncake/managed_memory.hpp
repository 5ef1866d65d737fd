// The memory of allocate_managed_buffer().
//
// Senders refuse every address that a dead process of this name had. So an engine keeps to a small
// stretch, at a random place in 48 TiB that the kernel leaves alone. The kernel's own choice is
// within 1 TiB, or always the same.
//
// A sender may not have heard that a buffer is free. So its address rests before it is used again.
//
// The stretch stays mapped, and only its pages are given back: a process can have few mappings.
// But under `ulimit -v` or `-d` the program needs that room, so free addresses are unmapped.
#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <set>

#include "stile/error.hpp"

namespace stile::mooncake {

class ManagedMemory {
 public:
  /// A freed address rests until so many others do, or so many bytes besides its own.
  ManagedMemory(std::size_t most_resting, std::size_t most_resting_bytes);
  ManagedMemory(const ManagedMemory&) = delete;
  ManagedMemory& operator=(const ManagedMemory&) = delete;
  ~ManagedMemory();

  /// It is all zeros.
  [[nodiscard]] Result<std::uintptr_t> allocate(std::size_t size_bytes);
  [[nodiscard]] bool has(std::uintptr_t start) const { return allocated_.contains(start); }
  /// It ignores an address at which no buffer starts.
  void free(std::uintptr_t start);

 private:
  using Sizes = std::map<std::uintptr_t, std::size_t>;  // By start.
  using Addresses = boost::icl::interval_set<std::uintptr_t>;

  [[nodiscard]] bool has_gap(std::size_t size_bytes) const;
  [[nodiscard]] bool grow(std::size_t size_bytes);
  /// Gives 0, or the errno.
  [[nodiscard]] int map_again(std::uintptr_t start, std::size_t size_bytes);
  [[nodiscard]] bool unmap(std::uintptr_t start, std::size_t size_bytes);
  void open(std::uintptr_t start, std::size_t size_bytes);
  void close(Sizes::iterator gap);
  void end_oldest_rest();

  const std::size_t most_resting_;
  const std::size_t most_resting_bytes_;
  std::uintptr_t top_;  // Where it asks for the next mapping.
  Addresses mapped_;
  Addresses unmapped_;  // They rest or are in gaps, unless another has mapped them since.
  Sizes allocated_;
  std::list<std::pair<std::uintptr_t, std::size_t>> resting_;
  std::size_t resting_bytes_ = 0;
  Sizes gaps_;  // No two touch.
  std::set<std::pair<std::size_t, std::uintptr_t>> gaps_by_size_;
};

}  // namespace stile::mooncake
