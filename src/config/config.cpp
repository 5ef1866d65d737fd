// Reads settings from TOML. Only their form is checked here; whether they make
// sense together is for Node::start, which sees configurations made in code too.
#include "stile/config.hpp"

#include <fmt/core.h>
#include <toml++/toml.h>

#include <limits>

#include "config/config_file.hpp"
#include "os/file.hpp"
#include "values/text.hpp"

namespace stile {
namespace {

/// Also bounds how deep dotted keys can nest, and so the parser's use of the stack.
constexpr std::size_t kMaxTextBytes = std::size_t{16} * 1024;

tl::unexpected<Error> bad(const toml::source_region& where, std::string_view reason) {
  return fail(Errc::invalid_argument, fmt::format("line {}: {}", where.begin.line, reason));
}

struct Setting {
  std::string_view key;
  const toml::node& value;

  [[nodiscard]] tl::unexpected<Error> must_be(std::string_view what) const {
    return bad(value.source(), fmt::format("{} must be {}", key, what));
  }

  [[nodiscard]] tl::unexpected<Error> unknown(std::string_view known) const {
    return bad(value.source(),
               fmt::format("unknown key {}; the keys here are {}", values::quote(key), known));
  }

  [[nodiscard]] Status read(bool& into) const {
    if (!value.is_boolean()) return must_be("true or false");
    into = value.as_boolean()->get();
    return {};
  }

  [[nodiscard]] Status read(std::string& into) const {
    if (!value.is_string()) return must_be("a string");
    into = value.as_string()->get();
    if (into.empty() || into.find('\0') != std::string::npos) {
      return must_be("a string that is not empty and has no NUL");
    }
    return {};
  }

  template <typename Count>
  [[nodiscard]] Status read_count(Count& into) const {
    constexpr std::int64_t kMax = std::numeric_limits<std::uint32_t>::max();
    const std::int64_t count = value.value_exact<std::int64_t>().value_or(-1);
    if (count < 0 || count > kMax) return must_be(fmt::format("a whole number, 0 to {}", kMax));
    into = Count(static_cast<std::uint32_t>(count));
    return {};
  }
};

Status read_lane_setting(const Setting& setting, LaneConfig& lane) {
  if (setting.key == "listen") return setting.read(lane.listen);
  if (setting.key == "advertise") return setting.read(lane.advertise);
  if (setting.key == "fallback") return setting.read(lane.fallback);
  if (setting.key == "cores") return setting.read(lane.cores);
  if (setting.key == "rdma") return setting.read(lane.rdma);
  return setting.unknown(
      "listen, advertise, fallback, cores and rdma (the node's own settings go above the first "
      "[[lane]])");
}

Status read_lanes(const Setting& setting, std::vector<LaneConfig>& lanes) {
  if (!setting.value.is_array_of_tables()) return setting.must_be("one or more [[lane]] tables");
  lanes.clear();
  for (const toml::node& table : *setting.value.as_array()) {
    LaneConfig& lane = lanes.emplace_back();
    for (const auto& [key, value] : *table.as_table()) {
      if (auto read = read_lane_setting({key.str(), value}, lane); !read) return read;
    }
    if (lane.listen.empty())
      return bad(table.source(), R"(a lane needs listen = "HOST:PORT" or "%INTERFACE:PORT")");
  }
  return {};
}

Status read_key(const Setting& setting, const std::filesystem::path& directory, Config& into) {
  std::string file;
  if (auto read = setting.read(file); !read) return read;
  const auto key = ClusterKey::load(directory / file);
  if (!key) return bad(setting.value.source(), key.error().message());
  into.key = *key;
  std::error_code ignored;
  into.key_file = absolute(directory / file, ignored);
  return {};
}

Status read_zero_copy(const Setting& setting, ZeroCopy& into) {
  const std::optional<std::string> word = setting.value.value_exact<std::string>();
  if (word == "automatic") {
    into = ZeroCopy::automatic;
  } else if (word == "never") {
    into = ZeroCopy::never;
  } else if (word == "always") {
    into = ZeroCopy::always;
  } else {
    return setting.must_be(R"("automatic", "never" or "always")");
  }
  return {};
}

Status read_setting(const Setting& setting, const std::filesystem::path& directory,
                    Config& config) {
  if (setting.key == "lane") return read_lanes(setting, config.lanes);
  if (setting.key == "key_file") return read_key(setting, directory, config);
  if (setting.key == "insecure") return setting.read(config.insecure);
  if (setting.key == "encrypt") return setting.read(config.encrypt);
  if (setting.key == "ports") return setting.read(config.ports);
  if (setting.key == "cards") return setting.read(config.cards);
  if (setting.key == "io_threads") return setting.read_count(config.io_threads);
  if (setting.key == "busy_poll_us") return setting.read_count(config.busy_poll);
  if (setting.key == "streams") return setting.read_count(config.streams);
  if (setting.key == "zero_copy") return read_zero_copy(setting, config.zero_copy);
  if (setting.key == "queue_depth") return setting.read_count(config.queue_depth);
  if (setting.key == "max_connections") return setting.read_count(config.max_connections);
  if (setting.key == "max_queue_pairs") return setting.read_count(config.max_queue_pairs);
  if (setting.key == "dscp_urgent") return setting.read_count(config.dscp.urgent);
  if (setting.key == "dscp_normal") return setting.read_count(config.dscp.normal);
  if (setting.key == "dscp_bulk") return setting.read_count(config.dscp.bulk);
  // Those tables are for `stile agent` and the Mooncake engine to read and check.
  if (setting.key == "agent" || setting.key == "mooncake")
    return setting.value.is_table() ? Status{} : setting.must_be("a table");
  return setting.unknown(
      "key_file, insecure, encrypt, io_threads, busy_poll_us, streams, zero_copy, queue_depth, "
      "max_connections, max_queue_pairs, ports, cards, dscp_urgent, dscp_normal, dscp_bulk, "
      "[[lane]], [agent] and [mooncake]");
}

Result<Config> parse_over(std::string_view toml, const std::filesystem::path& directory,
                          Config config) {
  if (toml.size() > kMaxTextBytes) {
    return fail(Errc::invalid_argument,
                fmt::format("the configuration is longer than {} bytes", kMaxTextBytes));
  }
  toml::table table;
  try {
    table = toml::parse(toml);
  } catch (const toml::parse_error& error) {
    return bad(error.source(), values::without_keys(std::string(error.description())));
  }

  for (const auto& [key, value] : table) {
    if (auto read = read_setting({key.str(), value}, directory, config); !read) {
      return tl::unexpected(read.error());
    }
  }
  return config;
}

}  // namespace

Result<Config> Config::parse(std::string_view toml, const std::filesystem::path& directory) {
  return parse_over(toml, directory, {});
}

Result<Config> Config::load(const std::filesystem::path& file) {
  return config::load_config(file, {});
}

Result<Config> config::load_config(const std::filesystem::path& file, Config defaults) {
  const auto text = os::read_small_file(file, kMaxTextBytes);
  if (!text) return tl::unexpected(text.error());
  auto config = parse_over(*text, file.parent_path(), std::move(defaults));
  if (config) return config;
  return fail(config.error().code(),
              fmt::format("{}: {}", file.native(), config.error().message()));
}

}  // namespace stile
