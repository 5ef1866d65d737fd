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
    open_.erase(open_.begin());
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
  open_.erase(ticket);
  forget_unless_contested();
}

void Ledger::begin(Copy& copy, std::uint32_t low_bits, Instant now) {
  const std::lock_guard lock(mutex_);
  const std::uint32_t age = static_cast<std::uint32_t>(newest_.ticket) - low_bits;
  const auto found = open_.find(newest_.ticket - age);
  if (found == open_.end()) return;
  found->second.used_at = now;
  copy.author_ = {found->first, found->second.writer};
  copies_.push_back(copy);
}

bool Ledger::admit(Copy& copy, AddressRange range) {
  // Nobody can have overtaken what this copy still holds.
  if (!copy.ranges_.empty() && copy.ranges_.back() == range) return true;
  const std::lock_guard lock(mutex_);
  if (young_) age();
  if (!open_.contains(copy.author_.ticket)) return false;
  if (range.begin == range.end) return true;
  if (young_) {
    const auto bars = [&](const Author& other) {
      return is_in_the_way(other, copy.author_, range);
    };
    if (young_->any_author_of(range, bars) || (old_ && old_->any_author_of(range, bars))) {
      return false;
    }
    young_->record(range, copy.author_);
  }
  copy.ranges_.push_back(range);
  return true;
}

void Ledger::end(Copy& copy) {
  const std::lock_guard lock(mutex_);
  if (!copy.is_linked()) return;
  copies_.erase(copies_.iterator_to(copy));
  forget_unless_contested();
}

std::size_t Ledger::remembered_ranges() const {
  const std::lock_guard lock(mutex_);
  return (young_ ? young_->size() : 0) + (old_ ? old_->size() : 0);
}

bool Ledger::is_in_the_way(const Author& other, const Author& own, AddressRange range) const {
  if (other.writer == own.writer) return false;
  if (other.ticket > own.ticket) return true;
  return std::any_of(copies_.begin(), copies_.end(), [&](const Copy& copy) {
    return copy.author_.writer == other.writer &&
           std::ranges::any_of(copy.ranges_,
                               [&](AddressRange each) { return each.overlaps(range); });
  });
}

// The young generation always has every copy that is under way.
void Ledger::begin_generation() {
  auto next = std::make_unique<WrittenRanges>();
  for (const Copy& copy : copies_) {
    for (const AddressRange range : copy.ranges_) next->record(range, copy.author_);
  }
  old_ = std::exchange(young_, std::move(next));
}

// A range may be forgotten once no older ticket than its own is open.
void Ledger::age() {
  if (young_->size() < kFewRanges) return;
  const auto unaffected = open_.lower_bound(old_ ? old_->newest_ticket() : 0);
  if (unaffected != open_.begin() && young_->size() < kMaxRanges) return;
  open_.erase(open_.begin(), unaffected);
  begin_generation();
}

void Ledger::forget_unless_contested() {
  const auto is_earlier = [&](const Copy& copy) { return copy.author_.ticket < run_start_; };
  if (!young_ || (!open_.empty() && open_.begin()->first < run_start_) ||
      std::any_of(copies_.begin(), copies_.end(), is_earlier)) {
    return;
  }
  young_.reset();
  old_.reset();
}

}  // namespace stile::node
