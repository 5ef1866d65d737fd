// The bytes of a SlotsFile, as docs/internals/agent-files.md gives them.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "control/inbox/boot.hpp"
#include "control/inbox/slots_file.hpp"

namespace stile::control {

enum class Phase : std::uint8_t { empty, ready, taken, sealed };

/// The number is a program's if the block is taken, and otherwise the block's ordinal.
constexpr std::uint64_t state(Phase phase, std::uint64_t number) {
  return number << 2U | static_cast<std::uint64_t>(phase);
}
constexpr Phase phase_of(std::uint64_t word) {
  return static_cast<Phase>(word & 3U);
}
constexpr std::uint64_t number_of(std::uint64_t word) {
  return word >> 2U;
}

/// No checksum covers a state, so this is what tells a taker from damage.
constexpr bool is_a_taker(std::uint64_t word, std::uint64_t programs) {
  return phase_of(word) == Phase::taken && number_of(word) >= 1 && number_of(word) <= programs;
}

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);

struct SlotsFile::Header {
  static constexpr std::array<char, 8> kMagic = {'S', 'T', 'I', 'L', 'E', 'I', 'N', 'B'};
  /// Every later release must still copy the blocks out of a file of each earlier version.
  static constexpr std::uint64_t kVersion = 1;
  static constexpr std::size_t kBytes = 4096;

  std::array<char, 8> magic;
  std::uint64_t version;
  std::uint64_t slots;
  std::uint64_t block_bytes;
  Boot::Id boot;  ///< Unless zeros, a disk may have only part of the file once that boot is over.
  std::atomic<std::uint64_t> arrived;  ///< How many blocks have.
  std::atomic<std::uint64_t> taken;    ///< So many of the oldest have been, or one more.
  std::int64_t boot_began_at_ns;       ///< See Boot. A file may lack it, and then has zero here.
  std::int64_t boot_stamp_ns;          ///< Likewise.
  /// Unless zero, records have their checks, and `taken` passes a block before its slot is cleared.
  /// All of that is in bytes that were unused, so programs of earlier releases still attach.
  std::uint64_t has_checks;
  std::uint64_t is_sealed;              ///< Unless zero, `taken` is exact.
  std::atomic<std::uint64_t> programs;  ///< How many have attached.
  std::uint64_t counts_programs;        ///< If zero, `programs` says nothing.

  [[nodiscard]] std::uint64_t most_programs() const {
    return counts_programs != 0 ? programs.load() : UINT64_MAX;
  }
};

struct SlotsFile::Record {
  /// In a file of 0.4, in place of the checksum of a long block that had only just arrived.
  static constexpr std::uint64_t kPutOff = 0x66664f2d74755021;
  /// In its place too, once the block's taker has released it.
  static constexpr std::uint64_t kReleased = 0x64657361656c6552;

  std::atomic<std::uint64_t> state;
  /// Not about this slot: in record `ordinal % slots`, it says which slot has that block.
  std::atomic<std::uint64_t> queued_slot;
  std::uint64_t id;
  std::uint64_t size_bytes;
  std::array<char, 992> sender;

  // The checks.
  std::uint64_t ordinal;
  std::int64_t arrived_at_ns;  ///< By the wall clock.
  std::uint64_t own_checksum;
  std::atomic<std::uint64_t> block_checksum;  ///< Or one of the two above.

  [[nodiscard]] std::uint64_t sum() const;
};

}  // namespace stile::control
