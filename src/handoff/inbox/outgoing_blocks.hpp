// An outbox's blocks that are not done, and how they end.
#pragma once

#include <algorithm>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <list>
#include <memory>
#include <optional>

#include "handoff/inbox/release_tracker.hpp"
#include "node/tally.hpp"
#include "stile/outbox.hpp"
#include "values/bytes.hpp"

namespace stile::handoff {

using OutgoingBlockList = std::list<std::shared_ptr<OutgoingBlock>>;

/// One block, as its sender sees it.
struct OutgoingBlock {
  // For any thread.
  std::weak_ptr<OutboxDriver> driver;
  std::atomic<bool> done{false};
  Doorbell doorbell;
  std::optional<Error> error;  ///< Once it is done.

  // Under the outbox's lock.
  Bytes bytes;
  std::uint64_t id = 0;
  std::uint64_t ordinal = 0;  ///< How many were added before it.
  bool is_sent = false;
  bool is_cancelled = false;
  OutgoingBlockList::iterator place;
  Doorbell* also_rung = nullptr;  ///< When it is done.
};

/// A call of Outbox::flush() that has begun.
struct Flush : boost::intrusive::list_base_hook<> {
  std::uint64_t count = 0;  ///< It speaks for so many of the oldest blocks.
  std::optional<Error> error;
};

/// The oldest have been sent, and may have arrived. The rest wait, and have not. Only add() needs
/// memory.
class OutgoingBlocks {
 public:
  OutgoingBlocks(node::Tally::Work& tally, Doorbell* doorbell)
      : tally_(tally), callers_doorbell_(doorbell) {}

  void add(const std::shared_ptr<OutgoingBlock>& block) {
    block->place = waiting_.insert(waiting_.end(), block);
    block->ordinal = added_++;
    size_bytes_ += block->bytes.size();
  }

  [[nodiscard]] const OutgoingBlockList& sent() const { return sent_; }
  [[nodiscard]] const OutgoingBlockList& waiting() const { return waiting_; }
  [[nodiscard]] std::size_t size() const { return sent_.size() + waiting_.size(); }
  [[nodiscard]] bool empty() const { return sent_.empty() && waiting_.empty(); }
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

  void mark_next_sent() {
    waiting_.front()->is_sent = true;
    sent_.splice(sent_.end(), waiting_, waiting_.begin());
  }

  /// Those that were sent are known not to have arrived.
  void mark_all_waiting() {
    while (!sent_.empty()) {
      OutgoingBlock& last = *sent_.back();
      last.is_sent = false;
      waiting_.splice(waiting_.begin(), sent_, last.place);
      if (last.is_cancelled) cancel(last);
    }
  }

  void cancel(OutgoingBlock& block) {
    block.is_cancelled = true;
    if (!block.done && !block.is_sent) end(block, cancellation_);
  }

  void confirm_oldest() { end(*sent_.front(), {}); }

  void fail(OutgoingBlock& block, const Error& error) {
    for (Flush& flush : flushes_) {
      if (block.ordinal < flush.count && !flush.error) flush.error = error;
    }
    if (!unreported_) unreported_ = error;
    if (block.ordinal >= newest_failed_) {
      newest_failed_ = block.ordinal;
      newest_failure_ = error;
    }
    releases_.lose({block.ordinal, block.id}, error.code());
    end(block, error);
  }

  // For flushes.
  [[nodiscard]] Doorbell& doorbell() { return doorbell_; }
  [[nodiscard]] std::uint64_t added() const { return added_; }
  /// It will give the first failure among its blocks that no flush has given by now.
  void begin(Flush& flush) {
    flush.count = added_;
    flush.error = unreported_;
    flushes_.push_back(flush);
  }
  [[nodiscard]] bool has_any_below(std::uint64_t ordinal) const {
    const OutgoingBlockList& oldest = sent_.empty() ? waiting_ : sent_;
    return !oldest.empty() && oldest.front()->ordinal < ordinal;
  }
  [[nodiscard]] Status report_to(const Flush& flush) {
    if (has_any_below(flush.count)) return stile::fail(Errc::try_again);
    if (!flush.error) return {};
    // A later block's failure is for a later flush.
    unreported_ = unreported_ && newest_failed_ >= flush.count ? newest_failure_ : std::nullopt;
    return tl::unexpected(*flush.error);
  }
  void forget(Flush& flush) { flushes_.erase(flushes_.iterator_to(flush)); }

  [[nodiscard]] ReleaseTracker& releases() { return releases_; }
  /// With the pending ones, in order.
  [[nodiscard]] std::vector<UnreleasedBlock> unreleased(std::uint64_t from,
                                                        std::uint64_t to) const {
    std::vector<UnreleasedBlock> blocks;
    if (from >= to) return blocks;
    releases_.list(from, to, blocks);
    for (const OutgoingBlockList* list : {&sent_, &waiting_}) {
      for (const auto& block : *list) {
        if (block->ordinal < to) blocks.push_back({block->ordinal, block->id});
      }
    }
    std::ranges::sort(blocks, {}, &UnreleasedBlock::number);
    return blocks;
  }

 private:
  void end(OutgoingBlock& block, std::optional<Error> error) {
    const std::shared_ptr<OutgoingBlock> last = std::move(*block.place);
    (block.is_sent ? sent_ : waiting_).erase(block.place);
    size_bytes_ -= block.bytes.size();
    tally_.end(!error);
    block.error = std::move(error);
    block.done = true;
    block.doorbell.ring();
    if (block.also_rung != nullptr) block.also_rung->ring();
    doorbell_.ring();
    if (callers_doorbell_ != nullptr) callers_doorbell_->ring();
  }

  const Error cancellation_{Errc::cancelled, "the block was cancelled, and has not arrived"};
  node::Tally::Work& tally_;
  Doorbell* const callers_doorbell_;
  Doorbell doorbell_;
  OutgoingBlockList sent_;
  OutgoingBlockList waiting_;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t added_ = 0;
  std::optional<Error> unreported_;
  std::uint64_t newest_failed_ = 0;  // An ordinal.
  std::optional<Error> newest_failure_;
  boost::intrusive::list<Flush> flushes_;
  ReleaseTracker releases_;
};

}  // namespace stile::handoff
