// Nodes, relays and Stile's endpoints as docs/discovery.md describes them, with no sockets and no
// clock. Nothing happens but by step(), so a seed decides every order.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "stile/endpoint.hpp"

namespace stile::test {

struct Process {
  std::uint64_t number = 0;
  Address address;
  Address former{};  ///< The lanes that it had before they were renumbered.
  SocketAddress relay{};
  bool has_the_private_lane = false;  ///< Others may list it, on machines of their own.
  bool is_alive = true;
  bool is_paused = false;
  bool claims_every_key = false;  ///< As one does that has given out millions.
  std::uint64_t last_seen = 0;    ///< The newest process when it died.

  /// Of its two regions. It accepts them whatever their upper 32 bits.
  [[nodiscard]] std::uint64_t key(unsigned region) const {
    return (1ULL << 63U) + 2 * number + region;
  }
};

struct Work {
  enum class Kind : std::uint8_t { put, ping, question, keys, reset };

  Kind kind = Kind::ping;
  OptionalTag tag{};
  RemoteAddress at{};
  std::span<char> answer{};
  std::vector<KeyDigest> digests{};
  CallResult* result = nullptr;
  bool is_overdue = false;
};

}  // namespace stile::test

/// What a stile::Endpoint is here.
class stile::node::Outbound {
 public:
  Address address;  ///< Its incarnation is the process that it prefers.
  std::deque<test::Work> work;
  std::optional<Error> error;
  const test::Process* met = nullptr;     ///< The last to answer,
  bool is_bound = false;                  ///< and whether that was since the last reset.
  const test::Process* learnt = nullptr;  ///< It has all the lanes of that one.
};

namespace stile::test {

[[nodiscard]] bool has_lane(const Address& address, const SocketAddress& socket);

class World {
 public:
  using Stream = node::Outbound;

  World();
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  [[nodiscard]] static World& current();
  [[nodiscard]] static SocketAddress private_lane();

  /// Whom an address names. With `now`, only by a lane that is up.
  [[nodiscard]] const Process* named_by(const Address& address, bool now) const;
  [[nodiscard]] bool reaches(const SocketAddress& socket, const Process& process, bool now) const;
  [[nodiscard]] bool reaches(const Address& address, const Process& process, bool now) const;
  [[nodiscard]] std::vector<Stream*> busy() const;
  /// Does the first of its work. If nobody answers, that fails or, if `is_patient`, waits.
  void step(Stream& stream, bool is_patient);
  /// Lets the writes land that were left in the sockets of nodes which are running again.
  void land_late_writes();
  void fail(Stream& stream, Errc code);
  /// Its owner, if it has one, will know its digest.
  void give_out(RegionKey key);

  std::list<Process> processes;
  std::vector<SocketAddress> down;
  /// Is told the offset of each put that lands.
  std::function<void(const Process&, std::uint64_t offset, bool is_late)> on_landing;

  std::vector<std::shared_ptr<Stream>> streams;
  std::deque<Completion> completions;
  /// The provider's own thread finds no completions, or it would have a say in the order.
  const std::thread::id thread = std::this_thread::get_id();

 private:
  struct LateWrite {
    const Stream* stream;
    const Process* at;
    RemoteAddress to;
  };

  [[nodiscard]] const Process* answerer(const Stream& stream) const;
  void tell_keys(const Process& process, const Work& work) const;

  std::set<decltype(KeyDigest::bytes)> digests_;  // Each is as its key's owner would be asked.
  std::vector<LateWrite> late_writes_;
};

}  // namespace stile::test
