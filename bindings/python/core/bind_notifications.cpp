#include "bindings.hpp"
#include "readiness.hpp"

namespace stile::python {
namespace {

/// Waiting takes nothing, so that a signal which ends a wait loses nothing.
class Reader {
 public:
  explicit Reader(const OwnedNode& node) : queue_(node.node()->notifications()) {}

  /// Into a list of two that the caller has made, since making one here could run the collector.
  /// If memory runs out, the notification is there for the next call.
  bool take(const py::list& sender_and_data) {
    if (!put_back_.empty()) {
      sender_and_data[0] = put_back_[0];
      sender_and_data[1] = put_back_[1];
      PyList_SetSlice(put_back_.ptr(), 0, 2, nullptr);
    } else {
      if (!taken_) taken_ = queue_.poll();
      if (!taken_) return false;
      convert_taken(sender_and_data);
    }
    show_readiness();
    return true;
  }

  /// What take() gave. It is the oldest again.
  void put_back(const py::list& sender_and_data) {
    if (PyList_SetSlice(put_back_.ptr(), 0, 0, sender_and_data.ptr()) != 0)
      throw py::error_already_set();
    show_readiness();
  }

  [[nodiscard]] bool wait(double seconds) const {
    if (size() > 0) return true;
    const Unlocked unlocked;
    return must(queue_.wait(from_seconds(seconds)));
  }
  [[nodiscard]] std::size_t size() const { return queue_.size() + kept(); }

  [[nodiscard]] int descriptor() {
    const int queues = must(queue_.descriptor());
    if (!readiness_) readiness_.emplace(queues);
    show_readiness();
    return readiness_->descriptor();
  }

 private:
  [[nodiscard]] std::size_t kept() const { return put_back_.size() / 2 + (taken_ ? 1 : 0); }

  void convert_taken(const py::list& sender_and_data) {
    try {
      sender_and_data[0] = py::str(taken_->sender.to_string());
      sender_and_data[1] =
          py::bytes(reinterpret_cast<const char*>(taken_->data.data()), taken_->data.size());
    } catch (...) {
      show_readiness();
      throw;
    }
    taken_.reset();
  }

  void show_readiness() {
    if (readiness_) readiness_->force(kept() > 0);
  }

  const Notifications queue_;
  std::optional<Notification> taken_;
  py::list put_back_;  // A sender and data for each, oldest first.
  std::optional<Readiness> readiness_;
};

}  // namespace

void bind_notifications(py::module_& module) {
  py::class_<Reader>(module, "Notifications")
      .def(py::init<const OwnedNode&>())
      .def("take", &Reader::take)
      .def("put_back", &Reader::put_back)
      .def("wait", &Reader::wait)
      .def("size", &Reader::size)
      .def("descriptor", &Reader::descriptor);
}

}  // namespace stile::python
