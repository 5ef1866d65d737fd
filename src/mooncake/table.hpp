// The table from which peers learn which addresses are registered, and under which keys.
//
// It is a read-only region that changes in place, a row at a time, so registering costs the same
// however many buffers there are, and a reader never has to start again. A row that changes while
// it is read fails its checksum and is left out, which is right: it was coming or going anyway.
//
// Before the rows comes the edition, a count of changes. While it stays the same, a reader's copy
// is right, and whole: a sender must know every address that it would refuse to a successor.
//
// Another region tells when each row was filled, by the node's raw clock. That is written first.
#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "mooncake/address_map.hpp"
#include "stile/node.hpp"
#include "values/time.hpp"

namespace stile::mooncake {

inline constexpr std::string_view kTableName = "mooncake.buffers.2";
inline constexpr std::size_t kEditionBytes = 8;
inline constexpr std::size_t kRowBytes = 32;
inline constexpr std::size_t kMaxRows = 1 << 20;  // Pages that are never touched take no memory.
inline constexpr std::size_t kTableBytes = kEditionBytes + kMaxRows * kRowBytes;
inline constexpr std::string_view kTimesName = "mooncake.raw_times";
/// A sender of 0.4.0 knows an engine by it, and never reads its value.
inline constexpr std::string_view kMarkName = "mooncake.times";
inline constexpr std::size_t kTimeBytes = sizeof(std::int64_t);
inline constexpr std::size_t kTimesBytes = kMaxRows * kTimeBytes;

/// This process's own.
class Table {
 public:
  [[nodiscard]] static Result<Table> publish(Node& node);

  /// Lets so many rows be added, and any be removed, with no chance of failure.
  [[nodiscard]] Status reserve(std::size_t rows);
  /// Says which row it has taken.
  [[nodiscard]] std::uint32_t add(std::uint64_t address, const RegionHandle& handle) noexcept;
  void remove(std::uint32_t row) noexcept;

 private:
  struct Unmap {
    void operator()(std::byte* memory) const;
  };

  Table() = default;

  [[nodiscard]] std::byte* at(std::uint32_t row) const;
  [[nodiscard]] std::atomic_ref<std::uint64_t> edition() const;
  [[nodiscard]] std::atomic_ref<std::int64_t> time(std::size_t index) const;

  std::unique_ptr<std::byte, Unmap> memory_;
  std::vector<Region> regions_;
  std::uint32_t serial_ = 0;
  std::uint32_t rows_ever_used_ = 0;
  std::vector<std::uint32_t> vacated_;  // A heap, with the lowest row on top.
};

/// What has been read of a peer's. Once it is whole, it never changes.
class TableCopy {
 public:
  explicit TableCopy(std::uint64_t its_edition) : edition(its_edition) {}

  const std::uint64_t edition;  ///< As it was before the first row was read.
  Instant began_at;             ///< No row was read before this.
  Instant read_at;              ///< When the last was.

  /// False if the table ends among them.
  bool add_rows(std::span<const std::byte> rows);
  [[nodiscard]] std::uint32_t rows() const { return rows_; }
  /// Those of all its rows, read after them.
  void set_times(std::span<const std::byte> times);
  /// When the newest was registered of these buffers, by the peer's clock.
  [[nodiscard]] Duration newest_among(const AddressMap::Translation& translation) const;

  [[nodiscard]] const AddressMap& buffers() const { return buffers_; }
  [[nodiscard]] std::optional<std::uint64_t> oldest_address() const { return oldest_address_; }

 private:
  AddressMap buffers_;
  std::uint32_t rows_ = 0;
  std::vector<std::int64_t> times_;
  std::optional<std::uint64_t> oldest_address_;
  std::uint32_t oldest_serial_ = 0;
};

}  // namespace stile::mooncake
