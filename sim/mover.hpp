// A connection's mover, as a card would be. It is no thread of its process: it goes on while that
// is paused, and keeps no deadline. A read takes what the source holds when it is served, lands
// later, in any order, and is known to have done so later still.
//
// A lender that dies has not closed. Its memory may go on being read, with its next user's bytes
// in it, and the reader finds that out only afterwards.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/pulls.hpp"
#include "sim/ledger.hpp"
#include "sim/network.hpp"

namespace stile::sim {

class Mover final : public Actor, public protocol::Lender {
 public:
  struct Host {
    Process& process;
    Task& driver;  ///< Is woken when a pull ends.
    Ledger& ledger;
    Memory* memory = nullptr;                        ///< A target's.
    const protocol::JoinBackoff* backoff = nullptr;  ///< An origin's,
    const LocalClock* clock = nullptr;               ///< and its clock.
  };
  struct Ended {
    protocol::Pull* pull = nullptr;
    bool ok = false;
  };

  /// Null if the socket's lane has none.
  [[nodiscard]] static std::unique_ptr<Mover> for_lane(World& world, const Socket& socket,
                                                       const Host& host);
  Mover(World& world, const Socket& socket, const Host& host);

  std::optional<Reference> lend(const Place& source) override;
  bool will_pull(const Place& destination) override;
  [[nodiscard]] bool is_open() const override { return peer_ != nullptr; }
  Bytes take_message() override;
  bool handle_message(Bytes message) override;

  [[nodiscard]] bool has_message() const { return has_message_; }
  /// By its host's clock, or never.
  [[nodiscard]] Instant joined_at() const { return joined_at_; }
  [[nodiscard]] std::size_t window_bytes() const;
  void start(protocol::Pull& pull);
  [[nodiscard]] bool has_ended_pulls() const { return !ended_.empty(); }
  /// Only if it has one.
  [[nodiscard]] Ended take_ended();
  /// Gives how long that takes. Meanwhile bytes land, and the peer's reads are served.
  [[nodiscard]] Duration close();

 private:
  /// Of one operation. A get's is a whole slice of its region, which the ledger judges as one.
  struct Packet {
    protocol::Sequence operation{};
    Bytes source;
    std::vector<MutableBytes> destinations;
    std::vector<std::byte> sample;
  };
  struct Job {
    protocol::Pull* pull = nullptr;
    std::vector<Packet> packets;
    std::size_t unlanded = 0;
    Instant gives_up_at = kNever;
    bool lurks = false;  // While its process is paused, it is served only as its lender closes.
    bool has_outlived_its_lender = false;
    bool ended = false;
  };
  struct Event {
    enum class Kind : std::uint8_t { serve, land, succeed, fail } kind{};
    std::shared_ptr<Job> job;
    std::size_t packet = 0;
  };

  void act() override;
  [[nodiscard]] bool is_gone() const { return host_.process.dead() || world_.now() >= closed_at_; }
  [[nodiscard]] bool is_exposed();
  void cut_into_packets(Job& job);
  void draw_fault();
  [[nodiscard]] Duration draw_flight();
  [[nodiscard]] Instant blocked_until() const;
  void plan(Instant at, Event event);
  void serve(const Event& event);
  void land(const Event& event);
  void end(Job& job, bool ok);

  World& world_;
  const Host host_;
  const std::size_t lane_;
  const LaneCondition* const condition_;  // Null if its reads take another way than its stream.
  const std::uint64_t key_;
  const std::size_t most_bytes_;
  const Mover* const self_ = this;  // Its one message.
  const Mover* peer_ = nullptr;
  Instant joined_at_ = kNever;
  Instant closed_at_ = kNever;
  Instant stalled_until_{};
  bool has_message_ = false;
  std::size_t pulling_bytes_ = 0;
  std::multimap<Instant, Event> events_;
  std::vector<Ended> ended_;
};

}  // namespace stile::sim
