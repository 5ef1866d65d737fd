#include "handoff/inbox/slot_table.hpp"

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

namespace stile::handoff {
namespace {

using namespace std::chrono_literals;
using Kind = InboxRequest::Kind;

/// An endpoint gives up sooner on a peer to which it can deliver nothing.
constexpr Duration kLongestSilenceAllowed = 32s;
/// On a link that is full, a living sender may be paced to one piece in eight seconds.
constexpr Duration kSilenceAllowedWhileSlow = 16s;
constexpr Duration kPresumedClosedAfter = 10min;
constexpr std::size_t kCrowd = 16;
constexpr Duration kReclaimEvery = 1ms;
constexpr Duration kShortestRetry = 50us;
constexpr Duration kLongestRetry = 20ms;

}  // namespace

SlotTable::SlotTable(const Region& region, std::size_t slots, std::size_t block_bytes,
                     std::size_t most_streams)
    : region_(region),
      block_bytes_(block_bytes),
      most_streams_(most_streams),
      slots_(slots),
      counts_{.slots = slots, .block_bytes = block_bytes} {
  for (Slot& slot : slots_) {
    slot.arrival.offset = free_.size() * block_bytes;
    free_.push_back(slot);
  }
}

void SlotTable::persist(Persistence persistence) {
  record_ = std::move(persistence.record);
  for (Arrival& arrival : persistence.inherited) {
    free_.front().arrival = std::move(arrival);
    ready_.splice(ready_.end(), free_, free_.begin());
  }
}

std::optional<ByteRange> SlotTable::block_of(const Address& sender, Bytes message) const {
  InboxRequest request;
  if (message.size() != sizeof request) return std::nullopt;
  std::memcpy(&request, message.data(), sizeof request);
  if (request.kind != Kind::commit) return std::nullopt;
  const auto known = streams_.find({sender.incarnation, request.stream});
  if (known == streams_.end() || check_commit(known->second, request) != Errc::ok)
    return std::nullopt;
  return ByteRange{known->second.granted.front().arrival.offset, request.size_bytes};
}

CallResult SlotTable::handle(const Address& sender, Bytes message, Instant now,
                             std::optional<std::uint64_t> checksum) noexcept {
  InboxRequest request;
  if (message.size() != sizeof request) return {.status = Errc::invalid_argument};
  std::memcpy(&request, message.data(), sizeof request);
  if (request.kind > Kind::commit) return {.status = Errc::invalid_argument};

  const Result<Stream*> found = find(sender, request, now);
  if (!found) return {.status = found.error().code()};
  Stream& stream = **found;
  stream.heard_at = now;
  if (const Instant due_at = std::exchange(stream.due_at, kNever); due_at != kNever) {
    stream.lateness =
        std::min<Duration>(std::max(now - due_at, stream.lateness * 7 / 8), kSilenceAllowed);
  }
  make_youngest(stream);

  if (request.kind <= Kind::resume) {
    stream.lapsed = false;
    stream.allotted.splice(stream.allotted.begin(), stream.granted);
  }
  if (stream.lapsed) return {.status = Errc::bad_key};
  if (request.kind == Kind::commit) {
    if (const Errc status = commit(stream, request, checksum); status != Errc::ok)
      return {.status = status};
  }
  const std::uint64_t to_come = request.wanted - std::min(request.wanted, stream.arrived);
  set_demand(stream, std::min<std::uint64_t>(to_come, kMostClaimed));
  if (std::exchange(stream.was_passed_over, false) && stream.Hook<InLine>::is_linked()) {
    stream.ticket = line_.front().ticket;
    line_.splice(line_.begin(), line_, line_.iterator_to(stream));
  }
  stream.peak_window = std::clamp<std::size_t>(request.window, stream.peak_window, kMostClaimed);
  supply(stream, now);
  return answer(stream, now);
}

Result<SlotTable::Stream*> SlotTable::find(const Address& sender, const InboxRequest& request,
                                           Instant now) try {
  const std::pair name(sender.incarnation, request.stream);
  if (const auto known = streams_.find(name); known != streams_.end()) return &known->second;
  if (request.kind != Kind::open) return fail(Errc::peer_restarted);
  // Its blocks would be confirmed, and no receiver could read who had sent them.
  if (!sender.validate()) return fail(Errc::invalid_argument);
  if (streams_.size() == most_streams_ && !forget_one(now)) return fail(Errc::try_again);
  auto address = std::make_shared<const Address>(sender);
  Process& process = processes_[sender.incarnation];
  Stream& stream = streams_[name];
  stream.sender = std::move(address);
  stream.number = request.stream;
  process.by_age.push_back(stream);
  return &stream;
} catch (const std::bad_alloc&) {
  return fail(Errc::try_again);
}

void SlotTable::make_youngest(Stream& stream) {
  Process& process = processes_.find(stream.sender->incarnation)->second;
  process.by_age.splice(process.by_age.end(), process.by_age, process.by_age.iterator_to(stream));
  process.size.second = ~++turns_;
  rerank(process);
}

void SlotTable::rerank(Process& process) {
  if (process.SetHook<ByAge>::is_linked()) {
    by_staleness_.erase(by_staleness_.iterator_to(process));
    by_size_.erase(by_size_.iterator_to(process));
  }
  if (process.by_age.empty()) return;
  process.oldest_heard_at = process.by_age.front().heard_at;
  process.size.first = process.by_age.size();
  by_staleness_.insert(process);
  by_size_.insert(process);
}

/// Of the processes' oldest streams. It passes over only those that are busy.
SlotTable::Stream* SlotTable::stalest_quiet(Instant now) {
  for (Process& process : by_staleness_) {
    if (now - process.oldest_heard_at < kIdlenessAllowed) break;
    if (is_quiet(process.by_age.front(), now)) return &process.by_age.front();
  }
  return nullptr;
}

// An outbox does not say when it closes, so one process's closed ones must not push out another's.
// But in time the table is full of dead processes' streams, and then a living one may have most.
bool SlotTable::forget_one(Instant now) {
  Stream* const stalest = stalest_quiet(now);
  Stream* loser = stalest;
  if (stalest == nullptr || now - stalest->heard_at < kPresumedClosedAfter) {
    auto& most = by_size_.rbegin()->by_age;
    if (is_quiet(most.front(), now)) {
      if (stalest == nullptr || most.size() > most_streams_ / 8) loser = &most.front();
    } else {
      make_youngest(most.front());
      if (stalest == nullptr || most.size() > most_streams_ / 2) return false;
    }
  }
  forget(*loser);
  return true;
}

void SlotTable::forget(Stream& stream) {
  dispossess(stream);
  const auto process = processes_.find(stream.sender->incarnation);
  auto& by_age = process->second.by_age;
  by_age.erase(by_age.iterator_to(stream));
  rerank(process->second);
  streams_.erase({process->first, stream.number});
  if (by_age.empty()) processes_.erase(process);
}

Errc SlotTable::check_commit(const Stream& stream, const InboxRequest& request) const {
  if (request.serial != stream.arrived + 1 || stream.granted.empty()) return Errc::bad_key;
  const Slot& slot = stream.granted.front();
  if (!slot.grant || slot.grant->handle().key != request.key) return Errc::bad_key;
  return request.size_bytes > block_bytes_ ? Errc::invalid_argument : Errc::ok;
}

// The call ends the block's batch, so it is handled only if all of the block has landed.
Errc SlotTable::commit(Stream& stream, const InboxRequest& request,
                       std::optional<std::uint64_t> checksum) {
  if (const Errc status = check_commit(stream, request); status != Errc::ok) return status;
  Slot& slot = stream.granted.front();
  Arrival arrival{request.id,
                  stream.sender,
                  slot.arrival.offset,
                  request.size_bytes,
                  checksum,
                  {stream.sender->incarnation, stream.number, request.serial}};
  try {
    if (record_ && !record_(arrival)) return Errc::out_of_bounds;
  } catch (const std::bad_alloc&) {
    return Errc::try_again;
  }
  std::ignore = slot.grant->try_revoke();  // recycle() asks again.
  slot.arrival = std::move(arrival);
  ready_.splice(ready_.end(), stream.granted, stream.granted.begin());
  ++stream.arrived;
  stream.silence_allowed = std::max(stream.silence_allowed * 7 / 8, kSilenceAllowed);
  ++counts_.arrived_blocks;
  counts_.arrived_bytes += request.size_bytes;
  return Errc::ok;
}

// A commit has had its effect by now, so this cannot fail. It may only bring fewer keys.
CallResult SlotTable::answer(Stream& stream, Instant now) {
  InboxAnswer answer{stream.arrived, static_cast<std::uint32_t>(block_bytes_)};
  std::size_t told = 0;
  try {
    for (; told < InboxAnswer::kKeys && !stream.allotted.empty(); ++told) {
      Slot& slot = stream.allotted.front();
      if (!slot.grant) {
        const ByteRange range{slot.arrival.offset, block_bytes_};
        Result<Grant> grant = region_.grant({&range, 1});
        if (!grant) break;
        slot.grant = std::move(*grant);
      }
      answer.keys[told] = slot.grant->handle().key;
      answer.slots[told] = static_cast<std::uint32_t>(&slot - slots_.data());
      stream.granted.splice(stream.granted.end(), stream.allotted, stream.allotted.begin());
    }
  } catch (const std::bad_alloc&) {  // It is asked for again.
  }
  if (told < InboxAnswer::kKeys && stream.granted.size() < stream.demand) {
    const Duration delay = retry_delay(stream, now);
    answer.retry_us = static_cast<std::uint32_t>(delay / 1us);
    stream.due_at = now + delay;
  }
  return CallResult::of(answer);
}

Arrival SlotTable::take() noexcept {
  Arrival& arrival = ready_.front().arrival;
  ready_.pop_front();
  ++counts_.taken;
  return {arrival.id, std::move(arrival.sender), arrival.offset, arrival.size_bytes};
}

void SlotTable::release(std::size_t offset, Instant now) noexcept {
  --counts_.taken;
  moved_at_ = now;
  recycle(slots_[offset / block_bytes_]);
  serve_line(now);
}

InboxStatus SlotTable::status() const {
  InboxStatus status = counts_;
  status.ready = ready_.size();
  status.claimed = slots_.size() - free_.size() - draining_.size() - status.ready - status.taken;
  status.held_senders = line_.size();
  return status;
}

void SlotTable::set_demand(Stream& stream, std::size_t demand) {
  busy_streams_ -= stream.demand > 0 ? 1 : 0;
  busy_streams_ += demand > 0 ? 1 : 0;
  stream.demand = demand;
  refile(stream);
}

void SlotTable::supply(Stream& stream, Instant now) {
  Slots undrained = std::move(draining_);
  undrained.clear_and_dispose([this](Slot* slot) { recycle(*slot); });
  serve_line(now);
  if (is_short(stream)) reclaim_for(stream, now);
  // While there is plenty, it keeps as many as it has needed, so its next blocks leave at once.
  const std::size_t with_spares = std::min(stream.peak_window, share());
  while (stream.claimed() < with_spares && free_.size() > (slots_.size() + 3) / 4) allot(stream);
}

void SlotTable::serve_line(Instant now) {
  while (!free_.empty() && !line_.empty()) {
    Stream& first = line_.front();
    line_.pop_front();
    if (take_back_from(first, now) || !is_short(first)) continue;
    allot(first);
    moved_at_ = now;
    line_pace_ += (std::min(now - std::exchange(served_at_, now), kLongestRetry) - line_pace_) / 16;
  }
}

void SlotTable::allot(Stream& stream) {
  stream.allotted.splice(stream.allotted.end(), free_, free_.begin());
  refile(stream);
}

/// Puts it at the end of the lists that it now belongs in, and takes it out of the others.
void SlotTable::refile(Stream& stream) {
  const auto file = [&stream](auto& list, bool is_in, bool belongs) {
    if (belongs && !is_in) list.push_back(stream);
    if (is_in && !belongs) list.erase(list.iterator_to(stream));
  };
  if (!stream.Hook<InLine>::is_linked() && is_short(stream)) stream.ticket = ++tickets_;
  file(line_, stream.Hook<InLine>::is_linked(), is_short(stream));
  file(holders_, stream.Hook<Holding>::is_linked(), stream.claimed() > 0);
}

void SlotTable::reclaim_for(const Stream& needy, Instant now) {
  if (now - searched_in_vain_at_ < kReclaimEvery) return;
  const auto trickles = [now](const Stream& holder) {
    return now - holder.heard_at >= kSilenceAllowed / 2 &&
           now - advanced_at(holder) < kSilenceAllowed / 2;
  };
  // One may have a slow path of its own. But a crowd is paced, so that few of it move at a time.
  const auto trickling = static_cast<std::size_t>(std::ranges::count_if(holders_, trickles));
  if (trickling >= (holders_.size() < kCrowd ? 2U : 1U)) slow_until_ = now + kSilenceAllowed;
  for (std::size_t left = holders_.size(); left > 0 && !holders_.empty(); --left) {
    Stream& holder = holders_.front();
    holders_.splice(holders_.end(), holders_, holders_.begin());
    if (!take_back_from(holder, now)) continue;
    serve_line(now);
    if (!is_short(needy)) return;
  }
  searched_in_vain_at_ = now;
}

// On a slow link a block may take longer than any allowance, so its bytes count as well as calls.
// While others' blocks trickle in, the link is full: more senders would only slow every block.
bool SlotTable::is_quiet(const Stream& stream, Instant now) const {
  Duration allowed = stream.silence_allowed;
  if (stream.demand > 0 && now < slow_until_) allowed = std::max(allowed, kSilenceAllowedWhileSlow);
  if (now - stream.heard_at < (stream.demand > 0 ? allowed : kIdlenessAllowed)) return false;
  const Instant advanced = advanced_at(stream);
  return advanced == Instant() || now - advanced >= allowed;
}

// A sender does not say when it gives a block up, or closes. It only stops asking.
bool SlotTable::has_left_the_line(const Stream& stream, Instant now) {
  return stream.granted.empty() && stream.due_at != kNever &&
         now - stream.due_at > 2 * stream.lateness + kLongestRetry;
}

// One that has no key loses nothing if it was only late, since it comes back at the head.
bool SlotTable::take_back_from(Stream& stream, Instant now) {
  const bool is_gone = is_quiet(stream, now);
  if (!is_gone && !has_left_the_line(stream, now)) return false;
  stream.was_passed_over = !is_gone;
  dispossess(stream);
  return true;
}

Instant SlotTable::advanced_at(const Stream& stream) {
  Instant latest{};
  for (const Slot& slot : stream.granted) {
    if (slot.grant) latest = std::max<Instant>(latest, slot.grant->advanced_at());
  }
  return latest;
}

void SlotTable::dispossess(Stream& stream) {
  stream.lapsed |= !stream.granted.empty();
  if (stream.demand > 0 && !stream.granted.empty()) {
    stream.silence_allowed = std::min(2 * stream.silence_allowed, kLongestSilenceAllowed);
  }
  counts_.revoked_slots += stream.granted.size();
  for (Slots* slots : {&stream.granted, &stream.allotted}) {
    slots->clear_and_dispose([this](Slot* slot) { recycle(*slot); });
  }
  stream.peak_window = 0;
  set_demand(stream, 0);
}

void SlotTable::recycle(Slot& slot) {
  if (slot.grant && !slot.grant->try_revoke()) return draining_.push_back(slot);
  slot.grant.reset();
  free_.push_front(slot);
}

// One share is left over, so that a newcomer need not wait for senders that are slow or stuck.
std::size_t SlotTable::share() const {
  const std::size_t shares = std::max<std::size_t>(busy_streams_, 1) + 1;
  return (slots_.size() + shares - 1) / shares;
}

bool SlotTable::is_short(const Stream& stream) const {
  return stream.claimed() < std::min(stream.demand, share());
}

// A call cannot wait here, so senders poll: the less often, the longer no slot has come free. But a
// slot lies idle until its sender asks, so each is back by half of the time to its turn. No sooner,
// or a long line's asking would crowd out the blocks.
Duration SlotTable::retry_delay(const Stream& stream, Instant now) const {
  std::int64_t ahead = std::ssize(line_);
  if (stream.Hook<InLine>::is_linked())
    ahead = std::min(ahead, stream.ticket - line_.front().ticket);
  return std::max(std::clamp((now - moved_at_) / 4, kShortestRetry, kLongestRetry),
                  std::min(line_pace_ * ahead / 2, kSilenceAllowed / 4));
}

}  // namespace stile::handoff
