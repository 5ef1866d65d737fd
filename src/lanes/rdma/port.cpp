#include "lanes/rdma/port.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>

#include "lanes/rdma/stream.hpp"
#include "os/thread.hpp"

namespace stile::lanes::rdma {
namespace {

using Stage = Carrier::Stage;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kLongestDrain{1};
constexpr std::chrono::milliseconds kBetweenLooks{2};
/// Declined connections are told to try again in rounds, and not so soon after the last was
/// declined.
constexpr std::chrono::seconds kBetweenRounds{1};
constexpr std::size_t kMostTriesInARound = 64;

bool aborts_on_close(const Socket& socket) {
  linger how{};
  socklen_t size = sizeof how;
  return ::getsockopt(socket.fd(), SOL_SOCKET, SO_LINGER, &how, &size) != 0 || how.l_onoff != 0;
}

class VerbsPort final : public Port, public std::enable_shared_from_this<VerbsPort> {
 public:
  VerbsPort(DeviceName name, PortSettings settings)
      : name_(std::move(name)),
        settings_(std::move(settings)),
        thread_(os::start_thread([this] { work(); })) {}
  ~VerbsPort() override;

  std::unique_ptr<Carrier> open(const SocketAddress& local,
                                const std::optional<LinkParameters>& peer, Wake wake) override;
  bool grant_another_try() override;
  Status try_out(const SocketAddress& local) override;
  void stop_waking() override;
  RdmaSnapshot snapshot() const override;

 private:
  class Handle;

  /// It is the port's threads' while it is busy and once it is closing, and otherwise its Handle's.
  /// It moves between lists, so that closing needs no memory.
  struct Connection final : CompletionListener, Joiners::Job {
    explicit Connection(VerbsPort& owner) : port(owner) {}
    void handle_completion() noexcept override;
    bool join() noexcept override;

    VerbsPort& port;
    Wake wake;                              // Changed under the port's mutex.
    std::list<Connection>* list = nullptr;  // That it is in. Likewise.
    SocketAddress local;
    std::optional<LinkParameters> peer;
    std::atomic<Stage> stage{Stage::busy};
    Status outcome;  // Of setting it up.
    Stage upon_failure = Stage::failed;
    bool may_be_declined = false;  // Its other end has yet to be told of its queue pair.
    bool met_a_shortage = false;
    Instant drain_until{};
    Socket socket;
    std::optional<Stream> stream;  // Last: until it has gone, the device may call us.
  };
  using Connections = std::list<Connection>;

  /// With the mutex held.
  void move(Connections::iterator connection, Connections& to);

  /// On any of the port's threads. `step` gives the outcome, or nothing if another is to follow.
  template <typename Step>
  void advance(Connection& connection, const Step& step) noexcept;

  // On the port's own thread, without the mutex.
  void work();
  [[nodiscard]] Status make_pair(Connection& connection);
  void see_if_memory_is_free();
  void let_go_of_lost_devices();
  [[nodiscard]] Result<Attachment> attach(const SocketAddress& local);
  void destroy_drained(Connections& draining);

  const DeviceName name_;
  const PortSettings settings_;
  // The thread's. The one that was last attached to is first. Only a wildcard keeps several in use.
  std::list<std::shared_ptr<Device>> devices_;
  SocketAddress starved_at_;
  std::atomic<bool> starved_{false};  // The last queue pair could not be made, at that address.
  std::atomic<std::uint64_t> connections_{0};
  std::atomic<std::uint64_t> sent_bytes_{0};
  std::atomic<std::uint64_t> received_bytes_{0};

  mutable std::mutex mutex_;  // For the rest.
  std::condition_variable changed_;
  Connections waiting_;
  Connections answering_;  // Those whose other end has made its queue pair.
  Connections in_use_;
  Connections closing_;
  std::string device_text_;
  Status last_outcome_;
  std::uint64_t failures_ = 0;
  bool has_lost_a_device_ = false;
  bool must_try_memory_ = false;
  Instant next_round_{};
  std::size_t tries_left_ = 0;  // In this round.
  std::size_t round_size_ = 1;  // How much memory has come free is not known.
  bool waking_ = true;
  bool stopping_ = false;
  Joiners joiners_;
  std::thread thread_;
};

class VerbsPort::Handle final : public Carrier {
 public:
  Handle(std::shared_ptr<VerbsPort> port, Connections::iterator connection)
      : port_(std::move(port)), connection_(connection) {}

