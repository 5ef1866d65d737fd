#include "node/calls/version_handler.hpp"

namespace stile::node {
namespace {

constexpr std::string_view kVersion = STILE_VERSION;
static_assert(kVersion.size() <= kMaxResultBytes);

struct VersionHandler final : CallHandler {
  CallResult handle(const Caller& /*caller*/,
                    std::span<const std::byte> /*request*/) noexcept override {
    CallResult result{.size = kVersion.size()};
    std::memcpy(result.data.data(), kVersion.data(), kVersion.size());
    return result;
  }
};

}  // namespace

std::string_view version() {
  return kVersion;
}

CallHandler& version_handler() {
  static constinit VersionHandler handler;
  return handler;
}

}  // namespace stile::node
