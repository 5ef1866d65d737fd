// Which process each of an endpoint's keys belongs to, and which Peers have unfinished work with
// it.
//
// Keys are random, so one that a process accepts is no other's. Work that has it, but went by
// another process's index, is sure to fail. A fence for the key's owner need not wait to see that.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <unordered_map>
#include <vector>

#include "operation.hpp"

namespace stile::fabric {

class Peer;

/// All of it needs the domain's lock.
class KeyOwners {
 public:
  /// It knows at least so many of the latest keys, and all that have unfinished or failed work.
  static constexpr std::size_t kRemembered = 16384;

  /// Comes just before begin(), which cannot fail.
  void prepare(const Peer& peer, const Operation& operation);
  void begin(const Peer& peer, const Operation& operation) noexcept;
  void end(const Peer& peer, const Operation& operation) noexcept;

  /// Whether another Peer has unfinished or failed work with a key of this one's process. A key
  /// that is only on its way there counts: if that is rejected, the fence fails anyway.
  [[nodiscard]] bool has_stray_work(const Peer& peer) noexcept;

  /// Its failures stay, as those of no Peer.
  void remove(const Peer& peer) noexcept;
  /// With no Peer, of all that have been removed.
  void clear_failures(const Peer* peer) noexcept;

 private:
  struct User {
    const Peer* peer = nullptr;
    std::size_t outstanding = 0;
    bool has_failed = false;

    [[nodiscard]] bool is_idle() const { return outstanding == 0 && !has_failed; }
  };
  struct Entry {
    std::uint64_t owner = 0;  ///< The process that has accepted it, if any has.
    std::vector<User> users;
    bool is_recent = false;  ///< Used since the last trim().
  };

  [[nodiscard]] static bool is_disputed(const Entry& entry);
  void trim();

  std::unordered_map<RegionKey, Entry> entries_;
  std::set<RegionKey> disputed_;  // Empty while every key goes to its own process.
  std::size_t recent_ = 0;
};

}  // namespace stile::fabric
