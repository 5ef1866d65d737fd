// A request is {"status":{}}, {"inject":FAULT} or {"clear_faults":{}}.
// Its reply is {"ok":RESULT} or {"error":{"code":...,"message":...}}.
#include "stile/control.hpp"

#include <fmt/core.h>

#include "control/messages.hpp"
#include "control/socket.hpp"
#include "stile/node.hpp"

namespace stile {
namespace {

using control::Json;

Json parse(std::string_view text) {
  return Json::parse(text, nullptr, /*allow_exceptions=*/false);
}

/// Errors can quote a peer's bytes, which need not be UTF-8.
std::string print(const Json& json) {
  return json.dump(-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

Result<Json> execute(Node& node, const Json& request, const ControlServer::Audit& audit) {
  const std::string command =
      request.is_object() && request.size() == 1 ? request.begin().key() : "";
  if (command == "status") return control::encode_status(node.address(), node.snapshot());

  if (command == "inject") {
    const auto fault = control::decode_fault(request.front());
    if (!fault) return tl::unexpected(fault.error());
    if (auto injected = node.inject(*fault); !injected) return tl::unexpected(injected.error());
  } else if (command == "clear_faults") {
    node.clear_faults();
  } else {
    return fail(Errc::invalid_argument,
                "expected a JSON object with one key: status, inject or clear_faults");
  }
  if (audit) audit(print(request));
  return Json::object();
}

Result<std::string> call(const std::filesystem::path& socket, const char* command, Json argument) {
  const auto line = control::ask(socket, print(Json::object({{command, std::move(argument)}})));
  if (!line) return tl::unexpected(line.error());
  const Json reply = parse(*line);
  if (reply.contains("ok")) return print(reply["ok"]);
  if (reply.contains("error")) return tl::unexpected(control::decode_error(reply["error"]));
  return fail(Errc::system, fmt::format("{} is not a Stile control socket", socket.native()));
}

}  // namespace

Result<ControlServer> ControlServer::start(Node& node, const std::filesystem::path& socket,
                                           Audit audit) {
  auto answer = [&node, audit = std::move(audit)](std::string_view request) {
    auto result = execute(node, parse(request), audit);
    if (!result) return print(Json::object({{"error", control::encode_error(result.error())}}));
    return print(Json::object({{"ok", std::move(*result)}}));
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
  return call(socket_, "status", Json::object());
}

Status ControlClient::inject(const Fault& fault) const {
  return call(socket_, "inject", control::encode_fault(fault)).map([](const auto&) {});
}

Status ControlClient::clear_faults() const {
  return call(socket_, "clear_faults", Json::object()).map([](const auto&) {});
}

}  // namespace stile
