// A member's tensors and its catalogue, open for peers to read.
#pragma once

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
  /// Once this returns, no peer reads any of it.
  Status revoke();

 private:
  std::vector<std::byte> bytes_;  // Of the catalogue. They outlive its region.
  std::vector<Region> regions_;
  Catalogue catalogue_;
  std::vector<int> devices_;
};

}  // namespace stile::weights
