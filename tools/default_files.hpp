// Where an agent's files are if it is not told. Each user has one of each, so that `stile status`
// finds a lone agent. Their names are in /dev/shm, where another user can take them first, so each
// has a refuge in a directory that is this user's alone.
#pragma once

#include <filesystem>
#include <optional>

namespace stile::tools {

[[nodiscard]] std::filesystem::path default_control_socket();
[[nodiscard]] std::filesystem::path default_region_file();

/// Where to make a file that could not be made at `path`. Nowhere, unless that is a default,
/// no agent of this user's is in the way, and a file of another name can be made beside it.
[[nodiscard]] std::optional<std::filesystem::path> refuge_from(const std::filesystem::path& path);

/// `socket`, or its refuge if this user's latest agent has gone there.
[[nodiscard]] std::filesystem::path find_control_socket(const std::filesystem::path& socket);

}  // namespace stile::tools
