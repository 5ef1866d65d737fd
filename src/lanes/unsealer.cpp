#include "lanes/unsealer.hpp"

#include <algorithm>
#include <cstring>

#include "lanes/streaming_copier.hpp"

namespace stile::lanes {
namespace {

/// The caller holds a thread, and regions that may be waiting to be revoked. Chunks of
/// one byte each would otherwise make it hold them for half a million reads.
constexpr int kMostReadsPerCall = 8;

}  // namespace

Transfer Unsealer::read(FaultySocket& socket, std::span<const MutableBytes> into) {
  SliceCursor<MutableBytes> cursor(into);
  const std::size_t wanted = total_size(into);
  const std::size_t for_good_bytes = wanted - into.back().size();
  StreamingCopier for_good;  // It is why the stop on the way is free.
  Bytes held = left_over();
  Transfer result;
  int reads = 0;
  for (bool drained = false; result.bytes < wanted;) {
    if (open_bytes_ > 0 || open_chunk(held)) {
      const MutableBytes to = cursor.take(open_bytes_);
      if (result.bytes < for_good_bytes) {
        for_good.copy(held.first(to.size()), to.data());
      } else {
        std::memcpy(to.data(), held.data(), to.size());
      }
      held = held.subspan(to.size());
      open_bytes_ -= static_cast<std::uint32_t>(to.size());
      result.bytes += to.size();
    } else if (error_ != 0 || drained || reads == kMostReadsPerCall) {
      break;
    } else {
      // Enough to finish the chunk in which the caller's room ends. The rest is best left in the
      // socket, where a put that is early costs no memory of ours.
      const std::size_t bytes = std::min(wanted - result.bytes + kMaxChunkBytes, kBatchBytes);
      const Transfer got = receive(socket, held, bytes);
      ++reads;
      drained = got.bytes < bytes;
      result.error = got.error;
    }
  }

  keep(held, reads > 0);
  unread_.store(result.bytes == wanted && !held.empty(), std::memory_order_relaxed);
  return {result.bytes, error_ != 0 ? error_ : result.error};
}

void Unsealer::keep(Bytes held, bool has_moved) {
  if (uses_shelf() && !has_moved && held.size() > 2 * kMaxChunkBytes) {
    shelf_->held = held;
  } else if (uses_shelf() || has_moved) {
    kept_.assign(held.begin(), held.end());
    if (shelf_) shelf_->leave();
  } else {
    kept_.erase(kept_.begin(), kept_.end() - std::ssize(held));
  }
  // A burst of new peers would otherwise each keep its room until it has been idle for a while.
  if (kept_.empty()) kept_.shrink_to_fit();
}

bool Unsealer::read_ahead(FaultySocket& socket, std::size_t bytes, Transfer& result) {
  // The seals too, and the head of what follows.
  const std::size_t wanted =
      std::min(bytes + bytes / 256 + kMaxChunkBytes / 8, 3 * kBatchBytes - kCacheLineBytes);
  const Bytes held = left_over();
  if (error_ != 0 || held.size() >= std::min(bytes, wanted)) return false;
  if (!shelf_) shelf_ = std::make_unique<Shelf>();
  const MutableBytes whole = shelf_->take();
  if (whole.empty()) return false;

  const MutableBytes buffer = whole.subspan((position_ - held.size()) % kCacheLineBytes, wanted);
  if (!held.empty() && held.data() != buffer.data())
    std::memmove(buffer.data(), held.data(), held.size());
  const MutableBytes room = buffer.subspan(held.size());
  result = socket.read({&room, 1});
  position_ += result.bytes;
  active_ |= result.bytes > 0;
  shelf_->held = buffer.first(held.size() + result.bytes);
  kept_.clear();
  if (shelf_->held.empty()) shelf_->leave();
  unread_.store(uses_shelf(), std::memory_order_relaxed);
  return shelf_->held.size() < std::min(bytes, wanted);
}

// False if too little is held, or after setting the error.
bool Unsealer::open_chunk(Bytes& held) {
  while (run_.empty() || (run_.back().flags & Seal::kMoreFollow) != 0) {
    if (!take_seal(held)) return false;
  }
  const Seal seal = run_[next_chunk_];
  if (held.size() < seal.chunk_bytes) return false;
  const std::uint64_t number = seals_taken_ - run_.size() + next_chunk_;
  // What is held is always in a buffer of ours.
  if (!signet_.open(seal, {const_cast<std::byte*>(held.data()), seal.chunk_bytes}, number)) {
    error_ = (seal.flags & Seal::kLent) != 0 ? kLoanSpoilt : kDamaged;
    return false;
  }
  open_bytes_ = seal.chunk_bytes;
  if (++next_chunk_ == run_.size()) {
    run_.clear();
    next_chunk_ = 0;
  }
  return true;
}

// Likewise.
bool Unsealer::take_seal(Bytes& held) {
  Seal seal;
  if (held.size() < sizeof seal) return false;
  std::memcpy(&seal, held.data(), sizeof seal);
  const auto damaged = [&] {
    error_ = kDamaged;
    return false;
  };
  // An endless stream of empty chunks would keep this thread for ever.
  if (!signet_.is_intact(seal, seals_taken_) || seal.chunk_bytes == 0 ||
      seal.chunk_bytes > kMaxChunkBytes || seal.padding_bytes >= kCacheLineBytes ||
      run_.size() == kMaxChunksPerRun) {
    return damaged();
  }
  if (held.size() < sizeof seal + seal.padding_bytes) return false;
  const Bytes padding = held.subspan(sizeof seal, seal.padding_bytes);
  if (std::ranges::count(padding, std::byte{0}) != std::ssize(padding)) return damaged();

  run_.push_back(seal);
  ++seals_taken_;
  held = held.subspan(sizeof seal + padding.size());
  return true;
}

// What is held moves to the front of the scratch buffer, keeping its place in the
// cache line, and one read of the socket adds to it.
Transfer Unsealer::receive(FaultySocket& socket, Bytes& held, std::size_t bytes) {
  const MutableBytes buffer =
      scratch_.of_this_thread().subspan((position_ - held.size()) % kCacheLineBytes);
  if (!held.empty()) std::memmove(buffer.data(), held.data(), held.size());
  const MutableBytes room = buffer.subspan(held.size(), bytes);
  const Transfer got = socket.read({&room, 1});
  held = buffer.first(held.size() + got.bytes);
  position_ += got.bytes;
  active_ |= got.bytes > 0;
  return got;
}

void Unsealer::trim() {
  scratch_.trim();
  signet_.trim();
  if (!uses_shelf()) shelf_.reset();
  kept_.shrink_to_fit();
  run_.shrink_to_fit();
}

}  // namespace stile::lanes