  ~Handle() override {
    const std::lock_guard lock(port_->mutex_);
    connection_->wake = nullptr;
    port_->move(connection_, port_->closing_);
  }

  Stage stage() const override { return connection_->stage; }
  LinkParameters parameters() const override { return stream().pair().parameters(); }
  [[nodiscard]] const Status& outcome() const { return connection_->outcome; }

  void join(const LinkParameters& peer) override {
    connection_->peer = peer;
    connection_->stage = Stage::busy;
    port_->joiners_.add(*connection_, QueuePair::gid_in(peer));
  }

  bool met_a_shortage() const override { return connection_->met_a_shortage; }

  std::string failure() const override {
    return outcome() ? stream().failure() : std::string(outcome().error().message());
  }

  IoResult read(std::span<const MutableBytes> into, std::size_t limit) override {
    return counted(stream().read(into, limit), port_->received_bytes_);
  }
  IoResult write(std::span<const Bytes> from, std::size_t limit) override {
    return counted(stream().write(from, limit), port_->sent_bytes_);
  }
  std::size_t unread_bytes() override {
    const std::size_t bytes = stream().unread_bytes();
    // The card may raise no event for it.
    if (has_failed() && !told_of_failure_.exchange(true)) connection_->wake();
    return bytes;
  }
  bool has_failed() const override { return stream().failed(); }

  void watch(bool readable, bool writable) override {
    if (stream().watch(readable, writable)) connection_->wake();
  }

  void finish(Socket socket) noexcept override {
    if (aborts_on_close(socket)) return;
    connection_->socket = std::move(socket);
    connection_->drain_until = Clock::now() + kLongestDrain;
  }

 private:
  static IoResult counted(IoResult transfer, std::atomic<std::uint64_t>& total) {
    if (transfer.bytes > 0) total.fetch_add(transfer.bytes, std::memory_order_relaxed);
    return transfer;
  }
  [[nodiscard]] Stream& stream() const { return *connection_->stream; }

  const std::shared_ptr<VerbsPort> port_;
  const Connections::iterator connection_;
  std::atomic<bool> told_of_failure_{false};
};

VerbsPort::~VerbsPort() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    changed_.notify_one();
  }
  thread_.join();
}

void VerbsPort::Connection::handle_completion() noexcept {
  const std::lock_guard lock(port.mutex_);
  if (port.waking_ && wake) wake();
}

void VerbsPort::move(Connections::iterator connection, Connections& to) {
  to.splice(to.end(), *std::exchange(connection->list, &to), connection);
  changed_.notify_one();
}

std::unique_ptr<Carrier> VerbsPort::open(const SocketAddress& local,
                                         const std::optional<LinkParameters>& peer, Wake wake) {
  Connections fresh;
  Connection& connection = fresh.emplace_back(*this);
  connection.list = &fresh;
  connection.wake = std::move(wake);
  connection.local = local;
  connection.peer = peer;
  auto handle = std::make_unique<Handle>(shared_from_this(), fresh.begin());
  const std::lock_guard lock(mutex_);
  move(fresh.begin(), peer ? answering_ : waiting_);
  return handle;
}

bool VerbsPort::grant_another_try() {
  const std::size_t room = settings_.most_connections - connections_;
  if (room == 0) return false;
  const std::lock_guard lock(mutex_);
  if (const Instant now = Clock::now(); now >= next_round_) {
    next_round_ = now + kBetweenRounds;
    must_try_memory_ = starved_;
    if (must_try_memory_) changed_.notify_one();
    tries_left_ = must_try_memory_ ? 0 : std::min(room, round_size_);
    if (tries_left_ > 0) round_size_ = std::min(2 * round_size_, kMostTriesInARound);
  }
  if (tries_left_ == 0) return false;
  --tries_left_;
  return true;
}

