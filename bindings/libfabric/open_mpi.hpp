// The jobs in which Open MPI 4 gives wrong answers in silence, over any provider.
#pragma once

#include <optional>
#include <string>

namespace stile::fabric {

/// Why, and what to do, if the caller is Open MPI 4 itself, starting such a job. A program that
/// calls libfabric beside MPI is not at risk.
[[nodiscard]] std::optional<std::string> open_mpi_hazard();

}  // namespace stile::fabric
