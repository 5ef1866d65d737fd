#include "movers/verbs/direct.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "memory/dma_buf.hpp"
#include "memory/locator.hpp"
#include "movers/verbs/verbs_mover.hpp"

namespace stile::movers::verbs {
namespace {

/// One range, on every rail.
class Exposure {
 public:
  Exposure() = default;
  Exposure(const Exposure&) = delete;
  Exposure& operator=(const Exposure&) = delete;
  ~Exposure() {
    for (const auto& [rail, entry] : entries_) rail->exposures().remove(entry);
  }

  [[nodiscard]] Status add(const std::shared_ptr<Rail>& rail,
                           const std::shared_ptr<const Memory>& memory) {
    entries_.reserve(entries_.size() + 1);
    return rail->exposures().add(memory).map([&](auto at) { entries_.emplace_back(rail, at); });
  }

 private:
  std::vector<std::pair<std::shared_ptr<Rail>, Exposures::Entries::iterator>> entries_;
};

Result<Memory> locate(MutableBytes bytes, bool readable) {
  return memory::Locator().device_of(bytes).map([&](std::optional<int> device) {
    Memory found{.bytes = bytes, .readable = readable, .device = device};
    if (!device) return found;
    found.needs_flush = !memory::orders_rdma_writes(*device);
    if (Result<memory::DmaBuf> exported = memory::export_dma_buf(bytes, *device)) {
      found.bytes = {std::bit_cast<std::byte*>(exported->address), exported->size_bytes};
      found.dma_buf = std::move(exported->file);
    }
    return found;
  });
}

}  // namespace

// Every rail has the same exposures.
bool Direct::suits(const Place& place) const {
  const auto rail = std::ranges::find_if(rails_, [](const auto& each) { return each != nullptr; });
  return (*rail)->exposures().has({place.start, place.stride.extent_of(place.size())});
}

std::unique_ptr<Mover> Direct::make(const Setting& setting) const {
  return make_mover(rails_.at(setting.lane), setting);
}

Result<std::shared_ptr<void>> Direct::expose(MutableBytes memory, bool readable) const {
  return locate(memory, readable).and_then([&](Memory found) { return expose(std::move(found)); });
}

Result<std::shared_ptr<void>> Direct::expose(Memory memory) const {
  const auto shared = std::make_shared<const Memory>(std::move(memory));
  const auto exposure = std::make_shared<Exposure>();
  for (const std::shared_ptr<Rail>& rail : rails_) {
    const Status added = rail ? exposure->add(rail, shared) : Status();
    if (added) continue;
    if (shared->device) has_missed_a_device_ = true;
    rail->note(added);
    return tl::unexpected(added.error());
  }
  return exposure;
}

}  // namespace stile::movers::verbs
