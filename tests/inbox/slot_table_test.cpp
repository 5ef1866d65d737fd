// Who gets an inbox's slots, on a clock of the test's own.
#include "handoff/inbox/slot_table.hpp"

#include <ctime>
#include <deque>

#include "inbox/boxes.hpp"

namespace stile::test {
namespace {

using namespace handoff;
using Kind = InboxRequest::Kind;

struct Slots : testing::Test {
  struct Sender {
    std::uint64_t stream = 0;
    std::uint64_t wanted = 0;
    std::uint64_t arrived = 0;
    std::deque<RegionKey> keys{};
    Instant asks_at{};
  };

  Errc ask(Sender& sender, Kind kind) {
    InboxRequest request{sender.stream,      sender.wanted, kind, 0, 1,
                         sender.arrived + 1, sender.stream};
    if (kind <= Kind::resume) sender.keys.clear();
    if (kind == Kind::commit) {
      request.key = sender.keys.at(0);
      sender.keys.pop_front();
    }
    const auto result = asked->handle(node.address(), std::as_bytes(std::span(&request, 1)), now);
    if (const auto answer = result.as<InboxAnswer>()) {
      sender.arrived = answer->arrived;
      sender.asks_at = now + 1us * answer->retry_us;
      std::ranges::remove_copy(answer->keys, std::back_inserter(sender.keys), RegionKey{});
    }
    return result.status;
  }
  Sender open(std::uint64_t stream, std::uint64_t wanted) {
    Sender sender{stream, wanted};
    EXPECT_EQ(ask(sender, Kind::open), Errc::ok);
    return sender;
  }
  void send_all_it_may(Sender& sender) {
    EXPECT_EQ(ask(sender, Kind::claim), Errc::ok);
    while (!sender.keys.empty() && sender.arrived < sender.wanted) {
      ASSERT_EQ(ask(sender, Kind::commit), Errc::ok);
    }
  }

