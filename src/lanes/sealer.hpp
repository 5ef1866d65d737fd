// The sending end of a sealed stream (seal.hpp).
#pragma once

#include <memory>

#include "lanes/faulty_socket.hpp"
#include "lanes/seal.hpp"
#include "lanes/slices.hpp"

namespace stile::lanes {

class Sealer {
 public:
  /// As FaultySocket::write, but the last `lendable` slices need not be copied.
  /// What is not taken must be offered again.
  [[nodiscard]] Transfer write(FaultySocket& socket, std::span<const Bytes> from,
                               std::size_t lendable);

  /// Gives back the memory that has nothing in it.
  void trim() {
    if (unsent_preface_.empty()) preface_.reset();
  }

 private:
  void begin_run(SliceCursor<Bytes> from, std::size_t bytes, std::size_t lendable_bytes);

  struct Preface {
    RunHeader header;
    std::array<Seal, kMaxChunks + kCacheLineBytes / sizeof(Seal)> seals_and_padding;
  };
  std::unique_ptr<Preface> preface_;
  std::size_t position_ = 0;  // In the stream.

  // What is left of the run.
  Bytes unsent_preface_;
  std::size_t plain_bytes_ = 0;
  std::size_t lent_bytes_ = 0;
};

}  // namespace stile::lanes
