#include "chaos/train.hpp"

namespace stile::test {
namespace {

std::size_t draw_size(Load load, std::mt19937_64& random) {
  if (load == Load::backlog) return kMiB / 2 + random() % (2 * kMiB);
  const std::size_t scale = std::size_t{1} << random() % 20;
  const std::size_t size_bytes = 1 + random() % scale;
  return random() % 6 == 0 ? size_bytes + kMiB : size_bytes;
}

}  // namespace

Train::Train(Load load, Ending how, std::mt19937_64& random) : ending(how) {
  const bool backlog = load == Load::backlog;
  const std::size_t least_handoffs = backlog ? 1 : 1 + random() % 24;
  while (handoffs.size() < least_handoffs || (backlog && size_bytes < kLeastBacklogBytes)) {
    Handoff handoff{.offset = size_bytes, .size_bytes = draw_size(load, random), .seed = random()};
    if (random() % 4 == 0) handoff.page_bytes = !backlog && random() % 2 == 0 ? 576 : kPieceBytes;
    handoff.fetch = random() % 2 == 0;
    handoff.release = random() % 2 == 0;
    handoff.read_back = random() % (backlog ? 8 : 2) == 0;
    handoff.fence_after = handoff.read_back || random() % 3 == 0;
    handoffs.push_back(handoff);
    size_bytes += handoff.size_bytes;
  }
  if (!backlog) most_outstanding = 1 + random() % 24;
  ends_after = random() % handoffs.size();
}

}  // namespace stile::test
