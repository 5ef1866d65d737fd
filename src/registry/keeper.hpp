// The thread behind a NameClaim.
#pragma once

#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "registry/tenure.hpp"
#include "stile/registry.hpp"

namespace stile::registry {

class Keeper {
 public:
  /// The tenure has begun.
  Keeper(Tenure tenure, NameClaim::OnChange on_change);
  ~Keeper();

  [[nodiscard]] Status status() const;
  void watch_renewals(NameClaim::OnRenewal on_renewal);
  void watch_requests(NameClaim::OnRequest on_request);
  void stop();

 private:
  void run();
  void tell(std::chrono::nanoseconds safe_until);

  Tenure tenure_;  // The thread's alone.
  const NameClaim::OnChange on_change_;
  mutable std::mutex mutex_;
  Status status_;
  std::chrono::nanoseconds safe_until_ = tenure_.safe_until();
  NameClaim::OnRenewal on_renewal_;
  NameClaim::OnRequest on_request_;
  std::stop_source stop_;
  const std::stop_token node_stopping_;
  const std::stop_callback<std::function<void()>> if_the_node_stops_;
  std::once_flag stopped_;
  std::thread thread_;
};

}  // namespace stile::registry
