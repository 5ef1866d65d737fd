#include "provider.hpp"

#include <rdma/providers/fi_log.h>
#include <rdma/providers/fi_prov.h>

#include <cerrno>
#include <cstdio>

#include "domain.hpp"
#include "info.hpp"
#include "open_mpi.hpp"

namespace stile::fabric {
namespace {

int open_fabric(fi_fabric_attr* /*attr*/, fid_fabric** out, void* context) noexcept {
  return guard([&] { return Fabric::create(out, context); });
}

int get_info_guarded(std::uint32_t version, const char* node, const char* service,
                     std::uint64_t flags, const fi_info* hints, fi_info** out) noexcept {
  return guard([&] { return get_info(version, node, service, flags, hints, out); });
}

/// libfabric passes over a provider whose API is older than the one asked for, and itself refuses
/// what is newer than the library. Releases 1 and 2 only append to their structures, and every new
/// capability or flag is turned down here, so any of their versions will do.
constexpr std::uint32_t kNewestApi = FI_VERSION(2, 0xffff);

fi_provider provider{.version = FI_VERSION(STILE_VERSION_MAJOR, STILE_VERSION_MINOR),
                     .fi_version = kNewestApi,
                     .name = kName,
                     .getinfo = get_info_guarded,
                     .fabric = open_fabric};

std::optional<std::filesystem::path> path_setting(const char* name) {
  char* value = nullptr;
  if (fi_param_get_str(&provider, name, &value) != FI_SUCCESS || *value == '\0') return {};
  return value;
}

OpenMpiGrowth open_mpi_growth;

bool allows_unsafe_mpi() {
  int is_allowed = 0;
  fi_param_get_bool(&provider, "allow_unsafe_mpi", &is_allowed);
  return is_allowed != 0;
}

/// Not through libfabric's log, which is off by default: Open MPI would only say that it can make
/// no window.
bool refuses(const std::optional<std::string>& hazard) {
  if (!hazard || allows_unsafe_mpi()) return false;
  const std::string line =
      "stile: " + *hazard + ", or set FI_STILE_ALLOW_UNSAFE_MPI=1 to run the risk.\n";
  static_cast<void>(std::fputs(line.c_str(), stderr));
  return true;
}

}  // namespace

void note_peer(const fid_domain& domain, const Address& peer) {
  open_mpi_growth.note_peer(&domain, peer);
}

bool refuses_memory(const fid_domain& domain) {
  return refuses(open_mpi_growth.hazard(&domain));
}

Result<Config> load_config() {
  const auto file = path_setting("config");
  auto config = file ? Config::load(*file) : Config{};
  int encrypt = 0;
  if (fi_param_get_bool(&provider, "encrypt", &encrypt) == -FI_EINVAL)
    return fail(Errc::invalid_argument, "FI_STILE_ENCRYPT must be 0 or 1");
  if (config && encrypt != 0) config->encrypt = true;
  return config;
}

std::optional<std::filesystem::path> control_directory() {
  return path_setting("control_dir");
}

void warn(std::string_view message) {
  FI_WARN(&provider, FI_LOG_CORE, "%.*s\n", static_cast<int>(message.size()), message.data());
}

Fabric::Fabric() {
  static fi_ops_fabric table{.size = sizeof table,
                             .domain = kCall<&Fabric::open_domain>,
                             .passive_ep = kUnsupported,
                             .eq_open = kUnsupported,
                             .wait_open = kUnsupported,
                             .trywait = kUnsupported,
                             .domain2 = kUnsupported};
  ops = &table;
}

int Fabric::open_domain(fi_info* info, fid_domain** out, void* context) {
  if (refuses(open_mpi_hazard())) return -FI_EOPNOTSUPP;
  const int status = Domain::open(*this, *info, out, context);
  if (status != FI_SUCCESS) return status;
  try {
    // As its peers will spell it.
    const auto own = from_name(Domain::from(*out).name().data());
    open_mpi_growth.note_domain(*out, own.value_or(Spelling()).address);
  } catch (const std::bad_alloc&) {
    fi_close(&(*out)->fid);
    throw;
  }
  return status;
}

}  // namespace stile::fabric

extern "C" FI_EXT_INI {
  using stile::fabric::provider;
  fi_param_define(&provider, "config", FI_PARAM_STRING,
                  "A TOML file with the lanes, key and threads of each domain's node "
                  "(default: four lanes on loopback)");
  fi_param_define(&provider, "encrypt", FI_PARAM_BOOL,
                  "Encrypt every lane; it needs a cluster key (default: as the file says, or only "
                  "fallbacks beyond loopback)");
  fi_param_define(&provider, "control_dir", FI_PARAM_STRING,
                  "A directory in which each domain opens PID-N.sock, for `stile status` and "
                  "`stile fault` (default: none)");
  fi_param_define(&provider, "allow_unsafe_mpi", FI_PARAM_BOOL,
                  "Serve Open MPI 4 on three or more hosts, or with MPI_THREAD_MULTIPLE, where it "
                  "gives wrong answers (default: no)");
  return &provider;
}
