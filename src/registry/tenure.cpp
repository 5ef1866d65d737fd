#include "registry/tenure.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <set>
#include <thread>

#include "node/agent.hpp"
#include "node/discovery.hpp"
#include "values/boot_time.hpp"
#include "values/text.hpp"
#include "values/thread.hpp"

namespace stile::registry {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kMaxRaces = 8;
constexpr auto kLeasePoll = 100ms;
constexpr std::size_t kLeasesRemembered = 4096;
constexpr std::size_t kPredecessorsRemembered = 8;
/// A holder with a longer lease would keep a claim of its vacant name waiting for over a minute.
constexpr std::chrono::minutes kLongestLeaseWaitedFor{5};

bool is_here(const node::Context& node, const SocketAddress& socket) {
  const auto own = node.ports.states();
  return socket.is_loopback() || own->host.has(socket) ||
         std::ranges::any_of(own->ports, [&](const ports::Port& port) {
           return port.is_up() && port.address && port.address->ip == socket.ip;
         });
}

bool listens_at(const node::Context& node, const SocketAddress& socket) {
  const lanes::Identity& self = node.editions.current().identity;
  const auto takes_it = [&](const SocketAddress& at) {
    if (at.port != socket.port) return false;
    if (!at.is_wildcard()) return at.ip == socket.ip;
    // IPv6's wildcard may take in IPv4 too. A node that advertises the socket says that it does.
    return at.is_ipv4() == socket.is_ipv4() || (!at.is_ipv4() && lanes::has(self.address, socket));
  };
  return is_here(node, socket) && std::ranges::any_of(self.listening, takes_it);
}

/// Whether the node has a socket that the holder had, so that the holder is dead. To have one
/// that is spelt the same proves nothing: every machine has loopback, many have the same private
/// bridge, and a node may advertise, or wait for, an address that is another machine's. Nor does
/// one that the holder had only by way of a relay or NAT.
bool shares_a_socket(const node::Context& node, const Address& holder, const Address& relayed) {
  bool shares = false;
  std::set<decltype(SocketAddress::ip)> shared_hosts;
  for (const LaneAddress& lane : holder.lanes) {
    if (!listens_at(node, lane.socket) || lanes::has(relayed, lane.socket)) continue;
    shares = true;
    if (!lane.socket.is_loopback()) shared_hosts.insert(lane.socket.ip);
  }
  // It was on this machine if all its hosts are here, or, since a card may be missing, two are.
  const auto is_ours = [&](const LaneAddress& lane) { return is_here(node, lane.socket); };
  return shares && (std::ranges::all_of(holder.lanes, is_ours) || shared_hosts.size() >= 2);
}

/// Beside an entry, the lanes that its node advertises and does not listen on. No name has a space.
std::string relayed_key(const std::string& key, LeaseId lease) {
  return fmt::format("{} relayed {:x}", key, static_cast<std::uint64_t>(lease));
}

/// Beside an entry, when its node came by the name, and when claims before that were made.
std::string claimed_key(const std::string& key, LeaseId lease) {
  return fmt::format("{} claimed {:x}", key, static_cast<std::uint64_t>(lease));
}

/// The times in such a note. An earlier release notes none.
std::vector<std::uint64_t> times_in(std::string_view note) {
  std::vector<std::uint64_t> times;
  while (const auto time = values::parse_digits<std::uint64_t>(note.substr(0, note.find(' ')))) {
    times.push_back(*time);
    note.remove_prefix(std::min(note.find(' '), note.size() - 1) + 1);
  }
  return times;
}

/// The time of the name's latest claim. It outlasts the entry by as long as a trace lasts.
std::string latest_key(const std::string& key) {
  return key + " latest";
}

/// With that, the times of the claims before it.
std::string earlier_key(const std::string& key) {
  return key + " earlier";
}

/// On the trace of the last node that has held the name and not released it: the length of its
/// lease in seconds, and its address.
std::string holder_key(const std::string& key) {
  return key + " holder";
}

Entry entry_among(const std::vector<Entry>& entries, const std::string& key) {
  const auto entry = std::ranges::find(entries, key, &Entry::key);
  return entry != entries.end() ? *entry : Entry{};
}

LeaseId random_lease() {
  std::uint64_t bits = 0;
  randombytes_buf(&bits, sizeof bits);
  return LeaseId(static_cast<std::int64_t>((bits >> 1U) | 1U));
}

std::uint64_t wall_clock_us() {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return static_cast<std::uint64_t>(now / 1us);
}

}  // namespace

