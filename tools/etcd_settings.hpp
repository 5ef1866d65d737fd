// The settings whose names begin with "etcd", which several commands take.
#pragma once

#include <array>
#include <filesystem>
#include <string>

#include "stile/registry.hpp"

namespace stile::tools {

struct EtcdKey {
  const char* key;
  const char* type;
  const char* help;
  const char* by_default = "";
};

inline constexpr std::array kEtcdKeys = {
    EtcdKey{"etcd", "HOST:PORT,", "The members of the etcd that keeps nodes' names"},
    EtcdKey{"etcd_prefix", "TEXT", "What goes before a name in its key", "/stile/"},
    EtcdKey{"etcd_lease_s", "SECONDS", "How long a name outlives its node", "10"},
    EtcdKey{"etcd_ca_file", "FILE", "For https: who signed etcd's certificate"},
    EtcdKey{"etcd_cert_file", "FILE", "For https: our certificate"},
    EtcdKey{"etcd_key_file", "FILE", "For https: its key"},
};

/// A relative path is taken from `directory`.
[[nodiscard]] Status apply_etcd_setting(const std::string& key, const std::string& value,
                                        const std::filesystem::path& directory,
                                        RegistryConfig& config);

/// What is malformed among the members, prefix, lease and name. Any of them may be missing.
[[nodiscard]] Status check_etcd_forms(const RegistryConfig& config, std::string_view name);

}  // namespace stile::tools
