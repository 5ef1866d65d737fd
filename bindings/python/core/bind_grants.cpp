#include "bind_grants.hpp"

#include "bindings.hpp"

namespace stile::python {

OwnedGrant make_grant(const Owned<Region>& owned, GrantRanges& ranges, std::uint8_t rights) {
  const std::shared_ptr<const Region> region = owned.share();
  const std::vector<ByteRange> taken = std::move(ranges.all);
  // Taking the lock back from a busy thread takes far longer than a short list does.
  std::optional<Unlocked> unlocked;
  if (taken.size() > 1024) unlocked.emplace();
  return OwnedGrant("grant", must(region->grant(taken, Rights{rights})));
}

void bind_grants(py::module_& module) {
  using Pairs = std::vector<std::pair<std::uint64_t, std::uint64_t>>;
  py::class_<GrantRanges>(module, "GrantRanges")
      .def(py::init())
      .def("extend", [](GrantRanges& self, const Pairs& pairs) {
        for (const auto& [offset, size_bytes] : pairs) self.all.push_back({offset, size_bytes});
      });

  py::class_<OwnedGrant>(module, "Grant")
      .def("handle", [](const OwnedGrant& self) { return self->handle().to_string(); })
      .def("revoke", [](const OwnedGrant& self) {
        if (self.closed()) return true;
        Grant& grant = *self;
        std::optional<Unlocked> unlocked;
        if (!grant.try_revoke()) unlocked.emplace();
        return grant.revoke().has_value();
      });
}

}  // namespace stile::python
