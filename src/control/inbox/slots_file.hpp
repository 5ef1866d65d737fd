// The file that holds an InboxServer's blocks, and the state of each. It outlives its server while
// any block in it has not been received. docs/internals/agent-files.md has the layout.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "handoff/inbox/block_store.hpp"
#include "stile/inbox_server.hpp"
#include "stile/shared_region.hpp"
#include "values/bytes.hpp"

namespace stile::control {

/// As messages give it.
[[nodiscard]] std::string name_of(const handoff::Arrival& block);

///     empty --add--> ready --take--> taken --clear--> empty
///                      +----seal---> sealed, for the next server to copy
///
/// Each step is one atomic write, so any process may be killed anywhere. Programs take, and the
/// server does the rest. No server uses another's file, since programs may still hold its blocks.
/// A server outlives the truncation of its file, so its steps go through os::try_access().
class SlotsFile {
 public:
  /// Replaces the file of a server that has gone, and begins with the blocks that wait in it.
  [[nodiscard]] static Result<SlotsFile> create(const std::filesystem::path& path,
                                                std::size_t slots, std::size_t block_bytes,
                                                const InboxRecovery& recovery);
  [[nodiscard]] static Result<SlotsFile> open(const std::filesystem::path& path);

  [[nodiscard]] std::span<std::byte> memory() const;
  [[nodiscard]] Doorbell& doorbell() const { return region_.doorbell(); }
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::size_t slots() const { return slots_; }
  [[nodiscard]] std::size_t block_bytes() const { return block_bytes_; }

  /// Takes the oldest block for that program, or gives try_again. If it has taken one that is
  /// damaged, it gives an error, and sets `damaged_offset`. A sealed block gives `closed`.
  [[nodiscard]] Result<handoff::Arrival> take(std::uint64_t program,
                                              std::optional<std::size_t>& damaged_offset) const;

  /// For its taker, before that tells the server. The word may not get there before the program
  /// ends.
  void note_release(std::size_t slot) const noexcept;
  [[nodiscard]] bool was_released(std::size_t slot) const;

  /// What create() began with, oldest first. Ask before the first add().
  [[nodiscard]] Result<std::vector<handoff::Arrival>> inherited() const;
  /// None if the file has been truncated.
  [[nodiscard]] std::optional<std::uint64_t> checksum(Bytes block) const noexcept;
  /// One thread at a time, with the number of blocks that came before. If it throws bad_alloc,
  /// nothing has changed. False if the file has been truncated.
  [[nodiscard]] bool add(const handoff::Arrival& arrival, std::uint64_t ordinal) const;
  /// Before that program learns its number. They are numbered from 1.
  void note_program(std::uint64_t program) const;
  void clear(std::size_t slot) const;
  /// After the last add(). No block can be taken any more. Removes the file, unless one waits.
  void retire() const;

 private:
  friend class SlotsKeeper;
  friend class SlotsRemains;

  struct Header;
  struct Record;
  struct Estate;

  SlotsFile(SharedRegion region, std::filesystem::path path, std::size_t slots,
            std::size_t block_bytes);

  [[nodiscard]] static std::size_t region_bytes(std::size_t slots, std::size_t block_bytes);
  [[nodiscard]] static Result<SlotsFile> check(SharedRegion region,
                                               const std::filesystem::path& path);
  [[nodiscard]] static std::uint64_t inode_at(const std::filesystem::path& path);

  /// With the region's label.
  [[nodiscard]] std::span<std::byte> whole() const;
  [[nodiscard]] Header& header() const;
  [[nodiscard]] std::span<Record> records() const;
  [[nodiscard]] std::size_t slot_of(std::uint64_t ordinal) const;
  /// Writes a block's record and its place in the queue, but not its state. Otherwise as add().
  [[nodiscard]] bool describe(const handoff::Arrival& arrival, std::uint64_t ordinal) const;
  [[nodiscard]] Result<handoff::Arrival> label(std::size_t slot, std::uint64_t ordinal) const;
  [[nodiscard]] Status verify(const handoff::Arrival& block) const;
  /// Only for the block that the header's `taken` names.
  [[nodiscard]] bool was_taken(std::uint64_t ordinal) const;
  /// True if any block waits, or may: a damaged file cannot tell.
  [[nodiscard]] bool seal() const;
  /// For its server: the path leads to another file now, or to none.
  [[nodiscard]] bool is_removed() const;
  /// Not if it has been removed, or cut before the block's end, which within a page gives no fault.
  [[nodiscard]] bool can_keep(const handoff::Arrival& block) const;
  /// Of a sealed file that has been removed. Gives the copy's path, which is its own if it is free.
  [[nodiscard]] Result<std::filesystem::path> save_a_copy() const;

  // slots_takeover.cpp
  [[nodiscard]] static Result<std::optional<Estate>> predecessor(const std::filesystem::path& path,
                                                                 const InboxOptions& sizes,
                                                                 const InboxRecovery& recovery);
  [[nodiscard]] static Result<std::optional<Estate>> weigh(SlotsFile old, bool is_rebuilt,
                                                           const InboxRecovery& recovery);
  [[nodiscard]] static Estate take_stock(SlotsFile old);
  [[nodiscard]] bool may_have_lost_pages() const;
  [[nodiscard]] Status copy_from(const Estate& estate, const InboxRecovery& recovery) const;

  SharedRegion region_;
  std::filesystem::path path_;
  std::size_t slots_;
  std::size_t block_bytes_;
  bool has_checks_;
  std::uint64_t inode_ = 0;
};

}  // namespace stile::control
