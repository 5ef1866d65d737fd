// Transfers that wait for their turn, for a layer that orders them.
#pragma once

#include "stile/transfers.hpp"

namespace stile::handoff {

/// A gated transfer is `held`, and sends nothing, until it is opened. Its deadline runs from the
/// start all the same: its peer is probed, and that peer's silence counts as for any transfer.
struct GatedTransfers {
  /// As those of Transfers.
  [[nodiscard]] static Result<Transfer> push(Transfers& transfers, const Address& peer, Pages from,
                                             Pages to, const TransferOptions& options);
  [[nodiscard]] static Result<Transfer> pull(Transfers& transfers, const Address& peer, Pages from,
                                             Pages to, const TransferOptions& options);
  static void open(const Transfer& transfer);

  /// One whose only gate is `options.after`, which the layer has made and never records again. That
  /// spares the call a wait for the copier's thread, and the device a stream that waits.
  [[nodiscard]] static Result<Transfer> after_own_event(Transfers& transfers, const Address& peer,
                                                        bool pulls, Pages from, Pages to,
                                                        const TransferOptions& options);
};

}  // namespace stile::handoff
