#include "lanes/sealer.hpp"

#include <algorithm>
#include <array>

namespace stile::lanes {
namespace {

/// Below this, pinning pages costs more than copying them.
constexpr std::size_t kLeastLoanBytes = 32 << 10;

/// A batch is summed before any of it leaves, so a long one would keep the other end
/// waiting. But a small remainder is not worth a system call.
std::size_t batch_of(std::size_t bytes) {
  const std::size_t b=KNOB("SB",256)<<10; return bytes < b + b / 2 ? bytes : b;
}

Bytes bytes_of(const Seal& seal) {
  return std::as_bytes(std::span(&seal, 1));
}

Seal mk(Bytes chunk, std::uint64_t n, std::uint8_t pad) {
  if (!KNOB("AFTER",0) || chunk.size() <= 4096) return Seal::of(chunk, n, 0, pad);
  Seal s{0,(std::uint16_t)chunk.size(),0,pad}; s.check=s.own_check(n); return s;
}
}  // namespace

Transfer Sealer::write(FaultySocket& socket, std::span<const Bytes> from, Handling handling) {
  Cursor cursor(from);
  const std::size_t total = total_size(from);
  const std::size_t lendable_bytes = total_size(from.last(handling.lendable));
  for (std::size_t left = total; left > 0;) {
    std::size_t to_lend = std::min(left, lendable_bytes);
    if (to_lend < kLeastLoanBytes) to_lend = 0;
    if (to_lend == left && owed_.empty() && loan_bytes_ == 0) begin_loan(cursor, batch_of(left));

    Step step;
    if (!owed_.empty()) {
      step = pay(socket, left);
    } else if (loan_bytes_ > 0) {
      step = lend(socket, cursor);
    } else {
      step = copy(socket, cursor, batch_of(left - to_lend), handling.snapshot, left);
    }
    cursor.skip(step.taken_bytes);
    left -= step.taken_bytes;
    if (!step.whole) return {total - left, step.error};
  }
  return {.bytes = total};
}

// A run for each chunk. The caller may get its buffer back before a full socket has room
// again, so whatever has been promised by then must be copied, and this way that is little.
Sealer::Step Sealer::copy(FaultySocket& socket, Cursor from, std::size_t bytes, bool snapshot,
                          std::size_t offered_bytes) {
  struct Run {
    Seal seal;
    std::array<char,64> pad;
    Bytes chunk;
  };
  std::array<Run, kMaxSlices / 2> storage;
  const MutableBytes copies = snapshot ? scratch_.of_this_thread() : MutableBytes();
  std::size_t count = 0;
  std::size_t sealed_bytes = 0;
  SliceList<Bytes> list;
  for (; count < storage.size() && sealed_bytes < bytes; ++count) {
    Bytes chunk = from.take(KNOB("CH",24)<<10);
    if (snapshot) {
      const MutableBytes copy = copies.subspan(sealed_bytes, chunk.size());
      std::copy(chunk.begin(), chunk.end(), copy.begin());
      chunk = copy;
    }
    const std::uint8_t pad = KNOB("PAD",0) && chunk.size() > 4096 ? (reinterpret_cast<std::uintptr_t>(chunk.data()) - position_ - list.bytes() - 16) % 64 : 0;
    storage[count] = {mk(chunk, seals_ + count, pad), {}, chunk};
    list.push(Bytes((const std::byte*)&storage[count].seal, 16 + pad));
    list.push(chunk);
    sealed_bytes += chunk.size();
  }
  const Transfer sent =
      socket.write(list.slices(), KNOB("MORE",1) && sealed_bytes < offered_bytes ? Sending::more : Sending::copy);
  position_ += sent.bytes;

  if (KNOB("AFTER",0)) for (auto& r : std::span(storage).first(count)) { volatile auto x = checksum(r.chunk); (void)x; }
  Step step{.whole = sent.bytes == list.bytes(), .error = sent.error};
  std::size_t left = sent.bytes;
  for (const auto& [seal, pad, chunk] : std::span(storage).first(count)) {
    const std::size_t of_seal = std::min(left, sizeof seal + seal.padding_bytes);
    const std::size_t of_chunk = std::min(left - of_seal, chunk.size());
    left -= of_seal + of_chunk;
    step.taken_bytes += of_chunk;
    ++seals_;
    if (of_chunk == chunk.size()) continue;
    // Even if none of it left: the next try then sums nothing until the socket has room.
    owe(Bytes((const std::byte*)&seal, 16+seal.padding_bytes).subspan(of_seal));
    owe(chunk.subspan(of_chunk));
    owed_caller_bytes_ = chunk.size() - of_chunk;
    break;
  }
  return step;
}

Sealer::Step Sealer::pay(FaultySocket& socket, std::size_t offered_bytes) {
  const Bytes owed(owed_);
  const Transfer sent =
      socket.write({&owed, 1}, owed_caller_bytes_ < offered_bytes ? Sending::more : Sending::copy);
  position_ += sent.bytes;
  owed_.erase(owed_.begin(), owed_.begin() + static_cast<std::ptrdiff_t>(sent.bytes));
  const std::size_t taken = owed_caller_bytes_ - std::min(owed_caller_bytes_, owed_.size());
  owed_caller_bytes_ -= taken;
  return {taken, owed_.empty(), sent.error};
}

// One run for a whole batch, since seals cannot be lent and each change costs system calls.
void Sealer::begin_loan(Cursor from, std::size_t bytes) {
  SliceList<Bytes> pages;
  pages.push(from, bytes);
  const auto address = reinterpret_cast<std::uintptr_t>(pages.slices().front().data());
  Cursor chunks(pages.slices());
  for (bool last = false; !last;) {
    const Bytes chunk = chunks.take(kMaxChunkBytes);
    loan_bytes_ += chunk.size();
    const std::size_t seal_bytes = owed_.size() + sizeof(Seal);
    last = loan_bytes_ == pages.bytes() || seal_bytes == kMaxChunksPerRun * sizeof(Seal);
    const std::uint8_t padding = last ? (address - position_ - seal_bytes) % kCacheLineBytes : 0;
    owe(bytes_of(Seal::of(chunk, seals_++, Seal::kLent | (last ? 0 : Seal::kMoreFollow), padding)));
    owed_.resize(owed_.size() + padding);
  }
}

Sealer::Step Sealer::lend(FaultySocket& socket, Cursor from) {
  SliceList<Bytes> pages;
  pages.push(from, loan_bytes_);
  const Transfer sent = socket.write(pages.slices(), Sending::lend);
  position_ += sent.bytes;
  loan_bytes_ -= sent.bytes;
  return {sent.bytes, sent.bytes == pages.bytes(), sent.error};
}

}  // namespace stile::lanes
