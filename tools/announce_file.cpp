#include "announce_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string>
#include <system_error>

namespace stile::tools {
namespace {

constexpr off_t kMaxAnnouncementBytes = 1024;

/// It may be the announcement of an agent that another user ran, or it may be worth keeping.
Status set_aside(const std::filesystem::path& path) {
  std::string aside = path.native() + ".unreadable-XXXXXX";
  const int placeholder = ::mkostemp(aside.data(), O_CLOEXEC);
  const bool moved = placeholder >= 0 && std::rename(path.c_str(), aside.c_str()) == 0;
  const std::error_code error(errno, std::generic_category());
  if (placeholder >= 0) {
    ::close(placeholder);
    if (!moved) ::unlink(aside.c_str());
  }
  if (!moved) {
    return fail(Errc::system, fmt::format("{} can be neither read nor moved aside: {}",
                                          path.native(), error.message()));
  }
  spdlog::warn("{} cannot be read, and has been moved to {}", path.native(), aside);
  return {};
}

/// Only an earlier announcement may be written over, or what a loss of power leaves of one: an
/// empty file, or zeros. A slip must not cost the cluster key.
Status make_way(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return {};
  if (S_ISREG(status.st_mode) && status.st_size <= kMaxAnnouncementBytes) {
    std::string text(status.st_size, '\0');
    if (!text.empty() && !std::ifstream(path).read(text.data(), std::ssize(text))) {
      return set_aside(path);
    }
    if (text.starts_with("address=") || text.find_first_not_of('\0') == std::string::npos)
      return {};
  }
  return fail(Errc::invalid_argument,
              fmt::format("{} exists and is not an announcement; remove it or choose another path",
                          path.native()));
}

}  // namespace

AnnounceFile::~AnnounceFile() {
  if (descriptor_ < 0) return;
  if (is_ours()) ::unlink(path_.c_str());
  ::close(descriptor_);
}

bool AnnounceFile::is_ours() const {
  struct stat named {};
  struct stat held {};
  return ::lstat(path_.c_str(), &named) == 0 && ::fstat(descriptor_, &held) == 0 &&
         named.st_dev == held.st_dev && named.st_ino == held.st_ino;
}

Status AnnounceFile::update(const std::string& text) {
  if (path_.empty() || text == text_) return {};
  if (descriptor_ >= 0 && !is_ours() && ::access(path_.c_str(), F_OK) == 0) return {};
  if (descriptor_ < 0) {
    if (auto clear = make_way(path_); !clear) return clear;
  }
  return replace(text);
}

Status AnnounceFile::replace(const std::string& text) {
  std::string draft = path_.native() + ".XXXXXX";
  errno = ENOSPC;  // A short write sets none.
  const int descriptor = ::mkostemp(draft.data(), O_CLOEXEC);
  if (descriptor >= 0 && ::write(descriptor, text.data(), text.size()) == std::ssize(text) &&
      std::rename(draft.c_str(), path_.c_str()) == 0) {
    if (descriptor_ >= 0) ::close(descriptor_);
    descriptor_ = descriptor;
    text_ = text;
    return {};
  }
  const std::error_code error(errno, std::generic_category());
  if (descriptor >= 0) {
    ::close(descriptor);
    ::unlink(draft.c_str());
  }
  return fail(Errc::system, fmt::format("cannot write {}: {}", path_.native(), error.message()));
}

}  // namespace stile::tools
