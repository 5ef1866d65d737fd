// Between the application's threads and an endpoint's protocol state.
//
// An issuing call waits for this queue's lock and not the endpoint's, and nobody holds it
// across a system call. So the call takes as long during a stall as at any time.
//
// Commands are numbered as they are accepted, and retire in that order. Of those that have
// not retired, at most `depth` are requests outside `oversized_`, the one batch that may be
// larger than the queue. So memory is bounded by the depth and by one array of the caller's.
// A list of pages is one command, which takes a number for each page.
// Once its work is late, it is bounded by the node's QueueBudget too.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "node/calls/request_copies.hpp"
#include "node/drain/leaving.hpp"
#include "node/mutex.hpp"
#include "node/outbound/page_lists.hpp"
#include "node/peers/queue_budget.hpp"
#include "protocol/endpoint_queue.hpp"
#include "stile/error.hpp"
#include "values/time.hpp"

namespace stile::node {

struct Command {
  enum class Kind : std::uint8_t { request, flush, reset };

  protocol::Request request;  ///< A flush or a reset uses only its tag.
  Kind kind = Kind::request;
  bool fence_first = false;
};

/// What the commands of one call point into. If they are accepted, it is kept until they retire.
struct Luggage {
  RequestCopies::Copy* copy = nullptr;
  PageLists* lists = nullptr;
  const Recipient* recipient = nullptr;  ///< This one is only for the call.

  [[nodiscard]] std::size_t numbers_for(std::size_t commands) const {
    return lists != nullptr ? lists->entries() : commands;
  }
};

class SubmissionQueue {
 public:
  SubmissionQueue(std::size_t depth, QueueBudget& budget) : depth_(depth), budget_(budget) {}

  /// Accepts `make(0)` to `make(count - 1)`, all or none. True if the queue's
  /// reader has to be told.
  template <typename Make>
  [[nodiscard]] Result<bool> push(Command::Kind kind, std::size_t count, const Make& make,
                                  Luggage luggage = {}) {
    if (count > kPageCommands) return push_pages(count, make, luggage);
    const std::lock_guard lock(mutex_);
    if (const Status room = admit(kind, count, luggage); !room) return tl::unexpected(room.error());
    // If memory is to run out, it must do so before anything has changed.
    if (open_.commands.size() >= kPageCommands) turn_page();
    const std::size_t first = open_.commands.size();
    if (first + count > open_.commands.capacity()) open_.commands.reserve(2 * first + count);
    for (std::size_t at = 0; at < count; ++at) open_.commands.push_back({make(at), kind});
    return accept(open_.commands[first], count, luggage);
  }

  /// Whether so many requests would be accepted now, before the caller pays for making them.
  [[nodiscard]] Status check_room(std::size_t count, const Recipient& recipient) {
    if (count <= kPageCommands) return {};
    const std::lock_guard lock(mutex_);
    return admit(Command::Kind::request, count, {.recipient = &recipient});
  }

  /// Before the endpoint is given out.
  void make_soft() { soft_ = true; }
  [[nodiscard]] bool is_soft() const { return soft_; }

  void fence() { fenced_.store(true, std::memory_order_relaxed); }

  /// Of a page.
  struct Issue {
    Instant at = kNever;     ///< When its last reset was accepted, or else its first request.
    bool was_first = false;  ///< No page was ahead of it then.
  };
  /// Exchanges the oldest page for `commands`, which is empty. True if there are
  /// more, of which the reader will not be told again.
  [[nodiscard]] bool take(std::vector<Command>& commands, Issue* issue = nullptr) {
    const std::lock_guard lock(mutex_);
    attended_ = false;
    announced_ = !full_pages_.empty();
    Page& page = announced_ ? full_pages_.front() : open_;
    if (issue != nullptr) *issue = {page.issued_at, has_first_page_};
    page.issued_at = kNever;
    has_first_page_ = false;
    page.commands.swap(commands);
    if (announced_) full_pages_.pop_front();
    return announced_;
  }

