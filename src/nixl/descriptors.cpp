#include "nixl/descriptors.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "values/text.hpp"

namespace stile::nixl {
namespace {

/// For descriptors of no bytes, which keep their index wherever they point.
constexpr Registration kNowhere;

std::pair<std::uint64_t, std::uint64_t> place_of(const Registration& registration) {
  return {registration.address, ~registration.end()};
}

/// Among some of which none is inside another.
template <typename Memory>
const Memory* find_in(const std::vector<Memory>& sorted, std::uint64_t address,
                      std::uint64_t size_bytes) {
  const auto after = std::ranges::upper_bound(sorted, address, {}, &Registration::address);
  if (after == sorted.begin() || !std::prev(after)->covers(address, size_bytes)) return nullptr;
  return &*std::prev(after);
}

}  // namespace

Coverage::Coverage(std::vector<Registration> registrations, std::vector<FileWindow> windows,
                   std::vector<std::uint64_t> bonds)
    : windows_(std::move(windows)) {
  std::ranges::sort(registrations, {}, place_of);
  for (const Registration& each : registrations) {
    (sorted_.empty() || each.end() > sorted_.back().end() ? sorted_ : nested_).push_back(each);
  }
  std::ranges::sort(bonds);
  for (const Registration& each : nested_) {
    if (!views_.empty() && each.end() <= views_.back().end()) continue;
    const RegionKey pool = find_outermost(each.address, each.size_bytes)->key;
    const bool has_bond =
        !bonds.empty() && std::ranges::binary_search(bonds, bond_of(each.key, pool));
    views_.push_back({each, has_bond ? pool : RegionKey{}});
  }
}

bool Coverage::meets(const Registration& other) const {
  const auto next = std::ranges::upper_bound(sorted_, other.address, {}, &Registration::end);
  return next != sorted_.end() && next->address < other.end();
}

const Registration* Coverage::find_nested(std::uint64_t address, std::uint64_t size_bytes) const {
  const auto place = place_of({address, size_bytes});
  const auto found = std::ranges::lower_bound(nested_, place, {}, place_of);
  return found != nested_.end() && place_of(*found) == place ? &*found : nullptr;
}

const Registration* Coverage::find(std::uint64_t address, std::uint64_t size_bytes) const {
  const Registration* const exact = find_nested(address, size_bytes);
  return exact != nullptr ? exact : find_outermost(address, size_bytes);
}

const Registration* Coverage::find_outermost(std::uint64_t address,
                                             std::uint64_t size_bytes) const {
  return find_in(sorted_, address, size_bytes);
}

const Coverage::View* Coverage::find_view(ByteRange bytes) const {
  return find_in(views_, bytes.offset, bytes.size_bytes);
}

// A descriptor that is within a view works while either that or its pool is registered.
std::pair<const Registration*, const Registration*> Coverage::find_to_stamp(ByteRange bytes) const {
  const Registration* const outer = find_outermost(bytes.offset, bytes.size_bytes);
  if (outer == nullptr || bytes.size_bytes == 0) return {};
  const Registration* inner = find_nested(bytes.offset, bytes.size_bytes);
  if (inner == nullptr) inner = find_view(bytes);
  return {outer, inner != nullptr ? inner : outer};
}

const Registration* Coverage::find_stamped(Stamp stamp, ByteRange bytes) const {
  for (const auto* const list : {&sorted_, &nested_}) {
    for (const Registration& each : *list) {
      if (each.covers(bytes.offset, bytes.size_bytes) && stamp.names(each)) return &each;
    }
  }
  return nullptr;
}

bool PreparedList::is_current(Stamp stamp, ByteRange bytes) {
  const auto fits = [&](const Registration* memory) {
    return memory != nullptr && memory->covers(bytes.offset, bytes.size_bytes) &&
           stamp.names(*memory);
  };
  if (fits(last_stamped_)) return true;
  last_stamped_ = coverage_->find(bytes.offset, bytes.size_bytes);
  if (!fits(last_stamped_)) last_stamped_ = coverage_->find_stamped(stamp, bytes);
  return last_stamped_ != nullptr;
}

Status PreparedList::append(const Strided& more, Stamp stamp) {
  if (more.count == 0) return {};
  std::uint64_t extent_bytes = 0;
  if (__builtin_mul_overflow(more.count - 1, more.stride_bytes, &extent_bytes) ||
      __builtin_add_overflow(extent_bytes, more.size_bytes, &extent_bytes) ||
      more.count > UINT64_MAX - size_) {
    return fail(Errc::invalid_argument,
                fmt::format("descriptor {} does not fit in 64 bits", size_));
  }
  if (stamp.is_by(owner_tag_) && !is_current(stamp, {more.address, extent_bytes})) {
    return fail(Errc::not_found,
                fmt::format("descriptor {}, {} bytes at {:#x}, was serialized for a registration "
                            "that agent {} is not known to have: either the list or that agent's "
                            "metadata is stale",
                            size_, extent_bytes, more.address, values::quote(owner_->name)));
  }
  if (!extend_last_run(more, stamp)) {
    const Registration* const memory =
        more.size_bytes == 0 ? &kNowhere : choose(stamp, {more.address, extent_bytes});
    if (memory == nullptr) {
      return fail(Errc::not_found,
                  fmt::format("descriptor {}, {} bytes at {:#x}, is not inside any memory that "
                              "agent {} is known to have registered",
                              size_, extent_bytes, more.address, values::quote(owner_->name)));
    }
    runs_.push_back({more, size_, memory});
  }
  size_ += more.count;
  return {};
}

// A serialized list keeps to what it knew, since its owner may end a request by deregistering that.
// is_current() has then just found one that it knew.
const Registration* PreparedList::choose(Stamp stamp, ByteRange bytes) const {
  const Registration* const found = coverage_->find(bytes.offset, bytes.size_bytes);
  const Coverage::View* const view = coverage_->find_view(bytes);
  const bool lasts_as_long = view != nullptr && view->pool == found->key;
  if (!stamp.is_by(owner_tag_)) return lasts_as_long ? view : found;
  if (lasts_as_long && stamp.names(*view)) return view;
  if (stamp.names(*found)) return found;
  return view != nullptr && stamp.names(*view) ? view : last_stamped_;
}

bool PreparedList::extend_last_run(const Strided& more, Stamp stamp) {
  if (runs_.empty() || more.count != 1) return false;
  Run& run = runs_.back();
  if (more.size_bytes != run.size_bytes || !run.memory->covers(more.address, more.size_bytes) ||
      coverage_->find_nested(more.address, more.size_bytes) != nullptr) {
    return false;
  }
  const bool may_differ =
      coverage_->has_views() || (stamp.is_by(owner_tag_) && last_stamped_ != run.memory);
  if (may_differ && choose(stamp, {more.address, more.size_bytes}) != run.memory) return false;
  if (run.count == 1) run.stride_bytes = more.address - run.address;  // It wraps if they descend.
  if (more.address != run.address + run.count * run.stride_bytes) return false;
  ++run.count;
  return true;
}

Piece PreparedList::at(std::uint64_t index, std::size_t& hint) const {
  if (index < runs_[hint].first_index || index - runs_[hint].first_index >= runs_[hint].count) {
    hint = std::ranges::upper_bound(runs_, index, {}, &Run::first_index) - runs_.begin() - 1;
  }
  const Run& run = runs_[hint];
  return {*run.memory, run.address + (index - run.first_index) * run.stride_bytes, run.size_bytes};
}

}  // namespace stile::nixl
