// An inbox's slots, and who may write to which.
#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "handoff/inbox/block_store.hpp"
#include "handoff/inbox/messages.hpp"
#include "stile/grant.hpp"
#include "values/bytes.hpp"

namespace stile::handoff {

///     free --> allotted to a stream --> granted --commit--> ready --take--> taken
///       ^             |                    |                                  |
///       +-- draining <+------ silence -----+------------- release ------------+
///
/// Each use of a slot has a key of its own, which is revoked by its commit or by its sender's
/// silence. A slot drains until no copy under that key is left, so no byte of one use lands in the
/// next.
///
/// It has no lock, thread or clock, never sleeps, and touches no slot's bytes. It needs no timer
/// either: slots are taken back only for a sender that waits, and that one keeps asking.
class SlotTable {
 public:
  /// Beyond this, a quiet one is forgotten for each that is new.
  static constexpr std::size_t kMostStreams = 1 << 14;

  SlotTable(const Region& region, std::size_t slots, std::size_t block_bytes,
            std::size_t most_streams = kMostStreams);

  /// Before the first request.
  void persist(Persistence persistence);

  /// Where the block lies that this message would commit, if it is such a one.
  [[nodiscard]] std::optional<ByteRange> block_of(const Address& sender, Bytes message) const;
  /// `checksum` is that block's.
  [[nodiscard]] CallResult handle(const Address& sender, Bytes message, Instant now,
                                  std::optional<std::uint64_t> checksum = {}) noexcept;

  [[nodiscard]] std::size_t ready() const { return ready_.size(); }
  /// One must be ready.
  [[nodiscard]] Arrival take() noexcept;
  void release(std::size_t offset, Instant now) noexcept;

  [[nodiscard]] InboxStatus status() const;

 private:
  template <typename Tag>
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::tag<Tag>>;
  template <typename T, typename Tag>
  using List = boost::intrusive::list<T, boost::intrusive::base_hook<Hook<Tag>>>;
  struct ByAge;
  struct InLine;
  struct Holding;

  struct Slot : Hook<Slot> {
    std::optional<Grant> grant;
    Arrival arrival;
  };
  using Slots = List<Slot, Slot>;

  struct Stream : Hook<ByAge>, Hook<InLine>, Hook<Holding> {
    [[nodiscard]] std::size_t claimed() const { return allotted.size() + granted.size(); }

    std::shared_ptr<const Address> sender;
    std::uint64_t number = 0;
    std::uint64_t arrived = 0;
    std::size_t demand = 0;  ///< How many more blocks it has said are coming.
    std::size_t peak_window = InboxAnswer::kKeys;
    Slots allotted;
    Slots granted;        ///< In the order in which it was told of them.
    bool lapsed = false;  ///< It has keys that were revoked, and has not resumed since.
    Instant heard_at{};
    Instant due_at = kNever;  ///< When it was told to ask again.
    Duration lateness{};      ///< By so much it has lately missed that, as by its round trip.
    bool was_passed_over = false;
    std::int64_t ticket = 0;  ///< They rise along the line.
    /// It grows each time that it runs out, so that no link is too slow to finish a block.
    Duration silence_allowed = kSilenceAllowed;
  };

  template <typename Tag>
  using SetHook = boost::intrusive::set_base_hook<boost::intrusive::tag<Tag>>;
  struct BySize;

  struct Process : SetHook<ByAge>, SetHook<BySize> {
    List<Stream, ByAge> by_age;
    // Its places in the two sets, as of the last rerank().
    Instant oldest_heard_at{};
    /// How many streams it has. Of those with equally many, the longest unheard ranks highest.
    std::pair<std::size_t, std::uint64_t> size{};
  };
  template <typename Tag, auto kKey>
  struct Ranking {
    struct Less {
      bool operator()(const Process& a, const Process& b) const { return a.*kKey < b.*kKey; }
    };
    using Set = boost::intrusive::multiset<Process, boost::intrusive::base_hook<SetHook<Tag>>,
                                           boost::intrusive::compare<Less>>;
  };

  void make_youngest(Stream& stream);
  void rerank(Process& process);
  [[nodiscard]] Stream* stalest_quiet(Instant now);
  [[nodiscard]] bool forget_one(Instant now);
  void forget(Stream& stream);
  [[nodiscard]] Result<Stream*> find(const Address& sender, const InboxRequest& request,
                                     Instant now);
  [[nodiscard]] Errc check_commit(const Stream& stream, const InboxRequest& request) const;
  [[nodiscard]] Errc commit(Stream& stream, const InboxRequest& request,
                            std::optional<std::uint64_t> checksum);
  [[nodiscard]] CallResult answer(Stream& stream, Instant now);

  void set_demand(Stream& stream, std::size_t demand);
  void supply(Stream& stream, Instant now);
  void serve_line(Instant now);
  void allot(Stream& stream);
  void refile(Stream& stream);
  void reclaim_for(const Stream& needy, Instant now);
  [[nodiscard]] bool is_quiet(const Stream& stream, Instant now) const;
  [[nodiscard]] static bool has_left_the_line(const Stream& stream, Instant now);
  [[nodiscard]] bool take_back_from(Stream& stream, Instant now);
  [[nodiscard]] static Instant advanced_at(const Stream& stream);
  void dispossess(Stream& stream);
  void recycle(Slot& slot);

  [[nodiscard]] std::size_t share() const;
  [[nodiscard]] bool is_short(const Stream& stream) const;
  [[nodiscard]] Duration retry_delay(const Stream& stream, Instant now) const;

  const Region& region_;
  const std::size_t block_bytes_;
  const std::size_t most_streams_;
  std::function<bool(const Arrival&)> record_;

  std::vector<Slot> slots_;
  Slots free_;  // The latest is used first, since it may still be in the cache.
  Slots draining_;
  Slots ready_;

  std::map<std::pair<std::uint64_t, std::uint64_t>, Stream> streams_;  // By process and number.
  std::map<std::uint64_t, Process> processes_;
  Ranking<ByAge, &Process::oldest_heard_at>::Set by_staleness_;
  Ranking<BySize, &Process::size>::Set by_size_;
  std::uint64_t turns_ = 0;
  List<Stream, InLine> line_;  // Those that are short of slots get one each, in turn.
  std::int64_t tickets_ = 0;
  Instant served_at_{};
  Duration line_pace_{};  // For each that is served.
  List<Stream, Holding> holders_;
  std::size_t busy_streams_ = 0;  // Those with any demand.

  Instant searched_in_vain_at_{};  // For slots to take back.
  Instant slow_until_{};           // Blocks have lately been seen to trickle in.
  Instant moved_at_{};             // When a slot last came free, or went to the line.
  InboxStatus counts_;
};

}  // namespace stile::handoff
