// A libfabric application in a child process, which registers memory and then makes no
// further call. The test shares that memory, and so sees what lands.
#pragma once

#include <optional>

#include "libfabric/support/port.hpp"
#include "stile/control.hpp"
#include "stile/doorbell.hpp"
#include "support/blocks.hpp"
#include "support/program.hpp"
#include "support/scratch_directory.hpp"

namespace stile::test {

class Target {
 public:
  static constexpr std::size_t kBytes = 8 * kMiB;

  explicit Target(int mr_mode = FI_MR_PROV_KEY);
  Target(const Target&) = delete;
  Target& operator=(const Target&) = delete;
  ~Target();

  [[nodiscard]] Bytes bytes(std::size_t offset, std::size_t size) const {
    return memory.subspan(offset, size);
  }
  template <typename Word = std::uint64_t>
  [[nodiscard]] Word& word(std::size_t offset) const {
    return *reinterpret_cast<Word*>(&memory[offset]);
  }

  [[nodiscard]] ControlClient control() const;
  [[nodiscard]] Program& process() { return *process_; }
  void kill() { process_.reset(); }
  /// A new process with the same lanes and memory, and a new name and keys.
  void restart() { restart(address_); }
  void restart(const Address& lanes);
  [[nodiscard]] const Address& address() const { return address_; }

  std::optional<SocketAddress> advertised;  ///< For its lanes, from the next restart on.
  Bytes memory;
  Name name{};
  std::uint64_t virtual_address = 0;  ///< Of the memory, in the child.
  std::uint64_t key = 0;
  std::uint64_t second_key = 0;  ///< With the same access.
  std::uint64_t read_only_key = 0;
  std::uint64_t write_only_key = 0;

 private:
  void start(const Address& lanes);

  int mr_mode_;
  ScratchDirectory scratch_;
  std::optional<Program> process_;
  std::filesystem::path control_socket_;
  Address address_;
};

/// One of Stile's own counters, from a node's control socket.
[[nodiscard]] std::uint64_t stile_counter(const ControlClient& node, const char* name);

/// An origin, and a target that it knows.
struct Link {
  explicit Link(const Port::Options& options = {}) : target(options.mr_mode), port(options) {}

  [[nodiscard]] ssize_t write(ConstBytes from, std::uint64_t at, void* context = nullptr) const {
    return fi_write(port.ep(), from.data(), from.size(), nullptr, peer, at, target.key, context);
  }
  [[nodiscard]] ssize_t add_one(std::uint64_t at, std::uint64_t flags,
                                void* context = nullptr) const;

  // Ahead of the port, so that it outlives whatever is outstanding when a test ends.
  const std::vector<std::byte> data = pattern(kBlockBytes, 1);
  const ConstBytes few = ConstBytes(data).first(8);
  Target target;
  Port port;
  fi_addr_t peer = port.insert(target.name);
};

}  // namespace stile::test