  static constexpr std::size_t kSlots = 8;
  static constexpr std::size_t kStreams = 20;
  std::array<std::byte, kSlots> memory{};
  Node node = must(Node::start({}));
  Region region = must(node.register_region(memory));
  SlotTable table{region, kSlots, 1, kStreams};
  SlotTable* asked = &table;
  Instant now = Clock::now();
};

TEST_F(Slots, AreNotAllClaimedByOneSenderThatThenSticks) {
  Sender stuck = open(1, 1000);
  for (int claim = 0; claim < 10; ++claim) ask(stuck, Kind::claim);
  EXPECT_EQ(stuck.keys.size(), kSlots / 2);
  EXPECT_FALSE(open(2, 1).keys.empty());
}

// It passes only if it sees its bug: journal/bugs/dead-senders-keep-their-shares.md.
TEST_F(Slots, KnownIssueDeadSendersKeepTheirShares) {
  for (std::uint64_t dead = 0; dead < 3; ++dead) open(dead, 1);
  now += 1min;
  Sender alone = open(3, 1000);
  for (int claim = 0; claim < 10; ++claim) ask(alone, Kind::claim);
  EXPECT_LT(alone.keys.size(), kSlots / 2);
}

TEST_F(Slots, DoNotWaitForSendersThatHaveStoppedAskingForThem) {
  Sender filler = open(0, kSlots);
  while (table.ready() < kSlots) send_all_it_may(filler);
  for (std::uint64_t gone = 1; gone <= kSlots; ++gone) open(gone, 1);
  Sender patient = open(kSlots + 1, 1);
  while (table.ready() > 0) table.release(table.take().offset, now);
  for (int round = 0; round < 5; ++round, now += 20ms) send_all_it_may(patient);
  EXPECT_EQ(patient.arrived, 1U);
}

TEST_F(Slots, GoInTurnToADistantSenderThatIsAlwaysLateToAsk) {
  Sender near = open(0, 1000);
  while (table.ready() < kSlots) send_all_it_may(near);
  Sender distant = open(1, 1000);
  for (int tick = 1; tick <= 400; ++tick) {
    now += 5ms;
    if (tick % 8 == 0) table.release(table.take().offset, now);
    send_all_it_may(near);
    if (tick % 40 == 0) send_all_it_may(distant);
  }
  EXPECT_GE(distant.arrived, 15U);
}

TEST_F(Slots, KeepUpWithTheirReceiverHoweverLongTheLineIs) {
  SlotTable roomy(region, kSlots, 1);
  asked = &roomy;
  std::vector<Sender> senders;
  while (senders.size() < 2000) senders.push_back(open(senders.size(), 1000));
  std::size_t received = 0;
  std::size_t late_polls = 0;
  for (int tick = 0; tick < 1000; ++tick, now += 1ms) {
    for (Sender& each : senders) {
      if (now < each.asks_at) continue;
      send_all_it_may(each);
      late_polls += tick >= 500 ? 1 : 0;
    }
    if (roomy.ready() == 0) continue;
    roomy.release(roomy.take().offset, now);
    ++received;
  }
  EXPECT_GE(received, 850U);
  EXPECT_LT(late_polls / 500, 25U) << "polls for each block";
}

struct TricklingSenders : Slots {
  /// As many as there are slots have asked, and then made no call for two seconds. Some have just
  /// landed a byte.
  bool is_a_slot_taken_back(std::size_t holders, std::size_t trickling) {
    std::vector<std::byte> bytes(holders);
    const Region slots = must(node.register_region(bytes));
    SlotTable fresh{slots, holders, 1};
    const auto open_stream = [&](std::uint64_t stream, Instant at) {
      const InboxRequest request{stream, 1, Kind::open, 0, 1, 1, stream};
      const auto result = fresh.handle(node.address(), std::as_bytes(std::span(&request, 1)), at);
      return result.as<InboxAnswer>().value();
    };
    const CompletionQueue completions;
    Endpoint endpoint = node.connect(node.address(), completions);
    for (std::size_t stream = 0; stream < holders; ++stream) {
      const InboxAnswer answer = open_stream(stream, now - 2s);
      if (stream >= trickling) continue;
      RegionHandle handle = slots.handle();
      handle.key = answer.keys[0];
      must(endpoint.put(std::as_bytes(std::span("x", 1)), handle.at(answer.slots[0]), Tag{}));
      EXPECT_TRUE(completions.wait(kPatience).value().ok());
    }
    return open_stream(holders, now).keys[0] != RegionKey{};
  }
};

TEST_F(TricklingSenders, LetASilentOneKeepItsSlotOnlyIfThereAreSeveral) {
  EXPECT_TRUE(is_a_slot_taken_back(3, 1));
  EXPECT_FALSE(is_a_slot_taken_back(3, 2));
}

TEST_F(TricklingSenders, KnownIssueOneIsEnoughInACrowd) {
  EXPECT_TRUE(is_a_slot_taken_back(64, 0));
  EXPECT_FALSE(is_a_slot_taken_back(64, 1));
}

TEST_F(Slots, GoToWaitingSendersInTurnHoweverOftenOneAsks) {
  std::vector<Sender> senders{open(0, 1000)};
  send_all_it_may(senders[0]);
  ASSERT_EQ(table.ready(), kSlots);
  while (senders.size() < kStreams) senders.push_back(open(senders.size(), 1000));
  for (std::size_t turn = 0; turn < 3 * kStreams; ++turn) {
    table.release(table.take().offset, now);
    for (int again = 0; again < 5; ++again) send_all_it_may(senders[0]);
    for (Sender& sender : senders) send_all_it_may(sender);
  }
  for (const Sender& each : senders) EXPECT_EQ(each.arrived, each.stream == 0 ? kSlots + 3 : 3);
}

TEST_F(Slots, ThatAreSpareStayWithAnIdleSenderUntilAnotherNeedsThem) {
  Sender idle = open(1, 1);
  send_all_it_may(idle);
  now += 1h;
  EXPECT_EQ(ask(idle, Kind::commit), Errc::ok);
  now += kIdlenessAllowed;
  Sender busy = open(2, 1000);
  send_all_it_may(busy);
  EXPECT_EQ(table.ready(), kSlots);
  EXPECT_EQ(ask(idle, Kind::commit), Errc::bad_key);
  EXPECT_EQ(ask(idle, Kind::resume), Errc::ok);
  EXPECT_EQ(idle.arrived, 2);
}

TEST_F(Slots, StayWithASenderWhoseBytesAreStillLanding) {
  const Instant start = now;
  now = start - 1h;
  Sender slow = open(1, 1);
  Endpoint endpoint = node.connect(node.address());
  must(endpoint.put(std::span(memory).last(1), {slow.keys.at(0), 0}, Tag{}));
  ASSERT_EQ(next_completion(node.completions()).code, Errc::ok);

  now = start;
  Sender busy = open(2, 1000);
  send_all_it_may(busy);
  EXPECT_EQ(table.status().revoked_slots, 0);
  now = Clock::now() + kSilenceAllowed;
  send_all_it_may(busy);
  EXPECT_EQ(busy.arrived, kSlots);
  must(endpoint.put(std::span(memory).last(1), {slow.keys.at(0), 0}, Tag{}));
  EXPECT_EQ(next_completion(node.completions()).code, Errc::bad_key);
}

TEST_F(Slots, AreKeptForBoundedlyManySendersAndAForgottenOneIsToldSo) {
  Sender first = open(0, 0);
  for (std::uint64_t stream = 1; stream < kStreams; ++stream) open(stream, 0);
  Sender newcomer{kStreams};
  now += kIdlenessAllowed;
  EXPECT_EQ(ask(newcomer, Kind::open), Errc::ok);
  EXPECT_EQ(ask(first, Kind::resume), Errc::peer_restarted);
}

struct AFullTable : Slots {
  Errc ask_as(std::uint64_t process, std::uint64_t stream, Kind kind = Kind::open) {
    Address sender = node.address();
    sender.incarnation = process;
    const InboxRequest request{stream, 0, kind, 0, 1, 1, stream};
    return table.handle(sender, std::as_bytes(std::span(&request, 1)), now).status;
  }
  void hear_from(std::uint64_t process, std::uint64_t streams) {
    for (std::uint64_t stream = 0; stream < streams; ++stream)
      ASSERT_EQ(ask_as(process, stream), Errc::ok);
  }
  /// Each of the others has one stream, and has been silent for that long.
  void fill_around(std::uint64_t live_streams, Duration silence) {
    for (std::uint64_t other = live_streams; other < kStreams; ++other) hear_from(other, 1);
    now += silence;
    hear_from(kLive, live_streams);
  }

