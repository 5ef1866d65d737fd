#include "node/tickets/file_places.hpp"

#include <iterator>
#include <mutex>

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

void FilePlaces::note(AddressRange memory, std::span<const os::SharedFile> files) {
  Windows added;
  for (const os::SharedFile& each : files)
    added[each.end] = {{each.start, each.end}, first_place_of(each) + each.offset - each.start};
  const std::lock_guard lock(mutex_);
  split_at(memory.begin);
  split_at(memory.end);
  windows_.erase(windows_.upper_bound(memory.begin), windows_.upper_bound(memory.end));
  windows_.merge(added);
  join_at(memory.begin);
  join_at(memory.end);
  has_any_ = !windows_.empty();
}

FilePlaces::Stretch FilePlaces::stretch_at(std::uintptr_t address) const {
  const std::lock_guard lock(mutex_);
  const auto next = windows_.upper_bound(address);
  if (next != windows_.end() && next->second.begin <= address) return next->second;
  return {{next != windows_.begin() ? std::prev(next)->first : 0,
           next != windows_.end() ? next->second.begin : UINTPTR_MAX}};
}

void FilePlaces::split_at(std::uintptr_t address) {
  const auto around = windows_.upper_bound(address);
  if (around == windows_.end() || around->second.begin >= address) return;
  windows_[address] = {{around->second.begin, address}, around->second.shift};
  around->second.begin = address;
}

void FilePlaces::join_at(std::uintptr_t address) {
  const auto before = windows_.find(address);
  if (before == windows_.end()) return;
  const auto after = std::next(before);
  if (after == windows_.end() || after->second.begin != address ||
      after->second.shift != before->second.shift) {
    return;
  }
  after->second.begin = before->second.begin;
  windows_.erase(before);
}

}  // namespace stile::node
