// The target's side of tickets: which are open, where they have written, and what is being copied.
//
// Whatever was given up before a write began has an older ticket than that write. So it is enough
// that no bytes land on those of another writer's newer ticket. Two rules see to that: such bytes
// are refused, and so are the newer ticket's while the older ones are being copied.
//
// A standing ticket may be older than the write that uses it. So its bytes are recorded under a
// stamp: a number that is newer than every ticket given so far, and with which nobody can write.
// The bytes that this process pulls into its own memory get one too.
#pragma once

#include <array>
#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>

#include "node/mutex.hpp"
#include "node/tickets/file_places.hpp"
#include "node/tickets/ticket_holders.hpp"
#include "node/tickets/written_ranges.hpp"
#include "stile/calls.hpp"
#include "values/time.hpp"

namespace stile::node {

/// A call to Service::tickets. The answer to an opening is the ticket's number.
struct TicketCall {
  enum class Verb : std::uint8_t { open, open_exclusive, close, open_standing };

  std::uint64_t subject = 0;  ///< The writer, or the ticket to close.
  Verb verb = Verb::open;
  std::array<std::uint8_t, 7> unused{};
};

struct Author {
  std::uint64_t ticket = 0;
  std::uint64_t writer = 0;
};

/// Any thread may use it. To close a ticket is always safe: a living writer takes another.
///
/// Bytes that no live ticket has written are admitted under their copy's own lock, and their
/// granule's. So whoever changes the generations, or reads other copies' ranges, holds the ledger's
/// lock and stops every copy.
class Ledger final : public CallHandler {
 public:
  /// An exclusive ticket that goes unused for so long holds nobody back.
  static constexpr std::chrono::seconds kStalledAfter{1};
  /// A ticket that goes unused for so long is closed, once that lets ranges be forgotten.
  static constexpr std::chrono::seconds kLapsesAfter{30};
  /// Nobody closes a standing one. A writer stops using it well before this.
  static constexpr std::chrono::seconds kStandingLapsesAfter{2};
  static constexpr std::size_t kMaxTickets = 1 << 18;
  /// In each of two generations. To stay within it, the oldest tickets are closed.
  static constexpr std::size_t kMaxRanges = 1 << 20;

  static constexpr std::uint32_t kRememberedNumbers = TicketHolders::kRememberedNumbers;

  /// A copy knows which of so many of the latest numbers are its own writer's.
  static constexpr std::size_t kRecent = 64;

  /// The bytes that one thread may be writing under one ticket, from begin() to end().
  class Copy : public boost::intrusive::list_base_hook<> {
    friend class Ledger;

    /// False may only mean that the number is too old or too new for it to know.
    [[nodiscard]] bool is_writers_own(std::uint64_t number) const {
      const std::uint64_t age = kin_from_ - number;
      return number == author_.ticket || (age < kRecent && (kin_ >> age & 1U) != 0);
    }

    std::uint64_t ticket_ = 0;
    Author author_;  // What its bytes are recorded under: that ticket, or a stamp.
    bool is_standing_ = false;
    FilePlaces::Stretch stretch_;
    std::uint64_t oldest_live_ =
        0;  // Nothing was being recorded below it as this began, nor will be.
    // Bit n says that the number n before `kin_from_` is its writer's.
    std::uint64_t kin_ = 0;
    std::uint64_t kin_from_ = 0;
    bool has_chores_ = false;  // Its first admission must take the ledger's lock.
    std::atomic<bool> is_open_{false};

    // These change under the ledger's lock, or under `mutex_` while it is not stopped.
    SpinLock mutex_;
    bool is_stopped_ = false;
    boost::container::small_vector<AddressRange, 8> ranges_;
    std::size_t uncounted_ = 0;  // What it has added to the young generation.
  };

  /// Two nodes may register the same memory, so a process has one. It lasts while it is held.
  [[nodiscard]] static std::shared_ptr<Ledger> of_this_process();
  /// Null if there is none.
  [[nodiscard]] static std::shared_ptr<Ledger> of_this_process_if_any();

  /// Its numbers begin after this one.
  explicit Ledger(std::uint64_t last_number = 0)
      : began_after_(last_number), newest_{last_number} {}

  /// Before `memory` is first written by tickets or pulled into.
  void note_files(AddressRange memory, std::span<const os::SharedFile> files);

  CallResult handle(const Caller& caller, std::span<const std::byte> request) noexcept override;

