#include "lanes/rdma/device.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "lanes/socket.hpp"
#include "values/text.hpp"
#include "values/thread.hpp"

namespace stile::lanes::rdma {

Result<DeviceName> DeviceName::parse(std::string_view text) {
  if (text == "auto") return DeviceName();
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) return DeviceName{std::string(text)};
  const auto port = values::parse_digits<std::uint8_t>(text.substr(colon + 1));
  if (colon > 0 && port > 0) return DeviceName{std::string(text.substr(0, colon)), *port};
  return fail(
      Errc::invalid_argument,
      fmt::format(R"(rdma must be "auto", or a device as in "mlx5_0" or "mlx5_0:1", and not {})",
                  values::quote(text)));
}

Result<std::shared_ptr<Device>> Device::open(const DeviceName& name, const SocketAddress& local) {
  int count = 0;
  const Owned<ibv_device*> list(verbs().get_device_list(&count));
  if (!list || count == 0)
    return fail(Errc::not_found, "this machine has no RDMA device; see `ibv_devices`");
  std::vector<std::string> others;
  for (ibv_device* const each : std::span(list.get(), count)) {
    others.emplace_back(each->name);
    if (!name.device.empty() && name.device != each->name) continue;
    Owned<ibv_context> context(verbs().open_device(each));
    if (!context) {
      others.back() += " (which cannot be opened)";
      continue;
    }
    auto device = std::make_shared<Device>(std::move(context));
    if (device->find(name, local)) return device->start().map([&] { return device; });
  }
  const std::string address = local.to_string();
  return fail(
      Errc::not_found,
      fmt::format("no RDMA device {}has a RoCE v2 GID for {}; there are {}",
                  name.device.empty() ? "" : values::quote(name.device) + " is on InfiniBand or ",
                  address.substr(0, address.rfind(':')), fmt::join(others, ", ")));
}

std::optional<Attachment> Device::find(const DeviceName& name, const SocketAddress& local) const {
  ibv_device_attr device{};
  if (verbs().query_device(context(), &device) != 0) return std::nullopt;
  for (unsigned port = 1; port <= device.phys_port_cnt; ++port) {
    Attachment at{.port = static_cast<std::uint8_t>(port)};
    if ((name.port != 0 && name.port != port) ||
        verbs().query_port(context(), at.port,
                           reinterpret_cast<_compat_ibv_port_attr*>(&at.state)) != 0) {
      continue;
    }
    // Its GIDs say nothing of IP addresses, so it has to be named.
    const bool infiniband = at.state.link_layer != IBV_LINK_LAYER_ETHERNET;
    if (infiniband && name.device.empty()) continue;
    for (int index = 0; index < at.state.gid_tbl_len; ++index) {
      if (verbs().query_gid_ex(context(), port, index, &at.gid, 0, sizeof at.gid) != 0) continue;
      if (infiniband ||
          (at.gid.gid_type == IBV_GID_TYPE_ROCE_V2 && std::ranges::equal(at.gid.gid.raw, local.ip)))
        return at;
    }
  }
  return std::nullopt;
}

Status Device::start() {
  const std::string attempt = fmt::format("use {}", name());
  domain_.reset(verbs().alloc_pd(context()));
  if (domain_) channel_.reset(verbs().create_comp_channel(context()));
  if (channel_) stop_signal_ = values::File(::eventfd(0, EFD_CLOEXEC));
  if (!stop_signal_) return system_failure(attempt);
  for (const int fd : {channel_->fd, context_->async_fd}) ::fcntl(fd, F_SETFL, O_NONBLOCK);
  try {
    thread_ = values::start_thread([this] { pass_on_events(); });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot {}: {}", attempt, error.what()));
  }
  return {};
}

Owned<ibv_cq> Device::make_queue(int depth, CompletionListener& listener) {
  Owned<ibv_cq> queue(verbs().create_cq(context(), depth, &listener, channel_.get(), 0));
  queues_made_.fetch_add(1, std::memory_order_release);
  return queue;
}

Device::~Device() {
  if (!thread_.joinable()) return;
  ::eventfd_write(stop_signal_.get(), 1);
  thread_.join();
}

void Device::pass_on_events() const {
  std::array<pollfd, 3> waits = {{{.fd = stop_signal_.get(), .events = POLLIN},
                                  {.fd = channel_->fd, .events = POLLIN},
                                  {.fd = context_->async_fd, .events = POLLIN}}};
  while (waits[0].revents == 0) {
    ::poll(waits.data(), waits.size(), -1);
    ibv_cq* queue = nullptr;
    for (void* listener = nullptr; verbs().get_cq_event(channel_.get(), &queue, &listener) == 0;) {
      std::ignore = queues_made_.load(std::memory_order_acquire);
      static_cast<CompletionListener*>(listener)->handle_completion();
      verbs().ack_cq_events(queue, 1);
    }
    // A device that has been removed stays readable. Its lanes fall silent, and are replaced.
    if (errno != EAGAIN) return;
    if (waits[2].revents == 0) continue;
    // They would pile up in the kernel. Whatever matters also fails a work request.
    for (ibv_async_event event; verbs().get_async_event(context(), &event) == 0;)
      verbs().ack_async_event(&event);
    if (errno != EAGAIN) return;
  }
}

}  // namespace stile::lanes::rdma
