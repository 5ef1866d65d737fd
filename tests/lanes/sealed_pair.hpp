// Both ends of a sealed stream, on one thread.
#pragma once

#include <optional>
#include <random>
#include <vector>

#include "lanes/record_reader.hpp"
#include "lanes/record_writer.hpp"

namespace stile::lanes {

using Buffer = std::vector<std::byte>;

/// A TCP connection on loopback. Whoever reads it does so as a node does: again
/// at once after a full read, and otherwise only when the socket is readable.
class SealedPair {
 public:
  /// With no size, the kernel chooses.
  explicit SealedPair(std::optional<int> socket_bytes = {}, std::uint64_t seed = 1);

  /// Offers the slices once, and drops from them what was taken.
  std::size_t offer(std::vector<Bytes>& slices);
  /// Offers them until all is taken, and reads meanwhile.
  void send(std::vector<Bytes> slices);
  /// The same, past the sealer.
  void send_raw(Bytes bytes);
  /// Past the sealer too, and leaves all of it waiting in the receiver's socket.
  void deposit(Bytes stream);
  /// Reads into slices of random sizes, if a node would.
  void receive_some();
  /// Until there are that many in all, or an error.
  void receive(std::size_t bytes);
  /// Ends the stream, and reads to its end or to an error.
  void finish();

  /// From 1 to `most`, the small as likely as the large.
  [[nodiscard]] std::size_t any_size(std::size_t most);

  std::mt19937_64 random;
  FaultTable faults;
  std::optional<FaultySocket> sending;
  std::optional<FaultySocket> receiving;
  RecordWriter writer;
  RecordReader reader;
  bool snapshot = false;

  Buffer received;
  int error = 0;

 private:
  Buffer scratch_;
  std::size_t offers_ = 0;
  bool read_was_full_ = false;
};

}  // namespace stile::lanes
