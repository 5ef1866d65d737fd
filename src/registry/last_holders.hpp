// The claims that one client of etcd has last been refused for, in case etcd forgets them.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "os/fork.hpp"

namespace stile::registry {

/// Any thread may use it, and so may a forked child, which never finds it locked.
class LastHolders {
 public:
  /// The text of the claim's record, or none.
  [[nodiscard]] std::string of(const std::string& key) const {
    const os::ForkHeldOff hold;
    const std::lock_guard lock(mutex_);
    const auto found = records_.find(key);
    return found != records_.end() ? found->second : std::string();
  }

  void keep(const std::string& key, const std::string& record) {
    const os::ForkHeldOff hold;
    const std::lock_guard lock(mutex_);
    records_[key] = record;
  }

  void forget(const std::string& key) {
    const os::ForkHeldOff hold;
    const std::lock_guard lock(mutex_);
    records_.erase(key);
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::string, std::string> records_;
};

}  // namespace stile::registry
