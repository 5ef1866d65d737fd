#include "registry/notices.hpp"

#include <pthread.h>

#include <new>
#include <optional>

#include "node/drain/commitments.hpp"
#include "node/outbound/outbound.hpp"
#include "os/boot_time.hpp"
#include "os/thread.hpp"
#include "os/uncancellable.hpp"
#include "registry/standing.hpp"

namespace stile::registry {

/// An endpoint to the predecessor's process, until it fails.
class Notices::Line {
 public:
  Line(const std::shared_ptr<node::Context>& node, const Address& address, const Claim& predecessor,
       const std::stop_token& stop)
      : standing_{predecessor.standing, Standing::kNoticesKeyAt, predecessor.incarnation},
        outbound_(node::Outbound::open(
            node, node::PeerLanes(address, node::PeerLanes::Purpose::notice), queue_)),
        endpoint_(outbound_),
        if_stopped_(stop, [this] { endpoint_.close(); }) {}

  [[nodiscard]] Errc send_notice() {
    const node::AcceptedStep despite_any_drain;
    if (counter_ == RegionKey{}) {
      const auto into = std::as_writable_bytes(std::span(&counter_, 1));
      if (const Errc code = finish(endpoint_.get(into, standing_, Tag{})); code != Errc::ok)
        return code;
    }
    return finish(endpoint_.add({counter_, 0, standing_.owner}, 1, Tag{}));
  }

  /// Every lane has refused or led elsewhere.
  [[nodiscard]] bool leads_nowhere() const { return outbound_->failure_report().is_absent; }

 private:
  [[nodiscard]] Errc finish(const Status& issued) {
    if (!issued) return issued.error().code();
    Completion done;
    while (queue_->wait({&done, 1}, std::chrono::nanoseconds::max()) == 0) {
    }
    return done.code;
  }

  const RemoteAddress standing_;
  RegionKey counter_{};  // It outlives the endpoint that writes to it.
  const std::shared_ptr<node::Completions> queue_ = std::make_shared<node::Completions>(nullptr);
  const std::shared_ptr<node::Outbound> outbound_;
  Endpoint endpoint_;
  const std::stop_callback<std::function<void()>> if_stopped_;
};

Notices::Notices(std::shared_ptr<node::Context> node, const Claim& predecessor,
                 std::chrono::milliseconds pace)
    : node_(std::move(node)),
      predecessor_(predecessor),
      pace_(pace),
      renewed_at_(os::boot_time()),
      thread_(os::start_thread<std::jthread>([this](const std::stop_token& token) { run(token); })),
      if_the_node_stops_(node_->stopping.get_token(), [this] { stop(); }) {}

void Notices::note_renewal() {
  renewed_at_ = os::boot_time();
}

void Notices::stop() {
  const os::Uncancellable uncancellable;
  std::call_once(stopped_, [this] { thread_ = {}; });
}

// A predecessor is unsure for two renewals after an outage, which leaves one for the notice.
bool Notices::is_overdue() const {
  return os::boot_time() - renewed_at_.load() > pace_ * 5 / 4;
}

void Notices::run(const std::stop_token& stop) const {
  ::pthread_setname_np(::pthread_self(), "stile-notices");
  const Deadline deadline{stop};
  const auto until = os::boot_time() + kRecordLife;
  std::optional<Line> line;
  for (; !stop.stop_requested() && os::boot_time() < until; deadline.sleep(pace_ / 2)) {
    if (!is_overdue()) {
      line.reset();
      continue;
    }
    try {
      const auto address = Address::parse(predecessor_.address);
      if (!address) return;
      if (!line) line.emplace(node_, *address, predecessor_, stop);
      const Errc code = line->send_notice();
      if (code == Errc::ok) continue;
      // Otherwise its claim or its process has ended.
      const bool may_return = code == Errc::origin_failed || code == Errc::try_again ||
                              (code == Errc::peer_failed && !line->leads_nowhere());
      if (!may_return) return;
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): it tries again.
    }
    line.reset();
  }
}

}  // namespace stile::registry
