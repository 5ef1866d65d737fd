// The mover between two processes of one user on one machine, by process_vm_readv.
//
// Such a read cannot be recalled. So it fills a private buffer, and then takes the lender's
// *guard*: a word that close() clears. Only if that is intact are the bytes copied into place.
#pragma once

#include <sys/types.h>
#include <sys/un.h>

#include <atomic>
#include <cstdint>
#include <vector>

#include "movers/kind.hpp"
#include "movers/peer_process.hpp"
#include "os/file.hpp"

namespace stile::movers {

/// The upper half of a reference's key is its lender's count_of_forks().
inline constexpr unsigned kForksShift = 32;

/// An abstract socket's, which only that connection's two ends can work out.
[[nodiscard]] sockaddr_un socket_name(const Binding& binding, Role owner);

/// If either end cannot read the other, the dialler stays `joining`, and so keeps to bytes.
class SameHostMover final : public Mover, private EarlyReader {
 public:
  /// The dialler's has its first message at once.
  SameHostMover(Role role, const Binding& binding, Owner& owner, bool trusts_filters);
  SameHostMover(const SameHostMover&) = delete;
  SameHostMover& operator=(const SameHostMover&) = delete;
  ~SameHostMover() override;

  [[nodiscard]] EarlyReader* early_reader() override { return this; }
  [[nodiscard]] Stage stage() const override;
  [[nodiscard]] Bytes take_message() override;
  [[nodiscard]] Status handle_message(Bytes message) override;
  [[nodiscard]] std::optional<Reference> lend(const Place& source) override;
  [[nodiscard]] std::size_t window_bytes() const override;
  void start(PullId id, std::span<const Read> reads, Duration expires) override;
  [[nodiscard]] std::size_t poll(std::span<EndedPull> ended) override;
  void close() noexcept override;

  // Once it is open.
  [[nodiscard]] pid_t peer() const { return peer_->pid(); }
  /// Whether the peer is alive, and has not closed. It goes by Owner::wait_for_peer().
  [[nodiscard]] bool is_peer_lending();

 private:
  struct Job {
    PullId id{};
    std::span<const Read> reads;
    Duration expires{};
    Bytes early{};  ///< All its bytes, if they have been read already.
  };
  class Batch;

  [[nodiscard]] bool read_early(std::span<const Read> reads, std::byte* buffer) override;
  void start_with(Bytes bytes, PullId id, std::span<const Read> reads, Duration expires) override;
  [[nodiscard]] bool run(const Job& job);
  void offer();
  void drop_socket();
  [[nodiscard]] bool meet(const Guard& peers);

  const Role role_;
  const Binding binding_;
  Owner& owner_;
  const bool trusts_filters_;
  std::atomic<bool> has_met_{false};
  // It is closed when the guard is zero. A landing is announced before the guard is looked at, so
  // either it does not begin, or stage() sees it.
  std::atomic<std::uint64_t> guard_;
  std::atomic<bool> is_landing_{false};
  os::File socket_;              // Until the peer has asked the kernel whose it is.
  std::optional<Guard> unsent_;  // All zeros: we have no more use for the peer's socket.
  Guard sent_;
  unsigned messages_heard_ = 0;
  std::shared_ptr<PeerProcess> peer_;
  Guard peers_guard_;
  std::vector<Job> jobs_;
};

class SameHost final : public Kind {
 public:
  /// Under a seccomp filter it reads nothing, unless the user has vouched for that.
  explicit SameHost(bool trusts_filters);

  [[nodiscard]] Number number() const override { return Number::same_host; }
  [[nodiscard]] bool reaches(unsigned /*lane*/, bool may_share_host) const override {
    return may_share_host;
  }
  [[nodiscard]] bool reaches_devices() const override { return false; }
  [[nodiscard]] bool suits(const Place& place) const override;
  [[nodiscard]] std::unique_ptr<Mover> make(const Setting& setting) const override;

 private:
  bool trusts_filters_;
};

}  // namespace stile::movers