  static constexpr std::uint64_t kLive = 100;
  static constexpr std::uint64_t kNewcomer = 101;
};

TEST_F(AFullTable, AdmitsANewcomerThoughTheProcessWithMostStreamsIsBusy) {
  fill_around(2, 1s);
  EXPECT_EQ(ask_as(kNewcomer, 0), Errc::ok);
}

TEST_F(AFullTable, ForgetsTheLongSilentBeforeASenderInAnOutage) {
  fill_around(2, 1h);
  now += 2s;
  EXPECT_EQ(ask_as(kNewcomer, 0), Errc::ok);
  EXPECT_EQ(ask_as(kLive, 0, Kind::resume), Errc::ok);
}

TEST_F(AFullTable, DoesNotForgetItsLatestSenderForHavingOneStreamMore) {
  fill_around(2, 1min);
  now += 2s;
  EXPECT_EQ(ask_as(kNewcomer, 0), Errc::ok);
  EXPECT_EQ(ask_as(kLive, 0, Kind::resume), Errc::ok);
}

TEST_F(AFullTable, KnownIssueOneProcessPushesOutASenderInALongOutage) {
  fill_around(kStreams - 1, 11min);
  now += kIdlenessAllowed;
  EXPECT_EQ(ask_as(kLive, kStreams), Errc::ok);
  EXPECT_EQ(ask_as(kStreams - 1, 0, Kind::resume), Errc::peer_restarted);
}

TEST_F(AFullTable, LetsNoProcessPushAnotherOut) {
  fill_around(kStreams - 1, 1min);
  EXPECT_EQ(ask_as(kLive, kStreams), Errc::try_again);
  now += kIdlenessAllowed;
  EXPECT_EQ(ask_as(kLive, kStreams), Errc::ok);
  EXPECT_EQ(ask_as(kStreams - 1, 0, Kind::resume), Errc::ok);
}

TEST_F(Slots, GoToNoSenderWhoseAddressAReceiverCouldNotRead) {
  Address sender = node.address();
  sender.lanes.back().socket.port = 0;
  const InboxRequest request{1, 1, Kind::open};
  EXPECT_EQ(table.handle(sender, std::as_bytes(std::span(&request, 1)), now).status,
            Errc::invalid_argument);
}

using SlotsTimed = Slots;

TEST_F(SlotsTimed, AFullTableAdmitsNewcomersAboutAsFastAsAnEmptyOne) {
  SlotTable large{region, kSlots, 1};
  Address sender = node.address();
  const auto cpu_time_to_admit = [&](std::size_t count) {
    const std::clock_t before = std::clock();
    for (; count > 0; --count) {
      ++sender.incarnation;
      now += kIdlenessAllowed;
      const InboxRequest request{1, 0, Kind::open};
      EXPECT_EQ(large.handle(sender, std::as_bytes(std::span(&request, 1)), now).status, Errc::ok);
    }
    return std::clock() - before;
  };
  const std::clock_t while_it_fills = cpu_time_to_admit(SlotTable::kMostStreams);
  EXPECT_LT(cpu_time_to_admit(SlotTable::kMostStreams / 4), 5 * while_it_fills);
}

}  // namespace
}  // namespace stile::test
