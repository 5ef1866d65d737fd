#include <algorithm>

#include "boundary.hpp"
#include "objects.hpp"

using namespace stile;
using namespace stile::c;

static_assert(sizeof(stile_cluster_key) == sizeof(ClusterKey));
static_assert(same(STILE_ZERO_COPY_AUTOMATIC, ZeroCopy::automatic) &&
              same(STILE_ZERO_COPY_NEVER, ZeroCopy::never) &&
              same(STILE_ZERO_COPY_ALWAYS, ZeroCopy::always));

namespace {

Status copy_out(const Result<ClusterKey>& key, stile_cluster_key* out) {
  if (!key) return tl::unexpected(key.error());
  std::copy(key->bytes.begin(), key->bytes.end(), out->bytes);
  return {};
}

template <typename T>
stile_status set(stile_config* config, T Config::*setting, T value,
                 const char* function = __builtin_FUNCTION()) {
  const auto store = [&] {
    config->config.*setting = value;
    return Status();
  };
  return guard({config}, store, function);
}

stile_status set_of_lane(stile_config* config, size_t lane, std::string LaneConfig::*setting,
                         const char* value, const char* function = __builtin_FUNCTION()) {
  const auto store = [&]() -> Status {
    if (lane >= config->config.lanes.size())
      return fail(Errc::invalid_argument, "there is no such lane");
    config->config.lanes[lane].*setting = value != nullptr ? value : "";
    return {};
  };
  return guard({config}, store, function);
}

}  // namespace

stile_status stile_cluster_key_generate(stile_cluster_key* key) {
  return guard({key}, [&] { return copy_out(ClusterKey::generate(), key); });
}

stile_status stile_cluster_key_load(const char* file, stile_cluster_key* key) {
  return guard({file, key}, [&] { return copy_out(ClusterKey::load(file), key); });
}

stile_status stile_cluster_key_save(const stile_cluster_key* key, const char* file) {
  return guard({key, file}, [&] { return ClusterKey{std::to_array(key->bytes)}.save(file); });
}

stile_status stile_config_new(stile_config** config) {
  return guard({cleared(config)}, [&] { return hand_out(Result<Config>(), config); });
}

stile_status stile_config_on_host(const char* host_port, stile_config** config) {
  return guard({host_port, cleared(config)},
               [&] { return hand_out(Config::on_host(host_port), config); });
}

stile_status stile_config_parse(const char* toml, const char* directory, stile_config** config) {
  return guard({toml, cleared(config)}, [&] {
    return hand_out(Config::parse(toml, directory != nullptr ? directory : ""), config);
  });
}

stile_status stile_config_load(const char* file, stile_config** config) {
  return guard({file, cleared(config)}, [&] { return hand_out(Config::load(file), config); });
}

void stile_config_free(stile_config* config) {
  delete config;
}

stile_status stile_config_set_lanes(stile_config* config, const stile_lane_config* lanes,
                                    size_t count) {
  return guard({config, lanes}, [&]() -> Status {
    std::vector<LaneConfig> converted;
    for (const auto& [listen, advertise, fallback] : std::span(lanes, count)) {
      if (listen == nullptr) return fail(Errc::invalid_argument, "a lane's `listen` is NULL");
      converted.push_back({listen, advertise != nullptr ? advertise : "", fallback});
    }
    config->config.lanes = std::move(converted);
    return {};
  });
}

stile_status stile_config_set_lane_cores(stile_config* config, size_t lane, const char* cores) {
  return set_of_lane(config, lane, &LaneConfig::cores, cores);
}

stile_status stile_config_set_lane_rdma(stile_config* config, size_t lane, const char* device) {
  return set_of_lane(config, lane, &LaneConfig::rdma, device);
}

stile_status stile_config_set_max_queue_pairs(stile_config* config, size_t queue_pairs) {
  return set(config, &Config::max_queue_pairs, queue_pairs);
}

stile_status stile_config_set_key(stile_config* config, const stile_cluster_key* key) {
  return guard({config}, [&] {
    config->config.key_file.clear();
    config->config.key.reset();
    if (key != nullptr) config->config.key = ClusterKey{std::to_array(key->bytes)};
    return Status();
  });
}

stile_status stile_config_set_key_file(stile_config* config, const char* file) {
  return guard({config, file}, [&] {
    config->config.key_file = file;
    config->config.key.reset();
    return Status();
  });
}

stile_status stile_node_set_keys(stile_node* node, const stile_cluster_key* keys, size_t count) {
  return guard({node, keys}, [&] {
    std::vector<ClusterKey> converted;
    for (const stile_cluster_key& key : std::span(keys, count))
      converted.push_back({std::to_array(key.bytes)});
    return node->node.set_keys(converted);
  });
}

stile_status stile_config_set_insecure(stile_config* config, bool insecure) {
  return set(config, &Config::insecure, insecure);
}

stile_status stile_config_set_encrypt(stile_config* config, bool encrypt) {
  return set(config, &Config::encrypt, encrypt);
}

stile_status stile_config_set_ports(stile_config* config, const char* ports) {
  return guard({config, ports}, [&] {
    config->config.ports = ports;
    return Status();
  });
}

stile_status stile_config_set_cards(stile_config* config, const char* cards) {
  return guard({config, cards}, [&] {
    config->config.cards = cards;
    return Status();
  });
}

stile_status stile_config_set_io_threads(stile_config* config, unsigned threads) {
  return set(config, &Config::io_threads, threads);
}

stile_status stile_config_set_busy_poll(stile_config* config, int64_t duration_us) {
  return set(config, &Config::busy_poll, std::chrono::microseconds(duration_us));
}

stile_status stile_config_set_streams(stile_config* config, unsigned streams) {
  return set(config, &Config::streams, streams);
}

stile_status stile_config_set_dscp(stile_config* config, unsigned urgent, unsigned normal,
                                   unsigned bulk) {
  return set(config, &Config::dscp, Dscp{.urgent = urgent, .normal = normal, .bulk = bulk});
}

stile_status stile_config_set_zero_copy(stile_config* config, stile_zero_copy when) {
  if (!is_up_to(ZeroCopy::always, when)) {
    return report(STILE_INVALID_ARGUMENT, {"there is no such choice for zero copy"});
  }
  return set(config, &Config::zero_copy, static_cast<ZeroCopy>(when));
}

stile_status stile_config_set_queue_depth(stile_config* config, size_t operations) {
  return set(config, &Config::queue_depth, operations);
}

stile_status stile_config_set_max_connections(stile_config* config, size_t connections) {
  return set(config, &Config::max_connections, connections);
}
