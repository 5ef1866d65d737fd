// The file that holds an InboxServer's blocks, and the state of each. It outlives its server while
// any block in it has not been received. docs/internals/agent-files.md has the layout.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "handoff/inbox/block_store.hpp"
#include "stile/inbox_server.hpp"
#include "stile/shared_region.hpp"
#include "values/bytes.hpp"

namespace stile::control {

///     empty --add--> ready --take--> taken --clear--> empty
///                      +----seal---> sealed, for the next server to copy
///
/// Each step is one atomic write, so any process may be killed anywhere. Programs take, and the
/// server does the rest. No server uses another's file, since programs may still hold its blocks.
/// A server outlives the truncation of its file, so its steps go through os::try_access().
class SlotsFile {
 public:
  /// In place of a block's checksum, until check_late() has worked that out.
  static constexpr std::uint64_t kPutOff = 0x66664f2d74755021;

  /// Replaces the file of a server that has gone, and begins with the blocks that wait in it.
  [[nodiscard]] static Result<SlotsFile> create(const std::filesystem::path& path,
                                                std::size_t slots, std::size_t block_bytes,
                                                const InboxRecovery& recovery);
  [[nodiscard]] static Result<SlotsFile> open(const std::filesystem::path& path);

  [[nodiscard]] std::span<std::byte> memory() const;
  [[nodiscard]] Doorbell& doorbell() const { return region_.doorbell(); }
  [[nodiscard]] std::size_t slots() const { return slots_; }
  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }

  /// Takes the oldest block for that program, or gives try_again. If it has taken one that is
  /// damaged, it gives an error, and sets `damaged_offset`.
  [[nodiscard]] Result<handoff::Arrival> take(std::uint64_t program,
                                              std::optional<std::size_t>& damaged_offset) const;

  /// What create() began with, oldest first. Ask before the first add().
  [[nodiscard]] Result<std::vector<handoff::Arrival>> inherited() const;
  /// For add(), which otherwise works it out itself. None if the file has been truncated.
  [[nodiscard]] std::optional<std::uint64_t> checksum(Bytes block) const noexcept;
  /// One thread at a time. If it throws bad_alloc, nothing has changed. False if the file has been
  /// truncated.
  [[nodiscard]] bool add(const handoff::Arrival& arrival) const;
  /// Before that program learns its number. They are numbered from 1.
  void note_program(std::uint64_t program) const;
  [[nodiscard]] std::uint64_t arrived() const;
  /// Gives that block its checksum, if it still waits and lacks one, and says whether it did. Not
  /// while clear() runs.
  bool check_late(std::uint64_t ordinal) const;
  /// The program that has the block which arrived after so many others, or 0. It must not have
  /// been cleared.
  [[nodiscard]] std::uint64_t taker_of(std::uint64_t ordinal) const;
  void clear(std::size_t slot) const;
  /// After the last add(). No block can be taken any more. Removes the file, unless one waits.
  void retire() const;

 private:
  struct Header;
  struct Record;
  struct Estate;

  SlotsFile(SharedRegion region, std::filesystem::path path, std::size_t slots,
            std::size_t block_bytes);

  [[nodiscard]] static std::size_t slots_offset(std::size_t slots);
  [[nodiscard]] static Result<SlotsFile> check(SharedRegion region,
                                               const std::filesystem::path& path);
  [[nodiscard]] static std::uint64_t inode_at(const std::filesystem::path& path);
  [[nodiscard]] static bool has_magic(const SharedRegion& region);

  [[nodiscard]] Header& header() const;
  [[nodiscard]] std::span<Record> records() const;
  [[nodiscard]] bool has_checks() const;
  [[nodiscard]] std::size_t slot_of(std::uint64_t ordinal) const;
  [[nodiscard]] Result<handoff::Arrival> label(std::size_t slot, std::uint64_t ordinal) const;
  [[nodiscard]] Status verify(const handoff::Arrival& block) const;
  /// Of a state, in a file that has checks.
  [[nodiscard]] bool names_a_taker(std::uint64_t word) const;
  /// Only for the block that the header's `taken` names.
  [[nodiscard]] bool was_taken(std::uint64_t ordinal) const;
  /// True if any block waits, or may: a damaged file cannot tell.
  [[nodiscard]] bool seal() const;

  // slots_takeover.cpp
  [[nodiscard]] static Result<std::optional<Estate>> predecessor(const std::filesystem::path& path,
                                                                 const InboxRecovery& recovery);
  [[nodiscard]] static Estate take_stock(SlotsFile old);
  [[nodiscard]] bool may_have_lost_pages() const;
  [[nodiscard]] Status copy_from(const Estate& estate, const InboxRecovery& recovery) const;

  SharedRegion region_;
  std::filesystem::path path_;
  std::size_t slots_;
  std::size_t block_bytes_;
  std::uint64_t inode_ = 0;
};

}  // namespace stile::control
