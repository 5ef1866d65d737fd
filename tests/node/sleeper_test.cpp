// A thread in Region::wait_until() as the region goes. Signals hold it at the worst moments.
#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <future>

#include "support/mapping.hpp"
#include "support/pair.hpp"
#include "support/result_matchers.hpp"

namespace stile::test {
namespace {

/// Holds whichever thread gets the signal, until it is told to let go.
class Trap {
 public:
  explicit Trap(int signal) : signal_(signal) {
    sprung = released = false;
    struct sigaction action {};
    action.sa_handler = [](int) {
      sprung = true;
      while (!released) ::sched_yield();
    };
    ::sigaction(signal, &action, &before_);
  }
  ~Trap() { ::sigaction(signal_, &before_, nullptr); }

  static inline std::atomic<bool> sprung;
  static inline std::atomic<bool> released;

 private:
  int signal_;
  struct sigaction before_ {};
};

class Sleepers : public testing::Test {
 protected:
  ~Sleepers() override {
    Trap::released = true;
    doorbell_.ring();
  }

  void start_sleeper() {
    std::packaged_task sleep([this] { return region_.wait_until(0, 1, 1h); });
    outcome_ = sleep.get_future();
    sleeper_ = std::jthread(std::move(sleep));
  }

  void expect_woken() {
    ASSERT_EQ(outcome_.wait_for(kPatience), std::future_status::ready);
    EXPECT_THAT(outcome_.get(), FailsWith(Errc::closed, "revoked"));
  }

  /// The lowest bit of a doorbell's word says so.
  [[nodiscard]] bool is_asleep() const {
    return reinterpret_cast<const std::atomic<std::uint32_t>&>(doorbell_) % 2 == 1;
  }

  /// `end` must not return while the sleeper, which has yet to look at the doorbell, is held.
  void expect_to_wait_for_the_sleeper(const std::function<void()>& end) {
    const Trap trap(SIGUSR1);
    start_sleeper();
    await("it sleeps", [&] { return is_asleep(); });
    await("it is held", [&] {
      if (!Trap::sprung) ::pthread_kill(sleeper_.native_handle(), SIGUSR1);
      return Trap::sprung.load();
    });
    const auto ended = std::async(std::launch::async, end);
    await("the doorbell rings", [&] { return doorbell_.rings() != 0; });
    EXPECT_EQ(ended.wait_for(100ms), std::future_status::timeout);
    Trap::released = true;
    expect_woken();
  }

  std::uint64_t counter_ = 0;
  Mapping page_{1};
  Doorbell& doorbell_ = *new (page_.all().data()) Doorbell;
  std::optional<Node> node_ = must(Node::start({}));
  Region region_ = must(node_->register_region(std::as_writable_bytes(std::span(&counter_, 1)),
                                               Rights::all, &doorbell_));
  std::future<Result<bool>> outcome_;
  std::jthread sleeper_;
};

TEST_F(Sleepers, OneThatFirstLooksAtTheDoorbellAfterTheNodesLastRingStillWakes) {
  const Trap trap(SIGSEGV);
  page_.protect(0, PROT_NONE);
  start_sleeper();
  await("it is about to read the doorbell", [] { return Trap::sprung.load(); });
  page_.protect(0, PROT_READ | PROT_WRITE);
  const std::jthread destroyer([&] { node_.reset(); });
  await("the doorbell rings", [&] { return doorbell_.rings() != 0; });
  Trap::released = true;
  expect_woken();
}

TEST_F(Sleepers, HaveDoneWithTheDoorbellWhenRevokeReturns) {
  expect_to_wait_for_the_sleeper([&] { region_.revoke(); });
}

TEST_F(Sleepers, HaveDoneWithTheDoorbellWhenTheNodeHasGone) {
  expect_to_wait_for_the_sleeper([&] { node_.reset(); });
}

}  // namespace
}  // namespace stile::test
