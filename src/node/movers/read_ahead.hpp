// The bytes of puts by reference, read while they wait at their fence. Only the copy into place is
// then left for their turn, as it is for bytes that come by the lane (journal/reading-ahead.md).
//
// A source does not change before its put has been applied, and after that the put is never pulled.
// So these bytes are known by their operations' numbers, and never by their addresses.
#pragma once

#include <memory>
#include <span>

#include "lanes/scratch.hpp"
#include "movers/mover.hpp"
#include "protocol/pulls.hpp"

namespace stile::node {

class ReadAhead {
 public:
  using Run = std::span<const protocol::wire::Arrival>;

  [[nodiscard]] std::size_t size_bytes() const { return bytes_.size(); }
  /// False if it has something, or has tried those already.
  [[nodiscard]] bool would_read(Run puts) const {
    return bytes_.empty() && !puts.empty() && puts.front().sequence != tried_;
  }
  /// As many of them as fit on this thread's shelf, if that is free. Gives their size. It throws as
  /// Owner::wait_for_peer() does. No pull may be under way.
  std::size_t read(movers::EarlyReader& mover, Run puts);
  /// All of that pull's bytes, or else none. They last until the next call but this.
  [[nodiscard]] Bytes take(const protocol::Pull& pull);
  /// With no pull under way: frees the shelf, unless it has the first of those that still wait.
  void keep_only_for(Run puts);
  void trim() {
    if (bytes_.empty()) shelf_.reset();
  }

 private:
  std::unique_ptr<lanes::Shelf> shelf_;
  protocol::Sequence first_{};  // The put whose bytes are at the front.
  Bytes bytes_;
  protocol::Sequence tried_ = protocol::Sequence::none;
};

}  // namespace stile::node