Result<Address> answers(const std::shared_ptr<node::Context>& asker, const Address& address,
                        std::string_view claim, const Patience& patience,
                        protocol::Incarnation process) {
  node::PeerLanes peer(address, node::PeerLanes::Purpose::address, lanes::digest_of(claim));
  peer.expect(process);
  const auto found = node::read_address(asker, std::move(peer), patience);
  if (!found) return tl::unexpected(found.error());
  // It still serves those who found it by the name, and a backup of etcd may bring its entry back.
  if (found->released) {
    return fail(Errc::peer_restarted,
                fmt::format("{} has released the name, or lost it", address.to_string()));
  }
  // It may have gained a lane, or had a card renumbered, since it could last write its address.
  const auto is_there = [&](const LaneAddress& lane) {
    return lanes::has(found->address, lane.socket);
  };
  if (found->outgrown || std::ranges::all_of(address.lanes, is_there)) return found->address;
  return fail(Errc::peer_restarted, fmt::format("a port of {} now belongs to {}",
                                                address.to_string(), found->address.to_string()));
}

Tenure::Tenure(std::shared_ptr<Etcd> etcd, std::string key, std::function<Address()> address,
               std::chrono::seconds length, std::chrono::seconds trace_length)
    : etcd_(std::move(etcd)),
      key_(std::move(key)),
      address_(std::move(address)),
      length_(length),
      trace_length_(trace_length) {}

Status Tenure::begin(Node& node, const Patience& patience) {
  node_ = node.agent_->context;
  directory_ = node.agent_->directory;
  Status established = establish(patience);
  if (established) return established;
  end();
  if (established.error().code() == Errc::system) answer_until_etcd_does(*node.agent_);
  // It may have lost the race to write, and never have had the name.
  if (std::exchange(answers_to_it_, false)) node_->claimed.remove(lanes::digest_of(key_));
  return established;
}

// So that those who knew its predecessor need not wait for etcd. Once that is back it may give the
// name to another, and the program may never claim again. So a thread watches for its return.
void Tenure::answer_until_etcd_does(node::Agent& agent) {
  const auto watch = [etcd = etcd_, key = key_, interval = renewal_interval(),
                      &claimed = node_->claimed](const std::stop_token& stop) {
    const Patience patience{stop};
    for (patience.sleep(interval); !stop.stop_requested(); patience.sleep(interval)) {
      try {
        if (etcd->get(key, patience)) return claimed.set_pending(lanes::kNoName);
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it tries again.
      }
    }
  };
  const std::lock_guard lock(agent.etcd_watcher_mutex);
  agent.etcd_watcher = {};
  node_->claimed.set_pending(lanes::kNoName);
  try {
    agent.etcd_watcher = values::start_thread<std::jthread>(watch);
  } catch (const std::system_error&) {
    return;
  }
  node_->claimed.set_pending(lanes::digest_of(key_));
}

Status Tenure::renew(Patience patience) {
  // A member that hangs must not make us look dead: see is_unrenewed(). Two or more share this.
  const auto looks_dead_after =
      std::chrono::floor<std::chrono::seconds>(kRenewalsToMiss * renewal_interval() + 1s);
  patience.failover = (looks_dead_after - renewal_interval()) * 3 / 2;
  if (lease_ != LeaseId::none) {
    const auto asked_at = values::boot_time();
    const auto renewed = etcd_->renew(lease_, patience);
    if (!renewed) {
      trace_.is_in_doubt = true;
      return tl::unexpected(renewed.error());
    }
    if (*renewed) {
      lapsed_ |= values::boot_time() >= renewed_at_ + kRenewalsToMiss * renewal_interval();
      renewed_at_ = asked_at;
    } else {
      lease_ = LeaseId::none;
      safe_until_ = {};
    }
  }
  // The lease lives on if its key is deleted by hand, and then anyone may take the name.
  return establish(patience);
}

