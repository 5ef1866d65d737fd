#include "handoff/transfer_trace.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

namespace stile::handoff {
namespace {

/// With no overlong form, surrogate, or code point past the last.
bool is_utf8(std::string_view text) {
  constexpr std::array<char32_t, 5> kLeastOfLength = {0, 0, 0x80, 0x800, 0x10000};
  for (std::size_t at = 0; at < text.size();) {
    const auto lead = static_cast<unsigned char>(text[at++]);
    const auto length = static_cast<unsigned>(std::countl_one(lead));
    if (length == 0) continue;
    if (length == 1 || length > 4 || text.size() - at < length - 1) return false;
    char32_t point = lead & (0x7fU >> length);
    for (unsigned more = 1; more < length; ++more) {
      const auto next = static_cast<unsigned char>(text[at++]);
      if (std::countl_one(next) != 1) return false;
      point = point << 6U | (next & 0x3fU);
    }
    if (point < kLeastOfLength[length] || point > 0x10ffff || (point >= 0xd800 && point < 0xe000))
      return false;
  }
  return true;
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
  meter_ = &meter;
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
  if (meter_ == nullptr) return;
  const node::LaneMeter::Reading now = meter_->read();
  node::LaneMeter::Reading& sent = figures.sent;
  sent.lanes = now.lanes;
  for (unsigned at = 0; at < now.lanes; ++at)
    sent.lane_bytes[at] = growth(sent.lane_bytes[at], now.lane_bytes[at]);
  sent.resent_bytes =
      growth(sent.resent_bytes, now.resent_bytes) + growth(fed_bytes, issued_bytes_);
}

}  // namespace stile::handoff
