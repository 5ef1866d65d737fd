// The lender's half: a thread that copies what the peer asks for into a buffer that it can read.
#pragma once

#include <memory>

#include "movers/cuda/copy_gate.hpp"
#include "movers/cuda/spares.hpp"
#include "os/file.hpp"

namespace stile::movers::cuda {

/// Once the gate has closed it refuses every request. It outlives its mover until the peer has hung
/// up or died, since a buffer must not be freed or used again while another process has it.
/// If no thread can be started, it hangs up.
void start_packer(os::File socket, std::shared_ptr<CopyGate> gate, std::shared_ptr<Spares> spares);

}  // namespace stile::movers::cuda
