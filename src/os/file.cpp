#include "os/file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "os/uncancellable.hpp"
#include "values/errno_text.hpp"

namespace stile::os {

void plug_standard_descriptors() {
  const Uncancellable uncancellable;
  for (int standard = 0; standard <= STDERR_FILENO; ++standard) {
    if (::fcntl(standard, F_GETFD) >= 0) continue;
    const int plug = ::open("/dev/null", O_PATH | O_CLOEXEC);
    if (plug > STDERR_FILENO) ::close(plug);  // Another thread has filled the gap.
  }
}

File::File(int descriptor) : descriptor_(descriptor) {
  if (descriptor < 0 || descriptor > STDERR_FILENO) return;
  const Uncancellable uncancellable;
  descriptor_ = ::fcntl(descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
  const int error_number = errno;
  ::close(descriptor);
  errno = error_number;
}

File::~File() {
  if (!*this) return;
  const Uncancellable uncancellable;
  std::optional<ForkHeldOff> hold;
  if (owner_) set_close_on_fork(hold.emplace(), descriptor_, false);
  ::close(descriptor_);
}

tl::unexpected<Error> cannot(std::string_view action, const std::filesystem::path& path,
                             int error_number) {
  return fail(Errc::system, fmt::format("cannot {} {}: {}", action, path.native(),
                                        values::errno_text(error_number)));
}

Result<std::string> read_small_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const Uncancellable uncancellable;
  const File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) return cannot("open", path);
  if (!S_ISREG(status.st_mode)) {
    return fail(Errc::invalid_argument, fmt::format("{} is not a regular file", path.native()));
  }

  std::string text(max_bytes + 1, '\0');
  for (std::size_t filled = 0; filled < text.size();) {
    const ssize_t count = ::read(file.get(), text.data() + filled, text.size() - filled);
    if (count < 0) return cannot("read", path);
    if (count == 0) {
      text.resize(filled);
      return text;
    }
    filled += count;
  }
  return fail(Errc::invalid_argument,
              fmt::format("{} is longer than {} bytes", path.native(), max_bytes));
}

}  // namespace stile::os
