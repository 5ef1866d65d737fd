#include "agent_settings.hpp"

#include <fmt/core.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <limits>
#include <map>

#include "etcd_settings.hpp"

namespace stile::tools {
namespace {

Result<std::uint64_t> parse_size(std::string_view text, std::string_view of = "region") {
  const std::map<std::string_view, unsigned> shifts = {
      {"", 0}, {"KiB", 10}, {"MiB", 20}, {"GiB", 30}, {"TiB", 40}};
  std::uint64_t count = 0;
  const auto [unit, error] = std::from_chars(text.begin(), text.end(), count);
  const auto shift = shifts.find(std::string_view(unit, text.end()));
  if (error != std::errc{} || shift == shifts.end() || count == 0 ||
      count > std::numeric_limits<std::uint64_t>::max() >> shift->second) {
    return fail(Errc::invalid_argument,
                fmt::format("bad {} size \"{}\": expected bytes, KiB, MiB, GiB or TiB, as in "
                            "256MiB",
                            of, text));
  }
  return count << shift->second;
}

Result<Rights> parse_rights(std::string_view letters) {
  const std::map<char, Rights> known = {
      {'r', Rights::read}, {'w', Rights::write}, {'a', Rights::atomic}};
  Rights rights = Rights::none;
  for (const char letter : letters) {
    if (!known.contains(letter)) {
      return fail(Errc::invalid_argument,
                  fmt::format("bad rights \"{}\": expected some of r, w and a", letters));
    }
    rights = rights | known.at(letter);
  }
  return rights;
}

Result<std::optional<LogLevel>> parse_log_level(std::string_view text) {
  const std::map<std::string_view, std::optional<LogLevel>> known = {{"debug", LogLevel::debug},
                                                                     {"info", LogLevel::info},
                                                                     {"warning", LogLevel::warning},
                                                                     {"off", {}}};
  if (known.contains(text)) return known.at(text);
  return fail(Errc::invalid_argument,
              fmt::format("bad log level \"{}\": expected debug, info, warning or off", text));
}

Result<InboxRecovery::Choice> parse_recovery(std::string_view text) {
  if (text == "refuse") return InboxRecovery::Choice::refuse;
  if (text == "salvage") return InboxRecovery::Choice::salvage;
  if (text == "discard") return InboxRecovery::Choice::discard;
  return fail(Errc::invalid_argument,
              fmt::format("bad inbox recovery \"{}\": expected refuse, salvage or discard", text));
}

Status set_slots(std::string_view text, InboxOptions& inbox) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), inbox.slots);
  if (error == std::errc{} && end == text.end()) return inbox.validate();
  return fail(Errc::invalid_argument, fmt::format("bad number of slots \"{}\"", text));
}

/// A relative path is taken from `directory`.
Status apply(const AgentSetting& setting, const std::filesystem::path& directory,
             AgentSettings& settings) {
  const auto& [key, value] = setting;
  if (value.empty()) return fail(Errc::invalid_argument, fmt::format("{} needs a value", key));
  if (key == "region_size") {
    return parse_size(value).map([&](std::uint64_t bytes) { settings.region_bytes = bytes; });
  }
  if (key == "inbox_slots") return set_slots(value, settings.inbox_options);
  if (key == "inbox_block_size") {
    return parse_size(value, "block").and_then([&](std::uint64_t bytes) {
      settings.inbox_options.block_bytes = bytes;
      return settings.inbox_options.validate();
    });
  }
  if (key == "inbox_recovery") {
    return parse_recovery(value).map([&](auto choice) { settings.inbox_recovery = choice; });
  }
  if (key == "rights") {
    return parse_rights(value).map([&](Rights rights) { settings.rights = rights; });
  }
  if (key == "log_level") {
    return parse_log_level(value).map([&](auto level) { settings.log_level = level; });
  }
  if (key.starts_with("etcd")) return apply_etcd_setting(key, value, directory, settings.etcd);
  if (key == "name") {
    settings.name = value;
  } else if (key == "node_name") {
    settings.node_name = value;
  } else if (key == "metrics") {
    settings.metrics = value;
  } else if (key == "region_file") {
    settings.region_file = directory / value;
  } else if (key == "control_socket") {
    settings.control_socket = directory / value;
  } else if (key == "inbox") {
    settings.inbox = directory / value;
  } else if (key == "announce_file") {
    settings.announce_file = directory / value;
  } else {
    return fail(
        Errc::invalid_argument,
        fmt::format("unknown key \"{}\"; the keys of [agent] are region_file, region_size, "
                    "rights, name, node_name, etcd, etcd_*, control_socket, announce_file, "
                    "inbox, inbox_slots, inbox_block_size, inbox_recovery, metrics and log_level",
                    key));
  }
  return {};
}

Status apply(std::string key, const toml::node& value, const std::filesystem::path& directory,
             AgentSettings& settings) {
  if ((key == "region_size" || key == "etcd_lease_s" || key == "metrics" ||
       key.starts_with("inbox_")) &&
      value.is_integer()) {
    return apply({key, std::to_string(value.as_integer()->get())}, directory, settings);
  }
  if (!value.is_string()) {
    return fail(Errc::invalid_argument, fmt::format("{} must be a string", key));
  }
  return apply({std::move(key), value.as_string()->get()}, directory, settings);
}

