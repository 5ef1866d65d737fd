// The thread behind a NameClaim.
#pragma once

#include <condition_variable>
#include <mutex>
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
  void stop();

 private:
  void run();

  Tenure tenure_;  // The thread's alone.
  const NameClaim::OnChange on_change_;
  mutable std::mutex mutex_;
  std::condition_variable stop_wanted_;
  bool stopping_ = false;
  Status status_;
  std::once_flag stopped_;
  std::thread thread_;
};

}  // namespace stile::registry
