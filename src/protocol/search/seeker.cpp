#include "protocol/search/seeker.hpp"

namespace stile::protocol {

void Seeker::set_pressure(Pressure pressure, Instant now) const {
  pressure.defers = pressure.is_tight && part_.follows && origin_.is_overdue(now) &&
                    now - search_.liveness.heard_at() >= kLongestDial;
  origin_.set_pressure(pressure);
}

void Seeker::begin_to_wait(Instant now) const {
  part_.speaks = false;
  if (search_.lag.lags(now)) await_turn(now);
}

// The speaker goes ahead of the others. While that keeps it on time, it tries every lane for them.
void Seeker::heed_lag(Duration worked, Instant now) const {
  const bool kept_waiting = worked > kSlowestTick;
  if (kept_waiting) search_.lag.note_lag(now - origin_.deadline(), now);
  const bool overdue = origin_.is_overdue(now);
  part_.speaks = overdue && search_.liveness.take_speakers_part(&origin_, now);
  if (overdue) part_.follows = !part_.speaks;
  part_.speaks && !kept_waiting ? origin_.set_saturation({}) : await_turn(now);
}

void Seeker::await_turn(Instant now) const {
  Saturation found = saturation(now);
  found.others_are_asking =
      found.lag > 0ns && found.answering.none() && !search_.lag.take_turn_to_ask(now);
  origin_.set_saturation(found);
}

Saturation Seeker::saturation(Instant now) const {
  Saturation found = search_.lag.saturation(wanted_, now);
  const auto by_place = found.answering;
  for (std::uint8_t at = 0; at < lane_count(); ++at)
    found.answering[at] = by_place[place(LaneId{at})];
  return found;
}

void Seeker::heed_ports(Instant now) const {
  for (std::uint8_t at = 0; at < lane_count(); ++at)
    origin_.handle_news(LaneId{at}, search_.ports.news_of(socket(LaneId{at})), now);
}

// A lane that only another endpoint can dial is no working lane of this one's.
void Seeker::heed_proof() const {
  const LastProof::Proof proof = search_.proof.read();
  if (wanted_ != proof.process && wanted_ != Incarnation::unknown) return;
  for (std::uint8_t at = 0; at < lane_count(); ++at) {
    if (socket(LaneId{at}) == proof.port) origin_.handle_siblings_proof(proof.asked_at);
  }
}

void Seeker::share_proof(const SocketAddress& from) const {
  const Instant asked_at = origin_.proved_at();
  if (!search_.proof.would_be_news(asked_at)) return;
  search_.proof.note({origin_.last_met(), from, asked_at});
  search_.succession.note_answer(origin_.last_met());
}

bool Seeker::report_failure(Instant now) const {
  const Instant since = origin_.silent_since();
  if (!origin_.failure() || now - since < kPeerDeadline) return false;
  const Instant began = origin_.silent_since_but_for_stops();
  search_.liveness.found_failed(began, since - began);
  return true;
}

// One whose clock is not behind goes by that, and may be waiting for a handshake.
bool Seeker::is_bound_by(Instant verdict, Instant issued_at, Instant now) const {
  return issued_at <= verdict && (origin_.silent_since() > verdict || now >= origin_.fails_at());
}

bool Seeker::admit(OriginChannel& channel, Instant now) const {
  const SocketAddress& to = socket(channel.lane);
  const bool defers = origin_.pressure().defers && !channel.dial.is_renewal();
  if (defers) search_.ports.watch(to);
  const bool goes = !defers && (channel.dial.is_retry() ? search_.ports.admit(to, now)
                                                        : search_.ports.admit_first(to, now));
  // It may be long since the dial was made.
  if (part_.follows) origin_.set_saturation(saturation(now));
  origin_.handle_dialling(channel, now, !goes);
  return goes;
}

void Seeker::handle_claim(OriginChannel& channel, bool granted, Instant now) const {
  if (granted && !channel.is_closed()) search_.ports.tried(socket(channel.lane), now);
  origin_.handle_claim(channel, granted, now);
}

void Seeker::handle_connected(OriginChannel& channel, const SocketAddress& to, Duration round_trip,
                              Instant now) const {
  const Duration took = now - channel.dial.began_at();
  origin_.handle_connected(channel, now, round_trip);
  search_.ports.connected(to, took, now);
  search_.ports.measured(to, round_trip);
}

void Seeker::handle_opening(const OriginChannel& channel, Instant now) const {
  search_.ports.heard(socket(channel.lane), now - channel.dial.began_at(), now);
}

}  // namespace stile::protocol
