// The ranges of one of Mooncake's batches, by raw address.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>
#include <vector>

#include "stile/error.hpp"

namespace stile::mooncake {

using Numbers = std::vector<std::uint64_t>;

[[nodiscard]] inline std::span<std::byte> bytes_at(std::uint64_t address, std::size_t size_bytes) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a number is all that the caller has.
  return {reinterpret_cast<std::byte*>(address), size_bytes};
}

/// One end of a scatter transfer: some allocations, and the offsets of fragments in each.
struct Allocations {
  Numbers bases;
  Numbers capacities_bytes;
  std::vector<Numbers> offsets;
};

/// The three lists are equally long.
struct Spans {
  [[nodiscard]] static Result<Spans> of(Numbers local, Numbers remote, Numbers sizes_bytes);
  /// The same pages of each field. `fields` has five numbers for each: its local base and stride,
  /// its remote base and stride, and the size of a page.
  [[nodiscard]] static Result<Spans> of_pages(const Numbers& local_pages,
                                              const Numbers& remote_pages, const Numbers& fields);
  /// Each fragment must fit in both of its allocations.
  [[nodiscard]] static Result<Spans> of_fragments(const Allocations& local,
                                                  const Allocations& remote,
                                                  const std::vector<Numbers>& sizes_bytes);

  /// The GPUs that local ranges are on.
  [[nodiscard]] Result<std::set<int>> devices() const;

  Numbers local;
  Numbers remote;
  Numbers sizes_bytes;
};

}  // namespace stile::mooncake
