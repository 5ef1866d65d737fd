// A window is the memory that one target opens to one workload of one origin.
//
// It is a mapped file, and the origin maps it too, as a witness: it can see
// what is in the target's memory at the moment of a completion, even when the
// network is cut or the target is dead. Only Stile carries data into it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "stile/region.hpp"

namespace history {

enum class Kind : std::uint8_t {
  blocks,
  odd_blocks,
  layers,
  tally,
  probes,
  contention,
  churn,
  // Only on congested links.
  first_train,
  second_train,
  lone_blocks,
  batches,
  convoy,
  // Only on wide nodes.
  wide_blocks,
  wide_layers,
  // Only from a saturated node.
  crowd,
};

[[nodiscard]] std::string_view name(Kind kind);

[[nodiscard]] constexpr bool is_train(Kind kind) {
  return kind == Kind::first_train || kind == Kind::second_train;
}
[[nodiscard]] constexpr bool is_wide(Kind kind) {
  return kind == Kind::wide_blocks || kind == Kind::wide_layers;
}
[[nodiscard]] constexpr bool has_whole_blocks(Kind kind) {
  return kind == Kind::blocks || kind == Kind::lone_blocks || kind == Kind::wide_blocks ||
         is_train(kind);
}
[[nodiscard]] constexpr bool has_slots(Kind kind) {
  return has_whole_blocks(kind) || kind == Kind::odd_blocks;
}
[[nodiscard]] constexpr bool has_versions(Kind kind) {
  return kind == Kind::layers || kind == Kind::batches || kind == Kind::wide_layers;
}

inline constexpr unsigned kMaxNodes = 4;
inline constexpr std::size_t kSlots = 8;

/// A region starts with a page of words for atomics. The data follows.
inline constexpr std::size_t kDataOffset = 4096;
/// Remote adds count in the low bits of the first word, and the target's own in the rest.
inline constexpr unsigned kCounterBits = 40;
inline constexpr std::uint64_t kCounterMask = (std::uint64_t{1} << kCounterBits) - 1;

[[nodiscard]] std::size_t data_bytes(Kind kind);

/// Lies in the file ahead of the region.
struct Notice {
  std::uint32_t id;
  stile::RegionKey key;
  stile::RegionKey read_only_key;
  /// What peers call the region's first byte, under either key.
  std::uint64_t first_offset;
  /// For each node, the first of its lives to use the window.
  std::atomic<std::uint32_t> guests[kMaxNodes];
  std::atomic<bool> renewal_wanted;
  std::atomic<bool> revoked;
  /// Handoffs that the target has finished with.
  std::atomic<std::uint64_t> consumed;
};

class Window {
 public:
  [[nodiscard]] static std::unique_ptr<Window> create(const std::filesystem::path& file, Kind kind);
  /// Null if there is no such file yet.
  [[nodiscard]] static std::unique_ptr<Window> open(const std::filesystem::path& file, Kind kind);

  Window(int descriptor, Kind kind);
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  ~Window();

  [[nodiscard]] Kind kind() const { return kind_; }
  [[nodiscard]] Notice& notice() const { return *reinterpret_cast<Notice*>(mapping_.data()); }
  [[nodiscard]] std::uint32_t id() const { return notice().id; }

  [[nodiscard]] std::span<std::byte> region() const { return mapping_.subspan(kNoticeBytes); }
  [[nodiscard]] std::span<std::byte> data() const { return region().subspan(kDataOffset); }
  [[nodiscard]] stile::RemoteAddress at(std::uint64_t offset) const {
    return {notice().key, notice().first_offset + offset};
  }
  [[nodiscard]] stile::RemoteAddress read_only_at(std::uint64_t offset) const {
    return {notice().read_only_key, notice().first_offset + offset};
  }
  [[nodiscard]] std::uint64_t offset_of(stile::RemoteAddress address) const {
    return address.offset - notice().first_offset;
  }

  template <typename T = std::uint64_t>
  [[nodiscard]] std::atomic_ref<T> word(std::size_t offset) const {
    return std::atomic_ref(*reinterpret_cast<T*>(&region()[offset]));
  }
  [[nodiscard]] std::uint64_t counter() const { return word(0).load() & kCounterMask; }

  /// Where a handoff goes, and how long it is.
  [[nodiscard]] std::span<std::byte> slot(std::uint64_t number) const;
  [[nodiscard]] std::span<std::byte> block(std::uint64_t number) const;

  /// Whether what was just seen in data() counts. A target paints over what it has revoked.
  [[nodiscard]] bool still_open() const { return !notice().revoked.load(); }

  /// Whether no earlier life of `node` came first. Its last operations might still land.
  [[nodiscard]] bool claim(unsigned node, std::uint32_t life) const;

 private:
  static constexpr std::size_t kNoticeBytes = 4096;
  static std::size_t file_bytes(Kind kind) { return kNoticeBytes + kDataOffset + data_bytes(kind); }

  Kind kind_;
  std::span<std::byte> mapping_;
};

}  // namespace history
