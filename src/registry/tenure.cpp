#include "registry/tenure.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <thread>

#include "node/node_core.hpp"
#include "os/boot_time.hpp"
#include "os/thread.hpp"
#include "registry/takeover.hpp"
#include "values/text.hpp"

namespace stile::registry {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxRaces = 8;
/// Whoever takes a name revokes its holder's lease, so a sure holder need not read its entry at
/// each renewal. It does so this often, for changes by hand and revocations that have failed.
constexpr int kRenewalsPerLook = 5;
/// An answer that takes longer has probably queued behind other claimants' requests.
constexpr auto kPromptAnswer = 200ms;
constexpr int kMostDeferrals = 3;
/// A claim makes about so many requests, so a crowd needs that many times what its first ones took.
constexpr int kRequestsPerClaim = 10;
constexpr auto kLongestDeferral = 15s;
/// In seconds. Nanoseconds reach no further.
constexpr std::uint64_t kLatestDate = std::uint64_t{1} << 33U;

std::int64_t random_id() {
  std::uint64_t bits = 0;
  randombytes_buf(&bits, sizeof bits);
  return static_cast<std::int64_t>((bits >> 1U) | 1U);
}

/// Each holder with that transfer lease has a key that goes on from here with its name.
std::string transfer_lease_key(const Tenure::Terms& terms) {
  return fmt::format("{} lease {} ", terms.prefix, terms.transfer_lease.count());
}

Entry new_edition(const std::string& prefix) {
  return {edition_key(prefix), std::to_string(random_id())};
}

Entry highest_generation(const std::string& prefix, const Claim& claim) {
  return {generation_key(prefix), fmt::format("{:020}", claim.generation)};
}

tl::unexpected<Error> lost_races(const std::string& key) {
  return fail(Errc::access_denied, fmt::format("other nodes keep changing {} in etcd", key));
}

}  // namespace

Tenure::Tenure(std::shared_ptr<Etcd> etcd, Terms terms, std::function<Address()> address)
    : etcd_(std::move(etcd)),
      terms_(std::move(terms)),
      key_(terms_.prefix + terms_.name),
      address_(std::move(address)) {}

Status Tenure::begin(Node& node, const Deadline& deadline) {
  if (node.core_.inherited()) return Birth::refusal();
  node_ = node.core_->context;
  // The claim may outlive the node, which may also be moved.
  if (!address_) address_ = [context = node_] { return context->address(); };
  standing_ = std::make_unique<Standing>(node_->regions, kRenewalsToMiss * interval(),
                                         terms_.transfer_lease);
  id_ = standing_->key();
  claim_ = {.incarnation = node.incarnation(),
            .standing = id_,
            .length = terms_.lease,
            .transfer_lease = terms_.transfer_lease};

  Status taken = take(node, deadline);
  holds_ = taken.has_value();
  if (taken) return taken;
  end();
  if (taken.error().code() == Errc::system) answer_until_etcd_does(*node.core_);
  // It may have lost the race to write, and never have had the name.
  if (std::exchange(answers_to_it_, false)) node_->claimed.remove(lanes::digest_of(key_));
  return taken;
}

