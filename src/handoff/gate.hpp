// Transfers that wait for their turn, for a layer that orders them.
#pragma once

#include "stile/transfers.hpp"

namespace stile::handoff {

/// A gated transfer is `held`, and sends nothing, until it is opened. Its deadline runs from the
/// start all the same: its peer is probed, and that peer's silence counts as for any transfer.
struct Gate {
  /// As those of Transfers.
  [[nodiscard]] static Result<Transfer> push(Transfers& transfers, const Address& peer, Pages from,
                                             Pages to, const TransferOptions& options);
  [[nodiscard]] static Result<Transfer> pull(Transfers& transfers, const Address& peer, Pages from,
                                             Pages to, const TransferOptions& options);
  static void open(const Transfer& transfer);
};

}  // namespace stile::handoff
