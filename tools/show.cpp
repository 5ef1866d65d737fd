#include "show.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "etcd_settings.hpp"
#include "stile/node.hpp"

namespace stile::tools {
namespace {

using Json = nlohmann::ordered_json;

/// A peer chose these bytes, so none of them reaches the terminal as it is.
std::string escaped(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', true, Json::error_handler_t::replace);
}

Json describe_offer(const Address& peer, const Publications& published) {
  Json offer = {
      {"address", peer.to_string()}, {"regions", Json::object()}, {"texts", Json::object()}};
  for (const auto& [name, value] : published) {
    if (const auto region = RegionHandle::parse(value)) {
      offer["regions"][name] = {{"size_bytes", region->size_bytes},
                                {"rights", value.substr(value.rfind(':') + 1)},
                                {"handle", value}};
    } else {
      offer["texts"][name] = value;
    }
  }
  return offer;
}

void print_offer(const Json& offer) {
  fmt::print("node {}\n", offer.value("address", ""));
  for (const auto& [name, region] : offer["regions"].items()) {
    fmt::print("  region {}: {} bytes, rights {}, handle {}\n", escaped(name),
               region["size_bytes"].dump(), region.value("rights", ""), region.value("handle", ""));
  }
  for (const auto& [name, text] : offer["texts"].items()) {
    fmt::print("  text {}: {}\n", escaped(name), escaped(text));
  }
}

Status show_peer(std::string_view host_port, const ShowFlags& flags) {
  Config config{.lanes = {{.listen = "127.0.0.1:0"}}};
  if (flags.key_file) {
    const auto key = ClusterKey::load(*flags.key_file);
    if (!key) return tl::unexpected(key.error());
    config.key = *key;
  }
  auto node = Node::start(config);
  if (!node) return tl::unexpected(node.error());
  const auto peer = node->resolve(host_port);
  if (!peer) return tl::unexpected(peer.error());
  const auto published = node->published(*peer);
  if (!published) return tl::unexpected(published.error());

  const Json offer = describe_offer(*peer, *published);
  if (flags.json) {
    fmt::print("{}\n", escaped(offer, 2));
  } else {
    print_offer(offer);
  }
  return {};
}

Status show_names(const Registry& registry, bool as_json) {
  const auto nodes = registry.list();
  if (!nodes) return tl::unexpected(nodes.error());
  Json listing = Json::object();
  for (const auto& [name, address] : *nodes) {
    listing[name] = address.to_string();
    if (!as_json) fmt::print("{} {}\n", name, address.to_string());
  }
  if (as_json) fmt::print("{}\n", listing.dump(2));
  return {};
}

}  // namespace

Status run_show(const ShowFlags& flags) {
  if (flags.etcd.empty()) {
    if (flags.peer.empty()) return fail(Errc::invalid_argument, "give a HOST:PORT, or --etcd");
    return show_peer(flags.peer, flags);
  }
  RegistryConfig config;
  for (const auto& [key, value] : flags.etcd) {
    if (auto applied = apply_etcd_setting(key, value, {}, config); !applied) return applied;
  }
  const auto registry = Registry::open(config);
  if (!registry) return tl::unexpected(registry.error());
  if (flags.peer.empty()) return show_names(*registry, flags.json);
  return registry->find(flags.peer).and_then([&](const Address& peer) {
    return show_peer(peer.to_string(), flags);
  });
}

}  // namespace stile::tools
