#include "memory/doubt.hpp"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "os/fork.hpp"
#include "stile/device.hpp"

namespace stile {
namespace {

std::atomic<std::uint64_t> ever_begun{0};
std::mutex mutex;

// It is never destroyed: a copier's thread may outlive main().
std::list<memory::Doubt::Entry>& open_doubts() {
  static union Lasting {
    Lasting() : entries() {}
    ~Lasting() {}  // NOLINT(modernize-use-equals-default): that would be deleted.
    std::list<memory::Doubt::Entry> entries;
  } lasting;
  return lasting.entries;
}

bool has_doubt_after(std::uint64_t serial, int device) {
  if (ever_begun == serial) return false;
  const os::ForkHeldOff hold;
  const std::lock_guard lock(mutex);
  return std::ranges::any_of(open_doubts(), [&](const memory::Doubt::Entry& each) {
    return each.device == device && each.serial > serial;
  });
}

}  // namespace

void memory::Doubt::begin() noexcept {
  if (own_.empty()) return;
  const os::ForkHeldOff hold;
  const std::lock_guard lock(mutex);
  entry_->serial = ++ever_begun;
  open_doubts().splice(open_doubts().end(), own_);
}

void memory::Doubt::end() noexcept {
  if (!own_.empty()) return;
  const os::ForkHeldOff hold;
  const std::lock_guard lock(mutex);
  own_.splice(own_.end(), open_doubts(), entry_);
}

bool memory::is_in_doubt(int device) {
  return has_doubt_after(0, device);
}

DeviceWatch::DeviceWatch(int device) : device_(device), since_(ever_begun) {}

DeviceWatch DeviceWatch::since_start(int device) {
  DeviceWatch watch(device);
  watch.since_ = 0;
  return watch;
}

bool DeviceWatch::may_still_be_copying() const {
  return has_doubt_after(since_, device_);
}

}  // namespace stile
