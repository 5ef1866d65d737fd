#include "movers/verbs/direct.hpp"

#include <algorithm>
#include <utility>

#include "lanes/rdma/forks.hpp"
#include "memory/locator.hpp"
#include "movers/verbs/verbs_mover.hpp"
#include "os/memory_map.hpp"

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
  const Result<std::optional<int>> device = memory::Locator().device_of(bytes);
  if (!device) return tl::unexpected(device.error());
  if (*device) return Memory{.bytes = bytes, .readable = readable, .device = *device};
  const os::Backing backing = os::MemoryMap().backing(bytes);
  if (backing.is_private && !lanes::rdma::forks_copy_pinned_pages()) {
    return fail(Errc::system,
                "this kernel cannot keep private memory pinned across a fork; use a shared "
                "mapping, or Linux 5.13 or later");
  }
  if (backing.is_on_disk && !readable) {
    return fail(Errc::system,
                "a card may not write to a file on a disk; keep the file on tmpfs or hugetlbfs");
  }
  return Memory{.bytes = bytes, .readable = readable, .is_on_disk = backing.is_on_disk};
}

}  // namespace

Rail& Direct::any_rail() const {
  return **std::ranges::find_if(rails_, [](const auto& each) { return each != nullptr; });
}

// Every rail has the same exposures.
bool Direct::suits(const Place& place) const {
  return any_rail().exposures().has({place.start, place.stride.extent_of(place.size())});
}

std::unique_ptr<Mover> Direct::make(const Setting& setting) const {
  return make_mover(rails_.at(setting.lane), setting);
}

Result<std::shared_ptr<void>> Direct::expose(MutableBytes memory, bool readable) const {
  const Result<Memory> found = locate(memory, readable);
  if (found) return expose(*found);
  if (found.error().code() == Errc::system) any_rail().note(tl::unexpected(found.error()));
  return tl::unexpected(found.error());
}

Result<std::shared_ptr<void>> Direct::expose(const Memory& memory) const {
  const auto shared = std::make_shared<const Memory>(memory);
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
