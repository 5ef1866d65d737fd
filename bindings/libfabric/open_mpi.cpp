#include "open_mpi.hpp"

#include <dlfcn.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <memory>
#include <span>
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

struct RankName {
  std::uint32_t job = 0;  ///< Its upper half is the launch, which spawned jobs share.
  std::uint32_t rank = 0;
};

/// Of all the ranks that Open MPI has met. None if its records of them are not as expected.
std::set<std::uint32_t> known_jobs() {
  const auto* const own = find<const std::byte* const>("ompi_proc_local_proc");
  auto* const look_up = find<const std::byte*(RankName)>("ompi_proc_lookup");
  auto* const list_all = find<const std::byte**(std::size_t*)>("ompi_proc_all");
  if (own == nullptr || look_up == nullptr || list_all == nullptr) return {};
  // What comes before the name in a record depends on how the library was built.
  constexpr std::size_t kFurthestName = 96;
  std::size_t offset = 0;
  const auto name_in = [&](const std::byte* record) {
    RankName name;
    std::memcpy(&name, record + offset, sizeof name);
    return name;
  };
  while (look_up(name_in(*own)) != *own) {
    offset += sizeof(RankName);
    if (offset > kFurthestName) return {};
  }
  std::size_t count = 0;
  const std::unique_ptr<const std::byte*, void (*)(void*)> all(list_all(&count), ::free);
  std::set<std::uint32_t> jobs;
  for (const std::byte* const record : std::span(all.get(), all ? count : 0))
    jobs.insert(name_in(record).job);
  return jobs;
}

/// A host counts once for each launch that uses it. Only a launch's own ranks know that it has two.
std::size_t count_hosts(std::size_t machines) {
  const std::set<std::uint32_t> jobs = known_jobs();
  if (jobs.empty()) return SIZE_MAX;
  std::set<std::uint32_t> launches;
  for (const std::uint32_t job : jobs) launches.insert(job >> 16U);
  const bool may_have_spread = jobs.size() > launches.size() && machines > 1;
  return std::max(machines, launches.size() + (host_count() != "1" || may_have_spread ? 1 : 0));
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
    peers_.erase(domain);  // One that has been closed may have had its address.
    if (is_open_mpis) peers_.try_emplace(domain);
  }
  note_peer(domain, own);
}

void OpenMpiGrowth::note_peer(const void* domain, const Address& peer) {
  const std::lock_guard lock(mutex_);
  const auto known = peers_.find(domain);
  if (known == peers_.end()) return;
  Host host;
  for (const LaneAddress& lane : peer.lanes) host.insert(lane.socket.ip);
  known->second.hosts.insert(std::move(host));
  known->second.counted_for = 0;
}

std::optional<std::string> OpenMpiGrowth::hazard(const void* domain) {
  const int* const joined = joined_communicators_;
  if (joined == nullptr) return {};
  const std::lock_guard lock(mutex_);
  const auto known = peers_.find(domain);
  if (known == peers_.end() || *joined <= 0) return {};
  auto& [hosts, counted_hosts, counted_for] = known->second;
  if (counted_for != *joined) counted_hosts = count_hosts(hosts.size());
  counted_for = *joined;
  if (counted_hosts <= 2) return {};
  return too_many_hosts(
      "more than two with the ranks that it has spawned or joined, since a host counts once for "
      "each mpirun");
}

}  // namespace stile::fabric
