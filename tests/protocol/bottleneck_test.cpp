// Many cold endpoints behind one link that passes only so many packets a second. Their dials must
// not feed the queue that makes them late (journal/one-dial-schedule.md).
#include "protocol/admission/turn.hpp"
#include "rigs.hpp"

namespace stile::protocol {
namespace {

/// Each endpoint has a peer of its own, and one add for it. Every packet of TCP's and of the
/// handshake takes its turn on the link. One that is lost is sent again only if it is a SYN.
class Bottleneck {
 public:
  static constexpr Duration kBetweenEndpoints = 10ms;
  /// Toward the target, for an endpoint that needs one connection.
  static constexpr int kUsualPackets = 7;

  explicit Bottleneck(int percent_busy) { set_load(percent_busy); }

  /// By slowing the link.
  void set_load(int percent_busy) {
    packet_time_ = kBetweenEndpoints * percent_busy / 100 / kUsualPackets;
  }

  /// From now on endpoints begin so much more often, or less, than the link was made for.
  void scale_arrivals(int percent) { gap_ = kBetweenEndpoints * 100 / percent; }
  /// From now on others keep a queue on the way to so many of the machines, and peers that a split
  /// cuts off are on a machine of their own.
  void queue_toward(std::size_t machines, Duration delay) {
    queued_machines_ = machines;
    others_queue_ = delay;
  }
  /// From now on a SYN is lost if it would have to wait for longer.
  void limit_queue(Duration longest) { longest_queue_ = longest; }
  /// From now on each endpoint begins with a reset.
  void reset_first() { resets_ = true; }
  /// New endpoints keep beginning meanwhile.
  void run(Duration time) {
    for (const Instant until = now_ + time; now_ < until;) {
      begin();
      advance(gap_);
    }
  }
  /// The same, while every other one is cut off from its peer.
  void split(Duration time) {
    is_split_ = true;
    run(time);
    is_split_ = false;
    healed_at_ = now_;
  }
  /// With no new endpoints.
  void keep_split_for(Duration time) {
    is_split_ = true;
    advance(time);
    is_split_ = false;
  }
  void advance(Duration time) {
    const Instant until = now_ + time;
    while (!events_.empty() && events_.begin()->first <= until) {
      const auto event = events_.extract(events_.begin());
      const auto& [pair, action] = event.mapped();
      pair->from.now = pair->to.now = now_ = event.key();
      action();
      follow_up(*pair);
    }
    now_ = until;
  }

  /// Those that failed though the split had ended so long before their two seconds.
  [[nodiscard]] std::ptrdiff_t failed_with(Duration to_spare) const {
    return std::ranges::count_if(pairs_, [&](const Pair& pair) {
      return pair.from.origin.failure() && pair.began_at + kPeerDeadline >= healed_at_ + to_spare;
    });
  }
  [[nodiscard]] std::ptrdiff_t failed() const {
    return std::ranges::count_if(
        pairs_, [](const Pair& pair) { return pair.from.origin.failure().has_value(); });
  }
  /// Of those that have succeeded with no such queue in their way, with one, and of the failed.
  struct Slowest {
    Duration clear{};
    Duration queued{};
    Duration failed{};
  };
  [[nodiscard]] Slowest slowest() const {
    Slowest found;
    for (const Pair& pair : pairs_) {
      Duration& live = is_queued(pair) ? found.queued : found.clear;
      Duration& own = pair.from.origin.failure() ? found.failed : live;
      own = std::max(own, std::min(pair.ended_at, now_) - pair.began_at);
    }
    return found;
  }
  /// Of those that have yet to end.
  [[nodiscard]] Duration longest_wait() const {
    const auto oldest = std::ranges::find(pairs_, kNever, &Pair::ended_at);
    return oldest != pairs_.end() ? now_ - oldest->began_at : 0ns;
  }
  /// In the last so much time, as a percentage of what the link would carry with no packet wasted.
  [[nodiscard]] std::int64_t goodput(Duration last) const {
    const auto done = std::ranges::count_if(pairs_, [&](const Pair& pair) {
      return pair.ended_at > now_ - last && pair.ended_at <= now_ && !pair.from.origin.failure();
    });
    return 100 * done * kUsualPackets * packet_time_ / last;
  }
  [[nodiscard]] Duration queue_time() const { return std::max(free_at_[0], now_) - now_; }
  [[nodiscard]] bool each_success_was_applied_once() const {
    return std::ranges::all_of(pairs_, [](const Pair& pair) {
      return pair.from.origin.idle() && (pair.from.origin.failure() || pair.to.counter() == 1);
    });
  }

