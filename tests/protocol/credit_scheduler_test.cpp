// The scheduler of credits, before a model of a link: a queue for each card, first in, first out.
#include <gmock/gmock.h>

#include <deque>
#include <list>
#include <random>

#include "protocol/credits/meter.hpp"

namespace stile::protocol {
namespace {

constexpr std::uint64_t kPiece = 64 << 10;
constexpr std::uint64_t kBlock = 2 << 20;
constexpr std::uint64_t kEndless = std::uint64_t{1} << 40U;
constexpr Rate kGigabit{125'000'000};

class ContestedLink : public testing::Test {
 protected:
  struct Sender {
    explicit Sender(CreditScheduler& scheduler) : member(scheduler) {}

    CreditScheduler::Member member;
    Meter meter;
    Priority priority = Priority::normal;
    std::uint64_t wanted = 0;
    Duration per_piece{};  ///< On its own link.
    bool is_dead = false;

    std::uint64_t sent = 0;
    std::uint64_t arrived = 0;
    Instant free_at{};
    Instant asked_at{};
  };

  Sender& add(std::uint64_t bytes, Priority priority = Priority::normal, std::size_t rank = 0) {
    Sender& sender = senders.emplace_back(schedulers.at(rank));
    sender.priority = priority;
    sender.wanted = bytes;
    sender.meter.handle_credit(schedulers.at(rank).credit_of(nullptr, now));
    sender.meter.begin_train(0);
    return sender;
  }
  void add_endless(int count, Duration per_piece = {}, std::size_t rank = 0) {
    for (; count > 0; --count) add(kEndless, Priority::normal, rank).per_piece = per_piece;
  }

  /// Gives the share of the link that was used.
  double run(Duration time) {
    const std::uint64_t before = carried_bytes_;
    longest_queue = {};
    for (const Instant until = now + time; now < until; now += 100us) {
      for (Sender& each : senders) send(each);
      for (std::deque<Packet>& queue : queues_) {
        for (; !queue.empty() && queue.front().due <= now; queue.pop_front())
          receive(queue.front());
      }
    }
    return static_cast<double>(carried_bytes_ - before) / static_cast<double>(link.bytes_in(time));
  }

  Duration time_of(const Sender& sender) {
    const Instant began = now;
    while (sender.arrived < sender.wanted && now < began + 10s) run(1ms);
    return now - began;
  }

  [[nodiscard]] bool is_metering() const { return schedulers[0].is_metering(now); }

  Rate link = kGigabit;
  std::uint8_t cards = 1;  ///< They share that rate evenly, and have one lane each.
  bool sends_to_many = false;
  Instant now{1h};
  Duration longest_queue{};
  std::array<CreditScheduler, 4> schedulers;
  std::list<Sender> senders;

 private:
  struct Packet {
    Sender* sender;
    std::uint64_t bytes;
    std::optional<wire::Demand> demand;
    Instant due;
    unsigned card;
  };

  unsigned card_for(const Sender& sender) {
    for (std::uint8_t lane = 0; lane < cards; ++lane) {
      if (sender.meter.prefers(LaneId{lane})) return lane;
    }
    return static_cast<unsigned>(random_() % cards);
  }

  // Without credits, TCP keeps two pieces of each in the queue.
  void send(Sender& sender) {
    if (sender.is_dead) return;
    CreditScheduler& scheduler = sender.member.scheduler();
    if (sender.member.take_news())
      sender.meter.handle_credit(scheduler.credit_of(&sender.member, now));
    const bool may_send = sender.meter.is_on() ? sender.meter.room(sender.sent) > 0
                                               : sender.sent - sender.arrived < 2 * kPiece;
    if (sender.sent == sender.wanted || now < sender.free_at) return;
    if (!may_send && (!sender.meter.is_on() || (now < sender.asked_at + kLapse))) return;
    const std::uint64_t bytes = may_send ? std::min(kPiece, sender.wanted - sender.sent) : 0;
    sender.sent += bytes;
    sender.free_at = now + sender.per_piece * bytes / kPiece;
    std::optional<wire::Demand> demand;
    if (sender.meter.is_on()) {
      demand = sender.meter.make_demand(sender.sent, sender.wanted);
      sender.asked_at = now;
    }
    const unsigned card = card_for(sender);
    Instant& free_at = card_free_at_.at(card);
    free_at = std::max(free_at, now) + link.time_for(bytes * cards);
    longest_queue = std::max(longest_queue, free_at - now);
    queues_.at(card).push_back({&sender, bytes, demand, free_at, card});
  }

