#include "bind_nixl.hpp"

#include <deque>

#include "bindings.hpp"
#include "integers.hpp"
#include "nixl/agent.hpp"
#include "nixl/completion_monitor.hpp"
#include "nixl/exchanger.hpp"
#include "nixl/listener.hpp"
#include "nixl/mailbox.hpp"
#include "nixl/packing.hpp"

namespace stile::python {
namespace {

using nixl::Agent;
using nixl::PreparedList;

/// The columns of NIXL's descriptors. Only strided ones have the last two.
enum Column : std::uint8_t { address, size, device, stride, count };
constexpr std::size_t kPlainColumns = 3;

/// Runs signal handlers for a wait that has given up the interpreter's lock. What one raises is
/// kept, so that the call can finish in order.
class Interruption {
 public:
  [[nodiscard]] nixl::IsInterrupted check() {
    return [this, thread = PyThreadState_Get()] {
      if (raised_) return true;
      park_if_exiting([&] {
        PyEval_RestoreThread(thread);
        if (PyErr_CheckSignals() != 0) raised_.emplace();
      });
      PyEval_SaveThread();
      return raised_.has_value();
    };
  }

  void rethrow() const {
    if (raised_) throw py::error_already_set(*raised_);
  }

 private:
  std::optional<py::error_already_set> raised_;
};

/// Each of its calls that can wait gives up the interpreter's lock.
class OwnedAgent {
 public:
  OwnedAgent(const OwnedNode& node, const std::string& name)
      : running_("agent", node.node().share(), name) {}

  [[nodiscard]] bool closed() const { return running_.closed(); }

  struct Running {
    Running(std::shared_ptr<Node> its_node, const std::string& name)
        : node(std::move(its_node)), agent(must(nixl::Backend::start(*node, name))) {}

    std::shared_ptr<Node> node;
    Agent agent;
    nixl::Mailbox mailbox{agent.backend()};
    nixl::Exchanger exchanger{*node, agent};
    std::mutex listening;
    std::unique_ptr<nixl::Listener> listener;
  };

  /// `call` takes the agent, or all its parts.
  template <typename Call>
  auto unlocked(const Call& call) const {
    const std::shared_ptr<Running> kept = running_.share();
    const Unlocked unlocked;
    if constexpr (std::is_invocable_v<Call, Agent&>) {
      return call(kept->agent);
    } else {
      return call(*kept);
    }
  }

  /// Gives the port.
  [[nodiscard]] std::uint16_t listen(const Config& config, std::uint16_t port) const {
    return must(unlocked([&](Running& parts) {
      return nixl::Listener::start(parts.agent, config, port).map([&](auto listener) {
        const std::lock_guard lock(parts.listening);
        parts.listener = std::move(listener);
        return parts.listener->port();
      });
    }));
  }

  /// Appends each message to its sender's list. It keeps the interpreter's lock, so that neither
  /// another thread nor a signal's handler comes between taking one and appending it.
  void receive(const py::dict& into) try {
    const std::shared_ptr<Running> kept = running_.share();
    nixl::Messages messages;
    kept->mailbox.receive(messages);
    std::ranges::move(messages, std::back_inserter(taken_));
    while (!taken_.empty()) {
      const std::string name = taken_.front().first;
      // Making these two may collect garbage, which runs any code.
      const py::list fresh;
      const py::str sender = to_text(name);
      if (taken_.empty() || taken_.front().first != name) continue;
      PyObject* const list = PyDict_SetDefault(into.ptr(), sender.ptr(), fresh.ptr());
      if (list == nullptr) throw py::error_already_set();
      const py::bytes text(taken_.front().second);
      taken_.pop_front();
      if (PyList_CheckExact(list) == 0) {
        py::handle(list).attr("append")(text);
      } else if (PyList_Append(list, text.ptr()) != 0) {
        throw py::error_already_set();
      }
    }
  } catch (...) {
    put_back(py::dict());
    throw;
  }

