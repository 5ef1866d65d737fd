// The same-host mover, for GPUs' memory too (docs/internals/device-movers.md).
//
// No memory of the application's is ever shared. The lender copies what it is asked for into a
// buffer of its own on that GPU, which the receiver has imported and copies from. So any allocator
// will do, memory may be freed while a peer is paused, and a dead peer leaves only that buffer,
// until the connection has closed.
#pragma once

#include <memory>

#include "movers/cuda/spares.hpp"
#include "movers/same_host.hpp"

namespace stile::movers::cuda {

class Ipc final : public Kind {
 public:
  /// As for SameHost.
  explicit Ipc(bool trusts_filters) : on_host_(trusts_filters) {}
  Ipc(const Ipc&) = delete;
  Ipc& operator=(const Ipc&) = delete;
  /// Waits a little for its buffers to be freed, and for its movers' threads, which wait for their
  /// peers.
  ~Ipc() override;

  [[nodiscard]] Number number() const override { return Number::cuda_ipc; }
  [[nodiscard]] bool reaches(unsigned lane, bool may_share_host) const override {
    return on_host_.reaches(lane, may_share_host);
  }
  [[nodiscard]] bool reaches_devices() const override { return true; }
  [[nodiscard]] bool suits(const Place& place) const override {
    return place.device != 0 || on_host_.suits(place);
  }
  [[nodiscard]] std::unique_ptr<Mover> make(const Setting& setting) const override;

 private:
  SameHost on_host_;
  const std::shared_ptr<Spares> spares_ =
      std::make_shared<Spares>();  // Each mover and thread has it.
};

}  // namespace stile::movers::cuda