  void receive(const Packet& packet) {
    Sender& sender = *packet.sender;
    CreditScheduler& scheduler = sender.member.scheduler();
    carried_bytes_ += packet.bytes;
    sender.arrived += packet.bytes;
    scheduler.observe_bytes(packet.bytes, now, static_cast<CardLanes>(1U << packet.card));
    if (packet.demand) {
      return scheduler.handle_demand(sender.member, *packet.demand, sender.priority, {[](void*) {}},
                                     now);
    }
    scheduler.handle_trickle(sender.member, sender.priority, now, sends_to_many);
    sender.meter.handle_credit(scheduler.credit_of(nullptr, now));
  }

  std::array<std::deque<Packet>, 3> queues_;
  std::array<Instant, 3> card_free_at_{};
  std::minstd_rand random_;
  std::uint64_t carried_bytes_ = 0;
};

TEST_F(ContestedLink, IsLeftToTcpWhileFewShareIt) {
  add_endless(7);
  run(2s);
  EXPECT_FALSE(is_metering());
}

TEST_F(ContestedLink, IsLeftToTcpInAnAllToAllUnlessPrioritiesDiffer) {
  sends_to_many = true;
  add_endless(32);
  run(2s);
  EXPECT_FALSE(is_metering());
  add(kEndless, Priority::urgent);
  run(1s);
  EXPECT_TRUE(is_metering());
}

TEST_F(ContestedLink, StaysFullWithAShortQueueAndEqualShares) {
  add_endless(32);
  run(1s);
  EXPECT_GT(run(3s), 0.99);
  EXPECT_LT(longest_queue, 3ms);
  const auto [least, most] = std::ranges::minmax_element(senders, {}, &Sender::arrived);
  EXPECT_LT(most->arrived, least->arrived * 11 / 10);
}

TEST_F(ContestedLink, OfThreeCardsStaysFullWithShortQueues) {
  cards = 3;
  add_endless(32);
  run(2s);
  EXPECT_GT(run(3s), 0.99);
  EXPECT_LT(longest_queue, 6ms);
}

TEST_F(ContestedLink, GivesAShortTrainMostOfItself) {
  add_endless(32);
  run(1s);
  EXPECT_LT(time_of(add(kBlock)), kGigabit.time_for(kBlock) * 3 / 2);
}

// The scene of `stile-bench scenario mix`, with its targets.
TEST_F(ContestedLink, LetsShortWorkPassThirtyTwoSendersOfLongTrains) {
  constexpr std::uint64_t kTrain = 8 * kBlock;
  std::array<Sender*, 32> bulk{};
  for (Sender*& sender : bulk) sender = &add(kTrain);
  std::list<std::pair<const Sender*, Instant>> waiting;
  double used = 0;
  for (Duration at{}; at < 12s; at += 1ms) {
    const bool is_warm = at >= 2s && at < 10s;
    if (is_warm && at % 20ms == 0ms) waiting.emplace_back(&add(32 << 10), now);
    if (is_warm && at % 200ms == 10ms) waiting.emplace_back(&add(kBlock), now);
    used += run(1ms) / 12'000;
    std::erase_if(waiting,
                  [](const auto& each) { return each.first->arrived == each.first->wanted; });
    for (const auto& [sender, since] : waiting)
      ASSERT_LT(now - since, sender->wanted == kBlock ? 60ms : 20ms) << "at " << at / 1ms << " ms";
    for (Sender* const sender : bulk) {
      if (sender->arrived < sender->wanted) continue;
      sender->wanted += kTrain;
      sender->meter.begin_train(sender->sent);
    }
  }
  EXPECT_GT(used, 0.95);
  const auto [least, most] = std::ranges::minmax(bulk, {}, &Sender::arrived);
  EXPECT_LT(most->arrived, least->arrived * 13 / 10);
}

TEST_F(ContestedLink, ServesAnUrgentTrainBeforeAShorterOne) {
  add_endless(8);
  run(1s);
  const Sender& shorter = add(2 * kBlock);
  EXPECT_LT(time_of(add(8 * kBlock, Priority::urgent)), kGigabit.time_for(10 * kBlock));
  EXPECT_LT(shorter.arrived, kBlock);
}

TEST_F(ContestedLink, LeavesLongTrainsAThirdOfTheirShareThoughShortOnesNeverCease) {
  add_endless(16);
  run(1s);
  const std::uint64_t before = senders.front().arrived;
  const Instant began = now;
  while (now < began + 2s) {
    add(kBlock);
    time_of(add(kBlock));
  }
  EXPECT_GT(senders.front().arrived - before, kGigabit.bytes_in(now - began) / 18 * 3 / 10);
}

TEST_F(ContestedLink, LetsNoClassStarve) {
  const Sender& urgent = add(kEndless, Priority::urgent);
  const Sender& bulk = add(kEndless, Priority::bulk);
  run(1s);
  const std::uint64_t before = bulk.arrived;
  run(1s);
  EXPECT_THAT(bulk.arrived - before, testing::AllOf(testing::Gt(kGigabit.bytes_in(100ms)),
                                                    testing::Lt(kGigabit.bytes_in(250ms))));
  EXPECT_GT(urgent.arrived, bulk.arrived);
}

TEST_F(ContestedLink, TakesBackTheCreditOfSendersThatFallSilent) {
  add_endless(8);
  run(1s);
  for (int round = 0; round < 20; ++round) {
    Sender& doomed = add(3 * kBlock, Priority::urgent);
    run(10ms);
    doomed.is_dead = true;
    run(300ms);
    EXPECT_TRUE(is_metering());
  }
  EXPECT_GT(run(1s), 0.99);
  EXPECT_LT(longest_queue, 5ms);
}

TEST_F(ContestedLink, IsNotLeftIdleForSlowSenders) {
  add_endless(32, 16 * kGigabit.time_for(kPiece));
  run(1s);
  EXPECT_GT(run(10s), 0.93);
}

TEST_F(ContestedLink, CostsLittleWhereTheSendersAreTheLimit) {
  add_endless(32, 64 * kGigabit.time_for(kPiece));
  EXPECT_GT(run(20s), 0.5 * 0.95);
}

TEST_F(ContestedLink, FollowsAChangeOfItsRate) {
  add_endless(32);
  run(3s);
  for (const Rate rate : {kGigabit / 4, kGigabit}) {
    link = rate;
    run(6s);
    EXPECT_GT(run(1s), 0.98);
    EXPECT_LT(longest_queue, link.time_for(6 * kPiece));
  }
}

TEST_F(ContestedLink, HasOneQueueForAllTheRanksOfACard) {
  for (std::size_t rank = 0; rank < schedulers.size(); ++rank) add_endless(8, {}, rank);
  run(2s);
  EXPECT_GT(run(2s), 0.99);
  EXPECT_LT(longest_queue, 8ms);
}

TEST_F(ContestedLink, SetsTheLastSenderFree) {
  for (int count = 0; count < 8; ++count) add(4 * kBlock);
  const Sender& last = add(kEndless);
  run(400ms);
  ASSERT_TRUE(last.meter.is_on());
  run(1s);
  EXPECT_FALSE(last.meter.is_on());
}

}  // namespace
}  // namespace stile::protocol