void Tenure::end() {
  const Patience patience{.until = Clock::now() + etcd_->timeout()};
  etcd_->revoke(std::exchange(lease_, LeaseId::none), patience);
  let_go();
  etcd_->revoke(std::exchange(trace_, {}).lease, patience);
  etcd_->revoke(std::exchange(next_trace_, LeaseId::none), patience);
}

// Peers that know the node are still served. But no entry leads to it, until it writes one again.
void Tenure::let_go() {
  const auto directory = directory_.lock();
  if (directory && std::exchange(holds_it_, false)) directory->release_name(lanes::digest_of(key_));
}

// Only a look tells whether a write took effect, since its answer may be lost, or be a repeat's.
Status Tenure::establish(const Patience& patience) {
  const std::string value = address_().to_string();
  bool has_waited = false;
  for (int race = 0; race < kMaxRaces; ++race) {
    if (race > 0) keep_lease(patience);
    const auto looked_at = values::boot_time();
    const auto found = etcd_->get(key_, patience);
    if (!found) {
      chances_ = 0;
      rival_ = LeaseId::none;  // Etcd may come back from a copy, in the same term.
      trace_.is_in_doubt = true;
      return tl::unexpected(found.error());
    }
    // Before the holder is asked, since that may lead to this node.
    if (revision_ == Revision::never) node_->claimed.set_pending(lanes::kNoName);
    const Entry holder = found->value_or(Entry{});
    if (lease_ != LeaseId::none && holder.lease == lease_ && holder.value == value && !lapsed_) {
      safe_until_ = renewed_at_ + kRenewalsToMiss * renewal_interval();
      revision_ = holder.revision;
      ousted_ = false;
      rival_ = LeaseId::none;
      successor_ = LeaseId::none;
      chances_ = all_chances_ = 0;
      longest_lease_ = length_;
      write_failed_ = false;
      leave_trace(patience);
      return {};
    }
    safe_until_ = {};
    const bool is_ours = std::ranges::count(granted_, holder.lease) > 0;
    if (found->has_value() && !is_ours) {
      etcd_->revoke(std::exchange(lease_, LeaseId::none), patience);
      const auto notes = etcd_->get_with_notes(key_, patience);
      if (!notes) rival_ = LeaseId::none;
      // Its notes may have gone with its lease, and without them it would pass for an earlier
      // release.
      if (notes && entry_among(*notes, key_).lease != holder.lease) {
        let_go();
        continue;
      }
      const auto confirm = [&](const auto& all) {
        return confirm_replaceable(holder, all, patience);
      };
      if (Status may = notes.and_then(confirm); !may) {
        chances_ = all_chances_ = 0;
        let_go();  // A backup of etcd may bring our entry back.
        return may;
      }
    }
    if (!found->has_value() && revision_ == Revision::never && !std::exchange(has_waited, true)) {
      if (Status waited = wait_for_last_holder(patience); !waited) return waited;
      continue;
    }
    if (Status may = give_way(is_ours ? holder.lease : LeaseId::none, patience); !may) return may;
    if (Status written = write_over(holder, value, patience); !written) {
      // Etcd takes no writes, as when it is full. The name was still ours at this look. The first
      // such look is not told, since a claimant that found us dead may be writing just then.
      const bool is_intact = lease_ != LeaseId::none && holder.lease == lease_;
      if (is_intact && std::exchange(write_failed_, true)) safe_until_ = looked_at;
      return written;
    }
  }
  return fail(Errc::access_denied, fmt::format("other nodes keep changing {} in etcd", key_));
}

