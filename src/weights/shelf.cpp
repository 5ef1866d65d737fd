#include "weights/shelf.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "weights/packing.hpp"

namespace stile::weights {

Result<Shelf> Shelf::open(Node& node, const Layout& layout, bool is_written) {
  Shelf shelf;
  for (const Layout::Tensor& tensor : layout.tensors()) {
    if (tensor.memory.empty()) {
      pack(shelf.bytes_, RegionKey{});
      continue;
    }
    // A get into memory that is not writable would end the process. Nobody learns this key.
    Result<Region> region =
        node.register_region(tensor.memory, is_written ? Rights::write : Rights::read);
    if (region && is_written) region = node.register_region(tensor.memory, Rights::read);
    if (!region) {
      const Error& error = region.error();
      return tl::unexpected(
          error.with_message(fmt::format("tensor '{}': {}", tensor.name, error.message())));
    }
    const std::optional<int> device = region->device();
    if (device && std::ranges::count(shelf.devices_, *device) == 0)
      shelf.devices_.push_back(*device);
    pack(shelf.bytes_, region->handle().key);
    shelf.regions_.push_back(std::move(*region));
  }
  const std::vector<std::byte> manifest = layout.manifest();
  const std::size_t manifest_offset = shelf.bytes_.size();
  shelf.bytes_.insert(shelf.bytes_.end(), manifest.begin(), manifest.end());
  Result<Region> region = node.register_region(shelf.bytes_, Rights::read);
  if (!region) return tl::unexpected(region.error());
  shelf.catalogue_ = {region->handle().key, manifest_offset, manifest.size()};
  shelf.regions_.push_back(std::move(*region));
  return shelf;
}

Status Shelf::revoke() {
  Status outcome;
  for (Region& region : regions_)
    if (const Status quiet = region.revoke(); !quiet) outcome = quiet;
  regions_.clear();
  return outcome;
}

}  // namespace stile::weights
