#include "stile/registry.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "node/node_core.hpp"
#include "os/boot_time.hpp"
#include "os/file.hpp"
#include "os/uncancellable.hpp"
#include "registry/keeper.hpp"
#include "values/text.hpp"

namespace stile {
namespace {

using namespace std::chrono_literals;
using registry::Deadline;
using registry::Entry;
using registry::Holding;
using std::chrono::nanoseconds;

/// Etcd grants no less, as it is usually set up.
constexpr std::chrono::seconds kShortestLease{2};
constexpr std::chrono::hours kLongestLease{24};

Status check_word(std::string_view what, std::string_view word) {
  constexpr std::size_t kMaxBytes = 255;
  if (!word.empty() && word.size() <= kMaxBytes &&
      std::ranges::all_of(word, [](char c) { return c > ' ' && c <= '~'; })) {
    return {};
  }
  return fail(Errc::invalid_argument,
              fmt::format("bad {} {}: expected 1 to {} printable ASCII characters, with no space",
                          what, values::quote(word), kMaxBytes));
}

/// Polls, ever more slowly. A watch would answer sooner, but would have to be resumed
/// across every failover, compaction and loss of data, and nobody waits for long.
///
/// The last try may begin as the time runs out, so there is a grace for it: as long as a dead peer
/// takes, or as one request to etcd may. An unsure holder is waited for in that grace too.
template <typename Try>
auto keep_trying(const registry::Etcd& etcd, const std::stop_token& stop, nanoseconds timeout,
                 Try attempt) {
  const os::Uncancellable uncancellable;
  using Clock = Deadline::Clock;
  constexpr nanoseconds kAsGoodAsForever = std::chrono::years(50);
  const auto until = Clock::now() + std::clamp(timeout, 0ns, kAsGoodAsForever);
  const auto grace = std::clamp<std::chrono::milliseconds>(etcd.timeout(), 2s, kLongestLease);
  const Deadline deadline{stop, until + grace};
  for (nanoseconds pause = 10ms;; pause = std::min<nanoseconds>(2 * pause, 500ms)) {
    auto outcome = attempt(deadline);
    if (outcome) return outcome;
    const Errc code = outcome.error().code();
    const auto last_try_at = code == Errc::try_again ? until + grace * 3 / 4 : until;
    const nanoseconds left = last_try_at - Clock::now();
    if (left <= 0ns) return outcome;
    if (code == Errc::invalid_argument || code == Errc::cancelled || code == Errc::closed) {
      return outcome;
    }
    deadline.sleep(std::min(pause, left));
  }
}

}  // namespace

Result<Registry> Registry::open(const RegistryConfig& config) {
  const os::Uncancellable uncancellable;
  if (config.lease < kShortestLease || config.lease > kLongestLease) {
    return fail(Errc::invalid_argument, "a lease must last from two seconds to a day");
  }
  os::plug_standard_descriptors();
  return check_word("prefix", config.prefix)
      .and_then([&] { return registry::Gateway::validate(config); })
      .map([&] { return Registry(std::make_shared<registry::Etcd>(config), config); });
}

Registry::Registry(std::shared_ptr<registry::Etcd> etcd, const RegistryConfig& config)
    : etcd_(std::move(etcd)), prefix_(config.prefix), lease_(config.lease) {}

Registry Registry::stopped_by(std::stop_token stop) const {
  Registry copy = *this;
  copy.stop_ = std::move(stop);
  return copy;
}

Result<std::string> Registry::key_of(std::string_view name) const {
  return check_word("name", name).map([&] { return prefix_ + std::string(name); });
}

Result<NameClaim> Registry::claim(Node& node, std::string_view name,
                                  NameClaim::OnChange on_change) const {
  return claim_with(node, name, 0ms, std::move(on_change));
}

Result<NameClaim> Registry::claim_with(Node& node, std::string_view name,
                                       std::chrono::milliseconds transfer_lease,
                                       NameClaim::OnChange on_change) const {
  const os::Uncancellable uncancellable;
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  registry::Tenure tenure(etcd_, {prefix_, std::string(name), lease_, transfer_lease});
  if (auto begun = tenure.begin(node, {stop_}); !begun) return tl::unexpected(begun.error());
  try {
    return NameClaim(std::make_unique<registry::Keeper>(std::move(tenure), std::move(on_change)));
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
  }
}

Result<Address> Registry::find(std::string_view name) const {
  return key_of(name)
      .and_then([&](const std::string& key) { return Holding::find(*etcd_, key, {stop_}); })
      .and_then(&Holding::address);
}

Result<Address> Registry::wait_for(std::string_view name, nanoseconds timeout) const {
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  return keep_trying(*etcd_, stop_, timeout, [&](const Deadline& deadline) {
    return Holding::find(*etcd_, *key, deadline).and_then(&Holding::address);
  });
}

Result<Endpoint> Registry::connect(Node& node, std::string_view name, nanoseconds timeout) const {
  return connect(node, name, timeout, node.completions());
}

Result<Endpoint> Registry::connect(Node& node, std::string_view name, nanoseconds timeout,
                                   const CompletionQueue& completions) const {
  if (node.core_.inherited()) return Birth::refusal();
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  return keep_trying(*etcd_, stop_, timeout, [&](const Deadline& deadline) -> Result<Endpoint> {
    const auto asked_at = os::boot_time();
    const auto holding = Holding::find(*etcd_, *key, deadline);
    const auto address = holding.and_then(&Holding::address);
    if (!address) return tl::unexpected(address.error());
    const auto but = [&](const Error& why) {
      return tl::unexpected(
          why.with_message(fmt::format("{} is registered, but {}", name, why.message())));
    };
    // One with no lease was written by hand, perhaps for a node that knows nothing of it.
    if (!holding->is_claimed() && holding->entry.lease != registry::LeaseId::none) {
      return but({Errc::peer_failed, "no node has claimed it; use find"});
    }
    const auto reading = registry::ask_holder(node, *holding, deadline);
    if (!reading) return but(reading.error());
    if (const auto& standing = *reading; standing && !standing->is_sure()) {
      return but({Errc::try_again,
                  "its node has been out of touch with etcd, and is not yet sure that it still has "
                  "the name"});
    }
    const Status latest = registry::admit_holder(*etcd_, node, *holding, asked_at, deadline);
    if (!latest) return but(latest.error());
    return holding->connect(node, completions);
  });
}

Result<std::map<std::string, Address>> Registry::list() const {
  const auto entries = etcd_->get_all(prefix_, {stop_});
  if (!entries) return tl::unexpected(entries.error());
  std::map<std::string, Address> nodes;
  for (const Entry& entry : *entries) {
    // What others keep under the same prefix is no node, and no reason to fail.
    const auto address = Address::parse(entry.value);
    if (!address || !entry.key.starts_with(prefix_)) continue;
    const std::string name = entry.key.substr(prefix_.size());
    if (check_word("name", name)) nodes.emplace(name, *address);
  }
  return nodes;
}

}  // namespace stile
