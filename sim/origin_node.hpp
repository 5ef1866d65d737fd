// A process with one endpoint: a protocol::Origin, and tasks that do for it what
// the node's Outbound and OutboundConnection do.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "protocol/origin.hpp"
#include "sim/deadline_checker.hpp"
#include "sim/ledger.hpp"
#include "sim/machine.hpp"
#include "sim/markers.hpp"
#include "sim/network.hpp"
#include "sim/shortage.hpp"
#include "sim/task.hpp"

namespace stile::sim {

class OriginNode {
 public:
  struct Answerer {
    const Task* task = nullptr;  ///< That serves the connection, if any.
    protocol::Incarnation process{};
    protocol::wire::Preview preview{};
  };
  /// Hands a connection's far end to the target.
  using Accept = std::function<Answerer(Socket&, OriginNode&)>;

  OriginNode(World& world, Machine& machine, Network& network, const Keys& keys,
             std::size_t its_index, Accept accept, const Lookout::WhoAnswers& who_answers);
  OriginNode(const OriginNode&) = delete;
  OriginNode& operator=(const OriginNode&) = delete;
  ~OriginNode();

  // The application's calls. Those of one burst end with submit().
  void issue(const protocol::Request& request);
  void fence();
  void flush(bool tagged);
  void reset(bool tagged);
  void cancel();
  void submit();

  void disconnect();
  void trim();
  /// kNever means until the process is resumed.
  void pause(Instant until);
  /// The same, where it is no excuse for any other endpoint.
  void stall(Instant until);
  void thaw();

  // For a throng's Descriptors.
  [[nodiscard]] Instant now() const { return clock_.now(); }
  [[nodiscard]] protocol::Usage usage() const { return origin_.usage(); }
  void yield();

  /// It has work outstanding, or a connection.
  [[nodiscard]] bool engaged() const { return !ledger.drained() || open_connections_ > 0; }
  [[nodiscard]] const Counters& counters() const { return origin_.counters(); }

  const std::size_t index;
  Process process;
  Ledger ledger;
  /// Is woken when nothing is outstanding any more.
  Task* application = nullptr;

 private:
  class Outbound;
  class Timer;
  class Holder;

  [[nodiscard]] std::size_t network_lane(std::size_t lane) const;
  void learn_lanes();
  void tempt_holder();
  void turn_to_watch();
  void heed_earlier_answer();
  void wake_timer();
  /// False if memory ran out in the call, and the origin has been abandoned.
  template <typename Call>
  bool attempt(Call call);
  /// Its machine's, its own, or null if it has plenty.
  [[nodiscard]] Descriptors* descriptors();
  void heed_cache();
  [[nodiscard]] Priority priority() const;
  void handle_replies(const protocol::OriginChannel& channel, std::size_t count, Instant at);
  void follow_gets();
  void handle_timeout();
  /// What the driver owes the origin after every call.
  void follow_up();
  [[nodiscard]] Duration longest_held_question() const;
  [[nodiscard]] bool in_motion() const;

  World& world_;
  Machine& machine_;
  const LocalClock& clock_;
  Network& network_;
  const Accept accept_;
  const bool in_throng_ = world_.scenario.is_a_throng();
  std::optional<Lookout> own_lookout_;
  Lookout& lookout_;
  protocol::Origin origin_;
  Descriptors own_descriptors_{world_, world_.scenario.own_descriptors};
  Shortage shortage_;
  DeadlineChecker deadline_checker_;
  std::map<protocol::Incarnation, protocol::Watch::Answer> strangers_answers_;
  Instant progress_at_{};
  Instant stalled_until_{};
  Instant awaited_credit_at_{};
  std::uint64_t retired_ = 0;
  bool was_set_aside_ = false;  // Its silence has gone on since.
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Task> holder_;
  std::vector<std::unique_ptr<Outbound>> connections_;
  std::size_t open_connections_ = 0;
  std::array<protocol::JoinBackoff, kMaxLanes> join_backoffs_;
};

template <typename Call>
bool OriginNode::attempt(Call call) {
  if (shortage_.spares(call)) return true;
  STILE_RARE("origin: memory runs out");
  world_.trace("origin {} runs out of memory", index);
  // The call may have failed the endpoint for another reason first.
  if (origin_.failure() && !ledger.stuck()) ledger.failed(*origin_.failure());
  ledger.give_up(Errc::origin_failed);
  shortage_.forbid_allocation([&] { origin_.abandon(); });
  return false;
}

}  // namespace stile::sim
