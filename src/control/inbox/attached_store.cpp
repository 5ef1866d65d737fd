// The inbox of another local process, which runs an InboxServer.
#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <atomic>
#include <mutex>

#include "control/inbox/loans.hpp"
#include "control/inbox/release_queue.hpp"
#include "control/inbox/slots_file.hpp"
#include "control/socket.hpp"
#include "handoff/inbox/block_store.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace control {
namespace {

using namespace std::chrono_literals;
using Kind = LoanRequest::Kind;

class AttachedStore final : public handoff::BlockStore {
 public:
  AttachedStore(os::File socket, SlotsFile file)
      : socket_(std::move(socket)), file_(std::move(file)) {}

  [[nodiscard]] Status greet() {
    return status().map([this](const InboxStatus& first) { releases_.reserve(first.slots); });
  }

  Result<handoff::Arrival> take() override {
    const std::lock_guard lock(asking_);
    // Just after a look there is no wait, in which the caller could be told to stop.
    const std::optional<LoanAnswer> seen = std::exchange(seen_, std::nullopt);
    const bool is_fresh = seen && !closed_ && Instant::clock::now() - seen_at_ < kLongestLook;
    const Result<LoanAnswer> answer = is_fresh ? *seen : ask(kLongestLook);
    if (!answer) return tl::unexpected(answer.error());
    std::optional<std::size_t> damaged_offset;
    Result<handoff::Arrival> arrival = file_.take(answer->program, damaged_offset);
    if (arrival) tell({Kind::taken});
    if (damaged_offset) abandon(*damaged_offset);
    if (arrival || arrival.error().code() != Errc::closed) return arrival;
    // An agent answers no more once it has sealed its file to stop.
    if (const Result<LoanAnswer> later = ask(kLongestLook); !later)
      return tl::unexpected(later.error());
    return fail(Errc::invalid_argument, std::string(arrival.error().message()));
  }

  Status peek() override {
    const std::lock_guard lock(asking_);
    return ask(kLongestLook).and_then([this](const LoanAnswer& answer) -> Status {
      if (answer.status.ready == 0) return fail(Errc::try_again);
      seen_ = answer;
      seen_at_ = Instant::clock::now();
      return {};
    });
  }

  void release(std::size_t offset) noexcept override {
    file_.note_release(offset / file_.block_bytes());
    releases_.add({.kind = Kind::release, .offset = offset});
  }

  void abandon(std::size_t offset) noexcept override {
    releases_.add({.kind = Kind::abandon, .offset = offset});
  }

  Result<InboxStatus> status() override {
    const std::lock_guard lock(asking_);
    return ask(kLongestStatus).map([](const LoanAnswer& answer) { return answer.status; });
  }

  // The connection stays, since its end would release the blocks that the program still has.
  std::size_t close() override {
    const std::lock_guard lock(asking_);
    if (!std::exchange(closed_, true)) doorbell().ring();
    return 0;
  }

  [[nodiscard]] std::span<std::byte> memory() const override { return file_.memory(); }
  [[nodiscard]] Doorbell& doorbell() const override { return file_.doorbell(); }
  /// An agent that is killed rings no bell.
  [[nodiscard]] Duration longest_sleep() const override { return 100ms; }

 private:
  /// For how long an answer is waited for, from its question on: once in all, however many calls
  /// meet an agent that is paused. A look for a block can be repeated, and a status has no default.
  static constexpr Duration kLongestLook = 250ms;
  static constexpr Duration kLongestStatus = 2s;

  /// Releases leave room for these few. If the agent has gone, the next answer says so.
  void tell(const LoanRequest& request) noexcept {
    const os::Uncancellable uncancellable;
    ::send(socket_.get(), &request, sizeof request, MSG_NOSIGNAL);
  }

  [[nodiscard]] Result<LoanAnswer> ask(Duration longest) {
    if (closed_) return fail(Errc::closed, "the inbox has been closed");
    if (asked_at_) {
      if (auto late = hear(*asked_at_ + longest); !late) return late;
    }
    tell({Kind::status});
    return hear(asked_at_.emplace(Instant::clock::now()) + longest);
  }

  [[nodiscard]] Result<LoanAnswer> hear(Instant deadline) {
    const os::Uncancellable uncancellable;
    LoanAnswer answer;
    ssize_t count = 0;
    do {
      count = ::recv(socket_.get(), &answer, sizeof answer, 0);
    } while (count < 0 && may_try_again(socket_, POLLIN, deadline));
    if (count < 0 && errno == ETIMEDOUT) {
      return fail(Errc::try_again, "the inbox's agent does not answer; it may have been stopped");
    }
    if (count != sizeof answer) {
      return fail(Errc::closed, "the inbox's agent has gone, or runs another version of Stile");
    }
    asked_at_.reset();
    return answer;
  }

  const os::File socket_;
  const SlotsFile file_;
  ReleaseQueue releases_{socket_};
  std::mutex asking_;
  std::optional<Instant> asked_at_;  // While an answer is owed.
  std::optional<LoanAnswer> seen_;   // The last look that found a block, until a take().
  Instant seen_at_;
  bool closed_ = false;
};

/// SharedRegion::open() judges the file's owner, and nobody else may say what its slots hold.
bool is_owner_of(const os::File& connection, const std::filesystem::path& path) {
  ucred peer{};
  socklen_t size = sizeof peer;
  struct stat file {};
  return ::getsockopt(connection.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         ::stat(path.c_str(), &file) == 0 && file.st_uid == peer.uid;
}

}  // namespace
}  // namespace control

// The server answers after the file was opened, so the file is that server's and no successor's.
Result<Inbox> Inbox::attach(const std::filesystem::path& socket) {
  const os::Uncancellable uncancellable;
  auto connection = control::dial_and_send(socket, {});
  if (!connection) return tl::unexpected(connection.error());
  auto file = control::SlotsFile::open(control::slots_file(socket));
  if (!file) return tl::unexpected(file.error());
  if (!control::is_owner_of(*connection, control::slots_file(socket))) {
    return fail(Errc::access_denied,
                fmt::format("cannot trust {}: another user listens there", socket.native()));
  }
  auto store = std::make_shared<control::AttachedStore>(std::move(*connection), std::move(*file));
  return store->greet().map([&] { return Inbox(std::move(store)); });
}

}  // namespace stile
