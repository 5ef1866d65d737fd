// A set of addresses, such as all that a process has ever registered.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "address_map.hpp"

namespace stile::python {

class Ranges {
 public:
  void add(const AddressMap& buffers);
  void add(const Ranges& others);
  void add(std::uint64_t start, std::uint64_t end);

  /// Whether that range has a byte in the set.
  [[nodiscard]] bool meets(std::uint64_t start, std::uint64_t size_bytes) const;
  /// The first of these addresses whose range has a byte in the set.
  [[nodiscard]] std::optional<std::uint64_t> first_among(const Numbers& addresses,
                                                         const Numbers& sizes_bytes) const;

 private:
  std::map<std::uint64_t, std::uint64_t> ends_;  // By start. No two touch.
};

}  // namespace stile::python
