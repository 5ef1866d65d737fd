#include "support/program.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstdlib>

namespace stile::test {
namespace {

std::string read_to_end(const os::File& file) {
  std::string text;
  std::array<char, 4096> buffer{};
  for (ssize_t count = 0; (count = ::read(file.get(), buffer.data(), buffer.size())) > 0;) {
    text.append(buffer.data(), count);
  }
  return text;
}

}  // namespace

Program::Program(const std::string& path, const Arguments& arguments)
    : err_(::memfd_create("stderr", MFD_CLOEXEC)) {
  std::vector<const char*> argv = {path.c_str()};
  for (const std::string& argument : arguments) argv.push_back(argument.c_str());
  argv.push_back(nullptr);

  std::array<int, 2> pipe{};
  if (!err_ || ::pipe2(pipe.data(), O_CLOEXEC) != 0) std::abort();
  out_ = os::File(pipe[0]);
  const os::File write_end(pipe[1]);
  pid_ = ::fork();
  if (pid_ < 0) std::abort();
  if (pid_ > 0) return;

  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::dup2(write_end.get(), STDOUT_FILENO);
  ::dup2(err_.get(), STDERR_FILENO);
  ::execv(argv[0], const_cast<char**>(argv.data()));
  ::_exit(127);
}

Program::~Program() {
  if (pid_ == 0) return;
  signal(SIGKILL);
  finish();
}

std::string Program::read_line() {
  std::string line;
  for (char c = 0; ::read(out_.get(), &c, 1) == 1 && c != '\n';) line += c;
  return line;
}

std::string Program::err() const {
  // Opened afresh, since our descriptor shares its position with the program's.
  const std::string path = "/proc/self/fd/" + std::to_string(err_.get());
  return read_to_end(os::File(::open(path.c_str(), O_RDONLY | O_CLOEXEC)));
}

void Program::signal(int number) const {
  if (pid_ > 0) ::kill(pid_, number);
}

void Program::stop() const {
  signal(SIGSTOP);
  ::waitpid(pid_, nullptr, WUNTRACED);
}

Outcome Program::finish() {
  Outcome outcome{.out = read_to_end(out_)};
  int status = 0;
  ::waitpid(std::exchange(pid_, 0), &status, 0);
  outcome.exit_code = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  outcome.err = err();
  return outcome;
}

const char* stile_command() {
  return STILE_COMMAND;
}

Outcome run_stile(const Arguments& arguments) {
  return Program(stile_command(), arguments).finish();
}

}  // namespace stile::test
