// The benchmark's checks, against a transport that gets one known thing wrong.
#include "bench/pair/run.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <vector>

namespace stile::bench::pair {
namespace {

enum class Flaw { none, stale_last_word, stale_middle, double_add, repeated_fetch };

// Every run has at least three operations: the first, a warm-up and a measured one.
constexpr std::uint64_t kFlawedOperation = 2;

// Made before the fork, so that each process has its end.
std::pair<Socket, Socket> wire;

class PlainSender final : public Sender {
 public:
  explicit PlainSender(const Side& side) : ring_(side.ring), socket_(std::move(wire.first)) {}

  void issue(std::uint64_t first, std::uint64_t /*end*/) override {
    socket_.send_value(first);
    socket_.send(ring_.slot_of(first));
  }
  std::size_t collect(std::span<std::uint64_t> fetched, bool /*wait*/) override {
    fetched[0] = socket_.receive_value<std::uint64_t>();
    return 1;
  }

 private:
  const Ring& ring_;
  Socket socket_;
};

template <Flaw flaw>
class FlawedReceiver final : public Receiver {
 public:
  explicit FlawedReceiver(const Side& side) : ring_(side.ring), socket_(std::move(wire.second)) {}

  void await_change(std::uint64_t /*seen*/) override {
    if (!socket_.await_readable(kTimeout)) return;
    const auto operation = socket_.receive_value<std::uint64_t>();
    const Flaw now = operation == kFlawedOperation ? flaw : Flaw::none;
    const std::span<std::byte> slot = ring_.slot_of(operation);
    const std::vector<std::byte> before(slot.begin(), slot.end());
    socket_.receive(slot);

    const auto keep_old_word = [&](std::size_t at) {
      std::memcpy(&slot[at], &before[at], kWordBytes);
    };
    if (now == Flaw::stale_last_word) keep_old_word(slot.size() - kWordBytes);
    if (now == Flaw::stale_middle) keep_old_word(kPieceBytes / 2);
    socket_.send_value(ring_.counter() - (now == Flaw::repeated_fetch ? 1 : 0));
    ring_.counter() += now == Flaw::double_add ? 2 : 1;
  }

 private:
  const Ring& ring_;
  Socket socket_;
};

template <Flaw flaw>
Outcome run_with(Op op, Check check = Check::stamps) {
  wire = Socket::pair();
  return run({.op = op, .warm_up = {}, .duration = {}, .check = check, .ring_mib = 1},
             driver_of<PlainSender, FlawedReceiver<flaw>>());
}

TEST(Run, ASoundTransportGetsNothingWrong) {
  for (const Op op : {Op::handoff, Op::small, Op::fetch_add}) {
    EXPECT_EQ(run_with<Flaw::none>(op).wrong(), 0U);
  }
}

TEST(Run, OneStaleWordIsOneWrongBlock) {
  EXPECT_EQ(run_with<Flaw::stale_last_word>(Op::handoff).wrong_blocks, 1U);
  EXPECT_EQ(run_with<Flaw::stale_last_word>(Op::small).wrong_blocks, 1U);
}

TEST(Run, OnlyAFullCheckSeesTheMiddleOfAPiece) {
  EXPECT_EQ(run_with<Flaw::stale_middle>(Op::handoff, Check::full).wrong_blocks, 1U);
  EXPECT_EQ(run_with<Flaw::stale_middle>(Op::handoff, Check::stamps).wrong_blocks, 0U);
}

TEST(Run, PagesAreScatteredAndOneInTheWrongPlaceIsOneWrongBlock) {
  const Workload workload{.page_bytes = 64, .pages = 100, .ring_mib = 1, .seed = 1};
  const Ring ring(workload, End::sender);
  const auto pages = ring.pages()[1];
  const auto are_neighbours = [](std::size_t a, std::size_t b) { return a + 64 == b; };
  EXPECT_EQ(std::ranges::adjacent_find(pages, are_neighbours), pages.end());
  EXPECT_NE(pages[0], PageTable(workload, End::receiver)[1][0]);

  ring.fill(0, 3);
  EXPECT_EQ(ring.count_wrong(0, 3), 0U);
  std::memcpy(&ring.memory()[pages[99]], &ring.memory()[pages[98]], 64);
  EXPECT_EQ(ring.count_wrong(0, 3), 1U);
}

TEST(Run, AnAddAppliedTwiceShowsInTheCounter) {
  EXPECT_EQ(run_with<Flaw::double_add>(Op::fetch_add).wrong_counts, 1U);
}

TEST(Run, AValueFetchedTwiceIsWrong) {
  EXPECT_EQ(run_with<Flaw::repeated_fetch>(Op::fetch_add).wrong_fetches, 1U);
}

}  // namespace
}  // namespace stile::bench::pair
