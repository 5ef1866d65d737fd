#include "movers/same_host.hpp"

#include <pthread.h>
#include <sodium.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <functional>
#include <utility>

#include "os/timely.hpp"
#include "values/check.hpp"

namespace stile::movers {
namespace {

constexpr std::size_t kMostSlices = 256;
/// Shorter ones cost more to pin than to send (journal/same-host-mover.md).
constexpr std::size_t kLeastSliceBytes = 32 << 10;

/// Those of movers that are joining, in the whole process. They are beyond a node's cap on
/// connections, so a crowd of peers must not take the descriptors that are left for the program.
std::atomic<unsigned> open_sockets{0};
constexpr unsigned kMostSocketsForADialler = 8;
constexpr unsigned kMostSocketsForAListener = 48;

[[gnu::constructor(101)]] void forget_sockets_in_children() {
  STILE_CHECK(::pthread_atfork(nullptr, nullptr, [] { open_sockets = 0; }) == 0);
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

// A lender that chose it could name a word that some other program has too. It is never zero.
std::uint64_t guard_value(const Binding& binding, Role owner) {
  std::array<std::uint64_t, 2> digest{};
  const std::array<std::uint8_t, 2> purpose{'g', static_cast<std::uint8_t>(owner)};
  crypto_generichash(reinterpret_cast<unsigned char*>(digest.data()), sizeof digest, purpose.data(),
                     purpose.size(), binding.data(), binding.size());
  return digest.front() | 1U;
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

// A pid that came by the wire could be any process's. So each end has an abstract socket, whose
// name only this connection's two ends can have, and the other asks the kernel who owns it.
sockaddr_un socket_name(const Binding& binding, Role owner) {
  constexpr std::string_view kPrefix = "stile-mover-";
  std::array<std::uint8_t, 16> digest{};
  const auto role = static_cast<std::uint8_t>(owner);
  crypto_generichash(digest.data(), digest.size(), &role, 1, binding.data(), binding.size());
  sockaddr_un name{.sun_family = AF_UNIX};
  char* const digits = std::ranges::copy(kPrefix, name.sun_path + 1).out;
  sodium_bin2hex(digits, 2 * digest.size() + 1, digest.data(), digest.size());
  return name;
}

/// What one system call reads.
class SameHostMover::Batch {
 public:
  /// With only one step, the buffer has room for all that is added, and not for one batch. A fetch
  /// alone does not look at the guard.
  enum class Steps : std::uint8_t { both, fetch, land };

  Batch(SameHostMover& mover, Duration expires, std::byte* scratch, Steps steps = Steps::both)
      : mover_(mover), expires_(expires), steps_(steps), scratch_(scratch) {}

  [[nodiscard]] bool run(std::span<const Read> reads) {
    return std::ranges::all_of(reads, [&](const Read& each) { return add(each); }) && flush();
  }

  /// False if this, or anything before it, has failed.
  [[nodiscard]] bool add(const Read& read) {
    const Place from{std::bit_cast<std::byte*>(read.from.address), read.to.size(),
                     read.from.stride};
    forks_ = std::max(forks_, static_cast<std::uint32_t>(read.from.key >> kForksShift));
    for (std::size_t position = 0; position < from.size();) {
      const bool is_full = sources_.is_full() || destinations_.is_full();
      if ((is_full || size_bytes_ == kScratchBytes) && !flush()) return false;
      const MutableBytes source = from.slice_at(position);
      const MutableBytes to = read.to.slice_at(position);
      const std::size_t size = std::min({source.size(), to.size(), kScratchBytes - size_bytes_});
      sources_.add(source.data(), size);
      destinations_.add(to.data(), size);
      size_bytes_ += size;
      position += size;
    }
    return true;
  }

  /// With nothing added, it only looks at the guard.
  [[nodiscard]] bool flush() {
    const bool ok = (steps_ == Steps::land || fetch()) && (steps_ == Steps::fetch || land_all());
    if (steps_ != Steps::both) scratch_ += size_bytes_;
    sources_.count = destinations_.count = size_bytes_ = 0;
    return ok;
  }

 private:
  /// The kernel pins each by itself, so neighbours are made one.
  struct Slices {
    std::array<iovec, kMostSlices> all;
    std::size_t count = 0;

    [[nodiscard]] bool is_full() const { return count == kMostSlices; }
    void add(std::byte* start, std::size_t size) {
      iovec* const last = count > 0 ? &all.at(count - 1) : nullptr;
      if (last != nullptr && reinterpret_cast<std::uintptr_t>(last->iov_base) + last->iov_len ==
                                 reinterpret_cast<std::uintptr_t>(start)) {
        last->iov_len += size;
      } else {
        all.at(count++) = {start, size};
      }
    }
  };

  [[nodiscard]] bool fetch() {
    const PeerProcess::Fetch what{.sources = std::span(sources_.all).first(sources_.count),
                                  .into = {scratch_, size_bytes_},
                                  .guard = mover_.peers_guard_,
                                  .forks = forks_,
                                  .trusts_filters = mover_.trusts_filters_};
    bool ok = false;
    const auto read = [&, peer = mover_.peer_] {
      ok = peer->fetch(what) &&
           (steps_ == Steps::fetch || peer->is_lending(what.guard, what.trusts_filters));
    };
    return mover_.owner_.wait_for_peer(std::ref(read)) && ok;
  }

  // Closing waits only for this, and not for a fetch, which may be waiting for a page of the
  // peer's.
  [[nodiscard]] bool land_all() {
    mover_.is_landing_ = true;
    bool ok = mover_.guard_ != 0;
    const std::byte* from = scratch_;
    for (const iovec& to : std::span(destinations_.all).first(destinations_.count)) {
      ok = ok && land(expires_, {from, to.iov_len}, static_cast<std::byte*>(to.iov_base));
      from += to.iov_len;
    }
    std::atomic_thread_fence(std::memory_order_seq_cst);
    mover_.is_landing_ = false;
    return ok;
  }

  SameHostMover& mover_;
  const Duration expires_;
  const Steps steps_;
  std::byte* scratch_;
  Slices sources_{};
  Slices destinations_{};
  std::size_t size_bytes_ = 0;
  std::uint32_t forks_ = 0;
};

SameHostMover::SameHostMover(Role role, const Binding& binding, Owner& owner, bool trusts_filters)
    : role_(role),
      binding_(binding),
      owner_(owner),
      trusts_filters_(trusts_filters),
      guard_(guard_value(binding, role)) {
  if (role == Role::dialler) offer();
}

SameHostMover::~SameHostMover() {
  close();
  drop_socket();
}

void SameHostMover::drop_socket() {
  if (socket_) --open_sockets;
  socket_ = {};
}

// A landing that is slow has met a slow page, which is waited for as under any other copy.
Mover::Stage SameHostMover::stage() const {
  if (guard_ != 0) return has_met_ ? Stage::open : Stage::joining;
  return is_landing_ ? Stage::closing : Stage::closed;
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
  ++open_sockets;
  unsent_ = Guard{std::bit_cast<std::uint64_t>(&guard_), guard_.load()};
}

bool SameHostMover::meet(const Guard& peers) {
  const Role its_role = role_ == Role::dialler ? Role::listener : Role::dialler;
  if (peers.value != guard_value(binding_, its_role)) return false;
  const pid_t pid = owner_of(socket_name(binding_, its_role));
  if (pid != 0) peer_ = PeerProcess::find(pid);
  peers_guard_ = peers;
  return peer_ && is_peer_lending();
}

bool SameHostMover::is_peer_lending() {
  return Batch(*this, Duration::max(), nullptr).flush();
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
  if (guard_ == 0) return {};
  std::memcpy(&peers, message.data(), sizeof peers);
  drop_socket();
  if (messages_heard_ > 1) return {};
  unsent_ = Guard();
  if (!meet(peers)) return {};
  has_met_ = true;
  if (role_ == Role::listener) offer();
  return {};
}

std::optional<Reference> SameHostMover::lend(const Place& source) {
  if (stage() != Stage::open) return std::nullopt;
  return Reference{.address = std::bit_cast<std::uint64_t>(source.start),
                   .key = std::uint64_t{count_of_forks()} << kForksShift,
                   .stride = source.stride};
}

// It copies on its caller's thread, which has others to serve.
std::size_t SameHostMover::window_bytes() const {
  return stage() == Stage::open && jobs_.empty() ? 4 * kScratchBytes : 0;
}

void SameHostMover::start(PullId id, std::span<const Read> reads, Duration expires) {
  jobs_.push_back({id, reads, expires});
}

bool SameHostMover::read_early(std::span<const Read> reads, std::byte* buffer) {
  return stage() == Stage::open && Batch(*this, {}, buffer, Batch::Steps::fetch).run(reads) &&
         is_peer_lending();
}

void SameHostMover::start_with(Bytes bytes, PullId id, std::span<const Read> reads,
                               Duration expires) {
  jobs_.push_back({id, reads, expires, bytes});
}

bool SameHostMover::run(const Job& job) {
  if (job.early.empty()) return Batch(*this, job.expires, owner_.scratch().data()).run(job.reads);
  auto* const bytes = const_cast<std::byte*>(job.early.data());  // A landing only reads them.
  return Batch(*this, job.expires, bytes, Batch::Steps::land).run(job.reads);
}

std::size_t SameHostMover::poll(std::span<EndedPull> ended) {
  std::size_t count = 0;
  for (; count < ended.size() && !jobs_.empty(); jobs_.erase(jobs_.begin())) {
    const Job& job = jobs_.front();
    ended[count++] = {job.id, guard_ != 0 && run(job)};
  }
  return count;
}

void SameHostMover::close() noexcept {
  guard_.exchange(0);  // A full barrier: no later write to a source is seen before it.
}

SameHost::SameHost(bool trusts_filters) : trusts_filters_(trusts_filters) {
  if (trusts_filters || !is_filtered()) note_earlier_forks();
}

bool SameHost::suits(const Place& place) const {
  return place.device == 0 &&
         (place.stride ? place.stride.slice_bytes : place.size()) >= kLeastSliceBytes;
}

std::unique_ptr<Mover> SameHost::make(const Setting& setting) const {
  if (!trusts_filters_ && is_filtered()) return nullptr;
  const bool dials = setting.role == Role::dialler;
  if (open_sockets >= (dials ? kMostSocketsForADialler : kMostSocketsForAListener)) return nullptr;
  return std::make_unique<SameHostMover>(setting.role, setting.binding, setting.owner,
                                         trusts_filters_);
}

}  // namespace stile::movers
