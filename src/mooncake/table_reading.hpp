// One reading of a peer's table, which all the calls that wait for it share.
#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "mooncake/search.hpp"
#include "mooncake/transport.hpp"

namespace stile::mooncake {

/// It has no thread. Whichever waiter runs takes its next step, so any may be dropped.
class TableReading {
 public:
  using Copy = std::shared_ptr<const TableCopy>;

  /// The peer has told `its_edition` already. The first two must outlast it.
  TableReading(Transport& transport, const Found& found, std::shared_ptr<PeerRecord> record,
               std::uint64_t its_edition);

  /// The record keeps the copy too.
  Steps<Result<Copy>> finish();
  /// It has ended, or its next step will end it with an error.
  [[nodiscard]] bool is_over() const;

  const std::uint64_t edition;
  const Instant began_at = steady_now();

 private:
  /// One waiter at a time may call it. If it throws, the next step begins afresh.
  void step();
  Steps<Result<Copy>> read_all();
  /// Gives the question, which has been answered.
  Steps<Result<SharedQuestion>> read(RegionKey key, std::uint64_t offset, std::size_t size_bytes);

  Transport& transport_;
  const Found& found_;
  const std::shared_ptr<PeerRecord> record_;

  mutable std::mutex mutex_;
  bool is_stepping_ = false;
  SharedQuestion awaited_;
  std::optional<Result<Copy>> outcome_;

  std::optional<Steps<Result<Copy>>> steps_;  // Last, since they refer to the rest.
};

}  // namespace stile::mooncake
