#include "lanes/rdma/joiners.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <deque>

#include "support/checks.hpp"

namespace stile::lanes::rdma {
namespace {

using test::await;

/// It blocks until it is let go, as a call does while the peer's card is being looked for.
struct Search final : Joiners::Job {
  bool join() noexcept override {
    has_begun = true;
    may_end.wait(false);
    return false;
  }
  void let_go() {
    may_end = true;
    may_end.notify_all();
  }

  std::atomic<bool> has_begun{false};
  std::atomic<bool> may_end{false};
};

class RdmaJoiners : public testing::Test {
 protected:
  void TearDown() override {
    for (Search& search : searches_) search.let_go();
  }

  Search& add(std::size_t peer) {
    Search& search = searches_.emplace_back();
    joiners_.add(search, {static_cast<std::uint8_t>(peer)});
    return search;
  }
  Search& begin(std::size_t peer) {
    Search& search = add(peer);
    await("its turn", [&] { return search.has_begun.load(); });
    return search;
  }
  void end(Search& search) {
    search.let_go();
    await("its end", [&] { return withdraw(search); });
  }
  bool withdraw(const Search& search) { return joiners_.withdraw(search); }

 private:
  std::deque<Search> searches_;
  Joiners joiners_;
};

TEST_F(RdmaJoiners, APeerThatCannotBeFoundHoldsUpOnlyItself) {
  Search& first = begin(0);
  const Search& second = add(0);
  for (std::size_t more = 0; more < Joiners::kMostThreads; ++more) add(0);
  end(begin(1));
  EXPECT_FALSE(second.has_begun);
  end(first);
  await("the second", [&] { return second.has_begun.load(); });
}

TEST_F(RdmaJoiners, AnyNumberThatWereNotFoundLastTimeLeaveThreadsForTheRest) {
  constexpr std::size_t kPeers = 2 * Joiners::kMostThreads;
  for (std::size_t peer = 0; peer < kPeers; ++peer) end(begin(peer));
  for (std::size_t peer = 0; peer < kPeers; ++peer) add(peer);
  begin(kPeers);
}

TEST_F(RdmaJoiners, AJobCanBeWithdrawnUnlessItIsRunning) {
  Search& first = begin(0);
  const Search& second = add(0);
  EXPECT_FALSE(withdraw(first));
  EXPECT_TRUE(withdraw(second));
  end(first);
  begin(0);
  EXPECT_FALSE(second.has_begun);
}

}  // namespace
}  // namespace stile::lanes::rdma
