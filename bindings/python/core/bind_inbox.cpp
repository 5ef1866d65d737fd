#include <pybind11/stl/filesystem.h>

#include "bindings.hpp"
#include "handoff/inbox/block_store.hpp"
#include "memory.hpp"
#include "stile/inbox.hpp"

namespace stile::python {
namespace {

/// What an inbox shares with its blocks.
struct Pool {
  std::optional<Memory> memory;  ///< The caller's, if it gave any.
  std::size_t kept_by_views = 0;
};

/// The program is ending for an exception, which is about to drop its blocks.
bool has_crashed = false;

/// A block stays in its slot for as long as Python has any way to reach its bytes.
struct Tenancy {
  ~Tenancy() {
    if (is_released) --pool->kept_by_views;
    if (block && !is_used) handoff::Unused::abandon(*block);
  }

  std::shared_ptr<Pool> pool;
  Result<Block> block = fail(Errc::invalid_argument);
  bool is_released = false;
  bool is_used = false;  ///< Whether its sender may think so, once it has gone.
};

/// The caller makes it, so that nothing is left to allocate once a block has been taken.
class OwnedBlock {
 public:
  OwnedBlock() = default;
  OwnedBlock(const OwnedBlock&) = delete;
  OwnedBlock& operator=(const OwnedBlock&) = delete;
  ~OwnedBlock() {
    if (!is_filled || !tenancy_) return;
    if (has_crashed) tenancy_->is_used = false;
    leave_to_views();
  }

  void fill(Block block, std::shared_ptr<Pool> pool) {
    is_filled = true;
    id = block.id();
    tenancy().block = std::move(block);
    tenancy().pool = std::move(pool);
  }

  [[nodiscard]] auto label() const {
    const Block& block = get();
    return std::tuple(id, block.sender().to_string(), block.offset(), block.size_bytes());
  }

  [[nodiscard]] Memory memory() const {
    const std::span<std::byte> bytes = must(get().data());
    Memory memory = tenancy_->pool->memory.value_or(Memory());
    memory.bytes = bytes;
    memory.owner = tenancy_;
    return memory;
  }

  void release() {
    must(get().data());
    leave_to_views();
  }

  void set_used(bool is_used) const { tenancy().is_used = is_used; }

  std::uint64_t id = 0;
  bool is_filled = false;

 private:
  void leave_to_views() {
    tenancy_->is_released = true;
    ++tenancy_->pool->kept_by_views;
    tenancy_.reset();
  }
  [[nodiscard]] Tenancy& tenancy() const {
    if (tenancy_) return *tenancy_;
    throw Failure(Errc::invalid_argument,
                  "block " + std::to_string(id) +
                      " has been released already, and its slot may hold another");
  }
  [[nodiscard]] const Block& get() const {
    if (!tenancy().block) throw Failure(tenancy_->block.error());
    return *tenancy_->block;
  }

  std::shared_ptr<Tenancy> tenancy_ = std::make_shared<Tenancy>();
};

/// Waiting takes nothing, so that a signal which ends a wait loses nothing.
class OwnedInbox {
 public:
  OwnedInbox(OwnedNode& node, std::size_t slots, std::size_t block_bytes,
             const std::optional<Memory>& memory)
      : pool_(std::make_shared<Pool>(Pool{memory})) {
    if (memory && memory->bytes.empty()) {
      throw Failure(Errc::invalid_argument, "no slot fits in an empty buffer");
    }
    const InboxOptions options{slots, block_bytes, memory ? memory->bytes : std::span<std::byte>()};
    inbox_ = std::make_shared<Inbox>(
        must(node.unlocked([&](Node& kept) { return Inbox::open(kept, options); })));
  }

  explicit OwnedInbox(const std::filesystem::path& socket) : is_attached_(true) {
    const Unlocked unlocked;
    inbox_ = std::make_shared<Inbox>(must(Inbox::attach(socket)));
  }

  [[nodiscard]] bool take(OwnedBlock& into) const {
    // No other program can have a block that we have taken. So an interrupt that comes while the
    // agent is asked must be raised first.
    if (is_attached_) {
      if (!wait(0)) return false;
      if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    }
    Result<Block> block = ask([this] { return inbox_->receive({}); });
    if (!block && block.error().code() == Errc::try_again) return false;
    into.fill(must(std::move(block)), pool_);
    return true;
  }

  [[nodiscard]] bool wait(double seconds) const {
    return must(ask([&] { return inbox_->wait(from_seconds(seconds)); }, seconds > 0));
  }

  [[nodiscard]] auto status() const {
    const InboxStatus now = must(ask([this] { return inbox_->status(); }));
    std::map<std::string_view, std::uint64_t> fields;
    for (const auto& [name, member] : kInboxFields) fields[name] = now.*member;
    return fields;
  }

  [[nodiscard]] std::size_t kept_by_views() const { return pool_->kept_by_views; }

  [[nodiscard]] Owned<Bell> new_bell() const {
    return Owned<Bell>("inbox", std::shared_ptr<Doorbell>(inbox_, &inbox_->doorbell()));
  }

  std::size_t close() {
    const std::size_t left = ask([this] { return inbox_->close(); }, true);
    if (left == 0) pool_ = std::make_shared<Pool>();  // The caller may now free its memory.
    return left;
  }

 private:
  /// Other threads run meanwhile, if it may sleep.
  template <typename Call>
  std::invoke_result_t<Call> ask(const Call& call, bool sleeps = false) const {
    std::optional<Unlocked> unlocked;
    if (sleeps || is_attached_) unlocked.emplace();
    return call();
  }

  std::shared_ptr<Pool> pool_ = std::make_shared<Pool>();
  std::shared_ptr<Inbox> inbox_;
  // The bell may keep the inbox, but no byte may land once the caller's memory has been let go.
  std::unique_ptr<std::shared_ptr<Inbox>, void (*)(std::shared_ptr<Inbox>*)> closer_{
      &inbox_, [](std::shared_ptr<Inbox>* inbox) {
        if (*inbox) (*inbox)->close();
      }};
  bool is_attached_ = false;
};

}  // namespace

void bind_inbox(py::module_& module) {
  module.def("note_crash", [] { has_crashed = true; });
  py::class_<OwnedBlock>(module, "Block")
      .def(py::init<>())
      .def_readonly("is_filled", &OwnedBlock::is_filled)
      .def_property("is_used", nullptr, &OwnedBlock::set_used)
      .def("label", &OwnedBlock::label)
      .def("memory", &OwnedBlock::memory)
      .def("release", &OwnedBlock::release);
  py::class_<OwnedInbox>(module, "Inbox")
      .def(py::init<OwnedNode&, std::size_t, std::size_t, const std::optional<Memory>&>())
      .def_static("attach",
                  [](const std::filesystem::path& at) { return std::make_unique<OwnedInbox>(at); })
      .def("take", &OwnedInbox::take)
      .def("wait", &OwnedInbox::wait)
      .def("status", &OwnedInbox::status)
      .def("kept_by_views", &OwnedInbox::kept_by_views)
      .def("new_bell", &OwnedInbox::new_bell)
      .def("close", &OwnedInbox::close);
}

}  // namespace stile::python
