// What one of an origin's channels keeps once it has met a reference.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <utility>

#include "protocol/pulls.hpp"
#include "protocol/ring.hpp"

namespace stile::protocol {

/// The puts whose buffers the target has been told that it may read.
class LentPuts {
 public:
  void add(Sequence put, std::size_t size_bytes) {
    end_ = std::max(end_, put + 1);
    unwritten_bytes_ += size_bytes;
  }
  /// They count as bytes of the stream, once their bundle has been written.
  [[nodiscard]] std::size_t take_unwritten_bytes() { return std::exchange(unwritten_bytes_, 0); }

  [[nodiscard]] bool has_any_from(Sequence floor) const { return floor < end_; }
  /// All from `floor` on has failed. Nobody reads a put again that has been applied, but one that
  /// has failed may be read until the mover has closed.
  void recall_from(Sequence floor) {
    if (has_any_from(floor)) recalled_ = std::min(recalled_, floor);
  }
  /// Nothing from there on may complete while the channel lasts. It may be none.
  [[nodiscard]] Sequence recalled() const { return recalled_; }

 private:
  Sequence end_{};
  Sequence recalled_ = Sequence::none;
  std::size_t unwritten_bytes_ = 0;
};

/// Replies that are references. Until it is pulled, none of them keeps a duplicate from landing.
class BorrowedReplies {
 public:
  struct Reply {
    Sequence get{};
    std::size_t source_bytes = 0;
  };

  /// In the order of arrival, or null.
  [[nodiscard]] const Reply* next() const { return waiting_.empty() ? nullptr : &waiting_.front(); }
  /// That one's References, as they were sent.
  [[nodiscard]] Bytes next_sources() const { return sources_.bytes().first(next()->source_bytes); }
  [[nodiscard]] std::size_t size() const { return waiting_.size(); }
  void push(Sequence get, Bytes sources) {
    waiting_.reserve(waiting_.size() + 1);
    sources_.append(sources);
    waiting_.push({get, sources.size()});
  }
  void pop() {
    sources_.consume(next()->source_bytes);
    waiting_.pop();
  }
  void trim() {
    waiting_.trim();
    sources_.trim();
  }

  /// Even one that is dropped keeps a region of the target's pinned until it is confirmed.
  void note_loan() { unconfirmed_ = true; }
  [[nodiscard]] bool take_unconfirmed() { return std::exchange(unconfirmed_, false); }

 private:
  Ring<Reply> waiting_;
  ByteQueue sources_;
  bool unconfirmed_ = false;
};

struct OriginReferences {
  explicit OriginReferences(Incarnation its_target) : target(its_target) {}

  /// The oldest operation whose buffer a mover may still use, or none.
  [[nodiscard]] Sequence in_use() const { return std::min(lent.recalled(), pulls.oldest()); }

  const Incarnation target;
  LentPuts lent;
  std::optional<Reference> next_source;  ///< On a device, of the put that is about to be appended.
  BorrowedReplies replies;
  Pulls pulls;
  bool is_stuck = false;  ///< Its mover cannot close, and no completion waits for that any longer.
};

}  // namespace stile::protocol
