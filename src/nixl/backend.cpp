#include "nixl/backend.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>

#include "values/text.hpp"

namespace stile::nixl {
namespace {

using values::quote;

/// So that one call ends however fast peers send.
constexpr std::size_t kMostMessagesAtOnce = 1 << 13;

/// Beyond an endpoint's two seconds.
constexpr std::chrono::milliseconds kTimeToNoticeSilence{100};

tl::unexpected<Error> closed() {
  return fail(Errc::closed, "the agent has been closed");
}

Status check_length(std::string_view message) {
  if (message.size() <= kMaxMessageBytes) return {};
  return fail(Errc::invalid_argument, fmt::format("a notification has up to {} bytes, not {}",
                                                  kMaxMessageBytes, message.size()));
}

Status wait_until_memory_is_free(const Transfer& transfer) {
  const Status outcome = transfer.wait();
  return !outcome && outcome.error().code() == Errc::device_failed ? outcome : Status();
}

/// One line for all of these that have not succeeded, unless their callers know.
template <typename Postings>
void log_unheard(const Postings& postings) {
  std::size_t count = 0;
  std::string first;
  for (const Posting& each : postings) {
    const std::optional<Status> outcome = each.outcome();
    if ((outcome && *outcome) || each.heard->exchange(true)) continue;
    if (count++ == 0) first = outcome ? outcome->error().message() : "it has not ended";
  }
  if (count == 0) return;
  const std::string line = fmt::format(
      "stile: {} NIXL transfer(s) did not succeed, and nobody checked: {}\n", count, first);
  std::fputs(line.c_str(), stderr);
}

/// Among whom its numbers mean the same bytes. A false match would let a paused peer hold up
/// writes to its neighbour.
std::uint64_t scope_of(const os::SharedFile& file, std::uint64_t host, std::uint64_t process) {
  if (host == 0 || file.device == os::SharedFile::kOfDevices) return process;
  if (file.device != os::SharedFile::kOfSegments) return host;
  struct stat ipc_namespace {};
  return ::stat("/proc/thread-self/ns/ipc", &ipc_namespace) == 0 ? host + ipc_namespace.st_ino
                                                                 : process;
}

}  // namespace

void Posting::cancel() const {
  *heard = true;
  if (receipt) receipt->cancelled = true;
  transfer.cancel();
}

std::optional<Status> Posting::outcome() const {
  if (receipt) return receipt->done ? std::optional(receipt->outcome) : std::nullopt;
  return transfer.done() ? std::optional(transfer.wait({})) : std::nullopt;
}

Result<std::chrono::nanoseconds> deadline_from_environment() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): Stile never changes the environment.
  const char* const text = std::getenv("STILE_NIXL_DEADLINE_S");
  if (text == nullptr || *text == '\0') return std::chrono::seconds(10);
  const std::chrono::seconds deadline(values::parse_digits<std::uint32_t>(text).value_or(0));
  if (deadline >= TransferOptions::kLeastDeadline) return deadline;
  return fail(
      Errc::invalid_argument,
      fmt::format("STILE_NIXL_DEADLINE_S must be a whole number, 2 or more, not {}", quote(text)));
}

Result<std::shared_ptr<Backend>> Backend::start(Node& node, std::string name) try {
  if (name.empty() || name.size() > kMaxNameBytes) {
    return fail(Errc::invalid_argument, fmt::format("an agent's name has 1 to {} bytes, not {}",
                                                    kMaxNameBytes, name.size()));
  }
  const Result<std::chrono::nanoseconds> deadline = deadline_from_environment();
  if (!deadline) return tl::unexpected(deadline.error());
  return std::make_shared<Backend>(node, std::move(name), *deadline);
} catch (const std::system_error& error) {
  return fail(Errc::system, fmt::format("cannot start a thread: {}", error.what()));
} catch (const tl::bad_expected_access<Error>& refusal) {
  return tl::unexpected(refusal.error());
}

