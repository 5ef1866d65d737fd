#include "weights/shelf.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

namespace stile::weights {

Result<Shelf> Shelf::open(Node& node, const Layout& layout, bool is_written) {
  Shelf shelf;
  for (const Layout::Tensor& tensor : layout.tensors()) {
    if (tensor.memory.empty()) {
      shelf.words_.push_back(0);
      shelf.places_.emplace_back();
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
    shelf.words_.push_back(std::bit_cast<std::uint64_t>(region->handle().key));
    shelf.places_.push_back(device);
    shelf.regions_.push_back(std::move(*region));
  }
  shelf.chunks_ = chunks_in(layout.total_bytes());
  shelf.words_.resize(digest_offset(layout, shelf.chunks_) / sizeof(std::uint64_t) + 1);
  shelf.manifest_ = layout.manifest();
  for (const auto& [bytes, key] :
       {std::pair(std::as_writable_bytes(std::span(shelf.words_)), &shelf.catalogue_),
        std::pair(MutableBytes(shelf.manifest_), &shelf.manifest_key_)}) {
    Result<Region> region = node.register_region(bytes, Rights::read);
    if (!region) return tl::unexpected(region.error());
    *key = region->handle().key;
    shelf.regions_.push_back(std::move(*region));
  }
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
