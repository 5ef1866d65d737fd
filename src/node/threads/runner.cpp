#include "node/threads/runner.hpp"

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <tuple>
#include <utility>

#include "os/thread.hpp"

namespace stile::node {
namespace {

enum class Stage : std::uint8_t { working, waiting_for_peer, relieved, left_behind };

/// So that a thread whose call is merely under way does not outlive its node.
constexpr std::chrono::milliseconds kLeaveAfter{75};

/// Not a std::exception, which somebody on the way might catch.
struct LeftBehind {};

thread_local const std::shared_ptr<Runner::State>* own_state = nullptr;

}  // namespace

struct Runner::State {
  [[nodiscard]] bool advance(Stage from, Stage to) {
    return stage.compare_exchange_strong(from, to);
  }
  [[nodiscard]] bool leave_behind() {
    return advance(Stage::waiting_for_peer, Stage::left_behind) || stage == Stage::left_behind;
  }

  std::atomic<Stage> stage{Stage::working};
  std::atomic<bool> has_ended{false};
  std::mutex mutex;  // Only to sleep by.
  std::condition_variable ended;
};

void Runner::start(std::function<void()> body) {
  state_ = std::make_shared<State>();
  thread_ = os::start_thread([state = state_, body = std::move(body)] {
    own_state = &state;
    try {
      body();
    } catch (const LeftBehind&) {  // NOLINT(bugprone-empty-catch): others have all its work.
    }
    own_state = nullptr;
    const std::lock_guard lock(state->mutex);
    state->has_ended = true;
    state->ended.notify_one();
  });
}

bool Runner::join_if_ended() {
  if (!thread_.joinable() || !state_->has_ended) return false;
  thread_.join();
  return true;
}

void Runner::join_or_leave() {
  while (thread_.joinable() && !join_if_ended()) {
    if (was_left_behind()) return thread_.detach();
    std::unique_lock lock(state_->mutex);
    const auto has_ended = [&] { return state_->has_ended.load(); };
    if (!state_->ended.wait_for(lock, kLeaveAfter, has_ended)) std::ignore = state_->leave_behind();
  }
}

bool Runner::was_left_behind() const {
  return state_->stage == Stage::left_behind;
}

std::shared_ptr<Runner::State> Runner::current() {
  return *own_state;
}

bool Runner::relieve(State& state) {
  while (!state.advance(Stage::working, Stage::relieved)) {
    if (state.leave_behind()) return true;
  }
  return false;
}

bool Runner::wait_for_peer(const std::function<void()>& call) {
  State& state = **own_state;
  if (!state.advance(Stage::working, Stage::waiting_for_peer)) return false;
  call();
  // NOLINTNEXTLINE(hicpp-exception-baseclass): see there.
  if (!state.advance(Stage::waiting_for_peer, Stage::working)) throw LeftBehind();
  return true;
}

}  // namespace stile::node
