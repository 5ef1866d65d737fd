// Waiting for etcd.
#pragma once

#include <future>

#include "bindings.hpp"
#include "stile/registry.hpp"
#include "thread.hpp"

namespace stile::python {

/// Makes a call on another thread, so that this one can run signal handlers. If one raises, or
/// `closing` says so, the call is stopped by the token that it is given.
template <typename Call>
auto until_interrupted(Call call, const std::stop_token& closing) {
  std::stop_source stop;
  const std::stop_callback if_closed(closing, [&] { stop.request_stop(); });
  auto ask = [token = stop.get_token(), call = std::move(call)]() mutable {
    const Call own = std::move(call);  // What it holds is let go of as it returns.
    return own(token);
  };
  std::packaged_task<decltype(ask())()> task(std::move(ask));
  auto answer = task.get_future();
  std::thread thread = start_thread(std::move(task));
  const auto join = [](std::thread* it) {
    if (it->joinable()) it->join();
  };
  const std::unique_ptr<std::thread, decltype(join)> joined(&thread);
  const auto is_ready = [&] {
    const Unlocked unlocked;
    return answer.wait_for(std::chrono::milliseconds(50)) == std::future_status::ready;
  };
  while (!is_ready()) {
    if (PyErr_CheckSignals() == 0) continue;
    stop.request_stop();
    {
      const Unlocked unlocked;
      thread.join();
      answer = {};  // Gives up whatever it has got.
    }
    throw py::error_already_set();
  }
  thread.join();
  if (closing.stop_requested()) throw Failure(Errc::closed, "the node has been closed");
  return must(answer.get());
}

/// The same for a call of the registry's.
template <typename Call>
auto interruptibly(const Owned<Registry>& self, Call call, const std::stop_token& closing = {}) {
  auto stoppable = [registry = *self, call = std::move(call)](const std::stop_token& stop) {
    return call(registry.stopped_by(stop));
  };
  return until_interrupted(std::move(stoppable), closing);
}

}  // namespace stile::python