  /// Undoes receive(), for a caller that could not hand them over.
  void put_back(const py::dict& taken) {
    nixl::Messages messages;
    for (const auto& [sender, texts] : taken) {
      for (const py::handle text : texts)
        messages.emplace_back(sender.cast<std::string>(), text.cast<std::string>());
    }
    messages.insert(messages.end(), taken_.begin(), taken_.end());
    if (messages.empty() || running_.closed() || running_.inherited()) return;
    running_->mailbox.put_back(std::move(messages));
    taken_.clear();
  }

  void wait() const {
    if (running_.closed()) return;
    Interruption interruption;
    unlocked([check = interruption.check()](Running& parts) {
      parts.exchanger.wait();
      parts.agent.backend().wait(check);
    });
    interruption.rethrow();
  }

  [[nodiscard]] bool awaits_a_peer() const {
    return unlocked([](Agent& agent) { return agent.backend().awaits_a_peer(); });
  }

  void log_unfinished() const {
    if (!running_.closed()) unlocked([](Agent& agent) { agent.backend().log_unfinished(); });
  }

  [[nodiscard]] double deadline_s() const {
    const auto deadline = unlocked([](Agent& agent) { return agent.backend().deadline(); });
    return std::chrono::duration<double>(deadline).count();
  }

  void flush() const {
    if (running_.closed()) return;
    Interruption interruption;
    unlocked([check = interruption.check()](Running& parts) {
      parts.exchanger.wait();
      parts.exchanger.close();
      parts.agent.backend().flush(check);
    });
    interruption.rethrow();
  }

  /// Gives the error of any notification that was lost, unless the caller has been told.
  [[nodiscard]] Status close(py::dict held, bool waits) {
    if (running_.closed()) return {};
    Interruption interruption;
    const nixl::IsInterrupted check = waits ? interruption.check() : [] { return true; };
    auto [status, losses] = unlocked([&](Running& parts) {
      {
        const std::lock_guard lock(parts.listening);
        parts.listener.reset();
      }
      parts.mailbox.close();
      const Status closed = parts.agent.backend().close(check);
      parts.exchanger.wait();
      parts.exchanger.close();
      return std::pair(closed, parts.agent.backend().take_losses());
    });
    if (!status) held.inc_ref();  // A device that hangs may yet write it.
    running_.close();
    if (status) held.clear();
    interruption.rethrow();
    return losses;
  }

 private:
  Owned<Running> running_;
  std::deque<nixl::Messages::value_type> taken_;  // Only while a call is handing them over.
};

/// Only a thread that has the interpreter's lock changes which requests it watches.
struct OwnedCompletions {
  Owned<nixl::CompletionMonitor> monitor;
  py::dict handles;  ///< Of those, by their requests' addresses.

  static py::int_ key_of(const nixl::Request& request) {
    return {reinterpret_cast<std::uintptr_t>(&request)};
  }

  [[nodiscard]] py::list take() const {
    py::list taken;
    for (const auto& [request, succeeded] : monitor->take()) {
      const py::object handle = handles.attr("pop")(key_of(*request), py::none());
      if (!handle.is_none()) taken.append(py::make_tuple(handle, succeeded ? "DONE" : "ERR"));
    }
    return taken;
  }
};

struct OwnedRequest {
  Owned<nixl::Request> request;
  std::uint64_t descriptors = 0;
  std::weak_ptr<OwnedCompletions> watcher{};