  /// The reader will be back for more requests without being told.
  void attend() {
    const std::lock_guard lock(mutex_);
    attended_ = true;
  }

  void set_retired(std::uint64_t total) {
    if (total >= repay_at_.load(std::memory_order_relaxed)) repay(total);
    retired_.store(total, std::memory_order_release);
  }

  /// Only the reader may call these two.
  [[nodiscard]] Pace pace() const { return pace_; }
  void set_pace(Pace pace) {
    if (pace == pace_) return;
    const std::lock_guard lock(mutex_);
    budget_.change_pace(borrowed_, std::exchange(pace_, pace), pace);
  }

  /// Whether all that it has accepted has its outcome.
  [[nodiscard]] bool is_idle() const {
    const std::lock_guard lock(mutex_);
    return accepted_ == retired_.load(std::memory_order_acquire);
  }

  /// Whether any of that is work. What no drain refuses is none, or a ping that is repeated would
  /// never let one end. But soft endpoints refuse nothing, and all their requests count.
  [[nodiscard]] bool has_work() const {
    const std::lock_guard lock(mutex_);
    return accepted_ - since_work_ > retired_.load(std::memory_order_acquire);
  }

  /// Whether a reset has been accepted, and has no outcome yet.
  [[nodiscard]] bool is_resetting() const {
    const std::lock_guard lock(mutex_);
    return retired_.load(std::memory_order_acquire) < reset_end_;
  }

  /// How many have been accepted, ever.
  [[nodiscard]] std::uint64_t resets() const {
    const std::lock_guard lock(mutex_);
    return resets_;
  }

  /// Makes the error stick, unless the caller has reset the endpoint since.
  void set_error(const Error& error, std::uint64_t resets_seen) {
    const std::lock_guard lock(mutex_);
    if (!closed_ && resets_seen == resets_) error_ = error;
  }

  [[nodiscard]] std::optional<Error> error() const {
    const std::lock_guard lock(mutex_);
    return error_;
  }

  /// Refuses everything from now on, for this reason unless it has one.
  void close(const Error& reason) {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(closed_, true)) error_ = reason;
  }

  /// After close().
  void replace_reason(const Error& reason) {
    const std::lock_guard lock(mutex_);
    error_ = reason;
  }

  void trim() {
    std::unique_ptr<RequestCopies> spent;  // Freed after the lock.
    const std::lock_guard lock(mutex_);
    if (copies_ && copies_->is_spent(retired_.load(std::memory_order_acquire))) spent.swap(copies_);
    if (open_.commands.empty()) open_.commands.shrink_to_fit();
  }

  [[nodiscard]] std::size_t size() const {
    const std::lock_guard lock(mutex_);
    std::size_t count = open_.commands.size();
    for (const auto& page : full_pages_) count += page.commands.size();
    return count;
  }

 private:
  /// Flushes and resets are how a caller deals with a full queue, so they get a
  /// little room of their own. A reset gets a place that flushes cannot take, since they may wait
  /// for ever behind a notification. It cancels all that is ahead of it, so one is enough.
  [[nodiscard]] static constexpr std::size_t extra_room(Command::Kind kind) {
    constexpr std::size_t kForMarkers = 64;
    if (kind == Command::Kind::request) return 0;
    return kind == Command::Kind::flush ? kForMarkers : kForMarkers + 1;
  }

  /// A flood is kept in pages, so that no call has to move it to a larger place, and
  /// the reader can take it in a little at a time.
  static constexpr std::size_t kPageCommands = 1024;

  struct Page {
    std::vector<Command> commands;
    Instant issued_at = kNever;  // As in Issue.
  };

  void turn_page() {
    std::swap(full_pages_.emplace_back(), open_);
    open_.commands.reserve(kPageCommands);
  }

