// Endpoints, transfers, outboxes and NIXL, through a seeded run of restarts, pauses and lane
// faults. No work may reach a process that it was not for, and a peer that is back must be reached.
#include <gmock/gmock.h>

#include <cstring>
#include <deque>
#include <functional>
#include <random>
#include <set>

#include "nixl/agent.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

constexpr std::size_t kLanes = 4;
constexpr std::size_t kWords = 4096;

/// One run of the peer. Each piece of work brings it a word, which is unique.
struct Life {
  explicit Life(const Address& lanes) : node(must(Node::start(config_for(lanes)))) {}

  void take_arrivals() {
    const auto note = [this](const void* bytes) {
      std::uint64_t word = 0;
      std::memcpy(&word, bytes, sizeof word);
      arrived.insert(word);
    };
    while (const auto each = node.notifications().poll()) note(each->data.data());
    while (must(inbox.wait(0s))) arrived.insert(must(inbox.receive(0s)).id());
    nixl::Messages messages;
    agent.backend().receive(messages);
    for (const auto& [sender, text] : messages) note(text.data());
  }

  std::vector<std::uint64_t> memory = std::vector<std::uint64_t>(kWords);
  Node node;
  Region region = must(node.register_region(std::as_writable_bytes(std::span(memory))));
  Inbox inbox = must(Inbox::open(node, {.slots = 64, .block_bytes = 8}));
  nixl::Agent agent{std::make_shared<nixl::Backend>(node, "peer", kPatience)};
  std::multiset<std::uint64_t> arrived;
};

/// What a sender knows of a life. It outlasts it.
struct Card {
  Address address;
  RegionHandle handle;
  std::shared_ptr<const nixl::Plan> plan;
};

struct Churn : testing::TestWithParam<unsigned> {
  struct Work {
    std::uint64_t word;
    bool writes;
    std::function<Errc()> wait;
  };

  Churn() {
    meet();
    endpoint = sender.connect(given);
  }

  void meet() {
    agent.remove_peer("peer");
    must(agent.add_peer(must(life->agent.metadata())));
    const nixl::PreparedList here = must(agent.new_list("sender"));
    const nixl::PreparedList there = must(agent.new_list("peer"));
    card = {life->node.address(), life->region.handle(),
            must(agent.plan(nixl::Operation::write, {here}, {there}))};
  }

  /// `process` is 0 if any may have it.
  Bytes new_word(std::uint64_t process) {
    meant_for.push_back(process);
    return std::as_writable_bytes(std::span(&words.emplace_back(words.size() + 1), 1));
  }
  [[nodiscard]] RemoteAddress place_of_last() const { return card.handle.at(8 * words.back()); }

  /// By every interface that names its process.
  void start_work(std::chrono::seconds deadline) {
    const std::uint64_t process = card.address.incarnation;
    const auto track = [this](bool writes, const auto& handle) {
      running.push_back({words.back(), writes, [=] { return code_of(handle.wait(kPatience)); }});
    };
    for (const bool ticketed : {false, true}) {
      const ConstBytes word = new_word(process);
      track(false,
            must(transfers.push(card.address, {}, {},
                                {.notify = word, .deadline = deadline, .ticketed = ticketed})));
    }
    const Bytes page = new_word(process);
    track(true, must(transfers.push(card.address, Pages(page), {place_of_last(), 8},
                                    {.notify = page, .deadline = deadline})));
    Outbox& outbox =
        outboxes.emplace_back(must(Outbox::open(sender, card.address, {.deadline = deadline})));
    const ConstBytes block = new_word(process);
    track(false, must(outbox.send(block, words.back())));
    const ConstBytes text = new_word(process);
    const std::string_view message(reinterpret_cast<const char*>(text.data()), text.size());
    track(false, must(agent.backend().post(card.plan, message)).transfer);
  }

  void expect_arrived(std::uint64_t word, bool writes) {
    life->take_arrivals();
    EXPECT_EQ(life->arrived.count(word), 1U) << word;
    EXPECT_EQ(life->memory[word], writes ? word : 0);
  }

