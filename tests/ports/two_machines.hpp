// An origin in this process on one machine, and a real `stile agent` on another.
#pragma once

#include <gmock/gmock.h>

#include <mutex>
#include <optional>

#include "network.hpp"
#include "stile/control.hpp"
#include "stile/lane_log.hpp"
#include "support/blocks.hpp"
#include "support/checks.hpp"
#include "support/running_agent.hpp"

namespace stile::test {

/// As --listen takes them: joined by commas, with a plus sign before a fallback.
[[nodiscard]] Config config_of(const std::string& lanes);
[[nodiscard]] inline std::string lanes_of(const Address& address) {
  return Address{address.lanes}.to_string();
}

class TwoMachines : public testing::Test {
 protected:
  using Cards = std::vector<std::string>;
  /// Far more than handshakes, acknowledgements and the kernel's own chatter come to.
  static constexpr std::uint64_t kRealTrafficBytes = 2 * kMiB;

  void SetUp() override;

  /// Cards eth0 onwards, on switches 0 onwards and in 10.0.N.0/24, and `mgmt` in 192.168.0.0/24.
  void wire_rails(const Machine& machine, unsigned rails);
  /// Three cards on one switch and in 10.0.0.0/24, and `mgmt`.
  void wire_one_subnet(const Machine& machine);
  static void keep_arp_to_each_card(const Machine& machine);

  void start_target(const std::string& lanes, const Machine* on = nullptr);
  /// Starts its log only afterwards, as an application must, and connects to the target.
  void start_origin(const std::string& lanes) { start_origin(config_of(lanes)); }
  void start_origin(const Config& config);

  /// Each moves 8 MiB, and gives the outcome.
  [[nodiscard]] Errc put();
  [[nodiscard]] Errc get();
  /// Puts, or gets, until each of the machine's cards has sent a real share.
  void await_traffic(const Machine& machine, const Cards& cards, Errc (TwoMachines::*move)());
  void await_puts_by(const Cards& cards) { await_traffic(*a, cards, &TwoMachines::put); }
  void await_gets_by(const Cards& cards) { await_traffic(*b, cards, &TwoMachines::get); }

  [[nodiscard]] std::string origin_log() const;
  void await_origin_log(const std::string& words) const;
  void await_target_log(const std::string& words) const;
  /// What a `stile` command prints of the target.
  [[nodiscard]] std::string ask_target(Arguments arguments) const;

  std::optional<Network> network;
  std::optional<Machine> a;
  std::optional<Machine> b;
  ScratchDirectory directory;
  std::optional<RunningAgent> target;

 private:
  [[nodiscard]] Errc outcome(const Status& issued);

  std::vector<std::byte> block_ = pattern(8 * kMiB, 1);
  mutable std::mutex mutex_;
  std::string log_lines_;

 protected:
  std::optional<Node> origin;
  std::optional<LaneLog> log;
  std::optional<Endpoint> endpoint;
};

}  // namespace stile::test
