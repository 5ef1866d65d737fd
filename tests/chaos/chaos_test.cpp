// Resets, revokes, closes and the ends of nodes, racing with each other and with lanes that break.
// All the nodes are in this process, so that a sanitizer sees both ends of everything.
//
// The work is drawn from a seed, though the threads' timing is not. For other work than the
// usual, pass --gtest_random_seed=N.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>

#include "chaos/journey.hpp"
#include "support/peer_process.hpp"

namespace stile::test {
namespace {

/// Who sends to whom, by the nodes' numbers, and which of the nodes end before the others.
struct Cast {
  Load load = Load::mixed;
  std::size_t nodes = 0;
  std::vector<std::pair<std::size_t, std::size_t>> senders{};
  std::vector<std::size_t> victims{};
};

struct Tally {
  std::atomic<std::uint64_t> arrived = 0;
  std::array<std::atomic<std::uint64_t>, kEndings> cut_short{};
  std::uint64_t lanes_replaced = 0;
};

/// A thread that sends train after train, with each ending in turn, until either node goes.
class Sender {
 public:
  Sender(Host& origin, Host& target, Load load, std::uint64_t seed, const std::atomic<bool>& go,
         Tally& tally)
      : origin_(origin), target_(target), load_(load), random_(seed), go_(go), tally_(tally) {}

  [[nodiscard]] bool doomed() const { return origin_.doomed() || target_.doomed(); }

  std::atomic<std::uint64_t> prepared = 0;  // Trains.
  std::atomic<std::uint64_t> departed = 0;
  std::atomic<std::uint64_t> finished = 0;
  std::atomic<bool> ended = false;

 private:
  void run() {
    try {
      for (std::size_t turn = random_() % kEndings; send(Ending(turn % kEndings));) ++turn;
      EXPECT_TRUE(doomed());
      if (last_inbox_) last_inbox_->expect_no_late_write();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
    ended = true;
  }

  bool send(Ending ending) {
    const auto connect = [&](Node& node) {
      endpoint_ = node.connect(target_.address(), completions_);
    };
    if ((!endpoint_ || endpoint_->error()) && !origin_.with_node(connect)) return false;
    Journey journey({origin_, target_, *endpoint_, completions_}, Train(load_, ending, random_));
    ++prepared;
    await("the round starts", [&] { return go_.load(); });
    if (!journey.depart()) return false;
    ++departed;
    std::unique_ptr<Inbox> inbox = journey.finish();

    tally_.arrived += journey.arrived();
    if (journey.was_cut_short() && !doomed()) ++tally_.cut_short[static_cast<std::size_t>(ending)];
    // A late write has had the whole of this journey in which to come.
    if (last_inbox_) last_inbox_->expect_no_late_write();
    last_inbox_ = std::move(inbox);
    ++finished;
    return true;
  }

  Host& origin_;
  Host& target_;
  const Load load_;
  std::mt19937_64 random_;
  const std::atomic<bool>& go_;
  Tally& tally_;
  CompletionQueue completions_;
  std::optional<Endpoint> endpoint_;
  std::unique_ptr<Inbox> last_inbox_;
  std::jthread thread_{[this] { run(); }};
};

/// Fresh nodes with settings of their own, from their start to their end in mid-flight.
class Round {
 public:
  Round(const Cast& cast, std::uint64_t seed, Tally& tally)
      : cast_(cast), random_(seed), tally_(tally) {
    for (std::size_t at = 0; at < cast.nodes; ++at) hosts_.emplace_back(draw_config());
    for (const auto& [from, to] : cast.senders) {
      senders_.emplace_back(hosts_[from], hosts_[to], cast.load, random_(), go_, tally);
    }
  }

  ~Round() {
    go_ = true;
    const std::size_t first = random_() % hosts_.size();
    for (std::size_t at = 0; at < hosts_.size(); ++at)
      hosts_[(first + at) % hosts_.size()].destroy();
  }

  void play() {
    await_all("the first trains are ready", [](const Sender& each) { return each.prepared > 0; });
    if (cast_.load == Load::backlog) pile_up_a_train_for_each();
    go_ = true;

    // The victims go while the queues are long. Whatever a node keeps for all of its peers
    // must not go on waiting for them: each survivor has every ending still to meet.
    const std::uint64_t bytes = random_() % (senders_.size() * Train::kLeastBacklogBytes / 2);
    disturb_until("trains arrive", [&] { return total(&Counters::applied_bytes) >= bytes; });
    for (const std::size_t victim : cast_.victims) hosts_[victim].destroy();
    std::vector<std::uint64_t> goals;
    for (const Sender& sender : senders_) goals.push_back(sender.finished + kEndings + 1);
    for (std::size_t at = 0; at < senders_.size(); ++at) {
      const Sender& sender = senders_[at];
      disturb_until("a survivor's trains finish",
                    [&] { return sender.doomed() || sender.finished >= goals[at]; });
    }
    disturb_until("those who have lost a node learn of it", [&] {
      return std::ranges::all_of(senders_,
                                 [](const Sender& each) { return !each.doomed() || each.ended; });
    });
    tally_.lanes_replaced += total(&Counters::lanes_replaced);
  }

