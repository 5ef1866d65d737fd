#include "two_machines.hpp"

#include <fmt/core.h>

#include <map>
#include <sstream>

namespace stile::test {

Config config_of(const std::string& lanes) {
  Config config{.lanes = {}, .insecure = true};
  std::istringstream list(lanes);
  for (std::string lane; std::getline(list, lane, ',');) {
    const bool fallback = lane.starts_with('+');
    config.lanes.push_back({.listen = lane.substr(fallback ? 1 : 0), .fallback = fallback});
  }
  return config;
}

void TwoMachines::SetUp() {
  if (!Namespace::available()) GTEST_SKIP() << "it takes root and `ip` to make a network";
  network.emplace();
  a.emplace("a");
  b.emplace("b");
}

void TwoMachines::wire_rails(const Machine& machine, unsigned rails) {
  const int host = &machine == &*a ? 1 : 2;
  for (unsigned rail = 0; rail < rails; ++rail) {
    network->plug(machine, fmt::format("eth{}", rail), rail,
                  fmt::format("10.0.{}.{}/24", rail, host));
  }
  network->plug(machine, "mgmt", 3, fmt::format("192.168.0.{}/24", host));
}

void TwoMachines::wire_one_subnet(const Machine& machine) {
  const int host = &machine == &*a ? 1 : 2;
  for (unsigned card = 0; card < 3; ++card) {
    network->plug(machine, fmt::format("eth{}", card), 0,
                  fmt::format("10.0.0.{}{}/24", host, card));
  }
  wire_rails(machine, 0);
}

void TwoMachines::keep_arp_to_each_card(const Machine& machine) {
  machine.set("ipv4/conf/all/arp_ignore", 1);
  machine.set("ipv4/conf/all/arp_announce", 2);
  machine.set("ipv4/conf/all/rp_filter", 2);
}

void TwoMachines::start_target(const std::string& lanes, const Machine* on) {
  const Arguments more = {"--insecure", "--listen", lanes, "--announce-file",
                          directory / "announcement"};
  (on != nullptr ? *on : *b).inside([&] { target.emplace(agent_in(directory, more)); });
}

void TwoMachines::start_origin(const Config& config) {
  origin = a->inside([&] { return must(Node::start(config)); });
  const auto sink = [this](LogLevel level, std::string_view line) {
    const std::lock_guard lock(mutex_);
    log_lines_ += fmt::format("[{}] {}\n", level == LogLevel::warning ? "warning" : "info", line);
  };
  log = must(LaneLog::start(*origin, {.sink = sink}));
  endpoint = origin->connect(target->address);
}

Errc TwoMachines::put() {
  return outcome(endpoint->put(block_, target->handle.at(0), Tag{}));
}

Errc TwoMachines::get() {
  return outcome(endpoint->get(block_, target->handle.at(0), Tag{}));
}

Errc TwoMachines::outcome(const Status& issued) {
  return issued ? origin->completions().wait(kForever).value().code : issued.error().code();
}

void TwoMachines::await_traffic(const Machine& machine, const Cards& cards,
                                Errc (TwoMachines::*move)()) {
  std::map<std::string, std::uint64_t> before;
  for (const std::string& card : cards) before[card] = machine.sent_bytes(card);
  await("traffic on " + testing::PrintToString(cards), [&] {
    if ((this->*move)() != Errc::ok)
      throw std::runtime_error(std::string(endpoint->error()->message()));
    return std::ranges::all_of(cards, [&](const std::string& card) {
      return machine.sent_bytes(card) - before[card] > kRealTrafficBytes;
    });
  });
}

std::string TwoMachines::origin_log() const {
  const std::lock_guard lock(mutex_);
  return log_lines_;
}

void TwoMachines::await_origin_log(const std::string& words) const {
  await(words, [&] { return origin_log().find(words) != std::string::npos; });
}

void TwoMachines::await_target_log(const std::string& words) const {
  await(words, [&] { return target->program.err().find(words) != std::string::npos; });
}

std::string TwoMachines::ask_target(Arguments arguments) const {
  arguments.insert(arguments.end(), {"-s", directory / "control"});
  return run_stile(arguments).out;
}

}  // namespace stile::test
