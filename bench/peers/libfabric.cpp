// The workloads over libfabric, with one of two providers.
//
// `stile` is ours, and each add has FI_FENCE. `tcp;ofi_rxm` is the TCP stack that has atomics.
// It has no FI_FENCE, but it carries an endpoint's writes and atomics on one
// connection and applies them in that order. The driver relies on this instead
// of waiting a round trip before each add, and the receiver's check confirms it.
#include <fmt/format.h>
#include <poll.h>
#include <rdma/fabric.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <stdexcept>
#include <thread>

#include "bench/pair/driver.hpp"
#include "bench/peers/outstanding.hpp"
#include "stile/doorbell.hpp"

namespace stile::bench::pair {
namespace {

enum class Provider : std::uint8_t { tcp, stile };

constexpr std::chrono::seconds kHangTime{20};
// libfabric cannot wake a target when an add lands, so one that must not spin naps.
constexpr std::chrono::microseconds kNap{100};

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

Info find_tcp() {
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

// Returns the path of a file that lasts as long as the process.
std::string file_with(const std::string& text) {
  const int file = memfd_create("settings", MFD_CLOEXEC);
  if (write(file, text.data(), text.size()) < 0) check(-errno, "writing the settings");
  return fmt::format("/proc/self/fd/{}", file);
}

// With the settings of `--via stile`.
Info find_stile(const Workload& workload) {
  std::string settings =
      fmt::format("io_threads = {}\nbusy_poll_us = {}\nstreams = {}\n", workload.threads,
                  workload.busy_poll ? 10'000 : 0, workload.settings.streams);
  if (!workload.settings.movers) settings += "movers = false\n";
  if (workload.settings.encrypt) settings += "encrypt = true\n";
  if (const auto& key = workload.settings.key) {
    const std::string digits = fmt::format("{:02x}", fmt::join(key->bytes, ""));
    settings += fmt::format("key_file = \"{}\"\n", file_with(digits));
  }
  const auto beside = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  // NOLINTBEGIN(concurrency-mt-unsafe): there is one thread so far.
  setenv("FI_STILE_CONFIG", file_with(settings).c_str(), 1);
  setenv("FI_PROVIDER_PATH", beside.c_str(), 0);
  // NOLINTEND(concurrency-mt-unsafe)

  const Info hints(fi_allocinfo(), fi_freeinfo);
  hints->caps = FI_RMA | FI_ATOMIC | FI_FENCE;
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  hints->fabric_attr->prov_name = strdup("stile");
  fi_info* info = nullptr;
  check(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints.get(), &info), "fi_getinfo");
  return {info, fi_freeinfo};
}

/// What both ends need: an endpoint, with the ring registered.
class Port {
 public:
  Port(const Side& side, Provider provider)
      : wait_(side.workload.busy_poll     ? FI_WAIT_NONE
              : provider == Provider::tcp ? FI_WAIT_FD
                                          : FI_WAIT_UNSPEC),
        info_(provider == Provider::tcp ? find_tcp() : find_stile(side.workload)) {
    check(fi_fabric(info_->fabric_attr, &fabric_.object, nullptr), "fi_fabric");
    check(fi_domain(fabric_.object, info_.get(), &domain_.object, nullptr), "fi_domain");
    fi_av_attr table{.type = FI_AV_TABLE};
    check(fi_av_open(domain_.object, &table, &addresses_.object, nullptr), "fi_av_open");
    fi_cq_attr queue{.format = FI_CQ_FORMAT_CONTEXT, .wait_obj = wait_};
    check(fi_cq_open(domain_.object, &queue, &queue_.object, nullptr), "fi_cq_open");
    check(fi_mr_reg(domain_.object, side.ring.memory().data(), side.ring.memory().size(),
                    FI_WRITE | FI_REMOTE_READ | FI_REMOTE_WRITE, 0, 1, 0, &memory_.object, nullptr),
          "fi_mr_reg");

    check(fi_endpoint(domain_.object, info_.get(), &endpoint_.object, nullptr), "fi_endpoint");
    check(fi_ep_bind(endpoint(), &addresses_.object->fid, 0), "fi_ep_bind");
    // Only the adds ask for completions.
    check(fi_ep_bind(endpoint(), &queue_.object->fid,
                     FI_TRANSMIT | FI_RECV | FI_SELECTIVE_COMPLETION),
          "fi_ep_bind");
    check(fi_enable(endpoint()), "fi_enable");
    if (wait_ == FI_WAIT_FD) {
      check(fi_control(&queue_.object->fid, FI_GETWAIT, &descriptor_), "fi_control");
    }
  }

  [[nodiscard]] fid_ep* endpoint() const { return endpoint_.object; }
  [[nodiscard]] std::uint64_t key() const { return fi_mr_key(memory_.object); }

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
  void progress(bool sleep = false) const {
    std::array<fi_cq_entry, 64> entries;
    const ssize_t count = sleep ? fi_cq_sread(queue_.object, entries.data(), entries.size(),
                                              nullptr, kTimeout.count())
                                : fi_cq_read(queue_.object, entries.data(), entries.size());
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

  /// Moves bytes until `done`, or until nothing has happened for kTimeout.
  template <typename Done>
  void progress_until(Done done) const {
    const auto step = [&] {
      progress();
      return done();
    };
    if (wait_ == FI_WAIT_NONE) return spin_until(step);
    if (wait_ == FI_WAIT_UNSPEC) return progress(/*sleep=*/true);
    for (const auto deadline = Clock::now() + kTimeout; !step() && Clock::now() < deadline;) {
      fid* queue = &queue_.object->fid;
      if (fi_trywait(fabric_.object, &queue, 1) != FI_SUCCESS || done()) continue;
      pollfd wanted{.fd = descriptor_, .events = POLLIN};
      poll(&wanted, 1, kTimeout.count());
    }
  }

 private:
  fi_wait_obj wait_;
  Info info_;
  Owned<fid_fabric> fabric_;
  Owned<fid_domain> domain_;
  Owned<fid_av> addresses_;
  Owned<fid_cq> queue_;
  Owned<fid_mr> memory_;
  Owned<fid_ep> endpoint_;
  int descriptor_ = -1;
};

template <Provider Via>
class FabricSender final : public Sender {
 public:
  explicit FabricSender(const Side& side)
      : ring_(side.ring),
        rail_(side.rail),
        counter_offset_(ring_.counter_offset(side.counter())),
        fence_(Via == Provider::stile && side.workload.op != Op::fetch_add ? FI_FENCE : 0),
        outstanding_(side.workload.depth),
        port_(side, Via),
        peer_(port_.learn(side.other.receive_string())),
        key_(side.other.receive_value<std::uint64_t>()) {}

  void issue(std::uint64_t first, std::uint64_t end) override {
    for (std::uint64_t n = first; n < end; ++n) {
      const std::span<const std::byte> block = rail_.bytes_of(ring_, n);
      for (std::size_t at = 0; at < block.size(); at += kPieceBytes) {
        until_accepted("fi_write", [&] {
          return fi_write(port_.endpoint(), &block[at], std::min(kPieceBytes, block.size() - at),
                          nullptr, peer_, rail_.offset_of(ring_, n) + at, key_, nullptr);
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

  // libfabric does not say how many a provider has, but all except this one are its.
  unsigned threads() const override {
    if (Via == Provider::tcp) return 1;
    const std::filesystem::directory_iterator tasks("/proc/self/task");
    return static_cast<unsigned>(std::distance(begin(tasks), end(tasks))) - 1;
  }

 private:
  void fetch_add(Outstanding::Reply& reply) {
    const fi_ioc operand{&one_, 1};
    const fi_rma_ioc counter{counter_offset_, 1, key_};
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
      return fi_fetch_atomicmsg(port_.endpoint(), &add, &result, nullptr, 1,
                                FI_COMPLETION | fence_);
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
  Rail rail_;
  std::size_t counter_offset_;
  std::uint64_t fence_;
  std::uint64_t one_ = 1;
  Outstanding outstanding_;
  Port port_;
  fi_addr_t peer_;
  std::uint64_t key_;
};

template <Provider Via>
class FabricReceiver final : public Receiver {
 public:
  explicit FabricReceiver(const Side& side)
      : spin_(side.workload.busy_poll),
        counter_(side.ring.counter(side.counter())),
        port_(side, Via) {
    side.other.send_string(port_.address());
    side.other.send_value(port_.key());
  }

  void await_change(std::uint64_t seen) override {
    const auto changed = [&] { return read_counter(counter_) != seen; };
    if (Via == Provider::tcp) return port_.progress_until(changed);
    if (spin_) return spin_until(changed);
    if (!changed()) std::this_thread::sleep_for(kNap);
  }

 private:
  bool spin_;
  const std::uint64_t& counter_;
  Port port_;
};

}  // namespace

extern "C" const Driver stile_bench_driver =
    driver_of<FabricSender<Provider::tcp>, FabricReceiver<Provider::tcp>>();
extern "C" const Driver stile_bench_provider_driver =
    driver_of<FabricSender<Provider::stile>, FabricReceiver<Provider::stile>>();

}  // namespace stile::bench::pair
