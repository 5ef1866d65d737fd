// One connection of a target's: a task that does what the node's InboundConnection does.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "sim/markers.hpp"
#include "sim/mover.hpp"
#include "sim/target_node.hpp"

namespace stile::sim {

class TargetNode::Inbound final : public Task, Witness {
 public:
  Inbound(TargetNode& node, Socket& its_socket, std::size_t origin, Ledger& ledger,
          protocol::SessionId reserved)
      : Task(node.world_, node.process),
        socket(its_socket),
        node_(node),
        origin_(origin),
        ledger_(ledger),
        reserved_(reserved) {}

  /// The protocol has something for it to do.
  void call();
  /// Only the network would wake it now.
  [[nodiscard]] bool rests() const { return finished() || sleeps_until_ > world_.now(); }
  [[nodiscard]] Mover* mover() const { return mover_.get(); }
  [[nodiscard]] bool has_pulls_or_loans() const;

  Socket& socket;
  bool trim_wanted = false;
  bool is_recalled = false;  ///< A revocation wants its mover closed, or a debt its work shut out.

 private:
  static constexpr Duration kHelloTimeout = 3s;

  Routine run() override;
  [[nodiscard]] bool ready() const override;
  Instant prepare_to_sleep();
  std::uint32_t draw_room();
  bool receive_hello();
  void attach_mover();
  protocol::Pull* next_pull();
  Duration close_mover();
  std::span<const MutableBytes> begin_read();
  void name_puts(std::span<const MutableBytes> slices);
  Duration ambush();
  bool copy_in(SystemCall<MutableBytes>& read);
  void end_read(std::size_t count, Instant returned_at);
  bool begin_copy();
  void end_copy();
  bool copy_out(SystemCall<Bytes>& write);
  void detach();

  template <typename Call>
  void attempt(Call call) {
    if (node_.shortage_.spares(call)) return;
    STILE_RARE("target: memory runs out");
    world_.trace("target of {} runs out of memory", origin_);
    world_.impair(0ns);
    ran_out_ = true;
    node_.shortage_.forbid_allocation([&] { target().abandon(); });
  }

  bool link_runs_out();
  protocol::Target& target();
  void touched(protocol::Sequence sequence, Bytes bytes) override;
  void pass_on_wakeups();

  template <typename... Args>
  void trace(fmt::format_string<const Args&...> format, const Args&... args) const {
    if (!world_.tracing) return;
    world_.trace("target of {}: lane {}.{} {}", origin_, protocol::raw(channel_->hello.lane),
                 protocol::raw(channel_->hello.generation), fmt::format(format, args...));
  }

  TargetNode& node_;
  const std::size_t origin_;
  Ledger& ledger_;
  const protocol::SessionId reserved_;
  std::array<std::byte, protocol::wire::kHelloFrameBytes> hello_{};
  std::size_t hello_bytes_ = 0;
  protocol::Target* target_ = nullptr;
  protocol::TargetChannel* channel_ = nullptr;
  std::vector<protocol::Sequence> puts_;  // Of each slice that the read has in a region.
  std::size_t wakes_for_bytes_ = 1;
  bool reading_ = true;
  bool blocked_ = false;
  bool ran_out_ = false;
  bool hung_up_ = false;
  Instant sleeps_until_{};
  std::unique_ptr<Mover> mover_;
};

}  // namespace stile::sim
