#include "node/tickets/file_places.hpp"

namespace stile::node {
namespace {

/// No address has the top bit. The next is clear, which leaves room for any offset.
std::uintptr_t first_place_of(const os::SharedFile& file) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  constexpr std::uint64_t kWithinPage = 0xfff;
  const std::uint64_t hash = (file.device * kGoldenRatio + file.inode) * kGoldenRatio;
  return std::uint64_t{1} << 63U | (hash >> 2U & ~kWithinPage);
}

}  // namespace

std::shared_ptr<const FilePlaces> FilePlaces::with(std::shared_ptr<const FilePlaces> known,
                                                   AddressRange memory,
                                                   std::span<const os::SharedFile> files) {
  const FilePlaces none;
  const FilePlaces& old = known ? *known : none;
  const auto first = old.first_ending_after(memory.begin);
  if (files.empty() && (first == old.windows_.end() || !first->overlaps(memory))) return known;

  auto next = std::make_shared<FilePlaces>();
  next->windows_.reserve(old.windows_.size() + files.size() + 1);
  for (const Window& each : old.windows_)
    next->append({{each.begin, std::min(each.end, memory.begin)}, each.shift});
  for (const os::SharedFile& each : files)
    next->append({{each.start, each.end}, first_place_of(each) + each.offset - each.start});
  for (const Window& each : old.windows_)
    next->append({{std::max(each.begin, memory.end), each.end}, each.shift});
  return next->windows_.empty() ? nullptr : next;
}

void FilePlaces::append(Window window) {
  if (window.begin >= window.end) return;
  if (windows_.empty() || windows_.back().end != window.begin ||
      windows_.back().shift != window.shift) {
    return windows_.push_back(window);
  }
  windows_.back().end = window.end;
}

}  // namespace stile::node