  // A long batch takes milliseconds to write out, for which an I/O thread must not be kept
  // waiting. So that is done without the lock, and the pages are then linked in at one go.
  template <typename Make>
  [[nodiscard]] Result<bool> push_pages(std::size_t count, const Make& make, Luggage luggage) {
    constexpr auto kKind = Command::Kind::request;
    std::unique_lock lock(mutex_);
    // Asked twice, so that a caller who is told to try again has not paid for the pages.
    if (const Status room = admit(kKind, count, luggage); !room)
      return tl::unexpected(room.error());
    lock.unlock();
    std::list<Page> pages;
    const Instant now = std::chrono::steady_clock::now();
    for (std::size_t at = 0; at < count; ++at) {
      if (at % kPageCommands == 0)
        pages.emplace_back(Page{{}, now}).commands.reserve(kPageCommands);
      pages.back().commands.push_back({make(at), kKind});
    }

    const std::lock_guard again(mutex_);
    if (const Status room = admit(kKind, count, luggage); !room)
      return tl::unexpected(room.error());
    if (!open_.commands.empty()) turn_page();
    Command& first = pages.front().commands.front();
    full_pages_.splice(full_pages_.end(), pages);
    return accept(first, count, luggage);
  }

  [[nodiscard]] Status admit(Command::Kind kind, std::size_t commands, Luggage luggage) {
    const std::size_t count = luggage.numbers_for(commands);
    if (luggage.recipient != nullptr) {
      if (Status open = luggage.recipient->admit(); !open) return open;
    }
    if (error_ && (closed_ || kind == Command::Kind::request)) return tl::unexpected(*error_);
    if (soft_ && kind == Command::Kind::request && fenced_.load(std::memory_order_relaxed)) {
      return fail(Errc::invalid_argument,
                  "fence() was called on an endpoint with soft refusals; reset() to go on");
    }
    if (luggage.lists != nullptr && !copies_) copies_ = std::make_unique<RequestCopies>();
    if (luggage.copy != nullptr && !has_room_for_a_copy()) return fail(Errc::try_again);
    if (has_room(kind, count) && shares_lacking(count) == 0) return {};
    // The I/O threads' figure is looked at only when the stale one says no.
    retired_seen_ = retired_.load(std::memory_order_relaxed);
    return has_room(kind, count) && borrow(kind, count) ? Status() : fail(Errc::try_again);
  }

  [[nodiscard]] static std::size_t shares_for(std::uint64_t commands) {
    return (std::max<std::uint64_t>(commands, 1) - 1) / QueueBudget::kShare;
  }
  [[nodiscard]] std::size_t shares_lacking(std::size_t count) const {
    return std::max(shares_for(accepted_ - retired_seen_ + count), borrowed_) - borrowed_;
  }

  // A caller that is told to try again waits for a completion, so it must have one to come. And the
  // transfer layer, whose endpoints are soft, has a window of its own.
  [[nodiscard]] bool borrow(Command::Kind kind, std::size_t count) {
    const std::size_t shares = shares_lacking(count);
    if (shares == 0) return true;
    const bool regardless = kind != Command::Kind::request || accepted_ == retired_seen_ || soft_;
    if (!budget_.borrow(shares, pace_, regardless)) return false;
    borrowed_ += shares;
    repay_at_.store(0, std::memory_order_relaxed);
    return true;
  }

  void repay(std::uint64_t retired) {
    const std::lock_guard lock(mutex_);
    const std::size_t kept = std::min(borrowed_, shares_for(accepted_ - retired));
    if (kept < borrowed_) budget_.repay(std::exchange(borrowed_, kept) - kept, pace_);
    repay_at_.store(kept == 0 ? UINT64_MAX : accepted_ - kept * QueueBudget::kShare,
                    std::memory_order_relaxed);
  }

  [[nodiscard]] bool has_room_for_a_copy() {
    if (!copies_) copies_ = std::make_unique<RequestCopies>();
    copies_->release(retired_.load(std::memory_order_acquire));
    return !copies_->is_full();
  }

