#include "key_owners.hpp"

#include <algorithm>
#include <utility>

#include "peer.hpp"

namespace stile::fabric {
namespace {

/// Those below it, such as kNodeClock's, are the same at every node.
constexpr RegionKey kFirstRandomKey{16};

void for_each_key(const Operation& operation, const auto& visit) {
  RegionKey last{};
  for (const Part& part : operation.parts) {
    const RegionKey key = part.remote.key;
    if (key >= kFirstRandomKey && std::exchange(last, key) != key) visit(key);
  }
}

bool may_miss(const Peer* peer, std::uint64_t owner) {
  return peer == nullptr || peer->process() != owner || peer->is_following();
}

}  // namespace

void KeyOwners::prepare(const Peer& peer, const Operation& operation) {
  if (recent_ >= kRemembered) trim();
  for_each_key(operation, [&](RegionKey key) {
    Entry& entry = entries_[key];
    recent_ += std::exchange(entry.is_recent, true) ? 0 : 1;
    if (std::ranges::find(entry.users, &peer, &User::peer) == entry.users.end())
      entry.users.push_back({&peer});
    if (entry.users.size() > 1 || (entry.owner != 0 && may_miss(&peer, entry.owner)))
      disputed_.insert(key);
  });
}

void KeyOwners::begin(const Peer& peer, const Operation& operation) noexcept {
  for_each_key(operation, [&](RegionKey key) {
    ++std::ranges::find(entries_.find(key)->second.users, &peer, &User::peer)->outstanding;
  });
}

void KeyOwners::end(const Peer& peer, const Operation& operation) noexcept {
  for_each_key(operation, [&](RegionKey key) {
    Entry& entry = entries_.find(key)->second;
    const auto user = std::ranges::find(entry.users, &peer, &User::peer);
    --user->outstanding;
    if (operation.outcome.front().error) {
      user->has_failed = true;
    } else {
      entry.owner = peer.process();
    }
    if (user->is_idle()) entry.users.erase(user);
  });
}

bool KeyOwners::is_disputed(const Entry& entry) {
  if (entry.owner == 0) return entry.users.size() > 1;
  return std::ranges::any_of(entry.users, [&](const User& user) {
    return !user.is_idle() && may_miss(user.peer, entry.owner);
  });
}

bool KeyOwners::has_stray_work(const Peer& peer) noexcept {
  std::erase_if(disputed_, [this](RegionKey key) {
    const auto found = entries_.find(key);
    return found == entries_.end() || !is_disputed(found->second);
  });
  const auto is_this = [&](const User& user) { return !user.is_idle() && user.peer == &peer; };
  const auto is_other = [&](const User& user) { return !user.is_idle() && user.peer != &peer; };
  return std::ranges::any_of(disputed_, [&](RegionKey key) {
    const Entry& entry = entries_.find(key)->second;
    const bool is_its_key = entry.owner != 0 ? entry.owner == peer.process()
                                             : std::ranges::any_of(entry.users, is_this);
    return is_its_key && std::ranges::any_of(entry.users, is_other);
  });
}

void KeyOwners::remove(const Peer& peer) noexcept {
  for (auto& [key, entry] : entries_) {
    for (User& user : entry.users) {
      if (user.peer == &peer) user.peer = nullptr;
    }
  }
}

void KeyOwners::clear_failures(const Peer* peer) noexcept {
  for (auto& [key, entry] : entries_) {
    std::erase_if(entry.users, [peer](const User& user) { return user.peer == peer; });
  }
}

void KeyOwners::trim() {
  for (auto at = entries_.begin(); at != entries_.end();) {
    Entry& entry = at->second;
    const bool stays =
        std::exchange(entry.is_recent, false) || !std::ranges::all_of(entry.users, &User::is_idle);
    at = stays ? std::next(at) : entries_.erase(at);
  }
  recent_ = 0;
}

}  // namespace stile::fabric