// An entry can go while its node is renewing it: a leader of etcd whose disk has stalled revokes
// every lease as it wakes. So a holder that has not released the name has as long to return as it
// would take to look dead. A stall of etcd, which holds that one up too, counts for little.
Status Tenure::wait_for_last_holder(const Patience& patience) {
  for (Clock::duration waited{};;) {
    const auto asked_at = Clock::now();
    const auto notes = etcd_->get_with_notes(key_, patience);
    if (!notes) return tl::unexpected(notes.error());
    if (!entry_among(*notes, key_).key.empty()) return {};
    const std::string note = entry_among(*notes, holder_key(key_)).value;
    const std::size_t space = note.find(' ');
    const auto seconds = values::parse_digits<std::uint32_t>(note.substr(0, space));
    const std::chrono::seconds length{seconds.value_or(0)};
    const auto address = Address::parse(note.substr(space + 1));
    if (!address || shares_a_socket(*node_, *address, {})) return {};
    if (length > kLongestLeaseWaitedFor) return {};
    if (waited >= kRenewalsToMiss * interval_of(length) + 1s) return {};
    patience.sleep(kLeasePoll);
    waited += std::min<Clock::duration>(Clock::now() - asked_at, 5 * kLeasePoll);
  }
}

// Etcd may have lost a successor's entry. That one is given a lease's time to write it again: ours
// or its own, whichever is longer. Half of that if it was never seen to live: it may have been a
// predecessor, put back. The time counts only while etcd takes writes, as a grant shows.
// It begins afresh after each failure, which may be another loss, but not for ever.
Status Tenure::give_way(LeaseId own_entry, const Patience& patience) {
  if (!ousted_) return {};
  const auto chances = kRenewalsPerLease / (successor_ == LeaseId::none ? 2 : 1);
  const auto owed = chances * longest_lease_ / length_;
  const bool waits = ++chances_ <= owed && all_chances_ < kInterruptedWaits * owed;
  if (waits) etcd_->revoke(own_entry, patience);
  const auto trial = etcd_->grant(length_, patience);
  if (!trial) {
    chances_ = 0;
    return tl::unexpected(trial.error());
  }
  ++all_chances_;
  etcd_->revoke(*trial, patience);
  if (!waits) return {};
  return fail(Errc::access_denied,
              fmt::format("{} in etcd is left for the node that took it from this one", key_));
}

// It writes nothing if the entry has changed meanwhile.
Status Tenure::write_over(const Entry& holder, const std::string& value, const Patience& patience) {
  if (lease_ == LeaseId::none) {
    if (revision_ == Revision::never) claimed_at_us_ = wall_clock_us();
    claimed_at_us_ = std::max(claimed_at_us_, latest_rival_us_ + 1);
    if (revision_ == Revision::never) {
      if (Status noted = note_as_latest(patience); !noted) return noted;
    }
    renewed_at_ = values::boot_time();
    const auto lease = etcd_->grant(length_, patience);
    if (!lease) return tl::unexpected(lease.error());
    if (granted_.size() == kLeasesRemembered) granted_.erase(granted_.begin());
    lease_ = granted_.emplace_back(*lease);
  }
  if (holder.lease != lease_) {
    keep_lease(patience);
    const Entry claimed{claimed_key(key_, lease_), note_of_claim(), lease_};
    const auto put = etcd_->put_if_unchanged(claimed, patience);
    if (!put) return tl::unexpected(put.error());
  }
  if (Status noted = note_relayed_lanes(patience); !noted) return noted;
  // First, so that whoever finds the entry is answered.
  if (!answers_to_it_) node_->claimed.add(lanes::digest_of(key_));
  answers_to_it_ = true;
  if (const auto directory = directory_.lock(); directory && !holds_it_) {
    directory->hold_name(lanes::digest_of(key_));
    holds_it_ = true;
  }
  const Entry process{process_key(key_), std::to_string(raw(node_->incarnation)), lease_};
  keep_lease(patience);
  const auto written =
      etcd_->put_if_unchanged({key_, value, lease_, holder.revision}, patience, &process);
  if (!written) return tl::unexpected(written.error());
  lapsed_ = false;  // The revision has moved on, whoever moved it.
  if (!*written || holder.lease == lease_) return {};
  keep_lease(patience);
  etcd_->revoke(holder.lease, patience);
  return {};
}

