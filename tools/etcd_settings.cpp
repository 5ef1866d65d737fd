#include "etcd_settings.hpp"

#include <fmt/core.h>

#include <charconv>
#include <sstream>

namespace stile::tools {
namespace {

Result<std::chrono::seconds> parse_seconds(std::string_view text) {
  std::uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc{} && end == text.end()) return std::chrono::seconds(count);
  return fail(Errc::invalid_argument, fmt::format("bad lease \"{}\": expected seconds", text));
}

std::vector<std::string> split_at_commas(const std::string& text) {
  std::vector<std::string> parts;
  std::istringstream in(text);
  for (std::string part; std::getline(in, part, ',');) parts.push_back(part);
  return parts;
}

}  // namespace

Status apply_etcd_setting(const std::string& key, const std::string& value,
                          const std::filesystem::path& directory, RegistryConfig& config) {
  if (key == "etcd_lease_s") {
    return parse_seconds(value).map([&](std::chrono::seconds lease) { config.lease = lease; });
  }
  if (key == "etcd") {
    config.endpoints = split_at_commas(value);
  } else if (key == "etcd_prefix") {
    config.prefix = value;
  } else if (key == "etcd_ca_file") {
    config.ca_file = directory / value;
  } else if (key == "etcd_cert_file") {
    config.cert_file = directory / value;
  } else if (key == "etcd_key_file") {
    config.key_file = directory / value;
  } else {
    std::string known;
    for (const EtcdKey& each : kEtcdKeys) (known += ' ') += each.key;
    return fail(Errc::invalid_argument,
                fmt::format("unknown key \"{}\"; the keys for etcd are:{}", key, known));
  }
  return {};
}

// The registry is the judge. Once stopped, it asks etcd nothing.
Status check_etcd_forms(const RegistryConfig& config, std::string_view name) {
  if (config.endpoints.empty() && name.empty() && config.prefix == RegistryConfig().prefix &&
      config.lease == RegistryConfig().lease) {
    return {};
  }
  RegistryConfig forms;
  forms.endpoints = config.endpoints;
  forms.prefix = config.prefix;
  forms.lease = config.lease;
  // Any certificate rules out http. Whether it can be read is no matter of form.
  if (!config.ca_file.empty() || !config.cert_file.empty()) forms.ca_file = "/dev/null";
  if (forms.endpoints.empty()) forms.endpoints = {"localhost:2379"};  // The file may have them.
  const auto registry = Registry::open(forms);
  std::stop_source stop;
  stop.request_stop();
  const auto found = registry.and_then([&](const Registry& opened) {
    return opened.stopped_by(stop.get_token()).find(name.empty() ? "any" : name);
  });
  if (found || found.error().code() != Errc::invalid_argument) return {};
  return tl::unexpected(found.error());
}

}  // namespace stile::tools
