#include "weights/digester.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>

#include "lanes/cold_checksum.hpp"
#include "lanes/record.hpp"
#include "weights/sharing.hpp"

namespace stile::weights {
namespace {

constexpr std::size_t kBuffers = 8;
constexpr std::size_t kBufferBytes = 1 << 20;
static_assert(kBufferBytes >= kChunkBytes);

constexpr std::size_t kChunksInAShare = 4;
/// A fetch's reads are shorter. It is no faster with helpers (journal/hashing-from-memory.md).
constexpr std::uint64_t kBytesForAHelper = 16 << 20;
constexpr std::uint64_t kMostHelpers = 3;

/// With its tensor's index, its position and its bytes, until `visit` gives false.
template <typename Visit>
void for_each_piece(const Layout& layout, std::size_t first, std::size_t chunks,
                    const Visit& visit) {
  const std::uint64_t end = std::min((first + chunks) * kChunkBytes, layout.total_bytes());
  for (std::uint64_t position = first * kChunkBytes; position < end;) {
    const std::size_t index = layout.index_at(position);
    const Layout::Tensor& tensor = layout.tensors()[index];
    const Bytes rest = tensor.memory.subspan(position - tensor.position);
    const Bytes piece = rest.first(std::min(rest.size(), kChunkBytes - position % kChunkBytes));
    if (!visit(index, position, piece)) return;
    position += piece.size();
  }
}

}  // namespace

Status Digester::digest(const Layout& layout, const Shelf& shelf, std::size_t first,
                        std::span<Digest> digests) {
  first_ = first;
  digests_ = digests;
  error_.reset();
  std::ranges::fill(digests, 0);
  std::uint64_t host_bytes = 0;
  try {
    host_bytes = copy_from_devices(layout, shelf);
  } catch (const std::bad_alloc&) {
    batch_.reset();
    await_copies();  // The tensors may be freed once this has returned.
    throw;
  }
  await_copies();
  if (!error_) return hash_on_host(layout, shelf, host_bytes);
  return fail(
      Errc::device_failed,
      fmt::format("a GPU's tensors could not be read to check them: {}", error_->message()));
}

std::uint64_t Digester::copy_from_devices(const Layout& layout, const Shelf& shelf) {
  std::uint64_t host_bytes = 0;
  for_each_piece(layout, first_, digests_.size(), [&](auto index, auto position, Bytes piece) {
    if (const std::optional<int> device = shelf.device_of(index)) {
      copy_out(*device, position, piece, position > layout.tensors()[index].position);
    } else {
      host_bytes += piece.size();
    }
    return !error_;
  });
  submit();
  return host_bytes;
}

// No two threads have a chunk in common.
Status Digester::hash_on_host(const Layout& layout, const Shelf& shelf, std::uint64_t host_bytes) {
  std::atomic<const Layout::Tensor*> lost{nullptr};
  const auto hash = [&](std::size_t index, std::uint64_t position, Bytes piece) {
    if (shelf.device_of(index)) return true;
    const std::optional<std::uint64_t> sum = lanes::cold_checksum(piece);
    if (sum) add(position, *sum);
    if (!sum) lost = &layout.tensors()[index];
    return lost == nullptr;
  };
  const std::size_t shares = (digests_.size() + kChunksInAShare - 1) / kChunksInAShare;
  share_out(shares, std::min(host_bytes / kBytesForAHelper, kMostHelpers), [&](std::size_t share) {
    const std::size_t from = share * kChunksInAShare;
    for_each_piece(layout, first_ + from, std::min(kChunksInAShare, digests_.size() - from), hash);
  });
  if (lost == nullptr) return {};
  return fail(Errc::invalid_argument,
              fmt::format("tensor '{}' cannot be read: its memory has been unmapped, or its file "
                          "is too short",
                          lost.load()->name));
}

// A sum, since copies end in any order. Each term hashes its place too, so none can be exchanged.
void Digester::add(std::uint64_t position, std::uint64_t checksum) {
  const std::array placed{position, checksum};
  digests_[position / kChunkBytes - first_] += lanes::checksum(std::as_bytes(std::span(placed)));
}

void Digester::copy_out(int device, std::uint64_t position, Bytes piece, bool continues) {
  if (batch_ && (batch_->device != device || batch_->size_bytes + piece.size() > kBufferBytes))
    submit();
  if (!batch_) begin_batch(device);
  if (!batch_) return;
  std::vector<memory::DevicePages>& pages = batch_->copy.pages;
  if (!continues || pages.empty())
    pages.push_back({.address = reinterpret_cast<std::uintptr_t>(piece.data())});
  pages.back().page_bytes += piece.size();
  batch_->pieces.push_back({position, piece.size()});
  batch_->size_bytes += piece.size();
}

void Digester::begin_batch(int device) {
  std::unique_ptr<memory::Copier>& copier = copiers_[device];
  if (!copier || (copier->has_failed() && copier->has_drained() && submitted_.empty())) {
    auto started = memory::Copier::start(
        *memory::Driver::of_process(), device, [this] { doorbell_.ring(); },
        {.buffers = kBuffers, .buffer_bytes = kBufferBytes, .timeout = timeout_});
    if (!started) {
      error_ = started.error();
      copiers_.erase(device);
      return;
    }
    copier = std::move(*started);
  }
  while (!error_) {
    Result<memory::PinnedBuffer> buffer = copier->take_buffer();
    if (buffer) {
      batch_ = {device,
                {.id = memory::CopyId{++copies_},
                 .direction = memory::Direction::to_host,
                 .buffer = std::move(*buffer)}};
      return;
    }
    if (buffer.error().code() == Errc::try_again) {
      take_copies();
    } else {
      error_ = buffer.error();
    }
  }
}

void Digester::submit() {
  std::optional<Batch> batch = std::exchange(batch_, std::nullopt);
  if (!batch || error_) return;
  // Nothing is awaited that the copier has not taken, nor does anything take memory after that.
  decltype(submitted_) entry{{batch->copy.id, std::move(batch->pieces)}};
  if (const Status taken = copiers_.at(batch->device)->submit(std::move(batch->copy)); !taken) {
    error_ = taken.error();
    return;
  }
  submitted_.merge(entry);
}

// Hashes those that have ended, or sleeps if none has.
void Digester::take_copies() {
  const std::uint32_t seen = doorbell_.rings();
  const Instant now = std::chrono::steady_clock::now();
  const std::size_t before = submitted_.size();
  Instant wake_at = now + timeout_;
  for (const auto& [device, copier] : copiers_) {
    if (!copier) continue;
    while (const std::optional<memory::EndedCopy> ended = copier->poll(now)) {
      const auto entry = submitted_.extract(ended->copy.id);
      if (ended->code != Errc::ok) {
        error_ = Error(ended->code);
        continue;
      }
      Bytes bytes = ended->copy.buffer.bytes();
      for (const Piece& piece : entry.mapped()) {
        add(piece.position, lanes::checksum(bytes.first(piece.size_bytes)));
        bytes = bytes.subspan(piece.size_bytes);
      }
    }
    wake_at = std::min(wake_at, copier->next_poll());
  }
  if (submitted_.size() == before) doorbell_.wait(seen, wake_at - now);
}

void Digester::await_copies() {
  while (!submitted_.empty()) take_copies();
}

}  // namespace stile::weights
