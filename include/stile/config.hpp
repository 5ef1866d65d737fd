// A node's settings, read once when it starts. No promise has an off switch.
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "stile/error.hpp"

namespace stile {

/// The secret that the nodes of one cluster share. Both ends of every lane
/// prove that they have it, and it never crosses the network.
struct ClusterKey {
  std::array<std::uint8_t, 32> bytes{};

  [[nodiscard]] static ClusterKey generate();
  /// Reads a file of 64 hexadecimal digits, as `stile keygen` writes.
  [[nodiscard]] static Result<ClusterKey> load(const std::filesystem::path& file);
  /// Creates the file, readable by its owner alone. Never overwrites one.
  [[nodiscard]] Status save(const std::filesystem::path& file) const;
};

struct LaneConfig {
  /// Where to listen. Connections that this node makes on the lane leave from there too.
  ///
  ///     "10.0.1.5:7000"          an address or a host name; port 0 picks a free one
  ///     "%eth1:7000"             the interface's first address, IPv4 if it has one
  ///     "10.0.1.0/24:7000"       the address in that subnet of a card that no other lane has
  ///     "[fd00::]/64%eth1:7000"  both
  ///
  /// A lane whose address is not there yet is down, with a warning, until it appears.
  std::string listen;
  /// "host:port" that peers should dial, if not `listen`; port 0 means the one
  /// listened on. Needed when `listen` is a wildcard.
  std::string advertise{};
  bool fallback = false;
};

/// Whether large puts are copied into the kernel, or their pages lent to it.
/// The promises hold either way; docs/security.md has the fine print.
enum class ZeroCopy : std::uint8_t {
  automatic,  ///< For trains of blocks while the machine is busy, which is when it is faster.
  never,
  always,
};

struct Config {
  /// Each talks to the peer's lane of the same kind that is in its subnet. Where subnets do
  /// not decide, the order within each kind does.
  std::vector<LaneConfig> lanes = {
      {.listen = "127.0.0.1:0"},
      {.listen = "127.0.0.2:0"},
      {.listen = "127.0.0.3:0"},
      {.listen = "127.0.0.4:0", .fallback = true},
  };

  std::optional<ClusterKey> key{};
  /// Allows listening beyond loopback without a key. Anyone who can reach the
  /// ports may then connect.
  bool insecure = false;

  /// Threads that move bytes; 0 chooses. They sleep when there is nothing to do.
  unsigned io_threads = 0;
  /// How long an I/O thread keeps looking for work before it sleeps. Buys
  /// latency with CPU time.
  std::chrono::microseconds busy_poll{0};

  ZeroCopy zero_copy = ZeroCopy::automatic;

  /// Operations that one endpoint may have outstanding before it says try_again. One
  /// batch that is longer than this may be outstanding as well.
  std::size_t queue_depth = 1U << 17U;
  /// With more connections than this, in and out together, the node closes those of
  /// the peers that have been idle longest. They come back with the next operation.
  /// 0 is three quarters of the process's limit on descriptors.
  std::size_t max_connections = 0;

  /// The defaults, with all four lanes on "host" or "host:port". The first lane
  /// gets the port, if one is given, and the rest get free ones: peers learn them
  /// from Node::resolve. Beyond loopback, set `key` too. May wait for the resolver.
  [[nodiscard]] static Result<Config> on_host(std::string_view host_port);

  /// Reads TOML (docs/agent.md lists the keys). A relative `key_file` is taken
  /// from `directory`.
  [[nodiscard]] static Result<Config> parse(std::string_view toml,
                                            const std::filesystem::path& directory = {});
  [[nodiscard]] static Result<Config> load(const std::filesystem::path& file);
};

}  // namespace stile
