#include "lanes/unsealer.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace stile::lanes {
namespace {

/// Read beyond what is known to be coming: enough for any preface.
constexpr std::size_t kLookaheadBytes = 1 << 10;
/// Stays in a core's own cache between the read, the check and the copy.
constexpr std::size_t kChunkBufferBytes = 2 * kMaxChunkBytes + kLookaheadBytes;
/// The caller holds a thread, and regions that may be waiting to be revoked. Runs of
/// one byte each would otherwise make it hold them for half a million reads.
constexpr int kMostReadsPerCall = 64;

// Past the caches: that saves reading the lines that are about to be overwritten,
// and whoever wants them next is on another core.
void copy_for_good(Bytes from, std::byte* to) {
#if defined(__x86_64__)
  if (from.size() >= 16 * kCacheLineBytes) {
    const std::size_t head = -reinterpret_cast<std::uintptr_t>(to) % kCacheLineBytes;
    const std::size_t end = from.size() - (from.size() - head) % kCacheLineBytes;
    std::memcpy(to, from.data(), head);
#pragma GCC unroll 4
    for (std::size_t at = head; at < end; at += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + at),
                       _mm_loadu_si128(reinterpret_cast<const __m128i*>(from.data() + at)));
    }
    // Such stores are not ordered by the locks that publish everything else.
    _mm_sfence();
    from = from.subspan(end);
    to += end;
  }
#endif
  std::memcpy(to, from.data(), from.size());
}

}  // namespace

Transfer Unsealer::read(FaultySocket& socket, std::span<const MutableBytes> into) {
  SliceCursor<MutableBytes> cursor(into);
  const std::size_t wanted = total_size(into);
  Transfer result;
  int reads = 0;
  for (bool drained = false; result.bytes < wanted && result.error == 0;) {
    const Found found = open_next();
    if (found == Found::damage) {
      result.error = EBADMSG;
    } else if (found == Found::bytes) {
      result.bytes += pass_on(cursor);
    } else if (drained || reads == kMostReadsPerCall) {
      break;
    } else {
      ++reads;
      const Transfer direct = receive(socket, cursor, drained);
      result = {result.bytes + direct.bytes, direct.error};
    }
  }
  unread_.store(result.bytes == wanted && begin_ < end_, std::memory_order_relaxed);
  return result;
}

Unsealer::Found Unsealer::open_next() {
  while (open_bytes_ == 0) {
    if (next_seal_ == seal_count_) {
      if (const Found found = open_run(); found != Found::bytes) return found;
      continue;
    }
    const Seal& seal = seals_[next_seal_];
    if (buffered().size() < seal.bytes) return Found::too_little;
    if (checksum(buffered().first(seal.bytes)) != seal.checksum) return Found::damage;
    ++next_seal_;
    open_bytes_ = seal.bytes;
    open_is_chunk_ = true;
  }
  return buffered().empty() ? Found::too_little : Found::bytes;
}

Unsealer::Found Unsealer::open_run() {
  RunHeader header;
  if (buffered().size() < sizeof header) return Found::too_little;
  std::memcpy(&header, buffered().data(), sizeof header);
  // An endless stream of empty runs would keep this thread for ever.
  if (header.chunks > kMaxChunks || header.padding_bytes >= kCacheLineBytes ||
      (header.chunks == 0 && header.plain_bytes == 0)) {
    return Found::damage;
  }
  const auto seals = std::span(seals_).first(header.chunks);
  const std::size_t preface_bytes = sizeof header + seals.size_bytes() + header.padding_bytes;
  if (buffered().size() < preface_bytes) return Found::too_little;
  std::memcpy(seals.data(), buffered().data() + sizeof header, seals.size_bytes());
  const auto is_sound = [](Seal seal) { return seal.bytes > 0 && seal.bytes <= kMaxChunkBytes; };
  if (!std::all_of(seals.begin(), seals.end(), is_sound)) return Found::damage;

  begin_ += preface_bytes;
  next_seal_ = 0;
  seal_count_ = seals.size();
  open_bytes_ = header.plain_bytes;
  open_is_chunk_ = false;
  return Found::bytes;
}

std::size_t Unsealer::pass_on(SliceCursor<MutableBytes>& into) {
  const MutableBytes to = into.take(std::min(open_bytes_, buffered().size()));
  if (open_is_chunk_) {
    copy_for_good(buffered().first(to.size()), to.data());
  } else {
    std::memcpy(to.data(), buffered().data(), to.size());
  }
  begin_ += to.size();
  open_bytes_ -= to.size();
  return to.size();
}

// One read of the socket. Says how many bytes went directly `into` their place.
Transfer Unsealer::receive(FaultySocket& socket, SliceCursor<MutableBytes>& into, bool& drained) {
  // If any bytes are open they are plain ones, and the buffer is empty.
  SliceList<MutableBytes> list;
  list.push(into, open_bytes_);
  const std::size_t direct_bytes = list.bytes();
  if (direct_bytes == open_bytes_) {
    // Ask for whole chunks, so that little is left over to move.
    std::size_t goal = kLookaheadBytes;
    for (std::size_t at = next_seal_; at < seal_count_; goal += seals_[at++].bytes) {
      if (goal + seals_[at].bytes > kChunkBufferBytes) break;
    }
    list.push(make_room(goal, position_ + direct_bytes));
  }

  const Transfer got = socket.read(list.slices());
  const std::size_t direct = std::min(got.bytes, direct_bytes);
  into.skip(direct);
  open_bytes_ -= direct;
  end_ += got.bytes - direct;
  position_ += got.bytes;
  active_ |= got.bytes > 0;
  drained = got.bytes < list.bytes();
  return {direct, got.error};
}

// Room for the stream from `position` on. What is buffered moves to the front,
// and everything keeps its place in the cache line.
MutableBytes Unsealer::make_room(std::size_t goal_bytes, std::size_t position) {
  const Bytes kept = buffered();
  std::unique_ptr<std::byte[]> old;
  if (goal_bytes > capacity_) {
    capacity_ = goal_bytes == kLookaheadBytes ? kLookaheadBytes : kChunkBufferBytes;
    old = std::exchange(buffer_,
                        std::make_unique_for_overwrite<std::byte[]>(capacity_ + kCacheLineBytes));
  }
  const auto address = reinterpret_cast<std::uintptr_t>(buffer_.get());
  begin_ = (position - kept.size() - address) % kCacheLineBytes;
  end_ = begin_ + kept.size();
  if (!kept.empty()) std::memmove(buffer_.get() + begin_, kept.data(), kept.size());
  return {buffer_.get() + end_, goal_bytes - kept.size()};
}

void Unsealer::trim() {
  if (begin_ < end_) return;
  buffer_.reset();
  capacity_ = begin_ = end_ = 0;
}

}  // namespace stile::lanes
