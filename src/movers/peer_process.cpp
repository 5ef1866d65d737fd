#include "movers/peer_process.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <map>
#include <mutex>
#include <new>

#include "os/memory_map.hpp"

namespace stile::movers {
namespace {

/// Their descriptors are beyond a node's cap on connections.
constexpr std::size_t kDescriptorsPerPeer = 16;

struct Peers {
  std::mutex mutex;
  std::map<pid_t, std::weak_ptr<PeerProcess>> by_pid;
};

}  // namespace

bool is_filtered() {
  return ::prctl(PR_GET_SECCOMP) > 0;
}

std::shared_ptr<PeerProcess> PeerProcess::find(pid_t pid) {
  const os::ForkHeldOff hold(os::ForkHeldOff::For::library_call);  // A child needs the lock too.
  static Peers& peers = *new Peers;  // Never destroyed, since a node's threads may outlive main().
  const std::lock_guard lock(peers.mutex);
  std::erase_if(peers.by_pid, [](const auto& each) { return each.second.expired(); });
  if (const auto found = peers.by_pid.find(pid); found != peers.by_pid.end()) {
    if (auto known = found->second.lock(); known && !known->has_ended()) return known;
  } else if (peers.by_pid.size() >= os::descriptor_limit() / kDescriptorsPerPeer) {
    return nullptr;
  }
  os::File pidfd =
      os::File::one_of_many([&] { return static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)); });
  if (!pidfd) return nullptr;
  auto made = std::make_shared<PeerProcess>(pid, std::move(pidfd));
  peers.by_pid[pid] = made;
  return made;
}

// One that a child has inherited is closed.
bool PeerProcess::has_ended() const {
  pollfd ended{pidfd_.get(), POLLIN, 0};
  return !pidfd_ || ::poll(&ended, 1, 0) != 0;
}

bool PeerProcess::fetch(const Fetch& fetch) noexcept {
  return fetch.sources.empty() ||
         (forked_pages_.has_any(pid_, fetch.forks, fetch.sources) && read_unpinned(fetch)) ||
         read(fetch.sources, fetch.into, fetch.trusts_filters);
}

// A call keeps the address space that it began with, even after its process has died or called
// exec(), which clears no guard. Shared pages may have their next user by then. So the guard is
// read by a call of its own. And if the process is alive after that, the pid was its own all along.
bool PeerProcess::is_lending(const Guard& guard, bool trusts_filters) const {
  std::uint64_t value = 0;
  const iovec place{std::bit_cast<void*>(guard.address), sizeof value};
  return read({&place, 1}, {&value, sizeof value}, trusts_filters) && value == guard.value &&
         !has_ended();
}

bool PeerProcess::read(std::span<const iovec> sources, iovec into, bool trusts_filters) const {
  return (trusts_filters || !is_filtered()) &&
         ::process_vm_readv(pid_, &into, 1, sources.data(), sources.size(), 0) ==
             static_cast<ssize_t>(into.iov_len);
}

// It is slower, but leaves shared pages shared. /proc may be another PID namespace's, so the guard
// has to show whose memory this is. And the file ignores protections, so the peer's map is asked.
bool PeerProcess::read_unpinned(const Fetch& fetch) const try {
  const os::MemoryMap map(fmt::format("/proc/{}/maps", pid_));
  const os::File memory = open_in_proc(pid_, "mem");
  const auto read = [&](std::uint64_t address, void* into, std::size_t size_bytes) {
    return ::pread(memory.get(), into, size_bytes, static_cast<off_t>(address)) ==
           static_cast<ssize_t>(size_bytes);
  };
  std::uint64_t guard = 0;
  auto* next = static_cast<std::byte*>(fetch.into.iov_base);
  return read(fetch.guard.address, &guard, sizeof guard) && guard == fetch.guard.value &&
         std::ranges::all_of(fetch.sources, [&](const iovec& each) {
           const Bytes source(static_cast<const std::byte*>(each.iov_base), each.iov_len);
           return map.weakest(source) >= os::Protection::read_only &&
                  read(std::bit_cast<std::uint64_t>(each.iov_base),
                       std::exchange(next, next + each.iov_len), each.iov_len);
         });
} catch (const std::bad_alloc&) {
  return false;
}

}  // namespace stile::movers
