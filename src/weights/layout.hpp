// A set's tensors as one run of bytes: in the order of their names, with no gaps.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "stile/weights.hpp"
#include "values/bytes.hpp"

namespace stile::weights {

using Digest = std::array<std::uint64_t, 2>;

/// The run is read, checked and passed on in whole chunks. Only the last may be shorter.
inline constexpr std::uint64_t kChunkBytes = 64 << 10;
using ChunkDigest = std::uint64_t;

[[nodiscard]] constexpr std::size_t chunks_in(std::uint64_t size_bytes) {
  return (size_bytes + kChunkBytes - 1) / kChunkBytes;
}

class Layout {
 public:
  struct Tensor {
    std::string name;
    MutableBytes memory;
    std::uint64_t position = 0;
    bool is_tied = false;  ///< It is the same memory as an earlier one.
  };

  /// With `is_written`, tensors that overlap without being tied are refused.
  [[nodiscard]] static Result<Layout> make(std::span<const FetchedTensor> tensors, bool is_written);

  [[nodiscard]] const std::vector<Tensor>& tensors() const { return tensors_; }
  [[nodiscard]] std::uint64_t total_bytes() const { return total_bytes_; }
  /// Of the tensor that has that byte.
  [[nodiscard]] std::size_t index_at(std::uint64_t position) const;
  [[nodiscard]] bool overlaps(const Layout& other) const;

  /// The names and sizes, for a peer.
  [[nodiscard]] std::vector<std::byte> manifest() const;
  [[nodiscard]] const Digest& digest() const { return digest_; }
  /// A digest of which are tied to which, or zero if none is.
  [[nodiscard]] std::uint64_t ties() const { return ties_; }
  /// The first difference from a peer's manifest, in words. Empty if it shows none.
  [[nodiscard]] std::string difference_from(Bytes manifest) const;

 private:
  [[nodiscard]] Status find_ties(bool is_written);

  std::vector<Tensor> tensors_;
  std::vector<std::size_t> by_address_;  // Those that are not empty.
  std::uint64_t total_bytes_ = 0;
  Digest digest_{};
  std::uint64_t ties_ = 0;
};

}  // namespace stile::weights
