#include "open_mpi.hpp"

#include <dlfcn.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <string_view>

namespace stile::fabric {
namespace {

constexpr std::int32_t kInsideMpiInit = 1;       // A value of version 4's `ompi_mpi_state`.
constexpr std::size_t kMostVersionBytes = 8192;  // MPICH's limit, which is the largest.

/// Null if MPI has no such symbol. Python loads libmpi outside the global scope.
template <typename T>
T* find(const char* name) {
  void* symbol = ::dlsym(RTLD_DEFAULT, name);
  if (void* library = ::dlopen("libmpi.so.40", RTLD_LAZY | RTLD_NOLOAD)) {
    symbol = ::dlsym(library, name);
    ::dlclose(library);
  }
  return reinterpret_cast<T*>(symbol);
}

bool is_open_mpi_4_starting() {
  const auto* state = find<const std::int32_t>("ompi_mpi_state");
  auto* get_version = find<int(char*, int*)>("PMPI_Get_library_version");
  if (state == nullptr || get_version == nullptr) return false;
  std::array<char, kMostVersionBytes> version{};
  int size = 0;
  return get_version(version.data(), &size) == 0 &&
         std::string_view(version.data()).starts_with("Open MPI v4.") && *state == kInsideMpiInit;
}

/// As mpirun or srun says it. A singleton is a process that neither has started.
std::optional<std::string_view> host_count() {
  const char* launcher = ::secure_getenv("OMPI_MCA_ess");
  if (launcher != nullptr && std::string_view(launcher) == "singleton") return "1";
  for (const char* name : {"OMPI_MCA_orte_num_nodes", "SLURM_STEP_NUM_NODES"}) {
    if (const char* count = ::secure_getenv(name)) return count;
  }
  return {};
}

std::string too_many_hosts(std::string_view count) {
  return "Open MPI 4 loses puts on three or more hosts, and this job has " + std::string(count) +
         ". Start it by mpirun on one or two";
}

}  // namespace

std::optional<std::string> open_mpi_hazard() {
  if (!is_open_mpi_4_starting()) return {};
  const auto* has_threads = find<const bool>("ompi_mpi_thread_multiple");
  if (has_threads != nullptr && *has_threads) {
    return "Open MPI 4 gives wrong answers with MPI_THREAD_MULTIPLE. Ask for a lower level (with "
           "mpi4py, MPI4PY_RC_THREAD_LEVEL=serialized)";
  }
  // An even layout is not enough, since a window may be on any part of the ranks.
  const auto hosts = host_count();
  if (hosts == "1" || hosts == "2") return {};
  return too_many_hosts(hosts.value_or("an unknown number"));
}

void OpenMpiGrowth::note_domain(const void* domain, const Address& own) {
  const bool is_open_mpis = is_open_mpi_4_starting();
  if (is_open_mpis) joined_communicators_ = find<const int>("ompi_comm_num_dyncomm");
  {
    const std::lock_guard lock(mutex_);
    hosts_.erase(domain);  // One that has been closed may have had its address.
    if (is_open_mpis) hosts_.try_emplace(domain);
  }
  note_peer(domain, own);
}

void OpenMpiGrowth::note_peer(const void* domain, const Address& peer) {
  const std::lock_guard lock(mutex_);
  const auto known = hosts_.find(domain);
  if (known == hosts_.end()) return;
  Host host;
  for (const LaneAddress& lane : peer.lanes) host.insert(lane.socket.ip);
  known->second.insert(std::move(host));
}

std::optional<std::string> OpenMpiGrowth::hazard(const void* domain) {
  const int* const joined = joined_communicators_;
  if (joined == nullptr) return {};
  const std::lock_guard lock(mutex_);
  const auto known = hosts_.find(domain);
  if (known == hosts_.end() || *joined <= 0 || known->second.size() <= 2) return {};
  return too_many_hosts(std::to_string(known->second.size()) +
                        " with the ranks that it has spawned or joined");
}

}  // namespace stile::fabric
