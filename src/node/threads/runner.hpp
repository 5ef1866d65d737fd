// The system's thread that does an IoThread's work: its first, or a stand-in.
//
// A run that is blocked by a page of our own may be writing there, so its task and its node wait
// for it. One that is blocked by another process, in a call that touches nothing but its stack and
// a private buffer, is *left behind*: its task goes on without it, and the node may end.
#pragma once

#include <functional>
#include <memory>
#include <thread>

namespace stile::node {

class Runner {
 public:
  /// It outlives the node, if the thread does.
  struct State;

  /// Throws as os::start_thread() does.
  void start(std::function<void()> body);
  /// Once only, when its body has returned.
  [[nodiscard]] bool join_if_ended();
  /// Waits for it to end, unless it has been left behind, or soon has to be.
  void join_or_leave();
  [[nodiscard]] bool was_left_behind() const;

  /// The calling thread's.
  [[nodiscard]] static std::shared_ptr<State> current();
  /// For the stand-in that has taken its place. True if that leaves it behind.
  [[nodiscard]] static bool relieve(State& state);

  /// From a run. If the thread is left behind meanwhile, its stack is unwound instead of a return,
  /// so no caller may hold a lock, or an object whose destructor reaches the node. False, without
  /// the call, if it has a stand-in already: nobody would notice it block.
  [[nodiscard]] static bool wait_for_peer(const std::function<void()>& call);

 private:
  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace stile::node
