// Frames as a hostile peer would write them: in the wire's layout, with any values at all.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "protocol/wire.hpp"

namespace stile::test {

/// What every forged put carries.
inline constexpr std::byte kForgedByte{0xee};

inline void append_forged_bytes(protocol::ByteQueue& out, std::size_t count) {
  std::ranges::fill(out.room(count), kForgedByte);
  out.commit(count);
}

/// An atomic's operand is 1, compare_swap expects 0, and a put_part announces
/// `later_bytes`. A put that claims to be longer than any can be gets no payload. Nor does
/// one that has kByReference, if there is a `source` for it. A list has all of `offsets`, however
/// many pages it claims.
inline void append_bundle(protocol::ByteQueue& out, const protocol::wire::Bundle& bundle,
                          std::span<const protocol::wire::Descriptor> operations, bool flush = true,
                          std::uint64_t later_bytes = 0, Stride stride = {},
                          const Reference* source = nullptr,
                          std::span<const std::uint64_t> offsets = {}) {
  namespace wire = protocol::wire;
  protocol::ByteQueue table;
  std::size_t bulk_bytes = 0;
  for (const wire::Descriptor& operation : operations) {
    table.append_value(operation);
    const bool is_list =
        operation.opcode == wire::Opcode::put_list || operation.opcode == wire::Opcode::get_list;
    const std::size_t bulk_before = bulk_bytes;
    if (operation.opcode == wire::Opcode::put_part) table.append_value(later_bytes);
    if (operation.opcode == wire::Opcode::get_part) {
      table.append_value(std::array<std::uint64_t, 2>{later_bytes, 0});
    } else if (operation.opcode == wire::Opcode::put ||
               operation.opcode == wire::Opcode::put_part ||
               operation.opcode == wire::Opcode::put_page) {
      if (operation.opcode != wire::Opcode::put_page &&
          !wire::is_bulk(wire::Opcode::put, operation.length)) {
        append_forged_bytes(table, operation.length);
      } else if (operation.length <= wire::kMaxPieceBytes) {
        bulk_bytes += operation.length;
      }
    } else if (operation.opcode == wire::Opcode::get_strided) {
      table.append_value(stride);
    } else if (operation.opcode == wire::Opcode::put_strided) {
      table.append_value(stride);
      if (operation.length <= wire::kMaxPieceBytes) bulk_bytes += operation.length;
    } else if (is_list) {
      table.append(std::as_bytes(offsets));
      if (operation.opcode == wire::Opcode::put_list && operation.length <= wire::kMaxPieceBytes)
        bulk_bytes += operation.length;
    } else if (wire::is_call(operation.opcode)) {
      append_forged_bytes(table, std::min<std::size_t>(operation.length, 2 * kMaxCallBytes));
    } else if (operation.opcode != wire::Opcode::get) {
      table.append_value(std::uint64_t{1});
      if (operation.atomic == AtomicOp::compare_swap) table.append_value(std::uint64_t{0});
    }
    if (source != nullptr && operation.atomic == wire::kByReference && bulk_bytes > bulk_before) {
      for (auto left = is_list ? offsets.size() : 1; left > 0; --left) table.append_value(*source);
      bulk_bytes = bulk_before;
    }
  }
  out.append_value(
      wire::Header{.type = wire::FrameType::bundle,
                   .flush = flush,
                   .count = static_cast<std::uint16_t>(operations.size()),
                   .body_bytes = static_cast<std::uint32_t>(sizeof bundle + table.size())});
  out.append_value(bundle);
  out.append(table.bytes());
  append_forged_bytes(out, bulk_bytes);
}

}  // namespace stile::test
