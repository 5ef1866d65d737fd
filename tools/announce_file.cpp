#include "announce_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <string_view>
#include <system_error>

namespace stile::tools {
namespace {

/// Nothing, an empty file, or an earlier announcement. A slip must not cost the cluster key.
bool may_be_replaced(const std::filesystem::path& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0) return true;
  if (!S_ISREG(status.st_mode)) return false;
  constexpr std::string_view kStart = "address=";
  std::string start(kStart.size(), '\0');
  std::ifstream(path).read(start.data(), std::ssize(start));
  return status.st_size == 0 || start == kStart;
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
  if (descriptor_ < 0 && !may_be_replaced(path_)) {
    return fail(
        Errc::invalid_argument,
        fmt::format("{} exists and is not an announcement; remove it or choose another path",
                    path_.native()));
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
