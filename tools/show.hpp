// `stile show`: what a peer offers, or which nodes etcd knows.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent_settings.hpp"

namespace stile::tools {

struct ShowFlags {
  std::string peer;  ///< A host:port, or with etcd a name or nothing.
  std::optional<std::string> key_file;
  std::vector<AgentSetting> etcd;
  bool json = false;
};

[[nodiscard]] Status run_show(const ShowFlags& flags);

}  // namespace stile::tools
