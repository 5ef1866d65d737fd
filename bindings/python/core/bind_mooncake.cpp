// The part of stile.mooncake that touches memory. The rest finds peers, and gives Mooncake's codes.
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <functional>

#include "bindings.hpp"
#include "interruptibly.hpp"
#include "mooncake/buffers.hpp"
#include "mooncake/courier.hpp"
#include "stile/leased_names.hpp"

namespace stile::python {
namespace {

using namespace std::chrono_literals;
using Kind = Transfer::Kind;

/// How late Ctrl-C can be.
constexpr auto kLongestSleep = 50ms;

struct Engine {
  Engine(Node& node, std::chrono::nanoseconds copy_life)
      : buffers(node), courier(node, copy_life) {}

  Buffers buffers;
  Courier courier;
  std::shared_ptr<LeasedNames> names;  ///< With etcd.
};

using Self = Owned<Engine>;

/// For a call that may give up the interpreter's lock, in case another thread closes the engine.
std::shared_ptr<Engine> share_of(const Self& self) {
  return self.share();
}

bool wait(Transfer& transfer, std::chrono::nanoseconds timeout) {
  if (transfer.done || timeout <= 0ns) return transfer.done;
  const Unlocked unlocked;
  return transfer.wait(timeout);
}

void cancel(Engine& engine, std::span<const SharedTransfer> transfers) {
  for (const SharedTransfer& transfer : transfers) engine.courier.cancel(*transfer);
  for (const SharedTransfer& transfer : transfers) {
    while (transfer->submitted && !wait(*transfer, kLongestSleep)) {
    }
  }
}

/// However this ends, they are done: if a signal handler raises, they are cancelled.
void see_out(Engine& engine, std::span<const SharedTransfer> transfers) {
  for (const SharedTransfer& transfer : transfers) {
    while (!transfer->done) {
      if (PyErr_CheckSignals() != 0) {
        cancel(engine, transfers);
        throw py::error_already_set();
      }
      wait(*transfer, kLongestSleep);
    }
  }
}

/// Nothing can unregister its buffers between the check and the moment when it is listed. Those
/// from `serial` on were registered while it waited to learn the peer's keys.
void submit(Engine& engine, const SharedTransfer& transfer, std::uint32_t serial) {
  const AddressMap& own = engine.buffers.map();
  transfer->holders = own.holders(transfer->batch.pieces);
  for (const std::uint64_t start : transfer->holders) {
    if (!own.has_serial(start, serial, engine.buffers.table().next_serial())) continue;
    throw Failure(Errc::invalid_argument,
                  fmt::format("the buffer at {:#x} was registered after the call began", start));
  }
  engine.courier.submit(transfer);
}

void carry(const Self& self, const SharedTransfer& transfer, std::uint32_t serial) {
  const std::shared_ptr<Engine> engine = share_of(self);
  submit(*engine, transfer, serial);
  see_out(*engine, {&transfer, 1});
}

bool register_all(const Self& self, const OwnedNode& node, const Numbers& addresses,
                  const Numbers& sizes_bytes) {
  return self->buffers.add(*node.node(), addresses, sizes_bytes);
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

/// The first endpoint of a link that is yet to be made.
struct Contact {
  std::shared_ptr<Mailbox> mailbox;
  Endpoint endpoint;
  std::optional<std::uint64_t> standing{};  ///< If it was found by a name in etcd.
};

Contact contact_at(const Self& self, const OwnedNode& node, std::string_view peer) {
  const std::shared_ptr<Mailbox>& mailbox = self->courier.mailbox();
  return {mailbox, node.node()->connect(must(Address::parse(peer)), mailbox->completions)};
}

Contact contact_named(const Self& self, OwnedNode& owner, const std::string& name) {
  const std::shared_ptr<Mailbox> mailbox = self->courier.mailbox();
  auto call = [&, names = names_of(self), node = owner.lend()](const std::stop_token& stop) {
    return names->connect(*node, name, mailbox->completions, stop);
  };
  LeasedNames::Holder holder = until_interrupted(std::move(call), owner.closing());
  return {mailbox, std::move(holder.endpoint), static_cast<std::uint64_t>(holder.standing)};
}

/// The contact is of no further use.
std::shared_ptr<Link> add_link(const Self& self, const OwnedNode& node, std::uint64_t table,
                               Contact& contact) {
  Endpoint second = node.node()->connect_like(contact.endpoint, contact.mailbox->completions);
  Endpoint third = node.node()->connect_like(contact.endpoint, contact.mailbox->completions);
  return self->courier.add_link({std::move(contact.endpoint), std::move(second), std::move(third)},
                                RegionKey{table});
}

void shut_down(Self& self) {
  if (self.closed()) return;
  const std::shared_ptr<Engine> engine = self.close();
  engine->courier.close();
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
  std::vector<SharedTransfer> users = engine->courier.unfinished();
  std::erase_if(users, [&](const SharedTransfer& transfer) {
    return std::ranges::none_of(transfer->holders, [&](auto at) { return starts.contains(at); });
  });
  std::optional<std::uint64_t> stranger;
  for (const std::uint64_t start : starts) {
    if (!engine->buffers.remove(start) && !stranger) stranger = start;
  }
  see_out(*engine, users);
  return stranger;
}

std::span<std::byte> registered(const Self& self, std::uint64_t address, std::uint64_t size_bytes) {
  const std::span<std::byte> bytes = Memory::at(address, size_bytes).bytes;
  std::ignore = self->buffers.map().holders(std::array{Put{.from = bytes}});
  return bytes;
}

py::bytes to_bytes(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

SharedTransfer make_transfer(const std::shared_ptr<Link>& link, Kind kind) {
  auto transfer = std::make_shared<Transfer>();
  transfer->link = link;
  transfer->kind = kind;
  return transfer;
}

/// Cancels all transfers, and waits for their peers to confirm that no write can land any more.
/// One that has been given up gets only so long. Any other may just be far away, or paused.
/// Signals stay pending, since a finalizer could not tell its caller that it had stopped early.
void end_doubts(const Self& self, double seconds) {
  if (self.closed()) return;
  const std::shared_ptr<Engine> engine = share_of(self);
  const auto end = std::chrono::steady_clock::now() + from_seconds(seconds);
  cancel(*engine, engine->courier.unfinished());
  std::vector<SharedTransfer> nothings;  // Like any transfer, each waits for a good reset.
  for (const std::shared_ptr<Link>& link : engine->courier.links_in_doubt()) {
    engine->courier.submit(nothings.emplace_back(make_transfer(link, Kind::read)));
  }
  for (const SharedTransfer& each : nothings) {
    while (!each->done && (!each->link->is_lost() || std::chrono::steady_clock::now() < end)) {
      wait(*each, kLongestSleep);
    }
  }
}

/// A key, an offset and a number of bytes.
using Part = std::tuple<std::uint64_t, std::uint64_t, std::size_t>;

/// The answer has the parts one after another. With `for_write` it brings a ticket too.
SharedTransfer ask(const Self& self, const std::shared_ptr<Link>& link,
                   const std::vector<Part>& parts, bool for_write) {
  SharedTransfer question = make_transfer(link, Kind::question);
  question->opening.wanted = for_write;
  std::size_t answer_bytes = 0;
  for (const auto& [key, offset, size_bytes] : parts) answer_bytes += size_bytes;
  question->answer.resize(answer_bytes);
  std::span<std::byte> rest = question->answer;
  for (const auto& [key, offset, size_bytes] : parts) {
    question->batch.pieces.push_back({rest.first(size_bytes), {RegionKey{key}, offset}});
    rest = rest.subspan(size_bytes);
  }
  self->courier.submit(question);
  return question;
}

const std::vector<std::byte>& answer_or_throw(const Transfer& transfer) {
  if (!transfer.done) throw Failure(Errc::try_again, "the transfer is still under way");
  if (transfer.error) throw Failure(*transfer.error);
  return transfer.answer;
}

void bind_peers(py::module_& module) {
  module.attr("TABLE_NAME") = kTableName;
  module.attr("TABLE_BYTES") = kTableBytes;
  module.attr("TIMES_NAME") = kTimesName;
  module.attr("TIME_BYTES") = kTimeBytes;
  module.attr("CLOCK_KEY") = static_cast<std::uint64_t>(kNodeClock.key);
  module.attr("STANDING_BYTES") = LeasedNames::kStandingBytes;
  module.attr("EDITION_BYTES") = kEditionBytes;
  module.attr("ROW_BYTES") = kRowBytes;

  py::class_<Contact>(module, "Contact")
      .def("peer", [](const Contact& self) { return self.endpoint.peer().to_string(); })
      .def_readonly("standing", &Contact::standing);

  py::class_<Link, std::shared_ptr<Link>>(module, "Link")
      .def("is_lost", &Link::is_lost)
      .def_property_readonly("ever_registered", [](const std::shared_ptr<Link>& self) {
        return std::shared_ptr<Ranges>(self, &self->ever_registered);
      });

  py::class_<Transfer, SharedTransfer>(module, "Transfer")
      .def(py::init([](const std::shared_ptr<Link>& link, const TableCopy& table, bool write,
                       const Numbers& local, const Numbers& remote, const Numbers& sizes_bytes) {
        SharedTransfer transfer = make_transfer(link, write ? Kind::write : Kind::read);
        transfer->opening.wanted = write;
        transfer->batch = table.buffers().translate(local, remote, sizes_bytes);
        return transfer;
      }))
      .def("take_ticket",
           [](Transfer& self, Transfer& question) {
             if (!question.done || question.link != self.link || !self.opening.wanted) return;
             self.opening.ticket = std::exchange(question.opening.ticket, std::nullopt);
           })
      .def("wait",
           [](Transfer& self, double seconds) {
             if (!wait(self, from_seconds(seconds))) return false;
             self.holders.clear();  // Now, and not between taking its status and returning that.
             return true;
           })
      .def("error",
           [](const Transfer& self) { return self.done ? to_exception(self.error) : py::none(); })
      .def("result", [](const Transfer& self) { return to_bytes(answer_or_throw(self)); });

  py::class_<TableCopy, std::shared_ptr<TableCopy>>(module, "TableCopy")
      .def(py::init(
          [](std::string edition) { return std::make_shared<TableCopy>(std::move(edition)); }))
      .def_property_readonly("edition",
                             [](const TableCopy& self) { return py::bytes(self.edition); })
      .def_readwrite("read_at", &TableCopy::read_at)
      .def_property_readonly("rows", &TableCopy::rows)
      .def("set_times",
           [](TableCopy& self, const Transfer& asked) { self.set_times(answer_or_throw(asked)); })
      .def("newest_among", &TableCopy::newest_among)
      .def("add_rows", [](TableCopy& self,
                          const Transfer& asked) { return self.add_rows(answer_or_throw(asked)); })
      .def("oldest_address", &TableCopy::oldest_address);

  py::class_<Ranges, std::shared_ptr<Ranges>>(module, "Ranges")
      .def(py::init([] { return std::make_shared<Ranges>(); }))
      .def("add_table", [](Ranges& self, const TableCopy& table) { self.add(table.buffers()); })
      .def("add_ranges", [](Ranges& self, const Ranges& others) { self.add(others); })
      .def("first_among", &Ranges::first_among);
}

}  // namespace

void bind_mooncake(py::module_& module) {
  bind_peers(module);

  py::class_<Self>(module, "Engine")
      .def(py::init([](const OwnedNode& node, double copy_life_s) {
        return Self("engine", *node.node(), from_seconds(copy_life_s));
      }))
      .def("claim", &claim)
      .def("outlast_predecessor", &outlast_predecessor)
      .def("may_begin", &may_begin)
      .def("next_serial", [](const Self& self) { return self->buffers.table().next_serial(); })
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
      .def("contact_at", &contact_at)
      .def("contact_named", &contact_named)
      .def("find_link",
           [](const Self& self, std::uint64_t table) {
             return self->courier.find_link(RegionKey{table});
           })
      .def("add_link", &add_link)
      .def("found_at",
           [](const Self& self, Link& link, std::string_view peer) {
             self->courier.found_at(link, must(Address::parse(peer)));
           })
      .def("ask", &ask)
      .def("keep_copy",
           [](const Self& self, Link& link, std::shared_ptr<TableCopy> copy) {
             self->courier.keep_copy(link, std::move(copy));
           })
      .def("kept_copy", [](const Self& self, Link& link) { return self->courier.kept_copy(link); })
      .def("submit", [](const Self& self, const SharedTransfer& transfer,
                        std::uint32_t serial) { submit(*self, transfer, serial); })
      .def("carry", &carry)
      .def("cancel",
           [](const Self& self, const SharedTransfer& transfer) {
             if (!self.closed()) cancel(*share_of(self), {&transfer, 1});
           })
      .def("unfinished",
           [](const Self& self) {
             return self.closed() ? std::vector<SharedTransfer>{} : self->courier.unfinished();
           })
      .def("end_doubts", &end_doubts)
      .def("close", &shut_down);
}

}  // namespace stile::python
