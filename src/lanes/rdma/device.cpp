#include "lanes/rdma/device.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "lanes/rdma/forks.hpp"
#include "lanes/socket.hpp"
#include "os/thread.hpp"
#include "values/errno_text.hpp"
#include "values/text.hpp"
#include "values/time.hpp"

namespace stile::lanes::rdma {
namespace {

constexpr std::chrono::milliseconds kBetweenLooks{500};

std::optional<ino_t> inode_of(const std::string& path) {
  struct stat entry {};
  if (::stat(path.c_str(), &entry) != 0) return std::nullopt;
  return entry.st_ino;
}

Result<DeviceName> parse_port(std::string_view text) {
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

/// Those that are in use, on all its ports. The call fails unless there is room for them all.
std::vector<ibv_gid_entry> gids_of(ibv_context* context) {
  for (const std::size_t room : {32, 1024}) {
    std::vector<ibv_gid_entry> gids(room);
    const ssize_t count = verbs().query_gid_table(context, gids.data(), room, 0, sizeof gids[0]);
    if (count >= 0) return {gids.begin(), gids.begin() + count};
  }
  return {};
}

}  // namespace

Result<DeviceName> DeviceName::parse(std::string_view text) {
  ServiceClass service;
  bool is_direct = false;
  for (std::size_t comma = 0; (comma = text.rfind(',')) != std::string_view::npos;) {
    const std::string_view option = text.substr(comma + 1);
    text = text.substr(0, comma);
    const auto value = values::parse_digits<std::uint8_t>(option.substr(option.find('=') + 1));
    if (option == "direct") {
      is_direct = true;
    } else if (value && option.starts_with("tc=")) {
      service.traffic_class = *value;
    } else if (value && option.starts_with("sl=") && *value < 16) {
      service.level = *value;
    } else {
      return fail(Errc::invalid_argument,
                  fmt::format("rdma's options are direct, tc=0 to 255 and sl=0 to 15, and not {}",
                              values::quote(option)));
    }
  }
  auto name = parse_port(text);
  if (!name) return name;
  name->service = service;
  name->is_direct = is_direct;
  return name;
}

Entry::Entry(std::string path) : path_(std::move(path)), inode_(inode_of(path_)) {}

bool Entry::has_gone() const {
  const std::optional<ino_t> now = inode_of(path_);
  return inode_ && (now ? now != inode_ : errno == ENOENT);
}

Result<std::shared_ptr<Device>> Device::open(const DeviceName& name, const SocketAddress& local,
                                             std::function<void()> on_loss) {
  int count = 0;
  const Owned<ibv_device*> list(verbs().get_device_list(&count));
  if (!list || count == 0)
    return fail(Errc::not_found, "this machine has no RDMA device; see `ibv_devices`");
  std::vector<std::string> others;
  for (ibv_device* const each : std::span(list.get(), count)) {
    others.emplace_back(each->name);
    if (!name.device.empty() && name.device != each->name) continue;
    Owned<ibv_context> context = open_device(*each);
    if (!context) {
      others.back() += fmt::format(" (which cannot be opened: {})", values::errno_text(errno));
      continue;
    }
    auto device = std::make_shared<Device>(std::move(context));
    if (device->find(name, local))
      return device->start(std::move(on_loss)).map([&] { return device; });
  }
  const std::string address = local.to_string();
  return fail(
      Errc::not_found,
      fmt::format("no RDMA device {}has a RoCE v2 GID for {}; there are {}",
                  name.device.empty() ? "" : values::quote(name.device) + " is on InfiniBand or ",
                  address.substr(0, address.rfind(':')), fmt::join(others, ", ")));
}

std::optional<Attachment> Device::find(const DeviceName& name, const SocketAddress& local) const {
  for (const ibv_gid_entry& gid : gids_of(context())) {
    // InfiniBand's GIDs say nothing of IP addresses, so it has to be named.
    const bool infiniband = gid.gid_type == IBV_GID_TYPE_IB;
    const bool fits = infiniband ? !name.device.empty()
                                 : gid.gid_type == IBV_GID_TYPE_ROCE_V2 &&
                                       std::ranges::equal(gid.gid.raw, local.ip);
    if (!fits || (name.port != 0 && name.port != gid.port_num)) continue;
    Attachment at{
        .port = static_cast<std::uint8_t>(gid.port_num), .gid = gid, .service = name.service};
    if (verbs().query_port(context(), at.port,
                           reinterpret_cast<_compat_ibv_port_attr*>(&at.state)) == 0 &&
        infiniband == (at.state.link_layer != IBV_LINK_LAYER_ETHERNET))
      return at;
  }
  return std::nullopt;
}

Status Device::check_active(const Attachment& at) const {
  if (at.state.state == IBV_PORT_ACTIVE) return {};
  const bool has_a_cable = at.state.state == IBV_PORT_INIT || at.state.state == IBV_PORT_ARMED;
  return fail(Errc::try_again, fmt::format("the RDMA port {}:{} is down{}", name(), at.port,
                                           has_a_cable ? ": no subnet manager has set it up" : ""));
}

Result<std::unique_ptr<LockedPages>> Device::lock_pages(std::size_t bytes) {
  for (auto& spare : spares_) {
    if (spare && spare->pages.bytes().size() == bytes) return std::move(spare);
  }
  auto locked = std::make_unique<LockedPages>(bytes);
  const MutableBytes all = locked->pages.bytes();
  if (all.empty()) return fail(Errc::system, "out of memory");
  ::madvise(all.data(), all.size(), MADV_DONTFORK);  // A fork() would have to copy them.
  locked->memory.reset(verbs().reg_mr(domain(), all.data(), all.size(), IBV_ACCESS_LOCAL_WRITE));
  if (locked->memory) return locked;
  return fail(
      Errc::system,
      fmt::format("cannot lock another {} KiB for a connection on {}: {}; raise `ulimit -l`",
                  bytes >> 10U, name(), values::errno_text(errno)));
}

void Device::give_back(std::unique_ptr<LockedPages> pages) noexcept {
  auto* const place = std::find(spares_.begin(), spares_.end(), nullptr);
  if (place != spares_.end()) *place = std::move(pages);
}

Status Device::start(std::function<void()> on_loss) {
  const std::string attempt = fmt::format("use {}", name());
  domain_.reset(verbs().alloc_pd(context()));
  if (domain_) channel_ = make_channel(*context());
  if (channel_) stop_signal_ = os::File(::eventfd(0, EFD_CLOEXEC));
  if (!stop_signal_) return system_failure(attempt);
  for (const int fd : {channel_->fd, context_->async_fd}) ::fcntl(fd, F_SETFL, O_NONBLOCK);
  try {
    thread_ = os::start_thread([this, on_loss = std::move(on_loss)] {
      if (pass_on_events()) return;
      lost_ = true;
      on_loss();
    });
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot {}: {}", attempt, error.what()));
  }
  return {};
}

std::uint8_t Device::most_reads() const {
  ibv_device_attr limits{};
  if (verbs().query_device(context(), &limits) != 0) return 1;
  return static_cast<std::uint8_t>(
      std::clamp(std::min(limits.max_qp_rd_atom, limits.max_qp_init_rd_atom), 1, 128));
}

Owned<ibv_cq> Device::make_queue(int depth, CompletionListener& listener) {
  Owned<ibv_cq> queue(verbs().create_cq(context(), depth, &listener, channel_.get(), 0));
  // This publishes both to the thread, which gets them by way of the kernel.
  const std::lock_guard lock(listeners_mutex_);
  return queue;
}

void Device::silence(ibv_cq& queue) {
  const std::lock_guard lock(listeners_mutex_);
  queue.cq_context = nullptr;
}

Device::~Device() {
  if (!thread_.joinable()) return;
  ::eventfd_write(stop_signal_.get(), 1);
  thread_.join();
}

// A driver that cannot take its device away from us, as Soft-RoCE cannot, tells us nothing. It only
// removes the entry, and waits.
bool Device::pass_on_events() {
  std::array<pollfd, 3> waits = {{{.fd = stop_signal_.get(), .events = POLLIN},
                                  {.fd = channel_->fd, .events = POLLIN},
                                  {.fd = context_->async_fd, .events = POLLIN}}};
  Instant look_at{};
  while (waits[0].revents == 0) {
    ::poll(waits.data(), waits.size(),
           entry_.is_known() ? static_cast<int>(kBetweenLooks.count()) : -1);
    if (!pass_on_completions() || (waits[2].revents != 0 && !take_async_events())) return false;
    const Instant now = std::chrono::steady_clock::now();
    if (now < look_at) continue;
    look_at = now + kBetweenLooks;
    if (entry_.has_gone()) return false;
  }
  return true;
}

bool Device::pass_on_completions() {
  for (;;) {
    const std::lock_guard lock(listeners_mutex_);
    ibv_cq* queue = nullptr;
    void* listener = nullptr;
    if (verbs().get_cq_event(channel_.get(), &queue, &listener) != 0) return errno == EAGAIN;
    if (listener != nullptr) static_cast<CompletionListener*>(listener)->handle_completion();
    verbs().ack_cq_events(queue, 1);
  }
}

// They would pile up in the kernel. Any other that matters also fails a work request, or silences a
// lane.
bool Device::take_async_events() const {
  for (ibv_async_event event; verbs().get_async_event(context(), &event) == 0;) {
    const bool fatal = event.event_type == IBV_EVENT_DEVICE_FATAL;
    verbs().ack_async_event(&event);
    if (fatal) return false;
  }
  return errno == EAGAIN;
}

}  // namespace stile::lanes::rdma
