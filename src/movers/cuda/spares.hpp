// The buffers of movers that have ended. A free waits for every stream, and can deadlock the
// application's collectives. So none is made when a connection ends, which may be at any moment.
#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <utility>

#include "movers/cuda/device_work.hpp"

namespace stile::movers::cuda {

/// One node's. Any thread may use it.
class Spares {
 public:
  /// One DeviceWork, which is taken at its first use, and goes back when this is destroyed.
  class Loan {
   public:
    Loan(std::shared_ptr<Spares> spares, CopyGate::Side side)
        : spares_(std::move(spares)), side_(side) {}
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan();

    /// It calls no driver.
    [[nodiscard]] DeviceWork& work();

   private:
    const std::shared_ptr<Spares> spares_;
    const CopyGate::Side side_;
    std::list<DeviceWork> work_;
  };

  /// Frees those that it has, and from now on each that comes back. It may block.
  void close() noexcept;

 private:
  std::mutex mutex_;
  std::list<DeviceWork> idle_;
  bool is_closed_ = false;
};

}  // namespace stile::movers::cuda