// To write an entry takes several requests, which a slow etcd can make outlast the lease. This does
// not make the name safe for any longer.
void Tenure::keep_lease(const Patience& patience) {
  const auto now = values::boot_time();
  if (now - std::max(renewed_at_, kept_at_) < std::chrono::milliseconds(length_) / 4) return;
  kept_at_ = now;
  if (lease_ != LeaseId::none) std::ignore = etcd_->renew(lease_, patience);
}

// One for each new lease, renewed hourly. A backup that has our entry then has our trace too.
// The name does not depend on it.
void Tenure::leave_trace(const Patience& patience) {
  if (trace_.of != lease_) trace_.lasts_until = {};
  const auto lasts_until = values::boot_time() + trace_length_;
  const bool is_due =
      lasts_until - trace_.lasts_until >= std::chrono::nanoseconds(trace_length_) / 24;
  if (!is_due && !trace_.is_in_doubt) return;
  keep_lease(patience);
  Patience untold = patience;
  untold.on_request = nullptr;  // A refusal of these must not pass for an outage.
  if (trace_.of == lease_) {
    const auto renewed = etcd_->renew(trace_.lease, untold);
    if (!renewed) return;
    trace_ = *renewed ? Trace{trace_.lease, lease_, lasts_until} : Trace{};
  } else if (grant_next_trace(untold)) {
    const Trace last =
        std::exchange(trace_, {std::exchange(next_trace_, LeaseId::none), lease_, lasts_until});
    if (last.lease == LeaseId::none) return;
    keep_lease(patience);
    etcd_->revoke(last.lease, untold);
  } else {
    return;
  }
  if (latest_ == LeaseId::none) return;
  keep_lease(patience);
  if (etcd_->renew(latest_, untold) == false) latest_ = LeaseId::none;
}

// A grant that has timed out may yet have taken effect. We choose the id, so that each try is for
// the same lease, and they do not pile up.
bool Tenure::grant_next_trace(const Patience& patience) {
  const auto exists =
      next_trace_ != LeaseId::none ? etcd_->renew(next_trace_, patience) : Result<bool>(false);
  if (next_trace_ == LeaseId::none) next_trace_ = random_lease();
  if (!exists || (!*exists && !etcd_->grant(trace_length_, patience, next_trace_))) return false;
  keep_lease(patience);
  const std::string holder = fmt::format("{} {}", length_.count(), address_().to_string());
  return etcd_->put({holder_key(key_), holder, next_trace_}, patience).has_value();
}

// If a rival's write comes first, the next claimant knows of that one, and not of us.
Status Tenure::note_as_latest(const Patience& patience) {
  const auto notes = etcd_->get_with_notes(key_, patience);
  if (!notes) return tl::unexpected(notes.error());
  const Entry last = entry_among(*notes, latest_key(key_));
  predecessors_us_ = times_in(last.value + ' ' + entry_among(*notes, earlier_key(key_)).value);
  predecessors_us_.resize(std::min(predecessors_us_.size(), kPredecessorsRemembered));
  const auto lease = etcd_->grant(trace_length_, patience);
  if (!lease) return tl::unexpected(lease.error());
  const Entry earlier{earlier_key(key_), fmt::to_string(fmt::join(predecessors_us_, " ")), *lease};
  const auto written = etcd_->put_if_unchanged(
      {latest_key(key_), std::to_string(claimed_at_us_), *lease, last.revision}, patience,
      predecessors_us_.empty() ? nullptr : &earlier);
  if (!written) return tl::unexpected(written.error());
  latest_ = *written ? *lease : LeaseId::none;
  etcd_->revoke(*written ? last.lease : *lease, patience);
  return {};
}

