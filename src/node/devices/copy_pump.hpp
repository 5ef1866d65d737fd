// One device's copier, as a task of the node: it shares out the buffers, tells each copy's owner of
// its end, and keeps the time by which a hung device is found. It never calls the driver.
#pragma once

#include <algorithm>
#include <atomic>
#include <list>
#include <memory>
#include <unordered_map>

#include "memory/copier.hpp"
#include "node/devices/copy_client.hpp"
#include "node/mutex.hpp"
#include "node/threads/task.hpp"
#include "protocol/target_memory.hpp"

namespace stile::node {

/// Any thread may use it, with a client's lock held.
class CopyPump final : public Task, public protocol::Device {
 public:
  static constexpr std::size_t kBuffers = 64;
  /// What a lane takes from its endpoint's queue at once.
  static constexpr std::size_t kBufferBytes = 1 << 20;

  CopyPump(const memory::Driver& driver, int ordinal) : driver_(driver), ordinal_(ordinal) {}

  [[nodiscard]] Status start();
  /// Before the node's threads stop.
  void mute();
  /// After that. It waits for the copies that the device has, and lets go of their clients.
  void stop();

  [[nodiscard]] int ordinal() const { return ordinal_; }
  [[nodiscard]] std::uint8_t number() const override {
    return static_cast<std::uint8_t>(std::min(ordinal_ + 1, UINT8_MAX));
  }
  /// device_failed while the device may still be at work on copies that any node has given up.
  [[nodiscard]] Status is_quiet() const;
  [[nodiscard]] Status health() const;

  /// After try_again, the client is told when to ask again.
  [[nodiscard]] Result<memory::PinnedBuffer> take_buffer(CopyClient& client);
  /// The id must differ from that of every other copy under way.
  [[nodiscard]] Status submit(CopyClient& client, memory::Copy&& copy);

  /// Leave to keep a buffer while waiting for a peer. A quarter of them are never kept so, or dead
  /// peers would hold up the living.
  [[nodiscard]] bool begin_long_loan();
  void end_long_loan() { --long_loans_; }

  Next run(std::uint32_t events) override;

 private:
  struct Delivery {
    std::shared_ptr<CopyClient> client;
    memory::EndedCopy ended{};
  };
  using Deliveries = std::list<Delivery>;
  using Clients = std::list<std::shared_ptr<CopyClient>>;

  [[nodiscard]] Status replace_copier();
  void recover();
  void deliver();

  const memory::Driver& driver_;
  const int ordinal_;
  std::atomic<std::size_t> long_loans_{0};

  Mutex wake_mutex_;  // The copier calls with its own locks held.
  bool muted_ = false;

  mutable Mutex mutex_;
  std::unique_ptr<memory::Copier> copier_;   // Null once it has stopped.
  std::unique_ptr<memory::Copier> retired_;  // Its thread may still be giving things back.
  Instant started_at_;
  // Each has one entry, made when the copy was submitted, so that its end takes no memory.
  std::unordered_map<memory::CopyId, Deliveries> under_way_;
  Clients waiting_;       // For a buffer, the longest first.
  bool ticking_ = false;  // The task has a timer.
  bool used_ = false;     // Since its last run.

  // The task's own. What stays here is for a client that was held up.
  Deliveries ended_;
  Clients called_;
};

}  // namespace stile::node
