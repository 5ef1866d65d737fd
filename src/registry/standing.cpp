#include "registry/standing.hpp"

#include <fmt/core.h>

#include "node/drain/commitments.hpp"
#include "node/outbound/failure_report.hpp"
#include "os/boot_time.hpp"

namespace stile::registry {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

namespace {

std::string lane_errors(const Node& node, const Address& peer) {
  std::string errors;
  for (const EndpointSnapshot& endpoint : node.snapshot().endpoints) {
    if (endpoint.peer != peer || !errors.empty()) continue;
    for (std::size_t lane = 0; lane < endpoint.lanes.size(); ++lane) {
      const std::string& error = endpoint.lanes[lane].last_error;
      if (!error.empty()) errors += fmt::format("; lane {}: {}", lane, error);
    }
  }
  return errors;
}

// By our clock. Zero if the holder does not answer.
nanoseconds ask_when_made(Node& asker, const Holding& holding, const Claim& claim,
                          const Deadline& deadline) {
  nanoseconds now{};  // These outlive the endpoint that writes to them.
  nanoseconds made_at{};
  const CompletionQueue completions;
  auto endpoint = holding.connect(asker, completions);
  if (!endpoint) return 0ns;
  const auto into = [](nanoseconds& word) { return std::as_writable_bytes(std::span(&word, 1)); };
  const std::vector<Get> gets{
      {into(now), {kNodeClock.key, 0, claim.incarnation}},
      {into(made_at), {claim.standing, Standing::kBytes, claim.incarnation}}};
  const std::stop_callback if_the_caller_stops(deadline.stop, [&] { endpoint->close(); });
  const nanoseconds asked_at = os::boot_time();
  const node::AcceptedStep question;
  if (!endpoint->get(gets, Tag{})) return 0ns;
  const auto done = completions.wait(deadline.left());
  return done && done->ok() ? asked_at - (now - made_at) : 0ns;
}

Region offer_counter(const std::shared_ptr<node::RegionTable>& regions,
                     std::atomic<std::uint64_t>& counter) {
  const auto memory = std::as_writable_bytes(std::span(&counter, 1));
  auto registration = std::make_shared<node::Registration>(
      regions, protocol::RegionView{RegionKey{}, memory, Rights::blind_atomic}, nullptr);
  regions->add(*registration);
  return Region(std::move(registration));
}

}  // namespace

Standing::Standing(std::shared_ptr<node::RegionTable> regions, nanoseconds window,
                   nanoseconds transfer_lease)
    : regions_(std::move(regions)),
      notices_region_(offer_counter(regions_, notices_)),
      window_(window),
      transfer_lease_(transfer_lease) {
  publish(0ns, 0ns);
}

void Standing::publish(nanoseconds sure_at, nanoseconds sure_until) {
  auto words =
      std::make_unique<Words>(Words{sure_at, sure_until, made_at_, notices_region_.handle().key});
  const auto memory = std::as_writable_bytes(std::span(words.get(), 1));
  auto registration = std::make_shared<node::Registration>(
      regions_, protocol::RegionView{key_, memory, Rights::read}, nullptr);
  region_ ? regions_->replace(*registration) : regions_->add(*registration);
  key_ = registration->key;
  region_ = Region(std::move(registration));  // Revokes the last, before its words go.
  words_ = std::move(words);
}

bool Standing::is_sure() const {
  return os::boot_time() < words_->sure_until;
}

void Standing::begin(nanoseconds asked_at) {
  made_at_ = last_asked_at_ = asked_at;
  unsure_until_ = 0ns;
  note_renewal(asked_at);
}

// Etcd served the last request after it was sent, and this one before now. If so long lies between,
// it may have been restored meanwhile.
void Standing::note_answer(nanoseconds asked_at) {
  if (os::boot_time() >= std::exchange(last_asked_at_, asked_at) + window_) note_lapse();
}

void Standing::note_lapse() {
  unsure_until_ = os::boot_time() + window_;
  publish(words_->sure_at, 0ns);
}

void Standing::note_forgotten() {
  forgotten_at_ = os::boot_time();
  note_lapse();
}

// An unsure holder has just read its claim. A successor to a leased name offers no memory until
// etcd has kept its own for longer than the lease, so a shorter outage has hidden none that
// matters.
void Standing::note_renewal(nanoseconds asked_at) {
  if (const std::uint64_t count = notices_; std::exchange(notices_seen_, count) != count)
    note_forgotten();
  const nanoseconds last = words_->sure_at;
  if (asked_at >= unsure_until_) {
    publish(asked_at, asked_at + window_);
  } else if (last > forgotten_at() && os::boot_time() < last + transfer_lease_) {
    publish(asked_at, 0ns);
  }
}

void Standing::end() {
  try {
    publish(0ns, 0ns);
  } catch (const std::bad_alloc&) {
    region_.reset();
  }
}

Result<std::optional<Reading>> ask_holder(Node& asker, const Holding& holding,
                                          const Deadline& deadline) {
  Reading reading;  // It outlives the endpoint that writes to it.
  const CompletionQueue completions;
  auto connected = holding.connect(asker, completions);
  if (!connected) return tl::unexpected(connected.error());
  Endpoint& endpoint = *connected;
  const Address& peer = endpoint.peer();
  const auto failure = [&](Errc code, std::string_view why) {
    return fail(code, fmt::format("peer {}: {}", peer.lanes.front().socket.to_string(), why));
  };
  const std::optional<Claim> claim = holding.is_claimed() ? holding.claim : std::nullopt;
  const std::uint64_t process = claim ? claim->incarnation : peer.incarnation;

  const auto bytes = std::as_writable_bytes(std::span(&reading, 1));
  std::vector<Get> gets{{bytes.subspan(Standing::kBytes), {kNodeClock.key, 0, process}}};
  if (claim) gets.push_back({bytes.first(Standing::kBytes), {claim->standing, 0, process}});
  const std::stop_callback if_the_caller_stops(deadline.stop, [&] { endpoint.close(); });
  const node::AcceptedStep question;  // A drain's refusal would pass for the holder's death.
  const Status issued = endpoint.get(gets, Tag{});
  const auto done = completions.wait(issued ? deadline.left() : 0ns);

  if (deadline.stop.stop_requested()) return Deadline::stopped();
  if (!issued) return tl::unexpected(issued.error());
  if (!done) {
    auto silence = failure(Errc::peer_failed, "no answer in time" + lane_errors(asker, peer));
    silence.value().set_silence(true);
    return silence;
  }
  const Error error = done->ok() ? Error(Errc::ok) : endpoint.error().value_or(Error(done->code));
  const bool has_answered = done->ok() || error.code() == Errc::bad_key;
  if (node::FailureReport::of(endpoint).is_outdated)
    return fail(Errc::invalid_argument, std::string(error.message()));
  if (!has_answered) return tl::unexpected(error);
  if (process != 0 && endpoint.peer_incarnation() != process) {
    return failure(Errc::peer_restarted, "another node has its ports");
  }
  if (!claim) return std::nullopt;
  if (!done->ok() || reading.has_ended() || holding.has_ended(*claim)) {
    return failure(Errc::peer_restarted, "it has released the name, or lost it");
  }
  return reading;
}

Status admit_holder(Etcd& etcd, Node& asker, const Holding& holding, nanoseconds asked_at,
                    const Deadline& deadline) {
  if (!holding.claim || !holding.is_claimed()) return {};
  const Claim& claim = *holding.claim;
  ReachedClaims& reached = etcd.reached_claims();
  if (reached.admit(holding.entry.key, claim, asked_at)) return {};
  const nanoseconds made_after = ask_when_made(asker, holding, claim, deadline);
  if (deadline.stop.stop_requested()) return Deadline::stopped();
  return reached.admit(holding.entry.key, claim, asked_at, made_after);
}

}  // namespace stile::registry
