#include "stile/inbox_server.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <list>
#include <vector>

#include "control/inbox/loans.hpp"
#include "control/inbox/slots_file.hpp"
#include "control/inbox/slots_keeper.hpp"
#include "control/socket.hpp"
#include "node/calls/services.hpp"
#include "os/thread.hpp"
#include "os/uncancellable.hpp"

namespace stile {
namespace control {

using os::File;

class BlockLender {
 public:
  BlockLender(SlotsFile file, const std::vector<handoff::Arrival>& inherited,
              const std::filesystem::path& socket, SlotsKeeper::Report report)
      : file_(std::move(file)),
        keeper_(file_, inherited, std::move(report)),
        listener_(socket),
        holders_(file_.slots()) {}
  BlockLender(const BlockLender&) = delete;
  BlockLender& operator=(const BlockLender&) = delete;

  ~BlockLender() {
    const os::Uncancellable uncancellable;
    if (store_) store_->close();
    if (thread_.joinable()) {
      ::eventfd_write(stop_.get(), 1);
      thread_.join();
    }
    keeper_.retire();
  }

  [[nodiscard]] Status start(Node& node, std::vector<handoff::Arrival> inherited) try {
    auto store = handoff::open_store(
        node, {file_.slots(), file_.block_bytes(), file_.memory(), &file_.doorbell()},
        {std::move(inherited), [this](const handoff::Arrival& block) { return keeper_.add(block); },
         [this](Bytes block) { return file_.checksum(block); }});
    if (!store) return tl::unexpected(store.error());
    store_ = std::move(*store);
    watched_.reserve(kMostPrograms + 2);
    stop_ = File(::eventfd(0, EFD_CLOEXEC));
    if (!stop_) throw std::system_error(errno, std::generic_category());
    return listener_.listen().map([this] { thread_ = os::start_thread([this] { run(); }); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start an inbox's thread: {}", error.what()));
  }

 private:
  using Kind = LoanRequest::Kind;
  static constexpr std::size_t kMostPrograms = 1024;
  static constexpr int kRequestsInATurn = 64;
  static constexpr int kBetweenAcceptsMs = 100;
  static constexpr int kBetweenInspectionsMs = 500;

  struct Program {
    File socket;
    std::uint64_t number = 0;
  };

  void run() {
    for (bool accepts = true;;) {
      // With no descriptors left the socket stays readable, and watching it would spin.
      watched_.assign({{stop_.get(), POLLIN, 0}, {accepts ? listener_.socket() : -1, POLLIN, 0}});
      for (const Program& each : programs_) watched_.push_back({each.socket.get(), POLLIN, 0});
      ::poll(watched_.data(), watched_.size(), accepts ? kBetweenInspectionsMs : kBetweenAcceptsMs);
      if (watched_[0].revents != 0) return;
      auto polled = watched_.begin() + 2;
      programs_.remove_if([&](Program& program) {
        if (polled++->revents == 0 || serve(program)) return false;
        settle();
        for (std::size_t slot = 0; slot < holders_.size(); ++slot) {
          if (holders_[slot] != program.number) continue;
          release(program, slot, file_.was_released(slot) ? Kind::release : Kind::abandon);
        }
        return true;
      });
      inspect_if_due();
      accepts = watched_[1].revents == 0 || accept_one();
    }
  }

  void inspect_if_due() {
    const Instant now = Instant::clock::now();
    if (now - inspected_at_ < std::chrono::milliseconds(kBetweenInspectionsMs)) return;
    inspected_at_ = now;
    settle();
    keeper_.inspect(!programs_.empty());
  }

  [[nodiscard]] bool accept_one() try {
    File socket = File::closed_on_fork([this] {
      return ::accept4(listener_.socket(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
    });
    if (!socket) return errno == EAGAIN;
    if (is_our_user_or_root(socket) && programs_.size() < kMostPrograms)
      programs_.push_back({std::move(socket), keeper_.number_a_program()});
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }

  /// False only once it has hung up, since until then it may be reading its blocks.
  [[nodiscard]] bool serve(const Program& program) {
    for (int turn = 0; turn < kRequestsInATurn; ++turn) {
      LoanRequest request;
      const ssize_t count = ::recv(program.socket.get(), &request, sizeof request, 0);
      if (count <= 0) return count < 0 && errno != ECONNRESET;
      if (count != sizeof request || request.version != LoanRequest::kVersion ||
          !handle(program, request)) {
        ::shutdown(program.socket.get(), SHUT_WR);
      }
    }
    return true;
  }

  [[nodiscard]] bool handle(const Program& program, const LoanRequest& request) {
    settle();
    switch (request.kind) {
      case Kind::status: {
        const Status any = store_->peek();
        if (!any && any.error().code() == Errc::closed) return false;  // Its node has gone.
        const LoanAnswer answer{store_->status().value_or(InboxStatus()), program.number};
        return ::send(program.socket.get(), &answer, sizeof answer, MSG_NOSIGNAL) == sizeof answer;
      }
      case Kind::taken:
        return true;
      case Kind::release:
      case Kind::abandon:
        return release(program, request.offset / file_.block_bytes(), request.kind);
    }
    return false;
  }

  /// Learns which blocks programs have taken. The file and the store have them in the same order.
  void settle() {
    while (const std::uint64_t program = keeper_.next_taker()) {
      const Result<handoff::Arrival> block = store_->take();
      if (!block) return;
      holders_[block->offset / file_.block_bytes()] = program;
    }
  }

  /// False unless that program had the slot.
  bool release(const Program& program, std::size_t slot, Kind how) {
    if (slot >= holders_.size() || holders_[slot] != program.number) return false;
    holders_[slot] = 0;
    file_.clear(slot);
    const std::size_t offset = slot * file_.block_bytes();
    how == Kind::abandon ? store_->abandon(offset) : store_->release(offset);
    return true;
  }

  const SlotsFile file_;
  SlotsKeeper keeper_;
  std::shared_ptr<handoff::BlockStore> store_;
  Listener listener_;
  File stop_;

  std::list<Program> programs_;
  std::vector<std::uint64_t> holders_;  // For each slot, the number of its program, or 0.
  Instant inspected_at_{};
  std::vector<pollfd> watched_;
  std::thread thread_;
};

}  // namespace control

InboxServer::Hold::Hold() {
  node::Services::count_inbox_holds(1);
}

InboxServer::Hold::~Hold() {
  if (!birth_.inherited()) node::Services::count_inbox_holds(-1);
}

Result<InboxServer> InboxServer::start(Node& node, const std::filesystem::path& socket,
                                       std::size_t slots, std::size_t block_bytes) {
  return start(node, socket, slots, block_bytes, {});
}

Result<InboxServer> InboxServer::start(Node& node, const std::filesystem::path& socket,
                                       std::size_t slots, std::size_t block_bytes,
                                       const InboxRecovery& recovery) {
  return start(node, socket, slots, block_bytes, recovery, {});
}

Result<InboxServer> InboxServer::start(Node& node, const std::filesystem::path& socket,
                                       std::size_t slots, std::size_t block_bytes,
                                       const InboxRecovery& recovery,
                                       std::function<void(std::string_view)> report) {
  auto file = InboxOptions{slots, block_bytes}.validate().and_then([&] {
    return control::SlotsFile::create(control::slots_file(socket), slots, block_bytes, recovery);
  });
  if (!file) return tl::unexpected(file.error());
  auto inherited = file->inherited();
  if (!inherited) return tl::unexpected(inherited.error());
  auto lender = std::make_shared<control::BlockLender>(std::move(*file), *inherited, socket,
                                                       std::move(report));
  return lender->start(node, std::move(*inherited)).map([&] {
    return InboxServer(std::move(lender));
  });
}

}  // namespace stile
