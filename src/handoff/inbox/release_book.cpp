#include "handoff/inbox/release_book.hpp"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <thread>

#include "node/tally.hpp"
#include "os/uncancellable.hpp"
#include "stile/node.hpp"

namespace stile::handoff {

using namespace std::chrono_literals;

std::shared_ptr<ReleaseBook> ReleaseBook::of(Node& node, std::size_t slots) {
  auto book = std::static_pointer_cast<ReleaseBook>(node::Tally::of(node)->release_book([&] {
    auto made = std::make_shared<ReleaseBook>();
    if (auto serving = node.serve(Service::releases, *made)) made->serving_ = std::move(*serving);
    return made;
  }));
  const std::lock_guard lock(book->mutex_);
  book->most_unreleased_ = std::max(book->most_unreleased_, slots + kMostLost);
  return book;
}

ReleaseBook::Stream* ReleaseBook::find(const StreamName& name) {
  const auto found = streams_.find(name);
  return found == streams_.end() ? nullptr : &*found->second;
}

void ReleaseBook::add(const BlockName& block) {
  const std::lock_guard lock(mutex_);
  const StreamName name(block.process, block.stream);
  auto known = streams_.find(name);
  if (known == streams_.end()) {
    std::list<Stream> fresh{{name, block.serial}};
    known = streams_.emplace(name, fresh.begin()).first;
    by_age_.splice(by_age_.end(), fresh);
  }
  by_age_.splice(by_age_.end(), by_age_, known->second);
  unreleased_ += known->second->lost_at.emplace(block.serial, kNever).second ? 1 : 0;
  if (streams_.size() > kMostStreams) {
    unreleased_ -= by_age_.front().lost_at.size();
    streams_.erase(by_age_.front().name);
    by_age_.pop_front();
  }
  if (unreleased_ > most_unreleased_) forget_some();
}

// The older half of the stalest stream that has lost any. Its sender has probably heard of them.
void ReleaseBook::forget_some() {
  const auto found = std::ranges::find_if(by_age_, [](const Stream& each) {
    return std::ranges::any_of(each.lost_at, [](const auto& it) { return it.second != kNever; });
  });
  Stream& stream = found != by_age_.end() ? *found : by_age_.back();
  for (std::size_t left = (stream.lost_at.size() + 1) / 2; left > 0; --left, --unreleased_)
    stream.known_from = stream.lost_at.extract(stream.lost_at.begin()).key() + 1;
}

void ReleaseBook::release(const BlockName& block) noexcept {
  const std::lock_guard lock(mutex_);
  if (Stream* const stream = find({block.process, block.stream})) {
    unreleased_ -= stream->lost_at.erase(block.serial);
    stream->has_news = true;
  }
}

void ReleaseBook::lose(const BlockName& block, Instant at) noexcept {
  const std::lock_guard lock(mutex_);
  Stream* const stream = find({block.process, block.stream});
  if (stream == nullptr) return;
  if (const auto found = stream->lost_at.find(block.serial); found != stream->lost_at.end())
    found->second = at;
}

bool ReleaseBook::owes_news() {
  const std::lock_guard lock(mutex_);
  const Instant lately = Instant::clock::now() - 5 * kLongestBetweenQuestions;
  return std::ranges::any_of(
      by_age_, [&](const Stream& stream) { return stream.has_news && stream.asked_at > lately; });
}

// The last nap is for the answer to leave.
void ReleaseBook::linger() noexcept {
  const os::Uncancellable uncancellable;
  const Instant until = Instant::clock::now() + 5 * kLongestBetweenQuestions;
  if (!owes_news()) return;
  do {
    std::this_thread::sleep_for(1ms);
  } while (owes_news() && Instant::clock::now() < until);
  std::this_thread::sleep_for(1ms);
}

CallResult ReleaseBook::handle(const Caller& caller, Bytes request) noexcept {
  ReleaseQuestion question;
  if (request.size() != sizeof question) return {.status = Errc::invalid_argument};
  std::memcpy(&question, request.data(), sizeof question);

  const std::lock_guard lock(mutex_);
  Stream* const stream = find({caller.address.incarnation, question.stream});
  if (stream == nullptr || question.from < stream->known_from)
    return {.status = Errc::peer_restarted};
  stream->asked_at = Instant::clock::now();
  stream->has_news = false;
  ReleaseAnswer answer;
  for (auto at = stream->lost_at.lower_bound(question.from); at != stream->lost_at.end(); ++at) {
    answer.first = std::min(answer.first, at->first);
    const std::uint64_t bit = at->first - answer.first;
    if (bit >= ReleaseAnswer::kBlocks) break;
    auto& bits = stream->asked_at < at->second ? answer.held : answer.lost;
    bits[bit / 64] |= std::uint64_t{1} << bit % 64;
  }
  return CallResult::of(answer);
}

}  // namespace stile::handoff
