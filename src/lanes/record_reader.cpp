#include "lanes/record_reader.hpp"

#include <algorithm>
#include <cstring>

#include "lanes/streaming_copier.hpp"
#include "os/boot_time.hpp"

namespace stile::lanes {
namespace {

/// The caller holds a thread, and regions that may be waiting to be revoked. Chunks of
/// one byte each would otherwise make it hold them for half a million reads.
constexpr int kMostReadsPerCall = 8;
/// Likewise, the list of such chunks would be nearly as large as the shelf.
constexpr std::size_t kMostChunksAhead = 512;

}  // namespace

IoResult RecordReader::read(FaultySocket& socket, std::span<const MutableBytes> into,
                            Duration expires) {
  SliceCursor<MutableBytes> cursor(into);
  const std::size_t wanted = total_size(into);
  const std::size_t for_good_bytes = wanted - into.back().size();
  StreamingCopier for_good;  // It is why the stop on the way is free.
  IoResult result;
  bool cut_short = false;
  const auto pass_on = [&](Bytes from) {
    const MutableBytes to = cursor.take(from.size());
    std::size_t count = to.size();
    if (result.bytes < for_good_bytes) {
      StreamingCopier::prefetch(cursor.peek(StreamingCopier::kPlacesAhead));
      count = for_good.copy_before(expires, from.first(to.size()), to.data());
      cut_short = count < to.size();
      faulted_ = cut_short && os::boot_time() < expires;
    } else {
      std::memcpy(to.data(), from.data(), to.size());
    }
    result.bytes += count;
    return count;
  };

  if (uses_shelf()) {
    auto chunk = shelf_->opened.begin();
    while (chunk != shelf_->opened.end() && result.bytes < wanted && !cut_short) {
      *chunk = chunk->subspan(pass_on(*chunk));
      if (chunk->empty()) ++chunk;
    }
    shelf_->opened.erase(shelf_->opened.begin(), chunk);
    shelf_->opened_bytes -= result.bytes;
    if (shelf_->opened_bytes > kMaxChunkBytes) {
      shelf_->front = shelf_->opened.front().data();
      return result;
    }
    unshelve();
  }

  Bytes held = kept_;
  int reads = 0;
  // If the shelf had all that is to land, others are waiting to hear so. The socket can wait.
  for (bool drained = for_good_bytes > 0 && result.bytes >= for_good_bytes;
       result.bytes < wanted && !cut_short;) {
    if (open_bytes_ > 0 || (error_ == 0 && open_chunk(held))) {
      const std::size_t count = pass_on(held.first(open_bytes_));
      held = held.subspan(count);
      open_bytes_ -= static_cast<std::uint32_t>(count);
    } else if (error_ != 0 || drained || reads == kMostReadsPerCall) {
      break;
    } else {
      // Enough to finish the chunk in which the caller's room ends. The rest is best left in the
      // socket, where a put that is early costs no memory of ours.
      const std::size_t bytes = std::min(wanted - result.bytes + kMaxChunkBytes, kBatchBytes);
      const IoResult got = receive(socket, held, bytes);
      ++reads;
      drained = got.bytes < bytes;
      result.error = got.error;
    }
  }

  keep(held, reads > 0);
  unread_.store((result.bytes == wanted || cut_short) && !held.empty(), std::memory_order_relaxed);
  return {result.bytes, error_ != 0 ? error_ : result.error};
}

void RecordReader::keep(Bytes held, bool has_moved) {
  if (has_moved) {
    kept_.assign(held.begin(), held.end());
  } else {
    kept_.erase(kept_.begin(), kept_.end() - std::ssize(held));
  }
  // A burst of new peers would otherwise each keep its room until it has been idle for a while.
  if (kept_.empty()) kept_.shrink_to_fit();
}

bool RecordReader::read_ahead(FaultySocket& socket, std::size_t bytes, IoResult& result,
                              std::size_t batch_bytes) {
  if (error_ != 0 || (!uses_shelf() && kept_.size() >= bytes)) return false;
  if (!shelf_) shelf_ = std::make_unique<Shelf>();
  const bool begins = !shelf_->is_taken();
  const MutableBytes whole = shelf_->take();
  if (whole.empty()) return false;
  if (begins) shelve(whole);

  Bytes& held = shelf_->held;
  MutableBytes room = shelf_->make_room();
  const auto wants_more = [&] {
    return error_ == 0 && shelf_->opened_bytes < bytes && !room.empty() &&
           shelf_->opened.size() < kMostChunksAhead;
  };
  if (wants_more()) {
    // The headers too, and the head of what follows.
    const std::size_t missing = std::min(bytes - shelf_->opened_bytes, batch_bytes);
    const MutableBytes into =
        room.first(std::min(missing + missing / 256 + kMaxChunkBytes / 8, room.size()));
    result = socket.read({&into, 1});
    room = room.subspan(result.bytes);
    position_ += result.bytes;
    active_ |= result.bytes > 0;
    held = {held.data(), held.size() + result.bytes};
    open_on_shelf();
  }
  const bool more = wants_more();
  if (kept_bytes() == 0 && error_ == 0) shelf_->leave();
  unread_.store(uses_shelf(), std::memory_order_relaxed);
  return more;
}

// What is kept moves there, keeping its place in the cache line.
void RecordReader::shelve(MutableBytes shelf) {
  const MutableBytes to = shelf.subspan((position_ - kept_.size()) % kCacheLineBytes, kept_.size());
  std::copy(kept_.begin(), kept_.end(), to.begin());
  kept_.clear();
  shelf_->held = to;
  shelf_->front = to.data();
  open_on_shelf();
}

void RecordReader::open_on_shelf() {
  Bytes& held = shelf_->held;
  while (open_bytes_ > 0 || open_chunk(held)) {
    shelf_->opened.push_back(held.first(open_bytes_));
    shelf_->opened_bytes += open_bytes_;
    held = held.subspan(std::exchange(open_bytes_, 0));
  }
}

// The little that is left goes back, so that another connection may have the shelf.
void RecordReader::unshelve() {
  for (const Bytes chunk : shelf_->opened) kept_.insert(kept_.end(), chunk.begin(), chunk.end());
  open_bytes_ = static_cast<std::uint32_t>(kept_.size());
  if (error_ == 0) kept_.insert(kept_.end(), shelf_->held.begin(), shelf_->held.end());
  shelf_->leave();
}

// False if too little is held, or after setting the error.
bool RecordReader::open_chunk(Bytes& held) {
  while (run_.empty() || (run_.back().flags & RecordHeader::kMoreFollow) != 0) {
    if (!take_header(held)) return false;
  }
  const RecordHeader header = run_[next_chunk_];
  if (held.size() < header.chunk_bytes) return false;
  const std::uint64_t number = headers_taken_ - run_.size() + next_chunk_;
  // What is held is always in a buffer of ours.
  if (!signet_.open(header, {const_cast<std::byte*>(held.data()), header.chunk_bytes}, number)) {
    error_ = kDamaged;
    return false;
  }
  open_bytes_ = header.chunk_bytes;
  if (++next_chunk_ == run_.size()) {
    run_.clear();
    next_chunk_ = 0;
  }
  return true;
}

// Likewise.
bool RecordReader::take_header(Bytes& held) {
  RecordHeader header;
  if (held.size() < sizeof header) return false;
  std::memcpy(&header, held.data(), sizeof header);
  // An endless stream of empty chunks would keep this thread for ever.
  if (header.check != header.own_check(headers_taken_) || header.chunk_bytes == 0 ||
      header.chunk_bytes > kMaxChunkBytes || run_.size() == kMaxChunksPerRun) {
    error_ = kDamaged;
    return false;
  }

  run_.push_back(header);
  ++headers_taken_;
  held = held.subspan(sizeof header);
  return true;
}

// What is held moves to the front of the scratch buffer, keeping its place in the
// cache line, and one read of the socket adds to it.
IoResult RecordReader::receive(FaultySocket& socket, Bytes& held, std::size_t bytes) {
  const MutableBytes buffer =
      scratch_.of_this_thread().subspan((position_ - held.size()) % kCacheLineBytes);
  if (!held.empty()) std::memmove(buffer.data(), held.data(), held.size());
  const MutableBytes room = buffer.subspan(held.size(), bytes);
  const IoResult got = socket.read({&room, 1});
  held = buffer.first(held.size() + got.bytes);
  position_ += got.bytes;
  active_ |= got.bytes > 0;
  return got;
}

void RecordReader::trim() {
  scratch_.trim();
  signet_.trim();
  if (!uses_shelf()) shelf_.reset();
  kept_.shrink_to_fit();
  run_.shrink_to_fit();
}

}  // namespace stile::lanes
