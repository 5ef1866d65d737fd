#include "node/devices/devices.hpp"

#include "node/devices/copy_pump.hpp"
#include "node/threads/scheduler.hpp"

namespace stile::node {

Result<std::shared_ptr<CopyPump>> Devices::pump(int ordinal, Side side, Scheduler& scheduler) {
  const std::lock_guard lock(mutex_);
  if (stopping_) return fail(Errc::closed);
  has_met_any_ = true;
  std::shared_ptr<CopyPump>& known = pumps_[{ordinal, side}];
  if (known) return known;
  auto pump = std::make_shared<CopyPump>(*memory::Driver::of_process(), ordinal);
  if (const Status started = pump->start(); !started) return tl::unexpected(started.error());
  scheduler.adopt(pump);
  return known = std::move(pump);
}

void Devices::mute() {
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  std::erase_if(pumps_, [](const auto& entry) { return !entry.second; });
  for (const auto& [key, pump] : pumps_) pump->mute();
}

// Nothing changes the map any more.
void Devices::stop() {
  for (const auto& [key, pump] : pumps_) pump->stop();
}

}  // namespace stile::node
