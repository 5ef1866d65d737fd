// Which numbered notifications have been delivered, so that a repeat is not delivered again.
#pragma once

#include <bitset>
#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "node/mutex.hpp"
#include "stile/notifications.hpp"

namespace stile::node {

/// A reset clears what a session knows of its calls, so this is the node's. Its memory is bounded.
/// Of what it has forgotten it says so, and never guesses.
class NotificationLedger {
 public:
  static constexpr std::size_t kMostStreams = 1 << 14;

  /// Calls `deliver`, which gives ok or try_again, unless that has succeeded for this number. Gives
  /// the status for the sender. If anything throws, the notification has not been delivered.
  template <typename Deliver>
  [[nodiscard]] Errc once(std::uint64_t sender, const NotificationNumber& number,
                          const Deliver& deliver) {
    const std::lock_guard lock(mutex_);
    Stream& stream = find(sender, number);
    if (stream.has(number.serial)) return Errc::ok;
    if (number.repeat != 0 && !stream.remembers(number.serial)) return Errc::not_found;
    if (number.repeat == NotificationNumber::kOnlyAsks) return Errc::try_again;
    const Errc status = deliver();
    if (status == Errc::ok) stream.add(number.serial);
    return status;
  }

 private:
  static constexpr std::size_t kGroups = 1 << 14;

  using Name = std::pair<std::uint64_t, std::uint64_t>;  // The sender, and its stream.

  struct Stream {
    Name name;
    std::uint64_t forgotten = 0;  ///< Serials up to this may be in a record that was evicted.
    std::uint64_t highest = 0;
    std::bitset<NotificationNumber::kRemembered> delivered{};  ///< Back from the highest.

    [[nodiscard]] bool has(std::uint64_t serial) const;
    [[nodiscard]] bool remembers(std::uint64_t serial) const;
    void add(std::uint64_t serial);
  };

  [[nodiscard]] Stream& find(std::uint64_t sender, const NotificationNumber& number);

  Mutex mutex_;
  std::list<Stream> streams_;  // The one that was used last is last.
  std::map<Name, std::list<Stream>::iterator> by_name_;
  // A stream's number is its sender's wall clock, which may be wrong. So senders are kept apart, in
  // groups by their incarnations. Empty until the ledger is full.
  std::vector<std::uint64_t> highest_evicted_;
};

}  // namespace stile::node
