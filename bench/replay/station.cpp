#include "bench/replay/station.hpp"

#include <unistd.h>

#include <mutex>

namespace stile::bench::replay {

void Role::reach(Stage stage) const {
  entry().stage = stage;
  ledger.signals->to_parent.ring();
}

void Role::start_clock() const {
  constexpr Time kLeadIn = std::chrono::milliseconds(100);
  ledger.signals->start = std::chrono::steady_clock::now() + kLeadIn;
  ledger.signals->enter(Phase::running);
}

void Role::or_give_up(const std::function<void()>& work) const {
  try {
    work();
  } catch (const std::exception& error) {
    static std::mutex first_error;
    first_error.lock();
    std::string_view(error.what()).copy(entry().error.data(), entry().error.size() - 1);
    _exit(1);
  }
}

std::thread Role::spawn(const std::function<void()>& work) const {
  return std::thread([this, work] { or_give_up(work); });
}

}  // namespace stile::bench::replay
