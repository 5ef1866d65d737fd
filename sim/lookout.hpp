// Runs one Watch, as the node's Lookout does, and carries its datagrams.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/watch/watch.hpp"
#include "sim/local_clock.hpp"
#include "sim/network.hpp"

namespace stile::sim {

class Lookout final : public Task, protocol::Watch::Driver {
 public:
  /// The process that would answer on that lane now, or unknown.
  using WhoAnswers = std::function<protocol::Incarnation(std::size_t lane)>;

  Lookout(World& world, Process& process, const LocalClock& clock, Network& network,
          std::size_t host, WhoAnswers who_answers);

  protocol::QuestionBudget budget;
  protocol::Watch watch;
  /// Are told of each answer, for the checkers.
  std::vector<std::function<void(const protocol::Watch::Answer&)>> witnesses;

 private:
  struct Flying {
    protocol::Watch::Answer datagram;
    bool is_answer = false;
  };
  /// Datagrams that are on their way, whether or not their asker is paused.
  class Air final : public Actor {
   public:
    explicit Air(Lookout& lookout) : lookout_(lookout) {}
    void add(Instant at, const Flying& flying);

   private:
    void act() override;

    Lookout& lookout_;
    std::multimap<Instant, Flying> flying_;
  };

  Routine run() override;
  void wake_by(Instant at) noexcept override;
  void send(const Flying& flying);
  void arrive(Flying flying);
  [[nodiscard]] bool is_lost(const Flying& flying) const;

  const LocalClock& clock_;
  Network& network_;
  const std::size_t host_;
  const WhoAnswers who_answers_;
  Air air_{*this};
  std::map<std::pair<unsigned, bool>, Path> paths_;  // Over links, by lane and way,
  std::vector<Flying> on_links_;                     // and all that they have been given.
  std::deque<protocol::Watch::Answer> unread_;
};

}  // namespace stile::sim