  // An oversized batch takes no places, so it cannot be starved by small work, and leaves
  // room for the add that announces it.
  [[nodiscard]] bool has_room(Command::Kind kind, std::size_t count) const {
    const std::uint64_t beside =
        oversized_.end - std::clamp(retired_seen_, oversized_.begin, oversized_.end);
    if (count > depth_) return beside == 0;
    return accepted_ - retired_seen_ - beside + count <= depth_ + extra_room(kind);
  }

  // A reset has two seconds of its own. Most commands cost no reading of the clock.
  void note_time(const Command& first) {
    const bool is_reset = first.kind == Command::Kind::reset;
    const Page& oldest = full_pages_.empty() ? open_ : full_pages_.front();
    if (&first == oldest.commands.data()) has_first_page_ = true;
    const bool begins_work = first.kind == Command::Kind::request && open_.issued_at == kNever &&
                             !open_.commands.empty();
    if (is_reset || begins_work) open_.issued_at = std::chrono::steady_clock::now();
  }

  /// Once the commands are in their pages. True if the reader has to be told.
  [[nodiscard]] bool accept(Command& first, std::size_t commands, Luggage luggage) {
    const std::size_t count = luggage.numbers_for(commands);
    if (first.kind == Command::Kind::reset) {
      error_.reset();
      ++resets_;
      reset_end_ = accepted_ + 1;
    }
    if (count > depth_) oversized_ = {accepted_, accepted_ + count};
    accepted_ += count;
    const bool is_work = first.kind == Command::Kind::request &&
                         (soft_ || count > 1 || luggage.recipient == nullptr ||
                          luggage.recipient->leaving != nullptr);
    since_work_ = static_cast<std::uint16_t>(is_work ? 0 : std::min(since_work_ + 1, UINT16_MAX));
    if (luggage.copy != nullptr) copies_->keep(*luggage.copy, accepted_);
    if (luggage.lists != nullptr)
      copies_->keep(luggage.lists->table(), accepted_, retired_.load(std::memory_order_acquire));
    note_time(first);
    // If a fence comes between this look and this store, everything issued before
    // it is ahead of us in the queue already, so the one fence serves for both.
    if (fenced_.load(std::memory_order_relaxed) && (!soft_ || first.kind == Command::Kind::reset)) {
      fenced_.store(false, std::memory_order_relaxed);
      first.fence_first = true;
    }
    if (attended_ && first.kind == Command::Kind::request) return false;
    // A reader that has all that it can hold leaves the rest, but not a reset.
    return !std::exchange(announced_, true) || first.kind == Command::Kind::reset;
  }

  alignas(64) mutable Mutex mutex_;
  const std::size_t depth_;
  Page open_;
  std::list<Page> full_pages_;  // Older than that.
  std::uint64_t accepted_ = 0;
  std::uint64_t retired_seen_ = 0;
  struct {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  } oversized_;  // The latest.
  std::uint64_t resets_ = 0;
  std::optional<Error> error_;
  bool soft_ = false;
  bool closed_ = false;
  bool announced_ = false;
  bool attended_ : 1 = false;
  bool has_first_page_ : 1 = false;  // The oldest has never had another ahead of it.
  Pace pace_ = Pace::prompt;
  std::atomic<bool> fenced_{false};
  std::uint16_t since_work_ = 0;  // At least so many of the latest are no work.
  alignas(64) std::atomic<std::uint64_t> retired_{0};
  std::unique_ptr<RequestCopies> copies_;  // Under the lock. Whoever uses it reads that too.
  std::atomic<std::uint64_t> repay_at_{UINT64_MAX};  // So many retired may free a share.
  QueueBudget& budget_;
  std::size_t borrowed_ = 0;     // Shares of it. Under the lock.
  std::uint64_t reset_end_ = 0;  // Likewise. So many retired include the latest reset.
};

}  // namespace stile::node
