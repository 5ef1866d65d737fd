#include "stray_check.hpp"

#include <algorithm>

namespace stile::fabric {
namespace {

constexpr std::size_t kKeysPerCall = kMaxCallBytes / sizeof(KeyDigest);

auto has_verdict(KeyTrial::Verdict verdict) {
  return [verdict](const std::shared_ptr<KeyTrial>& trial) { return trial->verdict == verdict; };
}

}  // namespace

StrayCheck::Step StrayCheck::next(std::uint64_t process) noexcept {
  using State = Relay::State;
  const auto has_met_it = [process](const std::shared_ptr<KeyTrial>& trial) {
    return trial->relay->state == State::unknown || trial->relay->process == process;
  };
  const auto may_meet_it = [](const std::shared_ptr<KeyTrial>& trial) {
    return trial->relay->state == State::being_asked || trial->verdict == KeyTrial::Verdict::open;
  };
  std::erase_if(disowned_, has_verdict(KeyTrial::Verdict::worked));
  std::erase_if(unasked_, has_verdict(KeyTrial::Verdict::worked));
  std::erase_if(claimed_, has_verdict(KeyTrial::Verdict::worked));
  if (std::ranges::any_of(claimed_, has_verdict(KeyTrial::Verdict::failed))) return Step::cancel;
  if (std::ranges::any_of(disowned_, has_met_it)) return Step::cancel;
  // A silent relay's two seconds end in a pass. So the process is asked again meanwhile, or one
  // that dies would get two more.
  if (unasked_.empty() && std::ranges::any_of(disowned_, may_meet_it)) {
    unasked_.push_back(std::move(disowned_.back()));  // It has had the room.
    disowned_.pop_back();
  }
  if (!unasked_.empty()) return Step::ask;
  return claimed_.empty() ? Step::pass : Step::await_verdict;
}

std::span<const std::shared_ptr<KeyTrial>> StrayCheck::batch() const {
  return std::span(unasked_).last(std::min(unasked_.size(), kKeysPerCall));
}

Status StrayCheck::ask(Endpoint& endpoint, std::uint64_t process, Answer& answer, Tag tag) {
  std::vector<KeyDigest> digests;
  for (const auto& trial : batch()) digests.push_back(KeyDigest::of(trial->key, process));
  claimed_.reserve(claimed_.size() + digests.size());
  disowned_.reserve(disowned_.size() + digests.size());
  // A call names no process. Behind a get that does, it goes to that one or to none.
  Get named{answer.clock, kNodeClock};
  named.from.owner = process;
  return endpoint.get_then_call({&named, 1},
                                {.service = Service::keys,
                                 .request = std::as_bytes(std::span(digests)),
                                 .result = &answer.result},
                                tag);
}

void StrayCheck::heed(const CallResult& answer) noexcept {
  const auto asked = batch();
  const bool is_whole = answer.status == Errc::ok && answer.size == (asked.size() + 7) / 8;
  for (std::size_t at = 0; at < asked.size(); ++at) {
    const bool is_set = ((answer.data[at / 8] >> (at % 8)) & std::byte{1}) != std::byte{};
    if (is_set || !is_whole) {
      claimed_.push_back(asked[at]);
    } else if (asked[at]->relay) {
      disowned_.push_back(asked[at]);
    }
  }
  unasked_.resize(unasked_.size() - asked.size());
}

}  // namespace stile::fabric
