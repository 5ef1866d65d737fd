// One connection of an origin's: a task that does what the node's OutboundConnection does.
#pragma once

#include <memory>

#include "sim/mover.hpp"
#include "sim/origin_node.hpp"

namespace stile::sim {

class OriginNode::Outbound final : public Task {
 public:
  Outbound(OriginNode& node, protocol::OriginChannel& channel)
      : Task(node.world_, node.process), node_(node), origin_(node.origin_), channel_(channel) {}

  /// Something will happen on this connection without the help of the origin's timer.
  [[nodiscard]] bool in_motion() const;
  [[nodiscard]] static protocol::TcpState tcp_state(const protocol::OriginChannel& channel);
  void report_delivery() const;
  /// For how long a question has been waiting for this thread.
  [[nodiscard]] Duration holds_a_question_for() const;
  /// The protocol has something for it to do.
  void call();
  [[nodiscard]] static bool has_unread_bytes(const protocol::OriginChannel& channel);

  bool trim_wanted = false;

 private:
  Routine run() override;
  [[nodiscard]] bool ready() const override;

  // outbound_dial.cpp: how it begins and ends.
  bool may_dial();
  void dial();
  void note_connected();
  Duration close_mover();
  void detach();

  // outbound.cpp: what it writes and reads.
  void end_pulls();
  protocol::Pull* next_pull();
  void prepare_to_write();
  [[nodiscard]] std::span<const Bytes> begin_write();
  bool link_runs_out();
  bool copy_out(SystemCall<Bytes>& write);
  void end_write(std::size_t count, Instant returned_at);
  bool begin_read(MutableBytes& into);
  bool copy_in(SystemCall<MutableBytes>& read);
  void end_read(std::size_t count, Instant returned_at);
  void note_arrival(Instant at);
  void land(SystemCall<Bytes>& landing, const protocol::Copy& copy);

  template <typename Call>
  void take_frames(bool any, Instant at, Call call);

  template <typename... Args>
  void trace(fmt::format_string<const Args&...> format, const Args&... args) const {
    if (!world_.tracing) return;
    world_.trace("origin {}: lane {}.{}{} {}", node_.index,
                 node_.network_lane(protocol::raw(channel_.lane)),
                 protocol::raw(channel_.generation), channel_.is_extra() ? "+" : "",
                 fmt::format(format, args...));
  }

  OriginNode& node_;
  protocol::Origin& origin_;
  protocol::OriginChannel& channel_;
  Socket* socket_ = nullptr;
  Answerer far_end_;
  Instant called_at_ = kNever;
  Instant writing_since_ = kNever;  // When the write that is under way was called for.
  Instant burst_at_{};
  Instant earlier_burst_at_{};
  bool has_descriptor_ = false;
  bool is_turned_down_ = false;
  bool given_up_ = false;
  bool gone_ = false;  // And its channel with it.
  bool greeted_ = false;
  bool met_ = false;
  bool blocked_ = false;
  bool ran_out_ = false;
  bool hung_up_ = false;
  std::unique_ptr<Mover> mover_;
};

}  // namespace stile::sim
