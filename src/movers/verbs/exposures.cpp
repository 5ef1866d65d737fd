#include "movers/verbs/exposures.hpp"

#include <algorithm>
#include <bit>
#include <mutex>
#include <utility>
#include <vector>

namespace stile::movers::verbs {

Result<Exposures::Entries::iterator> Exposures::add(std::shared_ptr<const Memory> memory) {
  const std::shared_lock pinning(pinning_);
  Result<Card::Pin> pin = card_ ? card_->pin(*memory) : Card::Pin();
  if (!pin) return tl::unexpected(pin.error());
  const Bytes bytes = memory->bytes;
  Entries made;
  made.emplace(std::bit_cast<std::uintptr_t>(bytes.data()),
               Entry{std::move(memory), std::move(*pin)});
  const std::lock_guard lock(mutex_);
  longest_bytes_ = std::max(longest_bytes_, bytes.size());
  return entries_.insert(made.extract(made.begin()));
}

void Exposures::remove(Entries::iterator entry) noexcept {
  const std::shared_lock pinning(pinning_);
  Entries::node_type unpinned_after_the_lock;
  const std::lock_guard lock(mutex_);
  unpinned_after_the_lock = entries_.extract(entry);
}

Status Exposures::move_to(const std::shared_ptr<Card>& card) {
  const std::lock_guard pinning(pinning_);
  unpin_all();
  std::vector<Card::Pin> pins;
  for (const auto& [start, entry] : entries_) {
    Result<Card::Pin> pin = card->pin(*entry.memory);
    if (!pin) return tl::unexpected(pin.error());
    pins.push_back(std::move(*pin));
  }
  const std::lock_guard lock(mutex_);
  auto next = pins.begin();
  for (auto& [start, entry] : entries_) entry.pin = std::move(*next++);
  card_ = card;
  return {};
}

void Exposures::let_go_of(const Card& card) noexcept {
  const std::lock_guard pinning(pinning_);
  if (card_.get() == &card) unpin_all();
}

// Nobody looks at a pin while there is no card.
void Exposures::unpin_all() noexcept {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Card> old = std::exchange(card_, nullptr);
  lock.unlock();
  for (auto& [start, entry] : entries_) entry.pin = {};
}

std::shared_ptr<Card> Exposures::card() const {
  const std::shared_lock lock(mutex_);
  return card_;
}

template <typename Test>
bool Exposures::any_at(Bytes memory, const Test& test) const {
  const auto start = std::bit_cast<std::uintptr_t>(memory.data());
  for (auto at = entries_.upper_bound(start); at != entries_.begin();) {
    const auto& [begin, entry] = *--at;
    const std::size_t offset = start - begin;
    if (offset >= longest_bytes_) break;
    const std::size_t size_bytes = entry.memory->bytes.size();
    if (offset < size_bytes && test(entry, std::min(memory.size(), size_bytes - offset)))
      return true;
  }
  return false;
}

bool Exposures::has(Bytes memory) const {
  const std::shared_lock lock(mutex_);
  return any_at(memory, [&](const Entry&, std::size_t bytes) { return bytes == memory.size(); });
}

std::optional<std::uint32_t> Exposures::key_to_read(const Card* card, Bytes source) const {
  const std::shared_lock lock(mutex_);
  if (card_.get() != card) return std::nullopt;
  std::optional<std::uint32_t> key;
  any_at(source, [&](const Entry& entry, std::size_t bytes) {
    if (bytes == source.size() && entry.memory->readable) key = entry.pin.memory->rkey;
    return key.has_value();
  });
  return key;
}

std::optional<Exposures::Landing> Exposures::landing(const Card& card, Bytes destination) const {
  const std::shared_lock lock(mutex_);
  if (card_.get() != &card) return std::nullopt;
  std::optional<Landing> best;
  any_at(destination, [&](const Entry& entry, std::size_t bytes) {
    if (!entry.pin.is_writable || (best && best->size_bytes >= bytes)) return false;
    best = Landing{bytes, entry.pin.memory->lkey};
    if (const auto& flushing = entry.pin.for_flushes) {
      best->flush = Flush{entry.memory->device.value_or(0),
                          std::bit_cast<std::uint64_t>(entry.memory->bytes.data()), flushing->rkey};
    }
    return bytes == destination.size();
  });
  return best;
}

}  // namespace stile::movers::verbs
