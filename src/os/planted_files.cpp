// The path is walked by descriptors, so that nothing can be swapped after it has been looked at.
#include "os/planted_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <climits>
#include <deque>

namespace stile::os {
namespace {

constexpr int kPassThrough = O_PATH | O_DIRECTORY | O_CLOEXEC;
constexpr int kMostLinks = 40;

/// The user that the packaged agent runs as.
bool is_the_service(uid_t user) {
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> strings{};
  return ::getpwnam_r("stile", &entry, strings.data(), strings.size(), &found) == 0 &&
         found != nullptr && found->pw_uid == user;
}

/// Whether what `owner` has in the directory could be any user's doing: because all may write to
/// the directory, or because that could be any user's doing itself.
bool may_be_planted(const File& directory, uid_t owner) {
  struct stat below {};
  for (std::string up = "."; owner != ::geteuid() && owner != 0; up += "/..") {
    struct stat status {};
    // No path leads through a directory that we may not search.
    if (::fstatat(directory.get(), up.c_str(), &status, 0) != 0) return errno != EACCES;
    const bool past_the_root = status.st_dev == below.st_dev && status.st_ino == below.st_ino;
    if (past_the_root || is_the_service(owner)) return false;
    if ((status.st_mode & S_IWOTH) != 0 && owner != status.st_uid) return true;
    owner = status.st_uid;
    below = status;
  }
  return false;
}

/// Nobody can plant anything there, and its links lead to files that may have no name.
bool is_in_procfs(const File& directory) {
  struct statfs status {};
  return ::fstatfs(directory.get(), &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

std::filesystem::path read_link(const File& link) {
  std::array<char, PATH_MAX> text{};
  return ::readlinkat(link.get(), "", text.data(), text.size() - 1) > 0 ? text.data() : "";
}

/// A symbolic link is itself opened, unless the kernel is to follow it.
File open_step(const File& directory, const std::filesystem::path& name, int flags, bool follow) {
  // The empty name is what comes after a final slash.
  const char* text = name.empty() ? "." : name.c_str();
  File file(::openat(directory.get(), text, follow ? flags : flags | O_NOFOLLOW));
  if (file || follow || (errno != ELOOP && errno != ENOTDIR)) return file;
  const int error_number = errno;
  File link(::openat(directory.get(), text, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status {};
  if (!link || (::fstat(link.get(), &status) == 0 && S_ISLNK(status.st_mode))) return link;
  errno = error_number;
  return {};
}

}  // namespace

Result<File> open_unless_planted(const std::filesystem::path& path, int flags) {
  File at(::open(path.is_absolute() ? "/" : ".", kPassThrough));
  if (!at) return cannot("open", path);
  std::deque<std::filesystem::path> steps(path.begin(), path.end());
  for (int links = 0; !steps.empty();) {
    const std::filesystem::path name = std::move(steps.front());
    steps.pop_front();
    const bool follow = is_in_procfs(at);
    File next = open_step(at, name, steps.empty() ? flags : kPassThrough, follow);
    struct stat status {};
    if (!next || ::fstat(next.get(), &status) != 0) return cannot("open", path);
    if (!S_ISDIR(status.st_mode) && !follow && may_be_planted(at, status.st_uid)) {
      return fail(Errc::access_denied,
                  fmt::format("cannot trust {}: {} belongs to user {}, and any user could have put "
                              "it there; run as that user, or keep it where no directory above it "
                              "is open to all, as under /run",
                              path.native(), name.native(), status.st_uid));
    }
    if (S_ISLNK(status.st_mode)) {
      if (++links > kMostLinks) return cannot("open", path, ELOOP);
      const std::filesystem::path target = read_link(next);
      if (target.empty()) return cannot("open", path);
      steps.insert(steps.begin(), target.begin(), target.end());
    } else if (steps.empty()) {
      return next;
    } else {
      at = std::move(next);
    }
  }
  return cannot("open", path, ENOENT);
}

}  // namespace stile::os
