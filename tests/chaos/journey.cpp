#include "chaos/journey.hpp"

#include <gtest/gtest.h>

#include <algorithm>

#include "support/pair.hpp"

namespace stile::test {
namespace {

template <typename Transfer>
std::vector<Transfer> pages_of(Bytes block, RemoteAddress remote, std::size_t page_bytes) {
  std::vector<Transfer> pages;
  for (std::size_t at = 0; at < block.size(); at += page_bytes) {
    pages.push_back({block.subspan(at, std::min(page_bytes, block.size() - at)), remote + at});
  }
  return pages;
}

void spoil_and_free(std::vector<std::byte>& buffer) {
  constexpr std::byte kInNoPattern{0xfe};
  std::ranges::fill(buffer, kInNoPattern);
  // Or the compiler drops stores to memory that is about to be freed.
  asm volatile("" : : "r"(buffer.data()) : "memory");
  buffer = std::vector<std::byte>();
}

}  // namespace

Journey::Journey(const Route& route, Train train)
    : route_(route), train_(std::move(train)), inbox_(std::make_unique<Inbox>(train_)) {
  for (const Handoff& handoff : train_.handoffs) {
    sources_.push_back(pattern(handoff.size_bytes, handoff.seed));
    copies_.emplace_back(handoff.read_back ? handoff.size_bytes : 0);
  }
}

Journey::~Journey() {
  if (inbox_) route_.endpoint.close();
}

bool Journey::depart() {
  const auto announced = [this](std::uint64_t count) {
    if (train_.ending != Ending::closed_by_another_thread || count != train_.ends_after + 1) return;
    closed_ = true;
    route_.endpoint.close();
  };
  if (!inbox_->open(route_.target, announced)) return false;

  const bool ends_early =
      train_.ending != Ending::arrives && train_.ending != Ending::closed_by_another_thread;
  for (std::size_t number = 0; number < train_.handoffs.size() && issue(number); ++number) {
    while (owed_.size() > train_.most_outstanding) take();
    if (ends_early && arrived_ > train_.ends_after) break;
  }
  return true;
}

// The put has no tag, so it is the add's completion that frees its buffer.
bool Journey::issue(std::size_t number) {
  Endpoint& peer = route_.endpoint;
  const Handoff& handoff = train_.handoffs[number];
  const RemoteAddress slot = inbox_->at(handoff.offset);
  const std::size_t page_bytes = handoff.page_bytes;

  const Bytes source = sources_[number];
  if (!accepted(page_bytes == 0 ? peer.put(source, slot)
                                : peer.put(pages_of<Put>(source, slot, page_bytes)))) {
    return false;
  }
  if (!handoff.release) peer.fence();
  const Atomic add{.at = inbox_->at(Train::kCounterOffset),
                   .operand = 1,
                   .fetch = handoff.fetch,
                   .release = handoff.release};
  if (!accepted(peer.atomic(add, Tag{next_tag_}), Owed::Kind::add, number)) return false;
  if (!failed_) ++may_have_arrived_;
  if (handoff.fence_after) peer.fence();
  if (!handoff.read_back) return true;

  const Bytes copy = copies_[number];
  const Tag tag{next_tag_};
  return accepted(page_bytes == 0 ? peer.get(copy, slot, tag)
                                  : peer.get(pages_of<Get>(copy, slot, page_bytes), tag),
                  Owed::Kind::get, number);
}

bool Journey::accepted(const Status& status) {
  if (!status) expect_a_reason_for(status.error().code());
  return status.has_value();
}

bool Journey::accepted(const Status& status, Owed::Kind kind, std::size_t handoff) {
  if (!accepted(status)) return false;
  EXPECT_FALSE(failed_) << "an operation was accepted after an error";
  owed_.push_back({kind, handoff, next_tag_++});
  return true;
}

void Journey::take() {
  check(next_completion(route_.completions));
}

void Journey::check(const Completion& completion) {
  const auto [kind, number, tag] = owed_.front();
  owed_.pop_front();
  EXPECT_EQ(completion.tag, tag) << "completions came out of order";
  if (completion.ok()) {
    EXPECT_FALSE(failed_) << "an operation succeeded after an error";
  } else {
    expect_a_reason_for(completion.code);
    failed_ = true;
  }

  const Handoff& handoff = train_.handoffs[number];
  if (kind == Owed::Kind::get) {
    EXPECT_TRUE(!completion.ok() ||
                same(copies_[number], pattern(handoff.size_bytes, handoff.seed)))
        << "a get did not read the block that was fenced before it";
    spoil_and_free(copies_[number]);
    return;
  }
  spoil_and_free(sources_[number]);
  if (completion.code == Errc::bad_key) may_have_arrived_ = number;
  if (!completion.ok()) return;
  EXPECT_EQ(completion.value, handoff.fetch ? number : 0) << "an add was lost or repeated";
  EXPECT_TRUE(revoked_ || inbox_->word(Train::kCounterOffset) > number)  // Or it has been wiped.
      << "an add completed before it landed";
  ++arrived_;
}

// Faults are no reason: none lasts, and a stuck neighbour must cost an endpoint nothing.
void Journey::expect_a_reason_for(Errc code) const {
  const bool closed = closed_ || route_.origin.doomed();
  const bool no_target = route_.target.doomed();
  const bool no_region = revoked_ || no_target;
  const bool explained = (code == Errc::closed && closed) || (code == Errc::bad_key && no_region) ||
                         (code == Errc::cancelled && (closed || reset_ || no_region)) ||
                         ((code == Errc::peer_failed || code == Errc::peer_restarted) && no_target);
  EXPECT_TRUE(explained) << "nothing was done that explains " << code;
}

void Journey::close() {
  closed_ = true;
  route_.endpoint.close();
  while (!owed_.empty()) {
    const auto completion = route_.completions.wait(0s);
    if (!completion) throw std::runtime_error("close() returned with a completion still owed");
    check(*completion);
  }
}

// For a call that was given the next tag. Takes all that is owed before it.
bool Journey::succeeds(const Status& status) {
  if (!accepted(status)) return false;
  while (!owed_.empty()) take();
  const Completion completion = next_completion(route_.completions);
  EXPECT_EQ(completion.tag, next_tag_++);
  if (!completion.ok()) expect_a_reason_for(completion.code);
  return completion.ok();
}

bool Journey::reset() {
  reset_ = true;
  const bool done = succeeds(route_.endpoint.reset(Tag{next_tag_}));
  EXPECT_TRUE(done || route_.origin.doomed() || route_.target.doomed()) << "a reset failed";
  return done;
}

// TSan cannot see the order that comes through a socket, but it can see that of a counter.
bool Journey::has_seen_the_target_settle() {
  const RemoteAddress spare = inbox_->at(Train::kSpareWordOffset);
  if (!succeeds(route_.endpoint.add(spare, 1, Tag{next_tag_}))) return false;
  EXPECT_EQ(inbox_->word(Train::kSpareWordOffset), 1U);
  return true;
}

std::unique_ptr<Inbox> Journey::finish() {
  while (!owed_.empty() && arrived_ < train_.ends_after) take();

  bool fit = false;
  std::optional<std::uint64_t> count;
  switch (train_.ending) {
    case Ending::arrives:
      fit = succeeds(route_.endpoint.flush(Tag{next_tag_}));
      inbox_->revoke();
      break;
    case Ending::reset:  // The region stays open, so only the reset keeps late writes out.
      fit = reset() && has_seen_the_target_settle();
      break;
    case Ending::revoked:  // The other way about: the origin is still sending.
      revoked_ = true;
      inbox_->revoke();
      count = inbox_->settle();
      while (!owed_.empty()) take();
      fit = reset();
      break;
    case Ending::closed_by_another_thread:
      while (!owed_.empty()) take();
      break;
    case Ending::closed:
      break;
  }
  if (!fit) {
    close();
    inbox_->revoke();
  }
  if (!count) count = inbox_->settle();
  EXPECT_GE(*count, arrived_) << "an add succeeded, and is not in the counter";
  EXPECT_LE(*count, may_have_arrived_) << "the counter has an add that was never applied";
  EXPECT_FALSE(route_.completions.wait(0s)) << "a completion came that was not owed";
  return std::move(inbox_);
}

}  // namespace stile::test
