// The sending end of a sealed stream (record.hpp).
#pragma once

#include <vector>

#include "lanes/faulty_socket.hpp"
#include "lanes/record.hpp"
#include "lanes/scratch.hpp"
#include "lanes/slices.hpp"

namespace stile::lanes {

/// How the bytes of one write get into the socket.
struct Handling {
  /// Seal a copy. It is slower, but holds even if the bytes change meanwhile.
  bool snapshot = false;
  /// As Sending::more.
  bool is_followed = false;
};

class RecordWriter {
 public:
  /// Before the first write.
  void set_key(const RecordKey& key, Cipher cipher = Cipher::aes_gmac) {
    signet_.set_key(key, cipher);
  }

  /// As FaultySocket::write. As many bytes as were not taken must be offered again. If they
  /// are not the same ones, either may arrive.
  [[nodiscard]] IoResult write(FaultySocket& socket, std::span<const Bytes> from,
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

  [[nodiscard]] Step copy(FaultySocket& socket, Cursor from, std::size_t bytes, Handling handling,
                          std::size_t offered_bytes);
  [[nodiscard]] Step pay(FaultySocket& socket, std::size_t offered_bytes);
  void owe(Bytes bytes) { owed_.insert(owed_.end(), bytes.begin(), bytes.end()); }

  Scratch scratch_;
  std::uint64_t headers_ = 0;            // That have begun to leave, or are owed.
  [[no_unique_address]] Signet signet_;  // The next field fills its padding.

  // What the stream must go on with: what is owed.
  std::uint16_t owed_caller_bytes_ = 0;  // So many of those owed, the last, are the caller's next.
  std::vector<std::byte> owed_;          // The rest of a run that was cut short.
};

}  // namespace stile::lanes
