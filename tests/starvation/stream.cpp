#include "starvation/stream.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <new>

#include "starvation/shortage.hpp"
#include "support/pair.hpp"

namespace stile::test {
namespace {

/// The least that is shared among lanes, and that a caller's thread starts by itself.
constexpr std::size_t kBytes = 512 * kKiB;
constexpr std::size_t kNote = 128;
constexpr std::size_t kNoteBytes = 100;
constexpr std::size_t kFirstSlot = 4 * kKiB;

ConstBytes block(std::size_t round) {
  static const std::vector<std::byte> blocks = pattern(Stream::kMostRounds * kBytes, 1);
  return ConstBytes(blocks).subspan(round * kBytes, kBytes);
}

}  // namespace

Stream::Stream(Node& origin, Node& target, bool exposed)
    : exposed_(exposed),
      memory_(kFirstSlot + kMostRounds * kBytes),
      fetched_(kMostRounds * kBytes),
      region_(must(target.register_region(memory_, Rights::all))),
      endpoint_(origin.connect(target.address(), completions_)) {}

template <typename Issue>
void Stream::issue(Kind kind, Issue call) {
  if (refused_) return;
  Status status;
  try {
    status =
        exposed_ ? Shortage::exposed([&] { return call(Tag{accepted_}); }) : call(Tag{accepted_});
  } catch (const std::bad_alloc&) {
    // It has issued nothing, or this would be applied twice.
    status = call(Tag{accepted_});
  }
  if (status) {
    outstanding_.push_back({kind, rounds_});
    ++accepted_;
  } else {
    EXPECT_EQ(status.error().code(), Errc::origin_failed);
    refused_ = true;
  }
}

void Stream::issue_round() {
  const RegionHandle to = region_.handle();
  const RemoteAddress place = to.at(kFirstSlot + rounds_ * kBytes);
  const ConstBytes from = block(rounds_);
  const std::array halves{Put{from.first(kBytes / 2), place},
                          Put{from.last(kBytes / 2), place + kBytes / 2}};
  const Bytes into = Bytes(fetched_).subspan(rounds_ * kBytes, 2 * kPieceBytes);

  issue(Kind::block, [&](Tag tag) { return endpoint_.put(halves, tag); });
  endpoint_.fence();
  issue(Kind::add, [&](Tag tag) { return endpoint_.add(to.at(kCounter), 1, tag); });
  issue(Kind::fetch, [&](Tag tag) { return endpoint_.fetch_add(to.at(kOtherCounter), 1, tag); });
  issue(Kind::note, [&](Tag tag) {
    return endpoint_.put(from.first(kNoteBytes), to.at(kNote * (1 + rounds_)), tag);
  });
  // Nothing is sent ahead of a get, so only some rounds have one.
  if (rounds_ % 2 == 0) issue(Kind::get, [&](Tag tag) { return endpoint_.get(into, place, tag); });
  issue(Kind::flush, [&](Tag tag) { return endpoint_.flush(tag); });
  ++rounds_;
}

void Stream::issue_reset() {
  refused_ = false;
  issue(Kind::reset, [&](Tag tag) { return endpoint_.reset(tag); });
}

void Stream::settle() {
  while (!outstanding_.empty()) check(next_completion(completions_));
  if (refused_ && failure_ == Errc::ok) failure_ = endpoint_.error()->code();
}

void Stream::close() {
  Shortage::exposed([&] { endpoint_.close(); });
  while (const auto completion = completions_.wait(0s)) check(*completion);
  EXPECT_TRUE(outstanding_.empty()) << "an operation has no outcome";
}

void Stream::check(const Completion& completion) {
  ASSERT_FALSE(outstanding_.empty()) << "a completion belongs to no call";
  const auto [kind, round] = outstanding_.front();
  outstanding_.pop_front();
  ASSERT_EQ(completion.tag, completed_++);
  if (kind == Kind::reset) failure_ = Errc::ok;
  check_announced_blocks();
  if (!completion.ok()) {
    if (failure_ == Errc::ok) failure_ = completion.code;
    return;
  }
  ASSERT_EQ(failure_, Errc::ok) << "the error did not stick";
  if (kind == Kind::add) {
    EXPECT_GT(word(kCounter), round) << "completed, and not applied";
  } else if (kind == Kind::fetch) {
    EXPECT_EQ(completion.value, round);
  } else if (kind == Kind::get) {
    const auto got = ConstBytes(fetched_).subspan(round * kBytes, 2 * kPieceBytes);
    EXPECT_TRUE(same(got, block(round).first(got.size())));
  } else if (kind == Kind::flush && round + 1 == rounds_) {
    EXPECT_EQ(word(kCounter), rounds_);
    EXPECT_EQ(word(kOtherCounter), rounds_);
    const auto note = ConstBytes(memory_).subspan(kNote * rounds_, kNoteBytes);
    EXPECT_TRUE(same(note, block(round).first(kNoteBytes)));
  }
}

void Stream::check_announced_blocks() const {
  const std::uint64_t announced = word(kCounter);
  ASSERT_LE(announced, rounds_) << "an add was applied twice";
  ASSERT_LE(word(kOtherCounter), rounds_) << "a fetch-add was applied twice";
  EXPECT_TRUE(announced == 0 || same(slot(announced - 1), block(announced - 1))) << "a torn block";
}

void Stream::recover() {
  if (failure_ != Errc::ok) {
    EXPECT_EQ(endpoint_.error()->code(), failure_);
  }
  issue_reset();
  settle();
  ASSERT_EQ(failure_, Errc::ok);
  // Nothing from before the reset lands any more, so the memory may be used again.
  std::ranges::fill(memory_, std::byte{});
  std::ranges::fill(fetched_, std::byte{});
  rounds_ = 0;
}

std::uint64_t Stream::word(std::size_t offset) const {
  return read_counter(*reinterpret_cast<const std::uint64_t*>(&memory_[offset]));
}

ConstBytes Stream::slot(std::size_t round) const {
  return ConstBytes(memory_).subspan(kFirstSlot + round * kBytes, kBytes);
}

}  // namespace stile::test
