// The pieces of one put or get.
#pragma once

#include <cstdint>
#include <vector>

#include "integers.hpp"
#include "memory.hpp"
#include "stile/endpoint.hpp"

namespace stile::python {

using Numbers = std::vector<std::uint64_t>;

struct Batch {
  std::vector<Put> pieces;  ///< For a get, the bytes flow the other way.
  std::vector<Memory> held;

  void add(const Memory& local, RemoteAddress remote);
  /// With no `sizes_bytes`, each has `size_bytes`. Other Python threads run while many are added,
  /// so none of those may know of the batch yet.
  void add_parts(const Memory& local, RemoteAddress remote, const Integers& local_offsets,
                 const Integers& remote_offsets, const Integers* sizes_bytes,
                 std::uint64_t size_bytes);
  /// Only if the memory was borrowed as writable.
  [[nodiscard]] std::vector<Get> gets() const;
};

/// Throws unless the three lists that describe some pieces are equally long.
void require_equal_lengths(const Numbers& local, const Numbers& remote, const Numbers& sizes_bytes);

}  // namespace stile::python
