#include "bench/replay/rdma_rails.hpp"

#include <filesystem>
#include <fstream>
#include <set>
#include <stdexcept>
#include <string>

namespace stile::bench::replay {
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

void move_to_rdma_rails(std::vector<Address>& addresses) {
  std::vector<std::vector<Ip>> rails;
  for (const Ip& ip : roce_addresses()) {
    if (rails.empty() || !std::equal(ip.begin(), ip.end() - 1, rails.back().front().begin()))
      rails.emplace_back();
    rails.back().push_back(ip);
  }
  if (rails.empty())
    throw std::runtime_error("this machine has no RoCE v2 port with an IPv4 address");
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

}  // namespace stile::bench::replay
