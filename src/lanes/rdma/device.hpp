// An open RDMA device, and finding the one that a lane is to use.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "lanes/rdma/verbs.hpp"
#include "os/file.hpp"
#include "os/pages.hpp"
#include "stile/address.hpp"

namespace stile::lanes::rdma {

/// Which of the fabric's queues packets take. Usually only one of them is lossless.
struct ServiceClass {
  std::uint8_t traffic_class = 0;  ///< On RoCE, the IP header's DSCP and ECN bits.
  std::uint8_t level = 0;
};

/// As LaneConfig::rdma says it: "auto", "mlx5_0" or "mlx5_0:2", and then ",direct,tc=106" or so.
struct DeviceName {
  std::string device{};   ///< If empty, whichever has the lane's address for a GID.
  std::uint8_t port = 0;  ///< Zero for any.
  ServiceClass service{};
  bool is_direct = false;  ///< Payload goes by READ, and frames by TCP.

  [[nodiscard]] static Result<DeviceName> parse(std::string_view text);
};

/// Where a queue pair is on the fabric. It is looked up for each, since a flap renumbers GIDs.
struct Attachment {
  std::uint8_t port = 0;
  ibv_port_attr state{};
  ibv_gid_entry gid{};
  ServiceClass service{};
};

/// A completion queue's context.
class CompletionListener {
 public:
  /// On the device's thread.
  virtual void handle_completion() noexcept = 0;

 protected:
  ~CompletionListener() = default;
};

/// Memory that a card may read and write, for this process alone.
struct LockedPages {
  explicit LockedPages(std::size_t bytes) : pages(bytes, false) {}

  const MappedPages pages;
  Owned<ibv_mr> memory;
};

/// One of a device's entries in sysfs. If it is added again it may get the same name, but not the
/// same inode.
class Entry {
 public:
  explicit Entry(std::string path);

  /// It is not, if sysfs is not mounted.
  [[nodiscard]] bool is_known() const { return inode_.has_value(); }
  [[nodiscard]] bool has_gone() const;

 private:
  std::string path_;
  std::optional<ino_t> inode_;
};

class Device {
 public:
  /// `local` is the lane's address. `on_loss` is called once, on the device's thread, if is_lost().
  [[nodiscard]] static Result<std::shared_ptr<Device>> open(
      const DeviceName& name, const SocketAddress& local, std::function<void()> on_loss = [] {});

  explicit Device(Owned<ibv_context> context)
      : context_(std::move(context)), entry_(context_->device->dev_path) {}
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;
  ~Device();

  /// Empty if this is not, or no longer, the device that is meant.
  [[nodiscard]] std::optional<Attachment> find(const DeviceName& name,
                                               const SocketAddress& local) const;

  /// Gives try_again for a port that is down.
  [[nodiscard]] Status check_active(const Attachment& at) const;

  [[nodiscard]] std::string_view name() const { return context_->device->name; }
  /// It has been reset, or is being removed, which may wait until it has been closed. It tells of
  /// no more completions.
  [[nodiscard]] bool is_lost() const { return lost_; }
  [[nodiscard]] ibv_pd* domain() const { return domain_.get(); }
  /// How many READs one of its queue pairs may have in flight, each way. It asks the driver.
  [[nodiscard]] std::uint8_t most_reads() const;
  /// Null, with errno set, if it cannot.
  [[nodiscard]] Owned<ibv_cq> make_queue(int depth, CompletionListener& listener);
  /// Its listener is not called once this has returned. Destroying the queue may fail to see to
  /// that.
  void silence(ibv_cq& queue);

  // For one thread. Locking is most of what a connection costs, so a few lots are kept for reuse.
  [[nodiscard]] Result<std::unique_ptr<LockedPages>> lock_pages(std::size_t bytes);
  void give_back(std::unique_ptr<LockedPages> pages) noexcept;

 private:
  [[nodiscard]] ibv_context* context() const { return context_.get(); }
  [[nodiscard]] Status start(std::function<void()> on_loss);
  // On its thread. Each is false if the device is lost.
  [[nodiscard]] bool pass_on_events();
  [[nodiscard]] bool pass_on_completions();
  [[nodiscard]] bool take_async_events() const;

  Owned<ibv_context> context_;
  Owned<ibv_pd> domain_;
  Owned<ibv_comp_channel> channel_;
  std::array<std::unique_ptr<LockedPages>, 16> spares_;
  std::mutex listeners_mutex_;  // For the queues' contexts. It is held while one is called.
  std::atomic<bool> lost_{false};
  const Entry entry_;  // It goes as soon as the removal begins.
  os::File stop_signal_;
  std::thread thread_;
};

}  // namespace stile::lanes::rdma
