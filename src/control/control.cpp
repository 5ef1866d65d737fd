// A request is {"status":{}}, {"transfers":{}}, {"inject":FAULT}, {"clear_faults":{}},
// {"enable_lane":N}, {"disable_lane":N} or {"drain":{}}.
// Its reply is {"ok":RESULT} or {"error":{"code":...,"message":...}}.
#include "stile/control.hpp"

#include <fmt/core.h>

#include <thread>

#include "control/messages.hpp"
#include "control/operator.hpp"
#include "control/socket.hpp"
#include "node/drain/drainer.hpp"
#include "node/node_core.hpp"
#include "os/uncancellable.hpp"
#include "stile/node.hpp"

namespace stile {
namespace {

using values::JsonText;
using values::JsonValue;

/// A node passes over a request whose client has gone, but it may have been stopped just after
/// it looked, or have had no memory for its reply.
constexpr std::string_view kOutcomeUnknown = "; the request may have taken effect";

/// It does not wait, since the socket has other clients. Its own asks again.
Result<JsonText> step_drain(Node& node, const ControlServer::Audit& audit) {
  if (audit && !node::NodeCore::of(node).context->leaving.is_self()) audit(R"({"drain":{}})");
  return node::NodeCore::of(node).drainer().drain_from_outside(node).map(
      [] { return JsonText::object(); });
}

Result<JsonText> execute(Node& node, const JsonValue& request, const ControlServer::Audit& audit) {
  const bool is_one = request.kind == JsonValue::Kind::object && request.children.size() == 1;
  const std::string command = is_one ? request.children.front().key : "";
  if (command == "status") {
    JsonText status = control::encode_status(node.address(), node.snapshot());
    control::add_standing(status, node);
    return status;
  }
  if (command == "transfers") return control::encode_slowest_transfers(node);
  if (command == "drain") return step_drain(node, audit);

  // It is written first, so that lack of memory cannot keep a change out of the audit.
  JsonText change = JsonText::object();
  if (command == "inject") {
    const auto fault = control::decode_fault(request.children.front());
    if (!fault) return tl::unexpected(fault.error());
    change.add(command, control::encode_fault(*fault));
    if (auto injected = node.inject(*fault); !injected) return tl::unexpected(injected.error());
  } else if (command == "clear_faults") {
    change.add(command, JsonText::object());
    node.clear_faults();
  } else if (command == "enable_lane" || command == "disable_lane") {
    const JsonValue& lane = request.children.front();
    if (lane.kind != JsonValue::Kind::natural || lane.natural > UINT32_MAX)
      return fail(Errc::invalid_argument, "expected a lane's number");
    change.add(command, lane.natural);
    const Status set =
        node.set_lane_enabled(static_cast<unsigned>(lane.natural), command == "enable_lane");
    if (!set) return tl::unexpected(set.error());
  } else {
    return fail(Errc::invalid_argument,
                "expected a JSON object with one key: status, inject or clear_faults; or "
                "transfers, enable_lane, disable_lane or drain");
  }
  if (audit) audit(change.text());
  return JsonText::object();
}

Result<std::string> call(const std::filesystem::path& socket, std::string_view command,
                         const JsonText& argument, std::string_view if_unanswered = {}) {
  const os::Uncancellable uncancellable;
  const auto line =
      control::ask(socket, JsonText::object({{command, argument}}).text(), if_unanswered);
  if (!line) return tl::unexpected(line.error());
  const JsonValue reply = JsonValue::parse(*line);
  constexpr std::string_view kOk = R"({"ok":)";
  if (reply.children.size() == 1 && line->starts_with(kOk) && line->ends_with('}')) {
    return line->substr(kOk.size(), line->size() - kOk.size() - 1);
  }
  if (reply["error"].exists()) return tl::unexpected(control::decode_error(reply["error"]));
  return fail(Errc::system, fmt::format("{} is not a Stile control socket", socket.native()));
}

}  // namespace

Result<ControlServer> ControlServer::start(Node& node, const std::filesystem::path& socket,
                                           Audit audit) {
  const os::Uncancellable uncancellable;
  auto answer = [&node, audit = std::move(audit)](std::string_view request) {
    const auto result = execute(node, JsonValue::parse(request), audit);
    if (result) return fmt::format("{{\"ok\":{}}}\n", result->text());
    return fmt::format("{{\"error\":{}}}\n", control::encode_error(result.error()).text());
  };
  auto listener = control::Listener::start(socket, std::move(answer));
  if (!listener) return tl::unexpected(listener.error());
  return ControlServer(std::move(*listener));
}

ControlServer::ControlServer(std::unique_ptr<control::Listener> listener)
    : listener_(std::move(listener)) {}
ControlServer::ControlServer(ControlServer&&) noexcept = default;
ControlServer& ControlServer::operator=(ControlServer&&) noexcept = default;
ControlServer::~ControlServer() = default;

Result<std::string> ControlClient::status() const {
  return call(socket_, "status", JsonText::object());
}

Status ControlClient::inject(const Fault& fault) const {
  return call(socket_, "inject", control::encode_fault(fault), kOutcomeUnknown)
      .map([](const auto&) {});
}

Result<std::string> ControlClient::slowest_transfers() const {
  return call(socket_, "transfers", JsonText::object());
}

Status ControlClient::set_lane_enabled(unsigned lane, bool enabled) const {
  return call(socket_, enabled ? "enable_lane" : "disable_lane", lane, kOutcomeUnknown)
      .map([](const auto&) {});
}

Status ControlClient::drain(std::chrono::nanoseconds timeout) const {
  constexpr std::chrono::milliseconds kBetweenSteps{20};
  for (const Instant start = Instant::clock::now();; std::this_thread::sleep_for(kBetweenSteps)) {
    const auto step = call(socket_, "drain", JsonText::object(), kOutcomeUnknown);
    if (step) return {};
    if (step.error().code() != Errc::try_again || Instant::clock::now() - start >= timeout)
      return tl::unexpected(step.error());
  }
}

Status ControlClient::clear_faults() const {
  return call(socket_, "clear_faults", JsonText::object(), kOutcomeUnknown).map([](const auto&) {});
}

}  // namespace stile
