#include "stile/registry.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "node/agent.hpp"
#include "registry/keeper.hpp"
#include "values/file.hpp"
#include "values/text.hpp"

namespace stile {
namespace {

using namespace std::chrono_literals;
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
template <typename Try>
Result<Address> keep_trying(nanoseconds timeout, Try attempt) {
  const auto start = std::chrono::steady_clock::now();
  for (nanoseconds pause = 10ms;; pause = std::min<nanoseconds>(2 * pause, 500ms)) {
    Result<Address> address = attempt();
    const nanoseconds waited = std::chrono::steady_clock::now() - start;
    if (address || address.error().code() == Errc::invalid_argument || waited >= timeout) {
      return address;
    }
    std::this_thread::sleep_for(std::min(pause, timeout - waited));
  }
}

}  // namespace

Result<Registry> Registry::open(const RegistryConfig& config) {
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

Result<std::string> Registry::key_of(std::string_view name) const {
  return check_word("name", name).map([&] { return prefix_ + std::string(name); });
}

Result<NameClaim> Registry::claim(Node& node, std::string_view name,
                                  NameClaim::OnChange on_change) const {
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  // The claim may outlive the node, which may also be moved.
  const auto address = [context = node.agent_->context] { return context->address(); };
  registry::Tenure tenure(etcd_, *key, address, lease_);
  if (auto begun = tenure.begin(node); !begun) return tl::unexpected(begun.error());
  try {
    return NameClaim(std::make_unique<registry::Keeper>(std::move(tenure), std::move(on_change)));
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
  }
}

Result<Address> Registry::find(std::string_view name) const {
  const auto key = key_of(name);
  if (!key) return tl::unexpected(key.error());
  const auto entry = etcd_->get(*key);
  if (!entry) return tl::unexpected(entry.error());
  if (!entry->has_value()) {
    return fail(Errc::not_found, fmt::format("no node is registered in etcd as {}", *key));
  }
  return Address::parse((*entry)->value).map_error([&](const Error& error) {
    return Error(error.code(), fmt::format("{} in etcd: {}", *key, error.message()));
  });
}

Result<Address> Registry::wait_for(std::string_view name, nanoseconds timeout) const {
  return keep_trying(timeout, [&] { return find(name); });
}

Result<Endpoint> Registry::connect(Node& node, std::string_view name, nanoseconds timeout) const {
  return connect(node, name, timeout, node.completions());
}

Result<Endpoint> Registry::connect(Node& node, std::string_view name, nanoseconds timeout,
                                   const CompletionQueue& completions) const {
  const auto answering = [&](const Address& address) -> Result<Address> {
    const Status answer = registry::answers(node, address);
    if (answer) return address;
    return fail(answer.error().code(),
                fmt::format("{} is registered, but {}", name, answer.error().message()));
  };
  return keep_trying(timeout, [&] { return find(name).and_then(answering); })
      .map([&](const Address& address) { return node.connect(address, completions); });
}

Result<std::map<std::string, Address>> Registry::list() const {
  const auto entries = etcd_->get_all(prefix_);
  if (!entries) return tl::unexpected(entries.error());
  std::map<std::string, Address> nodes;
  for (const registry::Entry& entry : *entries) {
    // What others keep under the same prefix is no node, and no reason to fail.
    const auto address = Address::parse(entry.value);
    if (!address || !entry.key.starts_with(prefix_)) continue;
    const std::string name = entry.key.substr(prefix_.size());
    if (check_word("name", name)) nodes.emplace(name, *address);
  }
  return nodes;
}

}  // namespace stile
