#include <deque>

#include "bindings.hpp"
#include "losses.hpp"
#include "memory.hpp"
#include "stile/outbox.hpp"

namespace stile::python {
namespace {

/// One block. The caller makes it, so that nothing is left to allocate once it has been sent.
struct Sent {
  ~Sent() {
    if (among) among->orphan(number);
  }

  [[nodiscard]] const Delivery& get() const {
    if (!delivery) throw Failure(delivery.error());
    return *delivery;
  }
  [[nodiscard]] bool is_done() const { return !delivery || delivery->done(); }

  /// False if it is still on its way.
  bool wait(double seconds) {
    if (seconds > 0 && !is_done()) {
      const Unlocked unlocked;
      std::ignore = get().wait(from_seconds(seconds));
    }
    if (!is_done()) return false;
    const Memory released = std::exchange(memory, {});
    return true;
  }

  /// Once it is done.
  void note_outcome() {
    if (is_noted || !delivery) return;
    if (const Status outcome = delivery->wait({}); !outcome) among->add(number, outcome.error());
    is_noted = true;
  }

  void hear() {
    is_noted = true;
    if (among) among->hear(number);
  }

  Result<Delivery> delivery = fail(Errc::invalid_argument);
  Memory memory;
  bool is_noted = false;
  std::shared_ptr<Losses> among;
  std::uint64_t number = 0;  ///< There.
};

std::vector<std::pair<std::uint64_t, std::uint64_t>> as_pairs(
    const std::vector<UnreleasedBlock>& blocks) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> pairs;
  pairs.reserve(blocks.size());
  for (const UnreleasedBlock& block : blocks) pairs.emplace_back(block.number, block.id);
  return pairs;
}

class OwnedOutbox {
 public:
  using Complaint = std::tuple<std::size_t, std::string_view, py::str>;

  OwnedOutbox(const OwnedNode& node, std::string_view peer, double deadline_s)
      : bell_(node.bell()),
        outbox_(must(Outbox::open(*node.node(), must(Address::parse(peer)),
                                  {from_deadline(deadline_s), &bell_->doorbell()}))) {}

  /// `buffer` goes into `kept`, if there is one, before any Python code can learn of its block.
  void send(const std::shared_ptr<Sent>& sent, const Memory& memory, std::uint64_t id,
            const py::object& kept, const py::object& buffer) {
    unreaped_.push_back(sent);
    sent->delivery = must(outbox_.send(memory.bytes, id));
    sent->memory = memory;
    sent->among = losses_;
    sent->number = this->sent() - 1;
    numbered_ = sent->get().number() + 1;
    if (!kept.is_none()) kept[py::int_(numbered_ - 1)] = buffer;
    reap();
  }

  [[nodiscard]] std::uint64_t sent() const { return reaped_ + unreaped_.size(); }

  /// False if some of the first `count` blocks are still held after that long.
  bool wait(std::uint64_t count, double seconds) {
    if (reaped_ < count && count <= sent()) {
      std::shared_ptr<Sent> last = unreaped_[count - reaped_ - 1];
      if (last->is_done()) last = unreaped_.front();  // It may have failed out of turn.
      last->wait(seconds);
    }
    reap();
    return reaped_ >= count;
  }

  /// Lets go of the oldest blocks' memory, which can run any Python code. True if there is more.
  bool reap() {
    constexpr int kMostAtOnce = 1024;  // Then other threads get a turn.
    for (int left = kMostAtOnce; left > 0 && !unreaped_.empty(); --left) {
      if (!unreaped_.front()->is_done()) return false;
      const std::shared_ptr<Sent> sent = unreaped_.front();
      sent->note_outcome();
      unreaped_.pop_front();
      ++reaped_;
      sent->wait(0);
    }
    return !unreaped_.empty();
  }

  [[nodiscard]] std::shared_ptr<Flush> begin_flush() { return losses_->begin_flush(sent()); }

  /// Once its blocks are done.
  void raise_loss(const Flush& flush) {
    if (bell_.inherited()) must(Status(Birth::refusal()));
    losses_->end_flush(flush);
    if (flush.error) throw Failure(*flush.error);
  }

  void end_flush(const Flush& flush) { losses_->end_flush(flush); }

  /// One more than the number of the last block.
  [[nodiscard]] std::uint64_t numbered() const { return numbered_; }

  /// False if it has yet to end. It keeps Python's lock, so that `ended_to_` is never behind.
  bool flush_released(UntilReleased& until) {
    const Status outcome = outbox_.flush(until, {});
    if (!outcome && outcome.error().code() == Errc::try_again) return false;
    ended_to_ = std::max(ended_to_, until.to.value());
    must(outcome);
    return true;
  }

