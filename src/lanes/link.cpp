#include "lanes/link.hpp"

#include <algorithm>
#include <utility>

#include "values/errno_text.hpp"

namespace stile::lanes {

Link::Link(Handshake::Role role, Socket socket, const Credentials& credentials,
           const FaultTable& faults, const Path& path, const Sought& sought,
           std::shared_ptr<const ports::Host> host)
    : role_(role), stream_(std::move(socket), faults, path) {
  Handshake::Setting setting{.sought = sought, .lane = path.lane, .host = std::move(host)};
  if (role == Handshake::Role::acceptor) setting.local = stream_.socket().local_address();
  handshake_ = std::make_unique<Setup>(role, credentials, setting);
}

void Link::offer(CarrierPort& port, const SocketAddress& local, CarrierPort::Wake wake) {
  handshake_->open_carrier = [this, &port, local,
                              wake = std::move(wake)](const std::optional<LinkParameters>& peer) {
    return port.open(local.is_wildcard() ? stream_.socket().local_address() : local, peer, wake);
  };
  handshake_->offer(port.kind());
}

void Link::service() {
  checked({.error = stream_.service()});
  // Its user need not be reading.
  if (stream_.carrier_has_failed() && unread_bytes() == 0) checked({.error = Carrier::kFailed});
  if (!handshake_) return;
  shake_hands();
  if (admitted() && handshake_->output().empty() && !keeps_dialler_key_) handshake_.reset();
}

void Link::check_key(const Keyring& keyring) {
  if (!failure_ && keyring.has_withdrawn(key_number_))
    failure_ = std::make_unique<Error>(Errc::system, "its cluster key has been withdrawn");
}

void Link::check_user(const LocalUsers& users) {
  if (users.trusts(stream_.socket())) return;
  if (stream_.socket().has_ended()) {
    checked({.error = ECONNRESET});
  } else {
    failure_ = std::make_unique<Error>(
        Errc::access_denied, "it is another user's, or `nobody`'s; give both nodes a cluster key");
  }
}

void Link::shake_hands() {
  while (!failure_ && handshake_->may_listen_first() && read_handshake()) continue;
  while (!failure_) {
    const bool speaks = !handshake_->output().empty();
    write_handshake();
    set_up_carrier();
    // No answer can be here yet, so the link's user is left to wait for one.
    if (speaks || !handshake_->output().empty() || handshake_->may_listen_first() ||
        !read_handshake())
      return;
  }
}

bool Link::read_handshake() {
  const MutableBytes into = handshake_->input();
  const std::size_t count = into.empty() ? 0 : checked(stream_.read({&into, 1}));
  if (count > 0) note_progress(handshake_->received(count));
  return count > 0;
}

void Link::note_progress(const Status& status) {
  key_number_ = handshake_->key_number();
  features_ = static_cast<std::uint16_t>(handshake_->terms().features);
  if (const auto keys = handshake_->take_record_keys()) {
    writer_.set_key(keys->sending, handshake_->terms().cipher);
    reader_.set_key(keys->receiving, handshake_->terms().cipher);
  }
  if (!status) {
    was_refused_ = handshake_->met_someone_else();
    write_handshake();
    failure_ = std::make_unique<Error>(status.error());
  } else if (handshake_->admitted() && role_ == Handshake::Role::dialler) {
    answerer_ = std::make_unique<Answerer>(handshake_->answerer());
  } else if (handshake_->admitted()) {
    identify({.lane = stream_.path().lane, .peer = handshake_->dialler_name()});
    stream_.socket().widen_receive_buffer();
  }
}

void Link::set_up_carrier() {
  Setup& setup = *handshake_;
  if (failure_) return;
  if (setup.awaits_link() && !setup.carrier) {
    setup.carrier = setup.open_carrier(
        role_ == Handshake::Role::acceptor ? std::optional(setup.peer_link()) : std::nullopt);
  }
  if (!setup.carrier) return;

  const Carrier::Stage stage = setup.carrier->stage();
  if (stage == Carrier::Stage::busy) {
    // The other end has nothing to say meanwhile, but it may hang up.
    std::byte unasked{};
    const MutableBytes into(&unasked, 1);
    if (checked(stream_.read({&into, 1})) > 0) checked({.error = EPROTO});
    return;
  }
  if (stage == Carrier::Stage::failed) {
    failure_ = std::make_unique<Error>(Errc::system, setup.carrier->failure());
    return;
  }
  if (setup.awaits_link()) {
    met_a_shortage_ = setup.carrier->met_a_shortage();
    setup.set_link(stage == Carrier::Stage::declined ? LinkParameters()
                                                     : setup.carrier->parameters());
    note_progress({});
    write_handshake();
  }

  if (setup.terms().link_kind == LinkKind::tcp) return setup.carrier.reset();
  if (!setup.admitted()) return;
  if (stage == Carrier::Stage::open) {
    setup.carrier->join(setup.peer_link());
  } else if (setup.output().empty() && !stream_.holds_bytes()) {
    stream_.carry_by(std::move(setup.carrier));
  }
}

void Link::write_handshake() {
  const Bytes from = handshake_->output();
  if (from.empty()) return;
  holds_a_message_ = gathers_ && handshake_->is_followed_at_once();
  handshake_->wrote(
      checked(stream_.write({&from, 1}, holds_a_message_ ? Sending::more : Sending::copy)));
}

std::optional<Link::Proved> Link::proved() const {
  const auto preview = handshake_ && may_write() ? handshake_->preview() : std::nullopt;
  if (!preview) return std::nullopt;
  return Proved{fingerprint(handshake_->peer_key()), *preview};
}

void Link::push() {
  if (holds_a_message_) stream_.socket().push();
  holds_a_message_ = false;
}

std::size_t Link::read(std::span<const MutableBytes> into, Duration expires) {
  if (!may_read()) return 0;
  return checked(reader_.read(stream_, into, expires));
}

Link::Ahead Link::read_ahead(std::size_t bytes, std::size_t batch_bytes) {
  if (!may_read()) return {};
  IoResult result;
  reading_ahead_.store(true, std::memory_order_relaxed);
  const bool wants_more = reader_.read_ahead(stream_, bytes, result, batch_bytes);
  reading_ahead_.store(false, std::memory_order_relaxed);
  return {checked(result), wants_more};
}

void Link::await(std::size_t bytes) {
  const std::size_t missing = bytes - std::min(bytes, reader_.kept_bytes());
  const auto wanted = static_cast<std::uint32_t>(std::max<std::size_t>(missing, 1));
  if (std::exchange(wakes_for_bytes_, wanted) != wanted) stream_.socket().wake_for(wanted);
}

std::size_t Link::write(std::span<const Bytes> from, Handling handling) {
  if (!may_write()) return 0;
  const std::size_t count = checked(writer_.write(stream_, from, handling));
  if (count > 0 && holds_a_message_ != handling.is_followed)
    holds_a_message_ = handling.is_followed;
  return count;
}

std::size_t Link::checked(IoResult transfer) {
  if (transfer.error == RecordReader::kDamaged) {
    failure_ = std::make_unique<Error>(Errc::invalid_argument, "bytes were damaged on their way");
  } else if (transfer.error == Carrier::kFailed && stream_.has_carrier() && !failure_) {
    failure_ = std::make_unique<Error>(Errc::system, stream_.carrier_failure());
  } else if (transfer.error != 0 && !failure_) {
    was_hung_up_on_ = transfer.error == ECONNRESET;
    was_refused_ = transfer.error == ECONNREFUSED;
    failure_ = std::make_unique<Error>(Errc::system, values::errno_text(transfer.error));
  }
  return transfer.bytes;
}

Interest Link::interest(Interest wanted) const {
  const bool speaking = handshake_ && !handshake_->output().empty();
  if (!admitted()) wanted.readable = !speaking;
  wanted.writable |= speaking;
  return stream_.filter(wanted);
}

}  // namespace stile::lanes
