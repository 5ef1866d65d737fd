// Memory that shows whether anything strayed outside it, or touched it too late.
#pragma once

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>
#include <vector>

#include "values/check.hpp"

namespace stile::fuzz {

/// Stray writes are found when it is destroyed. AddressSanitizer finds them at once, and reads too.
class GuardedMemory {
 public:
  explicit GuardedMemory(std::size_t size) : storage_(size + 2 * kGuardBytes, kFill) {
    ASAN_POISON_MEMORY_REGION(storage_.data(), storage_.size());
    ASAN_UNPOISON_MEMORY_REGION(bytes().data(), size);
  }
  GuardedMemory(const GuardedMemory&) = delete;
  GuardedMemory& operator=(const GuardedMemory&) = delete;

  ~GuardedMemory() {
    ASAN_UNPOISON_MEMORY_REGION(storage_.data(), storage_.size());
    const std::span<const std::byte> all = storage_;
    STILE_CHECK(untouched(all.first(kGuardBytes)) && untouched(all.last(kGuardBytes)));
    STILE_CHECK(!frozen_ || untouched(bytes()));
  }

  [[nodiscard]] std::span<std::byte> bytes() {
    return std::span(storage_).subspan(kGuardBytes, storage_.size() - 2 * kGuardBytes);
  }

  /// From now on it may only be read.
  void freeze() {
    if (!frozen_) std::ranges::fill(bytes(), kFill);
    frozen_ = true;
  }

  /// From now on it may not be used at all.
  void seal() {
    freeze();
    ASAN_POISON_MEMORY_REGION(storage_.data(), storage_.size());
  }

 private:
  static constexpr std::size_t kGuardBytes = 64;
  static constexpr std::byte kFill{0xa5};

  static bool untouched(std::span<const std::byte> bytes) {
    return bytes.empty() || (bytes[0] == kFill &&
                             std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
  }

  std::vector<std::byte> storage_;
  bool frozen_ = false;
};

}  // namespace stile::fuzz
