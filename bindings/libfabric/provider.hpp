// What libfabric loads, and the settings that it keeps for us.
#pragma once

#include <rdma/fabric.h>

#include <filesystem>
#include <optional>
#include <string_view>

#include "object.hpp"
#include "stile/address.hpp"
#include "stile/config.hpp"

namespace stile::fabric {

/// Of the provider, its one fabric and its one domain.
inline constexpr const char* kName = "stile";

/// The file that FI_STILE_CONFIG names, or the defaults.
[[nodiscard]] Result<Config> load_config();
/// FI_STILE_CONTROL_DIR.
[[nodiscard]] std::optional<std::filesystem::path> control_directory();

/// To libfabric's log, which FI_LOG_LEVEL=warn shows. Its calls can return only a number.
void warn(std::string_view message);

// For the guard against Open MPI's jobs that grow (open_mpi.hpp).
void note_peer(const fid_domain& domain, const Address& peer);
/// It says why on standard error.
[[nodiscard]] bool refuses_memory(const fid_domain& domain);

class Fabric final : public Object<Fabric, fid_fabric, FI_CLASS_FABRIC> {
 public:
  Fabric();

 private:
  int open_domain(fi_info* info, fid_domain** out, void* context);
};

}  // namespace stile::fabric
