// Where anybody can make a file, as in /dev/shm, its name says nothing of who did. The same goes
// for a symbolic link there, and for a directory with all that is in it.
#pragma once

#include <filesystem>

#include "os/file.hpp"
#include "stile/error.hpp"

namespace stile::os {

/// Gives `access_denied` if the file, or a link on the way to it, is in such a place and belongs
/// to none of this user, root, the packaged agent's user, and the owner of that place.
[[nodiscard]] Result<File> open_unless_planted(const std::filesystem::path& path, int flags);

}  // namespace stile::os
