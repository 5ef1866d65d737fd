#include "record.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>

namespace history {

void give_up(std::string_view why) {
  fmt::print(stderr, "history client: {}\n", why);
  std::_Exit(EXIT_FAILURE);
}

Recorder::Recorder(const std::filesystem::path& file)
    : descriptor_(::open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) {
  if (descriptor_ < 0) give_up("cannot create " + file.string());
}

Recorder::~Recorder() {
  ::close(descriptor_);
}

void Recorder::write(const Record& record) {
  const std::string line = record.line();
  const std::lock_guard lock(mutex_);
  if (::write(descriptor_, line.data(), line.size()) != std::ssize(line)) {
    give_up("cannot write the history");
  }
}

}  // namespace history
