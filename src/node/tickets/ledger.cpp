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

struct Holder {
  Birth birth;
  Mutex mutex;
  std::weak_ptr<Ledger> ledger;
};
std::atomic<Holder*> current_holder{nullptr};

}  // namespace

std::shared_ptr<Ledger> Ledger::of_this_process() {
  Holder* holder = current_holder.load();
  // A forked child leaves its parent's alone, since the lock may be held.
  while (holder == nullptr || holder->birth.inherited()) {
    auto fresh = std::make_unique<Holder>();
    if (current_holder.compare_exchange_strong(holder, fresh.get())) holder = fresh.release();
  }
  const std::lock_guard lock(holder->mutex);
  std::shared_ptr<Ledger> ledger = holder->ledger.lock();
  // By the clock, since a writer may still have a standing ticket of an earlier ledger.
  if (!ledger)
    holder->ledger = ledger = std::make_shared<Ledger>(clock_now().time_since_epoch().count());
  return ledger;
}

std::shared_ptr<Ledger> Ledger::of_this_process_if_any() {
  Holder* const holder = current_holder.load();
  if (holder == nullptr || holder->birth.inherited()) return nullptr;
  const std::lock_guard lock(holder->mutex);
  return holder->ledger.lock();
}

CallResult Ledger::handle(const Caller& caller, std::span<const std::byte> request) noexcept {
  using Verb = TicketCall::Verb;
  const auto call = protocol::wire::exactly<TicketCall>(request);
  if (!call || call->verb > Verb::open_standing) return {.status = Errc::invalid_argument};
  if (call->verb == Verb::close) {
    close(call->subject);
    return {};
  }
  try {
    const auto ticket = call->verb == Verb::open_standing
                            ? open_standing(call->subject, clock_now())
                            : open(call->subject, call->verb == Verb::open_exclusive, clock_now());
    if (!ticket) return {.status = Errc::try_again};
    note_holder(*ticket, caller.address.incarnation);
    return CallResult::of(*ticket);
  } catch (const std::bad_alloc&) {
    return {.status = Errc::try_again};
  }
}

void Ledger::note_files(AddressRange memory, std::span<const os::SharedFile> files) {
  files_.note(memory, files);
}

std::optional<std::uint64_t> Ledger::open(std::uint64_t writer, bool exclusive, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto ticket = add_ticket(writer, now);
  if (ticket == open_.end()) return std::nullopt;
  unstamped_.insert(unstamped_.end(), ticket->first);
  if (!exclusive) return ticket->first;
  exclusive_ = ticket->first;
  // They would go on overtaking it.
  for (auto next = open_.begin(); next != ticket;) {
    const auto other = next++;
    if (other->second.stamp != 0 && other->second.writer != writer) close(other, next);
  }
  return exclusive_;
}

std::optional<std::uint64_t> Ledger::open_standing(std::uint64_t writer, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto ticket = add_ticket(writer, now);
  if (ticket == open_.end()) return std::nullopt;
  return ticket->second.stamp = ticket->first;
}

bool Ledger::is_held_back(std::uint64_t writer, Instant now) const {
  const auto holder = open_.find(exclusive_);
  return holder != open_.end() && holder->second.writer != writer &&
         now - holder->second.used_at < kStalledAfter;
}

Ledger::OpenTickets::iterator Ledger::add_ticket(std::uint64_t writer, Instant now) {
  if (is_held_back(writer, now)) return open_.end();
  close_lapsed(writer, now);
  const auto ticket = open_.emplace_hint(open_.end(), take_number(writer), Open{writer, now});
  newest_given_ = ticket->first;
  forget_unless_contested();
  return ticket;
}

std::uint64_t Ledger::take_number(std::uint64_t writer) {
  const bool begins_run = writer != newest_.writer;
  if (begins_run && !young_ && !(open_.empty() && copies_.empty())) begin_generation();
  std::uint64_t number = newest_.ticket + 1;
  if (static_cast<std::uint32_t>(number) == 0) ++number;
  recent_[number % kRecent] = newest_ = {number, writer};
  if (begins_run) run_start_ = number;
  return number;
}

