// src/mooncake, for stile.mooncake.
#include <fmt/core.h>

#include <cmath>
#include <cstring>

#include "bindings.hpp"
#include "interruptibly.hpp"
#include "memory.hpp"
#include "mooncake/engine.hpp"
#include "mooncake/names.hpp"
#include "mooncake/notify.hpp"
#include "mooncake/setup.hpp"

namespace stile::python {
namespace {

using mooncake::Call;
using mooncake::Engine;
using mooncake::Interrupted;
using mooncake::Request;
using mooncake::SharedRequest;
using mooncake::Spans;
using mooncake::Tuning;
using Numbers = mooncake::Numbers;
using Self = Owned<Engine>;

Failure out_of_range(const std::string& number) {
  return {Errc::invalid_argument, fmt::format("{} is neither an address nor a length", number)};
}

std::optional<Numbers> numbers_in_array(py::handle array) {
  if (PyObject_CheckBuffer(array.ptr()) == 0) return std::nullopt;
  const py::buffer_info lent = py::reinterpret_borrow<py::buffer>(array).request();
  const bool is_signed = lent.format == "l" || lent.format == "q";
  const bool is_unsigned = lent.format == "L" || lent.format == "Q";
  if (lent.ndim != 1 || lent.itemsize != 8 || !(is_signed || is_unsigned)) return std::nullopt;
  Numbers numbers(static_cast<std::size_t>(lent.size));
  const auto* next = static_cast<const std::byte*>(lent.ptr);
  for (std::uint64_t& number : numbers) {
    std::memcpy(&number, std::exchange(next, next + lent.strides[0]), sizeof number);
    const auto as_signed = static_cast<std::int64_t>(number);
    if (is_signed && as_signed < 0) throw out_of_range(std::to_string(as_signed));
  }
  return numbers;
}

std::uint64_t number_of(py::handle value) {
  const auto integer = py::reinterpret_steal<py::object>(PyNumber_Index(value.ptr()));
  if (!integer) throw py::error_already_set();
  const std::uint64_t number = PyLong_AsUnsignedLong(integer.ptr());
  if (number == UINT64_MAX && PyErr_Occurred() != nullptr) {
    PyErr_Clear();
    throw out_of_range(py::str(integer));
  }
  return number;
}

/// Any iterable of integers. An array of 8-byte ones is read directly.
Numbers numbers_of(py::handle integers) {
  if (auto numbers = numbers_in_array(integers)) return std::move(*numbers);
  Numbers numbers;
  if (PyList_CheckExact(integers.ptr())) numbers.reserve(py::len(integers));
  for (const py::handle each : integers) numbers.push_back(number_of(each));
  return numbers;
}

std::vector<Numbers> lists_of(py::handle lists) {
  std::vector<Numbers> all;
  for (const py::handle each : lists) all.push_back(numbers_of(each));
  return all;
}

/// Bases, capacities and offsets.
mooncake::Allocations allocations_of(const py::tuple& parts) {
  return {numbers_of(parts[0]), numbers_of(parts[1]), lists_of(parts[2])};
}

/// Makes a call of the engine's while other Python threads run, and signal handlers too.
template <typename Wait>
auto waiting(const Self& self, const Wait& wait) {
  Engine& engine = *self;
  bool has_raised = false;
  std::optional<Unlocked> unlocked(std::in_place);
  auto result = wait(engine, [&] {
    unlocked.reset();
    park_if_exiting([&] { has_raised = PyErr_CheckSignals() != 0; });
    unlocked.emplace();
    return has_raised;
  });
  unlocked.reset();
  if (has_raised) throw py::error_already_set();
  return must(std::move(result));
}

/// Any thread may call, copy or drop the result. Whatever `function` raises counts as a lack of
/// memory, which is all that the engine expects.
template <typename Result, typename... Arguments, typename Invoke>
std::function<Result(Arguments...)> stand_in(py::handle function, Invoke invoke) {
  const std::shared_ptr<PyObject> kept(function.inc_ref().ptr(), [](PyObject* object) {
    const py::gil_scoped_acquire locked;
    Py_DECREF(object);
  });
  return [kept, invoke](Arguments... arguments) -> Result {
    const py::gil_scoped_acquire locked;
    try {
      return invoke(py::handle(kept.get()), arguments...);
    } catch (py::error_already_set& error) {
      if (!error.matches(PyExc_MemoryError)) error.discard_as_unraisable("a stand-in");
      throw std::bad_alloc();
    }
  };
}

/// Only tests give any.
void tune(Tuning& tuning, const std::string& name, py::handle value) {
  if (name == "name_lease_s") {
    tuning.name_lease = std::chrono::seconds(number_of(value));
  } else if (name == "copy_life_s" || name == "name_life_s") {
    (name == "copy_life_s" ? tuning.copy_life : tuning.name_life) =
        from_seconds(value.cast<double>());
  } else if (name == "http_look_every_s") {
    tuning.http_look_every = from_seconds(value.cast<double>());
  } else if (name == "many_names") {
    tuning.many_names = number_of(value);
  } else if (name == "most_resting" || name == "most_resting_bytes") {
    (name == "most_resting" ? tuning.most_resting : tuning.most_resting_bytes) = number_of(value);
  } else if (name == "streak") {
    tuning.streak = value.cast<unsigned>();
  } else if (name == "ports_file") {
    tuning.ports_file = value.cast<std::string>();
  } else if (name == "read_clock") {
    tuning.read_clock = stand_in<Duration, clockid_t>(value, [](py::handle call, clockid_t clock) {
      return from_seconds(call(clock).cast<double>());
    });
  } else if (name == "before_question") {
    tuning.before_question = stand_in<void>(value, [](py::handle call) { call(); });
  } else if (name == "after_answer") {
    const auto invoke = [](py::handle call, RegionKey key, std::span<std::byte> answer) {
      const auto size = static_cast<py::ssize_t>(answer.size());
      call(static_cast<std::uint64_t>(key), py::memoryview::from_memory(answer.data(), size));
    };
    tuning.after_answer = stand_in<void, RegionKey, std::span<std::byte>>(value, invoke);
  } else {
    throw Failure(Errc::invalid_argument, "an engine has no " + name);
  }
}

/// Gives the node, the engine, its port for peers and the warnings. It reads the environment with
/// the lock, under which Python changes that.
py::tuple start_engine(const std::string& local_hostname, const std::string& metadata_server,
                       const std::string& cards, const py::dict& changes) {
  Tuning tuning;
  for (const auto& [name, value] : changes) tune(tuning, name.cast<std::string>(), value);
  auto directory = must(mooncake::Directory::open(metadata_server, tuning));
  std::unique_ptr<OwnedNode> owner;
  const auto start = [&](const Config& config) -> Result<std::shared_ptr<Node>> {
    try {
      owner = std::make_unique<OwnedNode>(config);
      return owner->node().share();
    } catch (const Failure& failure) {
      return tl::unexpected(failure.error());
    }
  };
  const auto resolve = [](std::string_view text) {
    const Unlocked unlocked;
    return SocketAddress::resolve(text);
  };
  mooncake::Setup setup(local_hostname, directory->traits, tuning, {start, resolve});
  const std::shared_ptr<Node> node = must(setup.start_node(cards));
  const std::uint32_t port = must(setup.port_for_peers(*node));
  Self engine("engine", node, must(mooncake::Buffers::serve(*node)), std::move(directory),
              setup.timeout(), tuning);
  py::list warnings;
  for (const std::string& line : setup.warnings()) warnings.append(to_text(line));
  return py::make_tuple(std::move(owner), std::move(engine), port, warnings);
}

void claim(const Self& self, const OwnedNode& owner, const std::string& name) {
  until_interrupted(
      [&, engine = self.share()](const auto& stop) { return engine->claim(name, stop); },
      owner.closing());
}

void outlast_predecessor(const Self& self, const OwnedNode& owner) {
  until_interrupted(
      [engine = self.share()](const auto& stop) { return engine->outlast_predecessor(stop); },
      owner.closing());
}

py::bytes read_bytes(const Self& self, py::handle address, py::handle size_bytes) {
  py::object copy;
  must(self->access(number_of(address), number_of(size_bytes), [&](std::span<std::byte> bytes) {
    copy = py::bytes(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }));
  return copy;
}

void write_bytes(const Self& self, py::handle address, const Memory& data) {
  must(self->access(number_of(address), data.bytes.size(), [&](std::span<std::byte> into) {
    if (!into.empty()) std::memmove(into.data(), data.bytes.data(), into.size());
  }));
}

py::list unfinished(const Self& self, bool only_notifying) {
  py::list requests;
  if (self.inherited()) return requests;
  for (const Engine::Submitted& each : self->unfinished()) {
    if (each.notifies || !only_notifying) requests.append(each.request);
  }
  return requests;
}

bool wait(Request& self, double seconds) {
  if (seconds <= 0 || !self.is_running()) return self.wait({});
  const Unlocked unlocked;
  return self.wait(from_seconds(seconds));
}

void abandon(Request& self) {
  self.abandon();
  while (!wait(self, 1)) continue;
}

void bind_requests(py::module_& module) {
  using SharedSpans = std::shared_ptr<Spans>;
  py::class_<Spans, SharedSpans>(module, "Spans")
      .def(py::init([](py::handle local, py::handle remote, py::handle sizes_bytes) {
        return std::make_shared<Spans>(
            must(Spans::of(numbers_of(local), numbers_of(remote), numbers_of(sizes_bytes))));
      }))
      .def_static("of_pages",
                  [](py::handle local, py::handle remote, py::handle fields) {
                    return std::make_shared<Spans>(must(Spans::of_pages(
                        numbers_of(local), numbers_of(remote), numbers_of(fields))));
                  })
      .def_static("of_fragments",
                  [](const py::tuple& local, const py::tuple& remote, py::handle sizes_bytes) {
                    return std::make_shared<Spans>(must(Spans::of_fragments(
                        allocations_of(local), allocations_of(remote), lists_of(sizes_bytes))));
                  })
      .def("devices", [](const Spans& self) { return must(self.devices()); });

  py::class_<Request, SharedRequest>(module, "Transfer")
      .def("is_held",
           [](const Request& self) {
             return self.transfer() != nullptr && self.transfer()->state() == TransferState::held;
           })
      .def("peer",
           [](const Request& self) {
             const std::optional<Address> peer = self.peer();
             return peer ? std::optional(peer->to_string()) : std::nullopt;
           })
      .def("cancel", &Request::cancel)
      .def("abandon", &abandon)
      .def("wait", &wait)
      .def("error", [](const Request& self) { return to_exception(self.error()); });

  py::class_<Call, std::shared_ptr<Call>>(module, "Call")
      .def("take_spans", [](Call& self, Spans& spans) { self.set_spans(std::exchange(spans, {})); })
      .def("set_notification",
           [](Call& self, std::string_view name, std::string_view message) {
             self.set_notification(mooncake::Notify{name, message}.pack());
           })
      .def("transfer", [](const Call& self) { return self.request(); });

  module.def("unpack_notify", [](std::string_view data) {
    const auto [name, message] = mooncake::Notify::unpack(data);
    return std::pair(py::bytes(name), py::bytes(message));
  });
}

}  // namespace

void bind_mooncake(py::module_& module) {
  bind_requests(module);
  module.def("start_engine", &start_engine);
  module.def("tagged_port", &mooncake::tagged);

  using SharedCall = std::shared_ptr<Call>;
  py::class_<Self>(module, "Engine")
      .def("claim", &claim)
      .def("outlast_predecessor", &outlast_predecessor)
      .def("register",
           [](const Self& self, py::handle addresses, py::handle sizes_bytes, bool for_peers) {
             const Numbers starts = numbers_of(addresses);
             const Numbers sizes = numbers_of(sizes_bytes);
             return must(self->register_memory(starts, sizes, for_peers));
           })
      .def("unregister",
           [](const Self& self, const Numbers& starts) {
             return waiting(self, [&](Engine& engine, const Interrupted& interrupted) {
               return engine.unregister_memory(starts, interrupted);
             });
           })
      .def("timeout_s",
           [](const Self& self) { return std::chrono::duration<double>(self->timeout()).count(); })
      .def("allocate",
           [](const Self& self, py::handle size_bytes) {
             return must(self->allocate(number_of(size_bytes)));
           })
      .def("free",
           [](const Self& self, std::uint64_t address) {
             return waiting(self, [&](Engine& engine, const Interrupted& interrupted) {
               return engine.free(address, interrupted);
             });
           })
      .def("read_bytes", &read_bytes)
      .def("write_bytes", &write_bytes)
      .def("begin", [](const Self& self, const std::string& name,
                       bool is_write) { return must(self->begin(name, is_write)); })
      .def("carry",
           [](const Self& self, const SharedCall& call) {
             waiting(self, [&](Engine& engine, const Interrupted& interrupted) {
               return engine.carry(call, interrupted);
             });
           })
      .def("prepare",
           [](const Self& self, Call& call, double prompt_s) {
             const Duration prompt =
                 std::isinf(prompt_s) ? Duration::max() : from_seconds(prompt_s);
             waiting(self, [&](Engine& engine, const Interrupted& interrupted) {
               return engine.prepare(call, prompt, interrupted);
             });
           })
      .def("submit", [](const Self& self, const SharedCall& call) { must(self->submit(call)); })
      .def("probe",
           [](const Self& self, const std::string& name) {
             return waiting(self, [&](Engine& engine, const Interrupted& interrupted) {
               return engine.probe(name, interrupted);
             });
           })
      .def("unfinished", &unfinished, py::arg("only_notifying") = false)
      // Signals stay pending, since a finalizer could not tell its caller that it had stopped
      // early.
      .def("end_doubts",
           [](const Self& self, double grace_s) {
             const Unlocked unlocked;
             if (!self.inherited()) self->end_doubts(from_seconds(grace_s));
           })
      .def("close", [](const Self& self) {
        const Unlocked unlocked;
        if (!self.inherited()) self->close();
      });
}

}  // namespace stile::python
