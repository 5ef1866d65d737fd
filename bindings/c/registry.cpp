#include "stile/registry.hpp"

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

struct stile_registry {
  Registry registry;
};

struct stile_claim {
  NameClaim claim;
};

namespace {

Result<RegistryConfig> convert(const stile_registry_config& config) {
  RegistryConfig converted;
  for (size_t at = 0; at < config.endpoint_count; ++at) {
    if (config.endpoints == nullptr || config.endpoints[at] == nullptr) {
      return fail(Errc::invalid_argument, "an endpoint of etcd is NULL");
    }
    converted.endpoints.emplace_back(config.endpoints[at]);
  }
  if (config.prefix != nullptr) converted.prefix = config.prefix;
  if (config.lease_s != 0) converted.lease = std::chrono::seconds(config.lease_s);
  if (config.timeout_ms != 0) converted.timeout = std::chrono::milliseconds(config.timeout_ms);
  if (config.ca_file != nullptr) converted.ca_file = config.ca_file;
  if (config.cert_file != nullptr) converted.cert_file = config.cert_file;
  if (config.key_file != nullptr) converted.key_file = config.key_file;
  return converted;
}

}  // namespace

stile_status stile_registry_open(const stile_registry_config* config, stile_registry** registry) {
  return guard({config, cleared(registry)},
               [&] { return hand_out(convert(*config).and_then(Registry::open), registry); });
}

void stile_registry_free(stile_registry* registry) {
  delete registry;
}

stile_status stile_registry_find(const stile_registry* registry, const char* name,
                                 int64_t timeout_ns, char** address) {
  return guard({registry, name, cleared(address)}, [&] {
    const auto found = registry->registry.wait_for(name, timeout(timeout_ns));
    return hand_out_text(found.map(&Address::to_string), address);
  });
}

stile_status stile_registry_connect(const stile_registry* registry, stile_node* node,
                                    const char* name, int64_t timeout_ns, const stile_queue* queue,
                                    stile_endpoint** endpoint) {
  return guard({registry, node, name, cleared(endpoint)}, [&] {
    const CompletionQueue& completions = (queue != nullptr ? *queue : node->queue).queue;
    return registry->registry.connect(node->node, name, timeout(timeout_ns), completions)
        .map([&](Endpoint connected) {
          *endpoint = new stile_endpoint{connected.peer().to_string(), std::move(connected)};
        });
  });
}

stile_status stile_registry_list(const stile_registry* registry, stile_listing** listing) {
  return guard({registry, cleared(listing)}, [&] {
    return registry->registry.list().map([&](const std::map<std::string, Address>& addresses) {
      Publications texts;
      for (const auto& [name, address] : addresses) texts.emplace(name, address.to_string());
      *listing = new_listing(std::move(texts));
    });
  });
}

stile_status stile_registry_claim(const stile_registry* registry, stile_node* node,
                                  const char* name, stile_claim_changed changed, void* context,
                                  stile_claim** claim) {
  return guard({registry, node, name, cleared(claim)}, [&] {
    const auto tell = [changed, context](const Status& status) {
      if (changed == nullptr) return;
      const Error error = status ? Error(Errc::ok) : status.error();
      changed(context, static_cast<stile_status>(error.code()),
              std::string(error.message()).c_str());
    };
    return hand_out(registry->registry.claim(node->node, name, tell), claim);
  });
}

stile_status stile_claim_status(const stile_claim* claim) {
  return guard({claim}, [&] { return claim->claim.status(); });
}

stile_status stile_claim_release(stile_claim* claim) {
  return guard({claim}, [&] {
    claim->claim.release();
    return Status();
  });
}

void stile_claim_free(stile_claim* claim) {
  delete claim;
}
