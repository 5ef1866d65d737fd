#include "rma.hpp"

#include <sys/uio.h>

#include <algorithm>
#include <utility>

#include "rdm_endpoint.hpp"

namespace stile::fabric {
namespace {

/// Anything above kMaxMessageBytes if it is too much, however the sum might wrap.
template <typename Segment>
std::size_t total_bytes(std::span<const Segment> segments, std::size_t Segment::*length) {
  std::size_t total = 0;
  for (const Segment& segment : segments) total += std::min(segment.*length, kMaxMessageBytes + 1);
  return total;
}

/// Cuts the message wherever either side's segments end. The sides are equally long.
template <typename Visit>
void for_each_run(const fi_msg_rma& message, Visit visit) {
  const fi_rma_iov* remote = message.rma_iov;
  std::size_t remote_done = 0;
  for (const iovec& segment : std::span(message.msg_iov, message.iov_count)) {
    std::span local(static_cast<std::byte*>(segment.iov_base), segment.iov_len);
    while (!local.empty()) {
      for (; remote_done == remote->len; ++remote) remote_done = 0;
      const std::size_t bytes = std::min(local.size(), remote->len - remote_done);
      visit(local.first(bytes), remote_address(remote->key, remote->addr, remote_done));
      local = local.subspan(bytes);
      remote_done += bytes;
    }
  }
}

/// Checks would cost a read two round trips. So a short one goes by way of copies, which keeps a
/// rejection from the caller's buffers just as well.
constexpr std::size_t kMostStagedBytes = 64U << 10U;

void add_parts(Operation& operation, Part::Kind kind, const fi_msg_rma& message,
               std::size_t bytes) {
  for_each_run(message, [&](std::span<std::byte> local, RemoteAddress remote) {
    Part& part = operation.parts.emplace_back(Part{kind, remote, local});
    if (kind != Part::Kind::put || !operation.injected) return;
    part.copy.assign(local.begin(), local.end());
    part.local = part.copy;  // Moving the part leaves these bytes where they are.
  });
  if (operation.parts.size() < 2) return;
  if (kind == Part::Kind::get && bytes <= kMostStagedBytes) {
    for (Part& part : operation.parts) {
      part.copy.resize(part.local.size());
      part.result = std::exchange(part.local, part.copy).data();
    }
    return;
  }
  for (const fi_rma_iov& remote : std::span(message.rma_iov, message.rma_iov_count)) {
    if (remote.len == 0) continue;
    operation.checks.push_back({.kind = kind,
                                .remote = remote_address(remote.key, remote.addr, 0),
                                .checked_bytes = remote.len});
  }
}

template <std::uint64_t Direction>
ssize_t transfer(fid_ep* endpoint, const fi_msg_rma* message, std::uint64_t flags) noexcept {
  if (message->iov_count > kMaxSegments || message->rma_iov_count > kMaxSegments) return -FI_EINVAL;
  const std::size_t bytes =
      total_bytes(std::span(message->msg_iov, message->iov_count), &iovec::iov_len);
  const bool copy = Direction == FI_WRITE && (flags & FI_INJECT) != 0;
  if (bytes > (copy ? kMaxInjectBytes : kMaxMessageBytes)) return -FI_EMSGSIZE;
  if (bytes != total_bytes(std::span(message->rma_iov, message->rma_iov_count), &fi_rma_iov::len)) {
    return -FI_EINVAL;
  }

  const Request request{message->addr, message->context, FI_RMA | Direction, flags};
  return RdmEndpoint::from(endpoint).post(request, [&](Operation& operation) {
    add_parts(operation, Direction == FI_WRITE ? Part::Kind::put : Part::Kind::get, *message,
              bytes);
  });
}

template <std::uint64_t Direction>
ssize_t transfer_vector(fid_ep* endpoint, const iovec* segments, void** /*descriptors*/,
                        std::size_t count, fi_addr_t peer, std::uint64_t at, std::uint64_t key,
                        void* context) noexcept {
  const fi_rma_iov remote{at, total_bytes(std::span(segments, count), &iovec::iov_len), key};
  const fi_msg_rma message{segments, nullptr, count, peer, &remote, 1, context};
  return transfer<Direction>(endpoint, &message, RdmEndpoint::from(endpoint).default_flags());
}

template <std::uint64_t Direction, typename Buffer>
ssize_t transfer_buffer(fid_ep* endpoint, Buffer* buffer, std::size_t bytes, void* /*descriptor*/,
                        fi_addr_t peer, std::uint64_t at, std::uint64_t key,
                        void* context) noexcept {
  const iovec segment{const_cast<void*>(buffer), bytes};
  return transfer_vector<Direction>(endpoint, &segment, nullptr, 1, peer, at, key, context);
}

ssize_t inject(fid_ep* endpoint, const void* buffer, std::size_t bytes, fi_addr_t peer,
               std::uint64_t at, std::uint64_t key) noexcept {
  const iovec segment{const_cast<void*>(buffer), bytes};
  const fi_rma_iov remote{at, bytes, key};
  const fi_msg_rma message{&segment, nullptr, 1, peer, &remote, 1};
  return transfer<FI_WRITE>(endpoint, &message, RdmEndpoint::from(endpoint).inject_flags());
}

}  // namespace

fi_ops_rma rma_table{.size = sizeof rma_table,
                     .read = transfer_buffer<FI_READ>,
                     .readv = transfer_vector<FI_READ>,
                     .readmsg = transfer<FI_READ>,
                     .write = transfer_buffer<FI_WRITE>,
                     .writev = transfer_vector<FI_WRITE>,
                     .writemsg = transfer<FI_WRITE>,
                     .inject = inject,
                     .writedata = kUnsupported,
                     .injectdata = kUnsupported};

}  // namespace stile::fabric
