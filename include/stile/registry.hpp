// Nodes by name, kept in etcd. docs/discovery.md has the whole story.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"
#include "stile/completion.hpp"
#include "stile/endpoint.hpp"
#include "stile/error.hpp"

namespace stile {

class Node;

namespace registry {
class Etcd;
class Keeper;
}  // namespace registry

struct RegistryConfig {
  /// The members of one etcd cluster, each "host:port", "http://host:port" or
  /// "https://host:port". A request goes to the next when one fails.
  std::vector<std::string> endpoints;
  /// A name's key is this and then the name. Its value is the address, as text.
  std::string prefix = "/stile/";
  /// How long a name outlives a node that dies or loses etcd. It is renewed ten times as often.
  std::chrono::seconds lease{10};
  /// For one request to one endpoint.
  std::chrono::milliseconds timeout{2000};

  // PEM files. With any of them, "host:port" means https.
  std::filesystem::path ca_file{};    ///< Empty: the system's authorities.
  std::filesystem::path cert_file{};  ///< Ours, if etcd asks for one.
  std::filesystem::path key_file{};   ///< Its private key.
};

/// A node's hold on a name. A thread of its own renews the lease, and registers
/// the name again whenever it is found vacant. It does not survive fork().
class NameClaim {
 public:
  /// Told, on that thread, whenever status() changes from one code to another.
  /// It must not throw, nor release or destroy the claim.
  using OnChange = std::function<void(const Status& status)>;

  explicit NameClaim(std::unique_ptr<registry::Keeper> keeper);
  NameClaim(NameClaim&&) noexcept;
  NameClaim& operator=(NameClaim&&) noexcept;
  ~NameClaim();

  /// How the last renewal went: `system` while etcd is away, `access_denied` while
  /// another node has the name, `closed` after release(). It never waits.
  [[nodiscard]] Status status() const;

  /// Withdraws the name, or leaves it to expire if etcd does not answer in time.
  /// The destructor does the same.
  void release();

 private:
  std::unique_ptr<registry::Keeper> keeper_;
};

/// Every call but open() waits for etcd, and gives `system` if no endpoint answers.
/// Nodes and endpoints know nothing of it, so no operation ever waits for etcd.
/// Any thread may use it. Copies share connections, and claims may outlive it.
class Registry {
 public:
  /// Checks the configuration, and talks to nobody.
  [[nodiscard]] static Result<Registry> open(const RegistryConfig& config);

  /// Registers the node's address under `name`: printable ASCII with no spaces.
  ///
  /// If the name is held, it is taken at once from a node whose port this one now
  /// has, and within a third of the lease or so from one that neither answers on
  /// its lanes nor renews its lease. Any other holder keeps it: `access_denied`.
  [[nodiscard]] Result<NameClaim> claim(Node& node, std::string_view name,
                                        NameClaim::OnChange on_change = {}) const;

  /// The address registered now, or `not_found`. Its node may just have died.
  [[nodiscard]] Result<Address> find(std::string_view name) const;

  /// Tries find() until it succeeds, even while etcd is away. If the time runs
  /// out, the error is that of the last try.
  [[nodiscard]] Result<Address> wait_for(std::string_view name,
                                         std::chrono::nanoseconds timeout) const;

  /// Waits until the name is registered and its node answers, then connects. This
  /// is how to find a peer again after it has restarted on other ports. A try that
  /// has begun is finished, so a dead peer can overrun `timeout` by two seconds.
  [[nodiscard]] Result<Endpoint> connect(Node& node, std::string_view name,
                                         std::chrono::nanoseconds timeout = {}) const;
  [[nodiscard]] Result<Endpoint> connect(Node& node, std::string_view name,
                                         std::chrono::nanoseconds timeout,
                                         const CompletionQueue& completions) const;

  /// Every name under the prefix, as they were at one moment.
  [[nodiscard]] Result<std::map<std::string, Address>> list() const;

 private:
  Registry(std::shared_ptr<registry::Etcd> etcd, const RegistryConfig& config);
  [[nodiscard]] Result<std::string> key_of(std::string_view name) const;

  std::shared_ptr<registry::Etcd> etcd_;
  std::string prefix_;
  std::chrono::seconds lease_;
};

}  // namespace stile
