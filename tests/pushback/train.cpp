#include "train.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/checks.hpp"

namespace stile::test {
namespace {

/// Each block is the source from another word on, so blocks differ and no buffer ever changes.
/// A prime, so that a slot does not get the same contents twice running.
constexpr std::size_t kShifts = 1021;
constexpr std::size_t kShiftBytes = 8;

}  // namespace

Train::Train(Node& origin, const PeerProcess& target, std::size_t room_at, std::uint64_t blocks,
             Odometer& odometer)
    : origin_(origin),
      target_(target),
      counter_at_(room_at),
      blocks_(blocks),
      odometer_(odometer),
      source_(pattern(kBlockBytes + kShifts * kShiftBytes, room_at / kRoomBytes)),
      endpoint_(origin.connect(target.address(), completions_)) {
  issue();
  receiver_ = std::jthread([this](const std::stop_token& stop) { receive(stop); });
}

ConstBytes Train::contents(std::uint64_t block) const {
  return ConstBytes(source_).subspan(block % kShifts * kShiftBytes, kBlockBytes);
}

std::size_t Train::slot_of(std::uint64_t block) const {
  return counter_at_ + (1 + block % kSlots) * kBlockBytes;
}

// The queue has room for it all, so only an error that has stuck refuses a call.
void Train::issue() {
  for (; issued_ < std::min(blocks_, arrived_ + kSlots); ++issued_) {
    std::vector<Put> pieces;
    for (std::size_t at = 0; at < kBlockBytes; at += kPieceBytes) {
      pieces.push_back(
          {contents(issued_).subspan(at, kPieceBytes), target_.at(slot_of(issued_) + at)});
    }
    if (!endpoint_.put(pieces)) return;
    endpoint_.fence();
    const OptionalTag tag = issued_ + 1 == blocks_ ? OptionalTag(Tag{}) : std::nullopt;
    if (!endpoint_.add(target_.at(counter_at_), 1, tag)) return;
  }
}

void Train::receive(const std::stop_token& stop) {
  while (!stop.stop_requested() && arrived_ < blocks_) {
    const std::uint64_t block = arrived_;
    if (!target_.doorbell().wait_until(target_.word(counter_at_), block + 1, 20ms)) continue;
    EXPECT_TRUE(target_.holds(slot_of(block), contents(block))) << "block " << block << " is torn";
    last_arrived_at_ = ++odometer_;
    ++arrived_;
    issue();
  }
}

void Train::await_more(std::uint64_t blocks) const {
  await("blocks to arrive", [this, wanted = std::min(blocks_, arrived_ + blocks)] {
    if (const auto error = endpoint_.error())
      throw std::runtime_error(std::string(error->message()));
    return arrived_ >= wanted;
  });
}

std::uint64_t Train::finish() const {
  await_more(blocks_);
  EXPECT_EQ(completions_.wait(kPatience).value().code, Errc::ok);
  EXPECT_EQ(target_.counter(counter_at_), blocks_) << "an add was repeated";
  return last_arrived_at_;
}

EndpointSnapshot Train::state() const {
  auto endpoints = origin_.snapshot().endpoints;
  std::erase_if(endpoints, [&](const auto& each) { return each.peer != target_.address(); });
  if (endpoints.empty()) throw std::runtime_error("the train's endpoint has gone");
  return std::ranges::min(endpoints, {}, &EndpointSnapshot::id);
}

}  // namespace stile::test
