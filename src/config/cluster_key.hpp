// A key file: one cluster key on each line, of which the first is the one to dial with.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "stile/config.hpp"

namespace stile::config {

/// At least one. An error quotes none of the text, which may be some other secret.
[[nodiscard]] Result<std::vector<ClusterKey>> parse_keys(std::string_view text);
[[nodiscard]] Result<std::vector<ClusterKey>> load_keys(const std::filesystem::path& file);
/// For a key that another process read.
void note_read(const ClusterKey& key, const std::filesystem::path& file);
/// Whether this process has ever loaded the key from that file, whatever the file holds now.
[[nodiscard]] bool was_read_from(const ClusterKey& key, const std::filesystem::path& file);

}  // namespace stile::config