Status VerbsPort::try_out(const SocketAddress& local) {
  std::condition_variable done;
  const std::unique_ptr<Carrier> carrier = open(local, std::nullopt, [&] { done.notify_one(); });
  std::unique_lock lock(mutex_);
  done.wait(lock, [&] { return carrier->stage() != Stage::busy; });
  const Status& outcome = static_cast<const Handle&>(*carrier).outcome();
  return outcome || outcome.error().code() == Errc::try_again ? Status() : outcome;
}

void VerbsPort::stop_waking() {
  const std::lock_guard lock(mutex_);
  waking_ = false;
}

RdmaSnapshot VerbsPort::snapshot() const {
  const std::lock_guard lock(mutex_);
  const std::uint64_t received_bytes = received_bytes_;
  return {.device = device_text_,
          .fault = last_outcome_ ? "" : std::string(last_outcome_.error().message()),
          .connections = connections_,
          .failed_setups = failures_,
          .sent_bytes = sent_bytes_,
          .received_bytes = received_bytes,
          .copied_bytes = received_bytes};
}

// Closing comes first: it stops what a lane that was given up is still sending, and makes room.
// Setups that are half done come next. Behind a crowd of new ones, each would be given up.
void VerbsPort::work() {
  Connections draining;
  std::unique_lock lock(mutex_);
  const auto has_work = [&] {
    return !closing_.empty() || !answering_.empty() || !waiting_.empty() || has_lost_a_device_ ||
           must_try_memory_;
  };
  while (!stopping_ || has_work() || !draining.empty()) {
    if (draining.empty()) {
      changed_.wait(lock, [&] { return stopping_ || has_work(); });
    } else {
      changed_.wait_for(lock, kBetweenLooks, has_work);
    }
    draining.splice(draining.end(), closing_);
    Connections& line = answering_.empty() ? waiting_ : answering_;
    Connection* const next = line.empty() ? nullptr : &line.front();
    if (next != nullptr) move(line.begin(), in_use_);
    const bool has_lost_a_device = std::exchange(has_lost_a_device_, false);
    const bool must_try_memory = std::exchange(must_try_memory_, false);
    lock.unlock();
    if (has_lost_a_device) let_go_of_lost_devices();
    destroy_drained(draining);
    if (must_try_memory) see_if_memory_is_free();
    if (next != nullptr) {
      advance(*next, [&]() -> std::optional<Status> {
        Status made = make_pair(*next);
        if (!made || !next->peer) return made;
        next->may_be_declined = true;
        joiners_.add(*next, QueuePair::gid_in(*next->peer));
        return std::nullopt;
      });
    }
    lock.lock();
  }
  lock.unlock();
  devices_.clear();  // Their threads use the mutex.
}

// Each is closed with the last of its connections.
void VerbsPort::let_go_of_lost_devices() {
  devices_.remove_if([](const auto& device) { return device->is_lost(); });
  const std::lock_guard lock(mutex_);
  for (Connection& connection : in_use_) {
    if (!connection.stream || !connection.stream->pair().device().is_lost()) continue;
    connection.stream->lose_device();
    if (waking_ && connection.wake) connection.wake();
  }
}

void VerbsPort::destroy_drained(Connections& draining) {
  draining.remove_if([&](Connection& connection) {
    if (!connection.stream) return true;
    if (!joiners_.withdraw(connection)) return false;
    if (Clock::now() < connection.drain_until && !connection.socket.has_ended() &&
        !connection.stream->has_drained())
      return false;
    connection.stream.reset();
    --connections_;
    return true;
  });
}

