// The last copy that bytes need: into memory where another core will want them.
#pragma once

#include <cstddef>

#include "values/bytes.hpp"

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

  void copy(Bytes from, std::byte* to);

 private:
  bool streamed_ = false;
};

}  // namespace stile::lanes
