#include "mooncake/managed_memory.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <tuple>

#include "mooncake/spans.hpp"

namespace stile::mooncake {
namespace {

constexpr std::uintptr_t kFirst = std::uintptr_t{32} << 40;
constexpr std::uintptr_t kChoiceBytes = std::uintptr_t{48} << 40;
/// Each costs a mapping, and by default a process can have four times as many.
constexpr std::size_t kMostHoles = 1 << 14;

std::size_t page_bytes() {
  return static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
}

std::uintptr_t random_start() {
  std::uintptr_t random = 0;
  std::ignore = ::getrandom(&random, sizeof random, 0);
  return kFirst + random % (kChoiceBytes / page_bytes()) * page_bytes();
}

void* pointer_to(std::uintptr_t address) {
  return bytes_at(address, 0).data();
}

void* map(std::uintptr_t hint, std::size_t size_bytes, int flags) {
  return ::mmap(pointer_to(hint), size_bytes, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

bool has_limit_on_mappings() {
  rlimit all{};
  rlimit data{};
  return ::getrlimit(RLIMIT_AS, &all) == 0 && ::getrlimit(RLIMIT_DATA, &data) == 0 &&
         (all.rlim_cur != RLIM_INFINITY || data.rlim_cur != RLIM_INFINITY);
}

auto range(std::uintptr_t start, std::size_t size_bytes) {
  return boost::icl::interval<std::uintptr_t>::right_open(start, start + size_bytes);
}

}  // namespace

ManagedMemory::ManagedMemory(std::size_t most_resting, std::size_t most_resting_bytes)
    : most_resting_(most_resting), most_resting_bytes_(most_resting_bytes), top_(random_start()) {}

ManagedMemory::~ManagedMemory() {
  for (const auto& each : mapped_) ::munmap(pointer_to(each.lower()), boost::icl::length(each));
}

Result<std::uintptr_t> ManagedMemory::allocate(std::size_t size_bytes) {
  const auto refusal = [size_bytes] {
    return fail(Errc::invalid_argument, fmt::format("cannot allocate {} bytes", size_bytes));
  };
  if (size_bytes == 0 || size_bytes > kChoiceBytes) return refusal();
  size_bytes += -size_bytes % page_bytes();
  for (;;) {
    if (!has_gap(size_bytes)) {
      if (grow(size_bytes)) continue;
      // Addresses that are not mapped have no room to give.
      if (size_bytes > resting_bytes_ || !unmapped_.empty()) return refusal();
      while (!has_gap(size_bytes) && !resting_.empty()) end_oldest_rest();
      if (!has_gap(size_bytes)) return refusal();
    }
    const auto [gap_bytes, start] = *gaps_by_size_.lower_bound({size_bytes, 0});
    const int error = map_again(start, size_bytes);
    if (error != 0 && error != EEXIST) return refusal();
    close(gaps_.find(start));
    if (gap_bytes > size_bytes) open(start + size_bytes, gap_bytes - size_bytes);
    if (error == EEXIST) continue;  // Those addresses are lost to us.
    allocated_.emplace(start, size_bytes);
    return start;
  }
}

void ManagedMemory::free(std::uintptr_t start) {
  const auto found = allocated_.find(start);
  if (found == allocated_.end()) return;
  const std::size_t size_bytes = found->second;
  resting_.emplace_back(start, size_bytes);
  resting_bytes_ += size_bytes;
  allocated_.erase(found);
  // The advice fails for pages that are locked.
  if (!unmap(start, size_bytes) && ::madvise(pointer_to(start), size_bytes, MADV_DONTNEED) != 0)
    std::memset(pointer_to(start), 0, size_bytes);
  while (resting_.size() > most_resting_ ||
         resting_bytes_ - resting_.front().second > most_resting_bytes_) {
    end_oldest_rest();
    if (resting_.empty()) break;
  }
}

bool ManagedMemory::has_gap(std::size_t size_bytes) const {
  return !gaps_by_size_.empty() && gaps_by_size_.rbegin()->first >= size_bytes;
}

bool ManagedMemory::grow(std::size_t size_bytes) {
  // The kernel judges whether this much could be had. But it must not count the whole stretch,
  // most of which may be resting, against a fork().
  void* const trial = map(top_, size_bytes, 0);
  if (trial == MAP_FAILED) return false;
  ::munmap(trial, size_bytes);
  void* const mapping = map(top_, size_bytes, MAP_NORESERVE);
  if (mapping == MAP_FAILED) return false;
  const auto start = reinterpret_cast<std::uintptr_t>(mapping);
  top_ += size_bytes;
  mapped_ += range(start, size_bytes);
  // If the kernel has chosen another place, that may be one that is resting.
  if (boost::icl::intersects(unmapped_, range(start, size_bytes))) {
    unmapped_ -= range(start, size_bytes);
    return true;
  }
  open(start, size_bytes);
  return true;
}

int ManagedMemory::map_again(std::uintptr_t start, std::size_t size_bytes) {
  for (const auto& hole : unmapped_& range(start, size_bytes)) {
    const std::size_t hole_bytes = boost::icl::length(hole);
    void* const mapping = map(hole.lower(), hole_bytes, MAP_NORESERVE | MAP_FIXED_NOREPLACE);
    if (mapping == MAP_FAILED) return errno;
    if (mapping != pointer_to(hole.lower())) {  // Before Linux 4.17, the place is only a hint.
      ::munmap(mapping, hole_bytes);
      return EEXIST;
    }
    mapped_ += hole;
    unmapped_ -= hole;
  }
  return 0;
}

bool ManagedMemory::unmap(std::uintptr_t start, std::size_t size_bytes) {
  if (!has_limit_on_mappings() || unmapped_.iterative_size() >= kMostHoles) return false;
  unmapped_ += range(start, size_bytes);
  mapped_ -= range(start, size_bytes);
  return ::munmap(pointer_to(start), size_bytes) == 0;
}

/// If memory runs out here, addresses are lost, but none is ever given out twice.
void ManagedMemory::open(std::uintptr_t start, std::size_t size_bytes) {
  if (const auto next = gaps_.find(start + size_bytes); next != gaps_.end()) {
    size_bytes += next->second;
    close(next);
  }
  if (const auto next = gaps_.lower_bound(start); next != gaps_.begin()) {
    const auto [last_start, last_bytes] = *std::prev(next);
    if (last_start + last_bytes == start) {
      start = last_start;
      size_bytes += last_bytes;
      close(std::prev(next));
    }
  }
  gaps_.emplace(start, size_bytes);
  gaps_by_size_.emplace(size_bytes, start);
}

void ManagedMemory::close(Sizes::iterator gap) {
  gaps_by_size_.erase({gap->second, gap->first});
  gaps_.erase(gap);
}

void ManagedMemory::end_oldest_rest() {
  const auto [start, size_bytes] = resting_.front();
  resting_.pop_front();
  resting_bytes_ -= size_bytes;
  open(start, size_bytes);
}

}  // namespace stile::mooncake
