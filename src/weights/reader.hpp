// Reads ranges of a set from one source, at bulk priority. Once it is destroyed nothing more lands.
#pragma once

#include <deque>
#include <vector>

#include "stile/node.hpp"
#include "weights/follower.hpp"
#include "weights/report.hpp"

namespace stile::weights {

class Reader {
 public:
  /// `layout`, `doorbell` and `digests` must outlive it. Each read brings those of its chunks.
  Reader(Node& node, Doorbell& doorbell, const Layout& layout, std::span<Digest> digests,
         Source source, bool wants_types);

  [[nodiscard]] const Source& source() const { return source_; }
  /// It has the source's keys, and the endpoint has taken every read.
  [[nodiscard]] bool is_ready() const { return has_keys_ && !refused_ && !error_; }
  /// Once it is ready, if it wants them: the source's digest of each tensor's type.
  [[nodiscard]] std::span<const Digest> types() const {
    return std::span(words_).subspan(layout_.tensors().size());
  }
  void read(ByteRange range);
  /// The next read that has landed. They do so in order.
  [[nodiscard]] std::optional<ByteRange> poll();
  /// No later read lands.
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }

 private:
  const Layout& layout_;
  std::span<Digest> digests_;
  Source source_;
  std::vector<std::uint64_t> words_;  // From the start of the source's catalogue.
  bool has_keys_ = false;
  std::vector<Get> gets_;
  std::deque<ByteRange> issued_;
  std::optional<ByteRange> refused_;  // For lack of room in the endpoint's queue.
  std::optional<Error> error_;
  CompletionQueue completions_;
  Endpoint endpoint_;  // It is closed before the keys' memory goes.
};

/// Reads a member's manifest, to say how it differs.
class ManifestReader {
 public:
  ManifestReader(Node& node, Doorbell& doorbell, const Holder& holder);

  /// Once the read has ended. Empty if it has failed.
  [[nodiscard]] std::optional<Bytes> poll();

 private:
  std::vector<std::byte> manifest_;
  bool is_issued_ = false;
  CompletionQueue completions_;
  Endpoint endpoint_;
};

}  // namespace stile::weights
