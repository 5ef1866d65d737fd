// A member's tensors and its catalogue, open for peers to read.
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

  [[nodiscard]] const Catalogue& catalogue() const { return catalogue_; }
  /// The CUDA devices that hold any of them.
  [[nodiscard]] const std::vector<int>& devices() const { return devices_; }
  [[nodiscard]] std::optional<int> device_of(std::size_t tensor) const { return places_[tensor]; }
  /// The offer's, of each chunk. A fetch has them as far as its prefix.
  [[nodiscard]] std::span<ChunkDigest> digests() {
    return std::span(words_).subspan(places_.size(), chunks_);
  }
  /// Once this returns, no peer reads any of it.
  Status revoke();

 private:
  std::vector<std::uint64_t> words_;  // Of the catalogue. They outlive its region.
  std::size_t chunks_ = 0;
  std::vector<std::optional<int>> places_;
  std::vector<Region> regions_;
  Catalogue catalogue_;
  std::vector<int> devices_;
};

}  // namespace stile::weights
