// What a pair of processes does, and the memory that it does it in.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "bench/buffer.hpp"
#include "bench/device_mirror.hpp"
#include "bench/fabric.hpp"
#include "bench/pattern.hpp"
#include "stile/config.hpp"

namespace stile::bench::pair {

inline constexpr std::size_t kBlockBytes = 2 << 20;
inline constexpr std::size_t kPieceBytes = 64 << 10;
inline constexpr std::size_t kPieces = kBlockBytes / kPieceBytes;
inline constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
inline constexpr unsigned kMostRails = 16;  ///< As many as Stile has streams.

enum class Op : std::uint8_t {
  handoff,    ///< kPieces puts of kPieceBytes, a fence and an add.
  small,      ///< A put of one word, a fence and an add.
  fetch_add,  ///< A fetch-add alone.
};

using Seconds = std::chrono::duration<double>;

struct Workload {
  Op op = Op::handoff;
  std::size_t depth = 1;  ///< Operations outstanding.
  Seconds warm_up{0.3};
  Seconds duration{3};
  bool cold = false;  ///< Also time the very first operation, and one after `idle`.
  Seconds idle{10};

  /// If not zero, a handoff's block is `pages` of these, scattered over the ring at both ends.
  std::size_t page_bytes = 0;
  std::size_t pages = 0;
  /// The pages go the other way. The sender gets them, checks them, and then adds, which tells the
  /// receiver that it may write new ones.
  bool pull = false;
  /// Both ends' blocks are on a GPU. They are filled and checked on the host, and those copies
  /// compete for the bus. So unless `check` is full, only one block in kSampled is.
  bool on_device = false;
  static constexpr std::uint64_t kSampled = 15;

  unsigned threads = 0;  ///< That move bytes, on each side. 0 leaves it to the driver.
  bool busy_poll = false;
  bool fence = true;
  bool blocking_flush = false;  ///< The caller waits at each fence for all that it has issued.
  bool release = false;         ///< The add is a release, in place of the fence before it.
  Config settings{};            ///< Of Stile's nodes, but for their threads and `busy_poll`.
  Fabric fabric{};
  std::chrono::microseconds round_trip{0};  ///< Added by the relay.

  Check check = Check::stamps;
  bool checked = true;  ///< If not, blocks are written as `check` says, and never read.
  std::size_t ring_mib = 256;
  std::uint64_t seed = random_seed();

  [[nodiscard]] std::size_t block_bytes() const {
    if (page_bytes > 0) return pages * page_bytes;
    return op == Op::handoff ? kBlockBytes : op == Op::small ? kWordBytes : 0;
  }
};

enum class End : std::uint8_t { sender, receiver };

/// Where one end keeps the pages of each block. They are shuffled over its whole ring, and
/// differently at the two ends, as in two engines' caches. Empty unless the workload has pages.
class PageTable {
 public:
  PageTable(const Workload& workload, End end);

  /// The offsets of the block's pages in the ring.
  [[nodiscard]] std::span<const std::size_t> operator[](std::uint64_t block) const {
    return std::span(offsets_).subspan(block % slots_ * pages_, pages_);
  }

 private:
  std::uint64_t slots_;
  std::size_t pages_;
  std::vector<std::size_t> offsets_;
};

/// Slots for blocks, then the counters. Each side has one, and block n goes from
/// a slot of the sender's to the same slot of the receiver's.
class Ring {
 public:
  Ring(const Workload& workload, End end);

  [[nodiscard]] std::span<std::byte> memory() const { return buffer_.bytes(); }
  [[nodiscard]] std::span<std::byte> blocks() const { return memory().first(counter_offset()); }
  /// What a transport is to use for that part of blocks().
  [[nodiscard]] std::span<std::byte> lend(std::span<std::byte> part) const {
    return mirror_ ? mirror_->of(part) : part;
  }
  /// After that part of blocks() has been written directly, or before it is read so.
  void upload(std::span<std::byte> part) const;
  void download(std::span<std::byte> part) const;
  [[nodiscard]] std::uint64_t slots() const { return slots_; }

  [[nodiscard]] std::size_t offset_of(std::uint64_t block) const {
    return (block & (slots_ - 1)) * block_bytes_;
  }
  [[nodiscard]] std::span<std::byte> slot_of(std::uint64_t block) const {
    return memory().subspan(offset_of(block), block_bytes_);
  }
  [[nodiscard]] const PageTable& pages() const { return pages_; }
  /// The first counts blocks. Each rail may have another, for its parts.
  [[nodiscard]] std::size_t counter_offset(unsigned index = 0) const {
    return ((slots_ * block_bytes_ + kWordBytes - 1) / kWordBytes + index) * kWordBytes;
  }
  [[nodiscard]] std::uint64_t& counter(unsigned index = 0) const {
    return *reinterpret_cast<std::uint64_t*>(buffer_.data() + counter_offset(index));
  }

  // Both act on the blocks from `first` up to, but not including, `end`.
  void fill(std::uint64_t first, std::uint64_t end) const;
  [[nodiscard]] std::uint64_t count_wrong(std::uint64_t first, std::uint64_t end) const;
  /// Whether those bytes, wherever they lie, are that block of a handoff.
  [[nodiscard]] bool holds(std::span<const std::byte> bytes, std::uint64_t block) const {
    return bytes.size() == block_bytes_ && pattern_.matches(bytes, word_of(block));
  }
  /// Whether it is neither filled nor checked.
  [[nodiscard]] bool is_skipped(std::uint64_t block) const {
    return mirror_ && pattern_.check != Check::full && block % Workload::kSampled != 0;
  }

 private:
  // Pattern would cost a one-word block more than sending it does.
  [[nodiscard]] std::uint64_t word_of(std::uint64_t block) const {
    return (seed_ + block) * 0x9e3779b97f4a7c15;
  }
  template <typename Copy>
  void mirror(std::uint64_t block, Copy copy) const;
  void fill_pages(std::uint64_t block) const;
  [[nodiscard]] bool pages_match(std::uint64_t block) const;

  Pattern pattern_;
  std::uint64_t seed_;
  std::size_t block_bytes_;
  std::uint64_t slots_;  // A power of two, and at least twice the depth.
  std::size_t page_bytes_;
  PageTable pages_;
  Buffer buffer_;
  std::optional<DeviceMirror> mirror_;
};

}  // namespace stile::bench::pair