// Our time, and our predecessor's. Of those before that, only the ones that would pass for later.
std::string Tenure::note_of_claim() const {
  std::vector times{claimed_at_us_, predecessors_us_.empty() ? 0 : predecessors_us_.front()};
  for (const std::uint64_t time : predecessors_us_) {
    if (time >= claimed_at_us_ && time != times[1]) times.push_back(time);
  }
  return fmt::to_string(fmt::join(times, " "));
}

// If one of us is known to have followed the other, a clock that says otherwise is wrong.
std::optional<std::uint64_t> Tenure::time_of_claim(std::string_view note) const {
  const std::vector<std::uint64_t> times = times_in(note);
  if (times.empty()) return std::nullopt;
  const std::uint64_t its_us = times.front();
  if (revision_ == Revision::never) return its_us;
  if (std::ranges::count(predecessors_us_, its_us) > 0) return std::min(its_us, claimed_at_us_ - 1);
  const bool has_followed_us = std::count(times.begin() + 1, times.end(), claimed_at_us_) > 0;
  return has_followed_us ? std::max(its_us, claimed_at_us_ + 1) : its_us;
}

Status Tenure::note_relayed_lanes(const Patience& patience) {
  Address relayed;
  for (const LaneAddress& lane : node_->address().lanes) {
    if (!listens_at(*node_, lane.socket)) relayed.lanes.push_back({lane.socket});
  }
  if (relayed.lanes.empty()) return {};
  const std::string key = relayed_key(key_, lease_);
  keep_lease(patience);
  return etcd_->get(key, patience)
      .and_then([&](const std::optional<Entry>& last) {
        const Revision revision = last ? last->revision : Revision::never;
        keep_lease(patience);
        return etcd_->put_if_unchanged({key, relayed.to_string(), lease_, revision}, patience);
      })
      .map([](bool /*written*/) {});
}

// False if etcd does not say, since the witnesses will then do.
bool Tenure::has_replaced(const Entry& holder, const Address& address, const Patience& patience) {
  if (!shares_a_socket(*node_, address, {})) return false;
  const auto noted = etcd_->get(relayed_key(key_, holder.lease), patience);
  if (!noted || !noted->has_value()) return noted.has_value();
  const auto relayed = Address::parse((*noted)->value);
  return relayed && shares_a_socket(*node_, address, *relayed);
}

// The machines' clocks outlast etcd's data, so they tell a predecessor that has come back, living
// or dead, from a successor. They may be wrong, so they count only once etcd has lost our own
// entry. Nor do they once we have seen a later holder: it may be a predecessor that found the name
// vacant, and has kept its old time.
Status Tenure::confirm_replaceable(const Entry& holder, const std::vector<Entry>& notes,
                                   const Patience& patience) {
  const std::string note = entry_among(notes, claimed_key(key_, holder.lease)).value;
  const auto its_us = time_of_claim(note);
  latest_rival_us_ = std::max(latest_rival_us_, its_us.value_or(0));
  if (revision_ == Revision::never) {
    predecessor_ = holder.lease;
    return confirm_dead(holder, patience);
  }
  // An earlier release notes no time, but we may have met its lease before ours.
  const bool was_met = holder.lease == predecessor_ && predecessor_ != LeaseId::none;
  const bool came_earlier = !ousted_ && (its_us ? *its_us < claimed_at_us_ : was_met);
  const auto may_oust = came_earlier ? has_been_forgotten(holder, patience) : Result<bool>(false);
  if (!may_oust) {
    rival_ = LeaseId::none;
    return tl::unexpected(may_oust.error());
  }
  if (*may_oust) return {};
  return confirm_outdated(holder, its_us, patience);
}

