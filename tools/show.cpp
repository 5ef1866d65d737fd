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
      const std::string bare = RegionHandle{.rights = region->rights}.to_string();
      offer["regions"][name] = {{"size_bytes", region->size_bytes},
                                {"rights", bare.substr(bare.rfind(':') + 1)},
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

Result<Node> start_node(const ShowFlags& flags) {
  Config config{.lanes = {{.listen = "127.0.0.1:0"}}};
  if (flags.key_file) {
    const auto key = ClusterKey::load(*flags.key_file);
    if (!key) return tl::unexpected(key.error());
    config.key = *key;
  }
  return Node::start(config);
}

void show_offer(const Address& peer, const Publications& published, const ShowFlags& flags) {
  const Json offer = describe_offer(peer, published);
  if (flags.json) {
    fmt::print("{}\n", escaped(offer, 2));
  } else {
    print_offer(offer);
  }
}

Status show_peer(Node& node, const ShowFlags& flags) {
  const auto peer = node.resolve(flags.peer);
  if (!peer) return tl::unexpected(peer.error());
  return node.published(*peer).map(
      [&](const Publications& published) { show_offer(*peer, published, flags); });
}

Status show_named(Node& node, const Registry& registry, const ShowFlags& flags) {
  auto endpoint = registry.connect(node, flags.peer);
  if (!endpoint) return tl::unexpected(endpoint.error());
  const auto published = node.published(endpoint->peer());
  if (!published) return tl::unexpected(published.error());
  // That was asked of an address. The endpoint tells whether the named node is still there.
  if (auto issued = endpoint->ping(Tag{}); !issued) return issued;
  std::ignore = node.completions().wait(std::chrono::nanoseconds::max());
  if (const auto error = endpoint->error()) return tl::unexpected(*error);
  show_offer(endpoint->peer(), *published, flags);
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
    return start_node(flags).and_then([&](Node node) { return show_peer(node, flags); });
  }
  RegistryConfig config;
  for (const auto& [key, value] : flags.etcd) {
    if (auto applied = apply_etcd_setting(key, value, {}, config); !applied) return applied;
  }
  const auto registry = Registry::open(config);
  if (!registry) return tl::unexpected(registry.error());
  if (flags.peer.empty()) return show_names(*registry, flags.json);
  return start_node(flags).and_then([&](Node node) { return show_named(node, *registry, flags); });
}

}  // namespace stile::tools
