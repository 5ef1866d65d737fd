// Running a program as its users do, and reading what it prints.
#pragma once

#include <sys/types.h>

#include <ostream>
#include <string>
#include <vector>

#include "os/file.hpp"

namespace stile::test {

using Arguments = std::vector<std::string>;

struct Outcome {
  int exit_code = 0;  ///< 128 and the signal's number, if one ended it.
  std::string out;
  std::string err;

  friend std::ostream& operator<<(std::ostream& to, const Outcome& outcome) {
    return to << "exit code " << outcome.exit_code << "\n" << outcome.out << outcome.err;
  }
};

/// Killed if it outlives this object, or the test's process.
class Program {
 public:
  Program(const std::string& path, const Arguments& arguments);
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;
  ~Program();

  /// The next line of its output; empty if it ended first.
  [[nodiscard]] std::string read_line();
  /// What it has written to standard error so far.
  [[nodiscard]] std::string err() const;
  void signal(int number) const;
  /// SIGSTOP, in force when this returns.
  void stop() const;
  /// Waits for it to end. The output is what read_line() has not taken.
  Outcome finish();

 private:
  pid_t pid_ = 0;
  os::File out_;
  os::File err_;
};

/// Its path differs between checkouts, which could share no object whose headers held it.
[[nodiscard]] const char* stile_command();

/// Runs the stile command to its end.
Outcome run_stile(const Arguments& arguments);

}  // namespace stile::test