 private:
  static constexpr Duration kDelay = 100us;
  static constexpr std::size_t kCards = 5;
  enum class Way : std::uint8_t { out, back };
  struct Connection {
    TargetEnd* far = nullptr;
    Instant syn_at{};
    bool is_open = false;  // At the origin's end.
  };
  struct Pair;
  class PairsTurn final : public Turn {
   public:
    PairsTurn(Bottleneck& link, Pair& pair, Admission& admission)
        : Turn(pair.from.origin, admission, {PeerKey{link.pairs_.size()}, pair.card}),
          link_(link),
          pair_(pair) {}

   private:
    void handle_placed() noexcept override {
      link_.at(link_.now_, pair_, [this] { link_.take_turn(pair_); });
    }

    Bottleneck& link_;
    Pair& pair_;
  };
  struct Node {
    Admission admission;
    QuestionBudget budget;
  };
  struct Pair {
    Pair(Node& its_node, PeerKey its_card) : node(its_node), card(its_card) {}

    Node& node;
    const PeerKey card;  // Which several peers share.
    Watch watch{4, node.budget, card};
    OriginRig from{small_pieces(), &watch};
    TargetRig to;
    std::deque<Connection> connections;  // One for each of from.ends.
    std::optional<PairsTurn> turn;
    Instant began_at{};
    Instant ended_at = kNever;
    Instant timer = kNever;
    bool is_across = false;
  };
  using Action = std::function<void()>;

  [[nodiscard]] bool is_queued(const Pair& pair) const { return raw(pair.card) < queued_machines_; }
  void at(Instant time, Pair& pair, Action action) {
    events_.emplace(time, std::pair(&pair, std::move(action)));
  }
  void send(Pair& pair, Way way, int count, Action on_arrival) {
    if (is_split_ && pair.is_across) return;
    Instant& free_at = free_at_.at(raw(way));
    free_at = std::max(free_at, now_ - kUsualPackets * packet_time_) + count * packet_time_;
    at(std::max(free_at, now_) + kDelay +
           (way == Way::out && is_queued(pair) ? others_queue_ : 0ns),
       pair, std::move(on_arrival));
  }

  void begin() {
    const std::size_t number = pairs_.size() + 1;
    const bool is_across = number % 2 == 0;
    Pair& pair =
        pairs_.emplace_back(nodes_.at(number / 2 % nodes_.size()),
                            PeerKey{is_across && queued_machines_ > 0 ? kCards : number % kCards});
    pair.began_at = now_;
    pair.is_across = is_across;
    pair.from.dials_every_lane = pair.from.challenged = false;
    pair.turn.emplace(*this, pair, pair.node.admission);
    at(now_, pair, [&pair, this] {
      if (resets_) pair.from.origin.reset({});
      pair.from.add(1);
      pair.turn->follow(now_);
      pair.from.send();
    });
  }
  void keep_watch(Pair& pair) {
    Watch& watch = pair.from.watch;
    const Watch::Lanes asked = now_ >= watch.deadline() ? watch.poll(now_) : Watch::Lanes();
    for (unsigned lane = 0; lane < 4; ++lane) {
      if (!asked[lane] || queue_time() > longest_queue_) continue;
      send(pair, Way::out, 1, [&, this, answer = Watch::Answer{lane, kIncarnation, now_}] {
        send(pair, Way::back, 1, [&, this, answer] {
          watch.handle_answer(answer, now_);
          take_turn(pair);
        });
      });
    }
    pair.from.origin.heed_watch(now_);
  }
  void take_turn(Pair& pair) {
    keep_watch(pair);
    if (pair.turn->follow(now_)) pair.from.send();
  }

