// A domain is a node. Its endpoints share the node's lanes, regions and name.
#pragma once

#include <rdma/fi_domain.h>

#include <optional>

#include "leftovers.hpp"
#include "name.hpp"
#include "object.hpp"
#include "progress.hpp"
#include "provider.hpp"
#include "stile/control.hpp"
#include "stile/node.hpp"

namespace stile::fabric {

class Domain final : public Object<Domain, fid_domain, FI_CLASS_DOMAIN> {
 public:
  static int open(Fabric& fabric, const fi_info& info, fid_domain** out, void* context);
  Domain(Fabric& fabric, Node node, const Name& name, int mr_mode);

  [[nodiscard]] Node& node() { return node_; }
  [[nodiscard]] Progress& progress() { return progress_; }
  [[nodiscard]] Leftovers& leftovers() { return leftovers_; }
  [[nodiscard]] const Name& name() const { return name_; }
  [[nodiscard]] bool has_virtual_addresses() const { return virtual_addresses_; }
  [[nodiscard]] std::uint32_t api_version() const { return fabric_->api_version; }

  int control(int command, void* argument);
  void wind_up() { leftovers_.await_expiry(); }

 private:
  Status serve_control_socket();

  Use<Fabric> fabric_;
  Progress progress_;
  Node node_;
  Leftovers leftovers_{progress_};
  std::optional<ControlServer> control_server_;
  Name name_;
  bool virtual_addresses_;
};

}  // namespace stile::fabric
