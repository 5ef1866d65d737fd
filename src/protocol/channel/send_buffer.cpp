#include "protocol/channel/send_buffer.hpp"

#include <algorithm>
#include <array>

#include "protocol/markers.hpp"
#include "protocol/wire.hpp"

namespace stile::protocol {
namespace {

/// What a frame is finished with when its buffer has gone back to the caller.
const std::array<std::byte, wire::kMaxPieceBytes> kFiller{};

}  // namespace

std::span<const Bytes> SendBuffer::gather(Sequence floor, BufferUse& in_use) {
  slices_.clear();
  if (corked_) {
    if (uncorked_bytes_ > 0) slices_.push_back(frames_.bytes().first(uncorked_bytes_));
    return slices_;
  }
  if (!frames_.empty()) slices_.push_back(frames_.bytes());
  for (auto at = payloads_.head(); at != payloads_.tail(); ++at) {
    const auto& [sequence, unsent] = payloads_[at];
    if (sequence < floor) {
      // A duplicate got there first, so the target discards the rest of this one.
      STILE_RARE("origin: frame finished with filler");
      slices_.push_back(Bytes(kFiller).first(unsent.size()));
    } else {
      slices_.push_back(unsent);
      in_use.add(sequence);
    }
  }
  return slices_;
}

void SendBuffer::consume(std::size_t count, bool is_all) {
  const std::size_t of_frames = std::min(count, frames_.size());
  frames_.consume(of_frames);
  uncorked_bytes_ -= static_cast<std::uint8_t>(std::min<std::size_t>(of_frames, uncorked_bytes_));
  if (is_all) payloads_.clear();
  for (count -= of_frames; count > 0 && !is_all;) {
    Bytes& unsent = payloads_.front().unsent;
    const std::size_t taken = std::min(count, unsent.size());
    unsent = unsent.subspan(taken);
    count -= taken;
    if (unsent.empty()) payloads_.pop();
  }
  blocked_ = corked_ ? uncorked_bytes_ > 0 : !empty();
}

void SendBuffer::trim() {
  payloads_.trim();
  frames_.trim();
  slices_ = std::vector<Bytes>();
}

}  // namespace stile::protocol
