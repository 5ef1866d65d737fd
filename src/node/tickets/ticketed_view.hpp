// A region as a put with a ticket sees it. That put's key is the region's, with the low 32 bits of
// the ticket's number xored in, so one ticket serves any number of regions.
#pragma once

#include <array>

#include "node/regions/region_table.hpp"
#include "node/threads/task.hpp"
#include "node/tickets/ledger.hpp"

namespace stile::node {

/// It lasts for one pin, and leave() destroys it.
class TicketedView final : public GatedView {
 public:
  /// Null if the region, which must have a ledger, has been revoked.
  [[nodiscard]] static TicketedView* pin(const std::shared_ptr<Registration>& region,
                                         RegionKey key) {
    std::unique_ptr<TicketedView> view(new TicketedView(region));
    view->key = key;
    view->rights = Rights::write;
    const auto ticket = static_cast<std::uint32_t>(protocol::raw(key) ^ protocol::raw(region->key));
    region->ledger()->begin(view->copy_, ticket, clock_now());
    if (region->pin()) return view.release();  // Last, since begin() may run out of memory.
    region->ledger()->end(view->copy_);
    return nullptr;
  }

  Errc admit(ByteRange /*request*/, ByteRange piece) override {
    const auto begin =
        reinterpret_cast<std::uintptr_t>(memory.data()) + (piece.offset - first_offset);
    // A lock waits for the stores before it. This way they miss the cache while the ledger does.
    for (std::size_t at = 0; at < std::min(piece.size_bytes + kLineBytes - 1, kPrefetchedBytes);
         at += kLineBytes) {
      // NOLINTNEXTLINE(performance-no-int-to-ptr): a prefetch takes any address.
      __builtin_prefetch(reinterpret_cast<const void*>(begin + at), 1);
    }
    const bool admitted = region().ledger()->admit(copy_, {begin, begin + piece.size_bytes});
    return admitted ? Errc::ok : Errc::access_denied;
  }

  void expect(const protocol::Layout& pages) override {
    std::array<std::uintptr_t, protocol::wire::kMaxListedPages> starts{};
    for (std::size_t at = 0; at < pages.places(); ++at)
      starts.at(at) = reinterpret_cast<std::uintptr_t>(pages.place(at).start);
    region().ledger()->prefetch(copy_, std::span(starts).first(pages.places()));
  }

  void leave() override {
    region().ledger()->end(copy_);
    delete this;
  }

 private:
  static constexpr std::uint64_t kLineBytes = 64;
  static constexpr std::uint64_t kPrefetchedBytes = 512;

  explicit TicketedView(std::shared_ptr<Registration> region) : GatedView(std::move(region)) {}

  Ledger::Copy copy_;
};

}  // namespace stile::node
