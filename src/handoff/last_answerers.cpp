#include "handoff/last_answerers.hpp"

#include <new>

namespace stile::handoff {
namespace {

std::string key_of(const Address& address) {
  return Address{address.lanes}.to_string();
}

}  // namespace

bool LastAnswerers::note(const Address& address, std::uint64_t process) noexcept try {
  std::list<const std::string*> newest(1);
  const auto [entry, is_new] = entries_.try_emplace(key_of(address));
  if (!is_new) by_age_.erase(entry->second.age);
  newest.front() = &entry->first;
  entry->second = {process, newest.begin()};
  by_age_.splice(by_age_.end(), newest);
  if (by_age_.size() > kMost) {
    entries_.erase(entries_.find(*by_age_.front()));
    by_age_.pop_front();
  }
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

bool LastAnswerers::note_if_unknown(const Address& address, std::uint64_t process) noexcept try {
  return process == 0 || at(address) != 0 || note(address, process);
} catch (const std::bad_alloc&) {
  return false;
}

void LastAnswerers::forget(const Address& address, std::uint64_t process) noexcept try {
  if (entries_.empty()) return;
  const auto entry = entries_.find(key_of(address));
  if (entry == entries_.end() || entry->second.process != process) return;
  by_age_.erase(entry->second.age);
  entries_.erase(entry);
} catch (const std::bad_alloc&) {
  // The sender may hear of a restart twice.
}

std::uint64_t LastAnswerers::at(const Address& address) const {
  if (entries_.empty()) return 0;
  const auto entry = entries_.find(key_of(address));
  return entry != entries_.end() ? entry->second.process : 0;
}

}  // namespace stile::handoff
