#include "mooncake/table.hpp"

#include <fmt/core.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstring>

#include "os/boot_time.hpp"

namespace stile::mooncake {
namespace {

static_assert(std::endian::native == std::endian::little);

/// The first one that is all zeros ends the table.
struct Row {
  std::uint64_t address = 0;
  std::uint64_t size_bytes = 0;
  RegionKey key{};
  std::uint32_t serial = 0;  ///< The order of registration.
  std::uint32_t checksum = 0;

  friend bool operator==(const Row&, const Row&) = default;
};
static_assert(sizeof(Row) == kRowBytes);

/// The CRC-32 of all that comes before the checksum.
std::uint32_t checksum_of(const Row& row) {
  static constexpr auto kRemainders = [] {
    std::array<std::uint32_t, 256> remainders{};
    for (std::uint32_t byte = 0; byte < remainders.size(); ++byte) {
      std::uint32_t value = byte;
      for (int bit = 0; bit < 8; ++bit) value = value >> 1 ^ ((value & 1) != 0 ? 0xEDB88320 : 0);
      remainders[byte] = value;
    }
    return remainders;
  }();
  std::uint32_t sum = UINT32_MAX;
  for (const std::byte byte : std::as_bytes(std::span(&row, 1)).first(offsetof(Row, checksum))) {
    sum = sum >> 8 ^ kRemainders[(sum ^ std::to_integer<std::uint32_t>(byte)) & 0xFF];
  }
  return ~sum;
}

constexpr std::size_t kMappedBytes = kTableBytes + kTimesBytes;

}  // namespace

void Table::Unmap::operator()(std::byte* memory) const {
  ::munmap(memory, kMappedBytes);
}

Result<Table> Table::publish(Node& node) {
  void* const memory =
      ::mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) return fail(Errc::system, "cannot map the table of buffers");
  Table table;
  table.memory_.reset(static_cast<std::byte*>(memory));
  const std::span all(table.memory_.get(), kMappedBytes);
  if (Status marked = node.publish(kMarkName, "raw"); !marked)
    return tl::unexpected(marked.error());
  // The times come before the table can be seen.
  for (const auto& [name, part] : {std::pair(kTimesName, all.last(kTimesBytes)),
                                   std::pair(kTableName, all.first(kTableBytes))}) {
    const Status published =
        node.register_region(part, Rights::read).and_then([&, &key = name](Region region) {
          return node.publish(key,
                              table.regions_.emplace_back(std::move(region)).handle().to_string());
        });
    if (!published) return tl::unexpected(published.error());
  }
  return table;
}

std::byte* Table::at(std::uint32_t row) const {
  return memory_.get() + kEditionBytes + row * kRowBytes;
}

std::atomic_ref<std::uint64_t> Table::edition() const {
  return std::atomic_ref(*reinterpret_cast<std::uint64_t*>(memory_.get()));
}

std::atomic_ref<std::int64_t> Table::time(std::size_t index) const {
  return std::atomic_ref(reinterpret_cast<std::int64_t*>(memory_.get() + kTableBytes)[index]);
}

Status Table::reserve(std::size_t rows) {
  if (rows_ever_used_ - vacated_.size() + rows >= kMaxRows) {
    return fail(Errc::invalid_argument,
                fmt::format("an engine takes fewer than {} buffers", kMaxRows));
  }
  vacated_.reserve(std::bit_ceil(rows_ever_used_ + rows));
  return {};
}

std::uint32_t Table::add(std::uint64_t address, const RegionHandle& handle) noexcept {
  if (vacated_.empty()) vacated_.push_back(rows_ever_used_++);
  std::ranges::pop_heap(vacated_, std::greater{});
  const std::uint32_t place = vacated_.back();
  vacated_.pop_back();
  Row row{address, handle.size_bytes, handle.key, serial_++};
  row.checksum = checksum_of(row);
  time(place).store(os::raw_time().count());
  std::memcpy(at(place), &row, sizeof row);
  edition().fetch_add(1);
  return place;
}

void Table::remove(std::uint32_t row) noexcept {
  at(row)[offsetof(Row, checksum)] ^= std::byte{0xFF};
  edition().fetch_add(1);
  vacated_.push_back(row);
  std::ranges::push_heap(vacated_, std::greater{});
}

bool TableCopy::add_rows(std::span<const std::byte> rows) {
  for (; rows.size() >= kRowBytes; rows = rows.subspan(kRowBytes)) {
    Row row;
    std::memcpy(&row, rows.data(), sizeof row);
    if (row == Row{}) return false;
    const std::uint32_t place = rows_++;
    if (row.checksum != checksum_of(row)) continue;
    buffers_.insert(row.address, {row.size_bytes, row.key, row.serial, place});
    if (oldest_address_ && oldest_serial_ <= row.serial) continue;
    oldest_address_ = row.address;
    oldest_serial_ = row.serial;
  }
  return true;
}

void TableCopy::set_times(std::span<const std::byte> times) {
  times_.resize(times.size() / kTimeBytes);
  std::ranges::copy(times.first(times_.size() * kTimeBytes),
                    std::as_writable_bytes(std::span(times_)).begin());
}

Duration TableCopy::newest_among(const AddressMap::Translation& translation) const {
  std::int64_t newest = 0;
  for (const auto& [start, buffer] : translation.buffers) {
    newest = std::max(newest, times_.at(buffer.row));
  }
  return Duration(newest);
}

}  // namespace stile::mooncake
