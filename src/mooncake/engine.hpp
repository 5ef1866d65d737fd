// What Mooncake's TransferEngine does: copies between this process's registered memory and a
// peer's, by raw address. docs/internals/mooncake-engine.md has the rules.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <stop_token>
#include <string>

#include "mooncake/buffers.hpp"
#include "mooncake/call.hpp"
#include "mooncake/deferred.hpp"
#include "mooncake/managed_memory.hpp"

namespace stile::mooncake {

/// A call that waits asks this about every 50 ms, holding no lock, so it may use the engine. Once
/// it has said yes it is not asked again, and the call gives `cancelled`. Empty is never.
using Interrupted = std::function<bool()>;

/// Any thread may use it. It does not survive fork(), where it must not even be destroyed.
class Engine {
 public:
  /// `buffers` are served by `node`. `timeout` is for how long a peer may be silent.
  Engine(std::shared_ptr<Node> node, Buffers buffers, std::unique_ptr<Directory> directory,
         Duration timeout, const Tuning& tuning);
  Engine(const Engine&) = delete;
  Engine& operator=(const Engine&) = delete;
  ~Engine() { close(); }

  /// Both come before any other call, in this order, since until an engine has memory no transfer
  /// can be meant for it.
  [[nodiscard]] Status claim(const std::string& name, const std::stop_token& stop = {});
  [[nodiscard]] Status outlast_predecessor(const std::stop_token& stop = {});

  [[nodiscard]] Duration timeout() const { return transport_.timeout; }

  // Memory.

  /// As Buffers::add().
  [[nodiscard]] Result<bool> register_memory(const Numbers& addresses, const Numbers& sizes_bytes,
                                             bool for_peers = true);
  /// All that are registered. Afterwards neither peers nor our own transfers use them: it waits
  /// for those, or cancels them if it is interrupted. Gives the first address at which no buffer
  /// starts, or device_failed if a hung GPU may yet write to one.
  [[nodiscard]] Result<std::optional<std::uint64_t>> unregister_memory(
      const Numbers& addresses, const Interrupted& interrupted = {});
  /// Maps zeroed memory, and registers it. It stays mapped until it is freed, even after close().
  [[nodiscard]] Result<std::uint64_t> allocate(std::size_t size_bytes);
  /// Unregisters it, if the caller has not, and then frees it. False unless allocate() gave it.
  [[nodiscard]] Result<bool> free(std::uint64_t address, const Interrupted& interrupted = {});
  /// Gives `use` registered host memory, which stays so meanwhile. It must not call the engine.
  [[nodiscard]] Status access(std::uint64_t address, std::uint64_t size_bytes,
                              const std::function<void(std::span<std::byte>)>& use);

  // Transfers. Each is begun, given its spans, and then either carried, or prepared and submitted.

  /// It keeps to the registrations that there are now, at both ends, and to the process that
  /// `name` means now.
  [[nodiscard]] Result<std::shared_ptr<Call>> begin(std::string_view name, bool is_write);
  /// However it returns, the transfer has ended, and none of it can begin to land any more.
  [[nodiscard]] Status carry(const std::shared_ptr<Call>& call,
                             const Interrupted& interrupted = {});
  /// Waits for the peer's keys for up to `prompt`, which spares most transfers another thread's
  /// help, and not at all for a peer that has been slower. With no thread to be had, it waits on.
  [[nodiscard]] Status prepare(Call& call, Duration prompt, const Interrupted& interrupted = {});
  /// It never waits, and the transfer needs no further call in order to go on. If this fails,
  /// nothing was sent. If it throws, the transfer has ended.
  [[nodiscard]] Status submit(const std::shared_ptr<Call>& call);

  /// From here on, addresses mean the process that has answered. Gives that of its oldest buffer.
  [[nodiscard]] Result<std::optional<std::uint64_t>> probe(std::string_view name,
                                                           const Interrupted& interrupted = {});

  struct Submitted {
    SharedRequest request;
    bool notifies;
    Numbers holders;  ///< Where those of our buffers start that it uses.
  };
  [[nodiscard]] std::vector<Submitted> unfinished() const;

  /// Cancels all transfers, and waits for their peers to confirm that no write can land any more.
  /// One that has been given up gets only `grace`. Any other may just be far away, or paused.
  void end_doubts(Duration grace);
  /// Cancels all transfers, unregisters all memory, and lets go of the name and the node. Whichever
  /// thread calls it, all that is done when it returns.
  void close();

 private:
  struct Name {
    std::shared_ptr<Peer> peer;
    Instant used_at;
  };

  [[nodiscard]] Status while_open(const std::stop_token& stop,
                                  const std::function<Status(const std::stop_token&)>& call);
  [[nodiscard]] Status learn_keys(Call& call, Duration prompt, const Interrupted& interrupted);
  // These three need the lock.
  [[nodiscard]] std::shared_ptr<Peer> peer_called(std::string_view name);
  [[nodiscard]] Result<Pages> admit(const Call& call);
  void cancel_pending() const;

  std::shared_ptr<Node> node_;
  const std::unique_ptr<Directory> directory_;
  std::stop_source closing_;
  std::mutex life_mutex_;  // For the name, and for closing. It comes before `mutex_`.

  mutable std::mutex mutex_;
  bool is_closed_ = false;
  ManagedMemory managed_;
  std::optional<Buffers> buffers_;  // Until it has been closed.
  std::map<std::string, Name, std::less<>> names_;
  std::vector<Submitted> submitted_;  // All that are running, and some that are done.
  std::size_t prune_at_ = 0;

  Transport transport_;
  Searches searches_;
  Deferred deferred_;
};

}  // namespace stile::mooncake
