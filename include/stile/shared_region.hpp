// Memory that an agent serves to its peers and that local programs map.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "stile/doorbell.hpp"
#include "stile/error.hpp"

namespace stile {

/// A mapped file, usually under /dev/shm: a header that holds a doorbell, and
/// then the memory. Peers can reach the memory alone. A program that only opens
/// one needs no Node, and starts no thread.
class SharedRegion {
 public:
  /// Makes a file of zeros that only this user can open, and removes it when
  /// destroyed. Space is reserved now, so that a full file system is an error
  /// here and not a signal later. A region whose creator died is replaced; any
  /// other file at `path` is left alone, and is an error.
  [[nodiscard]] static Result<SharedRegion> create(const std::filesystem::path& path,
                                                   std::uint64_t size_bytes);

  /// Maps what another process created.
  [[nodiscard]] static Result<SharedRegion> open(const std::filesystem::path& path);

  SharedRegion(SharedRegion&&) noexcept;
  SharedRegion& operator=(SharedRegion&&) noexcept;
  ~SharedRegion();

  /// Offset 0 here is offset 0 of the region's handle.
  [[nodiscard]] std::span<std::byte> memory() const;
  [[nodiscard]] Doorbell& doorbell() const;

  /// Reads the 64-bit counter at `offset`, as read_counter() does. An error if
  /// there is no aligned word there.
  [[nodiscard]] Result<std::uint64_t> counter(std::uint64_t offset) const;

  /// Sleeps until that counter is at least `value`. False if the time ran out first.
  [[nodiscard]] Result<bool> wait_until(std::uint64_t offset, std::uint64_t value,
                                        std::chrono::nanoseconds timeout) const;

  /// True once the creator has gone, however it went. The memory stays mapped
  /// but nothing more will arrive in it: open() the path again.
  [[nodiscard]] bool abandoned() const;

 private:
  struct Mapping;
  explicit SharedRegion(std::unique_ptr<Mapping> mapping);
  std::unique_ptr<Mapping> mapping_;
};

}  // namespace stile
