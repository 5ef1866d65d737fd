// Machines and switches on one machine: a network namespace for each node, with shaped links.
//
//     node 0  eth0 ──┐                   Each card has a token bucket for what it sends, and
//     node 1  eth0 ──┼── switch0         its port on the switch has one for what it receives.
//     node 2  eth0 ──┘                   With a link for each lane there are four such switches.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "stile/address.hpp"

namespace stile::bench {

/// The same in both directions.
struct Link {
  double mbit = 0;          ///< 0: as fast as the machine can.
  double queue_ms = 50;     ///< What may wait for it, beyond a burst of kBurstBytes.
  double loss_percent = 0;  ///< Of its packets, at random.
  /// If set, the other nodes' links are as fast as the machine, and lose nothing.
  std::optional<unsigned> only_node{};
  /// In place of `mbit`: the switch passes so many to each node, whatever their size.
  unsigned packets_per_s = 0;

  static constexpr std::uint64_t kBurstBytes = 128 << 10;
};

/// The namespaces have no names. They vanish with this object and the processes that entered them.
class Network {
 public:
  enum class Wiring : std::uint8_t {
    switches,
    /// The nodes share one machine. Card `n` is the address 127.0.0.`n + 1`, and
    /// all that goes to it shares one link, which has a rate and a queue but no loss.
    loopback,
  };

  /// Every node has a card for each of `links`. Throws unless this is root, with `ip` and `tc`.
  Network(unsigned nodes, std::vector<Link> links, Wiring wiring = Wiring::switches);

  [[nodiscard]] const std::vector<Link>& links() const { return links_; }
  [[nodiscard]] SocketAddress address(unsigned node, unsigned card, std::uint16_t port) const;

  /// Moves the calling thread, and those that it starts from now on, to the node's machine.
  void enter(unsigned node) const { hosts_[wiring_ == Wiring::loopback ? 0 : node].enter(); }

  /// Takes the limit and the loss off that card of every node, while traffic runs.
  void mend(unsigned card) const;
  /// While it is not, the switches silently lose all that it sends or is sent.
  void set_reachable(unsigned node, bool reachable) const;
  /// The same for one card, which is not told.
  void plug(unsigned node, unsigned card, bool connected) const;

  /// Of all the machines, so far.
  struct Meters {
    std::uint64_t packets = 0;  ///< That have reached a card. A burst of segments counts once.
    std::uint64_t bytes = 0;
    std::uint64_t dials = 0;
  };
  [[nodiscard]] Meters meters() const;

 private:
  class Namespace {
   public:
    [[nodiscard]] static Namespace current();
    [[nodiscard]] static Namespace make();
    Namespace(Namespace&& other) noexcept;
    ~Namespace();

    void enter() const;
    /// By which another program can open it.
    [[nodiscard]] std::string path() const;
    /// Gives `script` to `ip`, `tc` or `nft` in there, and throws if a line of it fails.
    void run(const std::string& program, const std::string& script) const;
    /// A file of its /proc/net.
    [[nodiscard]] std::string read(const std::string& name) const;

   private:
    explicit Namespace(int descriptor) : descriptor_(descriptor) {}
    int descriptor_;
  };

  [[nodiscard]] std::vector<unsigned> impaired_nodes(unsigned card) const;
  /// `line` is for one device. `tc` is given it at both ends of each impaired link.
  void at_both_ends(unsigned card, const std::function<std::string(std::string_view)>& line) const;
  void wire() const;
  void wire_loopback() const;
  void shape(unsigned card) const;
  void limit_segments(unsigned card, unsigned segments) const;

  std::vector<Link> links_;
  Wiring wiring_;
  Namespace switches_;
  std::vector<Namespace> hosts_;
};

}  // namespace stile::bench
