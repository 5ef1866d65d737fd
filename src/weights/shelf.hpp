// A member's tensors, its catalogue and its manifest, open for peers to read.
#pragma once

#include <optional>
#include <vector>

#include "stile/node.hpp"
#include "weights/messages.hpp"

namespace stile::weights {

class Shelf {
 public:
  /// With `is_written`, it also sees that the memory can be.
  [[nodiscard]] static Result<Shelf> open(Node& node, const Layout& layout, bool is_written);

  [[nodiscard]] RegionKey catalogue() const { return catalogue_; }
  [[nodiscard]] RegionKey manifest() const { return manifest_key_; }
  [[nodiscard]] std::size_t manifest_bytes() const { return manifest_.size(); }
  /// The CUDA devices that hold any of them.
  [[nodiscard]] const std::vector<int>& devices() const { return devices_; }
  [[nodiscard]] std::optional<int> device_of(std::size_t tensor) const { return places_[tensor]; }
  /// The offer's, of each tensor. A fetch has them before any byte.
  [[nodiscard]] std::span<Digest> types() {
    return std::span(words_).subspan(places_.size(), places_.size());
  }
  /// The offer's, of each chunk. A fetch has them as far as its prefix.
  [[nodiscard]] std::span<Digest> digests() {
    return std::span(words_).subspan(2 * places_.size(), chunks_);
  }
  /// Once this returns, no peer reads any of it.
  Status revoke();

 private:
  // These two outlive their regions.
  std::vector<std::uint64_t> words_;  // Of the catalogue.
  std::vector<std::byte> manifest_;
  std::size_t chunks_ = 0;
  std::vector<std::optional<int>> places_;
  std::vector<Region> regions_;
  RegionKey catalogue_{};
  RegionKey manifest_key_{};
  std::vector<int> devices_;
};

}  // namespace stile::weights
