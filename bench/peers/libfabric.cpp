// The workloads over libfabric's `tcp;ofi_rxm`, its TCP stack that has atomics.
// It has no FI_FENCE, but it carries an endpoint's writes and atomics on one
// connection and applies them in that order. The driver relies on this instead
// of waiting a round trip before each add, and the receiver's check confirms it.
#include <fmt/core.h>
#include <poll.h>
#include <rdma/fabric.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <stdexcept>

#include "bench/pair/driver.hpp"
#include "bench/peers/outstanding.hpp"
#include "stile/doorbell.hpp"

namespace stile::bench::pair {
namespace {

constexpr std::uint64_t kKey = 1;
constexpr std::chrono::seconds kHangTime{20};

void check(ssize_t status, const char* call) {
  if (status < 0) {
    throw std::runtime_error(fmt::format("{}: {}", call, fi_strerror(static_cast<int>(-status))));
  }
}

/// Closes a libfabric object.
template <typename T>
struct Owned {
  Owned() = default;
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() {
    if (object != nullptr) fi_close(&object->fid);
  }

  T* object = nullptr;
};

using Info = std::unique_ptr<fi_info, void (*)(fi_info*)>;

Info find_provider() {
  const Info hints(fi_allocinfo(), fi_freeinfo);
  hints->caps = FI_RMA | FI_ATOMIC;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->threading = FI_THREAD_DOMAIN;
  hints->domain_attr->data_progress = FI_PROGRESS_MANUAL;
  hints->fabric_attr->prov_name = strdup("tcp;ofi_rxm");
  fi_info* info = nullptr;
  check(fi_getinfo(FI_VERSION(1, 17), "127.0.0.1", nullptr, FI_SOURCE, hints.get(), &info),
        "fi_getinfo");
  return {info, fi_freeinfo};
}

/// What both ends need: an endpoint, with the ring registered.
class Port {
 public:
  explicit Port(const Side& side) : spin_(side.workload.busy_poll), info_(find_provider()) {
    check(fi_fabric(info_->fabric_attr, &fabric_.object, nullptr), "fi_fabric");
    check(fi_domain(fabric_.object, info_.get(), &domain_.object, nullptr), "fi_domain");
    fi_av_attr table{.type = FI_AV_TABLE};
    check(fi_av_open(domain_.object, &table, &addresses_.object, nullptr), "fi_av_open");
    fi_cq_attr queue{.format = FI_CQ_FORMAT_CONTEXT, .wait_obj = spin_ ? FI_WAIT_NONE : FI_WAIT_FD};
    check(fi_cq_open(domain_.object, &queue, &queue_.object, nullptr), "fi_cq_open");
    check(fi_mr_reg(domain_.object, side.ring.memory().data(), side.ring.memory().size(),
                    FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE, 0, kKey, 0, &memory_.object,
                    nullptr),
          "fi_mr_reg");

    check(fi_endpoint(domain_.object, info_.get(), &endpoint_.object, nullptr), "fi_endpoint");
    check(fi_ep_bind(endpoint(), &addresses_.object->fid, 0), "fi_ep_bind");
    // Only the adds ask for completions.
    check(fi_ep_bind(endpoint(), &queue_.object->fid,
                     FI_TRANSMIT | FI_RECV | FI_SELECTIVE_COMPLETION),
          "fi_ep_bind");
    check(fi_enable(endpoint()), "fi_enable");
    if (!spin_) check(fi_control(&queue_.object->fid, FI_GETWAIT, &descriptor_), "fi_control");
  }

  [[nodiscard]] fid_ep* endpoint() const { return endpoint_.object; }

  [[nodiscard]] std::string address() const {
    std::array<char, FI_NAME_MAX> name{};
    std::size_t bytes = name.size();
    check(fi_getname(&endpoint()->fid, name.data(), &bytes), "fi_getname");
    return {name.data(), bytes};
  }

  [[nodiscard]] fi_addr_t learn(const std::string& address) const {
    fi_addr_t peer = FI_ADDR_NOTAVAIL;
    check(fi_av_insert(addresses_.object, address.data(), 1, &peer, 0, nullptr), "fi_av_insert");
    return peer;
  }

