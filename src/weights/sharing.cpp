#include "weights/sharing.hpp"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <thread>
#include <vector>

#include "os/cores.hpp"
#include "os/thread.hpp"

namespace stile::weights {

void share_out(std::size_t count, std::size_t helpers,
               const std::function<void(std::size_t)>& work) {
  std::atomic<std::size_t> next{0};
  const auto take_some = [&] {
    for (std::size_t number = next++; number < count; number = next++) work(number);
  };
  std::vector<std::jthread> threads;
  try {
    if (helpers > 0)
      helpers = std::clamp(os::Cores::allowed().size(), std::size_t{1}, helpers + 1) - 1;
    threads.reserve(helpers);
    while (threads.size() < helpers) {
      threads.push_back(os::start_thread<std::jthread>([&](const std::stop_token&) {
        ::pthread_setname_np(::pthread_self(), "stile-digests");
        take_some();
      }));
    }
  } catch (const std::exception&) {
    // It only takes longer.
  }
  take_some();
}

}  // namespace stile::weights
