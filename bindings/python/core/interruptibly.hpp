// Waiting for etcd.
#pragma once

#include <future>

#include "bindings.hpp"
#include "stile/registry.hpp"

namespace stile::python {

/// Makes a call of the registry's on another thread, so that this one can run signal handlers.
/// If one raises, or `closing` says so, the call is stopped.
template <typename Call>
auto interruptibly(const Owned<Registry>& self, Call call, const std::stop_token& closing = {}) {
  std::stop_source stop;
  const std::stop_callback if_closed(closing, [&] { stop.request_stop(); });
  auto answer = std::async(std::launch::async, [registry = self->stopped_by(stop.get_token()),
                                                call = std::move(call)]() mutable {
    const Call own = std::move(call);  // What it holds is let go of as it returns.
    return own(registry);
  });
  const auto is_ready = [&] {
    const Unlocked unlocked;
    return answer.wait_for(std::chrono::milliseconds(50)) == std::future_status::ready;
  };
  while (!is_ready()) {
    if (PyErr_CheckSignals() == 0) continue;
    stop.request_stop();
    {
      const Unlocked unlocked;
      answer = {};  // Waits for it, and gives up whatever it has got.
    }
    throw py::error_already_set();
  }
  if (closing.stop_requested()) throw Failure(Errc::closed, "the node has been closed");
  return must(answer.get());
}

}  // namespace stile::python
