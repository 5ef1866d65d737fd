#include "managed_memory.hpp"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>

#include <cstring>
#include <tuple>

#include "failure.hpp"
#include "memory.hpp"

namespace stile::python {
namespace {

constexpr std::uintptr_t kFirst = std::uintptr_t{32} << 40;
constexpr std::uintptr_t kChoiceBytes = std::uintptr_t{48} << 40;

std::size_t page_bytes() {
  return static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
}

std::uintptr_t random_start() {
  std::uintptr_t random = 0;
  std::ignore = ::getrandom(&random, sizeof random, 0);
  return kFirst + random % (kChoiceBytes / page_bytes()) * page_bytes();
}

void* pointer_to(std::uintptr_t address) {
  return Memory::at(address, 0).bytes.data();
}

void* map(std::uintptr_t hint, std::size_t size_bytes, int flags) {
  return ::mmap(pointer_to(hint), size_bytes, PROT_READ | PROT_WRITE,
                MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

}  // namespace

ManagedMemory::ManagedMemory(std::size_t most_resting, std::size_t most_resting_bytes)
    : most_resting_(most_resting), most_resting_bytes_(most_resting_bytes), top_(random_start()) {}

ManagedMemory::~ManagedMemory() {
  for (const auto& [start, size_bytes] : mapped_) ::munmap(pointer_to(start), size_bytes);
}

std::uintptr_t ManagedMemory::allocate(std::size_t size_bytes) {
  const auto refusal = [size_bytes] {
    return Failure(Errc::invalid_argument, fmt::format("cannot allocate {} bytes", size_bytes));
  };
  if (size_bytes == 0 || size_bytes > kChoiceBytes) throw refusal();
  size_bytes += -size_bytes % page_bytes();
  if (!has_gap(size_bytes) && !grow(size_bytes)) {
    if (size_bytes > resting_bytes_) throw refusal();
    while (!has_gap(size_bytes) && !resting_.empty()) end_oldest_rest();
    if (!has_gap(size_bytes)) throw refusal();
  }
  const auto [gap_bytes, start] = *gaps_by_size_.lower_bound({size_bytes, 0});
  close(gaps_.find(start));
  if (gap_bytes > size_bytes) open(start + size_bytes, gap_bytes - size_bytes);
  allocated_.emplace(start, size_bytes);
  return start;
}

void ManagedMemory::free(std::uintptr_t start) {
  const auto found = allocated_.find(start);
  if (found == allocated_.end()) return;
  const std::size_t size_bytes = found->second;
  resting_.emplace_back(start, size_bytes);
  resting_bytes_ += size_bytes;
  allocated_.erase(found);
  // It fails for pages that are locked.
  if (::madvise(pointer_to(start), size_bytes, MADV_DONTNEED) != 0)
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
  const auto next = mapped_.lower_bound(start);
  if (next != mapped_.begin() && std::prev(next)->first + std::prev(next)->second == start) {
    std::prev(next)->second += size_bytes;
  } else {
    mapped_.emplace(start, size_bytes);
  }
  open(start, size_bytes);
  return true;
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

}  // namespace stile::python
