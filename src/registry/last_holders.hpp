// The claims that one client of etcd has last been refused for, in case etcd forgets them.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "stile/process_local.hpp"

namespace stile::registry {

/// Any thread may use it. In a forked child it keeps nothing.
class LastHolders {
 public:
  /// The text of the claim's record, or none.
  [[nodiscard]] std::string of(const std::string& key) const {
    if (kept_.inherited()) return {};
    const std::lock_guard lock(kept_->mutex);
    const auto found = kept_->records.find(key);
    return found != kept_->records.end() ? found->second : std::string();
  }

  void keep(const std::string& key, const std::string& record) {
    if (kept_.inherited()) return;
    const std::lock_guard lock(kept_->mutex);
    kept_->records[key] = record;
  }

  void forget(const std::string& key) {
    if (kept_.inherited()) return;
    const std::lock_guard lock(kept_->mutex);
    kept_->records.erase(key);
  }

 private:
  struct Kept {
    std::mutex mutex;
    std::map<std::string, std::string> records;
  };

  const detail::ProcessLocal<Kept> kept_{std::make_shared<Kept>()};
};

}  // namespace stile::registry
