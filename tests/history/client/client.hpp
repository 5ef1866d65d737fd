// What all the threads of one client share.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <random>
#include <stop_token>
#include <string>
#include <vector>

#include "record.hpp"
#include "stile/node.hpp"
#include "window.hpp"

namespace history {

struct Options {
  std::vector<stile::Address> addresses;  ///< Of every node, this one too.
  unsigned node = 0;
  std::uint32_t life = 0;  ///< Numbers the processes of a run, from 1.
  std::uint64_t seed = 0;
  std::filesystem::path directory;
  unsigned crowd = 0;        ///< Further endpoints from kSaturatedNode to each of its peers.
  double slowdown = 1;       ///< Stretches the pauses between bursts of work.
  bool omit_fences = false;  ///< The negative control.
  bool neighbour = false;    ///< Another node on this one's host, which only listens.
  bool congested = false;    ///< The links are shaped, and trains are to overload them.
  bool wide = false;         ///< There are extra streams, and long trains when the driver says so.
  bool rdma = false;  ///< On the fabric lanes, in an emulated guest that has little time to spare.
  bool direct = false;  ///< With that, the cards READ.

  /// On every other node it is small enough to fill.
  [[nodiscard]] std::size_t queue_depth() const {
    return node % 2 == 1 ? 2048 : stile::Config().queue_depth;
  }
  /// Between two looks at something that is polled.
  [[nodiscard]] std::chrono::microseconds between_looks(std::chrono::microseconds usually) const {
    return rdma ? 50 * usually : usually;
  }
  /// In a guest, each node has its kinds() only for the next, and contention for all.
  [[nodiscard]] bool works_on(unsigned origin, unsigned target) const {
    return !rdma || target == (origin + 1) % addresses.size();
  }
  [[nodiscard]] unsigned io_threads() const;
  [[nodiscard]] unsigned streams() const;
  /// The work that each node does on each other, an endpoint for each.
  [[nodiscard]] std::vector<Kind> kinds() const;
};

/// The one with a single I/O thread.
inline constexpr unsigned kSaturatedNode = 0;

/// Who the neighbour says that it is.
inline constexpr unsigned kNeighbour = kMaxNodes;

class Dice {
 public:
  explicit Dice(std::seed_seq&& seeds) : engine_(seeds) {}

  std::uint64_t bits() { return engine_(); }
  std::uint64_t between(std::uint64_t least, std::uint64_t most) {
    return least + engine_() % (most - least + 1);
  }
  bool one_in(std::uint64_t times) { return engine_() % times == 0; }

 private:
  std::mt19937_64 engine_;
};

/// What the driver wants of one wide endpoint.
struct Errand {
  unsigned number = 0;  ///< Zero while it is to be idle.
  /// "trickle"; "train"; or a train that begins with a "reset" or a "revoke".
  std::string what;
};

struct Client {
  const Options& options;
  Recorder& recorder;
  stile::Node& node;
  std::atomic<std::uint32_t> serial{0};
  std::mutex connecting{};

  /// Never zero, and different from every other in the run.
  [[nodiscard]] std::uint32_t unique() { return ++serial << 10U | options.life; }

  [[nodiscard]] Dice dice(std::uint64_t salt) const {
    return Dice({options.seed, std::uint64_t{options.life}, salt});
  }

  /// The peer that an announcement of the driver's now names, if any.
  [[nodiscard]] std::optional<unsigned> named(std::string_view announcement) const;
  /// The address that `peer` began with, unless the driver has announced another.
  [[nodiscard]] stile::Address announced_address(unsigned peer) const;

  [[nodiscard]] Errand errand(unsigned target, Kind kind) const;

  /// Where `target` keeps the window that it now offers to `origin`.
  [[nodiscard]] std::filesystem::path offer(unsigned target, unsigned origin, Kind kind) const {
    const bool one_for_all = kind == Kind::contention || kind == Kind::convoy;
    const unsigned guest = one_for_all ? target : origin;
    return options.directory / fmt::format("{}-{}-{}.window", target, guest, name(kind));
  }
};

/// Issues one kind of work to one peer, and carries on after every error.
void run_origin(const std::stop_token& stop, Client& client, unsigned target, Kind kind);

/// Offers windows to one peer, reads what lands in them, and revokes them under fire.
void run_target(const std::stop_token& stop, Client& client, unsigned origin);

/// Offers the words that all peers contend for, and contends for them too.
void run_arena(const std::stop_token& stop, Client& client);

/// Offers windows that it keeps changing, and polls the puts that land in them.
void run_stirrer(const std::stop_token& stop, Client& client);

/// Publishes who the node is.
void introduce(stile::Node& node, unsigned as);

/// Asks the peer that the driver names who it is, again and again.
void run_inquirer(const std::stop_token& stop, Client& client);

/// Queues huge puts for the peer that the driver names, and records the memory that they take.
void run_hoarder(const std::stop_token& stop, Client& client);

/// Offers a window for convoys, and sends those that the driver orders.
void run_convoys(const std::stop_token& stop, Client& client);

/// Offers the window that a crowd writes to.
void run_crowd_target(const std::stop_token& stop, Client& client);

/// Keeps a crowd of endpoints to one peer busy.
void run_crowd(const std::stop_token& stop, Client& client, unsigned target);

/// Records the streams and threads that the node's snapshots show, and its descriptors.
void run_width_watch(const std::stop_token& stop, Client& client);

/// Connects, and records which of the endpoints in the node's snapshots is `stream`'s.
[[nodiscard]] stile::Endpoint connect_and_identify(Client& client, std::uint32_t stream,
                                                   const stile::Address& peer,
                                                   const stile::CompletionQueue& completions);

/// Records when this process's threads were kept from running.
void run_watchdog(const std::stop_token& stop, Client& client);

/// Records when, by the kernel's count, this process read from each peer and wrote to it.
void run_traffic_watch(const std::stop_token& stop, Client& client);

}  // namespace history
