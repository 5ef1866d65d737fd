#include "bench/fleet/usage.hpp"

#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "bench/resources.hpp"

namespace stile::bench::fleet {
namespace {

double seconds(std::chrono::nanoseconds time) {
  return std::chrono::duration<double>(time).count();
}

void add_cores(Usage& usage) {
  constexpr std::array<const char*, CoreTicks::kColumns> kNames = {
      "user", "user", "kernel", "idle", "disk", "interrupts", "interrupts", "steal"};
  const auto per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  const CoreTicks ticks = core_ticks();
  for (std::size_t column = 0; column < kNames.size(); ++column) {
    usage[kNames[column]] += static_cast<double>(ticks.columns[column]) / per_second;
  }
  usage["cores"] = static_cast<double>(ticks.all) / per_second;
}

double seconds_short_of_cores() {
  constexpr std::string_view kTotal = "total=";
  std::ifstream file("/proc/pressure/cpu");
  for (std::string word; file >> word;) {
    if (word.starts_with(kTotal)) return std::stod(word.substr(kTotal.size())) / 1e6;
  }
  return 0;
}

}  // namespace

// The file has a line of names and then one of values, for each protocol.
Usage network_usage() {
  std::map<std::string, double> all;
  std::ifstream file("/proc/net/snmp");
  for (std::string head, row; std::getline(file, head) && std::getline(file, row);) {
    std::istringstream names(head);
    std::istringstream values(row);
    std::string protocol;
    names >> protocol;
    values >> protocol;
    for (std::string name; names >> name;) values >> all[protocol + name];
  }
  return {{"dials", all["Tcp:ActiveOpens"]},
          {"segments", all["Tcp:OutSegs"]},
          {"retransmits", all["Tcp:RetransSegs"]},
          {"datagrams", all["Udp:OutDatagrams"]}};
}

UsageMeter::UsageMeter() {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored)) {
    const std::string name = entry.path().filename();
    if (std::isdigit(name.front()) == 0 || std::stoi(name) == getpid()) continue;
    // The kernel's own threads have no command line.
    if (std::string word; std::ifstream(entry.path() / "cmdline") >> word)
      others_[std::stoi(name)] = 0;
  }
}

Usage UsageMeter::read() {
  Usage usage{{"wall", seconds(std::chrono::steady_clock::now().time_since_epoch())},
              {"short_of_cores", seconds_short_of_cores()},
              {"harness", seconds(process_cpu())}};
  for (auto& [other, most] : others_) {
    most = std::max(most, seconds(process_cpu(other)));
    usage["others"] += most;
  }
  add_cores(usage);
  usage.merge(network_usage());
  return usage;
}

}  // namespace stile::bench::fleet
