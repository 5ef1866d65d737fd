#include "lanes/unsealer.hpp"

#include <algorithm>
#include <cerrno>
#include <cstring>

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

namespace stile::lanes {
namespace {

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

Unsealer::~Unsealer() {
  if (large_) buffers_.give_back(std::move(large_));
  if (has_taken_buffer_) buffers_.trim();
}

Transfer Unsealer::read(FaultySocket& socket, std::span<const MutableBytes> into) {
  SliceCursor<MutableBytes> cursor(into);
  const std::size_t wanted = total_size(into);
  Transfer result;
  int reads = 0;
  stopped_at_chunk_ = false;
  for (bool drained = false; result.bytes < wanted && result.error == 0;) {
    const Found found = open_next();
    if (found == Found::damage) {
      result.error = EBADMSG;
    } else if (found == Found::bytes) {
      result.bytes += pass_on(cursor);
    } else if (drained || reads == kMostReadsPerCall) {
      break;
    } else {
      // With nothing else to show for the call, it takes a chunk however little is wanted.
      const std::size_t ahead = std::min(wanted, result.bytes + open_bytes_);
      const std::size_t room = ahead > 0 ? wanted - ahead : std::max(wanted, kMaxChunkBytes);
      const std::size_t chunk_bytes = chunk_bytes_within(buffers_.scarce() ? room : SIZE_MAX);
      stopped_at_chunk_ = open_bytes_ == 0 && chunk_bytes == 0 && next_seal_ < seals_.size();
      if (stopped_at_chunk_) break;
      ++reads;
      const Transfer direct = receive(socket, cursor, chunk_bytes, drained);
      result = {result.bytes + direct.bytes, direct.error};
    }
  }
  if (large_ && buffered().size() <= kLookaheadBytes && buffers_.scarce()) give_back_large_buffer();
  unread_.store(result.bytes == wanted && begin_ < end_, std::memory_order_relaxed);
  return result;
}

Unsealer::Found Unsealer::open_next() {
  while (open_bytes_ == 0) {
    if (next_seal_ == seals_.size()) {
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
  std::array<Seal, kMaxChunks> storage;
  const auto seals = std::span(storage).first(header.chunks);
  const std::size_t preface_bytes = sizeof header + seals.size_bytes() + header.padding_bytes;
  if (buffered().size() < preface_bytes) return Found::too_little;
  std::memcpy(seals.data(), buffered().data() + sizeof header, seals.size_bytes());
  const auto is_sound = [](Seal seal) { return seal.bytes > 0 && seal.bytes <= kMaxChunkBytes; };
  if (!std::all_of(seals.begin(), seals.end(), is_sound)) return Found::damage;

  begin_ += preface_bytes;
  next_seal_ = 0;
  seals_.assign(seals.begin(), seals.end());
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

// Whole chunks, so that little is left over to move.
std::size_t Unsealer::chunk_bytes_within(std::size_t room_bytes) const {
  room_bytes = std::min(room_bytes, kChunkBufferBytes - kLookaheadBytes);
  std::size_t bytes = 0;
  for (const Seal& seal : std::span(seals_).subspan(next_seal_)) {
    if (bytes + seal.bytes > room_bytes) break;
    bytes += seal.bytes;
  }
  return bytes;
}

// One read of the socket. Says how many bytes went directly `into` their place.
Transfer Unsealer::receive(FaultySocket& socket, SliceCursor<MutableBytes>& into,
                           std::size_t chunk_bytes, bool& drained) {
  // If any bytes are open they are plain ones, and the buffer is empty.
  SliceList<MutableBytes> list;
  list.push(into, open_bytes_);
  const std::size_t direct_bytes = list.bytes();
  if (direct_bytes == open_bytes_) {
    list.push(make_room(chunk_bytes + kLookaheadBytes, position_ + direct_bytes));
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

// Room for the stream from `position` on.
MutableBytes Unsealer::make_room(std::size_t goal_bytes, std::size_t position) {
  if (goal_bytes > kLookaheadBytes && !large_) {
    ChunkBuffers::Buffer taken = buffers_.take();
    has_taken_buffer_ = true;
    move_to(taken.get(), position);
    large_ = std::move(taken);
  } else {
    move_to(large_ ? large_.get() : small_buffer(), position);
  }
  return {(large_ ? large_ : small_).get() + end_, goal_bytes - buffered().size()};
}

// What is buffered, which ends at `position` in the stream, goes to the front of
// `buffer`. Everything keeps its place in the cache line.
void Unsealer::move_to(std::byte* buffer, std::size_t position) {
  const Bytes kept = buffered();
  begin_ = (position - kept.size() - reinterpret_cast<std::uintptr_t>(buffer)) % kCacheLineBytes;
  end_ = begin_ + kept.size();
  if (!kept.empty()) std::memmove(buffer + begin_, kept.data(), kept.size());
}

std::byte* Unsealer::small_buffer() {
  if (!small_)
    small_ = std::make_unique_for_overwrite<std::byte[]>(kLookaheadBytes + kCacheLineBytes);
  return small_.get();
}

void Unsealer::give_back_large_buffer() {
  move_to(small_buffer(), position_);
  buffers_.give_back(std::move(large_));
}

void Unsealer::trim() {
  if (next_seal_ == seals_.size()) {
    seals_ = std::vector<Seal>();
    next_seal_ = 0;
  }
  if (begin_ < end_) return;
  begin_ = end_ = 0;
  small_.reset();
  if (large_) buffers_.give_back(std::move(large_));
  if (std::exchange(has_taken_buffer_, false)) buffers_.trim();
}

}  // namespace stile::lanes
