#include "lanes/ports/ranks.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "values/text.hpp"

namespace stile::ports {
namespace {

/// Spaces are dropped.
std::vector<std::string> split(std::string_view text, char separator) {
  std::vector<std::string> parts;
  std::istringstream stream{std::string(text)};
  stream.exceptions(std::ios::badbit);
  for (std::string part; std::getline(stream, part, separator);) {
    std::erase_if(part, [](unsigned char c) { return c <= ' '; });
    parts.push_back(part);
  }
  return parts;
}

std::string own_group(const std::vector<std::string>& groups, std::optional<std::size_t> gpu) {
  if (groups.size() == 1) return groups.front();
  const char* const text = ::secure_getenv("LOCAL_RANK");
  const auto rank = text != nullptr ? values::parse_digits<std::size_t>(text) : gpu;
  return rank && !groups.empty() ? groups[*rank % groups.size()] : "";
}

}  // namespace

Result<PortRange> PortRange::parse(std::string_view text) {
  if (text.empty()) return PortRange();
  if (const std::vector<std::string> ends = split(text, '-'); ends.size() == 2) {
    const auto first = values::parse_digits<std::uint16_t>(ends[0]);
    const auto last = values::parse_digits<std::uint16_t>(ends[1]);
    if (first && last && *first > 0 && *first <= *last) return PortRange{*first, *last};
  }
  return fail(
      Errc::invalid_argument,
      fmt::format("bad ports {}: expected FIRST-LAST, as in 7000-7063", values::quote(text)));
}

std::vector<std::string> own_cards(std::string_view cards, std::optional<std::size_t> gpu,
                                   const std::filesystem::path& rdma_devices) {
  std::vector<std::string> interfaces;
  for (const std::string& card : split(own_group(split(cards, ';'), gpu), ',')) {
    if (card.empty() || card.find('/') != std::string::npos) continue;
    interfaces.push_back(card);
    std::error_code error;
    for (std::filesystem::directory_iterator each(rdma_devices / card / "device/net", error), end;
         each != end; each.increment(error)) {
      interfaces.push_back(each->path().filename());
    }
  }
  return interfaces;
}

bool prefer_cards(std::span<const std::string> cards, std::span<const Port> ports,
                  std::span<PortName> names) {
  const auto is_preferred = [&](const Port& port) {
    return !port.fallback && std::ranges::count(cards, port.interface) > 0;
  };
  if (std::ranges::none_of(ports, is_preferred)) return false;
  for (std::size_t lane = 0; lane < ports.size(); ++lane) {
    names[lane].either_kind = !ports[lane].fallback;
    Port port = ports[lane];
    if (port.interface.empty()) port.interface = names[lane].interface;  // Its address is late.
    names[lane].fallback = !is_preferred(port);
  }
  return true;
}

}  // namespace stile::ports