 private:
  Config draw_config() {
    Config config = config_for(private_lanes(4));
    config.io_threads = (1U << random_() % 5) / 2;  // 0 is the default.
    config.busy_poll = random_() % 4 == 0 ? 200us : 0us;
    config.max_connections = random_() % 2 == 0 ? 0 : 4;
    return config;
  }

  template <typename Call>
  void for_each_node(const Call& call) {
    for (Host& host : hosts_) host.with_node(call);
  }

  std::uint64_t total(std::uint64_t Counters::*counter) {
    std::uint64_t sum = 0;
    for_each_node([&](Node& node) { sum += node.snapshot().counters.*counter; });
    return sum;
  }

  template <typename Condition>
  void await_all(std::string_view what, const Condition& condition) {
    await(what, [&] { return std::ranges::all_of(senders_, condition); });
  }

  // So that the backlogs are sure to meet, however the threads are scheduled.
  void pile_up_a_train_for_each() {
    for_each_node([](Node& node) { must(node.inject({.action = FaultAction::stall})); });
    go_ = true;
    await_all("every train is issued", [](const Sender& each) { return each.departed > 0; });
    for_each_node([](Node& node) { node.clear_faults(); });
  }

  template <typename Condition>
  void disturb_until(std::string_view what, const Condition& condition) {
    await(what, [&] {
      if (condition() || testing::Test::HasFailure()) return true;
      const Fault fault{.action = FaultAction(random_() % 3),
                        .lane = static_cast<unsigned>(random_() % 4),
                        .duration = 1ms * (random_() % 40),
                        .direction = FaultDirection(random_() % 3),
                        .after_bytes = random_() % (300 * kKiB)};
      hosts_[random_() % hosts_.size()].with_node([&](Node& node) {
        must(node.inject(fault));
        (void)node.snapshot();  // It walks all that the others are changing.
      });
      // The pace of the faults, which is about the same for a node however many there are.
      std::this_thread::sleep_for(1us * (random_() % 50'000) / hosts_.size());
      return false;
    });
  }

  const Cast& cast_;
  std::mt19937_64 random_;
  Tally& tally_;
  std::atomic<bool> go_ = false;
  std::deque<Host> hosts_;
  std::deque<Sender> senders_;
};

void play(const Cast& cast, int rounds) {
  std::mt19937_64 seeds(static_cast<std::uint64_t>(GTEST_FLAG_GET(random_seed)));
  Tally tally;
  for (int round = 0; round < rounds && !testing::Test::HasFailure(); ++round) {
    Round(cast, seeds(), tally).play();
  }

  if (testing::Test::HasFailure()) return;

  // Or it has shown nothing.
  EXPECT_GT(tally.arrived, 0U);
  EXPECT_GT(tally.lanes_replaced, 0U);
  for (std::size_t ending = 0; ending < kEndings; ++ending) {
    EXPECT_EQ(tally.cut_short[ending] > 0, Ending(ending) != Ending::arrives) << ending;
  }
}

TEST(Chaos, OnePairKeepsItsPromisesThroughEveryEnding) {
  play({.nodes = 2, .senders = {{0, 1}, {0, 1}, {0, 1}, {0, 1}}}, 12);
}

TEST(Chaos, ManyEndpointsOfOneNodeHaveBacklogsAndOneOfTheirTargetsGoes) {
  Cast cast{.load = Load::backlog, .nodes = 5, .victims = {1}};
  for (std::size_t at = 0; at < 12; ++at) cast.senders.emplace_back(0, 1 + at % 4);
  play(cast, 3);
}

TEST(Chaos, ManyNodesHaveBacklogsForOneTargetAndSomeOfThemGo) {
  Cast cast{.load = Load::backlog, .nodes = 13, .victims = {1, 2, 3, 4}};
  for (std::size_t at = 1; at < cast.nodes; ++at) cast.senders.emplace_back(at, 0);
  play(cast, 3);
}

TEST(Chaos, NodesThatAllHaveBacklogsForEachOtherOutliveOneOfThem) {
  Cast cast{.load = Load::backlog, .nodes = 4, .victims = {0}};
  for (std::size_t from = 0; from < cast.nodes; ++from) {
    for (std::size_t to = 0; to < cast.nodes; ++to) {
      if (from != to) cast.senders.emplace_back(from, to);
    }
  }
  play(cast, 3);
}

}  // namespace
}  // namespace stile::test
