#include <pybind11/stl/filesystem.h>

#include "bind_grants.hpp"
#include "bindings.hpp"
#include "memory.hpp"
#include "stile/device.hpp"
#include "stile/shared_region.hpp"

namespace stile::python {
namespace {

using OwnedBell = Owned<Bell>;
using OwnedShared = Owned<SharedRegion>;

/// A region, and all that must outlast its registration.
class OwnedRegion {
 public:
  OwnedRegion(const OwnedNode& node, Memory memory, std::uint8_t rights, OwnedBell bell)
      : memory_(std::move(memory)),
        bell_(std::move(bell)),
        region_("region", must(node.node()->register_region(memory_.bytes, Rights{rights},
                                                            &bell_->doorbell()))) {}

  [[nodiscard]] std::string handle() const { return region_->handle().to_string(); }

  [[nodiscard]] std::uint64_t counter(std::uint64_t offset) const {
    must(region_->wait_until(offset, 0, {}));  // Sees that there is a word there.
    return read_counter(*reinterpret_cast<const std::uint64_t*>(&memory_.bytes[offset]));
  }

  [[nodiscard]] bool wait(std::uint64_t offset, std::uint64_t value, double seconds) const {
    const std::shared_ptr<Region> region = region_.share();
    const std::shared_ptr<Bell> slept_on = bell_.share();
    const Unlocked unlocked;
    return must(region->wait_until(offset, value, from_seconds(seconds)));
  }

  [[nodiscard]] OwnedGrant grant(GrantRanges& ranges, std::uint8_t rights) const {
    return make_grant(region_, ranges, rights);
  }

  /// False if a GPU that has hung may yet write to it.
  bool revoke() {
    if (region_.closed()) return is_quiet();
    if (memory_.device) {  // That can take seconds.
      const std::shared_ptr<Region> region = region_.share();
      const Unlocked unlocked;
      region->revoke();
    }
    if (region_.closed()) return is_quiet();
    const bool quiet = region_.close()->revoke().has_value();
    bell_.close();
    const Memory released = std::exchange(memory_, {});
    return quiet;
  }

 private:
  [[nodiscard]] static std::optional<DeviceWatch> watch_of(const Memory& memory) {
    if (!memory.device) return std::nullopt;
    const std::optional<int> ordinal = must(device_of(memory.bytes));
    return ordinal ? std::optional(DeviceWatch(*ordinal)) : std::nullopt;
  }
  [[nodiscard]] bool is_quiet() const { return !watch_ || !watch_->may_still_be_copying(); }

  Memory memory_;
  std::optional<DeviceWatch> watch_ = watch_of(memory_);
  OwnedBell bell_;
  Owned<Region> region_;
};

/// An exposure, and the memory that must outlast it.
class OwnedExposure {
 public:
  OwnedExposure(const OwnedNode& node, Memory memory, bool readable) : memory_(std::move(memory)) {
    const auto shared = node.node().share();
    const Unlocked unlocked;  // Pinning gigabytes takes a while.
    exposure_ = must(shared->expose(memory_.bytes, readable));
  }

  void close() {
    const Memory released = std::exchange(memory_, {});
    Exposure ending = std::exchange(exposure_, {});
    const Unlocked unlocked;
    ending = {};
  }

 private:
  Memory memory_;
  Exposure exposure_;
};

void bind_shared_region(py::module_& module) {
  using Path = std::filesystem::path;
  py::class_<OwnedShared>(module, "SharedRegion")
      .def_static("create",
                  [](const Path& path, std::uint64_t size_bytes) {
                    const Unlocked unlocked;  // Reserving gigabytes takes a while.
                    return OwnedShared("region", must(SharedRegion::create(path, size_bytes)));
                  })
      .def_static(
          "open",
          [](const Path& path) { return OwnedShared("region", must(SharedRegion::open(path))); })
      .def("memory",
           [](const OwnedShared& self) {
             return Memory{self->memory(), false, self.share()};
           })
      .def("new_bell",
           [](const OwnedShared& self) {
             return OwnedBell("region", std::shared_ptr<Doorbell>(self.share(), &self->doorbell()));
           })
      .def("counter", [](const OwnedShared& self,
                         std::uint64_t offset) { return must(self->counter(offset)); })
      .def("wait",
           [](const OwnedShared& self, std::uint64_t offset, std::uint64_t value, double seconds) {
             const std::shared_ptr<const SharedRegion> region = self.share();
             const Unlocked unlocked;
             return must(region->wait_until(offset, value, from_seconds(seconds)));
           })
      .def("abandoned", [](const OwnedShared& self) { return self->abandoned(); })
      .def("close", [](OwnedShared& self) {
        if (!self.closed()) self.close()->doorbell().ring();  // Tasks that wait will look again.
      });
}

}  // namespace

void bind_regions(py::module_& module) {
  module.def("new_alarm", &Alarms::open);
  py::class_<OwnedBell>(module, "Bell")
      .def(py::init([](const OwnedNode& node) { return node.bell(); }))
      .def("add_alarm", [](const OwnedBell& self, int alarm) { self->add(alarm); })
      .def("remove_alarm", [](const OwnedBell& self, int alarm) {
        if (!self.closed()) self->remove(alarm);
      });

  py::class_<OwnedRegion>(module, "Region")
      .def(py::init<const OwnedNode&, Memory, std::uint8_t, OwnedBell>())
      .def("handle", &OwnedRegion::handle)
      .def("counter", &OwnedRegion::counter)
      .def("wait", &OwnedRegion::wait)
      .def("grant", &OwnedRegion::grant)
      .def("revoke", &OwnedRegion::revoke);

  py::class_<OwnedExposure>(module, "Exposure")
      .def(py::init<const OwnedNode&, Memory, bool>())
      .def("close", &OwnedExposure::close);

  bind_shared_region(module);
}

}  // namespace stile::python