  /// Nothing during another writer's exclusive write.
  [[nodiscard]] std::optional<std::uint64_t> open(std::uint64_t writer, bool exclusive,
                                                  Instant now);
  [[nodiscard]] std::optional<std::uint64_t> open_standing(std::uint64_t writer, Instant now);
  void close(std::uint64_t ticket);

  /// A put carries the low 32 bits of its ticket's number, which are never zero. Unless they are of
  /// one that is open or recent, its key is as wrong as any other. Otherwise a peer could try the
  /// two halves of a key apart.
  [[nodiscard]] bool knows(std::uint32_t low_bits) const;
  /// Whether it knows that ticket, and that counts for a process which has sent it in a right key.
  [[nodiscard]] bool is_held_by(std::uint32_t low_bits, std::uint64_t process);
  /// It has sent a wrong key. See TicketHolders.
  void forget_holder(std::uint64_t process);
  void begin(Copy& copy, std::uint32_t low_bits, Instant now);
  /// For bytes that this process is about to write itself. No ticket given so far writes on what
  /// admit() allows, even after end(). False, with nothing begun, if none can write anywhere.
  /// During an exclusive write, nothing is admitted.
  [[nodiscard]] bool begin_own(Copy& copy, Instant now);
  [[nodiscard]] bool admit(Copy& copy, AddressRange range);
  /// For ranges that begin there, and are about to be admitted. Each would miss the cache twice,
  /// and this way the misses overlap.
  void prefetch(Copy& copy, std::span<const std::uintptr_t> starts);
  void end(Copy& copy);

  [[nodiscard]] std::size_t remembered_ranges() const;

 private:
  static constexpr std::uint64_t kOwner = UINT64_MAX;  ///< As a writer.

  struct Open {
    std::uint64_t writer = 0;
    Instant used_at;
    std::uint64_t stamp = 0;  ///< Only a standing one has any. At first it is its own number.
  };

  struct Generation {
    explicit Generation(std::uint64_t first_ticket) : ranges(first_ticket) {}
    void introduce(const Author& author);

    WrittenRanges ranges;
    std::unordered_map<std::uint64_t, std::uint64_t> writers;  ///< By ticket.
    std::uint64_t newest_ticket = 0;
    std::size_t size = 0;  ///< It bounds the memory.
  };
  using OpenTickets = std::map<std::uint64_t, Open>;

  void note_holder(std::uint64_t ticket, std::uint64_t process);
  [[nodiscard]] bool is_held_back(std::uint64_t writer, Instant now) const;
  [[nodiscard]] OpenTickets::iterator add_ticket(std::uint64_t writer, Instant now);
  [[nodiscard]] std::uint64_t take_number(std::uint64_t writer);
  [[nodiscard]] std::uint64_t stamp_of(Open& standing);
  void close_lapsed(std::uint64_t writer, Instant now);
  void enlist(Copy& copy);
  [[nodiscard]] bool has_stale_stamp(const Copy& copy) const {
    return copy.is_standing_ && copy.author_.ticket < newest_given_;
  }
  [[nodiscard]] bool admit_place(Copy& copy, AddressRange range);
  [[nodiscard]] bool admit_if_uncontested(Copy& copy, AddressRange range);
  [[nodiscard]] bool is_barred(Generation& generation, const Copy& own, AddressRange range);
  void close(OpenTickets::iterator first, OpenTickets::iterator last);
  void stop_copies();
  [[nodiscard]] std::uint64_t oldest_live() const;
  void begin_generation();
  void age();
  void forget_unless_contested();

  const std::uint64_t began_after_;
  mutable Mutex mutex_;
  OpenTickets open_;
  std::set<std::uint64_t> unstamped_;  // Those of them that are not standing.
  boost::intrusive::list<Copy> copies_;
  std::map<std::uint64_t, std::size_t> copying_;  // How many of those each ticket has.
  Author newest_;                                 // A ticket or a stamp.
  std::array<Author, kRecent> recent_{};          // Those, by their numbers' remainders.
  std::atomic<std::uint64_t> newest_given_{0};    // A ticket. It changes under the lock.
  FilePlaces files_;                              // It has a lock of its own.
  TicketHolders holders_;
  std::uint64_t exclusive_ = 0;
  std::uint64_t run_start_ = 0;  // Every number from this one on is of one writer.
  // Both are null unless an earlier ticket than that is open or copying: a lone writer pays
  // nothing.
  std::unique_ptr<Generation> young_;
  std::unique_ptr<Generation> old_;
};

}  // namespace stile::node