std::uint64_t Ledger::stamp_of(Open& standing) {
  if (standing.stamp < newest_given_) standing.stamp = take_number(standing.writer);
  return standing.stamp;
}

/// And makes room for one more.
void Ledger::close_lapsed(std::uint64_t writer, Instant now) {
  const auto has_lapsed = [&](std::uint64_t number, const Open& ticket) {
    if (ticket.stamp != 0) return now - ticket.used_at >= kStandingLapsesAfter;
    return (number < run_start_ || ticket.writer != writer) && now - ticket.used_at >= kLapsesAfter;
  };
  while (!open_.empty() &&
         (open_.size() >= kMaxTickets || std::apply(has_lapsed, *open_.begin()))) {
    close(open_.begin(), std::next(open_.begin()));
  }
}

void Ledger::close(std::uint64_t ticket) {
  const std::lock_guard lock(mutex_);
  close(open_.lower_bound(ticket), open_.upper_bound(ticket));
  forget_unless_contested();
}

bool Ledger::knows(std::uint32_t low_bits) const {
  const std::uint64_t newest = newest_given_;
  const std::uint32_t age = static_cast<std::uint32_t>(newest) - low_bits;
  if (newest <= began_after_ || age >= newest - began_after_) return false;
  if (age < kRememberedNumbers) return true;
  const std::lock_guard lock(mutex_);
  return open_.contains(newest - age);
}

void Ledger::note_holder(std::uint64_t ticket, std::uint64_t process) {
  const std::lock_guard lock(mutex_);
  try {
    holders_.note(ticket - began_after_, process);
  } catch (const std::bad_alloc&) {  // Nobody is told of it, so nobody would close it.
    close(open_.lower_bound(ticket), open_.upper_bound(ticket));
    throw;
  }
}

bool Ledger::is_held_by(std::uint32_t low_bits, std::uint64_t process) {
  if (!knows(low_bits)) return false;
  const std::lock_guard lock(mutex_);
  const std::uint32_t age = static_cast<std::uint32_t>(newest_given_) - low_bits;
  return holders_.admit(newest_given_ - age - began_after_, process);
}

void Ledger::forget_holder(std::uint64_t process) {
  const std::lock_guard lock(mutex_);
  holders_.note_wrong_key(process);
}

void Ledger::begin(Copy& copy, std::uint32_t low_bits, Instant now) {
  const std::lock_guard lock(mutex_);
  const std::uint32_t age = static_cast<std::uint32_t>(newest_.ticket) - low_bits;
  const auto found = open_.find(newest_.ticket - age);
  if (found == open_.end()) return;
  auto& [number, ticket] = *found;
  ticket.used_at = now;
  copy.ticket_ = number;
  copy.is_standing_ = ticket.stamp != 0;
  copy.author_ = {copy.is_standing_ ? stamp_of(ticket) : number, ticket.writer};
  enlist(copy);
}

bool Ledger::begin_own(Copy& copy, Instant now) {
  const std::lock_guard lock(mutex_);
  if (is_held_back(kOwner, now)) return true;  // Or steady pulls would starve that writer.
  close_lapsed(kOwner, now);
  if (open_.empty() && copies_.empty()) {
    forget_unless_contested();
    return false;
  }
  copy.ticket_ = newest_.writer == kOwner ? newest_.ticket : take_number(kOwner);
  copy.author_ = {copy.ticket_, kOwner};
  enlist(copy);
  return true;
}

void Ledger::enlist(Copy& copy) {
  ++copying_[copy.ticket_];
  // A standing ticket that is not copying will record nothing below the newest one given.
  copy.oldest_live_ = std::min(copying_.begin()->first, newest_given_.load());
  if (!unstamped_.empty()) copy.oldest_live_ = std::min(copy.oldest_live_, *unstamped_.begin());
  copy.kin_from_ = newest_.ticket;
  copy.kin_ = 0;
  for (std::uint64_t age = 0; young_ && age < kRecent; ++age) {
    const std::uint64_t number = newest_.ticket - age;
    if (number < copy.oldest_live_) break;
    const Author& author = recent_[number % kRecent];
    if (author.ticket == number && author.writer == copy.author_.writer)
      copy.kin_ |= std::uint64_t{1} << age;
  }
  copy.has_chores_ =
      young_ && (young_->size >= kFewRanges || !young_->writers.contains(copy.author_.ticket));
  copy.is_open_.store(true, std::memory_order_relaxed);
  copies_.push_back(copy);
}

