// A real `stile agent`, with its files in a test's own directory.
#pragma once

#include <chrono>
#include <stdexcept>

#include "stile/stile.hpp"
#include "support/program.hpp"
#include "support/result_matchers.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {

/// Only a test that is failing anyway waits this long.
inline constexpr std::chrono::seconds kForever{120};

inline Arguments agent_in(const ScratchDirectory& directory, const Arguments& more = {}) {
  Arguments arguments = {"agent", "--region-file", directory / "region", "--control-socket",
                         directory / "control"};
  arguments.insert(arguments.end(), more.begin(), more.end());
  return arguments;
}

struct RunningAgent {
  /// Returns once the agent is ready.
  explicit RunningAgent(const Arguments& arguments, const std::string& path = stile_command())
      : program(path, arguments) {
    address = Address::parse(announced("address=")).value();
    handle = RegionHandle::parse(announced("handle=")).value();
  }

  Program program;
  Address address;
  RegionHandle handle;

 private:
  std::string announced(std::string_view prefix) {
    const std::string line = program.read_line();
    if (line.starts_with(prefix)) return line.substr(prefix.size());
    throw std::runtime_error("the agent did not start: " + program.finish().err);
  }
};

/// Adds 1 at `counter` and waits for the outcome.
inline Errc add_one(Node& node, Endpoint& endpoint, RemoteAddress counter) {
  if (auto issued = endpoint.add(counter, 1, Tag{}); !issued) return issued.error().code();
  return node.completions().wait(kForever).value().code;
}

MATCHER(ExitedCleanly, "") {
  return arg.exit_code == 0;
}

MATCHER_P2(Complained, exit_code, words, "") {
  return arg.exit_code == exit_code && arg.out.empty() && arg.err.find(words) != std::string::npos;
}

}  // namespace stile::test