  /// Moves bytes, and marks the replies that have arrived.
  void progress() const {
    std::array<fi_cq_entry, 64> entries;
    const ssize_t count = fi_cq_read(queue_.object, entries.data(), entries.size());
    if (count == -FI_EAGAIN) return;
    if (count == -FI_EAVAIL) {
      fi_cq_err_entry failure{};
      check(fi_cq_readerr(queue_.object, &failure, 0), "fi_cq_readerr");
      check(-failure.err, "an operation");
    }
    check(count, "fi_cq_read");
    for (const fi_cq_entry& entry : std::span(entries).first(count)) {
      static_cast<Outstanding::Reply*>(entry.op_context)->arrived = true;
    }
  }

  /// Moves bytes until `done`, or until nothing has happened for kPatience.
  template <typename Done>
  void progress_until(Done done) const {
    const auto step = [&] {
      progress();
      return done();
    };
    if (spin_) return spin_until(step);
    for (const auto deadline = Clock::now() + kPatience; !step() && Clock::now() < deadline;) {
      fid* queue = &queue_.object->fid;
      if (fi_trywait(fabric_.object, &queue, 1) != FI_SUCCESS || done()) continue;
      pollfd wanted{.fd = descriptor_, .events = POLLIN};
      poll(&wanted, 1, kPatience.count());
    }
  }

 private:
  bool spin_;
  Info info_;
  Owned<fid_fabric> fabric_;
  Owned<fid_domain> domain_;
  Owned<fid_av> addresses_;
  Owned<fid_cq> queue_;
  Owned<fid_mr> memory_;
  Owned<fid_ep> endpoint_;
  int descriptor_ = -1;
};

class FabricSender final : public Sender {
 public:
  explicit FabricSender(const Side& side)
      : ring_(side.ring),
        outstanding_(side.workload.depth),
        port_(side),
        peer_(port_.learn(side.other.receive_string())) {}

  void issue(std::uint64_t first, std::uint64_t end) override {
    for (std::uint64_t n = first; n < end; ++n) {
      const std::span<const std::byte> block = ring_.slot_of(n);
      for (std::size_t at = 0; at < block.size(); at += kPieceBytes) {
        until_accepted("fi_write", [&] {
          return fi_write(port_.endpoint(), &block[at], std::min(kPieceBytes, block.size()),
                          nullptr, peer_, ring_.offset_of(n) + at, kKey, nullptr);
        });
      }
      fetch_add(outstanding_.reply_to(n));
    }
  }

  std::size_t collect(std::span<std::uint64_t> fetched, bool wait) override {
    if (wait && !outstanding_.oldest_arrived()) {
      port_.progress_until([&] { return outstanding_.oldest_arrived(); });
    }
    return outstanding_.take(fetched);
  }

 private:
  void fetch_add(Outstanding::Reply& reply) {
    const fi_ioc operand{&one_, 1};
    const fi_rma_ioc counter{ring_.counter_offset(), 1, kKey};
    const fi_msg_atomic add{.msg_iov = &operand,
                            .iov_count = 1,
                            .addr = peer_,
                            .rma_iov = &counter,
                            .rma_iov_count = 1,
                            .datatype = FI_UINT64,
                            .op = FI_SUM,
                            .context = &reply};
    fi_ioc result{&reply.value, 1};
    until_accepted("fi_fetch_atomicmsg", [&] {
      return fi_fetch_atomicmsg(port_.endpoint(), &add, &result, nullptr, 1, FI_COMPLETION);
    });
  }

  // It refuses while it connects, and while its queue is full.
  template <typename Call>
  void until_accepted(const char* name, Call call) {
    ssize_t status = call();
    if (status == -FI_EAGAIN) {
      const auto deadline = Clock::now() + kHangTime;
      while (status == -FI_EAGAIN && Clock::now() < deadline) {
        port_.progress();
        status = call();
      }
    }
    check(status, name);
  }

  const Ring& ring_;
  std::uint64_t one_ = 1;
  Outstanding outstanding_;
  Port port_;
  fi_addr_t peer_;
};

class FabricReceiver final : public Receiver {
 public:
  explicit FabricReceiver(const Side& side) : counter_(side.ring.counter()), port_(side) {
    side.other.send_string(port_.address());
  }

  void await_change(std::uint64_t seen) override {
    port_.progress_until([&] { return read_counter(counter_) != seen; });
  }

 private:
  const std::uint64_t& counter_;
  Port port_;
};

}  // namespace

extern "C" const Driver stile_bench_driver = driver_of<FabricSender, FabricReceiver>();

}  // namespace stile::bench::pair
