#include "mooncake/directory.hpp"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <algorithm>
#include <cstdlib>

#include "mooncake/http_directory.hpp"
#include "mooncake/names.hpp"
#include "os/file.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;
using std::chrono::seconds;

constexpr std::string_view kNoServer = "P2PHANDSHAKE";
constexpr std::string_view kEtcdScheme = "etcd://";
constexpr std::string_view kAfterScheme = "://";
constexpr std::uint16_t kEtcdPort = 2379;
constexpr seconds kShortestLease = 3s;
constexpr seconds kLongestLease = LeasedNames::kLongest;
/// An engine's entry in etcd lasts as long as its name lease, and at least so long.
constexpr seconds kEntryLease = 10s;
constexpr std::size_t kMostSettingsBytes = 1 << 20;
constexpr auto kNowhere = std::string_view::npos;

class Sockets final : public Directory {
 public:
  Sockets() : Directory({}) {}

  Result<Entry> find(Node& node, const std::string& name,
                     const std::stop_token& /*stop*/) override {
    const Untagged parts = untagged(name);
    return locate(node, parts.name).map([&](Address address) {
      return Entry{.address = std::move(address), .tag = parts.tag};
    });
  }
};

/// Only a node that has claimed the name is asked. Another may have come by its ports: by all if it
/// has died, or by the first while it lives.
class Etcd final : public Directory {
 public:
  Etcd(Registry registry, seconds lease, bool is_remote)
      : Directory({.has_server = true, .is_remote = is_remote, .has_leases = true}),
        registry_(std::move(registry)),
        lease_(lease) {}

  Status claim(Node& node, const std::string& name, const std::stop_token& stop) override {
    return LeasedNames::claim(registry_.stopped_by(stop), node, name, lease_)
        .map([&](LeasedNames names) { names_.emplace(std::move(names)); });
  }

  Status outlast_predecessor(const std::stop_token& stop) override {
    return names_ ? names_->outlast_predecessor(stop) : unclaimed();
  }

  void release() override {
    if (names_) names_->release();
  }

  Result<Entry> find(Node& node, const std::string& name, const std::stop_token& stop) override {
    if (!names_) return unclaimed();
    return names_->connect(node, name, node.completions(), stop).map([](LeasedNames::Holder it) {
      const Address address = it.endpoint.peer();
      return Entry{address, address.incarnation, it.standing, {}, std::move(it.endpoint)};
    });
  }

  [[nodiscard]] bool may_begin(std::string_view name, RegionKey standing, Duration asked_at,
                               LeasedNames::Answer answer) const override {
    return names_ && names_->may_begin(name, standing, asked_at, answer);
  }

 private:
  static tl::unexpected<Error> unclaimed() {
    return fail(Errc::closed, "the engine has no name in etcd");
  }

  Registry registry_;
  seconds lease_;
  std::optional<LeasedNames> names_;
};

Result<seconds> lease_in(const toml::table& settings, std::string_view file, seconds otherwise) {
  for (const auto& [key, value] : settings) {
    if (key == "name_lease_s") continue;
    return fail(Errc::invalid_argument,
                fmt::format("{}: [mooncake] has only name_lease_s, not {}", file, key.str()));
  }
  if (settings.empty()) return otherwise;
  const seconds lease(settings["name_lease_s"].value_exact<std::int64_t>().value_or(0));
  if (lease >= kShortestLease && lease <= kLongestLease) return lease;
  return fail(Errc::invalid_argument,
              fmt::format("{}: name_lease_s must be a whole number from {} to {}", file,
                          kShortestLease.count(), kLongestLease.count()));
}

Result<seconds> name_lease(seconds otherwise) {
  const char* const file = std::getenv("STILE_CONFIG");  // NOLINT(concurrency-mt-unsafe)
  if (file == nullptr || *file == '\0') return otherwise;
  // The first says what is wrong with a file that cannot be parsed.
  const Result<std::string> text = Config::load(file).and_then(
      [&](const Config& /*sound*/) { return os::read_small_file(file, kMostSettingsBytes); });
  if (!text) return tl::unexpected(text.error());
  try {
    const toml::table all = toml::parse(*text);
    const toml::table* const settings = all["mooncake"].as_table();
    return settings != nullptr ? lease_in(*settings, file, otherwise) : otherwise;
  } catch (const toml::parse_error& error) {  // It has just changed.
    return fail(Errc::invalid_argument, fmt::format("{}: {}", file, error.description()));
  }
}

std::string_view trimmed(std::string_view text, std::string_view these) {
  text.remove_prefix(std::min(text.find_first_not_of(these), text.size()));
  return text.substr(0, text.find_last_not_of(these) + 1);
}

/// The part of each key that keeps clusters apart in one server. As in Mooncake, it ends in a slash
/// unless it is empty.
std::string cluster_folder() {
  const char* const id = std::getenv("MC_METADATA_CLUSTER_ID");  // NOLINT(concurrency-mt-unsafe)
  std::string folder = id != nullptr ? id : "";
  if (!folder.empty() && !folder.ends_with('/')) folder += '/';
  return folder;
}

Result<std::unique_ptr<Directory>> open_etcd(std::string_view members, const Tuning& tuning) {
  const Result<seconds> lease = name_lease(tuning.name_lease);
  if (!lease) return tl::unexpected(lease.error());
  RegistryConfig config{.lease = std::max(*lease, kEntryLease)};
  // With no ending of its own, one cluster's prefix could begin another's.
  if (const std::string cluster = cluster_folder(); !cluster.empty())
    config.prefix += cluster + "rpc_meta/";
  bool is_remote = false;
  while (!members.empty()) {
    const std::size_t end = std::min(members.find_first_of(",;"), members.size());
    std::string_view member = trimmed(members.substr(0, end), " \t\r\n");
    members.remove_prefix(std::min(end + 1, members.size()));
    if (member.starts_with(kEtcdScheme)) member.remove_prefix(kEtcdScheme.size());
    if (member.empty()) continue;
    const std::size_t mark = member.rfind(kAfterScheme);
    const std::string_view scheme = member.substr(0, mark == kNowhere ? 0 : mark + 3);
    const HostPort socket = split(trimmed(member.substr(scheme.size()), "/"), /*needs_port=*/true);
    is_remote |= !socket.means_loopback();
    config.endpoints.push_back(std::string(scheme) +
                               socket.with_port(socket.port != 0 ? socket.port : kEtcdPort));
  }
  Result<Registry> registry = Registry::open(config);
  if (!registry) return tl::unexpected(registry.error());
  return std::make_unique<Etcd>(std::move(*registry), *lease, is_remote);
}

}  // namespace

Result<std::unique_ptr<Directory>> Directory::open(std::string_view metadata_server,
                                                   const Tuning& tuning) {
  if (metadata_server == kNoServer) return std::make_unique<Sockets>();
  if (metadata_server.starts_with("http://") || metadata_server.starts_with("https://"))
    return open_http_directory(metadata_server, cluster_folder(), tuning.http_look_every);
  if (metadata_server.starts_with(kEtcdScheme) || metadata_server.find(kAfterScheme) == kNowhere)
    return open_etcd(metadata_server, tuning);
  return fail(Errc::invalid_argument,
              fmt::format("the metadata server must be {}, etcd://HOST:PORT or "
                          "http://HOST:PORT/metadata, not {}",
                          kNoServer, metadata_server));
}

}  // namespace stile::mooncake
