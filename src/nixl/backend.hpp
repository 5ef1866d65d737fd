// What NIXL asks of a backend: peers by name, memory by address, transfers and messages.
// The plugin in bindings/nixl uses this as it is, and Agent adds what NIXL itself would do.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "nixl/dead_peers.hpp"
#include "nixl/messages.hpp"
#include "nixl/messenger.hpp"
#include "nixl/metadata.hpp"
#include "nixl/plan.hpp"
#include "nixl/sequencer.hpp"
#include "os/memory_map.hpp"
#include "stile/device.hpp"
#include "stile/node.hpp"
#include "stile/tickets.hpp"
#include "stile/transfers.hpp"

namespace stile::nixl {

/// One start of a plan.
struct Posting {
  Transfer transfer;
  std::shared_ptr<Messenger::Receipt> receipt{};  ///< Of a message too long for the transfer.
  /// Whether the caller has seen its outcome, or has given it up. Otherwise a failure is logged.
  std::shared_ptr<std::atomic<bool>> heard{};

  /// Nothing, while it is running.
  [[nodiscard]] std::optional<Status> outcome() const;
  void cancel() const;
};

/// For how long a peer may be silent: STILE_NIXL_DEADLINE_S, or ten seconds. Engines take one
/// failed transfer for a dead peer, so it is longer than a transfer's usual two.
[[nodiscard]] Result<std::chrono::nanoseconds> deadline_from_environment();

/// Any thread may use it. Of its node's notifications it takes only those of agents.
class Backend {
 public:
  /// `node` must last until close().
  [[nodiscard]] static Result<std::shared_ptr<Backend>> start(Node& node, std::string name);
  /// Throws if the node serves tickets already, or no thread can be started.
  Backend(Node& node, std::string name, std::chrono::nanoseconds deadline);
  ~Backend() { close(); }

  [[nodiscard]] Node& node() const { return node_; }
  [[nodiscard]] const std::shared_ptr<const Peer>& self() const { return self_; }
  [[nodiscard]] std::chrono::nanoseconds deadline() const { return deadline_; }
  /// It rings after each post has ended.
  [[nodiscard]] const std::shared_ptr<Doorbell>& doorbell() const { return doorbell_; }
  [[nodiscard]] const std::shared_ptr<DeadPeers>& dead_peers() const { return dead_peers_; }
  /// With no registrations.
  [[nodiscard]] Result<Metadata> metadata() const;

  [[nodiscard]] Result<Registration> register_memory(std::uint64_t address,
                                                     std::uint64_t size_bytes);
  [[nodiscard]] std::vector<FileWindow> windows_in(ByteRange memory) const;
  /// Cancels the transfers that use the memory, and waits for them. On return neither they nor any
  /// peer touches it, unless it gives device_failed.
  [[nodiscard]] Status deregister_memory(RegionKey key);

  /// A name that another process has, until that is removed, gives access_denied.
  [[nodiscard]] Result<std::shared_ptr<const Peer>> add_peer(const Metadata& metadata);
  /// Its own name will do too.
  [[nodiscard]] Result<std::shared_ptr<const Peer>> find_peer(std::string_view name) const;
  /// What is running goes on, and plans for it can no longer be started.
  bool remove_peer(std::string_view name);

  /// Nothing that was posted earlier lands over it. A read from a dead peer gives peer_failed.
  [[nodiscard]] Result<Posting> post(const std::shared_ptr<const Plan>& plan,
                                     std::optional<std::string_view> message);
  /// As Messenger::send().
  [[nodiscard]] Status send(std::string_view peer, std::string_view message);
  [[nodiscard]] bool has_messages() const { return notifications_.size() > 0; }
  /// As Notifications::descriptor(). It may be readable for the start of a long message.
  [[nodiscard]] Result<int> descriptor() const { return notifications_.descriptor(); }
  /// Appends what has arrived.
  void receive(Messages& messages);

  /// For the end of the process. Waits for what is running, and logs what has not succeeded. A
  /// silent peer gets the deadline, unless that is interrupted.
  void flush(const IsInterrupted& is_interrupted = {});
  /// For a process that may go on. It waits until nothing has moved for two seconds, gives no
  /// message up, and logs nothing.
  void wait(const IsInterrupted& is_interrupted = {});
  /// After wait(): whether work is left for a peer that has yet to be given the deadline.
  [[nodiscard]] bool awaits_a_peer();
  /// For such a process. Logs what has failed unheard, and what its end would cut off.
  void log_unfinished();
  /// Cancels its transfers, deregisters all memory, and waits for messages as flush() does.
  /// It can fail only as Region::revoke() does.
  Status close(const IsInterrupted& is_interrupted = {});
  /// The error of any message that was lost, and of which send() has not told. It forgets them.
  [[nodiscard]] Status take_losses() { return messenger_.take_losses(); }

 private:
  struct Running : Posting {
    std::shared_ptr<const Plan> plan;
  };

  [[nodiscard]] Result<Posting> start_transfer(const std::shared_ptr<const Plan>& plan,
                                               const std::optional<std::string>& notification,
                                               const std::shared_ptr<Messenger::Receipt>& receipt);
  [[nodiscard]] std::vector<Running> running() const;
  void wait_for_transfers(bool is_last, const IsInterrupted& is_interrupted) const;

  Node& node_;
  const std::chrono::nanoseconds deadline_;
  const std::shared_ptr<const Peer> self_;
  const std::uint64_t host_ = this_host();
  std::optional<Tickets> tickets_;  // Until it is closed.
  const std::shared_ptr<Doorbell> doorbell_ = std::make_shared<Doorbell>();
  Transfers transfers_;
  Sequencer sequencer_;
  Messenger messenger_;
  const std::shared_ptr<DeadPeers> dead_peers_;

  std::mutex receiving_;
  const Notifications notifications_;
  MessageReader reader_;

  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Peer>, std::less<>> peers_;
  std::unordered_map<RegionKey, Region> regions_;
  std::optional<os::MemoryMap> memory_map_{std::in_place};  // Until it is closed.
  std::unordered_map<RegionKey, DeviceWatch> watches_;  // Until that memory is known to be free.
  std::vector<Running> running_;                        // And some that are done.
  std::size_t prune_at_ = 0;
  bool closed_ = false;
};

}  // namespace stile::nixl