  void send_syn(Pair& pair, OriginEnd& near, Connection& connection) {
    if (near.is_closed() || connection.is_open) return;
    connection.syn_at = now_;
    at(now_ + 1s, pair, [&, this] { send_syn(pair, near, connection); });
    if (queue_time() > longest_queue_) return;
    send(pair, Way::out, 1, [&, this] {
      send(pair, Way::back, 1, [&, this] { handle_syn_ack(pair, near, connection); });
    });
  }
  void handle_syn_ack(Pair& pair, OriginEnd& near, Connection& connection) {
    if (near.is_closed() || connection.is_open) return send(pair, Way::out, 1, [] {});
    connection.is_open = true;
    const Duration round_trip = now_ - connection.syn_at;
    pair.turn->handle_connected(pair.card, now_ - near.channel->dial.began_at(), round_trip, now_);
    pair.from.origin.handle_connected(*near.channel, now_, round_trip);
    send(pair, Way::out, 2, [&, this] {
      send(pair, Way::back, 2, [&] {
        near.challenged = true;
        pair.from.run(&near);
      });
    });
  }

  void follow_up(Pair& pair) {
    pair.from.run();
    if (pair.turn->is_unsettled()) pair.turn->settle(now_);
    if (pair.from.origin.idle()) pair.ended_at = std::min(pair.ended_at, now_);
    for (std::size_t index = 0; index < pair.from.ends.size(); ++index) {
      OriginEnd& near = pair.from.ends[index];
      if (index == pair.connections.size()) send_syn(pair, near, pair.connections.emplace_back());
      carry(pair, near, pair.connections[index]);
    }
    const Instant due = std::min(pair.from.origin.deadline(), pair.from.watch.deadline());
    if (std::max(due, now_) >= pair.timer) return;
    pair.timer = std::max(due, now_);
    at(pair.timer, pair, [&, this] {
      if (now_ >= pair.timer) pair.timer = kNever;
      take_turn(pair);
      pair.from.origin.handle_timeout(now_);
    });
  }
  void carry(Pair& pair, OriginEnd& near, Connection& connection) {
    TargetEnd*& far = connection.far;
    if (!near.written.empty()) {
      send(pair, Way::out, 2, [&, bytes = std::exchange(near.written, {})] {
        if (far == nullptr) {
          far = &pair.to.greet(Transcript(bytes).hellos.at(0));
        } else if (!far->is_closed()) {
          pair.to.tell(*far, bytes);
        }
      });
    }
    if (far != nullptr && !far->written.empty()) {
      send(pair, Way::back, 1, [&, bytes = std::exchange(far->written, {})] {
        pair.from.tell(near, bytes);
        if (!near.is_closed()) pair.turn->handle_read(*near.channel, [&] { return pair.card; });
      });
    }
    if (near.is_closed() && std::exchange(connection.is_open, false)) {
      send(pair, Way::out, 1, [&] {
        if (far != nullptr && !far->is_closed()) pair.to.kill(*far);
      });
    }
  }