// Only a look tells whether a refused write took effect, since its answer may be a repeat's.
Status Tenure::take(Node& node, const Deadline& deadline) {
  for (int race = 0; race < kMaxRaces; ++race) {
    const auto holding = race == 0 ? look_in_turn(deadline) : look(deadline);
    if (!holding) return tl::unexpected(holding.error());
    node_->claimed.set_pending(lanes::kNoName);
    // After the write too, so that of two who come at once, at least one sees the other.
    if (Status equal = check_transfer_lease(deadline); !equal) return equal;
    if (is_current(*holding)) {
      standing_->note_renewal(looked_at_);
      return {};
    }
    // That of a race that we have lost would not outlast the wait.
    etcd_->revoke(std::exchange(claim_.lease, LeaseId::none), deadline);
    const auto last = confirm_free(*etcd_, node, *holding, terms_.lease, deadline);
    if (!last) return tl::unexpected(last.error());
    if (holding->claim && terms_.transfer_lease != 0ms) {
      // The length has been lowered, and the last holder's senders may be cut off along with it.
      deadline.sleep(holding->claim->transfer_lease - terms_.transfer_lease);
    }
    if (terms_.transfer_lease != 0ms) {
      const auto wait =
          std::chrono::ceil<std::chrono::seconds>(terms_.transfer_lease + terms_.lease);
      const auto uptime = Uptime::begin(*etcd_, 2 * wait, deadline);
      if (!uptime) return tl::unexpected(uptime.error());
      first_uptime_ = *uptime;
    }
    if (Status chosen = choose_generation(*holding, deadline); !chosen) return chosen;
    predecessors_ = Predecessors::parse(holding->predecessors, date_s());
    if (holding->claim && holding->claim->incarnation != claim_.incarnation)
      predecessors_.add(*holding->claim, date_s(), *last == LastHolder::silent);
    // First, so that whoever finds the entry is answered.
    if (!answers_to_it_) node_->claimed.add(lanes::digest_of(key_));
    answers_to_it_ = true;
    const auto began_at = os::boot_time();
    standing_->begin(began_at);
    const auto written = write_over(*holding, deadline);
    // A forgotten holder cannot write either, so no claimant's wait for it may count this time.
    if (!written && Etcd::is_full(written.error())) etcd_->revoke(Etcd::kReachLease, deadline);
    if (!written) return tl::unexpected(written.error());
    // It must stay sure until its first renewal.
    const bool was_quick = os::boot_time() - began_at < interval() / 2;
    if (*written && was_quick && terms_.transfer_lease == 0ms) return {};
  }
  return lost_races(key_);
}

Status Tenure::check_transfer_lease(const Deadline& deadline) {
  if (terms_.transfer_lease == 0ms) return {};
  const std::string all = terms_.prefix + " lease ";
  const std::string ours = transfer_lease_key(terms_);
  const std::array others{KeyRange{all, ours},
                          KeyRange{KeyRange::under(ours).end, KeyRange::under(all).end}};
  const auto found = etcd_->get_ranges(others, deadline);
  if (!found) return tl::unexpected(found.error());
  for (const std::vector<Entry>& entries : *found) {
    if (entries.empty()) continue;
    const std::string_view rest = std::string_view(entries.front().key).substr(all.size());
    const std::size_t space = rest.find(' ');
    return fail(Errc::invalid_argument,
                fmt::format("this node's name lease is {} ms, and that of {} is {} ms; every node "
                            "under {} in etcd must have the same",
                            terms_.transfer_lease.count(), values::quote(rest.substr(space + 1)),
                            values::parse_digits<std::uint64_t>(rest.substr(0, space)).value_or(0),
                            terms_.prefix));
  }
  return {};
}

Status Tenure::choose_generation(const Holding& holding, const Deadline& deadline) {
  return etcd_->get_dated(generation_key(terms_.prefix), deadline).map([&](const Dated& highest) {
    claim_.generation =
        std::max({highest.date_s * kGenerationsPerSecond,
                  values::parse_digits<std::uint64_t>(highest.value).value_or(0) + 1,
                  holding.latest().value_or(Claim{}).generation + 1});
    epoch_ = os::boot_time() - std::chrono::seconds(highest.date_s % kLatestDate);
  });
}

std::uint64_t Tenure::date_s() const {
  return static_cast<std::uint64_t>((os::boot_time() - epoch_) / 1s);
}

std::chrono::milliseconds Tenure::pace() const {
  if (replaced_.until_s <= date_s()) return interval();
  return std::min(interval(), renewal_interval(replaced_.length));
}

