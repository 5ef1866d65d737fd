#include "libfabric/support/port.hpp"

#include <cstdlib>
#include <cstring>

namespace stile::test {
namespace {

// libfabric reads these once, at its first call.
[[maybe_unused]] const bool kEnvironmentIsSet =
    setenv("FI_PROVIDER_PATH", PROVIDER_PATH, 1) == 0 && setenv("FI_PROVIDER", "stile", 1) == 0;

template <typename T, typename Open>
Owned<T> opened(Open open) {
  T* object = nullptr;
  ok(open(&object));
  return Owned<T>(object);
}

}  // namespace

void ok(ssize_t status, const char* file, int line) {
  if (status < 0) give_up(fi_strerror(static_cast<int>(-status)), file, line);
}

Owned<fi_info> usual_hints() {
  Owned<fi_info> hints(fi_allocinfo());
  hints->caps = FI_RMA | FI_ATOMIC | FI_FENCE;
  hints->ep_attr->type = FI_EP_RDM;
  hints->domain_attr->mr_mode = FI_MR_PROV_KEY;
  hints->fabric_attr->prov_name = strdup("stile");
  return hints;
}

Owned<fi_info> get_info(const fi_info* hints, std::uint32_t version) {
  fi_info* info = nullptr;
  const int status = fi_getinfo(version, nullptr, nullptr, 0, hints, &info);
  if (status != -FI_ENODATA) ok(status);
  return Owned<fi_info>(info);
}

Port::Port(const Options& options) {
  const Owned<fi_info> hints = usual_hints();
  hints->domain_attr->mr_mode = options.mr_mode;
  hints->tx_attr->op_flags = options.op_flags;
  info = get_info(hints.get());
  if (!info) ok(-FI_ENODATA);
  fabric = opened<fid_fabric>([&](auto out) { return fi_fabric(info->fabric_attr, out, nullptr); });
  domain = opened<fid_domain>(
      [&](auto out) { return fi_domain(fabric.get(), info.get(), out, nullptr); });
  fi_av_attr table{.type = FI_AV_TABLE};
  addresses =
      opened<fid_av>([&](auto out) { return fi_av_open(domain.get(), &table, out, nullptr); });
  queue = open_queue(
      {.size = options.queue_size, .format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_UNSPEC});
  reads = open_counter();
  writes = open_counter();
  endpoint = open_endpoint();
  ok(fi_ep_bind(ep(), &addresses->fid, 0));
  if (options.queue_flags != 0) ok(fi_ep_bind(ep(), &queue->fid, options.queue_flags));
  ok(fi_ep_bind(ep(), &reads->fid, FI_READ));
  ok(fi_ep_bind(ep(), &writes->fid, FI_WRITE));
  ok(fi_enable(ep()));
}

Name Port::name() const {
  Name name{};
  std::size_t bytes = name.size();
  ok(fi_getname(&endpoint->fid, name.data(), &bytes));
  return name;
}

fi_addr_t Port::insert(const Name& name) const {
  fi_addr_t index = 0;
  if (fi_av_insert(addresses.get(), name.data(), 1, &index, 0, nullptr) != 1) ok(-FI_EINVAL);
  return index;
}

Owned<fid_mr> Port::expose(std::span<std::byte> memory, std::uint64_t access) const {
  return opened<fid_mr>([&](auto out) {
    return fi_mr_reg(domain.get(), memory.data(), memory.size(), access, 0, 0, 0, out, nullptr);
  });
}

Owned<fid_cq> Port::open_queue(fi_cq_attr attr) const {
  return opened<fid_cq>([&](auto out) { return fi_cq_open(domain.get(), &attr, out, nullptr); });
}

Owned<fid_cntr> Port::open_counter() const {
  fi_cntr_attr attr{.wait_obj = FI_WAIT_UNSPEC};
  return opened<fid_cntr>(
      [&](auto out) { return fi_cntr_open(domain.get(), &attr, out, nullptr); });
}

Owned<fid_ep> Port::open_endpoint() const {
  return opened<fid_ep>(
      [&](auto out) { return fi_endpoint(domain.get(), info.get(), out, nullptr); });
}

Entry Port::next() const {
  fi_cq_msg_entry entry{};
  const ssize_t count = fi_cq_sread(queue.get(), &entry, 1, nullptr, kPatienceMs);
  if (count != -FI_EAVAIL) {
    ok(count);
    return {entry.op_context, entry.flags};
  }
  fi_cq_err_entry failure{};
  ok(fi_cq_readerr(queue.get(), &failure, 0));
  return {failure.op_context, failure.flags, failure.err,
          fi_cq_strerror(queue.get(), failure.prov_errno, failure.err_data, nullptr, 0)};
}

int Port::outcome(ssize_t posted) const {
  ok(posted);
  return next().error;
}

bool Port::queue_is_empty() const {
  fi_cq_msg_entry entry{};
  return fi_cq_read(queue.get(), &entry, 1) == -FI_EAGAIN;
}

}  // namespace stile::test
