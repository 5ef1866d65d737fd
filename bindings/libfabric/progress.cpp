#include "progress.hpp"

#include <array>
#include <bit>

#include "peer.hpp"

namespace stile::fabric {

void Progress::collect() {
  while (expected_ > 0) {
    std::array<Completion, 32> batch;
    const std::size_t count = completions_.poll(batch);
    expected_ -= count;
    for (const Completion& completion : std::span(batch).first(count)) {
      std::bit_cast<Peer*>(completion.tag)->complete(completion);
    }
    if (count < batch.size()) return;
  }
}

}  // namespace stile::fabric