Status Tenure::confirm(const Deadline& deadline) const {
  const auto holding = Holding::read(*etcd_, key_, deadline);
  if (!holding) return tl::unexpected(holding.error());
  const std::optional<Claim>& latest = holding->latest();
  if (holding->is_claimed() && latest && latest->standing == id_) return {};
  return fail(Errc::system, fmt::format("etcd has lost this node's claim to {}", key_));
}

// So that those who knew its predecessor need not wait for etcd. Once that is back it may give the
// name to another, and the program may never claim again. So a thread watches for its return.
void Tenure::answer_until_etcd_does(node::NodeCore& agent) {
  const auto watch = [etcd = etcd_, key = key_, interval = interval(),
                      &claimed = node_->claimed](const std::stop_token& stop) {
    const Deadline deadline{stop};
    for (deadline.sleep(interval); !stop.stop_requested(); deadline.sleep(interval)) {
      try {
        if (etcd->get(key, deadline)) return claimed.set_pending(lanes::kNoName);
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it tries again.
      }
    }
  };
  const std::lock_guard lock(agent.etcd_watcher_mutex);
  agent.etcd_watcher = {};
  node_->claimed.set_pending(lanes::kNoName);
  try {
    agent.etcd_watcher = os::start_thread<std::jthread>(watch);
  } catch (const std::system_error&) {
    return;
  }
  node_->claimed.set_pending(lanes::digest_of(key_));
}

Status Tenure::renew(Deadline deadline) {
  if (!ousted_) return ousted_;
  // A member that hangs must not make us unsure, which an answer does that is a whole renewal late.
  // All share this time, so a minority of them is passed within three quarters of one.
  deadline.failover = interval() * 3 / 2;
  // Nor must members that stay silent keep us from one that has been restored.
  deadline.repeat = pace();
  const auto asked_at = os::boot_time();
  if (claim_.lease != LeaseId::none) {
    const auto renewed = etcd_->renew(claim_.lease, deadline);
    if (!renewed || !*renewed) look_due_at_ = {};
    if (!renewed) return tl::unexpected(renewed.error());
    standing_->note_answer(asked_at);
    if (!*renewed) claim_.lease = LeaseId::none;
    if (os::boot_time() - std::exchange(renewed_at_, asked_at) >= time_to_look_dead(terms_.lease)) {
      rebuttal_.make_due();
    }
  }
  const bool has_moved = address_().to_string() != claim_.address;
  if (asked_at >= look_due_at_ || has_moved || rebuttal_.is_due() || !standing_->is_sure()) {
    look_due_at_ = {};
    if (Status held = check_entry(deadline); !held) return held;
    // The successor to a leased name allows for our staying sure for only so long.
    const int renewals = terms_.transfer_lease != 0ms ? kRenewalsToMiss : kRenewalsPerLook;
    look_due_at_ = asked_at + renewals * interval();
  }
  standing_->note_renewal(std::max(asked_at, looked_at_));
  if (asked_at >= record_due_at_) std::ignore = keep_record_lease(deadline);
  rebuttal_.wait(asked_at + pace() - os::boot_time(), deadline.stop);
  return {};
}

Status Tenure::check_entry(const Deadline& deadline) {
  for (int race = 0; race < kMaxRaces; ++race) {
    const auto last_looked_at = looked_at_;
    const auto holding = look(deadline);
    if (!holding) return tl::unexpected(holding.error());
    ousted_ = check_not_replaced(*holding, os::boot_time() - last_looked_at);
    if (!ousted_) {
      withdraw(deadline);
      return ousted_;
    }
    if (is_current(*holding)) {
      rebuttal_.pursue(etcd_, *holding, deadline);
      return {};
    }
    // Otherwise only the node's address has changed.
    const bool has_lapsed = !holding->is_claimed_by(claim_) || claim_.lease == LeaseId::none;
    const auto note_any_lapse = [&] {
      if (!holding->claim || holding->claim->standing != id_) return standing_->note_forgotten();
      if (has_lapsed) standing_->note_lapse();
    };
    note_any_lapse();
    // The name is ours, whether or not etcd takes the new address.
    if (!has_lapsed && holding->entry.lease == claim_.lease) standing_->note_renewal(renewed_at_);
    const Entry& entry = holding->entry;
    if (!holding->is_vacant() && !holding->is_claimed() && entry.value != claim_.address) {
      return held_by(key_, entry.value, "which no node wrote there; delete the key");
    }
    const auto written = write_over(*holding, deadline);
    // A successor's time to return counts only while etcd takes writes.
    note_any_lapse();
    if (written) continue;
    if (has_lapsed && Etcd::is_full(written.error())) hold_without_writing(*holding, deadline);
    return tl::unexpected(written.error());
  }
  return lost_races(key_);
}