template <typename Step>
void VerbsPort::advance(Connection& connection, const Step& step) noexcept {
  try {
    std::optional<Status> outcome = step();
    if (!outcome) return;
    connection.outcome = std::move(*outcome);
    const std::lock_guard lock(mutex_);
    if (waking_ && !connection.outcome &&
        (last_outcome_ || last_outcome_.error().message() != connection.outcome.error().message()))
      settings_.report(connection.outcome.error().message());
    failures_ += connection.outcome ? 0 : 1;
    last_outcome_ = connection.outcome;
    if (connection.met_a_shortage) {
      tries_left_ = 0;
      round_size_ = 1;
      next_round_ = Clock::now() + kBetweenRounds;
    }
  } catch (const std::bad_alloc&) {
    connection.outcome = fail(Errc::system, "out of memory");  // Short enough to need none.
  }
  const Stage reached = connection.peer ? Stage::joined : Stage::open;
  connection.stage = connection.outcome ? reached : connection.upon_failure;
  connection.handle_completion();
}

bool VerbsPort::Connection::join() noexcept {
  port.advance(*this, [&] {
    Status joined = stream->pair().connect(*peer);
    if (!joined && may_be_declined && joined.error().code() == Errc::invalid_argument)
      upon_failure = Stage::declined;
    return joined;
  });
  return outcome.has_value();
}

// A shortage is declined, since failing would turn it into an outage. But a port that is down comes
// back, so its lane must fail and be dialled again.
Status VerbsPort::make_pair(Connection& connection) {
  const auto decline = [&](const Error& error) {
    connection.upon_failure = Stage::declined;
    return tl::unexpected(error);
  };
  const auto at = attach(connection.local);
  if (!at && at.error().code() == Errc::not_found && settings_.on_wildcard)
    return decline(at.error());
  if (!at) return tl::unexpected(at.error());
  if (connections_ >= settings_.most_connections) {
    connection.met_a_shortage = true;
    return decline(
        {Errc::try_again,
         fmt::format("the lane has {} queue pairs, which is all that it may; raise max_queue_pairs",
                     settings_.most_connections)});
  }
  auto pair = QueuePair::make(devices_.front(), *at, connection);
  starved_ = !pair;
  if (!pair) {
    starved_at_ = connection.local;
    connection.met_a_shortage = true;
    return decline(pair.error());
  }
  connection.stream.emplace(std::move(*pair));
  ++connections_;
  return {};
}

// Other lanes and programs draw on it too, so only trying tells.
void VerbsPort::see_if_memory_is_free() {
  try {
    Connection trial(*this);
    trial.local = starved_at_;
    if (make_pair(trial)) --connections_;
  } catch (const std::bad_alloc&) {
    return;  // Then it is not.
  }
}

Result<Attachment> VerbsPort::attach(const SocketAddress& local) {
  std::optional<Attachment> at;
  const auto has_it = [&](const auto& device) {
    return !device->is_lost() && (at = device->find(name_, local)).has_value();
  };
  auto found = devices_.end();
  while ((found = std::ranges::find_if(devices_, has_it)) == devices_.end()) {
    devices_.remove_if([](const auto& device) { return device.use_count() == 1; });
    auto device = Device::open(name_, local, [this] {
      const std::lock_guard lock(mutex_);
      has_lost_a_device_ = true;
      changed_.notify_one();
    });
    if (!device) return tl::unexpected(device.error());
    if ((*device)->is_lost())
      return fail(Errc::try_again, fmt::format("{} has failed", (*device)->name()));
    devices_.push_front(std::move(*device));
  }
  devices_.splice(devices_.begin(), devices_, found);
  const std::lock_guard lock(mutex_);
  device_text_ = fmt::format("{}:{}", devices_.front()->name(), at->port);
  return devices_.front()->check_active(*at).map([&] { return *at; });
}

}  // namespace

Result<std::shared_ptr<Port>> Port::start(std::string_view device, PortSettings settings) {
  auto name = DeviceName::parse(device);
  if (!name) return tl::unexpected(name.error());
  if (auto loaded = load_verbs(); !loaded) return tl::unexpected(loaded.error());
  try {
    return std::make_shared<VerbsPort>(std::move(*name), std::move(settings));
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start a thread for RDMA: {}", error.what()));
  }
}

}  // namespace stile::lanes::rdma
