// From a process's raw addresses to the regions that hold them, for stile.mooncake.
// A batch there has thousands of small pieces, too many to translate in Python.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>

#include "batch.hpp"
#include "stile/pages.hpp"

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

  /// Where the buffers start that these ranges lie in. Throws if a byte lies in none.
  [[nodiscard]] std::set<std::uint64_t> holders(const Numbers& addresses,
                                                const Numbers& sizes_bytes) const;

  /// Whether the buffer that starts there has a serial number from `first` up to `end`.
  [[nodiscard]] bool has_serial(std::uint64_t start, std::uint32_t first, std::uint32_t end) const {
    return buffers_.at(start).serial - first < end - first;
  }
  /// Calls `each` for the buffers that these ranges cross.
  void visit(const Numbers& addresses, const Numbers& sizes_bytes,
             const std::function<void(const Buffer&)>& each) const;

  /// A range that runs on into the next buffer is cut there. They throw if one byte lies in none:
  /// not_found for a peer's map.
  [[nodiscard]] Pages local_pages(const Numbers& addresses, const Numbers& sizes_bytes) const;
  [[nodiscard]] Pages remote_pages(const Numbers& addresses, const Numbers& sizes_bytes) const;

 private:
  /// Calls `visit(buffer, offset in it, bytes visited before, bytes)` for each buffer that the
  /// range crosses. False if it comes to a gap.
  template <typename Visit>
  bool walk(std::uint64_t address, std::uint64_t size_bytes, const Visit& visit) const;
  [[nodiscard]] Pages pages(bool is_local, const Numbers& addresses,
                            const Numbers& sizes_bytes) const;

  std::map<std::uint64_t, Buffer> buffers_;
};

}  // namespace stile::python
