#include <fmt/core.h>

#include <bit>

#include "bindings.hpp"
#include "handoff/gated_transfers.hpp"
#include "memory.hpp"
#include "stile/transfers.hpp"

namespace stile::python {
namespace {

/// Work on more pages than this is worth giving up the interpreter's lock for.
constexpr std::size_t kManyPages = 1 << 12;

template <typename Work>
auto unlocked_if_many(std::size_t pages, const Work& work) {
  std::optional<Unlocked> unlocked;
  if (pages > kManyPages) unlocked.emplace();
  return work();
}

/// The two sides of a transfer that is being described. Only one thread knows of it.
class PagePairs {
 public:
  template <typename Local, typename Remote>
  void add(const Local& here, const Remote& there) {
    if (++count_ > room_) {
      room_ = 2 * count_;
      unlocked_if_many(room_, [this] {
        local.reserve(room_);
        remote.reserve(room_);
      });
    }
    add_local(here);
    add_remote(there);
  }

  Pages local;
  Pages remote;

 private:
  [[nodiscard]] std::uint64_t unpaired_bytes() const {
    return local.size_bytes() - remote.size_bytes();
  }

  void add_local(const Pages& pages) { local.append(pages); }
  void add_local(const Memory& memory) {
    memory.read_only ? local.append_read_only(memory.bytes) : local.append(memory.bytes);
  }
  void add_remote(RemoteAddress at) { remote.append(at, unpaired_bytes()); }
  void add_remote(const Pages& pages) {
    if (pages.size_bytes() != unpaired_bytes()) {
      throw Failure(Errc::invalid_argument,
                    fmt::format("pair {} has {} local bytes, and {} remote ones", count_ - 1,
                                unpaired_bytes(), pages.size_bytes()));
    }
    remote.append(pages);
  }

  std::size_t count_ = 0;
  std::size_t room_ = 0;
};

/// Adds the first `pairs`, while each is a plain buffer and an address, with no Python object for
/// each. Gives how many, and what keeps their buffers.
std::pair<std::size_t, Memory> add_plain(PagePairs& self, const py::list& pairs,
                                         py::handle address_type, bool writable) {
  const auto held = std::make_shared<std::vector<Memory>>();
  for (const py::handle pair : pairs) {
    if (!PyTuple_CheckExact(pair.ptr()) || PyTuple_GET_SIZE(pair.ptr()) != 2) break;
    PyObject* const local = PyTuple_GET_ITEM(pair.ptr(), 0);
    const py::handle remote = PyTuple_GET_ITEM(pair.ptr(), 1);
    if (!py::type::handle_of(remote).is(address_type) || !is_plain_buffer(local)) break;
    Memory memory = Memory::of_buffer(local);
    if (writable && memory.read_only) break;
    self.add(held->emplace_back(std::move(memory)), remote.cast<RemoteAddress>());
  }
  return {held->size(), Memory{.owner = held}};
}

/// A transfer, and whether any caller knows of its failure. The caller makes it, so that nothing
/// is left to allocate once the transfer has started.
class OwnedTransfer {
 public:
  using Complaint = std::tuple<std::size_t, std::string_view, py::str>;

  OwnedTransfer() = default;
  OwnedTransfer(const OwnedTransfer&) = delete;
  OwnedTransfer& operator=(const OwnedTransfer&) = delete;
  ~OwnedTransfer() {
    if (is_running()) held_.release();  // The package keeps us until then, if it can.
  }

  void begin(Transfer transfer, std::uint64_t size_bytes, py::object held) {
    size_bytes_ = size_bytes;
    transfer_ = std::move(transfer);
    held_ = std::move(held);
  }

  [[nodiscard]] const Transfer& get() const {
    if (!transfer_) throw Failure(Errc::invalid_argument, "the transfer has not been started");
    return *transfer_;
  }
  [[nodiscard]] bool is_running() const { return transfer_ && !transfer_->done(); }
  [[nodiscard]] bool is_done() const { return transfer_ && transfer_->done(); }
  [[nodiscard]] bool is_settled() const { return !is_running() && unheard_outcome(); }
  [[nodiscard]] bool has_landed() const { return get().landed_bytes() == size_bytes_; }

  /// False if it is still running.
  [[nodiscard]] bool wait(double seconds) const {
    if (seconds > 0 && is_running()) {
      const Unlocked unlocked;
      std::ignore = get().wait(from_seconds(seconds));
    }
    return !is_running();
  }

  void raise_error() {
    heard_ = true;
    must(get().wait({}));
  }

  void cancel() {
    heard_ = true;  // Whoever cancels has given it up.
    const Transfer& transfer = get();
    const Unlocked unlocked;
    transfer.cancel();
  }

  [[nodiscard]] std::optional<Complaint> loss_to_log() {
    const Status outcome = unheard_outcome();
    if (outcome) return std::nullopt;
    Complaint complaint{1, name(outcome.error().code()), to_text(outcome.error().message())};
    heard_ = true;
    return complaint;
  }

 private:
  /// In a forked child the transfer is the parent's.
  [[nodiscard]] Status unheard_outcome() const {
    return heard_ || !is_done() || birth_.inherited() ? Status() : get().wait({});
  }

  Birth birth_;
  std::optional<Transfer> transfer_;
  std::uint64_t size_bytes_ = 0;
  py::object held_;
  bool heard_ = false;
};

struct NodeTransfers {
  explicit NodeTransfers(const OwnedNode& node)
      : bell(node.bell().share()), transfers(*node.node(), &bell->doorbell()) {}

