// What lies behind an Inbox and its Blocks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "stile/inbox.hpp"
#include "values/bytes.hpp"
#include "values/time.hpp"

namespace stile::handoff {

/// As its sender knows it.
struct BlockName {
  std::uint64_t process = 0;
  std::uint64_t stream = 0;
  std::uint64_t serial = 0;
};

struct Arrival {
  std::uint64_t id = 0;
  std::shared_ptr<const Address> sender;
  std::size_t offset = 0;
  std::size_t size_bytes = 0;
  std::optional<std::uint64_t> checksum{};  ///< Only for Persistence.
  BlockName name{};                         ///< Likewise.
};

/// Any thread may use it.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  /// These two give try_again while no block is ready, and `closed` when none ever will be.
  [[nodiscard]] virtual Result<Arrival> take() = 0;
  [[nodiscard]] virtual Status peek() = 0;
  /// Once for each block that was taken.
  virtual void release(std::size_t offset) noexcept = 0;
  /// In its place, if the block's sender must not think that it has been used.
  virtual void abandon(std::size_t offset) noexcept = 0;
  [[nodiscard]] virtual Result<InboxStatus> status() = 0;
  /// Gives how many blocks are left in it that only this process can receive.
  virtual std::size_t close() = 0;
  /// After that, nobody will take another block.
  virtual void give_up() noexcept {}

  [[nodiscard]] virtual std::span<std::byte> memory() const = 0;
  [[nodiscard]] virtual Doorbell& doorbell() const = 0;
  /// A sleeper must look again after so long, though the doorbell has not rung.
  [[nodiscard]] virtual Duration longest_sleep() const { return Duration::max(); }
};

/// For a binding, which can be left with a block that its program has not used.
struct Unused {
  static void abandon(Block& block) noexcept;
};

/// For an inbox whose blocks outlive its process.
struct Persistence {
  /// Those that it begins with: the oldest in the first slot, and so on.
  std::vector<Arrival> inherited;
  /// Called before a block's sender is told that it has arrived. It may throw bad_alloc, and
  /// gives false if the record's memory is missing.
  std::function<bool(const Arrival&)> record;
  /// Called before that, with no lock held, so that several threads can each pass over a block.
  std::function<std::optional<std::uint64_t>(Bytes)> checksum;
};

/// Opens the node's inbox. Close it before dropping it.
[[nodiscard]] Result<std::shared_ptr<BlockStore>> open_store(Node& node,
                                                             const InboxOptions& options,
                                                             Persistence persistence);

}  // namespace stile::handoff
