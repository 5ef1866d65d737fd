// The parts of stile._core. It answers for memory and lifetimes; the Python
// package around it answers for names, types and documentation.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <atomic>
#include <chrono>
#include <stop_token>
#include <string_view>

#include "bell.hpp"
#include "interpreter.hpp"
#include "owned.hpp"
#include "remote_address.hpp"
#include "stile/node.hpp"

namespace stile::python {

namespace py = pybind11;

void bind_values(py::module_& module);
void bind_node(py::module_& module);
void bind_endpoint(py::module_& module);
void bind_notifications(py::module_& module);
void bind_regions(py::module_& module);
void bind_grants(py::module_& module);
void bind_transfers(py::module_& module);
void bind_inbox(py::module_& module);
void bind_outbox(py::module_& module);
void bind_intake(py::module_& module);
void bind_services(py::module_& module);
void bind_mooncake(py::module_& module);

/// The instance of stile.Error that stands for `error`, or None.
py::object to_exception(const std::optional<Error>& error);

/// Messages and published values can quote a peer's bytes, which need not be UTF-8.
py::str to_text(std::string_view bytes);

inline std::chrono::nanoseconds from_seconds(double seconds) {
  return std::chrono::ceil<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
}

/// What Python holds of a node.
class OwnedNode {
 public:
  explicit OwnedNode(const Config& config);
  OwnedNode(const OwnedNode&) = delete;
  OwnedNode& operator=(const OwnedNode&) = delete;
  ~OwnedNode();

  [[nodiscard]] const Owned<Node>& node() const { return node_; }
  /// The node's regions and endpoints ring this, so that one thread serves every asyncio wait.
  [[nodiscard]] const Owned<Bell>& bell() const { return bell_; }

  /// Makes a call that waits for the network, while other Python threads run.
  template <typename Call>
  auto unlocked(const Call& call) {
    Node& node = *node_;
    ++calls_;
    const Unlocked unlocked;
    const auto leave = [](std::atomic<unsigned>* calls) { --*calls; };
    const std::unique_ptr<std::atomic<unsigned>, decltype(leave)> in_call(&calls_);
    return call(node);
  }

  /// For such a call that another thread makes. It lasts as long as what this gives, and is to
  /// end soon after closing().
  [[nodiscard]] std::shared_ptr<Node> lend() {
    Node& node = *node_;
    ++calls_;
    return {&node, [this](Node*) { --calls_; }};
  }
  [[nodiscard]] std::stop_token closing() const { return closing_.get_token(); }

  /// Waits for such calls, so that no thread of Stile's is left when the process exits.
  void close();

 private:
  std::atomic<unsigned> calls_{0};
  std::stop_source closing_;
  Owned<Bell> bell_;
  Owned<Node> node_;
};

}  // namespace stile::python
