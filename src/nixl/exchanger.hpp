// Sends an agent's metadata to other agents' listeners, and fetches theirs.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "nixl/agent.hpp"
#include "nixl/exchange.hpp"
#include "stile/node.hpp"

namespace stile::nixl {

/// As in NIXL, calls return at once and have no outcome. A listener's errands are done in order.
/// Each is tried for the agent's deadline, and a failure is written to standard error.
/// Any thread may use it, and it has one of its own from the first errand on.
class Exchanger {
 public:
  static constexpr std::size_t kMostQueuedBytes = 64 << 20;

  /// Both must last until close().
  Exchanger(Node& node, Agent& agent) : node_(node), agent_(agent) {}
  ~Exchanger() { close(); }

  // `listener` is "host:port". Only looking up a host's name can wait.
  [[nodiscard]] Status send(std::string_view listener, std::string metadata);
  /// It is added if it is that of the agent of this name.
  [[nodiscard]] Status fetch(std::string_view listener, std::string name);
  [[nodiscard]] Status invalidate(std::string_view listener);

  /// Until all that others could be waiting for is done, or none has moved for two seconds.
  void wait();
  /// Gives up what is left.
  void close();

 private:
  using Clock = std::chrono::steady_clock;
  using Verb = ExchangeCall::Verb;

  struct Errand {
    Verb verb{};
    std::string subject;  ///< Metadata, or a name.
    Clock::time_point began_at = Clock::now();

    [[nodiscard]] std::size_t cost_bytes() const { return sizeof(Errand) + subject.size(); }
  };

  /// The first errand goes in rounds of calls.
  struct Destination {
    std::deque<Errand> errands{};
    std::vector<CallResult> results{};  ///< Of this round. They outlive the endpoint.
    std::optional<Endpoint> endpoint{};
    bool is_in_flight = false;
    std::size_t offset = 0;
    std::string fetched{};
    Clock::time_point resume_at{};
    /// When the listener last had no room. Waiting for a turn does not use up the deadline.
    Clock::time_point put_off_at = Clock::time_point::min();
  };
  using Destinations = std::map<std::string, Destination>;

  [[nodiscard]] Status add(std::string_view listener, Errand errand);
  void run();
  void issue_round(Destinations::value_type& each);
  void handle_round(Destinations::value_type& each, Errc code);
  /// Whether the errand is done.
  [[nodiscard]] Result<bool> read_results(Destination& destination);
  void try_again(Destinations::value_type& each, const Error& error);
  void finish(Destinations::value_type& each, const Status& outcome);

  Node& node_;
  Agent& agent_;
  Doorbell doorbell_;
  CompletionQueue completions_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Destinations destinations_;  // By "address:port".
  std::size_t queued_bytes_ = 0;
  Clock::time_point moved_at_{};
  std::string complaints_;
  bool closed_ = false;
  std::once_flag joined_;
  std::thread thread_;
};

}  // namespace stile::nixl
