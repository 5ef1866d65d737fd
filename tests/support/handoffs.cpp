#include "support/handoffs.hpp"

#include <algorithm>

#include "support/pair.hpp"

namespace stile::test {

Handoffs::Handoffs(Endpoint& endpoint, const CompletionQueue& completions,
                   const PeerProcess& target, const Options& options)
    : endpoint_(endpoint),
      completions_(completions),
      target_(target),
      options_(options),
      sources_(options.slots, std::vector<std::byte>(options.block_bytes)),
      receiver_([this](const std::stop_token& stop) { receive(stop); }) {}

Handoffs::~Handoffs() {
  if (completed_ < sent_) endpoint_.close();  // It still points into our buffers.
}

std::size_t Handoffs::slot_of(std::uint64_t block) const {
  return kSlot + block % options_.slots * options_.block_bytes;
}

void Handoffs::send(std::uint64_t blocks) {
  for (std::uint64_t i = 0; i < blocks; ++i) send_one();
}

void Handoffs::send_one() {
  if (sent_ >= options_.slots) await_done(sent_ - options_.slots + 1);
  const std::uint64_t block = sent_++;
  const Bytes source = sources_[block % options_.slots];
  fill_pattern(source, block);
  std::vector<Put> pieces;
  for (std::size_t at = 0; at < source.size(); at += kPieceBytes) {
    pieces.push_back({source.subspan(at, std::min(kPieceBytes, source.size() - at)),
                      target_.at(slot_of(block) + at)});
  }
  insist([&] { return endpoint_.put(pieces); });
  if (options_.fenced) endpoint_.fence();
  const Atomic add{.at = target_.at(kCounter), .operand = 1, .release = options_.release};
  insist([&] { return endpoint_.atomic(add, Tag{block}); });
}

void Handoffs::await_done(std::uint64_t blocks) {
  for (; completed_ < blocks; ++completed_) {
    const Completion completion = next_completion(completions_);
    if (!completion.ok()) throw std::runtime_error(std::string(endpoint_.error()->message()));
    EXPECT_EQ(completion.tag, completed_);
    EXPECT_GT(target_.counter(kCounter), completed_) << "completed before it was applied";
  }
  await("the receiver checks the block", [&] { return checked_ >= blocks; });
}

std::uint64_t Handoffs::finish() {
  await_done(sent_);
  EXPECT_EQ(target_.counter(kCounter), sent_) << "an add was lost or repeated";
  return torn_;
}

void Handoffs::receive(const std::stop_token& stop) {
  std::vector<std::byte> expected(options_.block_bytes);
  for (std::uint64_t block = 0;; checked_ = ++block) {
    fill_pattern(expected, block);
    while (!target_.doorbell().wait_until(target_.word(kCounter), block + 1, 20ms)) {
      if (stop.stop_requested()) return;
    }
    // A late piece could land while the early ones are compared, so look at the
    // last byte of each first.
    const ConstBytes slot = target_.bytes(slot_of(block), expected.size());
    bool whole = true;
    for (std::size_t end = kPieceBytes; end <= slot.size(); end += kPieceBytes) {
      whole = whole && slot[end - 1] == expected[end - 1];
    }
    if (!whole || !same(slot, expected)) ++torn_;
  }
}

}  // namespace stile::test