/// Config::load, but for the file's `key_file`, which need not be readable if a flag overrides it.
Result<Config> load_without_key(const std::filesystem::path& file) {
  auto whole = Config::load(file);
  if (std::error_code ignored; whole || !is_regular_file(file, ignored)) return whole;
  toml::source_region key;
  try {
    const toml::table table = toml::parse_file(file.native());
    if (!table.contains("key_file")) return whole;
    key = table.at("key_file").source();
  } catch (const toml::parse_error&) {
    return whole;
  }
  // Its lines are left blank, so that an error still has the right number.
  std::string text;
  std::ifstream lines(file);
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (number < key.begin.line || number > key.end.line) text += line;
    text += '\n';
  }
  return Config::parse(text, file.parent_path()).map_error([&](const Error& error) {
    return Error(error.code(), fmt::format("{}: {}", file.native(), error.message()));
  });
}

Status apply_file(const std::filesystem::path& file, bool with_key, AgentSettings& settings) {
  auto config = with_key ? Config::load(file) : load_without_key(file);
  if (!config) return tl::unexpected(config.error());
  settings.node = std::move(*config);

  const auto bad = [&file](const toml::source_region& where, std::string_view reason) {
    return fail(Errc::invalid_argument,
                fmt::format("{}: line {}: {}", file.native(), where.begin.line, reason));
  };
  toml::table table;
  try {
    table = toml::parse_file(file.native());
  } catch (const toml::parse_error& error) {
    return bad(error.source(), error.description());
  }
  const toml::table* agent = table["agent"].as_table();
  if (agent == nullptr) return {};
  for (const auto& [key, value] : *agent) {
    const auto applied = apply(std::string(key.str()), value, file.parent_path(), settings);
    if (!applied) return bad(value.source(), applied.error().message());
  }
  return {};
}

Status apply_lane_flags(const AgentFlags& flags, std::vector<LaneConfig>& lanes) {
  if (flags.host) {
    const auto config = Config::on_host(*flags.host);
    if (!config) return tl::unexpected(config.error());
    lanes = config->lanes;
  }
  if (!flags.listen.empty()) lanes.clear();
  for (const std::string& lane : flags.listen) {
    const bool fallback = lane.starts_with('+');
    lanes.push_back({.listen = lane.substr(fallback ? 1 : 0), .fallback = fallback});
  }
  if (!flags.advertise.empty() && flags.advertise.size() != lanes.size()) {
    return fail(Errc::invalid_argument, fmt::format("--advertise names {} lanes, but there are {}",
                                                    flags.advertise.size(), lanes.size()));
  }
  for (std::size_t lane = 0; lane < flags.advertise.size(); ++lane) {
    const std::string& text = flags.advertise[lane];
    lanes[lane].advertise = text.substr(text.starts_with('+') ? 1 : 0);
  }
  return {};
}

Status apply_flags(const AgentFlags& flags, AgentSettings& settings) {
  for (const AgentSetting& setting : flags.agent) {
    if (auto applied = apply(setting, {}, settings); !applied) return applied;
  }
  Config& config = settings.node;
  if (flags.key_file) {
    const auto key = ClusterKey::load(*flags.key_file);
    if (!key) return tl::unexpected(key.error());
    config.key = *key;
    config.key_file = *flags.key_file;
  }
  if (flags.insecure) config.insecure = *flags.insecure;
  if (flags.encrypt) config.encrypt = *flags.encrypt;
  if (flags.io_threads) config.io_threads = *flags.io_threads;
  if (flags.busy_poll_us) config.busy_poll = std::chrono::microseconds(*flags.busy_poll_us);
  return apply_lane_flags(flags, config.lanes);
}

/// A file may keep settings for an etcd that it does not name. A flag is meant to take effect.
Status check_etcd_flags(const AgentFlags& flags, const RegistryConfig& etcd) {
  const auto is_for_etcd = [](const AgentSetting& flag) { return flag.key.starts_with("etcd"); };
  if (std::ranges::none_of(flags.agent, is_for_etcd)) return {};
  if (etcd.endpoints.empty()) {
    return fail(Errc::invalid_argument, "the other flags for etcd need --etcd");
  }
  if (etcd.cert_file.empty() != etcd.key_file.empty()) {
    return fail(Errc::invalid_argument, "--etcd-cert-file and --etcd-key-file go together");
  }
  return {};
}

}  // namespace

Status check_settings(const std::vector<AgentSetting>& settings) {
  AgentSettings alone;
  return apply_flags({.agent = settings}, alone).and_then([&] {
    return check_etcd_forms(alone.etcd, alone.node_name);
  });
}

Status check_complete(const AgentFlags& flags) {
  if (flags.config_file) return {};
  // Without the key's file and the host's name, which can fail though the usage is right.
  return settle({.listen = flags.listen, .advertise = flags.advertise, .agent = flags.agent})
      .and_then(check_registration);
}

Status check_registration(const AgentSettings& settings) {
  if (settings.node_name.empty() == settings.etcd.endpoints.empty()) return {};
  return fail(Errc::invalid_argument, "to register, the agent needs both etcd and node_name");
}

Result<AgentSettings> settle(const AgentFlags& flags) {
  AgentSettings settings;
  if (flags.config_file) {
    if (auto read = apply_file(*flags.config_file, /*with_key=*/!flags.key_file, settings); !read) {
      return tl::unexpected(read.error());
    }
  }
  return apply_flags(flags, settings)
      .and_then([&] { return check_etcd_flags(flags, settings.etcd); })
      .map([&] { return settings; });
}

}  // namespace stile::tools
