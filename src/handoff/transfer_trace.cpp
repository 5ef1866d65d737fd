#include "handoff/transfer_trace.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace stile::handoff {
namespace {

bool is_utf8(std::string_view text) try {
  const auto is_ascii = [](unsigned char each) { return each < 0x80; };
  return std::ranges::all_of(text, is_ascii) || !nlohmann::json(text).dump().empty();
} catch (const nlohmann::json::type_error&) {
  return false;
}

/// A lane's count starts again if the peer's address changes.
std::uint64_t growth(std::uint64_t before, std::uint64_t now) {
  return now - std::min(before, now);
}

}  // namespace

Status check_label(std::string_view label) {
  if (label.size() > TransferOptions::kMostLabelBytes) {
    return fail(Errc::invalid_argument,
                fmt::format("a label has up to {} bytes of UTF-8, not {}",
                            TransferOptions::kMostLabelBytes, label.size()));
  }
  if (is_utf8(label)) return {};
  return fail(Errc::invalid_argument, "a label is text, and this one is not UTF-8");
}

void TransferTrace::describe(const Address& peer, bool is_push, std::uint64_t size_bytes,
                             std::string_view label) {
  figures_.peer = peer.lanes.front().socket;
  figures_.is_push = is_push;
  figures_.size_bytes = size_bytes;
  label_ = label;
}

void TransferTrace::begin(node::TransferHistory& history, Instant now) {
  history.reserve();
  history_ = &history;
  figures_.started_at = now;
}

void TransferTrace::start_meter(const node::LaneMeter& meter, TransferState state) noexcept {
  leave(state);
  figures_.sent = meter.read();
}

void TransferTrace::leave(TransferState state) noexcept {
  if (history_ != nullptr) charge(figures_, state);
}

void TransferTrace::end(TransferState state, Errc outcome, std::uint64_t fed_bytes) noexcept {
  if (history_ == nullptr) return;
  charge(figures_, state);
  read_meter(figures_, fed_bytes);
  figures_.outcome = outcome;
  std::exchange(history_, nullptr)->add(figures_, label_);
}

TransferStats TransferTrace::stats(TransferState state, std::uint64_t fed_bytes) const {
  node::TransferFigures figures = figures_;
  if (history_ != nullptr) {
    charge(figures, state);
    read_meter(figures, fed_bytes);
  }
  return figures.with_label(label_);
}

void TransferTrace::charge(node::TransferFigures& figures, TransferState state) const noexcept {
  const Duration spent = Instant::clock::now() - figures.started_at - figures.total();
  if (state == TransferState::held) {
    figures.held += spent;
  } else if (state == TransferState::retrying) {
    figures.retrying += spent;
  } else {
    (meter_ == nullptr ? figures.queued : figures.moving) += spent;
  }
}

void TransferTrace::read_meter(node::TransferFigures& figures,
                               std::uint64_t fed_bytes) const noexcept {
  if (meter_ == nullptr) {
    figures.sent = {};
    return;
  }
  const node::LaneMeter::Reading now = meter_->read();
  node::LaneMeter::Reading& sent = figures.sent;
  sent.lanes = now.lanes;
  for (unsigned at = 0; at < now.lanes; ++at)
    sent.lane_bytes[at] = growth(sent.lane_bytes[at], now.lane_bytes[at]);
  sent.resent_bytes =
      growth(sent.resent_bytes, now.resent_bytes) + growth(fed_bytes, issued_bytes_);
}

}  // namespace stile::handoff
