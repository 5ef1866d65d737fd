// How many bytes of replies a channel has brought since the last report.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace stile::protocol {

/// Replies that a duplicate has overtaken are no goodput, and are not counted.
class ReplyMeter {
 public:
  void note_reply(bool is_duplicate) { brings_duplicates_ = is_duplicate; }
  void note_read(std::size_t count) {
    if (!brings_duplicates_) bytes_ = std::min<std::size_t>(bytes_ + count, INT32_MAX) & INT32_MAX;
  }
  [[nodiscard]] std::size_t take_bytes() {
    const std::size_t bytes = bytes_;
    bytes_ = 0;
    return bytes;
  }

 private:
  std::uint32_t bytes_ : 31 = 0;        // More between two reports would earn no more.
  bool brings_duplicates_ : 1 = false;  // Going by its last reply.
};

}  // namespace stile::protocol
