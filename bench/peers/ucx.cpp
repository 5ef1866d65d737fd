// The workloads over UCX's UCP, with one TCP rail for each worker. That is its fastest setting
// here, and the one in which ucp_worker_fence() orders correctly without a round trip. A setting
// that is already in the environment wins over those below.
#include <fmt/core.h>
#include <poll.h>
#include <ucp/api/ucp.h>

#include <cstdlib>
#include <stdexcept>

#include "bench/pair/driver.hpp"
#include "bench/peers/outstanding.hpp"
#include "stile/doorbell.hpp"

namespace stile::bench::pair {
namespace {

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

void check(ucs_status_t status, const char* call) {
  if (status != UCS_OK) {
    throw std::runtime_error(fmt::format("{}: {}", call, ucs_status_string(status)));
  }
}

// NOLINTBEGIN(concurrency-mt-unsafe): there is one thread so far.
void tune() {
  setenv("UCX_TLS", "tcp", 1);  // No shared memory, whatever the environment says.
  setenv("UCX_NET_DEVICES", "lo", 1);
  setenv("UCX_TCP_TX_SEG_SIZE", "128k", 0);
  setenv("UCX_TCP_RX_SEG_SIZE", "128k", 0);
  setenv("UCX_ZCOPY_THRESH", "16k", 0);
}
// NOLINTEND(concurrency-mt-unsafe)

/// What both ends need: a worker, with the ring registered.
class Worker {
 public:
  explicit Worker(const Side& side) : spin_(side.workload.busy_poll) {
    tune();
    open();
    const ucp_mem_map_params_t range{
        .field_mask = UCP_MEM_MAP_PARAM_FIELD_ADDRESS | UCP_MEM_MAP_PARAM_FIELD_LENGTH,
        .address = side.ring.memory().data(),
        .length = side.ring.memory().size()};
    check(ucp_mem_map(context_.get(), &range, &memory_), "ucp_mem_map");
  }
  ~Worker() {
    worker_.reset();
    ucp_mem_unmap(context_.get(), memory_);
  }

  [[nodiscard]] ucp_worker_h handle() const { return worker_.get(); }
  [[nodiscard]] ucp_mem_h memory() const { return memory_; }

  [[nodiscard]] std::string address() const {
    ucp_address_t* address = nullptr;
    std::size_t bytes = 0;
    check(ucp_worker_get_address(handle(), &address, &bytes), "ucp_worker_get_address");
    std::string copy(reinterpret_cast<const char*>(address), bytes);
    ucp_worker_release_address(handle(), address);
    return copy;
  }

  [[nodiscard]] std::string key() const {
    void* key = nullptr;
    std::size_t bytes = 0;
    check(ucp_rkey_pack(context_.get(), memory_, &key, &bytes), "ucp_rkey_pack");
    std::string copy(static_cast<const char*>(key), bytes);
    ucp_rkey_buffer_release(key);
    return copy;
  }

  /// Moves bytes until `done`, or until nothing has happened for kTimeout.
  template <typename Done>
  void progress_until(Done done) const {
    if (spin_) {
      return spin_until([&] { return ucp_worker_progress(handle()) != 0 && done(); });
    }
    while (!done()) {
      if (ucp_worker_progress(handle()) != 0 || ucp_worker_arm(handle()) == UCS_ERR_BUSY) continue;
      pollfd wanted{.fd = descriptor_, .events = POLLIN};
      if (done() || poll(&wanted, 1, kTimeout.count()) == 0) return;
    }
  }

 private:
  void open() {
    const ucp_params_t wanted{.field_mask = UCP_PARAM_FIELD_FEATURES,
                              .features = UCP_FEATURE_RMA | UCP_FEATURE_AMO64 |
                                          (spin_ ? 0U : unsigned{UCP_FEATURE_WAKEUP})};
    ucp_context_h context = nullptr;
    check(ucp_init(&wanted, nullptr, &context), "ucp_init");
    context_.reset(context);

    const ucp_worker_params_t single{.field_mask = UCP_WORKER_PARAM_FIELD_THREAD_MODE,
                                     .thread_mode = UCS_THREAD_MODE_SINGLE};
    ucp_worker_h worker = nullptr;
    check(ucp_worker_create(context, &single, &worker), "ucp_worker_create");
    worker_.reset(worker);
    if (!spin_) check(ucp_worker_get_efd(worker, &descriptor_), "ucp_worker_get_efd");
  }

