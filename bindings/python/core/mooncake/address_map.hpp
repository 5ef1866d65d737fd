// From a process's raw addresses to the regions that hold them, for stile.mooncake.
// A batch there has thousands of small pieces, too many to translate in Python.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "batch.hpp"

namespace stile::python {

class AddressMap {
 public:
  struct Buffer {
    std::uint64_t size_bytes;
    RegionKey key;
    std::uint32_t serial;   ///< The order of registration. It wraps around.
    std::uint32_t row = 0;  ///< In a peer's table.
  };

  void insert(std::uint64_t address, Buffer buffer) { buffers_.insert_or_assign(address, buffer); }
  void erase(std::uint64_t address) { buffers_.erase(address); }
  /// Moves all of the other's buffers here, which takes no memory.
  void merge(AddressMap& other) { buffers_.merge(other.buffers_); }
  [[nodiscard]] const std::map<std::uint64_t, Buffer>& all() const { return buffers_; }
  [[nodiscard]] bool overlaps(std::uint64_t address, std::uint64_t size_bytes) const;

  /// Where the buffers start that the pieces' local bytes lie in. Throws if one lies in none.
  [[nodiscard]] std::set<std::uint64_t> holders(std::span<const Put> pieces) const;

  /// Whether the buffer that starts there has a serial number from `first` up to `end`.
  [[nodiscard]] bool has_serial(std::uint64_t start, std::uint32_t first, std::uint32_t end) const {
    return buffers_.at(start).serial - first < end - first;
  }
  /// Calls `each` for the buffers that these ranges cross.
  void visit(const Numbers& addresses, const Numbers& sizes_bytes,
             const std::function<void(const Buffer&)>& each) const;

  /// Pairs local addresses, which the caller answers for, with those of this map. A range that
  /// runs on into the next buffer is cut there. Throws not_found if one byte lies in none.
  [[nodiscard]] Batch translate(const Numbers& local, const Numbers& remote,
                                const Numbers& sizes_bytes) const;

 private:
  /// Calls `visit(remote address, bytes visited before, bytes)` for each buffer that the range
  /// crosses. False if it comes to a gap.
  template <typename Visit>
  bool walk(std::uint64_t address, std::uint64_t size_bytes, const Visit& visit) const;

  std::map<std::uint64_t, Buffer> buffers_;
};

}  // namespace stile::python
