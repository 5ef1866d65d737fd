// Whoever has a CopyPump make copies: a session, or an endpoint.
#pragma once

#include <memory>

namespace stile::memory {
struct EndedCopy;
}

namespace stile::node {

/// It is called on an I/O thread, with no lock held. A call that throws HeldUp must have done
/// nothing, and is made again.
class CopyClient {
 public:
  /// It is kept alive for as long as it has copies, or waits for a buffer.
  [[nodiscard]] virtual std::shared_ptr<CopyClient> share() = 0;
  virtual void handle_copy(memory::EndedCopy& ended) = 0;
  virtual void handle_free_buffer() = 0;

 protected:
  ~CopyClient() = default;
};

}  // namespace stile::node