// Whether our entry is missing from the history that leads to the holder's. Etcd may not say, as
// when that history has been compacted. Then our trace tells, for as long as that lasts.
Result<bool> Tenure::has_been_forgotten(const Entry& holder, const Patience& patience) {
  if (holder.revision <= revision_) return true;
  const auto then = etcd_->get_as_of(key_, revision_, patience);
  if (then) return std::ranges::count(granted_, then->value_or(Entry{}).lease) == 0;
  // Etcd's clock may run a little faster than ours.
  const auto trace_must_last = [&] {
    return values::boot_time() + trace_length_ / 100 < trace_.lasts_until;
  };
  if (!trace_must_last()) return has_lost_our_claim(patience);
  return age_of(trace_.lease, patience).map([&](const LeaseAge& age) {
    return age.left < 0s && trace_must_last();
  });
}

// Only a backup brings back, as the latest, a claim that we have followed.
Result<bool> Tenure::has_lost_our_claim(const Patience& patience) {
  return etcd_->get(latest_key(key_), patience).map([&](const std::optional<Entry>& latest) {
    const auto times = times_in(latest.value_or(Entry{}).value);
    return !times.empty() && std::ranges::count(predecessors_us_, times.front()) > 0;
  });
}

// It takes two witnesses. A holder that is only cut off from us still renews its
// lease, and one that is only cut off from etcd still answers.
Status Tenure::confirm_dead(const Entry& holder, const Patience& patience) {
  const auto address = Address::parse(holder.value);
  if (!address) return held_by(holder, "which is no node; use another prefix");
  if (has_replaced(holder, *address, patience)) return {};
  if (Status silent = confirm_silent(holder, *address, patience); !silent) return silent;
  if (holder.lease == LeaseId::none) return held_by(holder, "with no lease; delete the key");
  return confirm_unrenewed(holder, patience);
}

// For a node that has had the name. Etcd may have been put back from a copy, which has our own
// entry without its lease, or one from before ours. But after a loss of its data, a living
// successor's looks as old, so that one takes the same witnesses, without the wait. And if etcd
// ran empty before it was put back, a dead predecessor's looks later than ours.
Status Tenure::confirm_outdated(const Entry& holder, std::optional<std::uint64_t> its_us,
                                const Patience& patience) {
  const auto address = Address::parse(holder.value);
  if (!address) return held_by(holder, "which is no node; use another prefix");
  if (holder.lease == LeaseId::none) {
    if (has_replaced(holder, *address, patience) || (!ousted_ && *address == address_())) return {};
    return held_by(holder, "with no lease; delete the key");
  }
  const bool is_later = holder.revision > revision_;
  const std::string_view who = is_later ? "which took it while this node was out of touch"
                                        : "since etcd lost its newer data";
  if (is_later) note_later_holder(holder.lease);
  if (holder.lease == successor_) return held_by(holder, who);
  // Two machines may spell all their addresses alike, and each seem to have replaced the other.
  if (!is_later && has_replaced(holder, *address, patience)) return {};
  // In an emptied etcd, a successor's revision is lower. Only its time shows at once what it is.
  const bool may_be_later = is_later || its_us.value_or(0) > claimed_at_us_;
  if (may_be_later) note_later_holder(holder.lease);
  const auto asked_at = values::boot_time();
  const auto age = age_of(holder.lease, patience);
  if (!age) return tl::unexpected(age.error());
  // One that was written by hand has nobody to write it again.
  if (its_us) longest_lease_ = std::max(longest_lease_, age->granted);
  // Each start of etcd, and each election, makes every lease look fresh.
  if (rival_ != holder.lease || rival_term_ != age->term) {
    rival_since_ = values::boot_time();
    rival_ends_by_ = std::chrono::nanoseconds::max();
  }
  rival_ = holder.lease;
  rival_term_ = age->term;
  if (!is_unrenewed(*age)) {
    // They also lengthen it, by any amount, so only an end that has moved shows a renewal.
    if (age->left > age->granted) return held_by(holder, who);
    rival_ends_by_ = std::min(rival_ends_by_, values::boot_time() + age->left + 1s);
    const bool has_renewed = asked_at + age->left > rival_ends_by_;
    // If so it lives, whatever its revision.
    if (has_renewed && asked_at - rival_since_ > kRenewalsToMiss * interval_of(age->granted) + 2s) {
      successor_ = holder.lease;
      longest_lease_ = std::max(longest_lease_, age->granted);
      note_later_holder(holder.lease);
    }
    return held_by(holder, who);
  }
  Status silent = confirm_silent(holder, *address, patience);
  // That this one is dead says nothing of another, whose entry a backup may have replaced.
  if (silent && may_be_later && holder.lease == sole_ouster_ && successor_ == LeaseId::none)
    ousted_ = false;
  return silent;
}