bool Ledger::admit(Copy& copy, AddressRange range) {
  return files_.all_places_of(range, copy.stretch_,
                              [&](auto place) { return admit_place(copy, place); });
}

void Ledger::prefetch(Copy& copy, std::span<const std::uintptr_t> starts) {
  const std::lock_guard lock(copy.mutex_);
  if (copy.is_stopped_ || !copy.is_open_ || !young_) return;
  // Where that is the wrong stretch, only time is lost.
  const std::uintptr_t shift = copy.stretch_.shift;
  for (const std::uintptr_t start : starts) young_->ranges.prefetch_granule(start + shift);
  for (const std::uintptr_t start : starts) young_->ranges.prefetch_entries(start + shift);
}

bool Ledger::admit_place(Copy& copy, AddressRange range) {
  // These bytes may be of a write that has begun since the copy did.
  const bool is_stale = has_stale_stamp(copy);
  // Nobody can have overtaken what this copy still holds.
  if (!is_stale && !copy.ranges_.empty() && copy.ranges_.back() == range) return true;
  if (range.begin == range.end) return copy.is_open_;
  if (!is_stale && !copy.has_chores_ && admit_if_uncontested(copy, range)) return true;

  const std::lock_guard lock(mutex_);
  if (young_) {
    young_->size += std::exchange(copy.uncounted_, 0);
    age();
  }
  if (!copy.is_open_) return false;
  if (is_stale) copy.author_.ticket = stamp_of(open_.at(copy.ticket_));
  if (young_) {
    if (!young_->ranges.can_hold(copy.author_.ticket)) return false;
    young_->introduce(copy.author_);
  }
  copy.has_chores_ = copy.is_stopped_ = false;
  if (admit_if_uncontested(copy, range)) return true;

  stop_copies();
  if (is_barred(*young_, copy, range) || (old_ && is_barred(*old_, copy, range))) return false;
  std::ignore = young_->ranges.record_unless(range, copy.author_.ticket, never, young_->size);
  copy.ranges_.push_back(range);
  return true;
}

/// False says only that a closer look is needed.
bool Ledger::admit_if_uncontested(Copy& copy, AddressRange range) {
  const std::lock_guard lock(copy.mutex_);
  if (copy.is_stopped_ || !copy.is_open_ || copy.uncounted_ >= kFewRanges) return false;
  const std::uint64_t own = copy.author_.ticket;
  const auto is_newer = [&](std::uint64_t other) { return other > copy.ticket_ && other != own; };
  const auto may_matter = [&](std::uint64_t other) {
    return other >= copy.oldest_live_ && !copy.is_writers_own(other);
  };
  if (old_ && old_->newest_ticket > copy.ticket_ && old_->ranges.any_ticket_in(range, is_newer))
    return false;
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
  if (const auto count = copying_.find(copy.ticket_); --count->second == 0) copying_.erase(count);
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
bool Ledger::is_barred(Generation& generation, const Copy& own, AddressRange range) {
  return generation.ranges.any_ticket_in(range, [&](std::uint64_t ticket) {
    const std::uint64_t writer = generation.writers.at(ticket);
    if (writer == own.author_.writer) return false;
    if (ticket > own.ticket_) return true;
    return std::any_of(copies_.begin(), copies_.end(), [&](const Copy& copy) {
      return copy.author_.writer == writer &&
             std::ranges::any_of(copy.ranges_,
                                 [&](AddressRange each) { return each.overlaps(range); });
    });
  });
}

void Ledger::close(OpenTickets::iterator first, OpenTickets::iterator last) {
  if (first == last) return;
  const std::uint64_t newest = std::prev(last)->first;
  for (Copy& copy : copies_) {
    if (first->first <= copy.ticket_ && copy.ticket_ <= newest) copy.is_open_ = false;
  }
  unstamped_.erase(unstamped_.lower_bound(first->first), unstamped_.upper_bound(newest));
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
