// A transfer on its way from the call that asks for it to its start.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "mooncake/peer.hpp"
#include "mooncake/request.hpp"

namespace stile::mooncake {

/// One thread at a time may use it. Once its engine has gone, it is fit only to be destroyed.
class Call {
 public:
  /// Its moment is now. `serial` is that of the next buffer that the engine will register.
  Call(std::shared_ptr<Peer> peer, Transport& transport, bool is_write, std::uint32_t serial);

  /// Before it is given to the engine. The moment has been taken, so it may be slow to make them.
  void set_spans(Spans spans) { intent_.spans = std::move(spans); }
  /// For the peer's Notifications, once all has arrived.
  void set_notification(std::string data) { notification_ = std::move(data); }

  /// Any thread may use this. Engine::carry() may put another in its place.
  [[nodiscard]] const SharedRequest& request() const { return request_; }

 private:
  friend class Deferred;
  friend class Engine;

  /// Whether it may go by the keys of the last transfer. It then has `binding_`.
  [[nodiscard]] bool guess();
  /// Goes on learning the peer's keys. True once it has `binding_`, or the error in its place. If
  /// it throws, the next try begins afresh.
  [[nodiscard]] bool bind_for(Duration time);
  /// Once it has a binding, which this uses up.
  void start(Pages local);
  /// A caller may keep a call that has ended, and that must hold up no drain.
  node::Commitment take_commitment() { return commitment_ ? std::move(*commitment_) : nullptr; }

  const std::shared_ptr<Peer> peer_;
  Transport& transport_;
  const std::uint32_t serial_;
  SharedRequest request_;
  Intent intent_;
  /// Until its transfer has started for good. Or else a drain's refusal.
  Result<node::Commitment> commitment_;
  std::optional<std::string> notification_;
  Pages local_;  // While it is deferred.
  std::optional<Result<Binding>> binding_;
  std::optional<Steps<Result<Binding>>> steps_;  // Last, since they refer to the rest.
};

}  // namespace stile::mooncake
