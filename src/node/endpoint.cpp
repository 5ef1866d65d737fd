#include "stile/endpoint.hpp"

#include <fmt/format.h>

#include <bit>
#include <cstdio>
#include <new>

#include "node/devices/whereabouts.hpp"
#include "node/directory.hpp"
#include "node/outbound/outbound.hpp"
#include "os/uncancellable.hpp"
#include "values/priority.hpp"

namespace stile {
namespace {

using Kind = node::Command::Kind;
using protocol::Request;
using protocol::wire::Opcode;

// Inline puts are copied under a lock at each end, which is quickest for a few and keeps the lanes
// waiting for each other if there are many. So those of a long batch go as bulk.
bool is_page(const Request& request, std::size_t batch_size) {
  return request.opcode == Opcode::put && batch_size >= node::PageLists::kLeastEntries &&
         request.length >= protocol::wire::kLeastPageBytes &&
         request.length <= protocol::wire::kMaxInlineBytes;
}

Request tagged(Request request, OptionalTag tag) {
  request.tagged = tag.has_value();
  request.tag = tag.value_or(Tag{}).value;
  return request;
}

Request request_for(const Put& put) {
  // Requests are shared with gets. Nothing writes through a put's pointer.
  return {.opcode = Opcode::put,
          .at = put.to,
          .length = put.from.size(),
          .local = const_cast<std::byte*>(put.from.data())};
}

Request request_for(const Get& get) {
  return {
      .opcode = Opcode::get, .at = get.from, .length = get.into.size(), .local = get.into.data()};
}

/// Null if no buffer can be on a device.
const memory::Driver* driver_for(const detail::ProcessLocal<node::Outbound>& outbound) {
  if (!memory::Driver::is_expected.load(std::memory_order_relaxed) || outbound.inherited() ||
      outbound->buffers() == Buffers::on_host) {
    return nullptr;
  }
  return memory::Driver::of_process();
}

// Transfers and outboxes, whose endpoints are soft, must finish what they have accepted. And a
// peer's directory is read to find its successor.
node::Recipient recipient_of(node::Outbound& outbound, RemoteAddress at) {
  if (outbound.submissions().is_soft() || at.key == node::Directory::kKey) return {};
  const node::Leaving& leaving = outbound.context().leaving;
  const Address& peer = outbound.peer();
  if (at.owner != 0) return {&leaving, at.owner, &peer};
  // Its address may name no process, or a replaced one. Only a drain is worth the endpoint's lock
  // to find that out.
  // Behind a reset, an address that names none may lead to a successor.
  const bool asks =
      leaving.any() && (leaving.has(peer.incarnation) || !outbound.submissions().is_resetting());
  const std::uint64_t met = asks ? raw(outbound.last_met()) : 0;
  return {&leaving, met != 0 ? met : peer.incarnation, &peer};
}

Status submit(const detail::ProcessLocal<node::Outbound>& outbound, Kind kind,
              const Request& request, OptionalTag tag) {
  if (outbound.inherited()) return Birth::refusal();
  const auto to = kind == Kind::request ? recipient_of(*outbound, request.at) : node::Recipient();
  return outbound->submit(kind, tag.has_value(), 1,
                          [&](std::size_t) { return tagged(request, tag); }, {.recipient = &to});
}

/// For the entries of one batch, of which the first goes to `first`.
template <typename Make>
Status submit_entries(node::Outbound& outbound, RemoteAddress first, bool is_tagged,
                      std::size_t count, const Make& make,
                      node::RequestCopies::Copy* copy = nullptr) {
  const node::Recipient to = recipient_of(outbound, first);
  if (!node::PageLists::would_have_any(count, make))
    return outbound.submit(Kind::request, is_tagged, count, make, {copy, nullptr, &to});
  if (Status room = outbound.submissions().check_room(count, to); !room) return room;
  node::PageLists lists(count, make);
  const std::span<const Request> requests = lists.requests();
  return outbound.submit(Kind::request, is_tagged, requests.size(),
                         [&](std::size_t at) { return requests[at]; }, {copy, &lists, &to});
}

template <typename Transfer>
Status submit_batch(const detail::ProcessLocal<node::Outbound>& outbound,
                    std::span<const Transfer> batch, OptionalTag tag) {
  if (outbound.inherited()) return Birth::refusal();
  if (batch.empty()) return tag ? submit(outbound, Kind::flush, {}, tag) : Status();
  const RemoteAddress first = request_for(batch.front()).at;
  node::Whereabouts devices;
  if (Status found = devices.find(driver_for(outbound), batch); !found) return found;
  return submit_entries(*outbound, first, tag.has_value(), batch.size(), [&](std::size_t at) {
    Request request = request_for(batch[at]);
    request.device = devices[at];
    request.batch_continues = at + 1 < batch.size();
    request.page = is_page(request, batch.size());
    return request.batch_continues ? request : tagged(request, tag);
  });
}

template <typename Transfer>
Status submit_one(const detail::ProcessLocal<node::Outbound>& outbound, const Transfer& transfer,
                  OptionalTag tag) {
  if (driver_for(outbound) != nullptr) return submit_batch(outbound, std::span(&transfer, 1), tag);
  return submit(outbound, Kind::request, request_for(transfer), tag);
}

Status submit_strided(const detail::ProcessLocal<node::Outbound>& outbound, Opcode opcode,
                      std::span<const StridedCopy> batch, OptionalTag tag) {
  if (outbound.inherited() || batch.empty()) return submit_batch<Put>(outbound, {}, tag);
  const RemoteAddress first = batch.front().remote;
  for (const StridedCopy& copy : batch) {
    for (const Stride stride : {copy.local_stride, copy.remote_stride}) {
      if (!stride || stride.suits(copy.size_bytes)) continue;
      return fail(
          Errc::invalid_argument,
          fmt::format("entry {} has a stride, so it needs 1 to {} bytes, in equal slices of {} "
                      "bytes or more that do not overlap",
                      &copy - batch.data(), Stride::kMostBytes, Stride::kLeastSliceBytes));
    }
  }
  node::Whereabouts devices;
  if (Status found = devices.find(driver_for(outbound), batch); !found) return found;
  return submit_entries(*outbound, first, tag.has_value(), batch.size(), [&](std::size_t at) {
    const StridedCopy& copy = batch[at];
    Request request{
        .opcode = opcode, .at = copy.remote, .length = copy.size_bytes, .local = copy.local};
    request.device = devices[at];
    request.batch_continues = at + 1 < batch.size();
    request.page = is_page(request, batch.size());
    if (copy.local_stride || copy.remote_stride) {
      request.set_strides(copy.local_stride, copy.remote_stride);
    }
    return request.batch_continues ? request : tagged(request, tag);
  });
}
static_assert(Stride::kMostBytes <= protocol::Tuning().piece_bytes, "such a request is never cut");

/// The batch may be empty.
template <typename Transfer>
Status submit_call(const detail::ProcessLocal<node::Outbound>& outbound,
                   std::span<const Transfer> batch, Opcode opcode, const Call& call,
                   OptionalTag tag) {
  if (outbound.inherited()) return Birth::refusal();
  const RemoteAddress first = batch.empty() ? RemoteAddress() : request_for(batch.front()).at;
  const bool notifies = call.service == Service::notifications;
  if (const std::size_t most = notifies ? kMaxNotificationBytes : kMaxCallBytes;
      call.request.size() > most) {
    return fail(Errc::invalid_argument,
                fmt::format("a {} may have {} bytes, and this has {}",
                            notifies ? "notification" : "call", most, call.request.size()));
  }
  node::Whereabouts devices;
  if (Status found = devices.find(driver_for(outbound), batch); !found) return found;
  node::RequestCopies::Copy copy = node::RequestCopies::copy(call.request);
  const Request last = tagged({.opcode = opcode,
                               .release = call.in_order || !batch.empty(),
                               .at = {.key = static_cast<RegionKey>(call.service)},
                               .length = call.request.size(),
                               .local = copy.front().bytes.data(),
                               .operand = std::bit_cast<std::uint64_t>(call.result)},
                              tag);
  const auto make = [&](std::size_t at) {
    if (at == batch.size()) return last;
    Request request = request_for(batch[at]);
    request.device = devices[at];
    request.batch_continues = true;
    request.page = is_page(request, batch.size());
    return request;
  };
  return submit_entries(*outbound, first, tag.has_value(), batch.size() + 1, make, &copy);
}

Status refuse_release() {
  return fail(Errc::invalid_argument,
              "an endpoint with soft refusals has no releases, since they would announce what was "
              "refused; end the batch in a call");
}

// Nothing else is left that could tell its caller.
void destroy(const detail::ProcessLocal<node::Outbound>& outbound) noexcept {
  if (!outbound.usable()) return;
  outbound->close();
  if (!outbound->take_dropped_work()) return;
  std::string peer;
  try {
    peer = " to " + outbound->peer().lanes.front().socket.to_string();
  } catch (const std::bad_alloc&) {
    // It is said without the name.
  }
  const os::Uncancellable uncancellable;
  std::fprintf(stderr,
               "stile: an endpoint%s was destroyed, and its untagged work may not have arrived; "
               "first wait for a flush, or close() it to cancel that work\n",
               peer.c_str());
}

}  // namespace

Endpoint::Endpoint(std::shared_ptr<node::Outbound> outbound, Birth birth)
    : outbound_(std::move(outbound), birth) {}

Endpoint& Endpoint::operator=(Endpoint&& other) noexcept {
  if (this != &other) {
    destroy(outbound_);
    outbound_ = std::move(other.outbound_);
  }
  return *this;
}

Endpoint::~Endpoint() {
  destroy(outbound_);
}

Status Endpoint::put(std::span<const std::byte> from, RemoteAddress to, OptionalTag tag) {
  return submit_one(outbound_, Put{from, to}, tag);
}

Status Endpoint::put(std::span<const Put> puts, OptionalTag tag) {
  return submit_batch(outbound_, puts, tag);
}

Status Endpoint::get(std::span<std::byte> into, RemoteAddress from, OptionalTag tag) {
  return submit_one(outbound_, Get{into, from}, tag);
}

Status Endpoint::get(std::span<const Get> gets, OptionalTag tag) {
  return submit_batch(outbound_, gets, tag);
}

Status Endpoint::put_strided(std::span<const StridedCopy> puts, OptionalTag tag) {
  return submit_strided(outbound_, Opcode::put, puts, tag);
}

Status Endpoint::get_strided(std::span<const StridedCopy> gets, OptionalTag tag) {
  return submit_strided(outbound_, Opcode::get, gets, tag);
}

Status Endpoint::atomic(const Atomic& atomic, OptionalTag tag) {
  if (atomic.op > AtomicOp::bit_xor ||
      (atomic.width != Width::bits32 && atomic.width != Width::bits64)) {
    return fail(Errc::invalid_argument, "there is no such atomic operation or width");
  }
  if (atomic.fetch && !tag) {
    return fail(Errc::invalid_argument, "a fetching atomic needs a tag, to return its value under");
  }
  if (atomic.release && outbound_->submissions().is_soft()) return refuse_release();
  return submit(outbound_, Kind::request,
                {.opcode = atomic.fetch ? Opcode::fetch : Opcode::atomic,
                 .atomic = atomic.op,
                 .release = atomic.release,
                 .at = atomic.at,
                 .length = static_cast<std::uint64_t>(atomic.width),
                 .operand = atomic.operand,
                 .expected = atomic.expected},
                tag);
}

Status Endpoint::notify(std::span<const std::byte> data, OptionalTag tag) {
  if (outbound_->submissions().is_soft()) return refuse_release();
  return submit_call<Put>(outbound_, {}, Opcode::notify, {Service::notifications, data}, tag);
}

Status Endpoint::call(const Call& call, OptionalTag tag) {
  return submit_call<Put>(outbound_, {}, Opcode::call, call, tag);
}

Status Endpoint::put_then_call(std::span<const Put> puts, const Call& call, OptionalTag tag) {
  return submit_call(outbound_, puts, Opcode::call, call, tag);
}

Status Endpoint::get_then_call(std::span<const Get> gets, const Call& call, OptionalTag tag) {
  return submit_call(outbound_, gets, Opcode::call, call, tag);
}

void Endpoint::assume(Buffers buffers) {
  outbound_->assume(buffers);
}

Status Endpoint::set_priority(Priority priority) {
  if (outbound_.inherited()) return Birth::refusal();
  return check_priority(priority).map([&] { outbound_->set_priority(priority); });
}

Priority Endpoint::priority() const {
  return outbound_->priority();
}

void Endpoint::fence() {
  outbound_->submissions().fence();
}

Status Endpoint::flush(Tag tag) {
  return submit(outbound_, Kind::flush, {}, tag);
}

// The target checks all of a request at each piece, and this is a last piece with no bytes.
Status Endpoint::check(Rights right, RemoteAddress at, std::uint64_t size_bytes, OptionalTag tag) {
  if (right != Rights::read && right != Rights::write)
    return fail(Errc::invalid_argument, "only the right to read or to write can be checked");
  at.offset += size_bytes;
  const Opcode opcode = right == Rights::read ? Opcode::get : Opcode::put;
  return submit(outbound_, Kind::request, {.opcode = opcode, .at = at, .expected = size_bytes},
                tag);
}

Status Endpoint::ping(Tag tag) {
  return get({}, {node::Directory::kKey}, tag);
}

Status Endpoint::get_address(std::span<char, kAddressBytes> into, Tag tag) {
  static_assert(kAddressBytes == node::Directory::kAddressBytes);
  return get(std::as_writable_bytes(into), {node::Directory::kKey, node::Directory::kBytes}, tag);
}

std::uint64_t Endpoint::peer_incarnation() const {
  return outbound_.inherited() ? 0 : raw(outbound_->last_met());
}

node::FailureReport node::FailureReport::of(const Endpoint& endpoint) {
  return endpoint.outbound_.usable() ? endpoint.outbound_->failure_report() : FailureReport();
}

node::Absence node::FailureReport::absence(const Endpoint& endpoint,
                                           std::span<const SocketAddress> ignored) {
  return endpoint.outbound_.usable() ? endpoint.outbound_->absence(ignored) : Absence::from_none;
}

void node::FailureReport::set_patience(const Endpoint& endpoint, Duration silence) {
  if (endpoint.outbound_.usable()) endpoint.outbound_->set_patience(silence);
}

const node::LaneMeter& node::LaneMeter::of(const Endpoint& endpoint) {
  return endpoint.outbound_->meter();
}

Status Endpoint::reset(OptionalTag tag) {
  return submit(outbound_, Kind::reset, {}, tag);
}

Status Endpoint::redirect(const Address& peer) {
  if (outbound_.inherited()) return Birth::refusal();
  return peer.validate().and_then([&] { return outbound_->redirect(peer); });
}

std::optional<Error> Endpoint::error() const {
  if (outbound_.inherited()) return Birth::refusal().value();
  return outbound_->submissions().error();
}

const Address& Endpoint::peer() const {
  return outbound_->peer();
}

void Endpoint::close() {
  if (!outbound_.usable()) return;
  outbound_->close();
  std::ignore = outbound_->take_dropped_work();
}

}  // namespace stile
