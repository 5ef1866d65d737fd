// The target's rules for tickets, with no network and no clock.
#include "node/tickets/ledger.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <list>
#include <random>
#include <thread>

namespace stile::node {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kAlice = 1;
constexpr std::uint64_t kBob = 2;

class Ledgers : public testing::Test {
 protected:
  std::uint64_t open(std::uint64_t writer, bool exclusive = false) {
    return ledger_.open(writer, exclusive, now_).value_or(0);
  }
  std::uint64_t standing(std::uint64_t writer) {
    return ledger_.open_standing(writer, now_).value_or(0);
  }
  bool pull(AddressRange range) {
    Ledger::Copy copy;
    if (!ledger_.begin_own(copy, now_)) return true;
    const bool admitted = ledger_.admit(copy, range);
    ledger_.end(copy);
    return admitted;
  }
  bool begin(Ledger::Copy& copy, std::uint64_t ticket, AddressRange range) {
    ledger_.begin(copy, static_cast<std::uint32_t>(ticket), now_);
    return ledger_.admit(copy, range);
  }
  bool write(std::uint64_t ticket, AddressRange range) {
    Ledger::Copy copy;
    const bool admitted = begin(copy, ticket, range);
    ledger_.end(copy);
    return admitted;
  }

  Ledger ledger_;
  Instant now_{};
};

TEST(LedgersNumbers, AreKnownOnlyIfTheyHaveBeenGivenAndAreOpenOrRecent) {
  Ledger ledger(UINT32_MAX - 100);
  const auto give = [&] { return ledger.open(kAlice, false, {}).value_or(0); };
  const auto knows = [&](std::uint64_t it) { return ledger.knows(static_cast<std::uint32_t>(it)); };
  EXPECT_FALSE(knows(UINT32_MAX - 100) || knows(UINT32_MAX - 99) || knows(0));
  const std::uint64_t kept = give();
  const std::uint64_t closed = give();
  ledger.close(closed);
  EXPECT_TRUE(knows(kept) && knows(closed));
  EXPECT_FALSE(knows(kept - 1) || knows(closed + 1));
  std::uint64_t newest = 0;
  while (newest < closed + Ledger::kRememberedNumbers) ledger.close(newest = give());
  EXPECT_TRUE(knows(kept) && knows(closed + 1) && knows(newest));
  EXPECT_FALSE(knows(closed) || knows(newest + 1));
}

TEST(AStrangersTickets, CountOnlyUntilItsNextWrongKeyButForOne) {
  TicketHolders holders;
  const auto counts = [&](std::uint64_t it) { return TicketHolders(holders).admit(it, kAlice); };
  for (std::uint64_t ticket = 1; ticket <= 200; ++ticket)
    holders.note(ticket, ticket % 2 == 0 ? kAlice : kBob);
  EXPECT_EQ(std::ranges::count_if(std::array{0, 1, 2, 199, 200, 202}, counts), 2);
  holders.note_wrong_key(kAlice);
  holders.note(201, kAlice);
  std::size_t left = 0;
  for (std::uint64_t ticket = 0; ticket <= 200; ++ticket) left += counts(ticket) ? 1 : 0;
  EXPECT_EQ(left, 1U);
  EXPECT_TRUE(counts(201) && holders.admit(1, kBob));
}

TEST(AStrangersTickets, SoonServeThoughEachOfItsPutsHasEndedThoseOnTheirWay) {
  for (const std::uint64_t in_flight : {1, 16, 5000}) {
    TicketHolders holders;
    std::uint64_t ticket = 1;
    for (; ticket <= 4 * in_flight; ++ticket) {
      holders.note(ticket, kAlice);
      if (ticket > in_flight && holders.admit(ticket - in_flight, kAlice)) break;
      holders.note_wrong_key(kAlice);
    }
    EXPECT_LE(ticket, 4 * in_flight);
  }
}

TEST(AHoldersTickets, OutlastItsWrongKeysButNotACrowdOfOtherHolders) {
  TicketHolders holders;
  for (const std::uint64_t ticket : {1, 2, 3}) holders.note(ticket, kAlice);
  ASSERT_TRUE(holders.admit(1, kAlice));
  holders.note_wrong_key(kAlice);
  for (std::uint64_t other = 0; other < 2 * TicketHolders::kRememberedProcesses; ++other) {
    ASSERT_TRUE(other > TicketHolders::kRememberedProcesses || holders.admit(3, kAlice));
    holders.note(4 + other, 100 + other);
  }
  EXPECT_FALSE(holders.admit(3, kAlice));
}

TEST_F(Ledgers, AnOlderTicketIsRefusedJustWhereAnotherWritersNewerOneHasWritten) {
  const std::uint64_t older = open(kAlice);
  const std::uint64_t newer = open(kBob);
  EXPECT_TRUE(write(older, {100, 200}));
  EXPECT_TRUE(write(newer, {100, 200}));
  ledger_.close(newer);
  EXPECT_FALSE(write(older, {199, 300}));
  EXPECT_FALSE(write(older, {0, 101}));
  EXPECT_TRUE(write(older, {0, 100}));
  EXPECT_TRUE(write(older, {200, 300}));
  ledger_.close(older);
  EXPECT_EQ(ledger_.remembered_ranges(), 0U);
}

using LedgersTimed = Ledgers;

// A device's landings keep a copy under way for each of their puts.
TEST_F(LedgersTimed, ACopyTakesNoLongerForTheNumberUnderWay) {
  const std::array tickets{open(kAlice), open(kBob)};
  std::list<Ledger::Copy> copies(100'000);
  const std::clock_t began = std::clock();
  for (std::uint64_t at = 0; Ledger::Copy & copy : copies) {
    EXPECT_TRUE(begin(copy, tickets.at(at % 2), {8 * at, 8 * at + 8}));
    ++at;
  }
  for (Ledger::Copy& copy : copies) ledger_.end(copy);
  EXPECT_LT(std::clock() - began, 5 * CLOCKS_PER_SEC);
}

TEST_F(LedgersTimed, ABufferInAFileTakesNoLongerToNoteForTheNumberBeforeIt) {
  const std::clock_t began = std::clock();
  for (std::uint64_t at = 0; at < 100'000; ++at) {
    const std::array file{os::SharedFile{16 * at, 16 * at + 8, 1, 7, 16 * at}};
    ledger_.note_files({16 * at, 16 * at + 8}, file);
  }
  EXPECT_LT(std::clock() - began, 5 * CLOCKS_PER_SEC);
}

TEST_F(Ledgers, AWritersOwnTicketsDoNotHideAnothersAtAnyDistance) {
  for (std::size_t between = 0; between < 2 * Ledger::kRecent; ++between) {
    const AddressRange page{100 * between, 100 * between + 100};
    const std::uint64_t older = open(kAlice);
    EXPECT_TRUE(write(open(kAlice), page));
    EXPECT_TRUE(write(older, page));
    EXPECT_TRUE(write(open(kBob), page));
    for (std::size_t count = 0; count < between; ++count) open(kAlice);
    EXPECT_FALSE(write(older, page)) << between;
  }
}

TEST_F(Ledgers, ATicketThatIsClosedOrWasNeverGivenWritesNothing) {
  const std::uint64_t ticket = open(kAlice);
  EXPECT_FALSE(write(ticket + 1, {0, 8}));
  ledger_.close(ticket);
  EXPECT_FALSE(write(ticket, {0, 8}));
}

TEST_F(Ledgers, ALoneWritersTicketsHaveNoOrderAndNothingIsRemembered) {
  const std::uint64_t older = open(kAlice);
  EXPECT_TRUE(write(open(kAlice), {0, 8}));
  EXPECT_TRUE(write(older, {0, 8}));
  EXPECT_EQ(ledger_.remembered_ranges(), 0U);
}

TEST_F(Ledgers, ACopyUnderWayKeepsNewerTicketsOffItsBytesThoughItsOwnIsClosedAndForgotten) {
  const std::uint64_t older = open(kAlice);
  Ledger::Copy slow;
  EXPECT_TRUE(begin(slow, older, {0, 8}));
  ledger_.close(older);
  const std::uint64_t newer = open(kBob);
  for (std::uintptr_t at = 8; at < 50'000; ++at) EXPECT_TRUE(write(newer, {at, at + 1}));
  EXPECT_LT(ledger_.remembered_ranges(), 10'000U);
  EXPECT_FALSE(write(newer, {7, 9}));
  ledger_.end(slow);
  EXPECT_TRUE(write(newer, {7, 9}));
}

TEST_F(Ledgers, AnExclusiveTicketHoldsOthersBackUntilItIsClosedOrStalls) {
  const std::uint64_t first = open(kAlice, true);
  for (int step = 0; step < 5; ++step) {
    now_ += Ledger::kStalledAfter - 1ms;
    EXPECT_EQ(open(kBob), 0U);
    EXPECT_TRUE(write(first, {0, 8}));
  }
  EXPECT_NE(open(kAlice), 0U);
  ledger_.close(first);
  const std::uint64_t stalled = open(kBob, true);
  EXPECT_EQ(open(kAlice, true), 0U);
  now_ += Ledger::kStalledAfter;
  EXPECT_TRUE(write(open(kAlice), {0, 8}));
  EXPECT_FALSE(write(stalled, {0, 8}));
}

TEST_F(Ledgers, AnUnusedTicketLapsesOnlyWhenAnotherWriterComes) {
  const std::uint64_t queued = open(kAlice);
  now_ += Ledger::kLapsesAfter;
  ledger_.close(open(kAlice));
  EXPECT_TRUE(write(queued, {0, 8}));
  now_ += Ledger::kLapsesAfter;
  EXPECT_TRUE(write(open(kBob), {8, 16}));
  EXPECT_EQ(ledger_.remembered_ranges(), 0U);
  EXPECT_FALSE(write(queued, {0, 8}));
}

TEST_F(Ledgers, TooManyRangesCloseTheTicketsForWhichTheyWereKept) {
  const std::uint64_t dead = open(kAlice);
  const std::uint64_t busy = open(kBob);
  for (std::uintptr_t at = 0; at < Ledger::kMaxRanges + 20'000; ++at) {
    ASSERT_TRUE(write(busy, {at, at + 1}));
  }
  EXPECT_LT(ledger_.remembered_ranges(), 10'000U);
  EXPECT_FALSE(write(dead, {0, 1}));
}

TEST_F(Ledgers, PagesThatAreWrittenOverAndOverCostASlowWriterNothing) {
  const std::uint64_t slow = open(kAlice);
  for (int batch = 0; batch < 20; ++batch) {
    const std::uint64_t ticket = open(kBob);
    for (std::uintptr_t at = 1; at <= 5000; ++at) ASSERT_TRUE(write(ticket, {at, at + 1}));
    ledger_.close(ticket);
  }
  EXPECT_LT(ledger_.remembered_ranges(), 10'000U);
  EXPECT_TRUE(write(slow, {0, 1}));
}

TEST_F(Ledgers, TooManyTicketsCloseTheOldest) {
  const std::uint64_t oldest = open(kAlice);
  for (std::size_t count = 0; count < Ledger::kMaxTickets; ++count) open(kAlice);
  EXPECT_FALSE(write(oldest, {0, 1}));
  EXPECT_TRUE(write(oldest + 1, {0, 1}));
}

TEST_F(Ledgers, WhatAStandingTicketWritesIsSafeFromEveryTicketGivenBeforeThat) {
  const std::uint64_t living = standing(kAlice);
  const std::array dead{standing(kBob), open(3)};
  EXPECT_TRUE(write(living, {0, 8}));
  for (const std::uint64_t each : dead) EXPECT_FALSE(write(each, {7, 9}));
  EXPECT_TRUE(write(living, {0, 8}));
  EXPECT_TRUE(write(dead[0], {8, 16}));
  EXPECT_FALSE(write(living, {8, 16}));
  EXPECT_TRUE(write(standing(kAlice), {8, 16}));
}

TEST_F(Ledgers, ThatHoldsForATicketGivenDuringItsCopy) {
  Ledger::Copy slow;
  EXPECT_TRUE(begin(slow, standing(kAlice), {0, 8}));
  const std::uint64_t dead = open(kBob);
  EXPECT_TRUE(ledger_.admit(slow, {0, 8}));
  ledger_.end(slow);
  EXPECT_FALSE(write(dead, {0, 8}));
}

TEST_F(Ledgers, ALoneWritersStandingTicketsLapseAndNothingIsRemembered) {
  const std::uint64_t first = standing(kAlice);
  EXPECT_TRUE(write(standing(kAlice), {0, 8}));
  EXPECT_TRUE(write(first, {0, 8}));
  EXPECT_EQ(ledger_.remembered_ranges(), 0U);
  now_ += Ledger::kStandingLapsesAfter;
  EXPECT_TRUE(pull({0, 8}));
  EXPECT_EQ(ledger_.remembered_ranges(), 0U);
  EXPECT_FALSE(write(first, {8, 16}));
}

TEST_F(Ledgers, AStandingTicketCannotOvertakeAnExclusiveOne) {
  const std::uint64_t busy = standing(kAlice);
  const std::uint64_t starved = open(kBob, true);
  EXPECT_FALSE(write(busy, {0, 8}));
  EXPECT_EQ(standing(kAlice), 0U);
  EXPECT_TRUE(write(starved, {0, 8}));
}

TEST_F(Ledgers, NorCanAPullUntilThatIsClosedOrStalls) {
  const std::uint64_t starved = open(kBob, true);
  EXPECT_FALSE(pull({0, 8}));
  EXPECT_TRUE(write(starved, {0, 8}));
  ledger_.close(starved);
  EXPECT_TRUE(pull({0, 8}));
  const std::uint64_t dead = open(kBob, true);
  now_ += Ledger::kStalledAfter;
  EXPECT_TRUE(pull({0, 8}));
  EXPECT_FALSE(write(dead, {0, 8}));
}

TEST_F(Ledgers, APullWaitsForACopyUnderWayAndIsThenSafeFromEarlierTickets) {
  const std::uint64_t dead = open(kAlice);
  Ledger::Copy slow;
  EXPECT_TRUE(begin(slow, dead, {0, 8}));
  EXPECT_FALSE(pull({4, 12}));
  ledger_.end(slow);
  EXPECT_TRUE(pull({4, 12}));
  EXPECT_FALSE(write(dead, {11, 16}));
  EXPECT_TRUE(write(dead, {12, 16}));
  EXPECT_TRUE(write(open(kAlice), {0, 16}));
}

TEST_F(Ledgers, TwoMappingsOfOneFileAreTheSameBytesUntilOneIsReplaced) {
  const std::array first{os::SharedFile{1000, 2000, 1, 7, 0}};
  const std::array second{os::SharedFile{5000, 5500, 1, 7, 500},
                          os::SharedFile{5500, 6000, 1, 8, 0}};
  ledger_.note_files({1000, 2000}, first);
  ledger_.note_files({4000, 6000}, second);
  const std::uint64_t dead = open(kAlice);
  EXPECT_TRUE(write(open(kBob), {4990, 5010}));
  EXPECT_FALSE(write(dead, {1509, 1510}));
  EXPECT_FALSE(write(dead, {4990, 4991}));
  EXPECT_TRUE(write(dead, {900, 1500}));
  EXPECT_TRUE(write(dead, {1510, 2100}));
  EXPECT_TRUE(write(dead, {5500, 6000}));
  ledger_.note_files({1500, 1505}, {});
  EXPECT_TRUE(write(dead, {1500, 1505}));
  EXPECT_FALSE(write(dead, {1505, 1506}));
  ledger_.note_files({1500, 1505}, std::array{os::SharedFile{1500, 1505, 1, 7, 500}});
  EXPECT_FALSE(write(dead, {1400, 1501}));
  EXPECT_FALSE(write(dead, {1509, 1510}));
  EXPECT_TRUE(write(dead, {1000, 1500}));
}

// Writers live for a while, and use any ticket that they have. Their puts are admitted at any later
// time, and land at any time until their copy ends.
TEST_F(Ledgers, NoDeadWritersByteLandsOnAWriteOrAPullThatBeganAfterItsDeath) {
  struct Write {
    std::uint64_t writer = 0;  // 0 for a pull.
    std::uint64_t ticket = 0;
    unsigned began = 0;
    AddressRange range;
    Ledger::Copy copy;
  };
  std::mt19937 dice(1);
  constexpr unsigned kSteps = 200'000;
  std::vector<unsigned> latest_began(100'000);
  std::vector<unsigned> died_at(kSteps + 4, kSteps);
  std::array<Author, 4> living{{{0, 0}, {0, kSteps + 1}, {0, kSteps + 2}, {0, kSteps + 3}}};
  std::list<Write> held;
  std::list<Write> copying;
  const auto any_of = [&](auto& list) { return std::next(list.begin(), dice() % list.size()); };
  unsigned landed = 0;
  unsigned overwritten = 0;
  for (unsigned step = 1; step < kSteps; ++step, now_ += 1ms) {
    Author& author = living.at(dice() % living.size());
    if (author.writer != 0 && dice() % 20 == 0) {
      died_at[std::exchange(author, {0, step}).writer] = step;
      continue;
    }
    if (author.writer != 0 && (author.ticket == 0 || dice() % 10 == 0))
      author.ticket = standing(author.writer);
    Write& added = held.emplace_back();
    const std::uintptr_t at = dice() % (dice() % 2 == 0 ? 500 : latest_began.size() - 40);
    added.writer = author.writer;
    added.ticket = author.writer != 0 && dice() % 50 == 0 ? open(author.writer) : author.ticket;
    added.began = step;
    added.range = {at, at + dice() % 40};
    if (held.size() < 50) continue;

    copying.splice(copying.end(), held, any_of(held));
    Write& next = copying.back();
    const bool admitted =
        next.writer != 0 ? begin(next.copy, next.ticket, next.range) : pull(next.range);
    if (!admitted) next.range = {};
    if (copying.size() < 8) continue;
    const auto done = any_of(copying);
    for (std::uintptr_t byte = done->range.begin; byte < done->range.end; ++byte, ++landed) {
      if (latest_began[byte] > died_at[done->writer]) ++overwritten;
      latest_began[byte] = done->began;
    }
    ledger_.end(done->copy);
    copying.erase(done);
  }
  for (Write& each : copying) ledger_.end(each.copy);
  EXPECT_EQ(overwritten, 0U);
  EXPECT_GT(landed, 1'000'000U);
}

// The bytes are not atomic, so ThreadSanitizer sees two copies that meet.
TEST_F(Ledgers, CopiesOfStandingTicketsOwnTicketsAndPullsNeverMeet) {
  std::vector<std::uint8_t> memory(40'000);
  const auto work = [&](std::uint8_t writer) {
    std::mt19937 dice(writer);
    std::uint64_t ticket = 0;
    for (int admitted = 0; admitted < 20'000;) {
      Ledger::Copy copy;
      if (writer != 0) {
        ledger_.begin(copy, static_cast<std::uint32_t>(ticket), now_);
      } else if (!ledger_.begin_own(copy, now_)) {
        continue;
      }
      const std::uintptr_t at = dice() % (dice() % 2 == 0 ? 100 : memory.size() - 32);
      const bool may_write = ledger_.admit(copy, {at, at + 32});
      if (may_write) {
        const auto bytes = std::span(memory).subspan(at, 32);
        std::ranges::fill(bytes, writer);
        EXPECT_EQ(std::ranges::count(bytes, writer), 32);
        ++admitted;
      }
      ledger_.end(copy);
      if (may_write || writer == 0) continue;
      ledger_.close(std::exchange(ticket, writer == 1 ? open(writer) : standing(writer)));
    }
  };
  std::array<std::jthread, 4> threads;
  for (std::uint8_t writer = 0; std::jthread & thread : threads)
    thread = std::jthread(work, writer++);
}

// Admitted bytes land at any time until their copy ends. Each ticket has a writer of its own.
TEST_F(Ledgers, NoByteEverGoesBackToAnOlderTicket) {
  struct Landing {
    Ledger::Copy copy;
    std::uint64_t ticket = 0;
    AddressRange range;
  };
  std::mt19937 dice(1);
  std::vector<std::uint64_t> memory(200'000);
  std::array<std::uint64_t, 6> tickets{};
  std::list<Landing> landings;
  unsigned landed = 0;
  unsigned overwritten = 0;
  for (unsigned step = 1; step < 300'000; ++step) {
    const std::size_t slot = dice() % tickets.size();
    if (dice() % (4U << 2 * slot) == 0) ledger_.close(std::exchange(tickets[slot], open(step)));
    Landing& added = landings.emplace_back();
    const std::uintptr_t at = dice() % (dice() % 2 == 0 ? 300 : memory.size() - 40);
    added.ticket = tickets[slot];
    added.range = {at, at + dice() % 40};
    if (!begin(added.copy, added.ticket, added.range)) added.range = {};
    if (landings.size() < 8) continue;
    const auto done = std::next(landings.begin(), static_cast<int>(dice() % landings.size()));
    for (std::uintptr_t byte = done->range.begin; byte < done->range.end; ++byte, ++landed) {
      if (std::exchange(memory[byte], done->ticket) > done->ticket) ++overwritten;
    }
    ledger_.end(done->copy);
    landings.erase(done);
  }
  for (Landing& each : landings) ledger_.end(each.copy);
  EXPECT_EQ(overwritten, 0U);
  EXPECT_GT(landed, 1'000'000U);
}

}  // namespace
}  // namespace stile::node