  std::shared_ptr<Bell> bell;
  Transfers transfers;
};

void start(const Owned<NodeTransfers>& self, OwnedNode& node, OwnedTransfer& transfer,
           std::string_view peer, PagePairs& pairs, py::object held, bool pull,
           const std::optional<std::string_view>& notify, double deadline_s, std::uintptr_t event,
           bool is_own_event, std::int8_t priority, std::string_view label) {
  constexpr double kCenturyS = 3.2e9;
  const Address address = must(Address::parse(peer));
  TransferOptions options{.after = std::bit_cast<void*>(event), .priority = Priority{priority}};
  options.deadline = from_seconds(deadline_s > 0 ? std::min(deadline_s, kCenturyS) : 0);
  options.label = label;
  if (notify) options.notify = std::as_bytes(std::span(*notify));
  Transfers& transfers = self->transfers;
  const std::uint64_t size_bytes = pairs.local.size_bytes();
  Result<Transfer> started = node.unlocked([&](Node& /*kept*/) {
    Pages& from = pull ? pairs.remote : pairs.local;
    Pages& to = pull ? pairs.local : pairs.remote;
    if (is_own_event) {
      return handoff::GatedTransfers::after_own_event(transfers, address, pull, std::move(from),
                                                      std::move(to), options);
    }
    return pull ? transfers.pull(address, std::move(from), std::move(to), options)
                : transfers.push(address, std::move(from), std::move(to), options);
  });
  transfer.begin(must(std::move(started)), size_bytes, std::move(held));
}

py::tuple stats_of(const OwnedTransfer& self) {
  const Transfer& transfer = self.get();
  const TransferStats stats = [&] {
    const Unlocked unlocked;
    return transfer.stats();
  }();
  const auto seconds = [](std::chrono::duration<double> time) { return time.count(); };
  return py::make_tuple(to_text(stats.label), seconds(stats.queued), seconds(stats.held),
                        seconds(stats.moving), seconds(stats.retrying),
                        py::tuple(py::cast(stats.lane_bytes)), stats.resent_bytes);
}

PagePool local_pool(const Memory& memory, std::uint64_t offset_bytes, std::uint64_t size_bytes,
                    std::uint64_t page_bytes, std::uint64_t stride_bytes) {
  const std::span<std::byte> bytes = memory.part(offset_bytes, size_bytes);
  const PageLayout layout{page_bytes, stride_bytes};
  return must(memory.read_only ? PagePool::read_only(bytes, layout)
                               : PagePool::local(bytes, layout));
}

/// `indices` has one dimension.
Pages pages_of(const PagePool& pool, const py::buffer& indices, bool is_signed) {
  const py::buffer_info lent = indices.request();
  const PageIndices view{lent.ptr, static_cast<std::size_t>(lent.shape.at(0)),
                         static_cast<std::size_t>(lent.itemsize), is_signed, lent.strides.at(0)};
  return must(unlocked_if_many(view.count, [&] { return pool.pages(view); }));
}

void bind_pages(py::module_& module) {
  using Number = std::uint64_t;
  py::class_<Pages>(module, "Pages").def("size_bytes", &Pages::size_bytes);
  py::class_<PagePool>(module, "PagePool")
      .def_static("local", &local_pool)
      .def_static("remote",
                  [](RemoteAddress start, Number size_bytes, Number page_bytes, Number stride) {
                    return must(PagePool::remote(start, size_bytes, {page_bytes, stride}));
                  })
      .def("sliced",
           [](const PagePool& self, Number offset, Number size, Number stride, Number count) {
             return must(self.sliced({offset, size, stride, count}));
           })
      .def("size", &PagePool::size)
      .def("pages", &pages_of);
  py::class_<PagePairs>(module, "PagePairs")
      .def(py::init<>())
      .def("add_plain", &add_plain)
      .def("add", [](PagePairs& self, py::handle local, py::handle remote) {
        const auto add = [&](const auto& here) {
          py::isinstance<Pages>(remote) ? self.add(here, remote.cast<const Pages&>())
                                        : self.add(here, remote.cast<RemoteAddress>());
        };
        py::isinstance<Pages>(local) ? add(local.cast<const Pages&>())
                                     : add(local.cast<const Memory&>());
      });
}

}  // namespace

void bind_transfers(py::module_& module) {
  bind_pages(module);
  py::class_<OwnedTransfer>(module, "PageTransfer")
      .def(py::init<>())
      .def("is_done", &OwnedTransfer::is_done)
      .def("is_settled", &OwnedTransfer::is_settled)
      .def("has_landed", &OwnedTransfer::has_landed)
      .def("wait", &OwnedTransfer::wait)
      .def("raise_error", &OwnedTransfer::raise_error)
      .def("cancel", &OwnedTransfer::cancel)
      .def("loss_to_log", &OwnedTransfer::loss_to_log)
      .def("stats", &stats_of)
      .def("state", [](const OwnedTransfer& self) { return static_cast<int>(self.get().state()); })
      .def("landed_bytes", [](const OwnedTransfer& self) { return self.get().landed_bytes(); });
  py::class_<Owned<NodeTransfers>>(module, "Transfers")
      .def(py::init([](const OwnedNode& node) { return Owned<NodeTransfers>("node", node); }))
      .def("start", &start)
      .def("close", [](const Owned<NodeTransfers>& self) {
        if (self.closed()) return;
        Transfers& transfers = self->transfers;
        const Unlocked unlocked;
        transfers.close();
      });
}

}  // namespace stile::python
