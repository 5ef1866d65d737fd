// Where a host's time and packets go, by the kernel's accounts.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

namespace stile::bench::fleet {

/// Totals that only grow, by name. Times are in seconds, summed over cores. What the kernel does
/// not say is zero.
///
/// - user, kernel, interrupts, steal, disk and idle divide `cores`, the time of those it may use.
/// - nodes, harness and others are who ran: Stile's threads, the benchmark's, and other programs.
///   The last are counted on any core.
/// - In `short_of_cores` of the `wall` time, some thread was waiting for a core.
/// - dials, segments and retransmits count TCP's, as sent, and datagrams UDP's.
using Usage = std::map<std::string, double>;

/// The last four alone. They are of all programs in this network namespace.
[[nodiscard]] Usage network_usage();

class UsageMeter {
 public:
  /// Before any rank is forked: the processes that are there now count as others.
  UsageMeter();

  /// Without the ranks' share of `nodes` and `harness`.
  [[nodiscard]] Usage read();

 private:
  std::map<pid_t, double> others_;  // One that has ended keeps what it was last seen to have used.
};

}  // namespace stile::bench::fleet
