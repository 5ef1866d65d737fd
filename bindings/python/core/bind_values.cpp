// Addresses, handles, configurations and memory: what needs no node.
#include <pybind11/stl/filesystem.h>

#include <algorithm>
#include <bit>

#include "batch.hpp"
#include "bindings.hpp"
#include "config/cluster_key.hpp"
#include "stile/device.hpp"
#include "storage_lock.hpp"

namespace stile::python {
namespace {

using Path = std::filesystem::path;

py::bytes to_bytes(const ClusterKey& key) {
  return {reinterpret_cast<const char*>(key.bytes.data()), key.bytes.size()};
}

ClusterKey to_key(std::string_view secret) {
  ClusterKey key;
  if (secret.size() != key.bytes.size()) {
    throw Failure(Errc::invalid_argument, "a cluster key has 32 bytes");
  }
  std::ranges::copy(secret, key.bytes.begin());
  return key;
}

void bind_config(py::module_& module) {
  py::class_<ClusterKey>(module, "Key").def(py::init(&to_key)).def("id", &ClusterKey::id);
  module.def("generate_key", [] { return to_bytes(ClusterKey::generate()); });
  module.def("load_key", [](const Path& file) { return to_bytes(must(ClusterKey::load(file))); });
  module.def("save_key",
             [](std::string_view secret, const Path& file) { must(to_key(secret).save(file)); });

  py::class_<LaneConfig>(module, "Lane")
      .def(py::init<std::string, std::string, bool, std::string, std::string>())
      .def_readonly("listen", &LaneConfig::listen)
      .def_readonly("advertise", &LaneConfig::advertise)
      .def_readonly("fallback", &LaneConfig::fallback)
      .def_readonly("cores", &LaneConfig::cores)
      .def_readonly("rdma", &LaneConfig::rdma);

  py::class_<Config>(module, "Config")
      .def(py::init<>())
      .def_static("parse",
                  [](std::string_view toml, const Path& directory) {
                    return must(Config::parse(toml, directory));
                  })
      .def_static("on_host",
                  [](const std::string& host_port) {
                    const Unlocked unlocked;
                    return must(Config::on_host(host_port));
                  })
      .def_static("from_environment",
                  [](const std::string& host_port) {
                    // With the lock, under which Python changes the environment.
                    return must(Config::from_environment(host_port));
                  })
      .def_static("load", [](const Path& file) { return must(Config::load(file)); })
      .def_readwrite("lanes", &Config::lanes)
      .def_readwrite("insecure", &Config::insecure)
      .def_readwrite("encrypt", &Config::encrypt)
      .def_readwrite("ports", &Config::ports)
      .def_readwrite("cards", &Config::cards)
      .def("note_key_is_from_file",
           [](const Config& self) {
             if (self.key) config::note_read(*self.key, self.key_file);
           })
      .def_property(
          "key_file",
          [](const Config& self) {
            return self.key_file.empty() ? std::nullopt : std::optional(self.key_file);
          },
          [](Config& self, const Path& file) { self.key_file = file; })
      .def_readwrite("io_threads", &Config::io_threads)
      .def_readwrite("streams", &Config::streams)
      .def_readwrite("queue_depth", &Config::queue_depth)
      .def_readwrite("max_connections", &Config::max_connections)
      .def_readwrite("max_queue_pairs", &Config::max_queue_pairs)
      .def_readwrite("movers", &Config::movers)
      .def_property(
          "dscp_urgent", [](const Config& self) { return self.dscp.urgent; },
          [](Config& self, unsigned dscp) { self.dscp.urgent = dscp; })
      .def_property(
          "dscp_normal", [](const Config& self) { return self.dscp.normal; },
          [](Config& self, unsigned dscp) { self.dscp.normal = dscp; })
      .def_property(
          "dscp_bulk", [](const Config& self) { return self.dscp.bulk; },
          [](Config& self, unsigned dscp) { self.dscp.bulk = dscp; })
      .def_property(
          "key",
          [](const Config& self) {
            return self.key ? std::optional(to_bytes(*self.key)) : std::nullopt;
          },
          [](Config& self, std::string_view secret) { self.key = to_key(secret); })
      .def_property(
          "busy_poll_us", [](const Config& self) { return self.busy_poll.count(); },
          [](Config& self, std::int64_t us) { self.busy_poll = std::chrono::microseconds(us); })
      .def_property(
          "zero_copy", [](const Config& self) { return static_cast<int>(self.zero_copy); },
          [](Config& self, std::uint8_t value) { self.zero_copy = ZeroCopy{value}; });
}

Memory memory_at(std::uintptr_t address, std::size_t size_bytes, bool read_only) {
  Memory memory = Memory::at(address, size_bytes);
  if (!memory.ends_are_readable()) {
    throw Failure(Errc::invalid_argument, "there is no host memory of that size at that address");
  }
  memory.read_only = read_only;
  return locked_against_ctypes(std::move(memory));
}

Memory memory_of_array(py::handle array, std::uintptr_t address, std::size_t size_bytes,
                       bool read_only,
                       const std::vector<std::pair<std::int64_t, std::int64_t>>& strides_and_sizes,
                       std::int64_t item_bytes, bool any_order) {
  if (size_bytes == 0) return {};
  std::vector<Axis> axes;
  axes.reserve(strides_and_sizes.size());
  for (const auto& [stride, size] : strides_and_sizes) axes.push_back({stride, size});
  require_dense(std::move(axes), item_bytes, any_order);
  return locked_against_ctypes(
      Memory{Memory::at(address, size_bytes).bytes, read_only}.owned_by(array.ptr()));
}

void bind_memory(py::module_& module) {
  module.def("is_plain_buffer", [](py::handle value) { return is_plain_buffer(value.ptr()); });
  module.def("has_buffer",
             [](py::handle object) { return PyObject_CheckBuffer(object.ptr()) != 0; });

  module.def("exporter_of", [](py::handle capsule, py::handle sample, py::handle samples_capsule) {
    return py::reinterpret_borrow<py::object>(
        exporter_of(capsule.ptr(), sample.ptr(), samples_capsule.ptr()));
  });
  py::class_<Memory>(module, "Memory", py::buffer_protocol())
      .def_static(
          "of_buffer",
          [](py::handle object, bool any_order) {
            return Memory::of_buffer(object.ptr(), any_order);
          },
          py::arg(), py::arg() = false)
      .def_static("of_tensor",
                  [](py::handle capsule, bool any_order, bool known_writable) {
                    return Memory::of_tensor(capsule.ptr(), any_order, known_writable);
                  })
      .def_static("at", &memory_at)
      .def_static("of_array", &memory_of_array)
      .def("located", &Memory::located)
      .def_readonly("device", &Memory::device)
      .def("begins_in",
           [](const Memory& self, py::handle object) { return self.begins_in(object.ptr()); })
      .def("keeping", &Memory::keeping)
      .def_property_readonly("size_bytes", [](const Memory& self) { return self.bytes.size(); })
      .def_readonly("read_only", &Memory::read_only)
      .def_property_readonly(
          "address",
          [](const Memory& self) { return reinterpret_cast<std::uintptr_t>(self.bytes.data()); })
      .def_buffer([](const Memory& self) {
        return py::buffer_info(reinterpret_cast<std::uint8_t*>(self.bytes.data()),
                               static_cast<py::ssize_t>(self.bytes.size()), self.read_only);
      });

  py::class_<Batch>(module, "Batch")
      .def(py::init<>())
      .def("add", &Batch::add)
      .def("add_parts", &Batch::add_parts);

  module.def("lock_storage", [](py::handle storage, std::uintptr_t id, std::uintptr_t flag) {
    return lock_storage(storage.ptr(), id, std::bit_cast<bool*>(flag));
  });
  module.def("watch_views",
             [](py::handle numpy, std::size_t offset) { watch_views(numpy.ptr(), offset); });
  module.def("is_storage_locked", &is_storage_locked);
  module.def("unlock_all_storages", &unlock_all_storages);
  module.def("check_outside_capture", [](std::uintptr_t stream) {
    const Unlocked unlocked;
    must(check_outside_capture(std::bit_cast<void*>(stream)));
  });
  module.def("device_has_hung",
             [](int device) { return DeviceWatch::since_start(device).may_still_be_copying(); });
}

}  // namespace

void bind_values(py::module_& module) {
  module.def("normal_address",
             [](std::string_view text) { return must(Address::parse(text)).to_string(); });
  module.def("parse_handle", [](std::string_view text) {
    const RegionHandle handle = must(RegionHandle::parse(text));
    return std::tuple(static_cast<std::uint64_t>(handle.key), handle.size_bytes,
                      static_cast<int>(handle.rights), handle.owner);
  });
  module.def("format_handle",
             [](RemoteAddress start, std::uint64_t size_bytes, std::uint8_t rights) {
               return RegionHandle{start.key, size_bytes, Rights{rights}, start.owner}.to_string();
             });
  bind_config(module);
  bind_memory(module);
}

}  // namespace stile::python