  bool spin_;
  Owned<ucp_context> context_{nullptr, ucp_cleanup};
  Owned<ucp_worker> worker_{nullptr, ucp_worker_destroy};
  ucp_mem_h memory_ = nullptr;
  int descriptor_ = -1;
};

class UcxSender final : public Sender {
 public:
  explicit UcxSender(const Side& side)
      : ring_(side.ring),
        rail_(side.rail),
        counter_offset_(ring_.counter_offset(side.counter())),
        outstanding_(side.workload.depth),
        worker_(side) {
    const std::string address = side.other.receive_string();
    const ucp_ep_params_t peer{.field_mask = UCP_EP_PARAM_FIELD_REMOTE_ADDRESS,
                               .address = reinterpret_cast<const ucp_address_t*>(address.data())};
    check(ucp_ep_create(worker_.handle(), &peer, &endpoint_), "ucp_ep_create");
    ucp_rkey_h key = nullptr;
    check(ucp_ep_rkey_unpack(endpoint_, side.other.receive_string().data(), &key),
          "ucp_ep_rkey_unpack");
    key_.reset(key);
    base_ = side.other.receive_value<std::uint64_t>();
  }

  void issue(std::uint64_t first, std::uint64_t end) override {
    for (std::uint64_t n = first; n < end; ++n) {
      const std::span<const std::byte> block = rail_.bytes_of(ring_, n);
      for (std::size_t at = 0; at < block.size(); at += kPieceBytes) {
        put(block.subspan(at, std::min(kPieceBytes, block.size() - at)),
            rail_.offset_of(ring_, n) + at);
      }
      if (!block.empty()) check(ucp_worker_fence(worker_.handle()), "ucp_worker_fence");
      fetch_add(outstanding_.reply_to(n));
    }
  }

  std::size_t collect(std::span<std::uint64_t> fetched, bool wait) override {
    if (wait && !outstanding_.oldest_arrived()) {
      worker_.progress_until([&] { return outstanding_.oldest_arrived(); });
    }
    return outstanding_.take(fetched);
  }

 private:
  void put(std::span<const std::byte> piece, std::size_t offset) {
    const ucp_request_param_t registered{.op_attr_mask = UCP_OP_ATTR_FIELD_MEMH,
                                         .memh = worker_.memory()};
    let_go(
        ucp_put_nbx(endpoint_, piece.data(), piece.size(), base_ + offset, key_.get(), &registered),
        "ucp_put_nbx");
  }

  void fetch_add(Outstanding::Reply& reply) {
    static constexpr std::uint64_t kOne = 1;
    ucp_request_param_t options{};
    options.op_attr_mask = UCP_OP_ATTR_FIELD_CALLBACK | UCP_OP_ATTR_FIELD_USER_DATA |
                           UCP_OP_ATTR_FIELD_DATATYPE | UCP_OP_ATTR_FIELD_REPLY_BUFFER;
    options.datatype = ucp_dt_make_contig(kWordBytes);
    options.reply_buffer = &reply.value;
    options.user_data = &reply;
    // A failure never arrives, and is reported as a hang.
    options.cb.send = [](void* request, ucs_status_t status, void* user_data) {
      static_cast<Outstanding::Reply*>(user_data)->arrived = status == UCS_OK;
      ucp_request_free(request);
    };
    ucs_status_ptr_t request = ucp_atomic_op_nbx(endpoint_, UCP_ATOMIC_OP_ADD, &kOne, 1,
                                                 base_ + counter_offset_, key_.get(), &options);
    if (UCS_PTR_IS_PTR(request)) return;
    check(UCS_PTR_STATUS(request), "ucp_atomic_op_nbx");
    reply.arrived = true;
  }

  // The operation goes on without its request. The add behind it speaks for it.
  static void let_go(ucs_status_ptr_t request, const char* call) {
    if (UCS_PTR_IS_PTR(request)) return ucp_request_free(request);
    check(UCS_PTR_STATUS(request), call);
  }

  const Ring& ring_;
  Rail rail_;
  std::size_t counter_offset_;
  Outstanding outstanding_;
  Worker worker_;
  ucp_ep_h endpoint_ = nullptr;  // Goes with the worker.
  Owned<ucp_rkey> key_{nullptr, ucp_rkey_destroy};
  std::uint64_t base_ = 0;
};

class UcxReceiver final : public Receiver {
 public:
  explicit UcxReceiver(const Side& side)
      : counter_(side.ring.counter(side.counter())), worker_(side) {
    side.other.send_string(worker_.address());
    side.other.send_string(worker_.key());
    side.other.send_value(reinterpret_cast<std::uint64_t>(side.ring.memory().data()));
  }

  void await_change(std::uint64_t seen) override {
    worker_.progress_until([&] { return read_counter(counter_) != seen; });
  }

 private:
  const std::uint64_t& counter_;
  Worker worker_;
};

}  // namespace

extern "C" const Driver stile_bench_driver = driver_of<UcxSender, UcxReceiver>();

}  // namespace stile::bench::pair
