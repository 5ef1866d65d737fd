#include "bindings.hpp"

namespace stile::python {
namespace {

/// Waiting takes nothing, so that a signal which ends a wait loses nothing.
class Reader {
 public:
  explicit Reader(const OwnedNode& node) : queue_(node.node()->notifications()) {}

  /// Into a list of two that the caller has made, since making one here could run the collector.
  /// If memory runs out, the notification is there for the next call.
  bool take(const py::list& sender_and_data) {
    if (!taken_) taken_ = queue_.poll();
    if (!taken_) return false;
    sender_and_data[0] = py::str(taken_->sender.to_string());
    sender_and_data[1] =
        py::bytes(reinterpret_cast<const char*>(taken_->data.data()), taken_->data.size());
    taken_.reset();
    return true;
  }

  [[nodiscard]] bool wait(double seconds) const {
    if (size() > 0) return true;
    const Unlocked unlocked;
    return must(queue_.wait(from_seconds(seconds)));
  }
  [[nodiscard]] std::size_t size() const { return queue_.size() + (taken_ ? 1 : 0); }
  [[nodiscard]] int descriptor() const { return must(queue_.descriptor()); }

 private:
  const Notifications queue_;
  std::optional<Notification> taken_;
};

}  // namespace

void bind_notifications(py::module_& module) {
  py::class_<Reader>(module, "Notifications")
      .def(py::init<const OwnedNode&>())
      .def("take", &Reader::take)
      .def("wait", &Reader::wait)
      .def("size", &Reader::size)
      .def("descriptor", &Reader::descriptor);
}

}  // namespace stile::python
