#include <deque>
#include <map>

#include "bindings.hpp"
#include "memory.hpp"
#include "stile/outbox.hpp"

namespace stile::python {
namespace {

/// The failures of one outbox that no caller has been told of.
struct Losses {
  [[nodiscard]] std::uint64_t oldest() const { return errors.begin()->first; }
  [[nodiscard]] const Error& first() const { return errors.begin()->second; }

  /// Nobody can wait for that one any more, so no later one will ever be the first.
  void orphan(std::uint64_t number) {
    const auto found = errors.find(number);
    if (found != errors.end()) errors.erase(std::next(found), errors.end());
    is_orphaned = true;
  }

  std::size_t count = 0;
  /// Of those that may yet be the first, by how many blocks were sent before each.
  std::map<std::uint64_t, Error> errors;
  std::uint64_t newest = 0;
  bool is_orphaned = false;  ///< One of them has no Delivery left to tell of it.
};

/// A flush that has begun.
struct Flush {
  std::uint64_t count = 0;     ///< It speaks for so many of the oldest blocks.
  std::optional<Error> error;  ///< Of one of those, which another flush has raised meanwhile.
};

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

  void hear() {
    is_heard = true;
    if (!among) return;
    among->errors.erase(number);
    --std::exchange(among, nullptr)->count;
  }

  Result<Delivery> delivery = fail(Errc::invalid_argument);
  Memory memory;
  bool is_heard = false;
  std::shared_ptr<Losses> among;
  std::uint64_t number = 0;  ///< There.
};

class OwnedOutbox {
 public:
  using Complaint = std::tuple<std::size_t, std::string_view, py::str>;

  OwnedOutbox(const OwnedNode& node, std::string_view peer, double deadline_s)
      : bell_(node.bell()),
        outbox_(must(Outbox::open(*node.node(), must(Address::parse(peer)),
                                  {from_deadline(deadline_s), &bell_->doorbell()}))) {}

  void send(const std::shared_ptr<Sent>& sent, const Memory& memory, std::uint64_t id) {
    unreaped_.push_back(sent);
    sent->delivery = must(outbox_.send(memory.bytes, id));
    sent->memory = memory;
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
      const Status outcome = sent->is_heard || !sent->delivery ? Status() : sent->get().wait({});
      if (!outcome) {
        if (!losses_->is_orphaned) losses_->errors.emplace(reaped_, outcome.error());
        ++losses_->count;
        sent->number = losses_->newest = reaped_;
        sent->among = losses_;
      }
      unreaped_.pop_front();
      ++reaped_;
      sent->wait(0);
    }
    return !unreaped_.empty();
  }

  [[nodiscard]] std::shared_ptr<Flush> begin_flush() {
    std::erase_if(flushes_, [](const auto& flush) { return flush.expired(); });
    auto flush = std::make_shared<Flush>(Flush{sent(), {}});
    flushes_.push_back(flush);
    return flush;
  }

  /// Once its blocks are done. Every flush that waits for a block hears of its failure.
  void raise_loss(const Flush& flush) {
    if (bell_.inherited()) must(Status(Birth::refusal()));
    for (const Losses* losses : {&logged_, losses_.get()}) {
      for (const auto& each : flushes_) {
        const auto begun = each.lock();
        if (begun && !begun->error && losses->count > 0 && losses->oldest() < begun->count) {
          begun->error = losses->first();
        }
      }
    }
    // A later block's failure is for a later flush.
    if (logged_.newest < flush.count) logged_ = {};
    if (losses_->newest < flush.count) std::ignore = take_losses();
    if (flush.error) throw Failure(*flush.error);
  }

  [[nodiscard]] std::optional<Complaint> loss_to_log() {
    const Losses losses = take_losses();
    if (losses.count == 0) return std::nullopt;
    if (logged_.count == 0) logged_ = losses;
    logged_.newest = losses.newest;
    return Complaint{losses.count, name(losses.first().code()), to_text(losses.first().message())};
  }

  [[nodiscard]] bool has_orphaned_loss() const { return losses_->is_orphaned; }
  [[nodiscard]] bool is_settled() const { return unreaped_.empty() && losses_->count == 0; }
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

  /// In a forked child they are the parent's.
  [[nodiscard]] Losses take_losses() {
    if (losses_->count == 0 || bell_.inherited()) return {};
    return *std::exchange(losses_, std::make_shared<Losses>());
  }

  Owned<Bell> bell_;
  std::deque<std::shared_ptr<Sent>> unreaped_;
  std::uint64_t reaped_ = 0;
  std::shared_ptr<Losses> losses_ = std::make_shared<Losses>();
  std::vector<std::weak_ptr<Flush>> flushes_;
  Losses logged_;  // A line in the log does not make the next flush a success.
  Outbox outbox_;  // Last, so that it is closed before any memory is let go.
};

}  // namespace

void bind_outbox(py::module_& module) {
  py::class_<Sent, std::shared_ptr<Sent>>(module, "Delivery")
      .def(py::init<>())
      .def("is_done", &Sent::is_done)
      .def("wait", &Sent::wait)
      .def("raise_error",
           [](Sent& self) {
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
  py::class_<OwnedOutbox>(module, "Outbox")
      .def(py::init<const OwnedNode&, std::string_view, double>())
      .def("send", &OwnedOutbox::send)
      .def("reap", &OwnedOutbox::reap)
      .def("sent", &OwnedOutbox::sent)
      .def("wait", &OwnedOutbox::wait)
      .def("begin_flush", &OwnedOutbox::begin_flush)
      .def("raise_loss", &OwnedOutbox::raise_loss)
      .def("loss_to_log", &OwnedOutbox::loss_to_log)
      .def("has_orphaned_loss", &OwnedOutbox::has_orphaned_loss)
      .def("is_settled", &OwnedOutbox::is_settled)
      .def("state", &OwnedOutbox::state)
      .def("pending", &OwnedOutbox::pending)
      .def("close", &OwnedOutbox::close);
}

}  // namespace stile::python