// A later claim shows for the life of its record. After an absence that may have outlasted one,
// only our own record shows that there has been none.
Status Tenure::check_not_replaced(const Holding& holding, std::chrono::nanoseconds absence) const {
  if (holding.has_ended(claim_)) {
    return held_by(key_, holding.latest().value_or(Claim{}).address,
                   "which took it while this node was out of touch; this claim has ended");
  }
  if (absence < terms_.longest_absence || (holding.claim && holding.claim->standing == id_))
    return {};
  return fail(Errc::access_denied,
              fmt::format("this node has been out of touch with etcd for so long that another may "
                          "have had {} meanwhile; this claim has ended",
                          key_));
}

// Others take our silence for our absence: an earlier claim's node grows sure, and a claimant's
// wait runs out. A full etcd still revokes leases, and grants none, so that stops both counts until
// we can write too.
void Tenure::hold_without_writing(const Holding& holding, const Deadline& deadline) {
  if (holding.claim && holding.claim->standing != id_ &&
      holding.entry.lease == holding.claim->lease) {
    etcd_->revoke(holding.entry.lease, deadline);
  }
  etcd_->revoke(Etcd::kReachLease, deadline);
}

Result<Holding> Tenure::look(const Deadline& deadline) {
  const auto asked_at = os::boot_time();
  auto holding = Holding::read(*etcd_, key_, deadline);
  if (holding) standing_->note_answer(looked_at_ = asked_at);
  return holding;
}

// If thousands went straight on, each request would queue until it timed out, holders' renewals
// too, and no claim would ever finish. This comes before any verdict on the holder, which would go
// stale meanwhile.
Result<Holding> Tenure::look_in_turn(const Deadline& deadline) {
  for (int deferrals = 0;; ++deferrals) {
    // Whoever leases names is told within one timeout that etcd is silent, however large it is.
    auto holding =
        look(terms_.transfer_lease != 0ms ? etcd_->within_timeout(deadline.stop) : deadline);
    const auto queued_for = etcd_->last_latency() - kPromptAnswer;
    if (!holding || queued_for <= 0ms || deferrals == kMostDeferrals) return holding;
    const auto most =
        std::min<std::chrono::nanoseconds>(kRequestsPerClaim * queued_for, kLongestDeferral);
    deadline.sleep(randombytes_uniform(static_cast<std::uint32_t>(most / 1ms)) * 1ms);
  }
}

bool Tenure::is_current(const Holding& holding) const {
  return holding.is_claimed_by(claim_) && claim_.lease != LeaseId::none &&
         holding.entry.lease == claim_.lease && holding.entry.value == address_().to_string();
}

