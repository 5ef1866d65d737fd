#include "movers/verbs/card.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "lanes/rdma/forks.hpp"
#include "memory/dma_buf.hpp"
#include "values/errno_text.hpp"

namespace stile::movers::verbs {
namespace {

namespace rdma = lanes::rdma;

/// `memory` begins in the dma-buf's first page. Without a dma-buf, a GPU's memory needs the module
/// nvidia-peermem.
rdma::Owned<ibv_mr> pin_part(ibv_pd* domain, Bytes memory, const Result<memory::DmaBuf>& dma_buf,
                             unsigned access) {
  const auto address = std::bit_cast<std::uint64_t>(memory.data());
  if (dma_buf && dma_buf->file) {
    const auto page_bytes = static_cast<std::size_t>(::getpagesize());
    const std::size_t pages = (address - dma_buf->address + memory.size() - 1) / page_bytes + 1;
    if (ibv_mr* const pinned =
            rdma::verbs().reg_dmabuf_mr(domain, 0, pages * page_bytes, dma_buf->address,
                                        dma_buf->file.get(), static_cast<int>(access)))
      return rdma::Owned<ibv_mr>(pinned);
  }
  return rdma::pin_inherited([&] {
    return rdma::verbs().reg_mr_iova2(domain, std::bit_cast<void*>(address), memory.size(), address,
                                      access);
  });
}

}  // namespace

Result<std::shared_ptr<Card>> Card::open(const rdma::DeviceName& name, const SocketAddress& local,
                                         std::function<void()> on_loss) {
  auto device = rdma::Device::open(name, local, std::move(on_loss));
  if (!device) return tl::unexpected(device.error());
  auto card = std::make_shared<Card>(std::move(*device));
  card->flush_domain_.reset(rdma::verbs().alloc_pd(card->device().domain()->context));
  if (card->flush_domain_ && !card->sink_.bytes().empty()) {
    card->sink_pin_.reset(rdma::verbs().reg_mr(card->flush_domain(), card->sink_.bytes().data(), 1,
                                               IBV_ACCESS_LOCAL_WRITE));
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
  // The card keeps what it needs of the dma-buf, so a program with many tensors keeps its
  // descriptors.
  const Result<memory::DmaBuf> dma_buf =
      memory.device ? memory::export_dma_buf(memory.bytes, *memory.device) : memory::DmaBuf();
  const unsigned access =
      IBV_ACCESS_RELAXED_ORDERING | (memory.readable ? unsigned{IBV_ACCESS_REMOTE_READ} : 0U);
  Pin pin;
  if (!memory.is_on_disk)
    pin.memory =
        pin_part(device_->domain(), memory.bytes, dma_buf, access | IBV_ACCESS_LOCAL_WRITE);
  pin.is_writable = pin.memory != nullptr;
  if (!pin.memory && (memory.is_on_disk || errno == EFAULT) && memory.readable && !memory.device)
    pin.memory = pin_part(device_->domain(), memory.bytes, dma_buf, access);
  if (pin.memory && memory.device)
    pin.for_flushes =
        pin_part(flush_domain(), memory.bytes.first(1), dma_buf, IBV_ACCESS_REMOTE_READ);
  if (pin.memory && (pin.for_flushes || !memory.device)) return pin;
  const int error = errno;
  const char* const advice = memory.device     ? "a GPU's memory needs dma-buf or nvidia-peermem"
                             : error == EFAULT ? "it must be mapped, and writable unless readable"
                                               : "raise `ulimit -l`";
  return fail(Errc::system,
              fmt::format("cannot pin {} KiB for {}: {}; {}{}{}", memory.bytes.size() >> 10U,
                          device_->name(), values::errno_text(error), advice,
                          dma_buf ? "" : ", and ", dma_buf ? "" : dma_buf.error().message()));
}

ibv_sge Card::sink() const {
  return {std::bit_cast<std::uint64_t>(sink_.bytes().data()), 1, sink_pin_->lkey};
}

}  // namespace stile::movers::verbs
