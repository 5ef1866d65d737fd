#include "node/tickets/ledger.hpp"

#include <algorithm>
#include <mutex>
#include <new>

#include "node/threads/task.hpp"
#include "protocol/wire.hpp"

namespace stile::node {
namespace {

/// Fewer ranges are not worth a new generation.
constexpr std::size_t kFewRanges = 4096;

bool never(std::uint64_t /*ticket*/) {
  return false;
}

}  // namespace

CallResult Ledger::handle(const Caller& /*caller*/, std::span<const std::byte> request) noexcept {
  using Verb = TicketCall::Verb;
  const auto call = protocol::wire::exactly<TicketCall>(request);
  if (!call || call->verb > Verb::close) return {.status = Errc::invalid_argument};
  if (call->verb == Verb::close) {
    close(call->subject);
    return {};
  }
  try {
    const auto ticket = open(call->subject, call->verb == Verb::open_exclusive, clock_now());
    return ticket ? CallResult::of(*ticket) : CallResult{.status = Errc::try_again};
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }
}

std::optional<std::uint64_t> Ledger::open(std::uint64_t writer, bool exclusive, Instant now) {
  const std::lock_guard lock(mutex_);
  if (const auto found = open_.find(exclusive_); found != open_.end()) {
    const Open& holder = found->second;
    if (holder.writer != writer && now - holder.used_at < kStalledAfter) return std::nullopt;
  }
  const auto has_lapsed = [&](std::uint64_t number, const Open& ticket) {
    return (number < run_start_ || ticket.writer != writer) && now - ticket.used_at >= kLapsesAfter;
  };
  while (!open_.empty() &&
         (open_.size() >= kMaxTickets || std::apply(has_lapsed, *open_.begin()))) {
    close(open_.begin(), std::next(open_.begin()));
  }

  const bool begins_run = writer != newest_.writer;
  if (begins_run && !young_ && !(open_.empty() && copies_.empty())) begin_generation();
  std::uint64_t number = newest_.ticket + 1;
  if (static_cast<std::uint32_t>(number) == 0) ++number;
  open_.emplace_hint(open_.end(), number, Open{writer, now});
  newest_ = {number, writer};
  if (begins_run) run_start_ = number;
  if (exclusive) exclusive_ = number;
  forget_unless_contested();
  return number;
}

void Ledger::close(std::uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  close(open_.lower_bound(ticket), open_.upper_bound(ticket));
  forget_unless_contested();
}

void Ledger::begin(Copy& copy, std::uint32_t low_bits, Instant now) {
  const std::lock_guard lock(mutex_);
  const std::uint32_t age = static_cast<std::uint32_t>(newest_.ticket) - low_bits;
  const auto found = open_.find(newest_.ticket - age);
  if (found == open_.end()) return;
  ++copying_[found->first];
  found->second.used_at = now;
  copy.author_ = {found->first, found->second.writer};
  copy.oldest_live_ = young_ ? oldest_live() : run_start_;
  copy.has_chores_ =
      young_ && (young_->size >= kFewRanges || !young_->writers.contains(found->first));
  copy.is_open_.store(true, std::memory_order_relaxed);
  copies_.push_back(copy);
}

bool Ledger::admit(Copy& copy, AddressRange range) {
  // Nobody can have overtaken what this copy still holds.
  if (!copy.ranges_.empty() && copy.ranges_.back() == range) return true;
  if (range.begin == range.end) return copy.is_open_;
  if (!copy.has_chores_ && admit_if_uncontested(copy, range)) return true;

  const std::lock_guard lock(mutex_);
  if (young_) {
    young_->size += std::exchange(copy.uncounted_, 0);
    age();
  }
  if (!copy.is_open_) return false;
  if (young_) {
    if (!young_->ranges.can_hold(copy.author_.ticket)) return false;
    young_->introduce(copy.author_);
  }
  copy.has_chores_ = copy.is_stopped_ = false;
  if (admit_if_uncontested(copy, range)) return true;

  stop_copies();
  if (is_barred(*young_, copy.author_, range) || (old_ && is_barred(*old_, copy.author_, range))) {
    return false;
  }
  std::ignore = young_->ranges.record_unless(range, copy.author_.ticket, never, young_->size);
  copy.ranges_.push_back(range);
  return true;
}

/// False says only that a closer look is needed.
bool Ledger::admit_if_uncontested(Copy& copy, AddressRange range) {
  const std::lock_guard lock(copy.mutex_);
  if (copy.is_stopped_ || !copy.is_open_ || copy.uncounted_ >= kFewRanges) return false;
  const std::uint64_t own = copy.author_.ticket;
  const auto is_newer = [&](std::uint64_t other) { return other > own; };
  const auto may_matter = [&](std::uint64_t other) {
    return other != own && other >= copy.oldest_live_;
  };
  if (old_ && old_->ranges.any_ticket_in(range, is_newer)) return false;
  if (young_ && !young_->ranges.record_unless(range, own, may_matter, copy.uncounted_))
    return false;
  copy.ranges_.push_back(range);
  return true;
}

void Ledger::end(Copy& copy) {
  const std::lock_guard lock(mutex_);
  if (!copy.is_linked()) return;
  if (young_) young_->size += copy.uncounted_;
  copies_.erase(copies_.iterator_to(copy));
  if (const auto count = copying_.find(copy.author_.ticket); --count->second == 0)
    copying_.erase(count);
  forget_unless_contested();
}

std::size_t Ledger::remembered_ranges() const {
  const std::lock_guard lock(mutex_);
  return (young_ ? young_->size : 0) + (old_ ? old_->size : 0);
}

void Ledger::Generation::introduce(const Author& author) {
  if (writers.try_emplace(author.ticket, author.writer).second) ++size;
  newest_ticket = std::max(newest_ticket, author.ticket);
}

/// Every copy must have been stopped.
bool Ledger::is_barred(Generation& generation, const Author& own, AddressRange range) {
  return generation.ranges.any_ticket_in(range, [&](std::uint64_t ticket) {
    const std::uint64_t writer = generation.writers.at(ticket);
    if (writer == own.writer) return false;
    if (ticket > own.ticket) return true;
    return std::any_of(copies_.begin(), copies_.end(), [&](const Copy& copy) {
      return copy.author_.writer == writer &&
             std::ranges::any_of(copy.ranges_,
                                 [&](AddressRange each) { return each.overlaps(range); });
    });
  });
}

void Ledger::close(OpenTickets::iterator first, OpenTickets::iterator last) {
  if (first == last) return;
  const std::uint64_t end = last != open_.end() ? last->first : UINT64_MAX;
  for (Copy& copy : copies_) {
    if (first->first <= copy.author_.ticket && copy.author_.ticket < end) copy.is_open_ = false;
  }
  open_.erase(first, last);
}

/// On return none admits any more until it has had the ledger's lock.
void Ledger::stop_copies() {
  for (Copy& copy : copies_) {
    if (copy.is_stopped_) continue;
    const std::lock_guard lock(copy.mutex_);
    copy.is_stopped_ = true;
  }
}

std::uint64_t Ledger::oldest_live() const {
  std::uint64_t oldest = open_.empty() ? newest_.ticket + 1 : open_.begin()->first;
  if (!copying_.empty()) oldest = std::min(oldest, copying_.begin()->first);
  return oldest;
}

// The young generation always has every copy that is under way.
void Ledger::begin_generation() {
  stop_copies();
  auto next = std::make_unique<Generation>(oldest_live());
  for (const Copy& copy : copies_) {
    if (copy.ranges_.empty()) continue;
    next->introduce(copy.author_);
    for (const AddressRange range : copy.ranges_) {
      std::ignore = next->ranges.record_unless(range, copy.author_.ticket, never, next->size);
    }
  }
  old_ = std::exchange(young_, std::move(next));
}

// A range may be forgotten once no older ticket than its own is open.
void Ledger::age() {
  const bool is_full = young_->size >= kMaxRanges || !young_->ranges.can_hold(newest_.ticket);
  if (young_->size < kFewRanges && !is_full) return;
  const auto unaffected = open_.lower_bound(old_ ? old_->newest_ticket : 0);
  if (unaffected != open_.begin() && !is_full) return;
  close(open_.begin(), unaffected);
  begin_generation();
}

void Ledger::forget_unless_contested() {
  if (!young_ || oldest_live() < run_start_) return;
  stop_copies();
  for (Copy& copy : copies_) copy.uncounted_ = 0;
  young_.reset();
  old_.reset();
}

}  // namespace stile::node