  /// Whether a flush could end after that time. It speaks for no block, and so lists none, which
  /// at each ring would take longer than to send them.
  bool await_releases(const UntilReleased& begun, double seconds) {
    UntilReleased unlisted{.from = begun.to.value(), .to = begun.to};
    const Unlocked unlocked;
    const Status outcome = outbox_.flush(unlisted, from_seconds(seconds));
    return outcome || outcome.error().code() != Errc::try_again;
  }

  /// From that number on, even if a flush that has ended has listed them.
  [[nodiscard]] auto unreleased(std::uint64_t from) {
    UntilReleased ended{.from = from, .to = ended_to_};
    if (from < ended_to_) std::ignore = outbox_.flush(ended, {});
    std::ranges::copy(outbox_.unreleased(), std::back_inserter(ended.unreleased));
    return as_pairs(ended.unreleased);
  }

  /// In a forked child they are the parent's.
  [[nodiscard]] std::optional<Complaint> loss_to_log() {
    if (losses_->unlogged() == 0 || bell_.inherited()) return std::nullopt;
    const Error first = losses_->first_unlogged();
    Complaint complaint{losses_->unlogged(), name(first.code()), to_text(first.message())};
    losses_->mark_logged();
    return complaint;
  }

  [[nodiscard]] bool has_orphaned_loss() const { return losses_->has_unlogged_orphan(); }
  [[nodiscard]] bool is_settled() const { return unreaped_.empty() && losses_->unlogged() == 0; }
  void set_priority(std::int8_t number) { must(outbox_.set_priority(Priority{number})); }
  [[nodiscard]] int state() const { return static_cast<int>(outbox_.state()); }
  [[nodiscard]] std::size_t pending() const { return outbox_.pending(); }

  void close() {
    const Unlocked unlocked;
    outbox_.close();
  }

 private:
  static std::chrono::nanoseconds from_deadline(double seconds) {
    constexpr double kCenturyS = 3.2e9;
    return from_seconds(seconds > 0 ? std::min(seconds, kCenturyS) : 0);
  }

  Owned<Bell> bell_;
  std::deque<std::shared_ptr<Sent>> unreaped_;
  std::uint64_t reaped_ = 0;
  std::uint64_t numbered_ = 0;
  std::uint64_t ended_to_ = 0;  // Of the flushes that wait for releases.
  std::shared_ptr<Losses> losses_ = std::make_shared<Losses>();
  Outbox outbox_;  // Last, so that it is closed before any memory is let go.
};

}  // namespace

void bind_outbox(py::module_& module) {
  py::class_<Sent, std::shared_ptr<Sent>>(module, "Delivery")
      .def(py::init<>())
      .def("number", [](const Sent& self) { return self.get().number(); })
      .def("is_done", &Sent::is_done)
      .def("wait", &Sent::wait)
      .def("raise_error",
           [](Sent& self) {
             self.note_outcome();
             self.hear();
             must(self.get().wait({}));
           })
      .def("cancel", [](Sent& self) {
        self.hear();  // Whoever cancels has given it up.
        self.get().cancel();
      });
  py::class_<Flush, std::shared_ptr<Flush>>(module, "Flush").def("count", [](const Flush& self) {
    return self.count;
  });
  py::class_<UntilReleased>(module, "UntilReleased")
      .def(py::init([](std::uint64_t from, std::uint64_t to) {
        return UntilReleased{.from = from, .to = to};
      }))
      .def("unreleased", [](const UntilReleased& self) { return as_pairs(self.unreleased); });
  py::class_<OwnedOutbox>(module, "Outbox")
      .def(py::init<const OwnedNode&, std::string_view, double>())
      .def("set_priority", &OwnedOutbox::set_priority)
      .def("send", &OwnedOutbox::send)
      .def("reap", &OwnedOutbox::reap)
      .def("sent", &OwnedOutbox::sent)
      .def("wait", &OwnedOutbox::wait)
      .def("begin_flush", &OwnedOutbox::begin_flush)
      .def("raise_loss", &OwnedOutbox::raise_loss)
      .def("end_flush", &OwnedOutbox::end_flush)
      .def("numbered", &OwnedOutbox::numbered)
      .def("flush_released", &OwnedOutbox::flush_released)
      .def("await_releases", &OwnedOutbox::await_releases)
      .def("unreleased", &OwnedOutbox::unreleased)
      .def("loss_to_log", &OwnedOutbox::loss_to_log)
      .def("has_orphaned_loss", &OwnedOutbox::has_orphaned_loss)
      .def("is_settled", &OwnedOutbox::is_settled)
      .def("state", &OwnedOutbox::state)
      .def("pending", &OwnedOutbox::pending)
      .def("close", &OwnedOutbox::close);
}

}  // namespace stile::python
