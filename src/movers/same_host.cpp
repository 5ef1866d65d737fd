#include "movers/same_host.hpp"

#include <sodium.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "os/timely.hpp"

namespace stile::movers {
namespace {

using Role = SameHostMover::Role;

constexpr std::size_t kMostSlices = 256;

// A pid that came by the wire could be any process's. So each end has an abstract socket, whose
// name only this connection's two ends can have, and the other asks the kernel who owns it.
sockaddr_un socket_name(const SameHostMover::Binding& binding, Role owner) {
  constexpr std::string_view kPrefix = "stile-mover-";
  std::array<std::uint8_t, 16> digest{};
  const auto role = static_cast<std::uint8_t>(owner);
  crypto_generichash(digest.data(), digest.size(), &role, 1, binding.data(), binding.size());
  sockaddr_un name{.sun_family = AF_UNIX};
  char* const digits = std::ranges::copy(kPrefix, name.sun_path + 1).out;
  sodium_bin2hex(digits, 2 * digest.size() + 1, digest.data(), digest.size());
  return name;
}

os::File make_socket() {
  return os::File::closed_on_fork(
      [] { return ::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

/// Zero unless it is a process of our own user's, and in sight.
pid_t owner_of(const sockaddr_un& name) {
  const os::File socket = make_socket();
  ucred owner{};
  socklen_t size = sizeof owner;
  const bool known =
      socket &&
      ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0 &&
      ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &owner, &size) == 0;
  return known && owner.uid == ::geteuid() ? owner.pid : 0;
}

std::uint64_t draw_guard() {
  std::uint64_t value = 0;
  while (value == 0) randombytes_buf(&value, sizeof value);
  return value;
}

// Whoever reads it next is another core or a device, so whole lines go past the cache.
bool land(Duration expires, Bytes from, std::byte* to) {
  constexpr std::size_t kLineBytes = 64;
  const std::size_t head = std::min(-std::bit_cast<std::uintptr_t>(to) % kLineBytes, from.size());
  const std::size_t end = from.size() - (from.size() - head) % kLineBytes;
  return os::copy_before(expires, from.first(head), to) == head &&
         os::stream_before(expires, from.subspan(head, end - head), to + head) == end - head &&
         os::copy_before(expires, from.subspan(end), to + end) == from.size() - end;
}

}  // namespace

/// What one system call reads.
class SameHostMover::Batch {
 public:
  Batch(pid_t peer, const Guard& guard, Duration expires, std::byte* scratch)
      : peer_(peer), guard_(guard), expires_(expires), scratch_(scratch) {}

  /// False if this, or anything before it, has failed.
  [[nodiscard]] bool add(const Read& read) {
    const Place from{std::bit_cast<std::byte*>(read.from.address), read.to.size(),
                     read.from.stride};
    for (std::size_t position = 0; position < from.size();) {
      if ((count_ == kMostSlices || size_bytes_ == kScratchBytes) && !flush()) return false;
      const MutableBytes source = from.slice_at(position);
      const MutableBytes to = read.to.slice_at(position);
      const std::size_t size = std::min({source.size(), to.size(), kScratchBytes - size_bytes_});
      sources_.at(count_) = {source.data(), size};
      destinations_.at(count_++) = to.data();
      size_bytes_ += size;
      position += size;
    }
    return true;
  }

  /// With nothing added, it only looks at the guard.
  [[nodiscard]] bool flush() {
    const std::size_t count = std::exchange(count_, 0);
    const std::size_t size_bytes = std::exchange(size_bytes_, 0);
    std::uint64_t guard = 0;
    const std::array into{iovec{scratch_, size_bytes}, iovec{&guard, sizeof guard}};
    sources_.at(count) = {std::bit_cast<void*>(guard_.address), sizeof guard};
    const ssize_t got =
        ::process_vm_readv(peer_, into.data(), into.size(), sources_.data(), count + 1, 0);
    if (got != static_cast<ssize_t>(size_bytes + sizeof guard) || guard != guard_.value)
      return false;

    bool ok = true;
    const std::byte* from = scratch_;
    for (std::size_t at = 0; ok && at < count; from += sources_.at(at++).iov_len)
      ok = land(expires_, {from, sources_.at(at).iov_len}, destinations_.at(at));
    std::atomic_thread_fence(std::memory_order_seq_cst);
    return ok;
  }

 private:
  const pid_t peer_;
  const Guard guard_;
  const Duration expires_;
  std::byte* const scratch_;
  std::array<iovec, kMostSlices + 1> sources_{};
  std::array<std::byte*, kMostSlices> destinations_{};
  std::size_t count_ = 0;
  std::size_t size_bytes_ = 0;
};

SameHostMover::SameHostMover(Role role, const Binding& binding, ScratchOwner& scratch_owner)
    : role_(role), binding_(binding), scratch_owner_(scratch_owner), guard_(draw_guard()) {
  if (role == Role::dialler) offer();
}

// Without the socket the peer will decline, which costs only speed.
void SameHostMover::offer() {
  const sockaddr_un name = socket_name(binding_, role_);
  socket_ = make_socket();
  if (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0 ||
      ::listen(socket_.get(), 1) != 0) {
    socket_ = {};
    unsent_ = Guard();
    return;
  }
  unsent_ = Guard{std::bit_cast<std::uint64_t>(&guard_), guard_.load()};
}

bool SameHostMover::meet(const Guard& peers) {
  if (peers.value == 0) return false;
  peer_ = owner_of(socket_name(binding_, role_ == Role::dialler ? Role::listener : Role::dialler));
  peers_guard_ = peers;
  return peer_ != 0 && Batch(peer_, peers, Duration::max(), nullptr).flush();
}

Bytes SameHostMover::take_message() {
  if (!unsent_) return {};
  sent_ = *unsent_;
  unsent_.reset();
  return std::as_bytes(std::span(&sent_, 1));
}

// The dialler offers its guard, the listener answers with its own or with zeros, and the dialler
// ends with zeros.
Status SameHostMover::handle_message(Bytes message) {
  Guard peers;
  if (message.size() != sizeof peers || ++messages_heard_ > (role_ == Role::dialler ? 1 : 2))
    return fail(Errc::invalid_argument, "the peer's mover sent a message that makes no sense");
  if (stage_ == Stage::closed) return {};
  std::memcpy(&peers, message.data(), sizeof peers);
  socket_ = {};
  if (messages_heard_ > 1) return {};
  unsent_ = Guard();
  if (!meet(peers)) return {};
  stage_ = Stage::open;
  if (role_ == Role::listener) offer();
  return {};
}

std::optional<Reference> SameHostMover::lend(const Place& source) {
  if (stage_ != Stage::open) return std::nullopt;
  return Reference{.address = std::bit_cast<std::uint64_t>(source.start), .stride = source.stride};
}

// It copies on its caller's thread, so a second pull would only queue.
std::size_t SameHostMover::window_bytes() const {
  return stage_ == Stage::open && jobs_.empty() ? 4 * kScratchBytes : 0;
}

void SameHostMover::start(PullId id, std::span<const Read> reads, Duration expires) {
  jobs_.push_back({id, reads, expires});
}

std::size_t SameHostMover::poll(std::span<EndedPull> ended) {
  if (jobs_.empty() || ended.empty()) return 0;
  const Job job = jobs_.front();
  Batch batch(peer_, peers_guard_, job.expires, scratch_owner_.scratch().data());
  const bool ok =
      std::ranges::all_of(job.reads, [&](const Read& each) { return batch.add(each); }) &&
      batch.flush();
  jobs_.pop_front();
  ended.front() = {job.id, ok};
  return 1;
}

void SameHostMover::close() noexcept {
  guard_.exchange(0);  // A full barrier: no later write to a source is seen before it.
  stage_ = Stage::closed;
  jobs_.clear();
  unsent_.reset();
  socket_ = {};
}

}  // namespace stile::movers