// False, with nothing written, if the name's keys have changed meanwhile.
Result<bool> Tenure::write_over(const Holding& holding, const Deadline& deadline) {
  if (Status kept = keep_record_lease(deadline); !kept) return tl::unexpected(kept.error());
  if (claim_.lease == LeaseId::none) {
    renewed_at_ = os::boot_time();
    const auto lease = etcd_->grant(terms_.lease, deadline);
    if (!lease) return tl::unexpected(lease.error());
    claim_.lease = *lease;
  }
  claim_.address = address_().to_string();

  Change change{.unchanged = {holding.entry, holding.record, holding.release},
                .puts = {{key_, claim_.address, claim_.lease},
                         {holding.record.key, claim_.to_string(), record_lease_},
                         new_edition(terms_.prefix)},
                .raises = {highest_generation(terms_.prefix, claim_)}};
  const std::uint64_t now_s = date_s();
  replaced_.add(holding.replaced, now_s);
  if (holding.claim && holding.claim->standing != id_) {
    replaced_.add({holding.claim->length, now_s + kRecordLife / 1s}, now_s);
  }
  if (replaced_.until_s > now_s) {
    change.puts.push_back({replaced_key(key_), replaced_.to_string(), record_lease_});
  }
  if (std::string list = predecessors_.to_string(); !list.empty()) {
    change.puts.push_back({predecessors_key(key_), std::move(list), record_lease_});
  }
  if (terms_.transfer_lease != 0ms) {
    change.puts.push_back({transfer_lease_key(terms_) + terms_.name, "", claim_.lease});
  }
  const auto written = etcd_->apply(change, deadline);
  if (!written) return tl::unexpected(written.error());
  if (!*written) return false;
  rebuttal_.note_write();
  if (holding.record.lease == record_lease_) return true;
  if (holding.entry.lease != claim_.lease) etcd_->revoke(holding.entry.lease, deadline);
  etcd_->revoke(holding.record.lease, deadline);
  return true;
}

Status Tenure::keep_record_lease(const Deadline& deadline) {
  const auto asked_at = os::boot_time();
  const bool is_new = record_lease_ == LeaseId::none;
  if (is_new) record_lease_ = LeaseId{random_id()};
  const auto exists = is_new ? Result<bool>(false) : etcd_->renew(record_lease_, deadline);
  if (!exists) return tl::unexpected(exists.error());
  if (!*exists) {
    const auto granted = etcd_->grant(kRecordLife + terms_.lease, deadline, record_lease_);
    if (!granted) return tl::unexpected(granted.error());
  }
  record_due_at_ = asked_at + terms_.record_renewal;
  return {};
}

void Tenure::end() {
  withdraw({.until = Deadline::Clock::now() + etcd_->timeout()});
}

// Peers that know the node are still served. But no entry leads to it, not even a backup's.
void Tenure::withdraw(const Deadline& deadline) {
  standing_->end();
  etcd_->revoke(std::exchange(claim_.lease, LeaseId::none), deadline);
  const bool has_held = std::exchange(holds_, false);
  const bool is_left =
      record_lease_ != LeaseId::none && ousted_ && leave_record(has_held, deadline);
  const LeaseId lease = std::exchange(record_lease_, LeaseId::none);
  if (!is_left) etcd_->revoke(lease, deadline);
  rebuttal_.abandon();
}

// An earlier claim's node may be asleep, even one that etcd had forgotten when we came. Gives
// whether etcd may now have our record, under either key.
bool Tenure::leave_record(bool has_held, const Deadline& deadline) {
  for (int race = 0; race < kMaxRaces; ++race) {
    const auto holding = Holding::read(*etcd_, key_, deadline);
    if (!holding) return true;
    if (holding->has_ended(claim_)) return false;
    if (holding->released && holding->released->standing == id_) return true;
    const bool is_there = holding->claim && holding->claim->standing == id_;
    // A claim that has failed counts if it was written: it has replaced the record of all before.
    if (!has_held && !is_there) return false;
    if (!keep_record_lease(deadline)) return is_there;
    Change change{.unchanged = {holding->record, holding->release},
                  .puts = {{holding->release.key, claim_.to_string(), record_lease_}},
                  .raises = {highest_generation(terms_.prefix, claim_)}};
    if (is_there) {
      change.deletes.push_back(holding->record.key);
    } else {
      change.puts.push_back(new_edition(terms_.prefix));
    }
    const auto written = etcd_->apply(change, deadline);
    if (!written) return true;
    if (!*written) continue;
    etcd_->revoke(holding->release.lease, deadline);
    break;
  }
  return true;
}

}  // namespace stile::registry
