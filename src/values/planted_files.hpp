// Where anybody can make a file, as in /dev/shm, its name says nothing of who did. The same goes
// for a symbolic link there, and for a directory with all that is in it.
#pragma once

#include <filesystem>

#include "stile/error.hpp"
#include "values/file.hpp"

namespace stile::values {

/// Gives `access_denied` if the file, or a link on the way to it, is in such a place and belongs
/// to none of this user, root, the packaged agent's user, and the owner of that place.
[[nodiscard]] Result<File> open_unless_planted(const std::filesystem::path& path, int flags);

}  // namespace stile::values