  void leave_monitor() {
    const auto left = std::exchange(watcher, {}).lock();
    if (!left || left->monitor.closed()) return;
    left->monitor->forget(*request);
    left->handles.attr("pop")(OwnedCompletions::key_of(*request), py::none());
  }
};

using OwnedNotifications = Owned<nixl::NotificationMonitor>;

nixl::Strided descriptor(const Integers& descriptors, std::size_t index) {
  if (descriptors.columns < kPlainColumns) throw Failure(Errc::invalid_argument, "too few columns");
  const auto row = descriptors.row(index);
  if (row.size() <= count) return {row[address], row[size]};
  return {row[address], row[size], row[stride], row[count]};
}

std::vector<ByteRange> ranges_of(const Integers& descriptors) {
  std::vector<ByteRange> ranges;
  for (std::size_t at = 0; at < descriptors.rows(); ++at) {
    const nixl::Strided each = descriptor(descriptors, at);
    ranges.push_back({each.address, each.size_bytes});
  }
  return ranges;
}

template <Status (Agent::*Change)(std::span<const ByteRange>)>
void change_registrations(const OwnedAgent& self, const Integers& descriptors) {
  must(self.unlocked([&](Agent& agent) { return (agent.*Change)(ranges_of(descriptors)); }));
}

py::bytes metadata(const OwnedAgent& self, const Integers* only) {
  return {must(self.unlocked([&](Agent& agent) {
    return only != nullptr ? agent.partial_metadata(ranges_of(*only)) : agent.metadata();
  }))};
}

PreparedList prepare(const OwnedAgent& self, const std::string& name, const Integers& descriptors) {
  return self.unlocked([&](Agent& agent) {
    PreparedList list = must(agent.new_list(name));
    for (std::size_t at = 0, rows = descriptors.rows(); at < rows; ++at) {
      const nixl::Strided each = descriptor(descriptors, at);
      must(list.append(each, nixl::Stamp(descriptors.row(at)[device])));
    }
    return list;
  });
}

Integers stamp(const OwnedAgent& self, const Integers& descriptors) {
  if (self.closed()) return descriptors;
  return self.unlocked([&](Agent& agent) {
    std::vector<ByteRange> ranges;
    std::vector<nixl::Stamp> stamps;
    for (std::size_t at = 0, rows = descriptors.rows(); at < rows; ++at) {
      const nixl::Strided each = descriptor(descriptors, at);
      ranges.push_back({each.address, each.size_bytes});
      stamps.emplace_back(descriptors.row(at)[device]);
    }
    agent.stamp(ranges, stamps);
    Integers stamped = descriptors;
    for (std::size_t at = 0; at < stamps.size(); ++at)
      stamped.values[at * stamped.columns + device] = stamps[at].word();
    return stamped;
  });
}

OwnedRequest plan(const OwnedAgent& self, bool write, const PreparedList& local,
                  const Integers* local_indices, const PreparedList& remote,
                  const Integers* remote_indices) {
  nixl::Selection here{local};
  nixl::Selection there{remote};
  if (local_indices != nullptr) here.indices = local_indices->values;
  if (remote_indices != nullptr) there.indices = remote_indices->values;
  const auto operation = write ? nixl::Operation::write : nixl::Operation::read;
  auto made = must(self.unlocked([&](Agent& agent) { return agent.plan(operation, here, there); }));
  return {Owned<nixl::Request>("transfer", std::move(made)), here.size()};
}

/// It is one call, so that no signal's handler comes between the post and the monitor.
void post(const OwnedAgent& self, OwnedRequest& owned, const std::optional<std::string>& message,
          const std::shared_ptr<OwnedCompletions>& watcher, const py::object& handle) {
  nixl::Request& request = *owned.request;
  const auto monitor = watcher ? watcher->monitor.share() : nullptr;
  if (!owned.watcher.expired() && request.check().value_or(true)) owned.leave_monitor();
  must(self.unlocked([&](Agent& agent) { return request.post(agent.backend(), message); }));
  owned.leave_monitor();  // If the last post ended in between.
  if (!monitor) return;
  owned.watcher = watcher;
  watcher->handles[OwnedCompletions::key_of(request)] = handle;
  monitor->watch(owned.request.share());
}

auto telemetry(const OwnedRequest& self) {
  const auto [started, posted, ended] = self.request->times();
  const std::chrono::microseconds us(1);
  return std::tuple(started.time_since_epoch() / us, (posted - started) / us,
                    (ended - started) / us, self.request->size_bytes(), self.descriptors);
}

/// NIXL pickles descriptors, which would let a peer run code here.
py::bytes serialize(const Integers& descriptors, std::uint64_t tag) {
  std::string bytes;
  {
    const Unlocked unlocked;
    bytes.reserve((descriptors.values.size() + 2) * sizeof tag);
    nixl::pack(bytes, tag);
    for (const std::uint64_t value : descriptors.values) nixl::pack(bytes, value);
    bytes = nixl::with_checksum(std::move(bytes));
  }
  py::bytes copy(nullptr, bytes.size());
  char* const room = PyBytes_AS_STRING(copy.ptr());
  const Unlocked unlocked;
  bytes.copy(room, bytes.size());
  std::string().swap(bytes);
  return copy;
}

std::pair<std::uint64_t, Integers> deserialize(const py::bytes& data) {
  const auto checked = static_cast<std::string_view>(data);
  const Unlocked unlocked;
  std::string_view bytes = must(nixl::without_checksum(checked));
  std::uint64_t tag = 0;
  if (!nixl::unpack(bytes, tag) || bytes.size() % (kPlainColumns * sizeof tag) != 0) {
    throw Failure(Errc::invalid_argument, "the bytes are not a list of descriptors");
  }
  Integers descriptors{kPlainColumns, {}};
  descriptors.values.reserve(bytes.size() / sizeof tag);
  for (std::uint64_t value = 0; nixl::unpack(bytes, value);) descriptors.values.push_back(value);
  return {tag, std::move(descriptors)};
}

void bind_requests(py::module_& module) {
  py::class_<Integers>(module, "Integers")
      .def(py::init(&Integers::read))
      .def_static("deserialize", &deserialize)
      .def("serialize", &serialize)
      .def("rows", &Integers::rows)
      .def("values", [](const Integers& self) { return self.values; })
      .def("row", [](const Integers& self, std::size_t index) {
        if (index >= self.rows()) throw py::index_error();
        std::vector row(self.row(index).begin(), self.row(index).end());
        if (row.size() > device) row[device] = nixl::Stamp(row[device]).device();
        return row;
      });
  [[maybe_unused]] const py::class_<PreparedList> list(module, "NixlList");
  py::class_<OwnedRequest>(module, "NixlRequest")
      .def("was_posted", [](const OwnedRequest& self) { return self.request->was_posted(); })
      .def("check", [](const OwnedRequest& self) { return must(self.request->check()); })
      .def("cancel", [](const OwnedRequest& self) { self.request->cancel(); })
      .def("telemetry", &telemetry)
      .def("leave_monitor", &OwnedRequest::leave_monitor)
      .def("abort", [](const OwnedRequest& self) {
        if (self.request.inherited() || self.request->check().value_or(true)) return;
        nixl::Request& request = *self.request;
        const Unlocked unlocked;
        request.abort();
      });
}

py::list take_notifications(const OwnedNotifications& self, double timeout_s) {
  nixl::NotificationMonitor& monitor = *self;
  const auto messages = [&] {
    const Unlocked unlocked;
    return monitor.take(from_seconds(timeout_s));
  }();
  py::list taken;
  for (const auto& [receiver, sender, text] : must(messages))
    taken.append(py::make_tuple(to_text(receiver), to_text(sender), py::bytes(text)));
  return taken;
}

void bind_monitors(py::module_& module) {
  using Completions = const OwnedCompletions&;
  py::class_<OwnedCompletions, std::shared_ptr<OwnedCompletions>>(module, "NixlCompletions")
      .def(py::init([](const OwnedAgent& owner, py::dict handles) {
        auto monitor = owner.unlocked([](Agent& agent) {
          return Owned<nixl::CompletionMonitor>("monitor", agent.backend());
        });
        return OwnedCompletions{std::move(monitor), std::move(handles)};
      }))
      .def("descriptor", [](Completions self) { return must(self.monitor->descriptor()); })
      .def("size", [](Completions self) { return self.monitor->size(); })
      .def("take", &OwnedCompletions::take)
      .def("wait", [](Completions self, bool for_all, double timeout_s) {
        nixl::CompletionMonitor& monitor = *self.monitor;
        const Unlocked unlocked;
        return monitor.wait(for_all, from_seconds(timeout_s));
      });
  py::class_<OwnedNotifications>(module, "NixlNotifications")
      .def(py::init([] { return OwnedNotifications("monitor", must(nixl::Flag::make())); }))
      .def("descriptor", [](const OwnedNotifications& self) { return must(self->descriptor()); })
      .def("take_into",
           [](const OwnedNotifications& self, const py::list& into, double timeout_s) {
             into.attr("extend")(take_notifications(self, timeout_s));
             return !into.empty();
           })
      .def("remind",
           [](const OwnedNotifications& self) {
             if (!self.closed()) self->remind();
           })
      .def("close", [](const OwnedNotifications& self) {
        if (!self.closed()) self->close();
      });
}

void bind_exchange(py::class_<OwnedAgent>& agent) {
  using Self = const OwnedAgent&;
  using Text = const std::string&;
  using Parts = OwnedAgent::Running&;
  agent.def("listen", &OwnedAgent::listen)
      .def("send_metadata",
           [](Self self, Text to, Text metadata) {
             must(self.unlocked([&](Parts parts) { return parts.exchanger.send(to, metadata); }));
           })
      .def("fetch_metadata",
           [](Self self, Text from, Text name) {
             must(self.unlocked([&](Parts parts) { return parts.exchanger.fetch(from, name); }));
           })
      .def("invalidate_metadata", [](Self self, Text at) {
        must(self.unlocked([&](Parts parts) { return parts.exchanger.invalidate(at); }));
      });
}

}  // namespace

void bind_nixl(py::module_& module) {
  using Self = const OwnedAgent&;
  using Text = const std::string&;
  using Parts = OwnedAgent::Running&;
  bind_requests(module);
  py::class_<OwnedAgent> type(module, "NixlAgent");
  bind_monitors(module);
  bind_exchange(type);
  type.def(py::init<const OwnedNode&, Text>())
      .def("register", &change_registrations<&Agent::register_memory>)
      .def("deregister", &change_registrations<&Agent::deregister_memory>)
      .def("metadata", &metadata)
      .def("add_peer",
           [](Self self, Text metadata) {
             const auto add = [&](Agent& agent) { return agent.add_peer(metadata); };
             return py::bytes(must(self.unlocked(add)));
           })
      .def("remove_peer",
           [](Self self, Text name) {
             return self.unlocked([&](Agent& agent) { return agent.remove_peer(name); });
           })
      .def("stamp", &stamp)
      .def("prepare", &prepare)
      .def("plan", &plan)
      .def("post", &post)
      .def("send",
           [](Self self, Text name, Text message) {
             must(self.unlocked([&](Agent& agent) { return agent.backend().send(name, message); }));
           })
      .def("receive", &OwnedAgent::receive)
      .def("descriptor",
           [](Self self) {
             return must(self.unlocked([](Parts parts) { return parts.mailbox.descriptor(); }));
           })
      .def("subscribe",
           [](Self self, Text prefix, const OwnedNotifications& owned) {
             const auto& monitor = owned.share();
             must(self.unlocked(
                 [&](Parts parts) { return parts.mailbox.subscribe(prefix, monitor); }));
           })
      .def("unsubscribe",
           [](Self self, Text prefix, const OwnedNotifications& owned) {
             const auto& monitor = *owned;
             return self.unlocked(
                 [&](Parts parts) { return parts.mailbox.unsubscribe(prefix, monitor); });
           })
      .def("put_back", &OwnedAgent::put_back)
      .def("wait", &OwnedAgent::wait)
      .def("awaits_a_peer", &OwnedAgent::awaits_a_peer)
      .def("log_unfinished", &OwnedAgent::log_unfinished)
      .def("deadline_s", &OwnedAgent::deadline_s)
      .def("flush", &OwnedAgent::flush)
      .def("close", [](OwnedAgent& self, const py::dict& held, bool raises, bool waits) {
        const Status losses = self.close(held, waits);
        if (raises) must(losses);
      });
}

}  // namespace stile::python
