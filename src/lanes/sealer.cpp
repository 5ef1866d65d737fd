#include "lanes/sealer.hpp"

#include <algorithm>

namespace stile::lanes {
namespace {

/// Below this, pinning pages costs more than copying them.
constexpr std::size_t kLeastLoanBytes = 32 << 10;
/// A run is summed before any of it leaves, so a long one would keep the target waiting.
constexpr std::size_t kLoanBytes = 256 << 10;

}  // namespace

Transfer Sealer::write(FaultySocket& socket, std::span<const Bytes> from, std::size_t lendable) {
  SliceCursor<Bytes> cursor(from);
  const std::size_t total = total_size(from);
  const std::size_t lendable_bytes = total_size(from.last(lendable));
  std::size_t taken = 0;
  while (taken < total) {
    if (plain_bytes_ + lent_bytes_ == 0) begin_run(cursor, total - taken, lendable_bytes);

    const bool lending = unsent_preface_.empty() && plain_bytes_ == 0;
    std::size_t& left = lending ? lent_bytes_ : plain_bytes_;
    SliceList<Bytes> list;
    list.push(unsent_preface_);
    list.push(cursor, left);
    const Sending copying = lent_bytes_ > 0 ? Sending::more : Sending::copy;
    const Transfer sent = socket.write(list.slices(), lending ? Sending::lend : copying);

    const std::size_t of_preface = std::min(sent.bytes, unsent_preface_.size());
    const std::size_t of_caller = sent.bytes - of_preface;
    position_ += sent.bytes;
    unsent_preface_ = unsent_preface_.subspan(of_preface);
    cursor.skip(of_caller);
    left -= of_caller;
    taken += of_caller;
    if (sent.bytes < list.bytes()) return {taken, sent.error};
  }
  return {.bytes = taken};
}

void Sealer::begin_run(SliceCursor<Bytes> from, std::size_t bytes, std::size_t lendable_bytes) {
  std::size_t loan = std::min(bytes, lendable_bytes);
  if (loan < kLeastLoanBytes) loan = 0;
  plain_bytes_ = bytes - loan;
  if (!preface_) preface_ = std::make_unique<Preface>();
  RunHeader& header = preface_->header;
  header = {.plain_bytes = static_cast<std::uint32_t>(plain_bytes_)};
  std::size_t preface_bytes = sizeof header;

  if (loan > 0) {
    from.skip(plain_bytes_);
    SliceList<Bytes> lent;
    lent.push(from, loan < kLoanBytes + kLoanBytes / 2 ? loan : kLoanBytes);
    SliceCursor<Bytes> chunks(lent.slices());
    for (Bytes chunk;
         header.chunks < kMaxChunks && !(chunk = chunks.take(kMaxChunkBytes)).empty();) {
      preface_->seals_and_padding[header.chunks++] = {chunk.size(), checksum(chunk)};
      lent_bytes_ += chunk.size();
      preface_bytes += sizeof(Seal);
    }
    const auto address = reinterpret_cast<std::uintptr_t>(lent.slices().front().data());
    header.padding_bytes = (address - (position_ + preface_bytes + plain_bytes_)) % kCacheLineBytes;
  }
  unsent_preface_ =
      std::as_bytes(std::span(preface_.get(), 1)).first(preface_bytes + header.padding_bytes);
}

}  // namespace stile::lanes
