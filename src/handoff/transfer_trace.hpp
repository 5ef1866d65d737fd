// Where one transfer's time goes. It reads the clock only when the transfer changes its state.
#pragma once

#include <string>
#include <string_view>

#include "node/transfer_history.hpp"

namespace stile::handoff {

[[nodiscard]] Status check_label(std::string_view label);

/// Under the dispatcher's lock. It no longer changes once the transfer is done.
class TransferTrace {
 public:
  void describe(const Address& peer, bool is_push, std::uint64_t size_bytes,
                std::string_view label);
  void begin(node::TransferHistory& history, Instant now);
  /// Ahead of each call to the endpoint, since the work may be done before that returns.
  void note_issuing(const node::LaneMeter& meter, TransferState state) noexcept {
    if (meter_ == nullptr) start_meter(meter, state);
  }
  /// The endpoint, whose `meter` must last until end(), has accepted that call.
  void note_issued(const node::LaneMeter& meter, std::uint64_t bytes) noexcept {
    meter_ = &meter;
    issued_bytes_ += bytes;
  }
  void leave(TransferState state) noexcept;
  /// Of what was issued, all but `fed_bytes` was issued again.
  void end(TransferState state, Errc outcome, std::uint64_t fed_bytes) noexcept;

  [[nodiscard]] TransferStats stats(TransferState state, std::uint64_t fed_bytes) const;

 private:
  void start_meter(const node::LaneMeter& meter, TransferState state) noexcept;
  void charge(node::TransferFigures& figures, TransferState state) const noexcept;
  void read_meter(node::TransferFigures& figures, std::uint64_t fed_bytes) const noexcept;

  node::TransferHistory* history_ = nullptr;
  const node::LaneMeter* meter_ = nullptr;
  std::uint64_t issued_bytes_ = 0;
  node::TransferFigures figures_;  // Until the end, `sent` is the meter's first reading.
  std::string label_;
};

}  // namespace stile::handoff
