// A node that may be destroyed at any moment, while its endpoints and regions are in use.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <utility>

#include "stile/stile.hpp"
#include "support/checks.hpp"

namespace stile::test {

class Host {
 public:
  explicit Host(const Config& config)
      : node_(must(Node::start(config))), address_(node_->address()) {}

  [[nodiscard]] const Address& address() const { return address_; }

  /// Calls on the Node itself must not overlap its end. False if that has come.
  template <typename Call>
  bool with_node(const Call& call) {
    const std::shared_lock lock(mutex_);
    if (node_) call(*node_);
    return node_.has_value();
  }

  void destroy() {
    doomed_ = true;
    std::unique_lock lock(mutex_);
    const std::optional<Node> last = std::exchange(node_, std::nullopt);
    lock.unlock();
  }

  /// True from before anything can fail because of destroy().
  [[nodiscard]] bool doomed() const { return doomed_; }

 private:
  std::shared_mutex mutex_;
  std::optional<Node> node_;
  const Address address_;
  std::atomic<bool> doomed_ = false;
};

}  // namespace stile::test
