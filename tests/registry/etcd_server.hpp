// A real etcd, on loopback addresses and in a directory that one test has to itself.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "stile/registry.hpp"
#include "support/program.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {

/// Runs whichever program of that name is on the PATH, and throws if it fails.
void run_tool(const Arguments& command);

class EtcdServer {
 public:
  struct Options {
    unsigned members = 1;
    /// Serves https, and only to clients with a certificate.
    bool tls = false;
    unsigned election_ms = 1000;
    /// It tells claimants that it has run for an hour, so they wait for no holder that it has lost.
    bool seems_old = true;
  };

  /// Returns once the cluster answers, as restart() does.
  EtcdServer() : EtcdServer(Options{}) {}
  explicit EtcdServer(const Options& options);

  /// Has every member, and the certificates if there are any.
  [[nodiscard]] RegistryConfig config() const;
  [[nodiscard]] const std::string& endpoint(unsigned member = 0) const {
    return members_[member].clients;
  }

  void kill(unsigned member = 0) { members_[member].program.reset(); }
  /// It goes on accepting connections, and never answers.
  void freeze(unsigned member = 0) { members_[member].program->stop(); }
  void lose_data();
  /// Both kill a lone member, and start it again.
  void back_up();
  void restore();
  /// Returns once another member leads.
  void change_leader() const;
  /// Starts whichever members were killed.
  void restart();

 private:
  struct Member {
    std::string clients;
    std::string peers;
    std::optional<Program> program;
  };

  void make_certificate();
  [[nodiscard]] Arguments command_of(unsigned member) const;

  const bool tls_;
  const unsigned election_ms_;
  const bool seems_old_;
  ScratchDirectory directory_;
  std::vector<Member> members_;
};

}  // namespace stile::test
