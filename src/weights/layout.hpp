// A set's tensors as one run of bytes: in the order of their names, with no gaps.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "stile/weights.hpp"
#include "values/bytes.hpp"

namespace stile::weights {

/// By XXH3, which guards against mistakes, and not against a peer that lies.
using Digest = std::uint64_t;

/// The run is read, checked and passed on in whole chunks. Only the last may be shorter.
inline constexpr std::uint64_t kChunkBytes = 64 << 10;

[[nodiscard]] constexpr std::size_t chunks_in(std::uint64_t size_bytes) {
  return (size_bytes + kChunkBytes - 1) / kChunkBytes;
}

class Layout {
 public:
  struct Tensor {
    std::string name;
    MutableBytes memory;
    std::uint64_t position = 0;
    std::string type{};    ///< Such as "float16[2, 3]". Empty for plain bytes.
    bool is_tied = false;  ///< It is the same memory as an earlier one.
  };

  /// With `is_written`, tensors that overlap without being tied are refused. There is a type for
  /// each, or for none.
  [[nodiscard]] static Result<Layout> make(std::span<const FetchedTensor> tensors,
                                           std::span<const TensorType> types, bool is_written);

  [[nodiscard]] const std::vector<Tensor>& tensors() const { return tensors_; }
  [[nodiscard]] std::uint64_t total_bytes() const { return total_bytes_; }
  /// Of the tensor that has that byte.
  [[nodiscard]] std::size_t index_at(std::uint64_t position) const;
  [[nodiscard]] bool overlaps(const Layout& other) const;

  /// Of the names and sizes.
  [[nodiscard]] Digest digest() const { return digest_; }
  /// Of those, and of the bytes that have these digests of their chunks.
  [[nodiscard]] Digest content(std::span<const Digest> chunks) const;
  /// Of which are tied to which, or zero if none is.
  [[nodiscard]] Digest ties() const { return ties_; }
  /// Of each tensor's type, or zero if it has none.
  [[nodiscard]] const std::vector<Digest>& types() const { return types_; }
  /// The first tensor that has a type both here and in `theirs`, and not the same.
  [[nodiscard]] std::optional<std::size_t> find_other_type(std::span<const Digest> theirs) const;

  /// The names, sizes and types, from which a peer can say how its own differ.
  [[nodiscard]] std::vector<std::byte> manifest() const;
  /// The first difference from a peer's names and sizes, in words. Empty if it shows none.
  [[nodiscard]] std::string difference_from(Bytes manifest) const;

 private:
  [[nodiscard]] Status find_ties(bool is_written);
  [[nodiscard]] std::vector<std::byte> names_and_sizes() const;

  std::vector<Tensor> tensors_;
  std::vector<std::size_t> by_address_;  // Those that are not empty.
  std::uint64_t total_bytes_ = 0;
  Digest digest_ = 0;
  Digest ties_ = 0;
  std::vector<Digest> types_;
};

/// Of a whole set's types, or zero if no tensor has one.
[[nodiscard]] Digest digest_of_types(std::span<const Digest> types);
/// The type with that digest in a peer's manifest. Empty if it has none.
[[nodiscard]] std::string_view find_type(Bytes manifest, Digest type);

}  // namespace stile::weights
