// An open RDMA device, and finding the one that a lane is to use.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "lanes/rdma/verbs.hpp"
#include "stile/address.hpp"
#include "values/file.hpp"

namespace stile::lanes::rdma {

/// As LaneConfig::rdma says it: "auto", "mlx5_0" or "mlx5_0:2".
struct DeviceName {
  std::string device{};   ///< If empty, whichever has the lane's address for a GID.
  std::uint8_t port = 0;  ///< Zero for any.

  [[nodiscard]] static Result<DeviceName> parse(std::string_view text);
};

/// Where a queue pair is on the fabric. It is looked up for each, since a flap renumbers GIDs.
struct Attachment {
  std::uint8_t port = 0;
  ibv_port_attr state{};
  ibv_gid_entry gid{};
};

/// A completion queue's context.
class CompletionListener {
 public:
  /// On the device's thread. The queue cannot be destroyed meanwhile.
  virtual void handle_completion() noexcept = 0;

 protected:
  ~CompletionListener() = default;
};

class Device {
 public:
  /// `local` is the lane's address.
  [[nodiscard]] static Result<std::shared_ptr<Device>> open(const DeviceName& name,
                                                            const SocketAddress& local);

  explicit Device(Owned<ibv_context> context) : context_(std::move(context)) {}
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;
  ~Device();

  /// Empty if this is not, or no longer, the device that is meant.
  [[nodiscard]] std::optional<Attachment> find(const DeviceName& name,
                                               const SocketAddress& local) const;

  [[nodiscard]] std::string_view name() const { return context_->device->name; }
  [[nodiscard]] ibv_pd* domain() const { return domain_.get(); }
  /// Null, with errno set, if it cannot.
  [[nodiscard]] Owned<ibv_cq> make_queue(int depth, CompletionListener& listener);

 private:
  [[nodiscard]] ibv_context* context() const { return context_.get(); }
  [[nodiscard]] Status start();
  void pass_on_events() const;

  Owned<ibv_context> context_;
  Owned<ibv_pd> domain_;
  Owned<ibv_comp_channel> channel_;
  /// It publishes each queue and its listener to the thread, which gets them by way of the kernel.
  std::atomic<std::uint64_t> queues_made_{0};
  values::File stop_signal_;
  std::thread thread_;
};

}  // namespace stile::lanes::rdma
