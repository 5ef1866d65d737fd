#include "libfabric/support/target.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <nlohmann/json.hpp>
#include <sstream>

#include "support/peer_process.hpp"

namespace stile::test {

Target::Target(int mr_mode) : mr_mode_(mr_mode) {
  std::filesystem::resize_file(scratch_.write("memory", ""), kBytes);
  const os::File file(open((scratch_ / "memory").c_str(), O_RDWR | O_CLOEXEC));
  void* const mapping = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) ok(-FI_ENOMEM);
  memory = {static_cast<std::byte*>(mapping), kBytes};
  start(private_lanes(4));
}

Target::~Target() {
  munmap(memory.data(), memory.size());
}

void Target::restart(const Address& lanes) {
  kill();
  start(lanes);
}

void Target::start(const Address& lanes) {
  std::string config;
  for (const auto& [socket, fallback] : lanes.lanes) {
    config +=
        "[[lane]]\nlisten = '" + socket.to_string() + (fallback ? "'\nfallback = true\n" : "'\n");
    if (advertised) config += "advertise = '" + advertised->to_string() + "'\n";
  }
  process_.emplace("/usr/bin/env",
                   Arguments{"FI_STILE_CONFIG=" + scratch_.write("node.toml", config).native(),
                             "FI_STILE_CONTROL_DIR=" + scratch_.path().native(), FABRIC_TARGET,
                             scratch_ / "memory", std::to_string(mr_mode_)});
  std::istringstream line(process_->read_line());
  std::string pid;
  std::string address;
  line >> pid >> address >> virtual_address >> key >> second_key >> read_only_key >> write_only_key;
  for (std::uint8_t& byte : name) {
    unsigned value = 0;
    line >> value;
    byte = static_cast<std::uint8_t>(value);
  }
  if (!line) give_up("the target did not start: " + process_->finish().err, __FILE__, __LINE__);
  address_ = must(Address::parse(address));
  control_socket_ = scratch_ / (pid + "-0.sock");
}

ControlClient Target::control() const {
  return ControlClient(control_socket_);
}

std::uint64_t stile_counter(const ControlClient& node, const char* name) {
  return nlohmann::json::parse(must(node.status())).at("counters").at(name);
}

ssize_t Link::add_one(std::uint64_t at, std::uint64_t flags, void* context) const {
  std::uint64_t one = 1;
  const fi_ioc operand{&one, 1};
  const fi_rma_ioc word{at, 1, target.key};
  const fi_msg_atomic add{&operand, nullptr, 1, peer, &word, 1, FI_UINT64, FI_SUM, context};
  return fi_atomicmsg(port.ep(), &add, flags | FI_INJECT);
}

}  // namespace stile::test
