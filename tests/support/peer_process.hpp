// A node in a child process. Its memory is shared with the test, which can
// therefore watch what lands while the node is running, stopped or dead.
#pragma once

#include <sys/types.h>

#include <optional>

#include "stile/stile.hpp"
#include "support/blocks.hpp"
#include "support/peer_messages.hpp"

namespace stile::test {

/// `count` lanes with port 0, the last a fallback unless it is the only one.
/// The hosts are this caller's own, so no other test can take a port that a
/// killed node is going to need again.
[[nodiscard]] Address private_lanes(unsigned count);
[[nodiscard]] Config config_for(const Address& lanes);

class PeerProcess {
 public:
  struct Options {
    std::size_t size_bytes = 64 * kMiB;
    Address listen = private_lanes(4);
    std::optional<ClusterKey> key{};
    /// In place of `listen`: lanes as a configuration spells them, joined by commas.
    std::string lanes{};
  };

  PeerProcess() : PeerProcess(Options{}) {}
  explicit PeerProcess(const Options& options);
  PeerProcess(const PeerProcess&) = delete;
  PeerProcess& operator=(const PeerProcess&) = delete;
  ~PeerProcess();

  [[nodiscard]] const Address& address() const { return address_; }
  /// A byte of the region that covers all of memory(), with all rights.
  [[nodiscard]] RemoteAddress at(std::uint64_t offset) const { return whole_.at(offset); }

  [[nodiscard]] Bytes memory() const { return mapping_.subspan(peer::kDoorbellBytes); }
  [[nodiscard]] Bytes bytes(std::size_t offset, std::size_t size) const {
    return memory().subspan(offset, size);
  }
  [[nodiscard]] bool holds(std::size_t offset, ConstBytes expected) const {
    return same(bytes(offset, expected.size()), expected);
  }
  template <typename Word = std::uint64_t>
  [[nodiscard]] Word& word(std::size_t offset) const {
    return *reinterpret_cast<Word*>(&memory()[offset]);
  }
  [[nodiscard]] std::uint64_t counter(std::size_t offset) const {
    return read_counter(word(offset));
  }
  /// Rung by atomics on any of the peer's regions.
  [[nodiscard]] Doorbell& doorbell() const { return *reinterpret_cast<Doorbell*>(mapping_.data()); }

  [[nodiscard]] RegionHandle register_region(std::size_t offset, std::size_t size_bytes,
                                             Rights rights = Rights::all);
  void revoke(RegionKey key);
  void inject(const Fault& fault);
  void clear_faults();
  [[nodiscard]] Counters counters();
  [[nodiscard]] peer::OriginSums origins();
  [[nodiscard]] std::uint64_t damage_reports();

  void publish_memory();
  /// What the node at that address has published so, as this one finds it.
  [[nodiscard]] RegionHandle look_up_memory(const Address& at);

  /// The peer as an origin: puts the start of its memory, fences, adds 1 and flushes.
  void hand_off(const Address& to, std::size_t size_bytes, RemoteAddress slot,
                RemoteAddress counter);
  [[nodiscard]] Errc finish_handoff();
  [[nodiscard]] Errc finish_handoff_and_die();
  /// Of the endpoint that its first handoff made.
  void reset_endpoint();
  void hang_up();

  /// Each returns once it has taken effect.
  void stop();
  void resume();
  void kill();
  /// A new process on the same address and memory, with a new region.
  void restart();

 private:
  void start();
  int reap();
  peer::Reply ask(const peer::Request& request);

  Address address_;
  std::optional<ClusterKey> key_;
  std::string lanes_;
  int memory_descriptor_ = -1;
  Bytes mapping_;
  pid_t pid_ = 0;
  int control_ = -1;
  RegionHandle whole_;
};

}  // namespace stile::test
