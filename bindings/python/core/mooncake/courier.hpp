// An engine's links, and the thread that sees their transfers through.
//
// The thread never takes the interpreter's lock. So a transfer goes on, repeats and all, whatever
// Python's threads do, and any of them may wait for it: even a finalizer, or a signal handler.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "link.hpp"

namespace stile::python {

class Courier {
 public:
  /// A copy of a table lasts one or two `copy_life`s unused.
  Courier(const Node& node, std::chrono::nanoseconds copy_life);
  Courier(const Courier&) = delete;
  Courier& operator=(const Courier&) = delete;
  ~Courier() { close(); }

  [[nodiscard]] const std::shared_ptr<Mailbox>& mailbox() const { return mailbox_; }

  /// There is one for each process, by however many names it goes. Null if there is none yet.
  [[nodiscard]] std::shared_ptr<Link> find_link(RegionKey table) const;
  /// Gives the process's link, which is another if another thread came first.
  [[nodiscard]] std::shared_ptr<Link> add_link(Link::Endpoints endpoints, RegionKey table);
  void found_at(Link& link, const Address& address);

  /// In place of any older one.
  void keep_copy(Link& link, std::shared_ptr<TableCopy> copy);
  [[nodiscard]] std::shared_ptr<TableCopy> kept_copy(Link& link) const;

  /// If it throws, nothing was sent.
  void submit(const SharedTransfer& transfer);
  /// See Link::cancel(). It does nothing to a transfer that is not under way.
  void cancel(Transfer& transfer) noexcept;
  [[nodiscard]] std::vector<SharedTransfer> unfinished() const;
  /// Those on which a write has failed, and may yet land.
  [[nodiscard]] std::vector<std::shared_ptr<Link>> links_in_doubt() const;

  /// On return every transfer is done.
  void close() noexcept;

 private:
  using Clock = std::chrono::steady_clock;

  void run();
  bool deliver_some() noexcept;
  Clock::time_point resume_links(Clock::time_point now) noexcept;
  void drop_unused_copies(Clock::time_point now) noexcept;

  std::atomic<std::uint64_t> next_writer_;  // From the node's incarnation on, which is random.
  const std::chrono::nanoseconds copy_life_;
  const std::shared_ptr<Mailbox> mailbox_ = std::make_shared<Mailbox>();
  mutable std::mutex mutex_;
  std::map<RegionKey, std::shared_ptr<Link>> links_;
  Clock::time_point drop_at_ = Clock::time_point::max();
  bool closed_ = false;
  std::thread thread_;
};

}  // namespace stile::python
