// From descriptors, one by one, to the pages of one side of a transfer.
#pragma once

#include <cstdint>
#include <vector>

#include "nixl/footprint.hpp"
#include "nixl/metadata.hpp"
#include "stile/pages.hpp"

namespace stile::nixl {

/// NIXL names each page by address and size. This finds the pools again: descriptors of one size,
/// on one grid in one registration, become indices. Those take 8 bytes a page, are shared by every
/// post of the request, and go as one operation where they are neighbours on both sides.
class PageList {
 public:
  /// `owner` is the incarnation of the peer that has the pages, or 0 if they are local.
  PageList(std::uint64_t owner, bool is_destination)
      : owner_(owner), is_destination_(is_destination) {}

  /// `memory` must cover the page, and the size of all pages must fit in 64 bits.
  void add(const Registration& memory, std::uint64_t address, std::uint64_t size_bytes);

  [[nodiscard]] const Pages& pages();
  /// Only a destination has one, and only once.
  [[nodiscard]] Footprint take_footprint();
  /// Of the registrations that the pages are in, sorted.
  [[nodiscard]] std::vector<RegionKey> keys() const;

 private:
  void end_pool();

  std::uint64_t owner_;
  bool is_destination_;
  Footprint footprint_;
  Pages pages_;
  std::vector<RegionKey> keys_;

  Registration pool_;
  std::uint64_t page_bytes_ = 0;
  std::vector<std::uint64_t> indices_;
};

}  // namespace stile::nixl
