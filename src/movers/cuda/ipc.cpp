#include "movers/cuda/ipc.hpp"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <bit>
#include <deque>
#include <thread>
#include <utility>

#include "movers/cuda/packer.hpp"
#include "movers/cuda/puller.hpp"
#include "os/thread.hpp"

namespace stile::movers::cuda {
namespace {

using namespace std::chrono_literals;

/// Of the spares. A mover is three, and has two descriptors. Eight ranks with four lanes make 56
/// movers in each.
constexpr long kMostUsers = 3L * 128;

os::File make_socket() {
  return os::File::closed_on_fork(
      [] { return ::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); });
}

/// The same-host mover proves who the peer is, and moves whatever is in either host's memory.
class IpcMover final : public Mover {
 public:
  IpcMover(std::unique_ptr<SameHostMover> on_host, const Kind::Setting& setting,
           const std::shared_ptr<Spares>& spares)
      : role_(setting.role),
        name_(name_for(setting.binding)),
        spares_(spares),
        on_host_(std::move(on_host)),
        gate_(std::make_shared<CopyGate>(setting.wake)),
        puller_(std::make_shared<Puller>(gate_, spares)) {}
  IpcMover(const IpcMover&) = delete;
  IpcMover& operator=(const IpcMover&) = delete;
  ~IpcMover() override {
    close();
    gate_->give_up();
  }

  [[nodiscard]] Stage stage() const override {
    if (gate_->is_open()) return has_met_ ? Stage::open : Stage::joining;
    const Stage devices = gate_->stage();
    return devices == Stage::closed && on_host_->stage() != Stage::closed ? Stage::closing
                                                                          : devices;
  }

  [[nodiscard]] Bytes take_message() override { return on_host_->take_message(); }

  // The listener has its socket before it answers, and the dialler connects before its last word.
  [[nodiscard]] Status handle_message(Bytes message) override {
    Status heard = on_host_->handle_message(message);
    if (!heard || on_host_->stage() != Stage::open) return heard;
    if (role_ == Role::dialler) {
      os::File ours = connect();
      os::File theirs = connect();
      has_met_ = attach(std::move(ours), std::move(theirs));
    } else if (!has_met_) {
      listen();
      has_met_ = true;
    } else {
      os::File theirs = accept();
      os::File ours = accept();
      listener_ = {};
      std::ignore = attach(std::move(ours), std::move(theirs));
    }
    return {};
  }

  [[nodiscard]] std::optional<Reference> lend(const Place& source) override {
    std::optional<Reference> reference = has_met_ ? on_host_->lend(source) : std::nullopt;
    if (reference && source.device != 0) reference->key = source.device;
    return reference;
  }

  [[nodiscard]] std::size_t window_bytes() const override {
    return has_met_ && jobs_.empty() ? on_host_->window_bytes() : 0;
  }

  void start(PullId id, std::span<const Read> reads, Duration expires) override {
    jobs_.push_back({id, reads, expires});
  }

  [[nodiscard]] std::size_t poll(std::span<EndedPull> ended) override {
    std::size_t count = 0;
    for (; count < ended.size() && !jobs_.empty(); jobs_.pop_front()) {
      const std::optional<bool> ok = advance(jobs_.front());
      if (!ok) break;
      ended[count++] = {jobs_.front().id, *ok};
    }
    return count;
  }

  [[nodiscard]] bool is_reading_in_vain() const override { return gate_->is_reading_in_vain(); }

  void close() noexcept override {
    on_host_->close();  // First, since the peer uses its buffer again once the puller has hung up.
    puller_->close();
    gate_->close();
  }

 private:
  struct Job {
    PullId id{};
    std::span<const Read> reads;  // Those that no step has had in full.
    Duration expires{};
    std::size_t taken_bytes = 0;  // Of the first.
  };

  static sockaddr_un name_for(Binding binding) {
    binding.front() ^= 1U;
    return socket_name(binding, Role::listener);
  }
  [[nodiscard]] const sockaddr* name() const { return reinterpret_cast<const sockaddr*>(&name_); }

