#include "node/address_book.hpp"

#include <new>
#include <utility>

namespace stile::node {

void AddressBook::note(const SocketAddress& dialled, const Address& told) noexcept try {
  Page forgotten;  // Freed outside the lock.
  const std::lock_guard lock(mutex_);
  if (newer_.size() == kSockets) forgotten = std::exchange(older_, std::exchange(newer_, {}));
  newer_.insert_or_assign(dialled, told);
} catch (const std::bad_alloc&) {
  return;
}

std::optional<Address> AddressBook::find(const SocketAddress& socket) const {
  const std::lock_guard lock(mutex_);
  for (const Page* page : {&newer_, &older_}) {
    if (const auto found = page->find(socket); found != page->end()) return found->second;
  }
  return std::nullopt;
}

}  // namespace stile::node
