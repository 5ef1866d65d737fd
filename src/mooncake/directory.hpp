// Who has a name: Mooncake's metadata server, or with P2PHANDSHAKE the network itself.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "mooncake/tuning.hpp"
#include "stile/leased_names.hpp"
#include "stile/node.hpp"

namespace stile::mooncake {

/// Any thread may call find() and the const calls. One at a time makes the other calls.
class Directory {
 public:
  struct Traits {
    bool has_server = false;  ///< Otherwise a name is a host and a port.
    bool is_remote = false;   ///< The server is on another machine.
    bool has_leases = false;  ///< Transfers fail once the server has been away for long.
    /// For a holder that can be unsure: no successor is ready so soon after a look that missed it.
    Duration look_lasts{};
  };

  struct Entry {
    Address address;
    std::uint64_t claimant = 0;  ///< The process that has claimed the name, if that is known.
    /// Where the holder tells whether it still has the name. It is asked before each transfer.
    std::optional<RegionKey> standing{};
    std::optional<std::uint32_t> tag{};  ///< See names.hpp.
    /// While it lasts, only the node that has the name answers lookups at its address.
    std::optional<Endpoint> pin{};
  };

  /// "P2PHANDSHAKE", "etcd://HOST:PORT" or "http://HOST:PORT/metadata". It talks to nobody.
  [[nodiscard]] static Result<std::unique_ptr<Directory>> open(std::string_view metadata_server,
                                                               const Tuning& tuning);

  explicit Directory(Traits its_traits) : traits(its_traits) {}
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;
  virtual ~Directory() = default;

  /// `node` must last until release().
  [[nodiscard]] virtual Status claim(Node& /*node*/, const std::string& /*name*/,
                                     const std::stop_token& /*stop*/) {
    return {};
  }
  /// Returns when no transfer to an earlier holder of the claimed name can begin any more.
  [[nodiscard]] virtual Status outlast_predecessor(const std::stop_token& /*stop*/) { return {}; }
  virtual void release() {}

  /// Gives `system` if the server does not answer.
  [[nodiscard]] virtual Result<Entry> find(Node& node, const std::string& name,
                                           const std::stop_token& stop) = 0;
  /// As LeasedNames::may_begin(), for an entry that has a standing.
  [[nodiscard]] virtual bool may_begin(std::string_view /*name*/, RegionKey /*standing*/,
                                       Duration /*asked_at*/,
                                       LeasedNames::Answer /*answer*/) const {
    return true;
  }

  /// Whether may_begin() is false only because the holder has yet to hear from the server.
  [[nodiscard]] virtual bool is_unsure(LeasedNames::Answer /*answer*/) const { return false; }

  const Traits traits;
};

}  // namespace stile::mooncake
