#include "movers/verbs/card.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "values/errno_text.hpp"

namespace stile::movers::verbs {
namespace {

namespace rdma = lanes::rdma;

/// The first `size_bytes` of it. Without a dma-buf, a GPU's memory needs the module nvidia-peermem.
rdma::Owned<ibv_mr> pin_part(ibv_pd* domain, const Memory& memory, std::size_t size_bytes,
                             unsigned access) {
  const auto address = std::bit_cast<std::uint64_t>(memory.bytes.data());
  ibv_mr* pinned = nullptr;
  if (memory.dma_buf) {
    pinned = rdma::verbs().reg_dmabuf_mr(domain, 0, size_bytes, address, memory.dma_buf.get(),
                                         static_cast<int>(access));
  }
  if (pinned == nullptr)
    pinned = rdma::verbs().reg_mr_iova2(domain, memory.bytes.data(), size_bytes, address, access);
  return rdma::Owned<ibv_mr>(pinned);
}

}  // namespace

Result<std::shared_ptr<Card>> Card::open(const rdma::DeviceName& name, const SocketAddress& local,
                                         std::function<void()> on_loss) {
  auto device = rdma::Device::open(name, local, std::move(on_loss));
  if (!device) return tl::unexpected(device.error());
  auto card = std::make_shared<Card>(std::move(*device));
  card->flush_domain_.reset(rdma::verbs().alloc_pd(card->device().domain()->context));
  if (card->flush_domain_) {
    card->sink_pin_.reset(
        rdma::verbs().reg_mr(card->flush_domain(), &card->sink_, 1, IBV_ACCESS_LOCAL_WRITE));
  }
  if (card->sink_pin_) return card;
  return fail(Errc::system, fmt::format("cannot pin a page for {}: {}; raise `ulimit -l`",
                                        card->device().name(), values::errno_text(errno)));
}

Card::Card(std::shared_ptr<rdma::Device> device)
    : device_(std::move(device)),
      last_entry_(device_->domain()->context->device->ibdev_path),
      most_reads_(device_->most_reads()) {}

// No peer is ever given the right to write. The card may reorder its writes, since only completions
// are trusted, but a flush must not overtake them.
Result<Card::Pin> Card::pin(const Memory& memory) const {
  constexpr std::size_t kPageBytes = 4 << 10;
  const std::size_t size_bytes = memory.bytes.size();
  const unsigned access =
      IBV_ACCESS_RELAXED_ORDERING | (memory.readable ? unsigned{IBV_ACCESS_REMOTE_READ} : 0U);
  Pin pin{pin_part(device_->domain(), memory, size_bytes, access | IBV_ACCESS_LOCAL_WRITE)};
  pin.is_writable = pin.memory != nullptr;
  if (!pin.memory && errno == EFAULT && memory.readable && !memory.device)
    pin.memory = pin_part(device_->domain(), memory, size_bytes, access);
  if (pin.memory && memory.needs_flush) {
    pin.for_flushes =
        pin_part(flush_domain(), memory, std::min(size_bytes, kPageBytes), IBV_ACCESS_REMOTE_READ);
  }
  if (pin.memory && (pin.for_flushes || !memory.needs_flush)) return pin;
  const int error = errno;
  const char* const advice = memory.device     ? "a GPU's memory needs dma-buf or nvidia-peermem"
                             : error == EFAULT ? "it must be mapped, and writable unless readable"
                                               : "raise `ulimit -l`";
  return fail(Errc::system, fmt::format("cannot pin {} KiB for {}: {}; {}", size_bytes >> 10U,
                                        device_->name(), values::errno_text(error), advice));
}

ibv_sge Card::sink() const {
  return {std::bit_cast<std::uint64_t>(&sink_), 1, sink_pin_->lkey};
}

}  // namespace stile::movers::verbs
