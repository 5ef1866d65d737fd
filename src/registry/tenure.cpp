#include "registry/tenure.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "values/text.hpp"

namespace stile::registry {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kMaxRaces = 8;
constexpr auto kLeasePoll = 100ms;

bool share_a_port(const Address& ours, const Address& theirs) {
  return std::ranges::any_of(ours.lanes, [&](const LaneAddress& lane) {
    return std::ranges::count(theirs.lanes, lane.socket, &LaneAddress::socket) > 0;
  });
}

}  // namespace

Status answers(Node& asker, const Address& address) {
  const auto found = asker.resolve(address.to_string());
  if (!found) return tl::unexpected(found.error());
  // It may have gained a lane since it last wrote its address.
  const auto is_there = [&](const LaneAddress& lane) {
    return std::ranges::count(found->lanes, lane.socket, &LaneAddress::socket) > 0;
  };
  if (std::ranges::all_of(address.lanes, is_there)) return {};
  return fail(Errc::peer_restarted, fmt::format("a port of {} now belongs to {}",
                                                address.to_string(), found->to_string()));
}

Tenure::Tenure(std::shared_ptr<Etcd> etcd, std::string key, std::function<Address()> address,
               std::chrono::seconds length)
    : etcd_(std::move(etcd)), key_(std::move(key)), address_(std::move(address)), length_(length) {}

Status Tenure::begin(Node& node) {
  return establish(&node);
}

Status Tenure::renew() {
  if (lease_ != LeaseId::none) {
    const auto renewed = etcd_->renew(lease_);
    if (!renewed) return tl::unexpected(renewed.error());
    if (!*renewed) lease_ = LeaseId::none;
  }
  // Whoever ousts us revokes our lease. Only a key changed by hand needs looking for.
  const bool current = held_ == address_().to_string();
  if (lease_ != LeaseId::none && current && ++renewals_ % kRenewalsPerLease != 0) return {};
  return establish(nullptr);
}

void Tenure::end() {
  etcd_->revoke(std::exchange(lease_, LeaseId::none));
}

// Without a judge, any other holder is taken to be alive.
Status Tenure::establish(Node* judge) {
  const std::string value = address_().to_string();
  offered_.insert(value);
  for (int race = 0; race < kMaxRaces; ++race) {
    const auto found = etcd_->get(key_);
    if (!found) return tl::unexpected(found.error());
    const Entry holder = found->value_or(Entry{});
    if (offered_.contains(holder.value) && judge == nullptr) {
      lease_ = holder.lease;  // Perhaps from a write of ours whose answer was lost.
      held_ = holder.value;
      if (held_ == value) return {};
      // The node's address has changed. The next look tells whether this was written.
      const auto written = etcd_->put_if_unchanged({key_, value, lease_, holder.revision});
      if (!written) return tl::unexpected(written.error());
      continue;
    }
    lease_ = LeaseId::none;
    if (found->has_value()) {
      if (judge == nullptr)
        return held_by(holder, "which took it while this node was out of touch");
      if (auto dead = confirm_dead(*judge, holder); !dead) return dead;
    }

    const auto lease = etcd_->grant(length_);
    if (!lease) return tl::unexpected(lease.error());
    const auto written = etcd_->put_if_unchanged({key_, value, *lease, holder.revision});
    if (!written) return tl::unexpected(written.error());
    if (!*written) continue;
    lease_ = *lease;
    held_ = value;
    etcd_->revoke(holder.lease);
    return {};
  }
  return fail(Errc::access_denied, fmt::format("other nodes keep changing {} in etcd", key_));
}

// It takes two witnesses. A holder that is only cut off from us still renews its
// lease, and one that is only cut off from etcd still answers.
Status Tenure::confirm_dead(Node& judge, const Entry& holder) {
  const auto address = Address::parse(holder.value);
  if (!address) return held_by(holder, "which is no node; use another prefix");
  if (share_a_port(address_(), *address)) return {};
  if (answers(judge, *address)) return held_by(holder, "which is alive");
  if (holder.lease == LeaseId::none) return held_by(holder, "with no lease; delete the key");
  return confirm_unrenewed(holder);
}

// Watches the lease until it has missed two renewals, or had one. Etcd tells what is
// left of it in whole seconds, so each verdict has a second's margin.
Status Tenure::confirm_unrenewed(const Entry& holder) {
  for (auto expires_by = Clock::time_point::max();; std::this_thread::sleep_for(kLeasePoll)) {
    const auto asked = Clock::now();
    const auto age = etcd_->age(holder.lease);
    if (!age) return tl::unexpected(age.error());
    if (age->left < 0s || age->granted - age->left > 2 * interval_of(age->granted) + 1s) return {};
    // With nothing left it reads as zero until etcd gets round to deleting it.
    if (age->left > 0s && asked + age->left > expires_by) {
      return held_by(holder, "which does not answer this node, but renews its lease");
    }
    expires_by = std::min(expires_by, Clock::now() + age->left + 1s);
  }
}

tl::unexpected<Error> Tenure::held_by(const Entry& holder, std::string_view who) const {
  const std::string first_lane = holder.value.substr(0, holder.value.find(','));
  return fail(Errc::access_denied,
              fmt::format("{} in etcd is held by {}, {}", key_, values::quote(first_lane), who));
}

}  // namespace stile::registry
