#include "stile/inbox_server.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <list>
#include <map>

#include "control/inbox/loans.hpp"
#include "control/socket.hpp"
#include "stile/shared_region.hpp"
#include "values/thread.hpp"
#include "values/uncancellable.hpp"

namespace stile {
namespace control {

using values::File;

class BlockLender {
 public:
  BlockLender(SharedRegion memory, Inbox inbox, const std::filesystem::path& socket)
      : memory_(std::move(memory)), inbox_(std::move(inbox)), listener_(socket) {}
  BlockLender(const BlockLender&) = delete;
  BlockLender& operator=(const BlockLender&) = delete;

  ~BlockLender() {
    if (!thread_.joinable()) return;
    const values::Uncancellable uncancellable;
    ::eventfd_write(stop_.get(), 1);
    thread_.join();
  }

  [[nodiscard]] Status start() try {
    watched_.reserve(kMostPrograms + 2);
    stop_ = File(::eventfd(0, EFD_CLOEXEC));
    if (!stop_) throw std::system_error(errno, std::generic_category());
    return listener_.listen().map([this] { thread_ = values::start_thread([this] { run(); }); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start an inbox's thread: {}", error.what()));
  }

 private:
  using Kind = LoanRequest::Kind;
  static constexpr std::size_t kMostPrograms = 1024;
  static constexpr int kRequestsInATurn = 64;
  static constexpr int kBetweenAcceptsMs = 100;

  /// A block moves between these as a node, which needs no memory, so none is lost for want of it.
  using Blocks = std::map<std::size_t, Result<Block>>;

  struct Program {
    File socket;
    Blocks::node_type offered{};  ///< Its key is its place among the arrivals.
    Blocks accepted{};            ///< By offset.
  };

  void run() {
    for (bool accepts = true;;) {
      // With no descriptors left the socket stays readable, and watching it would spin.
      watched_.assign({{stop_.get(), POLLIN, 0}, {accepts ? listener_.socket() : -1, POLLIN, 0}});
      for (const Program& each : programs_) watched_.push_back({each.socket.get(), POLLIN, 0});
      ::poll(watched_.data(), watched_.size(), accepts ? -1 : kBetweenAcceptsMs);
      if (watched_[0].revents != 0) return;
      auto polled = watched_.begin() + 2;
      programs_.remove_if([&](Program& program) {
        if (polled++->revents == 0 || serve(program)) return false;
        take_back(program);
        return true;
      });
      accepts = watched_[1].revents == 0 || accept_one();
    }
  }

  [[nodiscard]] bool accept_one() try {
    File socket = File::closed_on_fork([this] {
      return ::accept4(listener_.socket(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
    });
    if (!socket) return errno == EAGAIN;
    if (is_our_user_or_root(socket) && programs_.size() < kMostPrograms) {
      programs_.push_back({std::move(socket)});
    }
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }

  /// False if it has gone, or has broken the rules.
  [[nodiscard]] bool serve(Program& program) {
    for (int turn = 0; turn < kRequestsInATurn; ++turn) {
      LoanRequest request;
      const ssize_t count = ::recv(program.socket.get(), &request, sizeof request, 0);
      if (count < 0 && errno == EAGAIN) break;
      if (count != sizeof request || request.version != LoanRequest::kVersion) return false;
      if (!handle(program, request)) return false;
    }
    return true;
  }

  [[nodiscard]] bool handle(Program& program, const LoanRequest& request) {
    switch (request.kind) {
      case Kind::status:
      case Kind::offer: {
        LoanAnswer answer;
        if (request.kind == Kind::offer) offer(program, answer);
        answer.status = inbox_.status().value_or(InboxStatus());
        const std::size_t unaccepted = returned_.size() + (program.offered ? 1 : 0);
        if (unaccepted == 0 && !inbox_.wait({})) return false;  // Its node has gone.
        answer.status.ready += unaccepted;
        answer.status.taken -= unaccepted;
        return ::send(program.socket.get(), &answer, sizeof answer, MSG_NOSIGNAL) == sizeof answer;
      }
      case Kind::accept:
        if (!program.offered) return false;
        program.offered.key() = program.offered.mapped()->offset();
        return program.accepted.insert(std::move(program.offered)).inserted;
      case Kind::decline:
        take_back(program);
        return true;
      case Kind::release:
        return program.accepted.erase(request.offset) == 1;
    }
    return false;
  }

  void offer(Program& program, LoanAnswer& answer) try {
    if (!program.offered && !returned_.empty())
      program.offered = returned_.extract(returned_.begin());
    if (!program.offered) {
      Blocks room;
      const auto place = room.emplace(arrivals_++, fail(Errc::try_again)).first;
      place->second = inbox_.receive({});
      if (!place->second) return;
      program.offered = room.extract(place);
    }
    const Block& block = *program.offered.mapped();
    answer.id = block.id();
    answer.offset = block.offset();
    answer.size_bytes = block.size_bytes();
    block.sender().to_string().copy(answer.sender.data(), answer.sender.size() - 1);
  } catch (const std::bad_alloc&) {
    return;  // It asks again.
  }

  void take_back(Program& program) {
    if (!program.offered) return;
    returned_.insert(std::move(program.offered));
    memory_.doorbell().ring();
  }

  const SharedRegion memory_;
  const Inbox inbox_;
  Listener listener_;
  File stop_;

  std::list<Program> programs_;
  Blocks returned_;  // Offered, and not accepted. The oldest goes out first.
  std::size_t arrivals_ = 0;
  std::vector<pollfd> watched_;
  std::thread thread_;
};

}  // namespace control

Result<InboxServer> InboxServer::start(Node& node, const std::filesystem::path& socket,
                                       std::size_t slots, std::size_t block_bytes) {
  auto memory = InboxOptions{slots, block_bytes}.validate().and_then(
      [&] { return SharedRegion::create(control::slots_file(socket), slots * block_bytes); });
  if (!memory) return tl::unexpected(memory.error());
  auto inbox = Inbox::open(node, {slots, block_bytes, memory->memory(), &memory->doorbell()});
  if (!inbox) return tl::unexpected(inbox.error());
  auto lender =
      std::make_shared<control::BlockLender>(std::move(*memory), std::move(*inbox), socket);
  return lender->start().map([&] { return InboxServer(std::move(lender)); });
}

}  // namespace stile