Backend::Backend(Node& node, std::string name, std::chrono::nanoseconds deadline)
    : node_(node),
      deadline_(deadline),
      self_(std::make_shared<Peer>(std::move(name), node.address(), this_host() ^ this_process())),
      tickets_(Tickets::serve(node).value()),
      transfers_(node, doorbell_.get()),
      sequencer_(transfers_, *doorbell_, self_->address_space, deadline),
      messenger_(node, self_->name, transfers_, *doorbell_, deadline),
      dead_peers_(std::make_shared<DeadPeers>(self_->name, transfers_)),
      notifications_(node.notifications().set_aside(kMessageMagic)) {
  transfers_.make_failures_final();
  node::Commitments::of(node)->add_chore(dead_peers_);
}

Result<Metadata> Backend::metadata() const {
  const std::lock_guard lock(mutex_);
  if (closed_) return closed();
  return Metadata{self_->name, node_.address(), host_, 0, {}, this_process()};
}

Result<Registration> Backend::register_memory(std::uint64_t address, std::uint64_t size_bytes) {
  const std::lock_guard lock(mutex_);
  if (closed_ || !tickets_) return closed();
  if (size_bytes == 0) return Registration{address};  // Engines list buffers that they do not use.
  Result<Region> region =
      tickets_->register_region(node_, memory_at(address, size_bytes), {.first_offset = address});
  if (!region) return tl::unexpected(region.error());
  const RegionKey key = region->handle().key;
  if (const auto device = device_of(memory_at(address, size_bytes)).value_or(std::nullopt))
    watches_.emplace(key, DeviceWatch(*device));
  regions_.emplace(key, std::move(*region));
  return Registration{address, size_bytes, key};
}

std::vector<FileWindow> Backend::windows_in(ByteRange memory) const {
  std::vector<FileWindow> windows;
  const std::lock_guard lock(mutex_);
  if (!memory_map_) return windows;
  for (const auto& each : memory_map_->shared_files(memory_at(memory.offset, memory.size_bytes))) {
    const std::array file{scope_of(each, host_, self_->address_space), each.device, each.inode};
    windows.push_back({each.start, each.end, XXH3_64bits(&file, sizeof file) | 1U, each.offset});
  }
  return windows;
}

Status Backend::deregister_memory(RegionKey key) {
  std::unique_lock lock(mutex_);
  std::vector<Transfer> users;
  for (const Running& each : running_) {
    if (each.transfer.done()) continue;
    if (std::ranges::binary_search(each.plan->local_keys, key)) users.push_back(each.transfer);
  }
  auto entry = regions_.extract(key);
  lock.unlock();
  for (const auto& each : users) each.cancel();
  Status status = entry ? entry.mapped().revoke() : Status();
  for (const auto& each : users) {
    if (const Status freed = wait_until_memory_is_free(each); !freed) status = freed;
  }
  lock.lock();
  if (const auto watch = watches_.find(key); status && watch != watches_.end()) {
    if (watch->second.may_still_be_copying()) return fail(Errc::device_failed);
    watches_.erase(watch);
  }
  return status;
}

Result<std::shared_ptr<const Peer>> Backend::add_peer(const Metadata& metadata) {
  const std::string name = quote(metadata.name);
  if (metadata.name == self_->name) {
    return fail(Errc::access_denied, fmt::format("{} is this agent's own name", name));
  }
  const auto is_loopback = [](const LaneAddress& lane) { return lane.socket.is_loopback(); };
  if (host_ != 0 && metadata.host != 0 && metadata.host != host_ &&
      std::ranges::all_of(metadata.address.lanes, is_loopback)) {
    return fail(Errc::peer_failed,
                fmt::format("agent {} is on another host, and listens only on loopback; give it "
                            "lanes with STILE_HOST or STILE_CONFIG",
                            name));
  }
  const auto fresh =
      std::make_shared<Peer>(metadata.name, metadata.address, metadata.address_space());
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Peer>& peer = peers_.try_emplace(metadata.name, fresh).first->second;
  if (peer == fresh) transfers_.redirect(peer->address);  // It may have been known by another.
  if (peer->address.incarnation == metadata.address.incarnation) return peer;
  return fail(Errc::access_denied,
              fmt::format("agent {} is known as another process: either this metadata is stale, or "
                          "the agent has restarted and must be removed first",
                          name));
}

