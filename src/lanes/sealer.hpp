// The sending end of a sealed stream (seal.hpp).
#pragma once

#include <vector>

#include "lanes/faulty_socket.hpp"
#include "lanes/scratch.hpp"
#include "lanes/seal.hpp"
#include "lanes/slices.hpp"

namespace stile::lanes {

/// How the bytes of one write get into the socket.
struct Handling {
  /// So many slices, the last ones, need not be copied.
  std::size_t lendable = 0;
  /// Seal a copy. It is slower, but holds even if the bytes change meanwhile.
  bool snapshot = false;
};

class Sealer {
 public:
  /// Before the first write.
  void set_key(const SealKey& key) { signet_.set_key(key); }

  /// As FaultySocket::write. As many bytes as were not taken must be offered again. If they
  /// are not the same ones, either may arrive; only a loan's seal breaks.
  [[nodiscard]] Transfer write(FaultySocket& socket, std::span<const Bytes> from,
                               Handling handling = {});

  /// Gives back the memory that has nothing in it.
  void trim() {
    owed_.shrink_to_fit();
    scratch_.trim();
    signet_.trim();
  }

 private:
  using Cursor = SliceCursor<Bytes>;

  /// What came of one system call.
  struct Step {
    std::size_t taken_bytes = 0;  // Of the caller's.
    bool whole = false;
    int error = 0;
  };

  [[nodiscard]] Step copy(FaultySocket& socket, Cursor from, std::size_t bytes, bool snapshot,
                          std::size_t offered_bytes);
  [[nodiscard]] Step pay(FaultySocket& socket, std::size_t offered_bytes);
  void begin_loan(Cursor from, std::size_t bytes);
  [[nodiscard]] Step lend(FaultySocket& socket, Cursor from);
  void owe(Bytes bytes) { owed_.insert(owed_.end(), bytes.begin(), bytes.end()); }

  Scratch scratch_;
  Signet signet_;
  std::uint64_t seals_ = 0;   // That have begun to leave, or are owed.
  std::size_t position_ = 0;  // In the stream.

  // What the stream must go on with, in this order.
  std::vector<std::byte> owed_;          // The rest of a run that was cut short, or a loan's seals.
  std::uint32_t owed_caller_bytes_ = 0;  // So many of those, the last, stand for the caller's next.
  std::uint32_t loan_bytes_ = 0;
};

}  // namespace stile::lanes