  Duration packet_time_{};
  Instant now_ = Instant{} + 1h;
  Duration gap_ = kBetweenEndpoints;
  std::size_t queued_machines_ = 0;
  Duration others_queue_{};
  Instant healed_at_{};
  Duration longest_queue_ = Duration::max();
  std::array<Instant, 2> free_at_{};  // By Way.
  bool is_split_ = false;
  bool resets_ = false;
  std::vector<Node> nodes_ = std::vector<Node>(16);
  std::multimap<Instant, std::pair<Pair*, Action>> events_;
  std::deque<Pair> pairs_;  // Last, since a turn that ends may wake another.
};

void expect_to_recover(int percent_busy, Duration split) {
  Bottleneck link(percent_busy);
  link.run(100ms);
  link.split(split);
  link.run(2s);
  EXPECT_LT(link.queue_time(), 20ms);
  link.advance(3s);
  EXPECT_EQ(link.failed_with(100ms), 0);
  EXPECT_TRUE(link.each_success_was_applied_once());
}

TEST(ASplitThatHeals, FailsNobodyIfItWasShort) {
  expect_to_recover(30, 1500ms);
}

TEST(ASplitThatHeals, FailsOnlyThoseWhoWaitedItOutIfItWasLong) {
  expect_to_recover(15, 3s);
}

void expect_to_drain(Bottleneck link) {
  link.run(500ms);
  link.split(3s);
  link.run(5s);
  EXPECT_LT(link.queue_time(), 20ms);
  link.advance(3s);
  EXPECT_EQ(link.failed_with(4s), 0);
  EXPECT_TRUE(link.each_success_was_applied_once());
}

TEST(ASplitThatHeals, LeavesNoQueueOnALinkThatIsHalfFull) {
  expect_to_drain(Bottleneck(50));
}

TEST(ASplitThatHeals, NorIfAllBeginWithAReset) {
  Bottleneck link(50);
  link.reset_first();
  expect_to_drain(std::move(link));
}

void expect_to_catch_up(int percent_busy, Duration split, Duration within) {
  Bottleneck link(percent_busy);
  link.run(1s);
  link.split(split);
  link.run(within);
  EXPECT_LT(link.longest_wait(), 250ms) << "after a split of " << split / 1ms << " ms";
  link.advance(3s);
  EXPECT_EQ(link.failed_with(2s), 0);
  EXPECT_TRUE(link.each_success_was_applied_once());
}

TEST(ASplitThatHeals, IsCaughtUpWithInFiveSecondsAtHalfLoad) {
  for (const Duration split : {1200ms, 3000ms, 10'000ms}) expect_to_catch_up(50, split, 5s);
}

TEST(ASplitThatHeals, IsCaughtUpWithInTwentyFiveSecondsAtFourFifths) {
  for (const Duration split : {1200ms, 3000ms, 10'000ms}) expect_to_catch_up(80, split, 25s);
}

TEST(ASplitThatHeals, FailsNobodyInItsBacklogOnABusyLink) {
  Bottleneck link(40);
  link.split(2s);
  link.run(1s);
  link.advance(3s);
  EXPECT_EQ(link.failed_with(100ms), 0);
}

// See journal/bugs/healed-split-overloads-a-link.md.
TEST(ASplitThatHeals, NorOnOneThatIsNearlyFull) {
  Bottleneck link(90);
  link.split(2s);
  link.run(1s);
  EXPECT_LT(link.queue_time(), 500ms);
  link.advance(5s);
  EXPECT_EQ(link.failed_with(500ms), 0) << "though they had time to pass that queue";
  EXPECT_TRUE(link.each_success_was_applied_once());
}

void expect_to_bear(int percent_busy) {
  Bottleneck link(100);
  link.limit_queue(200ms);
  link.scale_arrivals(30);
  link.run(5s);
  link.scale_arrivals(percent_busy);
  link.run(10s);
  EXPECT_GE(link.goodput(5s), 85);
  link.advance(60s);
  EXPECT_EQ(link.failed(), 0);
  EXPECT_TRUE(link.each_success_was_applied_once());
}

TEST(AnOverloadedLink, StaysFullOfUsefulWorkAtTwiceItsCapacity) {
  expect_to_bear(200);
}

TEST(AnOverloadedLink, AndAtFiveTimes) {
  expect_to_bear(500);
}

// Half of the peers are dead meanwhile. See journal/bugs/foreign-queue-holds-work.md.
TEST(AQueueThatOthersKeep, HoldsNothingBackOnANodeThatHasLittleToDo) {
  for (const std::size_t machines : {1U, 4U, 5U}) {
    SCOPED_TRACE(machines);
    Bottleneck link(1);
    link.run(3s);
    link.queue_toward(machines, 300ms);
    link.split(10s);
    link.keep_split_for(30s);
    EXPECT_LT(link.slowest().clear, 20ms);
    EXPECT_LT(link.slowest().queued, 1700ms);
    EXPECT_LE(link.slowest().failed, 2250ms);
    EXPECT_EQ(link.failed(), 500);
    EXPECT_TRUE(link.each_success_was_applied_once());
  }
}

// See journal/bugs/smallest-windows-overflow-a-queue.md.
TEST(AnOverloadedLink, KnownIssueIfOneContactFromEachNodeOverflowsItsQueueLivePeersFail) {
  Bottleneck link(30);
  link.limit_queue(200ms);
  link.run(3s);
  link.set_load(500);
  link.run(10s);
  link.advance(60s);
  EXPECT_GT(link.failed(), 0);
}

}  // namespace
}  // namespace stile::protocol