  void finish_work() {
    for (const Work& work : std::exchange(running, {})) {
      const Errc outcome = work.wait();
      ASSERT_NE(outcome, Errc::try_again) << work.word << " never ends";
      if (meant_for[work.word] != life->node.incarnation()) continue;
      ASSERT_EQ(outcome, Errc::ok) << work.word;
      expect_arrived(work.word, work.writes);
    }
    outboxes.clear();
    life->take_arrivals();
    for (const std::uint64_t word : life->arrived) {
      EXPECT_THAT(meant_for[word], testing::AnyOf(0U, life->node.incarnation())) << word;
      EXPECT_EQ(life->arrived.count(word), 1U) << word;
    }
  }

  /// These were made for the first life. Each may report one restart.
  void expect_old_senders_to_recover() {
    const auto recovers = [this](const char* what, bool writes, const auto& attempt) {
      EXPECT_TRUE(attempt() || attempt()) << what;
      expect_arrived(words.back(), writes);
    };
    recovers("typed transfers", false, [&] {
      const TransferOptions options{.notify = new_word(0), .deadline = kPatience};
      return must(transfers.push(Address{given.lanes}, {}, {}, options)).wait();
    });
    recovers("a typed outbox", false, [&] {
      const ConstBytes block = new_word(0);
      return must(typed_outbox.send(block, words.back())).wait();
    });
    // Its two seconds are fixed, and a crowded machine may use them up.
    await("the endpoint", [&] {
      const ConstBytes word = new_word(card.address.incarnation);
      const auto is_done = [&](const Status& accepted) {
        return accepted && next_completion(sender.completions()).ok();
      };
      return is_done(endpoint->reset(Tag{})) &&
             is_done(endpoint->put(word, place_of_last(), Tag{})) &&
             is_done(endpoint->notify(word, Tag{}));
    });
    expect_arrived(words.back(), true);
  }

  void restart() {
    Address lanes = given;
    const auto way = random() % 3;
    if (way == 1) lanes.lanes.resize(1);
    for (std::size_t at = 1; way == 2 && at < kLanes; ++at) lanes.lanes[at].socket.port = 0;
    start_work(2s);
    life.reset();
    if (random() % 2 == 0) start_work(2s);
    life.emplace(lanes);
    start_work(2s);
    finish_work();
    meet();
  }

  void pause() {
    const std::chrono::milliseconds duration(random() % 4 == 0 ? 2200 : 10 + random() % 200);
    must(life->node.inject({.action = FaultAction::stall, .duration = duration}));
  }

  /// A sender with the given lanes must be left one that works.
  void cut_a_lane() {
    const Address& lanes = life->node.address();
    if (lanes.lanes.size() < kLanes) return;
    const unsigned first = lanes.lanes == given.lanes ? 0 : 1;
    must(life->node.inject({.action = random() % 2 == 0 ? FaultAction::drop : FaultAction::kill,
                            .lane = first + random() % (kLanes - first)}));
  }

  std::mt19937 random{GetParam()};
  std::deque<std::uint64_t> words;
  std::vector<std::uint64_t> meant_for{0};  // By word.
  std::optional<Life> life{private_lanes(kLanes)};
  const Address given = life->node.address();
  Node sender = must(Node::start({}));
  Transfers transfers{sender};
  Outbox typed_outbox = must(Outbox::open(sender, Address{given.lanes}, {.deadline = kPatience}));
  std::optional<Endpoint> endpoint;
  std::deque<Outbox> outboxes;
  nixl::Agent agent{std::make_shared<nixl::Backend>(sender, "sender", kPatience / 2)};
  Card card;
  std::vector<Work> running;
};

TEST_P(Churn, SendsNoWorkAstrayAndReachesAPeerThatIsBack) {
  for (int round = 0; round < 12 && !HasFailure(); ++round) {
    SCOPED_TRACE(round);
    const auto fault = random() % 6;
    if (fault < 4) restart();
    if (fault == 3 || fault == 4) cut_a_lane();
    if (fault == 5) pause();
    start_work(kPatience);
    finish_work();
    expect_old_senders_to_recover();
    life->node.clear_faults();
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, Churn, testing::Range(0U, 4U));

}  // namespace
}  // namespace stile::test
