#include "node/calls/notification_ledger.hpp"

#include <algorithm>

namespace stile::node {

bool NotificationLedger::Stream::has(std::uint64_t serial) const {
  return serial <= highest && highest - serial < delivered.size() && delivered[highest - serial];
}

bool NotificationLedger::Stream::remembers(std::uint64_t serial) const {
  return serial > forgotten && (serial > highest || highest - serial < delivered.size());
}

void NotificationLedger::Stream::add(std::uint64_t serial) {
  if (serial > highest) delivered <<= serial - std::exchange(highest, serial);
  if (highest - serial < delivered.size()) delivered.set(highest - serial);
}

NotificationLedger::Stream& NotificationLedger::find(std::uint64_t sender,
                                                     const NotificationNumber& number) {
  const Name name{sender, number.stream};
  if (const auto found = by_name_.find(name); found != by_name_.end()) {
    streams_.splice(streams_.end(), streams_, found->second);
    return streams_.back();
  }
  if (streams_.size() == kMostStreams) highest_evicted_.resize(kGroups);
  // Higher serials may have overtaken this one, but only those that were in flight with it.
  const bool may_be_old =
      !highest_evicted_.empty() && number.stream <= highest_evicted_[sender % kGroups];
  std::list<Stream> fresh{
      {.name = name,
       .forgotten = may_be_old ? number.serial + NotificationNumber::kRemembered : 0}};
  by_name_.emplace(name, fresh.begin());
  streams_.splice(streams_.end(), fresh);
  if (streams_.size() > kMostStreams) {
    std::uint64_t& highest = highest_evicted_[streams_.front().name.first % kGroups];
    highest = std::max(highest, streams_.front().name.second);
    by_name_.erase(streams_.front().name);
    streams_.pop_front();
  }
  return streams_.back();
}

}  // namespace stile::node
