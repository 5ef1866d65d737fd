// What an engine knows of one process's memory, and how it asks.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "mooncake/clocks.hpp"
#include "mooncake/search.hpp"
#include "mooncake/spans.hpp"
#include "mooncake/table_reading.hpp"
#include "mooncake/transport.hpp"

namespace stile::mooncake {

class Process;

/// What a call means to move, and what was known when it began.
struct Intent {
  bool is_write = false;
  Spans spans{};
  Instant ordered_at{};  ///< When it began, to compare with TableCopy::read_at.
  Duration began_at{};   ///< The same, by unslewed_time().
  std::shared_ptr<Process> known{};
  std::optional<PeerClock> known_clock{};
};

/// One that has had a name. Any thread may use it. It must outlast its procedures, as must what
/// they are given by reference.
class Process {
 public:
  using Copy = TableReading::Copy;

  struct Answer {
    std::uint64_t edition;
    std::span<const std::byte> standing_and_clock;  ///< Empty unless it has a standing.
  };

  /// A successor is one whose name another has had. Callers may still mean that one.
  Process(Transport& transport, Found its_found, Instant its_found_at, bool is_successor);

  /// A probe has found it, so the calls that begin from now on mean it.
  void accept();
  /// A probe does not speak for a call that began before it ended.
  [[nodiscard]] bool is_meant_by(const Intent& intent) const {
    return intent.ordered_at >= accepted_at_.load();
  }

  /// For the table's edition, the peer's standing if it has one, and its clock.
  [[nodiscard]] SharedQuestion ask_edition(bool for_write = false);
  /// Once that is done. It learns what it can of the peer's clock.
  [[nodiscard]] Result<Answer> hear(Question& question);
  /// Nothing, until an answer has been heard.
  [[nodiscard]] std::optional<PeerClock> clock() const;

  /// It has every buffer that was registered throughout the call. `question` must be done.
  Steps<Result<Copy>> read_table(SharedQuestion question);
  /// Gives not_found unless every remote byte is registered, and was when the call began.
  /// `question` must be done.
  Steps<Result<Binding>> bind(SharedQuestion question, const Intent& intent);

  /// The keys from the last copy of its table, for a short transfer in a streak of them. That is
  /// right if its one buffer is still registered, and otherwise the peer refuses it with bad_key.
  [[nodiscard]] std::optional<Binding> guess(const Intent& intent);

  const Found found;
  const Instant found_at;
  const std::shared_ptr<PeerRecord> record;

 private:
  [[nodiscard]] std::shared_ptr<TableReading> share_reading(std::uint64_t edition);
  Steps<Status> require_older(Duration made_at, const Intent& intent);

  Transport& transport_;
  std::atomic<Instant> accepted_at_;
  mutable std::mutex mutex_;
  std::optional<PeerClock> clock_;
  std::weak_ptr<TableReading> reading_;
};

}  // namespace stile::mooncake
