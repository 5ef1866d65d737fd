// Digests of a set's chunks, by which a receiver knows that it has the bytes that were offered.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "memory/copier.hpp"
#include "weights/layout.hpp"
#include "weights/shelf.hpp"

namespace stile::weights {

/// One thread at a time may use it. A GPU's bytes are copied to the host to be hashed, for which
/// it keeps a copier from the first use of each device on.
class Digester {
 public:
  /// A device has hung if a copy takes so long.
  explicit Digester(Duration timeout) : timeout_(timeout) {}

  /// Fills in the digests of the chunks from `first` on, as the tensors are now. It waits for the
  /// devices, and fails for them, or with `invalid_argument` if host memory has gone.
  [[nodiscard]] Status digest(const Layout& layout, const Shelf& shelf, std::size_t first,
                              std::span<Digest> digests);
  /// Lets go of its threads and its pinned memory.
  void close() { copiers_.clear(); }

 private:
  /// What one tensor has of one chunk.
  struct Piece {
    std::uint64_t position = 0;
    std::size_t size_bytes = 0;
  };
  /// The pieces that fill one pinned buffer.
  struct Batch {
    int device = 0;
    memory::Copy copy;
    std::vector<Piece> pieces{};
    std::size_t size_bytes = 0;
  };

  /// Gives how many of the bytes are the host's.
  [[nodiscard]] std::uint64_t copy_from_devices(const Layout& layout, const Shelf& shelf);
  [[nodiscard]] Status hash_on_host(const Layout& layout, const Shelf& shelf,
                                    std::uint64_t host_bytes);
  void add(std::uint64_t position, std::uint64_t checksum);
  void copy_out(int device, std::uint64_t position, Bytes piece, bool continues);
  void begin_batch(int device);
  void submit();
  void take_copies();
  void await_copies();

  const Duration timeout_;
  Doorbell doorbell_;
  std::map<int, std::unique_ptr<memory::Copier>> copiers_;
  std::uint64_t copies_ = 0;

  // Of the call that is under way.
  std::size_t first_ = 0;
  std::span<Digest> digests_;
  std::optional<Batch> batch_;
  std::map<memory::CopyId, std::vector<Piece>> submitted_;
  std::optional<Error> error_;
};

}  // namespace stile::weights
