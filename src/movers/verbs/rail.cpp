#include "movers/verbs/rail.hpp"

#include <fmt/core.h>

#include <bit>
#include <system_error>
#include <utility>

#include "os/thread.hpp"
#include "values/errno_text.hpp"

namespace stile::movers::verbs {

namespace rdma = lanes::rdma;

Result<std::shared_ptr<Rail>> Rail::open(const rdma::DeviceName& name, const SocketAddress& local,
                                         std::size_t most_pairs) try {
  return rdma::load_verbs()
      .and_then([&] { return rdma::Device::open(name, local); })
      .map([&](const auto& device) {
        return std::make_shared<Rail>(device, name, local, most_pairs);
      });
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread for RDMA: {}", error.what()));
}

Rail::Rail(std::shared_ptr<rdma::Device> device, rdma::DeviceName name, const SocketAddress& local,
           std::size_t most_pairs)
    : device_(std::move(device)),
      name_(std::move(name)),
      local_(local),
      most_pairs_(most_pairs),
      thread_(os::start_thread([this] { serve(); })) {}

Rail::~Rail() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  posted_.notify_one();
  thread_.join();
}

// No peer is ever given the right to write.
Result<Rail::Exposures::iterator> Rail::expose(MutableBytes memory, bool readable) {
  const int access = IBV_ACCESS_LOCAL_WRITE | (readable ? IBV_ACCESS_REMOTE_READ : 0);
  rdma::Owned<ibv_mr> pinned(
      rdma::verbs().reg_mr(device_->domain(), memory.data(), memory.size(), access));
  if (!pinned) {
    return fail(Errc::system,
                fmt::format("cannot pin {} KiB for {}: {}; it must be writable host memory, "
                            "within `ulimit -l`",
                            memory.size() >> 10U, device_->name(), values::errno_text(errno)));
  }
  const auto start = std::bit_cast<std::uintptr_t>(memory.data());
  const std::lock_guard lock(exposures_mutex_);
  longest_bytes_ = std::max(longest_bytes_, memory.size());
  return exposures_.emplace(start, Exposed{start + memory.size(), std::move(pinned), readable});
}

void Rail::withdraw(Exposures::iterator exposure) noexcept {
  Exposures::node_type unpinned_after_the_lock;
  const std::lock_guard lock(exposures_mutex_);
  unpinned_after_the_lock = exposures_.extract(exposure);
}

std::optional<Rail::Keys> Rail::keys_for(Bytes memory) const {
  const auto start = std::bit_cast<std::uintptr_t>(memory.data());
  const std::shared_lock lock(exposures_mutex_);
  std::optional<Keys> found;
  for (auto at = exposures_.upper_bound(start); at != exposures_.begin();) {
    const auto& [begin, each] = *--at;
    if (start - begin >= longest_bytes_) break;
    if (each.end < start + memory.size()) continue;
    if (each.readable) return Keys{each.memory->lkey, each.memory->rkey};
    found = Keys{each.memory->lkey, std::nullopt};
  }
  return found;
}

void Rail::post(Chores& chores, bool urgent) noexcept {
  const std::lock_guard lock(mutex_);
  chores_.splice(urgent ? chores_.begin() : chores_.end(), chores, chores.begin());
  posted_.notify_one();
}

std::optional<rdma::Attachment> Rail::attachment() const {
  return device_->is_lost() ? std::nullopt : device_->find(name_, local_);
}

void Rail::serve() {
  for (Chores next;; next.clear()) {
    {
      std::unique_lock lock(mutex_);
      posted_.wait(lock, [&] { return stopping_ || !chores_.empty(); });
      if (chores_.empty()) return;
      next.splice(next.end(), chores_, chores_.begin());
    }
    next.front()->run();
  }
}

}  // namespace stile::movers::verbs
