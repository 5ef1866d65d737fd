#include "bench/fabric.hpp"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>
#include <set>
#include <stdexcept>
#include <string>

namespace stile::bench {
namespace {

namespace fs = std::filesystem;
using Ip = decltype(SocketAddress::ip);

std::string first_line(const fs::path& file) {
  std::ifstream in(file);
  std::string line;
  std::getline(in, line);
  return line;
}

std::set<Ip> roce_addresses() {
  std::set<Ip> found;
  std::error_code absent;
  for (const fs::path& device : fs::directory_iterator("/sys/class/infiniband", absent)) {
    for (const fs::path& port : fs::directory_iterator(device / "ports", absent)) {
      for (const fs::path& gid : fs::directory_iterator(port / "gids", absent)) {
        const auto address = SocketAddress::parse("[" + first_line(gid) + "]:0");
        if (address && address->is_ipv4() &&
            first_line(port / "gid_attrs/types" / gid.filename()) == "RoCE v2")
          found.insert(address->ip);
      }
    }
  }
  return found;
}

}  // namespace

CLI::Option* Fabric::add_flags(CLI::App& command) {
  CLI::Option* const kind = command.add_option_function<std::string>(
      "--fabric", [this](const std::string& name) { rdma = name == "rdma"; },
      "What carries the three fabric lanes");
  command.add_option("--rdma", devices, "Each fabric lane's device, as in mlx5_0:1 or auto,tc=106")
      ->needs(kind);
  return kind->check(CLI::IsMember({"tcp", "rdma"}));
}

void Fabric::place(std::vector<Address>& addresses) const {
  if (!rdma || !devices.front().starts_with("auto")) return;
  std::vector<std::vector<Ip>> rails;
  for (const Ip& ip : roce_addresses()) {
    if (rails.empty() || !std::equal(ip.begin(), ip.end() - 1, rails.back().front().begin()))
      rails.emplace_back();
    rails.back().push_back(ip);
  }
  if (rails.empty())
    throw std::runtime_error(
        "this machine has no RoCE v2 port with an IPv4 address; name InfiniBand's with --rdma");
  for (std::size_t node = 0; node < addresses.size(); ++node) {
    std::vector<LaneAddress>& lanes = addresses[node].lanes;
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      if (lanes[lane].fallback) continue;
      const std::vector<Ip>& rail = rails[lane % rails.size()];
      SocketAddress& socket = lanes[lane].socket;
      socket = {rail[node % rail.size()],
                static_cast<std::uint16_t>(socket.port + node * lanes.size() + lane)};
    }
  }
}

void check_rdma(const Snapshot& snapshot) {
  for (std::size_t lane = 0; lane < snapshot.ports.size(); ++lane) {
    const auto& rdma = snapshot.ports[lane].rdma;
    const std::uint64_t bytes = snapshot.lanes[lane].received_bytes;
    if (!rdma || rdma->received_bytes >= bytes) continue;
    throw std::runtime_error(fmt::format("lane {} got {} bytes, and only {} by RDMA. {}", lane,
                                         bytes, rdma->received_bytes, rdma->fault));
  }
}

}  // namespace stile::bench
