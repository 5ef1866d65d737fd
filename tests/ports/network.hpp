// Machines and switches, made of network namespaces that vanish with the test.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "os/file.hpp"

namespace stile::test {

class Namespace {
 public:
  /// Whether this process may make one, with switches and cables in it.
  [[nodiscard]] static bool available();

  Namespace();

  /// The threads, processes and sockets that `work` makes are in the namespace, and stay there.
  template <typename Work>
  auto inside(const Work& work) const {
    const Visit visit(file_);
    return work();
  }

  /// Runs one command there, and gives what it printed.
  std::string run(const std::string& command) const;
  std::string ip(const std::string& words) const { return run("ip " + words); }
  /// A setting under /proc/sys/net.
  void set(const std::string& setting, int value) const;

  /// As the kernel counts them.
  [[nodiscard]] std::uint64_t sent_bytes(const std::string& device) const;
  [[nodiscard]] std::uint64_t connections_dialled() const;

  [[nodiscard]] std::string path() const;

 private:
  class Visit {
   public:
    explicit Visit(const os::File& there);
    Visit(const Visit&) = delete;
    Visit& operator=(const Visit&) = delete;
    ~Visit();

   private:
    os::File home_;
  };

  os::File file_;
};

struct Machine : Namespace {
  explicit Machine(std::string called) : name(std::move(called)) {}

  const std::string name;
};

/// Switches are called net0, net1 and so on. They are in a namespace that can route between them.
class Network : public Namespace {
 public:
  Network();

  /// Gives the machine a new card, cabled to that switch. `address` is as in "10.0.0.1/24".
  void plug(const Machine& machine, const std::string& card, unsigned to_switch,
            const std::string& address = {});
  /// Both return once the machine's kernel has noticed.
  void pull_cable(const Machine& machine, const std::string& card) const;
  void restore_cable(const Machine& machine, const std::string& card) const;
  /// It forwards nothing, though every cable keeps its carrier.
  void break_switch(unsigned number) const;
  void mend_switch(unsigned number) const;

 private:
  unsigned last_index_ = 100;
};

}  // namespace stile::test
