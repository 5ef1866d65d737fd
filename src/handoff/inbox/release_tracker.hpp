// Which of an outbox's blocks are not known to have been released by their receiver.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "handoff/inbox/messages.hpp"
#include "stile/outbox.hpp"

namespace stile::handoff {

///     arrived --> held --> released, and forgotten
///                   +----> lost, or in doubt for good <-- failed
///
/// It learns by sweeps of questions over the held ones: while a flush waits, and otherwise just
/// often enough to keep their number bounded. It has no lock or clock.
class ReleaseTracker {
 public:
  static constexpr std::size_t kMostNamed = 1 << 16;

  void add(UnreleasedBlock block, std::size_t size_bytes, ReleaseQuestion name) noexcept;
  void lose(UnreleasedBlock block, Errc why) noexcept;
  /// No more answers can be had.
  void lose_all(Errc why) noexcept;

  /// What to ask next, if a sweep is under way.
  [[nodiscard]] std::optional<ReleaseQuestion> question() const;
  void handle_answer(const ReleaseQuestion& asked, const CallResult& result, Instant now) noexcept;

  /// A flush waits. Gives when it should say so again, unless an answer comes first.
  [[nodiscard]] Instant await(Instant now);
  /// Whether the sweep is worth keeping a connection up for.
  [[nodiscard]] bool is_awaited() const { return is_awaited_; }

  /// The number of the oldest block that no finished flush has spoken for.
  [[nodiscard]] std::uint64_t unreported() const { return unreported_; }
  [[nodiscard]] bool holds_any_below(std::uint64_t number) const;
  /// Appends the held and the lost ones with those numbers.
  void list(std::uint64_t from, std::uint64_t to, std::vector<UnreleasedBlock>& blocks) const;
  /// Ends a flush of which none is held or pending, and whose list has been made. One that leaves
  /// out older blocks has not spoken for them, and changes nothing.
  [[nodiscard]] Status report(const UntilReleased& flush, std::string_view peer);

 private:
  struct Held {
    std::uint64_t id = 0;
    ReleaseQuestion name;
    std::uint64_t weight = 0;
  };
  struct Lost {
    UnreleasedBlock block;
    Errc why = Errc::ok;
  };
  using HeldBlocks = std::map<std::uint64_t, Held>;  // By number.

  HeldBlocks::iterator settle(HeldBlocks::iterator held, Errc outcome) noexcept;
  void end_sweep() noexcept;

  HeldBlocks held_;
  std::uint64_t weight_ = 0;
  std::uint64_t weight_after_sweep_ = 0;
  std::optional<std::uint64_t> swept_to_;  // A number, while a sweep is under way.
  std::uint64_t sweep_end_ = 0;
  bool is_awaited_ = false;
  Instant news_at_{};
  Instant next_sweep_at_{};

  // They stay once reported, since another flush that has begun may have to report them too.
  std::deque<Lost> lost_;
  std::uint64_t unnamed_below_ = 0;  // Blocks before this number may be lost, and not listed.
  std::uint64_t unreported_ = 0;
};

}  // namespace stile::handoff
