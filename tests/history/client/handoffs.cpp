// The sender's half of a handoff: puts, a fence and an add, in trains, into reused slots.
#include <algorithm>

#include "pattern.hpp"
#include "workload.hpp"

namespace history {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kPieceBytes = std::size_t{64} * 1024;

class Handoffs final : public Workload {
 public:
  Handoffs(Stream& stream, Dice& dice, Kind kind, std::size_t longest_burst)
      : stream_(stream),
        dice_(dice),
        kind_(kind),
        longest_burst_(longest_burst),
        sources_(data_bytes(kind)),
        decoy_(is_wide(kind) ? sources_.size() / kSlots : 0) {
    paint(decoy_, kDecoy);
    stream.expose(sources_);
  }

  void resume(const Window& window) override {
    next_ = window.counter() + 1;
    first_blank_ = next_ + kSlots;  // Failed handoffs may have left pieces in the others.
  }

  std::chrono::microseconds burst(const Window& window) override {
    if (is_wide(kind_)) {  // The backlog never runs out.
      hand_off_next(window, kSlots / 2);
      return {};
    }
    if (is_train(kind_)) {  // One after the other, with no rest.
      stream_.drain();
      hand_off_next(window, dice_.between(kSlots / 2, kSlots));
      return {};
    }
    if (kind_ == Kind::lone_blocks) {  // The most that is no train.
      hand_off_next(window, 1);
      stream_.drain();
      return std::chrono::microseconds(dice_.between(0, 200'000));
    }
    const std::uint64_t length = dice_.between(1, longest_burst_);
    hand_off_next(window, length);
    return length * std::chrono::microseconds(dice_.between(0, 40'000));
  }

 private:
  void hand_off_next(const Window& window, std::uint64_t count) {
    for (std::uint64_t i = 0; i < count && await_slot(window); ++i) hand_off(window, next_++);
  }

  bool await_slot(const Window& window) {
    for (unsigned turn = 1; !stream_.failed(); ++turn) {
      if (next_ <= window.notice().consumed + kSlots && stream_.outstanding() < kSlots) return true;
      // A target that is dead or has revoked frees no slot. Only an operation finds that out.
      if (turn % 50 == 0 && stream_.outstanding() == 0) {
        stream_.knock(window);
        return false;
      }
      stream_.pause(1ms);
    }
    return false;
  }

  void hand_off(const Window& window, std::uint64_t number) {
    const auto block = window.block(number);
    const auto source =
        std::span(sources_).subspan(block.data() - window.data().data(), block.size());
    paint(source, stamp_of(window.id(), number));
    const Stamp in_slot = inspect(window.slot(number), kBlank);
    auto pieces = cut(source, window.at(block.data() - window.region().data()));

    Record issue = stream_.step("handoff", window);
    issue.with("number", number).with("bytes", block.size());
    if (number >= first_blank_ && window.still_open()) issue.with("in_slot", in_slot);
    if (dice_.one_in(is_wide(kind_) ? 3000 : 300)) {
      pieces[dice_.between(0, pieces.size() - 1)].to = window.at(window.region().size());
      issue.with("poison", stile::Errc::out_of_bounds);
    }
    stream_.begin(issue);
    if (is_wide(kind_)) put_decoys(window.at(block.data() - window.region().data()));
    if (dice_.one_in(2)) {
      stream_.put(pieces);
    } else {
      for (const auto& piece : pieces) stream_.put(piece.from, piece.to);
    }
    const bool fetch = dice_.one_in(2);
    stream_.signal({.at = window.at(0), .operand = 1, .fetch = fetch},
                   Tagged{fetch || dice_.one_in(2)});
    stream_.end([&window, source, fetch](const Outcome& outcome, Record& done) {
      done.with("seen", window.counter());
      paint(source, kScribble);
      if (fetch && outcome.ok()) done.with("fetched", outcome.values[0]);
    });
  }

  // One thread cannot paint blocks as fast as many send them. These cost it nothing, and any byte
  // of theirs that is late spoils the block, or the blank slot after it.
  void put_decoys(stile::RemoteAddress slot) {
    for (std::uint64_t left = dice_.between(0, kMostRepeats); left > 0; --left) {
      stream_.put(decoy_, slot);
      stream_.fence();
    }
  }

  std::vector<stile::Put> cut(std::span<const std::byte> source, stile::RemoteAddress to) {
    std::vector<stile::Put> pieces;
    const std::size_t most_bytes = 1 + source.size() * 2 / dice_.between(1, 20);
    for (std::size_t at = 0; at < source.size(); at += pieces.back().from.size()) {
      const std::size_t bytes =
          has_whole_blocks(kind_) ? kPieceBytes : dice_.between(1, most_bytes);
      pieces.push_back({source.subspan(at, std::min(bytes, source.size() - at)), to + at});
    }
    return pieces;
  }

  Stream& stream_;
  Dice& dice_;
  Kind kind_;
  std::size_t longest_burst_;
  std::vector<std::byte> sources_;  ///< Laid out like the slots.
  std::vector<std::byte> decoy_;
  std::uint64_t next_ = 1;
  std::uint64_t first_blank_ = 1;
};

}  // namespace

std::unique_ptr<Workload> make_handoffs(Stream& stream, Dice& dice, Kind kind,
                                        const Options& options) {
  return std::make_unique<Handoffs>(stream, dice, kind, options.rdma ? 3 : kSlots);
}

}  // namespace history
