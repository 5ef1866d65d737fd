#include "default_files.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <cstdlib>
#include <random>
#include <utility>

#include "stile/shared_region.hpp"

namespace stile::tools {
namespace {

using Path = std::filesystem::path;

std::optional<struct stat> status_of(const Path& path) {
  struct stat status {};
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

bool is_ours(const std::optional<struct stat>& status) {
  return status && status->st_uid == ::geteuid();
}

bool is_private(const Path& directory) {
  const auto status = status_of(directory / ".");
  return status && is_ours(status) && (status->st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

std::optional<Path> refuge_of(const Path& path) {
  if (path != default_control_socket() && path != default_region_file()) return std::nullopt;
  const Path runtime = ::geteuid() == 0 ? "/run" : fmt::format("/run/user/{}", ::geteuid());
  if (is_private(runtime)) return runtime / path.filename();
  // Several machines may share it.
  const char* const home = ::secure_getenv("HOME");
  utsname machine{};
  if (home == nullptr || *home != '/' || !is_private(home) || ::uname(&machine) != 0) {
    return std::nullopt;
  }
  return Path(home) / fmt::format(".stile-{}{}", static_cast<const char*>(machine.nodename),
                                  path.extension().native());
}

/// If not, the file system is full, read-only or missing, and the name is not to blame.
bool takes_another_name(const Path& path) {
  return SharedRegion::create(fmt::format("{}.{:x}", path.native(), std::random_device()()), 1)
      .has_value();
}

}  // namespace

Path default_control_socket() {
  return fmt::format("/dev/shm/stile-{}.control", ::geteuid());
}

Path default_region_file() {
  return fmt::format("/dev/shm/stile-{}.region", ::geteuid());
}

// Another user's file may have gone again by now, so only one of our own rules that out.
std::optional<Path> refuge_from(const Path& path) {
  const auto start_lock =
      path == default_control_socket() ? status_of(path.native() + ".starting") : std::nullopt;
  const bool is_own_doing = start_lock ? is_ours(start_lock) : is_ours(status_of(path));
  std::optional<Path> refuge = refuge_of(path);
  if (!refuge || is_own_doing || !takes_another_name(path)) return std::nullopt;
  return refuge;
}

Path find_control_socket(const Path& socket) {
  const std::optional<Path> refuge = refuge_of(socket);
  const auto there = refuge ? status_of(*refuge) : std::nullopt;
  if (!refuge || !there) return socket;
  const auto here = status_of(socket);
  const auto made_at = [](const struct stat& status) {
    return std::pair(status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  return here && is_ours(here) && made_at(*here) > made_at(*there) ? socket : *refuge;
}

}  // namespace stile::tools