Result<std::shared_ptr<const Peer>> Backend::find_peer(std::string_view name) const {
  if (name == self_->name) return self_;
  const std::lock_guard lock(mutex_);
  if (const auto found = peers_.find(name); found != peers_.end()) return found->second;
  return fail(Errc::not_found, fmt::format("agent {} has not been added", quote(name)));
}

bool Backend::remove_peer(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto found = peers_.find(name);
  if (found == peers_.end()) return false;
  found->second->removed = true;
  dead_peers_->forget(*found->second);
  peers_.erase(found);
  return true;
}

Result<Posting> Backend::post(const std::shared_ptr<const Plan>& plan,
                              std::optional<std::string_view> message) {
  std::optional<std::string> notification;
  MessageWriter writer(self_->name);
  std::shared_ptr<Messenger::Receipt> receipt;
  if (message && message->size() <= writer.room_bytes()) {
    writer.add(*message);
    notification = writer.bytes();
  } else if (message) {
    if (const Status fits = check_length(*message); !fits) return tl::unexpected(fits.error());
    receipt = std::make_shared<Messenger::Receipt>();
    receipt->doorbell = doorbell_.get();
  }
  Result<Posting> posting = start_transfer(plan, notification, receipt);
  try {
    if (posting && receipt) messenger_.send_after(posting->transfer, plan->peer, *message, receipt);
  } catch (const std::bad_alloc&) {
    posting->cancel();  // The caller will take it that nothing is running.
    std::ignore = posting->transfer.wait();
    throw;
  }
  return posting;
}

Result<Posting> Backend::start_transfer(const std::shared_ptr<const Plan>& plan,
                                        const std::optional<std::string>& notification,
                                        const std::shared_ptr<Messenger::Receipt>& receipt) {
  const auto heard = std::make_shared<std::atomic<bool>>();
  const Peer& peer = *plan->peer;

  const std::lock_guard lock(mutex_);
  if (closed_) return closed();
  if (peer.removed) {
    return fail(Errc::not_found,
                fmt::format("agent {} has been removed since this was prepared", quote(peer.name)));
  }
  const auto is_registered = [this](RegionKey key) { return regions_.contains(key); };
  if (!std::ranges::all_of(plan->local_keys, is_registered)) {
    return fail(Errc::not_found, "local memory has been deregistered since this was prepared");
  }
  if (plan->operation == Operation::read) {
    if (const Status lives = dead_peers_->check(peer); !lives) return tl::unexpected(lives.error());
  }
  if (running_.size() >= prune_at_) {
    const auto over = std::partition(running_.begin(), running_.end(), [](const Running& each) {
      if (*each.heard) return !each.transfer.done();
      return !each.outcome() || each.heard.use_count() > 1;  // Its request may yet be checked.
    });
    log_unheard(std::span(over, running_.end()));
    running_.erase(over, running_.end());
    running_.reserve(2 * running_.size() + 1);  // So nothing throws once it has started.
    prune_at_ = 2 * running_.size() + 1;
  }
  const auto transfer = sequencer_.add(plan, notification);
  if (!transfer) return tl::unexpected(transfer.error());
  const Posting posting{*transfer, receipt, heard};
  running_.push_back({posting, plan});
  return posting;
}

std::vector<Backend::Running> Backend::running() const {
  const std::lock_guard lock(mutex_);
  return running_;
}

Status Backend::send(std::string_view peer, std::string_view message) {
  if (Status fits = check_length(message); !fits) return fits;
  return find_peer(peer).and_then(
      [&](const std::shared_ptr<const Peer>& found) { return messenger_.send(found, message); });
}

