#include "stile/registry.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "node/agent.hpp"
#include "registry/keeper.hpp"
#include "values/file.hpp"
#include "values/text.hpp"
#include "values/uncancellable.hpp"

namespace stile {
namespace {

using namespace std::chrono_literals;
using registry::Entry;
using registry::Patience;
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
/// takes, or as one request to etcd may.
template <typename Try>
auto keep_trying(const registry::Etcd& etcd, const std::stop_token& stop, nanoseconds timeout,
                 Try attempt) {
  const values::Uncancellable uncancellable;
  using Clock = Patience::Clock;
  constexpr nanoseconds kAsGoodAsForever = std::chrono::years(50);
  const auto deadline = Clock::now() + std::clamp(timeout, 0ns, kAsGoodAsForever);
  const auto grace = std::clamp<std::chrono::milliseconds>(etcd.timeout(), 2s, kLongestLease);
  const Patience patience{stop, deadline + grace};
  for (nanoseconds pause = 10ms;; pause = std::min<nanoseconds>(2 * pause, 500ms)) {
    auto outcome = attempt(patience);
    const nanoseconds left = deadline - Clock::now();
    if (outcome || left <= 0ns) return outcome;
    const Errc code = outcome.error().code();
    if (code == Errc::invalid_argument || code == Errc::cancelled || code == Errc::closed) {
      return outcome;
    }
    patience.sleep(std::min(pause, left));
  }
}

/// With the `process` that wrote it, which is left unknown for an earlier release's.
Result<Entry> entry_at(registry::Etcd& etcd, const std::string& key, const Patience& patience,
                       protocol::Incarnation* process = nullptr) {
  const auto entries = etcd.get_with_notes(key, patience);
  if (!entries) return tl::unexpected(entries.error());
  const auto entry = std::ranges::find(*entries, key, &Entry::key);
  if (entry == entries->end())
    return fail(Errc::not_found, fmt::format("no node is registered in etcd as {}", key));
  const auto note = std::ranges::find(*entries, registry::process_key(key), &Entry::key);
  if (process != nullptr && note != entries->end() && note->lease == entry->lease &&
      entry->lease != registry::LeaseId::none) {
    *process = protocol::Incarnation{values::parse_digits<std::uint64_t>(note->value).value_or(0)};
  }
  return *entry;
}

Result<Address> address_in(const Entry& entry) {
  return Address::parse(entry.value).map_error([&](const Error& error) {
    return Error(error.code(), fmt::format("{} in etcd: {}", entry.key, error.message()));
  });
}

}  // namespace

Result<Registry> Registry::open(const RegistryConfig& config) {
  const values::Uncancellable uncancellable;
  if (config.lease < kShortestLease || config.lease > kLongestLease) {
    return fail(Errc::invalid_argument, "a lease must last from two seconds to a day");
  }
  values::plug_standard_descriptors();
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
  const values::Uncancellable uncancellable;
  if (node.agent_.inherited()) return Birth::refusal();
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  // The claim may outlive the node, which may also be moved.
  const auto address = [context = node.agent_->context] { return context->address(); };
  registry::Tenure tenure(etcd_, *key, address, lease_);
  if (auto begun = tenure.begin(node, {stop_}); !begun) return tl::unexpected(begun.error());
  try {
    return NameClaim(std::make_unique<registry::Keeper>(std::move(tenure), std::move(on_change)));
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
  }
}

Result<Address> Registry::find(std::string_view name) const {
  return key_of(name)
      .and_then([&](const std::string& key) { return entry_at(*etcd_, key, {stop_}); })
      .and_then(address_in);
}

Result<Address> Registry::wait_for(std::string_view name, nanoseconds timeout) const {
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  return keep_trying(*etcd_, stop_, timeout, [&](const Patience& patience) {
    return entry_at(*etcd_, *key, patience).and_then(address_in);
  });
}

Result<Endpoint> Registry::connect(Node& node, std::string_view name, nanoseconds timeout) const {
  return connect(node, name, timeout, node.completions());
}

Result<Endpoint> Registry::connect(Node& node, std::string_view name, nanoseconds timeout,
                                   const CompletionQueue& completions) const {
  if (node.agent_.inherited()) return Birth::refusal();
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  return keep_trying(*etcd_, stop_, timeout, [&](const Patience& patience) -> Result<Endpoint> {
    protocol::Incarnation process{};
    const auto entry = entry_at(*etcd_, *key, patience, &process);
    const auto address = entry.and_then(address_in);
    if (!address) return tl::unexpected(address.error());
    const std::string_view claim = registry::claim_of(*entry);
    const auto answer = registry::answers(node.agent_->context, *address, claim, patience, process);
    if (answer) return node.connect_to_claimant(*address, completions, claim, raw(process));
    return fail(answer.error().code(),
                fmt::format("{} is registered, but {}", name, answer.error().message()));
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
