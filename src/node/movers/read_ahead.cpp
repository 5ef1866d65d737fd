#include "node/movers/read_ahead.hpp"

#include <utility>
#include <vector>

namespace stile::node {

std::size_t ReadAhead::read(movers::EarlyReader& mover, Run puts) {
  tried_ = first_ = puts.front().sequence;
  // The kernel may fill it after this connection has gone, so until then it is the stack's.
  std::unique_ptr<lanes::Shelf> shelf =
      shelf_ ? std::move(shelf_) : std::make_unique<lanes::Shelf>();
  const MutableBytes room = shelf->take();
  std::vector<Read> reads;
  std::size_t size = 0;
  for (const protocol::wire::Arrival& put : puts) {
    if (put.descriptor.length > room.size() - size) break;
    const std::size_t place_bytes = put.descriptor.length / put.places();
    for (std::size_t place = 0; place < put.places(); ++place, size += place_bytes)
      reads.push_back({put.source(place), {&room[size], place_bytes}});
  }
  // A failure is left for the pull to find.
  if (size > 0 && mover.read_early(reads, room.data())) {
    bytes_ = room.first(size);
  } else {
    shelf->leave();
  }
  shelf_ = std::move(shelf);
  return bytes_.size();
}

Bytes ReadAhead::take(const protocol::Pull& pull) {
  if (pull.operations.begin != first_ || pull.size_bytes > bytes_.size()) return bytes_ = {};
  first_ = pull.operations.end;
  return std::exchange(bytes_, bytes_.subspan(pull.size_bytes)).first(pull.size_bytes);
}

void ReadAhead::keep_only_for(Run puts) {
  if (puts.empty() || puts.front().sequence != first_) bytes_ = {};
  if (bytes_.empty() && shelf_) shelf_->leave();
}

}  // namespace stile::node
