#include "node/regions/region_table.hpp"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "node/devices/copy_pump.hpp"
#include "node/devices/landing_copies.hpp"
#include "node/grants/granted_ranges.hpp"
#include "node/regions/ring.hpp"
#include "node/tickets/ticketed_view.hpp"
#include "os/boot_time.hpp"

namespace stile::node {
namespace {

/// The low half of a drawn key may have a ticket in it, so no two regions share the high half.
std::uint64_t stem_of(RegionKey key) {
  const std::uint64_t bits = protocol::raw(key);
  return bits < RegionTable::kReservedKeys ? bits : bits | UINT32_MAX;
}

std::uint32_t ticket_in(RegionKey key, const Registration& region) {
  return static_cast<std::uint32_t>(protocol::raw(key) ^ protocol::raw(region.key));
}

protocol::RegionView* pin_as(RegionKey key, const std::shared_ptr<Registration>& region) {
  if (key != region->key) return TicketedView::pin(region, key);
  return region->pin() ? region.get() : nullptr;
}

}  // namespace

Registration& registration_of(protocol::RegionView& view) {
  if (view.gate == nullptr) return static_cast<Registration&>(view);
  return static_cast<GatedView&>(view).region();
}

bool Registration::is_ticketed_as(RegionKey other) const {
  return ledger_ && stem_of(other) == stem_of(key) && ledger_->knows(ticket_in(other, *this));
}

Status Registration::is_quiet() const {
  if (table_->recalls().is_in_doubt(*this))
    return fail(Errc::device_failed,
                "a card that was given this memory has hung, and may use it yet");
  return pump_ ? pump_->is_quiet() : Status();
}

void Registration::withdraw_exposure() {
  const std::lock_guard lock(exposure_mutex_);
  exposure_ = {};
}

void Registration::announce_revocation() {
  if (pins_.revoke()) ring_unless_missing(doorbell_);
}

void Registration::unpin(bool signalled) {
  if (signalled) ring_unless_missing(doorbell_);
  pins_.unpin();
}

RegionKey RegionTable::draw_key(IssuedKeys::Entry& entry) {
  RegionKey key{};
  while (protocol::raw(key) < kReservedKeys) randombytes_buf(&key, sizeof key);
  issued_keys_.add(KeyDigest::of(key, owner_), entry);
  return key;
}

void RegionTable::add(Registration& region) {
  for (;;) {
    region.key = draw_key(region.among_issued_);
    const std::lock_guard lock(mutex_);
    if (!regions_.emplace(stem_of(region.key), &region).second) continue;
    ++size_;
    if (region.listens_) enlist(region);
    return;
  }
}

void RegionTable::replace(Registration& region) {
  const std::lock_guard lock(mutex_);
  regions_[stem_of(region.key)] = &region;
}

void RegionTable::require_tickets(Registration& region, std::shared_ptr<Ledger> ledger) {
  const std::lock_guard lock(mutex_);
  marks_.reserve(kRememberedRevocations);
  ledger_ = ledger;
  region.rights = Rights::read;
  region.ledger_ = std::move(ledger);
}

void RegionTable::leave_a_mark(std::uint64_t stem) {
  regions_.at(stem) = nullptr;
  const std::size_t at = marked_++ % kRememberedRevocations;
  if (at == marks_.size()) return marks_.push_back(stem);
  const auto oldest = regions_.find(std::exchange(marks_[at], stem));
  if (oldest != regions_.end() && oldest->second == nullptr) regions_.erase(oldest);
}

void RegionTable::revoke(Registration& region) {
  std::unique_lock lock(mutex_);
  const auto found = regions_.find(stem_of(region.key));
  if (found != regions_.end() && found->second == &region) {
    const bool was_drawn = protocol::raw(region.key) >= kReservedKeys;
    if (was_drawn) --size_;
    if (was_drawn && !ledger_.expired()) {
      leave_a_mark(found->first);
    } else {
      regions_.erase(found);
    }
  }
  if (region.among_listeners_.is_linked()) listeners_.erase(listeners_.iterator_to(region));
  // The doorbell may be in a slow page. The pin keeps another revocation from returning meanwhile.
  const bool first = region.pin();
  region.pins_.revoke();
  lock.unlock();
  if (first) region.unpin(true);
  region.pins_.await_unpinned([&] { recalls_.recall(region); });
  region.withdraw_exposure();
}

// The lock keeps the regions from being destroyed meanwhile. The I/O threads have ended, and a
// sleeper gives up its pin without it.
void RegionTable::clear() {
  const std::lock_guard lock(mutex_);
  std::erase_if(regions_, [](const auto& each) { return each.second == nullptr; });
  for (const auto& [key, region] : regions_) region->announce_revocation();
  for (const auto& each : regions_) {
    each.second->pins_.await_unpinned([&] { recalls_.recall(*each.second); });
    each.second->withdraw_exposure();
  }
  regions_.clear();
  listeners_.clear();
  size_ = 0;
}

RegionTable::Place::type RegionTable::Place::operator()(const Registration& region) const {
  return {std::bit_width(region.memory.size()),
          reinterpret_cast<std::uintptr_t>(region.memory.data())};
}

void RegionTable::enlist(Registration& region) {
  listeners_.insert(region);
  ++enlisted_;
}

void RegionTable::listen(Registration& region) {
  if (region.listens_) return;
  const std::lock_guard lock(mutex_);
  if (region.listens_ || region.is_revoked()) return;
  enlist(region);
  region.listens_ = true;
}

template <typename Test>
bool RegionTable::any_listener_in(Bytes memory, const Test& test) {
  const auto begin = reinterpret_cast<std::uintptr_t>(memory.data());
  for (auto at = listeners_.begin(); at != listeners_.end();) {
    const unsigned bits = Place()(*at).first;
    const std::uintptr_t reach = 2 * std::bit_floor(at->memory.size()) - 1;
    const Place::type last{bits, begin + memory.size()};
    at = listeners_.lower_bound({bits, begin - std::min(begin, reach)});
    for (; at != listeners_.end() && Place()(*at) < last; ++at) {
      if (Place()(*at).second + at->memory.size() > begin && test(*at)) return true;
    }
    at = listeners_.lower_bound({bits + 1, 0});
  }
  return false;
}

// The atomic comes before this look at `enlisted_`, and a waiter is counted there before it looks
// at the word. So one of the two sees the other.
void RegionTable::ring_others(Registration& region, const std::byte* word) {
  if (region.alone_at_ == enlisted_) return;
  std::unique_lock turn(io_turn_);
  std::unique_lock lock(mutex_);
  if (!any_listener_in(region.memory, [&](const Registration& each) { return &each != &region; })) {
    region.alone_at_ = enlisted_.load();
    return;
  }
  // A doorbell may be in a slow page, so each is rung without the lock, and with no pin but its
  // own. If its region has left the list meanwhile, our place is lost. To ring twice does no harm.
  const auto ring_and_lose_place = [&](Registration& each) {
    if (&each.doorbell_ == &region.doorbell_ || !each.pin()) return false;
    lock.unlock();
    turn.unlock();
    ring_unless_missing(each.doorbell_);
    turn.lock();
    lock.lock();
    const bool has_left = !each.among_listeners_.is_linked();
    each.unpin(false);
    return has_left;
  };
  while (any_listener_in({word, sizeof(std::uint32_t)}, ring_and_lose_place)) continue;
}

std::shared_ptr<Registration> RegionTable::find(RegionKey key, std::uint64_t sender) const {
  std::shared_ptr<Ledger> ledger;  // If it is the last, it goes once the locks are free.
  const std::lock_guard turn(io_turn_);
  const std::lock_guard lock(mutex_);
  const auto found = regions_.find(stem_of(key));
  if (found != regions_.end()) {
    Registration* const region = found->second;
    if (region == nullptr) return nullptr;
    if (region->key == key ||
        (region->ledger_ && region->ledger_->is_held_by(ticket_in(key, *region), sender))) {
      return region->shared_from_this();
    }
  }
  // Under the lock, or each of several sessions would get a guess.
  if (protocol::raw(key) >= kReservedKeys) ledger = ledger_.lock();
  if (ledger) ledger->forget_holder(sender);
  return nullptr;
}

template <typename Test>
protocol::RegionView* SessionRegions::pin_recent(RegionKey key, const Test& matches) {
  for (std::shared_ptr<Registration>& region : recent_) {
    if (!region || !matches(*region)) continue;
    if (protocol::RegionView* const view = pin_as(key, region)) return view;
    region.reset();
  }
  return nullptr;
}

protocol::RegionView* SessionRegions::pin(RegionKey key) {
  // What is about to be touched may be a slow page.
  finish_unpinning();
  const auto is_plain = [key](const Registration& region) { return region.key == key; };
  const auto is_ticketed = [key](const Registration& region) { return region.is_ticketed_as(key); };
  if (protocol::RegionView* const view = pin_recent(key, is_plain)) return view;
  if (protocol::raw(key) >= RegionTable::kReservedKeys)
    has_brought_work_.store(true, std::memory_order_relaxed);
  if (protocol::RegionView* const view = pin_grant(key)) return view;
  if (protocol::RegionView* const view = pin_recent(key, is_ticketed)) return view;
  const std::uint64_t sender = session_ != nullptr ? session_->origin_process() : 0;
  // What is found may be revoked before it is pinned, and have a successor by then.
  while (std::shared_ptr<Registration> region = table_.find(key, sender)) {
    protocol::RegionView* const view = pin_as(key, region);
    if (view == nullptr) continue;
    std::shift_right(recent_.begin(), recent_.end(), 1);
    recent_.front() = std::move(region);
    return view;
  }
  return nullptr;
}

protocol::RegionView* SessionRegions::pin_grant(RegionKey key) {
  if (!recent_grant_ || recent_grant_->key != key) recent_grant_ = table_.grants().find(key);
  return recent_grant_ && recent_grant_->pin() ? recent_grant_.get() : nullptr;
}

void SessionRegions::unpin(protocol::RegionView& region, bool signalled) {
  Registration& registration = registration_of(region);
  if (region.gate != nullptr) static_cast<GatedView&>(region).leave();
  if (signalled && signalled_ == nullptr) {
    signalled_ = &registration;
  } else {
    registration.unpin(signalled && signalled_ != &registration);
  }
}

void SessionRegions::finish_unpinning() {
  if (Registration* const due = take_signalled()) due->unpin(true);
}

void SessionRegions::changed(protocol::RegionView& region, const std::byte* word) {
  Registration& registration = registration_of(region);
  registration.table().ring_others(registration, word);
}

tl::expected<std::unique_ptr<protocol::LandingBuffer>, Errc> SessionRegions::take_buffer(
    protocol::Device& device) {
  return take_landing_buffer(device, *session_);
}

bool SessionRegions::is_in_doubt(const protocol::Device& device) const {
  return !static_cast<const CopyPump&>(device).is_quiet();
}

std::optional<std::int64_t> SessionRegions::read_clock(bool raw) {
  return (raw ? os::raw_time() : os::boot_time()).count();
}

}  // namespace stile::node
