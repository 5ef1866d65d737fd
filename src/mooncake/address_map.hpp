// From a process's raw addresses to the regions that hold them.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "mooncake/spans.hpp"
#include "stile/pages.hpp"

namespace stile::mooncake {

class AddressMap {
 public:
  struct Buffer {
    std::uint64_t size_bytes;
    RegionKey key;
    std::uint32_t serial;   ///< The order of registration. It wraps around.
    std::uint32_t row = 0;  ///< In a peer's table.
  };

  struct Translation {
    Pages pages;
    std::map<std::uint64_t, Buffer> buffers;  ///< Those that it crosses, by their starts.
  };

  void insert(std::uint64_t address, Buffer buffer) { buffers_.insert_or_assign(address, buffer); }
  void erase(std::uint64_t address) { buffers_.erase(address); }
  /// Moves all of the other's buffers here, which takes no memory.
  void merge(AddressMap& other) { buffers_.merge(other.buffers_); }
  [[nodiscard]] bool overlaps(std::uint64_t address, std::uint64_t size_bytes) const;

  /// A range that runs on into the next buffer is cut there. They fail if one byte lies in none:
  /// with not_found for a peer's map.
  [[nodiscard]] Result<Translation> local(const Numbers& addresses,
                                          const Numbers& sizes_bytes) const;
  [[nodiscard]] Result<Translation> remote(const Numbers& addresses,
                                           const Numbers& sizes_bytes) const;

 private:
  using Entry = std::pair<const std::uint64_t, Buffer>;

  /// Null if the address lies in none.
  [[nodiscard]] const Entry* holder_of(std::uint64_t address) const;
  [[nodiscard]] Result<Translation> translate(bool is_local, const Numbers& addresses,
                                              const Numbers& sizes_bytes) const;

  std::map<std::uint64_t, Buffer> buffers_;
};

}  // namespace stile::mooncake
