// The jobs in which Open MPI 4 gives wrong answers in silence, over any provider.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "stile/address.hpp"

namespace stile::fabric {

/// Why, and what to do, if the caller is Open MPI 4 itself, starting such a job. A program that
/// calls libfabric beside MPI is not at risk.
[[nodiscard]] std::optional<std::string> open_mpi_hazard();

/// A job that was served as it started can later spawn ranks, or connect to another, on more hosts.
/// And to Open MPI, ranks of different launches never share a host. So this is asked as memory is
/// registered, which Open MPI does for each window.
class OpenMpiGrowth {
 public:
  /// As a domain is opened.
  void note_domain(const void* domain, const Address& own);
  /// As an address is inserted. Open MPI inserts those of all of another job's ranks at once.
  void note_peer(const void* domain, const Address& peer);
  [[nodiscard]] std::optional<std::string> hazard(const void* domain);

 private:
  /// The IP addresses of a rank's lanes. If a host's ranks use different ones, it counts for more.
  using Host = std::set<decltype(SocketAddress::ip)>;

  struct Peers {
    std::set<Host> hosts;
    std::size_t counted_hosts = 0;  ///< As Open MPI may count them.
    int counted_for = 0;            ///< So many communicators. Zero if a peer has come since.
  };

  std::atomic<const int*> joined_communicators_{nullptr};  // Open MPI's count of them.
  std::mutex mutex_;
  std::map<const void*, Peers> peers_;  // For each of Open MPI's own domains.
};

}  // namespace stile::fabric
