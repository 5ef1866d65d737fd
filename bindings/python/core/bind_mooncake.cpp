// The part of stile.mooncake that touches memory. The rest finds peers, and gives Mooncake's codes.
#include <algorithm>
#include <cstring>

#include "bindings.hpp"
#include "mooncake/buffers.hpp"
#include "mooncake/courier.hpp"
#include "mooncake/ranges.hpp"

namespace stile::python {
namespace {

using namespace std::chrono_literals;
using Kind = Transfer::Kind;

/// How late Ctrl-C can be.
constexpr auto kLongestSleep = 50ms;

struct Engine {
  explicit Engine(Node& node) : buffers(node) {}

  Buffers buffers;
  Courier courier;
};

// A call that may give up the interpreter's lock keeps a share, in case another thread closes it.
using Self = Owned<Engine>;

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

/// Nothing can unregister its buffers between the check and the moment when it is listed.
void submit(Engine& engine, const SharedTransfer& transfer) {
  transfer->holders = engine.buffers.map().holders(transfer->batch.pieces);
  engine.courier.submit(transfer);
}

void carry(const Self& self, const SharedTransfer& transfer) {
  const std::shared_ptr<Engine> engine = self.share();
  submit(*engine, transfer);
  see_out(*engine, {&transfer, 1});
}

/// Gives the first address at which no buffer starts. It waits for the users even of such a one,
/// which another thread may be unregistering.
std::optional<std::uint64_t> unregister(const Self& self, const Numbers& addresses) {
  const std::shared_ptr<Engine> engine = self.share();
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

SharedTransfer ask(const Self& self, const std::shared_ptr<Link>& link, std::uint64_t offset,
                   std::size_t size_bytes) {
  SharedTransfer question = make_transfer(link, Kind::question);
  question->answer.resize(size_bytes);
  question->batch.pieces.push_back({question->answer, {link->table(), offset}});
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
  module.attr("EDITION_BYTES") = kEditionBytes;
  module.attr("ROW_BYTES") = kRowBytes;

  py::class_<Link, std::shared_ptr<Link>>(module, "Link").def("is_lost", &Link::is_lost);

  py::class_<Transfer, SharedTransfer>(module, "Transfer")
      .def(py::init([](const std::shared_ptr<Link>& link, const TableCopy& table, bool write,
                       const Numbers& local, const Numbers& remote, const Numbers& sizes_bytes) {
        SharedTransfer transfer = make_transfer(link, write ? Kind::write : Kind::read);
        transfer->batch = table.buffers().translate(local, remote, sizes_bytes);
        return transfer;
      }))
      .def("wait", [](Transfer& self, double seconds) { return wait(self, from_seconds(seconds)); })
      .def("error",
           [](const Transfer& self) { return self.done ? to_exception(self.error) : py::none(); })
      .def("result", [](const Transfer& self) { return to_bytes(answer_or_throw(self)); });

  py::class_<TableCopy>(module, "TableCopy")
      .def(py::init<>())
      .def("add_rows", [](TableCopy& self,
                          const Transfer& asked) { return self.add_rows(answer_or_throw(asked)); })
      .def("oldest_address", &TableCopy::oldest_address);

  py::class_<Ranges>(module, "Ranges")
      .def(py::init<>())
      .def("add_table", [](Ranges& self, const TableCopy& table) { self.add(table.buffers()); })
      .def("add_ranges", [](Ranges& self, const Ranges& others) { self.add(others); })
      .def("first_among", &Ranges::first_among);
}

}  // namespace

void bind_mooncake(py::module_& module) {
  bind_peers(module);

  py::class_<Self>(module, "Engine")
      .def(py::init([](const OwnedNode& node) { return Self("engine", *node.node()); }))
      .def("register",
           [](const Self& self, const OwnedNode& node, const Numbers& addresses,
              const Numbers& sizes) { return self->buffers.add(*node.node(), addresses, sizes); })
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
      .def("link",
           [](const Self& self, const OwnedNode& node, std::string_view peer, std::uint64_t table) {
             return self->courier.link(*node.node(), must(Address::parse(peer)), RegionKey{table});
           })
      .def("ask", &ask)
      .def("submit", [](const Self& self, const SharedTransfer& it) { submit(*self, it); })
      .def("carry", &carry)
      .def("cancel",
           [](const Self& self, const SharedTransfer& transfer) {
             if (!self.closed()) cancel(*std::shared_ptr(self.share()), {&transfer, 1});
           })
      .def("unfinished",
           [](const Self& self) {
             return self.closed() ? std::vector<SharedTransfer>{} : self->courier.unfinished();
           })
      .def("close", [](Self& self) {
        if (self.closed()) return;
        self->courier.close();
        self->buffers.clear();
        self.close();
      });
}

}  // namespace stile::python
