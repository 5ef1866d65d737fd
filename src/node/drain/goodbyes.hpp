// A sender's last word to the peers that it has found draining. Its hang-up does not tell them that
// it has no work left, since it also hangs up when it hears nothing. And they may be unable to ask.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "stile/address.hpp"

namespace stile::node {

struct Context;

/// Any thread may use it. No other lock is taken under its own.
class Goodbyes {
 public:
  /// The address names the process.
  void owe(Address peer);
  /// It has been told that this node has no work for it, and will accept none.
  void settle(std::uint64_t process);
  /// As the node stops, which ends all its work. It waits a second at most. A peer that misses its
  /// goodbye only waits longer, as for a sender that was killed.
  void say(const std::shared_ptr<Context>& context) noexcept;

 private:
  std::mutex mutex_;
  std::vector<Address> owed_;  // The newest last.
};

}  // namespace stile::node
