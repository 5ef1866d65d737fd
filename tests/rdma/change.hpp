// Commands that change the guest's network.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace stile::test {

inline void run(const std::string& command) {
  ASSERT_TRUE(std::filesystem::exists("/run/stile-guest")) << "run this by ./dev rdma";
  // NOLINTNEXTLINE(concurrency-mt-unsafe,cert-env33-c): one thread runs fixed commands.
  ASSERT_EQ(std::system(command.c_str()), 0) << command;
}

/// A change to the guest's network, for as long as this lives.
class Change {
 public:
  Change(const std::string& make, std::string undo) : undo_(std::move(undo)) { run(make); }
  Change(const Change&) = delete;
  Change& operator=(const Change&) = delete;
  ~Change() { run(undo_); }

 private:
  const std::string undo_;
};

}  // namespace stile::test
