#include "nixl/descriptors.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "values/text.hpp"

namespace stile::nixl {

Coverage::Coverage(std::vector<Registration> registrations) {
  std::ranges::sort(registrations, {},
                    [](const Registration& each) { return std::pair(each.address, ~each.end()); });
  for (const Registration& each : registrations) {
    if (sorted_.empty() || each.end() > sorted_.back().end()) sorted_.push_back(each);
  }
}

const Registration* Coverage::find(std::uint64_t address, std::uint64_t size_bytes) const {
  const auto after = std::ranges::upper_bound(sorted_, address, {}, &Registration::address);
  if (after == sorted_.begin() || !std::prev(after)->covers(address, size_bytes)) return nullptr;
  return &*std::prev(after);
}

Status PreparedList::append(const Strided& more) {
  if (more.count == 0) return {};
  std::uint64_t extent_bytes = 0;
  if (__builtin_mul_overflow(more.count - 1, more.stride_bytes, &extent_bytes) ||
      __builtin_add_overflow(extent_bytes, more.size_bytes, &extent_bytes) ||
      more.count > UINT64_MAX - size_) {
    return fail(Errc::invalid_argument,
                fmt::format("descriptor {} does not fit in 64 bits", size_));
  }
  if (!extend_last_run(more)) {
    const Registration* const memory = coverage_->find(more.address, extent_bytes);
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

bool PreparedList::extend_last_run(const Strided& more) {
  if (runs_.empty() || more.count != 1) return false;
  Run& run = runs_.back();
  if (more.size_bytes != run.size_bytes || !run.memory->covers(more.address, more.size_bytes)) {
    return false;
  }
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
