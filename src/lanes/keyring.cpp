#include "lanes/keyring.hpp"

#include <algorithm>

#include "values/check.hpp"

namespace stile::lanes {

bool Keyring::replace(std::span<const ClusterKey> keys) {
  STILE_CHECK(keys.size() <= numbers_.size());
  const std::lock_guard lock(mutex_);
  Entries entries;
  for (const ClusterKey& key : keys) {
    const auto is_it = [&](const Entry& entry) { return entry.key.bytes == key.bytes; };
    if (std::ranges::any_of(entries, is_it)) continue;
    if (const auto known = std::ranges::find_if(entries_, is_it); known != entries_.end()) {
      entries.push_back(*known);
    } else {
      while (!has_withdrawn(KeyNumber{++last_number_})) continue;
      entries.push_back({key, KeyNumber{last_number_}});
    }
  }
  entries_ = std::move(entries);

  bool withdrew = false;
  for (std::atomic<KeyNumber>& number : numbers_) {
    if (std::ranges::count(entries_, number.load(), &Entry::number) == 0)
      withdrew |= number.exchange(KeyNumber::none) != KeyNumber::none;
  }
  for (const Entry& entry : entries_) {
    if (has_withdrawn(entry.number))
      *std::find(numbers_.begin(), numbers_.end(), KeyNumber::none) = entry.number;
  }
  return withdrew;
}

Keyring::Entries Keyring::entries() const {
  const std::lock_guard lock(mutex_);
  return entries_;
}

void Keyring::copy_to(Entries& entries) const {
  const std::lock_guard lock(mutex_);
  entries.assign(entries_.begin(), entries_.end());
}

bool Keyring::has_withdrawn(KeyNumber number) const {
  return number != KeyNumber::none &&
         std::find(numbers_.begin(), numbers_.end(), number) == numbers_.end();
}

}  // namespace stile::lanes
