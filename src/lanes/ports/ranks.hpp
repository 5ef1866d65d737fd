// What lets several processes on one host share a configuration: Config::ports and Config::cards.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "lanes/ports/survey.hpp"

namespace stile::ports {

/// TCP ports. By default there is only 0, which leaves the choice to the kernel.
struct PortRange {
  std::uint16_t first = 0;
  std::uint16_t last = 0;

  /// "FIRST-LAST", or nothing.
  [[nodiscard]] static Result<PortRange> parse(std::string_view text);
  [[nodiscard]] unsigned size() const { return last - first + 1U; }
};

/// The interfaces that `cards` gives to this process. The number of its `gpu` stands in for a
/// LOCAL_RANK, which inference engines do not set.
[[nodiscard]] std::vector<std::string> own_cards(
    std::string_view cards, std::optional<std::size_t> gpu,
    const std::filesystem::path& rdma_devices = "/sys/class/infiniband");

/// Makes fallbacks of the lanes that are on other cards. If that would be all of them it does
/// nothing, and returns false.
bool prefer_cards(std::span<const std::string> cards, std::span<const Port> ports,
                  std::span<PortName> names);

}  // namespace stile::ports
