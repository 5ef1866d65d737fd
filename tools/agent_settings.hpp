// What `stile agent` is to do: the defaults, then the file, then the flags.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "default_files.hpp"
#include "stile/config.hpp"
#include "stile/error.hpp"
#include "stile/inbox.hpp"
#include "stile/inbox_server.hpp"
#include "stile/lane_log.hpp"
#include "stile/region.hpp"
#include "stile/registry.hpp"

namespace stile::tools {

struct AgentSettings {
  Config node;
  std::filesystem::path region_file = default_region_file();
  std::uint64_t region_bytes = std::uint64_t{32} << 20U;
  Rights rights = Rights::all;
  std::string name = "region";
  std::filesystem::path control_socket = default_control_socket();
  std::filesystem::path announce_file;  ///< Empty: none.
  std::filesystem::path inbox;          ///< Its socket. Empty: none.
  InboxOptions inbox_options;
  InboxRecovery::Choice inbox_recovery = InboxRecovery::Choice::refuse;
  std::string node_name;  ///< Empty: the agent does not register.
  RegistryConfig etcd;
  std::string metrics;                                 ///< Where to serve them. Empty: nowhere.
  std::optional<LogLevel> log_level = LogLevel::info;  ///< Empty: no log.
};

/// A key of the file's [agent] table and its value, which a flag can also give.
struct AgentSetting {
  std::string key;
  std::string value;
};

struct AgentFlags {
  std::optional<std::string> config_file;
  std::vector<std::string> listen;
  std::optional<std::string> host;
  std::vector<std::string> advertise;
  std::optional<std::string> key_file;
  std::optional<bool> insecure;
  std::optional<bool> encrypt;
  std::optional<unsigned> io_threads;
  std::optional<unsigned> busy_poll_us;
  std::vector<AgentSetting> agent;
};

[[nodiscard]] Result<AgentSettings> settle(const AgentFlags& flags);

/// Whether each value has the form that its key needs. It opens no file.
[[nodiscard]] Status check_settings(const std::vector<AgentSetting>& settings);

/// Whether the flags agree with each other, if there is no file to supply what they lack.
[[nodiscard]] Status check_complete(const AgentFlags& flags);

/// Whether there is both an etcd and a name to register in it, or neither.
[[nodiscard]] Status check_registration(const AgentSettings& settings);

}  // namespace stile::tools