void Tenure::note_later_holder(LeaseId lease) {
  const bool is_first = !std::exchange(ousted_, true);
  sole_ouster_ = is_first || lease == sole_ouster_ ? lease : LeaseId::none;
}

Status Tenure::confirm_silent(const Entry& holder, const Address& address,
                              const Patience& patience) {
  const auto answer = answers(node_, address, claim_of(holder), patience);
  if (answer) {
    // Through what it advertises, a node that has had the name may reach itself.
    const bool by_us = *answer == address_() && node_->claimed.has(lanes::digest_of(key_));
    return by_us ? Status() : held_by(holder, "which is alive");
  }
  const Errc code = answer.error().code();
  if (code == Errc::peer_failed || code == Errc::peer_restarted) return {};
  return tl::unexpected(answer.error());
}

// Etcd tells what is left of a lease in whole seconds, so each verdict has a second's margin.
bool Tenure::is_unrenewed(const LeaseAge& age) {
  return age.left < 0s || age.granted - age.left > kRenewalsToMiss * interval_of(age.granted) + 1s;
}

// A leader answers from its own memory, and one that has hung may not know that it is deposed. So
// that a lease is unrenewed is believed only if a quorum shows the same term before and after.
Result<LeaseAge> Tenure::age_of(LeaseId lease, const Patience& patience) {
  std::uint64_t term_before = 0;
  for (int race = 0; race < kMaxRaces; ++race) {
    auto age = etcd_->age(lease, patience);
    if (!age || !is_unrenewed(*age)) return age;
    const auto term = etcd_->term(key_, patience);
    if (!term) return tl::unexpected(term.error());
    if (std::exchange(term_before, *term) == *term && age->term == *term) return age;
  }
  return fail(Errc::system, "cannot use etcd: its leader keeps changing");
}

// Watches the lease until it has missed two renewals, or had two. An election looks like one, and
// a member may tell of that before it tells of the new term.
Status Tenure::confirm_unrenewed(const Entry& holder, const Patience& patience) {
  auto expires_by = Clock::time_point::max();
  std::uint64_t term = 0;
  for (int renewals = 0; renewals < 2; patience.sleep(kLeasePoll)) {
    const auto asked = Clock::now();
    const auto age = age_of(holder.lease, patience);
    if (!age) return tl::unexpected(age.error());
    if (is_unrenewed(*age)) return {};
    // Between leaders a lease is said to last for ever.
    if (std::exchange(term, age->term) != age->term || age->left > 2 * age->granted) {
      renewals = 0;
      expires_by = Clock::time_point::max();
      continue;
    }
    // With nothing left it reads as zero until etcd gets round to deleting it.
    if (age->left > 0s && asked + age->left > expires_by) {
      ++renewals;
      expires_by = Clock::time_point::max();
    }
    expires_by = std::min(expires_by, Clock::now() + age->left + 1s);
  }
  return held_by(holder, "which does not answer this node, but renews its lease");
}

tl::unexpected<Error> Tenure::held_by(const Entry& holder, std::string_view who) const {
  const std::string first_lane = holder.value.substr(0, holder.value.find(','));
  return fail(Errc::access_denied,
              fmt::format("{} in etcd is held by {}, {}", key_, values::quote(first_lane), who));
}

}  // namespace stile::registry
