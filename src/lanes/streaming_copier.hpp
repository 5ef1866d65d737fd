// The last copy that bytes need: into memory where another core will want them.
#pragma once

#include <cstddef>

#include "values/bytes.hpp"
#include "values/time.hpp"

namespace stile::lanes {

/// Copies past the caches. That saves reading the lines that are about to be overwritten.
///
/// Such stores are not ordered by the locks that publish everything else, so the destructor waits
/// for them. They do not land late even if an exception ends the copying.
class StreamingCopier {
 public:
  StreamingCopier() = default;
  StreamingCopier(const StreamingCopier&) = delete;
  StreamingCopier& operator=(const StreamingCopier&) = delete;
  ~StreamingCopier();

  /// Call it for a place when the one so many before it is copied to. It fetches the lines that
  /// cannot be stored past the caches, each of which would otherwise be waited for.
  static constexpr std::size_t kPlacesAhead = 16;
  static void prefetch(Bytes place);

  void copy(Bytes from, std::byte* to);
  /// As os::copy_before().
  [[nodiscard]] std::size_t copy_before(Duration deadline, Bytes from, std::byte* to);

 private:
  bool streamed_ = false;
};

}  // namespace stile::lanes
