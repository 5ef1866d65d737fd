#include "key_trials.hpp"

#include <algorithm>
#include <utility>

#include "peer.hpp"

namespace stile::fabric {
namespace {

/// Those below it, such as kNodeClock's, are the same at every node.
constexpr RegionKey kFirstRandomKey{16};

}  // namespace

void KeyTrials::open(const Peer& peer, SentKeys& sent, Operation& operation) {
  questions_.remove_if([](const Question& each) { return !each.is_open(); });
  try {
    for (const Part& part : operation.parts) {
      const RegionKey key = part.remote.key;
      if (key < kFirstRandomKey || sent.contains(key)) continue;
      if (sent.size() == kMostSentKeys) sent.clear();
      sent.insert(key);
      operation.trials.push_back(
          std::make_shared<KeyTrial>(KeyTrial{key, ++last_, &peer, operation.relay}));
      unproven_.emplace(last_, operation.trials.back());
    }
  } catch (...) {
    for (const auto& trial : operation.trials) unproven_.erase(trial->number);
    sent.clear();
    throw;
  }
}

void KeyTrials::close(const Operation& operation) noexcept {
  const std::optional<Error>& error = operation.outcome.front().error;
  const bool has_failed = error.has_value();
  if (has_failed && error->code() == Errc::peer_restarted && operation.relay) ask(operation.relay);
  for (const auto& trial : operation.trials) {
    trial->verdict = has_failed ? KeyTrial::Verdict::failed : KeyTrial::Verdict::worked;
    if (!has_failed) unproven_.erase(trial->number);
    due_ = waiting_.size();
  }
}

Trials KeyTrials::of_others(const Peer& peer, std::uint64_t since, bool only_fenced) const {
  Trials trials;
  for (auto at = unproven_.upper_bound(since); at != unproven_.end(); ++at) {
    const KeyTrial& trial = *at->second;
    if (trial.peer != &peer && (trial.is_fenced || !only_fenced)) trials.push_back(at->second);
  }
  return trials;
}

void KeyTrials::fence(const Peer& peer, std::uint64_t since) noexcept {
  for (auto next = unproven_.upper_bound(since); next != unproven_.end();) {
    const auto at = next++;
    KeyTrial& trial = *at->second;
    if (trial.peer != &peer || std::exchange(trial.is_fenced, true)) continue;
    auto entry = unproven_.extract(at);
    entry.key() = trial.number = ++last_;
    unproven_.insert(std::move(entry));
  }
}

void KeyTrials::await_verdict(Peer& peer) {
  if (std::ranges::find(waiting_, &peer) == waiting_.end()) waiting_.push_back(&peer);
}

// A Peer that is advanced may bring more verdicts. The outermost call takes those too.
void KeyTrials::wake() noexcept {
  if (due_ == 0 || std::exchange(is_waking_, true)) return;
  while (due_ > 0) {
    Peer* const peer = waiting_.front();
    waiting_.erase(waiting_.begin());
    --due_;
    if (peer != nullptr) peer->advance();
  }
  is_waking_ = false;
}

void KeyTrials::ask(const std::shared_ptr<Relay>& relay) noexcept try {
  if (relay->state != Relay::State::unturned) return;
  const auto heed = [this, relay](std::uint64_t process) {
    relay->state = Relay::State::turned;
    relay->process = process;
    due_ = waiting_.size();
    wake();
  };
  questions_.emplace_back(domain_.node(), domain_.progress(), relay->address, heed);
  relay->state = Relay::State::being_asked;
} catch (const std::bad_alloc&) {
  relay->state = Relay::State::unknown;
}

void KeyTrials::remove(const Peer& peer) noexcept {
  std::ranges::replace(waiting_, &peer, nullptr);
  if (!peer.failed()) return;
  for (const auto& [number, trial] : unproven_) {
    if (trial->peer == &peer) trial->peer = nullptr;
  }
}

void KeyTrials::clear_failures(const Peer* peer) noexcept {
  std::erase_if(unproven_, [peer](const auto& entry) { return entry.second->peer == peer; });
}

}  // namespace stile::fabric