void Backend::receive(Messages& messages) {
  const std::lock_guard lock(receiving_);
  const std::size_t most = messages.size() + kMostMessagesAtOnce;
  for (std::size_t left = notifications_.size(); left > 0 && messages.size() < most; --left) {
    const std::optional<Notification> each = notifications_.poll();
    if (!each) return;
    const auto* const text = reinterpret_cast<const char*>(each->data.data());
    reader_.read(each->sender.incarnation, {text, each->data.size()}, messages);
  }
}

void Backend::flush(const IsInterrupted& is_interrupted) {
  wait_for_transfers(/*is_last=*/true, is_interrupted);
  messenger_.flush(is_interrupted);
  log_unheard(running());
}

void Backend::wait(const IsInterrupted& is_interrupted) {
  wait_for_transfers(/*is_last=*/false, is_interrupted);
  messenger_.wait(TransferOptions::kLeastDeadline, is_interrupted);
}

void Backend::wait_for_transfers(bool is_last, const IsInterrupted& is_interrupted) const {
  const std::vector<Running> all = running();
  std::uint64_t landed_bytes = 0;
  const auto has_moved = [&] {
    std::uint64_t total = 0;
    for (const Running& each : all) total += each.transfer.landed_bytes();
    // On a slow link a batch takes long. If it stands still, its endpoint fails, and it is
    // retrying, which its deadline ends.
    const auto is_moving = [&](const Running& each) {
      const TransferState state = each.transfer.state();
      return state == TransferState::moving || (is_last && state == TransferState::retrying);
    };
    return std::exchange(landed_bytes, total) != total || std::ranges::any_of(all, is_moving);
  };
  for (auto each = all.begin(); each != all.end();) {
    const auto until =
        std::chrono::steady_clock::now() + TransferOptions::kLeastDeadline + kTimeToNoticeSilence;
    while (!each->transfer.done() && std::chrono::steady_clock::now() < until) {
      if (is_interrupted && is_interrupted()) return;
      std::ignore = each->transfer.wait(kInterruptInterval);
    }
    if (each->transfer.done()) {
      ++each;
    } else if (!has_moved()) {
      break;
    }
  }
}

bool Backend::awaits_a_peer() {
  const auto is_retrying = [](const Running& each) {
    return each.transfer.state() == TransferState::retrying;
  };
  return std::ranges::any_of(running(), is_retrying) || messenger_.awaits_a_peer();
}

void Backend::log_unfinished() {
  std::vector<Running> all = running();
  std::erase_if(all, [](const Running& each) { return each.heard->load(); });
  const auto count = std::erase_if(all, [](const Running& each) { return !each.outcome(); });
  log_unheard(all);
  if (count > 0) {
    const std::string line =
        fmt::format("stile: {} NIXL transfer(s) may be lost if this process ends now\n", count);
    std::fputs(line.c_str(), stderr);
  }
  messenger_.log_waiting();
}

Status Backend::close(const IsInterrupted& is_interrupted) {
  Status status;
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    sequencer_.close();
    dead_peers_->close();
    for (const Running& each : running_) each.transfer.cancel();
    for (auto& [key, region] : regions_) {
      if (const Status revoked = region.revoke(); !revoked) status = revoked;
    }
    regions_.clear();
    tickets_.reset();
    memory_map_.reset();
  }
  messenger_.flush(is_interrupted);
  // Closing would end a write that can still land, on whatever its receiver puts there next.
  for (const Running& each : running_) {  // Nothing changes the list any more.
    if (each.plan->operation == Operation::write) std::ignore = each.transfer.wait();
  }
  transfers_.close();
  messenger_.close();
  const std::lock_guard lock(mutex_);
  log_unheard(running_);
  for (const Running& each : running_) {
    if (status) status = wait_until_memory_is_free(each.transfer);
  }
  for (const auto& [key, watch] : watches_) {
    if (status && watch.may_still_be_copying()) status = fail(Errc::device_failed);
  }
  return status;
}

}  // namespace stile::nixl
