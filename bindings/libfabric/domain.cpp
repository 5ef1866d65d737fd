#include "domain.hpp"

#include <unistd.h>

#include <limits>
#include <string>

#include "address_vector.hpp"
#include "atomics.hpp"
#include "counter.hpp"
#include "cq.hpp"
#include "memory_region.hpp"
#include "rdm_endpoint.hpp"

namespace stile::fabric {
namespace {

int explain(const Error& error) {
  warn(error.message());
  return error.code() == Errc::invalid_argument ? -FI_EINVAL : -FI_EIO;
}

template <typename Child, typename Attributes, typename Fid>
int open_child(fid_domain* domain, Attributes* attributes, Fid** out, void* context) noexcept {
  if (attributes == nullptr) return -FI_EINVAL;
  return guard([&] { return Child::open(Domain::from(domain), *attributes, out, context); });
}

fi_ops_domain domain_table{.size = sizeof domain_table,
                           .av_open = open_child<AddressVector>,
                           .cq_open = open_child<Cq>,
                           .endpoint = open_child<RdmEndpoint>,
                           .scalable_ep = kUnsupported,
                           .cntr_open = open_child<Counter>,
                           .poll_open = kUnsupported,
                           .stx_ctx = kUnsupported,
                           .srx_ctx = kUnsupported,
                           .query_atomic = query_atomic,
                           .query_collective = kUnsupported,
                           .endpoint2 = kUnsupported};

}  // namespace

int Domain::open(Fabric& fabric, const fi_info& info, fid_domain** out, void* context) {
  Result<Node> node = load_config().and_then([](Config config) {
    // The provider keeps a bound of its own, which counts whole libfabric operations.
    config.queue_depth = std::numeric_limits<std::uint32_t>::max();
    return Node::start(config);
  });
  if (!node) return explain(node.error());
  const Name name = to_name({{node->address().lanes, node->incarnation()}});
  auto domain = std::make_unique<Domain>(fabric, std::move(*node), name, info.domain_attr->mr_mode);
  if (const Status served = domain->serve_control_socket(); !served) return explain(served.error());
  domain->fid.context = context;
  *out = domain.release();
  return FI_SUCCESS;
}

Domain::Domain(Fabric& fabric, Node node, const Name& name, int mr_mode)
    : fabric_(fabric),
      node_(std::move(node)),
      name_(name),
      virtual_addresses_((mr_mode & (kBasicRegions | FI_MR_VIRT_ADDR)) != 0) {
  ops = &domain_table;
  mr = &registration_table;
}

Status Domain::serve_control_socket() {
  const auto directory = control_directory();
  if (!directory) return {};
  static std::atomic<unsigned> domains{0};
  const std::string file = std::to_string(getpid()) + "-" + std::to_string(domains++) + ".sock";
  return ControlServer::start(node_, *directory / file).map([this](ControlServer server) {
    control_server_ = std::move(server);
  });
}

int Domain::control(int command, void* argument) {
  if (command == FI_MAP_RAW_MR) return map_raw_key(*static_cast<struct fi_mr_map_raw*>(argument));
  return command == FI_UNMAP_KEY ? FI_SUCCESS : -FI_ENOSYS;
}

}  // namespace stile::fabric
