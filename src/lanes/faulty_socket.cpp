#include "lanes/faulty_socket.hpp"

#include <algorithm>
#include <cerrno>
#include <new>
#include <utility>

#include "lanes/slices.hpp"

namespace stile::lanes {
namespace {

/// What a socket's buffer and the path behind it take before a writer notices anything.
constexpr std::size_t kPathCapacityBytes = 2 << 20;

}  // namespace

bool FaultySocket::Direction::dropping(bool both_ways) const {
  return std::ranges::any_of(effects, [&](const FaultTable::Effect& effect) {
    return effect.action == FaultAction::drop && effect.after_bytes == 0 &&
           (effect.both_ways || !both_ways);
  });
}

std::size_t FaultySocket::Direction::allowance() const {
  std::uint64_t least = SIZE_MAX;
  for (const FaultTable::Effect& effect : effects) least = std::min(least, effect.after_bytes);
  return least;
}

void FaultySocket::Direction::passed(std::size_t bytes) {
  for (FaultTable::Effect& effect : effects) effect.after_bytes -= bytes;
}

void FaultySocket::Direction::adopt(std::forward_list<FaultTable::Effect> current) {
  for (FaultTable::Effect& effect : current) {
    const auto known = std::ranges::find(effects, effect.fault, &FaultTable::Effect::fault);
    if (known != effects.end()) effect = *known;
  }
  effects = std::move(current);
}

FaultySocket::FaultySocket(Socket socket, const FaultTable& faults, Path path)
    : socket_(std::move(socket)), faults_(faults), path_(path), seen_version_(faults.version()) {
  refresh();
}

void FaultySocket::identify(const Path& path) {
  path_ = path;
  refresh();
}

void FaultySocket::refresh() {
  const std::uint64_t version = faults_.version();
  if (version == 0) return;
  // If this runs out of memory, the faults are still unseen.
  auto effects = faults_.effects(path_, seen_version_, std::chrono::steady_clock::now());
  seen_version_ = version;
  sent_.adopt(std::move(effects.sent));
  received_.adopt(std::move(effects.received));
  changes_at_ = effects.changes_at;
  deaf_ = received_.shut() || received_.severed;
  hangup_hidden_ &= received_.shut();
  killed_ |= effects.killed;
  if (killed_) socket_.abort_on_close(true);
}

int FaultySocket::service() {
  if (seen_version_ != faults_.version() ||
      (changes_at_ != kNever && std::chrono::steady_clock::now() >= changes_at_)) {
    refresh();
  }
  if (killed_) return ECONNRESET;
  if (!held().empty() && !sent_.shut() && !sent_.severed) {
    const Bytes all(held());
    store_->held = store_->held.subspan(send({&all, 1}).bytes);
    released_ = held().empty();
    if (released_) store_.reset();
  }
  return 0;
}

// A failed write is reported as taken. The next read finds the cause, but only
// after the bytes that arrived before it, as it would on a network that was
// slow to bring the bad news.
IoResult FaultySocket::send(std::span<const Bytes> from, Sending how) {
  // The rest may not follow, and the kernel would keep what it has for that.
  if (sent_.faulty() && how == Sending::more) how = Sending::copy;
  const IoResult sent = carrier_ ? carrier_->write(from, sent_.allowance())
                                 : socket_.write(from, sent_.allowance(), how);
  if (sent.error == EPIPE || sent.error == ECONNRESET) return {.bytes = total_size(from)};
  sent_.passed(sent.bytes);
  return sent;
}

IoResult FaultySocket::write(std::span<const Bytes> from, Sending how) {
  if (const int error = service()) return {.error = error};
  IoResult sent;
  if (!sent_.shut() && !sent_.severed && held().empty()) sent = send(from, how);
  if (sent_.shut() || sent_.severed) sent.bytes += absorb(from, sent.bytes);
  return sent;
}

std::size_t FaultySocket::absorb(std::span<const Bytes> from, std::size_t skip) {
  std::size_t absorbed = 0;
  for (Bytes slice : from) {
    const std::size_t skipped = std::min(skip, slice.size());
    skip -= skipped;
    slice = slice.subspan(skipped);
    slice = slice.first(std::min(slice.size(), kPathCapacityBytes - held().size() - lost_bytes_));
    if (slice.empty()) continue;
    if (sent_.stalled() && !sent_.severed) {
      hold(slice, total_size(from) >= kPathCapacityBytes / 16);
    } else {
      sever(sent_);
      lost_bytes_ += static_cast<std::uint32_t>(slice.size());
    }
    absorbed += slice.size();
  }
  return absorbed;
}

FaultySocket::Store::Store(bool much) : pages(kPathCapacityBytes, much) {}

void FaultySocket::hold(Bytes more, bool much) {
  if (!store_) store_ = std::make_unique<Store>(much);
  const MutableBytes room = store_->pages.bytes();
  if (room.empty()) throw std::bad_alloc();
  if (held().data() != room.data()) std::ranges::copy(held(), room.begin());
  std::copy(more.begin(), more.end(), &room[held().size()]);
  store_->held = room.first(held().size() + more.size());
}

IoResult FaultySocket::read(std::span<const MutableBytes> into) {
  if (const int error = service()) return {.error = error};
  if (received_.stalled()) return {};
  if (received_.shut() || received_.severed) return read_and_lose();
  const IoResult got = receive(into, received_.allowance());
  received_.passed(got.bytes);
  if (received_.shut()) deaf_ = true;
  return got;
}

// One that does not fit in what a fault lets pass uses that up, as the start of its bytes would.
bool FaultySocket::admit_pull(std::size_t bytes) {
  if (service() != 0 || received_.severed) return false;
  const std::size_t passed = std::min(bytes, received_.allowance());
  received_.passed(passed);
  if (received_.shut()) deaf_ = true;
  if (passed < bytes && received_.dropping()) sever(received_);
  return passed == bytes;
}

IoResult FaultySocket::receive(std::span<const MutableBytes> into, std::size_t limit) {
  if (!carrier_) return socket_.read(into, limit);
  const IoResult got = carrier_->read(into, limit);
  if (got.bytes > 0) return got;
  const IoResult aside = socket_.discard();
  if (aside.bytes > 0) return {.error = EPROTO};
  if (aside.error == 0) return got;
  // Its last bytes may have come since we looked.
  const IoResult last = carrier_->read(into, limit);
  return last.bytes > 0 ? last : aside;
}

IoResult FaultySocket::read_and_lose() {
  std::array<std::byte, 16 << 10> bin;
  const MutableBytes into = bin;
  IoResult lost;
  for (int round = 0; round < 64 && (lost = receive({&into, 1}, SIZE_MAX)).bytes > 0; ++round)
    sever(received_);
  if (lost.error == 0) return {};
  hangup_hidden_ = received_.shut();
  return {.error = hangup_hidden_ ? 0 : lost.error};
}

void FaultySocket::sever(Direction& direction) {
  direction.severed = true;
  if (direction.dropping(/*both_ways=*/true)) sent_.severed = received_.severed = true;
  if (received_.severed) deaf_ = true;
}

Interest FaultySocket::filter(Interest wanted) const {
  if (received_.stalled() || hangup_hidden_) wanted.readable = false;
  if (received_.shut()) wanted.hangup = false;
  wanted.writable = !sent_.shut() && !sent_.severed && (wanted.writable || !held().empty());
  wanted.until = std::min(wanted.until, changes_at_);
  if (carrier_) carrier_->watch(wanted.readable, std::exchange(wanted.writable, false));
  return wanted;
}

bool FaultySocket::must_linger() const {
  return !killed_ && (sent_.shut() || (!held().empty() && !sent_.severed));
}

}  // namespace stile::lanes
