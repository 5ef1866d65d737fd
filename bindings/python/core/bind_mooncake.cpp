// The part of stile.mooncake that touches memory. The rest finds peers, and gives Mooncake's codes.
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <thread>

#include "bindings.hpp"
#include "interruptibly.hpp"
#include "mooncake/buffers.hpp"
#include "mooncake/managed_memory.hpp"
#include "mooncake/request.hpp"
#include "stile/leased_names.hpp"

namespace stile::python {
namespace {

using namespace std::chrono_literals;
using Kind = Request::Kind;

/// How late Ctrl-C can be.
constexpr auto kLongestSleep = 50ms;
/// How often a waiter looks whether a deferred transfer has started.
constexpr auto kDeferredPoll = 2ms;

struct Engine {
  Engine(const std::shared_ptr<Node>& its_node, std::chrono::nanoseconds copy_life,
         std::chrono::nanoseconds its_deadline)
      : node(its_node),
        deadline(its_deadline),
        buffers(*its_node),
        peers(copy_life),
        transfers(*its_node) {
    transfers.make_failures_final();  // The peer has no grant to revoke.
    transfers.give_up_on_absent_peers();
  }

  std::weak_ptr<Node> node;
  const std::chrono::nanoseconds deadline;  ///< Of its transfers, and of its questions.
  Buffers buffers;
  PeerRecords peers;
  std::vector<SharedRequest> submitted;  ///< All that are running, and some that are done.
  std::size_t prune_at = 0;
  /// Its thread never takes the interpreter's lock. So a transfer goes on whatever Python's threads
  /// do, and any of them may wait for it: even a finalizer, or a signal handler.
  Transfers transfers;
  std::shared_ptr<LeasedNames> names;  ///< With etcd.
};

using Self = Owned<Engine>;

/// For a call that may give up the interpreter's lock, in case another thread closes the engine.
std::shared_ptr<Engine> share_of(const Self& self) {
  return self.share();
}

Status outcome_of(const Request& request) {
  if (request.failure) return tl::unexpected(*request.failure);
  return request.transfer ? request.transfer->wait({}) : fail(Errc::try_again);
}

/// False if the time ran out first.
bool wait(Request& request, std::chrono::nanoseconds timeout) {
  if (request.is_deferred && timeout > 0ns) {
    const Unlocked unlocked;
    std::this_thread::sleep_for(std::min<std::chrono::nanoseconds>(timeout, kDeferredPoll));
  } else if (request.transfer && request.is_running() && timeout > 0ns) {
    const Unlocked unlocked;
    std::ignore = request.transfer->wait(timeout);
  }
  const Status outcome = outcome_of(request);
  const Errc code = outcome ? Errc::ok : outcome.error().code();
  if (code == Errc::try_again) return false;
  if (const std::shared_ptr<PeerRecord> peer = std::exchange(request.peer, nullptr)) {
    if (request.kind == Kind::question) peer->is_lost = code != Errc::ok;
    peer->is_lost |= code == Errc::peer_failed || code == Errc::peer_restarted;
  }
  request.holders.clear();  // Now, and not between taking its status and returning that.
  return true;
}

/// Ends it, if it is deferred.
void give_up(Request& request, Error error) {
  if (std::exchange(request.is_deferred, false)) request.failure = std::move(error);
}

void cancel(std::span<const SharedRequest> requests) {
  for (const SharedRequest& request : requests) {
    give_up(*request, Error(Errc::cancelled));
    if (request->transfer) request->transfer->abandon();
  }
  for (const SharedRequest& request : requests) {
    while (request->is_running()) wait(*request, kLongestSleep);
  }
}

/// However this ends, they are done: if a signal handler raises, they are cancelled.
void see_out(std::span<const SharedRequest> requests) {
  for (const SharedRequest& request : requests) {
    for (auto timeout = 0ms; !wait(*request, timeout); timeout = kLongestSleep) {
      if (PyErr_CheckSignals() == 0) continue;
      cancel(requests);
      throw py::error_already_set();
    }
  }
}

std::vector<SharedRequest> unfinished(const Engine& engine) {
  std::vector<SharedRequest> requests;
  std::ranges::copy_if(engine.submitted, std::back_inserter(requests), [](const auto& each) {
    return each->kind != Kind::question && each->is_running();
  });
  return requests;
}

void cancel_deferred(const Engine& engine) {
  for (const SharedRequest& request : engine.submitted) give_up(*request, Error(Errc::cancelled));
}

void list(Engine& engine, const SharedRequest& request) {
  if (engine.submitted.size() >= engine.prune_at) {
    std::erase_if(engine.submitted, [](const auto& each) { return !each->is_running(); });
    engine.prune_at = 2 * engine.submitted.size();
  }
  engine.submitted.push_back(request);
}

/// It must be listed. If this throws, nothing was sent.
void start(Engine& engine, const SharedRequest& request, TransferOptions options) {
  const std::shared_ptr<Node> node = engine.node.lock();
  if (!node) throw Failure(Errc::closed, "the engine has stopped");
  options.deadline = engine.deadline;
  if (request->opening) options.opening = &*request->opening;
  if (request->notification) options.notify = std::as_bytes(std::span(*request->notification));
  Pages& local = request->local;
  Pages& remote = request->remote;
  const Address& peer = request->peer->address;
  request->transfer =
      must(request->kind == Kind::write
               ? engine.transfers.push(peer, std::move(local), std::move(remote), options)
               : engine.transfers.pull(peer, std::move(remote), std::move(local), options));
}

/// Nothing can unregister its buffers between the check and the moment when it is listed. Those
/// from `serial` on were registered while it waited to learn the peer's keys.
void submit(const Self& self, const SharedRequest& request, std::uint32_t serial) {
  const std::shared_ptr<const Spans> spans = std::exchange(request->spans, nullptr);
  if (!spans) throw Failure(Errc::invalid_argument, "the transfer has been submitted already");
  const AddressMap& own = self->buffers.map();
  request->holders = own.holders(spans->local, spans->sizes_bytes);
  for (const std::uint64_t at : request->holders) {
    if (!own.has_serial(at, serial, self->buffers.next_serial())) continue;
    throw Failure(Errc::invalid_argument,
                  fmt::format("the buffer at {:#x} was registered after the call began", at));
  }
  request->local = own.local_pages(spans->local, spans->sizes_bytes);
  list(*self, request);
  request->is_deferred = !request->peer;
  if (request->peer) start(*self, request, {.ticketed = request->kind == Kind::write});
}

/// Starts it with the process and keys of `bound`, unless it has been cancelled.
void resume(const Self& self, const SharedRequest& request, Request& bound) {
  if (!request->is_deferred) return;
  request->peer = bound.peer;
  request->remote = std::move(bound.remote);
  request->opening = bound.opening;
  start(*self, request, {.ticketed = request->kind == Kind::write});
  request->is_deferred = false;
}

void carry(const Self& self, const SharedRequest& request, std::uint32_t serial) {
  submit(self, request, serial);
  see_out({&request, 1});
}

bool register_all(const Self& self, const OwnedNode& node, py::handle addresses,
                  py::handle sizes_bytes, bool for_peers) {
  const Numbers starts = numbers_of(addresses);
  const Numbers sizes = numbers_of(sizes_bytes);
  return self->buffers.add(*node.node(), starts, sizes, for_peers);
}

void claim(const Self& self, const Owned<Registry>& registry, OwnedNode& owner,
           const std::string& name, std::uint32_t lease_s) {
  const std::shared_ptr<Engine> engine = share_of(self);
  auto call = [&, node = owner.lend()](const Registry& stoppable) {
    return LeasedNames::claim(stoppable, *node, name, std::chrono::seconds(lease_s));
  };
  engine->names =
      std::make_shared<LeasedNames>(interruptibly(registry, std::move(call), owner.closing()));
}

std::shared_ptr<LeasedNames> names_of(const Self& self) {
  if (!self->names) throw Failure(Errc::closed, "the engine has no name in etcd");
  return self->names;
}

void outlast_predecessor(const Self& self, const OwnedNode& owner) {
  auto call = [names = names_of(self)](const std::stop_token& stop) {
    return names->outlast_predecessor(stop);
  };
  until_interrupted(std::move(call), owner.closing());
}

bool may_begin(const Self& self, std::string_view name, std::uint64_t standing, double asked_at,
               std::string_view answer) {
  return answer.size() == LeasedNames::Answer::extent &&
         names_of(self)->may_begin(name, RegionKey{standing}, from_seconds(asked_at),
                                   LeasedNames::Answer(std::as_bytes(std::span(answer))));
}

/// While it lasts, only the node that has the name answers lookups at its address.
LeasedNames::Holder find_holder(const Self& self, OwnedNode& owner, const std::string& name) {
  auto call = [&, names = names_of(self), node = owner.lend()](const std::stop_token& stop) {
    return names->connect(*node, name, node->completions(), stop);
  };
  return until_interrupted(std::move(call), owner.closing());
}

void revoke(const std::vector<std::shared_ptr<Region>>& regions) {
  if (regions.empty()) return;
  const Unlocked unlocked;
  for (const auto& region : regions) region->revoke();
}

void shut_down(Self& self) {
  if (self.closed()) return;
  const std::shared_ptr<Engine> engine = self.close();
  cancel_deferred(*engine);
  if (const auto on_devices = engine->buffers.on_devices(); !on_devices.empty()) {
    revoke(on_devices);
    const Unlocked unlocked;
    engine->transfers.close();
  }
  engine->transfers.close();
  engine->buffers.clear();
  const std::shared_ptr<LeasedNames> names = std::exchange(engine->names, nullptr);
  const Unlocked unlocked;
  if (names) names->release();
}

/// Gives the first address at which no buffer starts. It waits for the users even of such a one,
/// which another thread may be unregistering.
std::optional<std::uint64_t> unregister(const Self& self, const Numbers& addresses) {
  const std::shared_ptr<Engine> engine = share_of(self);
  const std::set<std::uint64_t> starts(addresses.begin(), addresses.end());
  revoke(engine->buffers.on_devices(&starts));
  std::vector<SharedRequest> users = unfinished(*engine);
  std::erase_if(users, [&](const SharedRequest& request) {
    return std::ranges::none_of(request->holders, [&](auto at) { return starts.contains(at); });
  });
  std::optional<std::uint64_t> stranger;
  std::vector<DeviceWatch> watches;
  watches.reserve(starts.size());
  for (const std::uint64_t start : starts) {
    if (const auto watch = engine->buffers.watch_of(start)) watches.push_back(*watch);
    if (!engine->buffers.remove(start) && !stranger) stranger = start;
  }
  see_out(users);
  if (std::ranges::any_of(watches, &DeviceWatch::may_still_be_copying)) {
    throw Failure(Errc::device_failed, "it is unregistered, but its hung GPU may yet write to it");
  }
  return stranger;
}

std::span<std::byte> registered(const Self& self, std::uint64_t address, std::uint64_t size_bytes) {
  const std::span<std::byte> bytes = Memory::at(address, size_bytes).bytes;
  for (const std::uint64_t start : self->buffers.map().holders({address}, {size_bytes})) {
    if (!self->buffers.watch_of(start)) continue;
    throw Failure(Errc::invalid_argument,
                  "that buffer is on a GPU, so only a transfer can copy it");
  }
  return bytes;
}

py::bytes to_bytes(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Cancels all transfers, and waits for their peers to confirm that no write can land any more.
/// One that has been given up gets only so long. Any other may just be far away, or paused.
/// Signals stay pending, since a finalizer could not tell its caller that it had stopped early.
void end_doubts(const Self& self, double seconds) {
  if (self.closed()) return;
  const std::shared_ptr<Engine> engine = share_of(self);
  cancel_deferred(*engine);
  const Unlocked unlocked;
  engine->transfers.quiesce(from_seconds(seconds));
}

/// A key, an offset and a number of bytes.
using Part = std::tuple<std::uint64_t, std::uint64_t, std::size_t>;

/// The answer has the parts one after another. With `for_write` it brings a ticket too.
SharedRequest ask(const Self& self, const std::shared_ptr<PeerRecord>& peer,
                  const std::vector<Part>& parts, bool for_write) {
  auto question = std::make_shared<Request>(Request{peer, Kind::question});
  for (const auto& [key, offset, size_bytes] : parts) {
    question->remote.append({RegionKey{key}, offset}, size_bytes);
  }
  question->answer.resize(question->remote.size_bytes());
  question->local.append(question->answer);
  list(*self, question);
  start(*self, question, {.urgent = true, .ticketed = for_write});
  return question;
}

SharedRequest prepare(const std::shared_ptr<PeerRecord>& peer, const TableCopy& table, bool write,
                      const std::shared_ptr<Spans>& spans) {
  return std::make_shared<Request>(
      Request{.peer = peer,
              .kind = write ? Kind::write : Kind::read,
              .spans = spans,
              .remote = table.buffers().remote_pages(spans->remote, spans->sizes_bytes)});
}

const std::vector<std::byte>& answer_or_throw(const Request& request) {
  must(outcome_of(request));
  return request.answer;
}

py::object error_of(const Request& request) {
  const Status outcome = outcome_of(request);
  if (outcome || outcome.error().code() == Errc::try_again) return py::none();
  return to_exception(outcome.error());
}

py::set devices_of(const Spans& spans) {
  py::set devices;
  for (const std::uintptr_t address : spans.local) {
    if (const auto device = must(device_of(Memory::at(address, 1).bytes))) devices.add(*device);
  }
  return devices;
}

void bind_requests(py::module_& module) {
  py::class_<Spans, std::shared_ptr<Spans>>(module, "Spans")
      .def(py::init([](py::handle local, py::handle remote, py::handle sizes_bytes) {
        return std::make_shared<Spans>(Spans::of(local, remote, sizes_bytes));
      }))
      .def("devices", &devices_of)
      .def_static("of_pages", [](py::handle local, py::handle remote, py::handle fields) {
        return std::make_shared<Spans>(Spans::of_pages(local, remote, fields));
      });

  py::class_<Request, SharedRequest>(module, "Transfer")
      .def(py::init(&prepare))
      .def_static("unbound",
                  [](bool write, const std::shared_ptr<Spans>& spans) {
                    return std::make_shared<Request>(Request{
                        .peer = nullptr, .kind = write ? Kind::write : Kind::read, .spans = spans});
                  })
      .def_readonly("is_deferred", &Request::is_deferred)
      .def_property_readonly("notifies",
                             [](const Request& self) { return self.notification.has_value(); })
      .def("is_held",
           [](const Request& self) {
             return self.transfer && self.transfer->state() == TransferState::held;
           })
      .def("peer",
           [](const Request& self) {
             return self.peer ? std::optional(self.peer->address.to_string()) : std::nullopt;
           })
      .def("cancel",
           [](Request& self) {
             give_up(self, Error(Errc::cancelled));
             if (self.transfer) self.transfer->cancel();
           })
      .def("give_up",
           [](Request& self, const std::string& reason) {
             give_up(self, {Errc::cancelled, "it could not begin: " + reason});
           })
      .def("take_ticket",
           [](Request& self, const Request& question) { self.opening = question.transfer; })
      .def("set_notification",
           [](Request& self, std::string data) { self.notification = std::move(data); })
      .def("wait", [](Request& self, double seconds) { return wait(self, from_seconds(seconds)); })
      .def("error", &error_of)
      .def("result", [](const Request& self) { return to_bytes(answer_or_throw(self)); });
}

void bind_peers(py::module_& module) {
  module.attr("TABLE_NAME") = kTableName;
  module.attr("TABLE_BYTES") = kTableBytes;
  module.attr("TIMES_NAME") = kTimesName;
  module.attr("RAW_TIMES_NAME") = kRawTimesName;
  module.attr("TIME_BYTES") = kTimeBytes;
  module.attr("CLOCK_KEY") = static_cast<std::uint64_t>(kNodeClock.key);
  module.attr("STANDING_BYTES") = LeasedNames::kStandingBytes;
  module.attr("EDITION_BYTES") = kEditionBytes;
  module.attr("ROW_BYTES") = kRowBytes;

  using Holder = LeasedNames::Holder;
  py::class_<Holder>(module, "NameHolder")
      .def("peer", [](const Holder& self) { return self.endpoint.peer().to_string(); })
      .def("incarnation", [](const Holder& self) { return self.endpoint.peer().incarnation; })
      .def("standing",
           [](const Holder& self) { return static_cast<std::uint64_t>(self.standing); });

  py::class_<PeerRecord, std::shared_ptr<PeerRecord>>(module, "PeerRecord")
      .def_readonly("is_lost", &PeerRecord::is_lost)
      .def("found_at",
           [](PeerRecord& self, std::string_view peer) {
             self.address.lanes = must(Address::parse(peer)).lanes;
           })
      .def("keep_copy", &PeerRecords::keep_copy);

  py::class_<TableCopy, std::shared_ptr<TableCopy>>(module, "TableCopy")
      .def(py::init(
          [](std::string edition) { return std::make_shared<TableCopy>(std::move(edition)); }))
      .def_property_readonly("edition",
                             [](const TableCopy& self) { return py::bytes(self.edition); })
      .def_readwrite("read_at", &TableCopy::read_at)
      .def_property_readonly("rows", &TableCopy::rows)
      .def("set_times",
           [](TableCopy& self, const Request& asked) { self.set_times(answer_or_throw(asked)); })
      .def("newest_among",
           [](const TableCopy& self, const Spans& spans) {
             return self.newest_among(spans.remote, spans.sizes_bytes);
           })
      .def("add_rows", [](TableCopy& self,
                          const Request& asked) { return self.add_rows(answer_or_throw(asked)); })
      .def("oldest_address", &TableCopy::oldest_address);
}

}  // namespace

void bind_mooncake(py::module_& module) {
  bind_peers(module);
  bind_requests(module);

  py::class_<ManagedMemory>(module, "ManagedMemory")
      .def(py::init<std::size_t, std::size_t>())
      .def("allocate", &ManagedMemory::allocate)
      .def("has", &ManagedMemory::has)
      .def("free", &ManagedMemory::free);

  py::class_<Self>(module, "Engine")
      .def(py::init([](const OwnedNode& node, double copy_life_s, double deadline_s) {
        return Self("engine", node.node().share(), from_seconds(copy_life_s),
                    from_seconds(deadline_s));
      }))
      .def("claim", &claim)
      .def("outlast_predecessor", &outlast_predecessor)
      .def("may_begin", &may_begin)
      .def("next_serial", [](const Self& self) { return self->buffers.next_serial(); })
      .def("register", &register_all)
      .def("unregister", &unregister)
      .def("read_bytes",
           [](const Self& self, std::uint64_t address, std::uint64_t size_bytes) {
             return to_bytes(registered(self, address, size_bytes));
           })
      .def("write_bytes",
           [](const Self& self, std::uint64_t address, const Memory& data) {
             const std::span<std::byte> into = registered(self, address, data.bytes.size());
             if (!into.empty()) std::memmove(into.data(), data.bytes.data(), into.size());
           })
      .def("find_holder", &find_holder)
      .def("record_of",
           [](const Self& self, std::uint64_t process) {
             return self->peers.of(process, self->transfers);
           })
      .def("ask", &ask)
      .def("kept_copy",
           [](const Self& self, PeerRecord& peer) { return self->peers.kept_copy(peer); })
      .def("submit", &submit)
      .def("resume", &resume)
      .def("carry", &carry)
      .def("cancel",
           [](const Self& /*self*/, const SharedRequest& request) {
             cancel({&request, 1});
           })
      .def("unfinished",
           [](const Self& self) {
             return self.closed() ? std::vector<SharedRequest>{} : unfinished(*self);
           })
      .def("end_doubts", &end_doubts)
      .def("close", &shut_down);
}

}  // namespace stile::python