  void listen() {
    listener_ = make_socket();
    if (::bind(listener_.get(), name(), sizeof name_) != 0 || ::listen(listener_.get(), 2) != 0)
      listener_ = {};
  }
  [[nodiscard]] os::File accept() const {
    return if_peers(os::File::closed_on_fork([&] {
      return ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    }));
  }
  [[nodiscard]] os::File connect() const {
    os::File socket = make_socket();
    if (::connect(socket.get(), name(), sizeof name_) != 0) return {};
    return if_peers(std::move(socket));
  }
  /// Any process can see the name, and so connect to it.
  [[nodiscard]] os::File if_peers(os::File socket) const {
    ucred other{};
    socklen_t size = sizeof other;
    if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &other, &size) != 0 ||
        other.pid != on_host_->peer() || other.uid != ::geteuid()) {
      return {};
    }
    return socket;
  }
  /// Each is for that end's pulls.
  [[nodiscard]] bool attach(os::File ours, os::File theirs) {
    if (!ours || !theirs) return false;
    puller_->attach(std::move(ours));
    start_packer(std::move(theirs), gate_, spares_);
    return true;
  }

  /// Whether it is ok, or nothing while the puller is at work.
  [[nodiscard]] std::optional<bool> advance(Job& job) {
    for (;;) {
      const Puller::Outcome outcome = puller_->take_outcome();
      if (outcome == Puller::Outcome::under_way) return std::nullopt;
      if (outcome == Puller::Outcome::failed) return false;
      Step& step = puller_->step();
      if (outcome == Puller::Outcome::landed) {
        // The driver promises nothing of a buffer whose exporter has died.
        if (std::exchange(has_asked_, false) && !on_host_->is_peer_lending()) return false;
        if (job.reads.empty()) return true;
        cut(job, step);
      }
      const bool is_for_a_device = step.reads.front().to.device != 0;
      const bool is_from_a_device = step.is_from_a_device();
      has_asked_ = is_from_a_device;
      if (!is_from_a_device && !read_from_host(step, is_for_a_device)) return false;
      if (is_from_a_device || is_for_a_device) puller_->begin();
    }
  }

  // One that has a stride is far shorter than a step, and is never cut.
  static void cut(Job& job, Step& step) {
    step.reads.clear();
    step.expires = job.expires;
    for (std::size_t room_bytes = kStepBytes;
         !job.reads.empty() && room_bytes > 0 && step.reads.size() < kMostSources;) {
      Read read = job.reads.front();
      const Read& first = step.reads.empty() ? read : step.reads.front();
      if (read.from.key != first.from.key || read.to.device != first.to.device) return;
      const std::size_t left_bytes = read.to.size() - job.taken_bytes;
      if (left_bytes > room_bytes && (read.from.stride || read.to.stride)) return;
      read.from.address += job.taken_bytes;
      read.to.start += job.taken_bytes;
      read.to.size_bytes = std::min(left_bytes, room_bytes);
      step.reads.push_back(read);
      room_bytes -= read.to.size();
      job.taken_bytes = read.to.size() < left_bytes ? job.taken_bytes + read.to.size() : 0;
      if (job.taken_bytes == 0) job.reads = job.reads.subspan(1);
    }
  }

  [[nodiscard]] bool read_from_host(const Step& step, bool is_for_a_device) {
    host_reads_ = step.reads;
    std::byte* next = is_for_a_device ? puller_->host_buffer().data() : nullptr;
    for (Read& read : host_reads_) {
      if (is_for_a_device) read.to = {std::exchange(next, next + read.to.size()), read.to.size()};
    }
    on_host_->start({}, host_reads_, step.expires);
    std::array<EndedPull, 1> ended;
    return on_host_->poll(ended) == 1 && ended.front().ok;
  }

  const Role role_;
  const sockaddr_un name_;
  const std::shared_ptr<Spares> spares_;
  const std::unique_ptr<SameHostMover> on_host_;
  const std::shared_ptr<CopyGate> gate_;
  const std::shared_ptr<Puller> puller_;
  std::atomic<bool> has_met_{false};
  bool has_asked_ = false;  // The packer, for the step that is under way.
  os::File listener_;
  std::deque<Job> jobs_;
  std::vector<Read> host_reads_;
};

}  // namespace

Ipc::~Ipc() {
  try {
    os::start_thread([spares = spares_] {
      ::pthread_setname_np(::pthread_self(), "stile-packer");
      spares->close();
    }).detach();
  } catch (const std::exception&) {
    spares_->close();
  }
  for (int naps = 0; naps < 200 && spares_.use_count() > 1; ++naps)
    std::this_thread::sleep_for(1ms);
}

std::unique_ptr<Mover> Ipc::make(const Setting& setting) const {
  if (spares_.use_count() > kMostUsers) return nullptr;
  std::unique_ptr<SameHostMover> on_host(
      static_cast<SameHostMover*>(on_host_.make(setting).release()));
  return on_host ? std::make_unique<IpcMover>(std::move(on_host), setting, spares_) : nullptr;
}

}  // namespace stile::movers::cuda
