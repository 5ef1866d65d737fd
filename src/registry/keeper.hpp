// The thread behind a NameClaim.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <stop_token>
#include <thread>

#include "registry/notices.hpp"
#include "registry/tenure.hpp"
#include "stile/registry.hpp"

namespace stile::registry {

class Keeper {
 public:
  /// The tenure has begun.
  Keeper(Tenure tenure, NameClaim::OnChange on_change);
  ~Keeper();

  [[nodiscard]] Status status() const;
  /// See Tenure for these three.
  [[nodiscard]] std::chrono::nanoseconds forgotten_at() const { return tenure_.forgotten_at(); }
  [[nodiscard]] Uptime first_uptime() const { return tenure_.first_uptime(); }
  [[nodiscard]] Status confirm(const Deadline& deadline) const { return tenure_.confirm(deadline); }
  void stop();

 private:
  void run();

  Tenure tenure_;               // Only the thread changes it.
  std::list<Notices> notices_;  // For each predecessor.
  const NameClaim::OnChange on_change_;
  mutable std::mutex mutex_;
  Status status_;
  std::stop_source stop_;
  const std::stop_token node_stopping_;
  const std::stop_callback<std::function<void()>> if_the_node_stops_;
  std::once_flag stopped_;
  std::thread thread_;
};

}  // namespace stile::registry
