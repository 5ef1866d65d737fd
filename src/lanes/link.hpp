// One connection of one lane: a stream of bytes to a node that has the cluster
// key, which ends before any byte that has changed on its way. It knows nothing of what they mean.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "lanes/faulty_socket.hpp"
#include "lanes/handshake.hpp"
#include "lanes/local_users.hpp"
#include "lanes/record_reader.hpp"
#include "lanes/record_writer.hpp"

namespace stile::lanes {

class Link {
 public:
  /// `sought` is for a dialler, and `host` for an acceptor.
  Link(Handshake::Role role, Socket socket, const Credentials& credentials,
       const FaultTable& faults, const Path& path, const Sought& sought = {},
       std::shared_ptr<const ports::Host> host = {});

  /// Before the first service(): if the other end offers the same kind, and both can set it up,
  /// a carrier from this port moves the bytes. The arguments are as for CarrierPort::open().
  void offer(CarrierPort& port, const SocketAddress& local, CarrierPort::Wake wake);
  /// Likewise, as the Handshake's.
  void offer_movers() { handshake_->offer_movers(); }
  void offer_goodbye() { handshake_->offer_goodbye(); }
  void offer_early_proof(const Preview& preview = {}) { handshake_->offer_early_proof(preview); }

  /// Takes the handshake as far as it will go. To be called whenever what
  /// interest() named has happened, or the faults have changed.
  void service();
  /// From now on, a message of the handshake waits for the next, or for the user's first, so that
  /// they cost the other end one wakeup. The user calls push() before it waits.
  void gather_writes() { gathers_ = true; }
  void push();
  /// Makes it fail if the key that it was made with has been withdrawn.
  void check_key(const Keyring& keyring);
  /// Before its first service(). It fails if its dialler is not trusted.
  void check_user(const LocalUsers& users);

  /// As the RecordReader's and the RecordWriter's. Both give zero for "not now", and for a link
  /// that has failed.
  [[nodiscard]] std::size_t read(std::span<const MutableBytes> into,
                                 Duration expires = Duration::max());
  [[nodiscard]] std::size_t write(std::span<const Bytes> from, Handling handling = {});

  /// As the Socket's.
  void limit_bursts(std::size_t bytes) { stream_.limit_bursts(bytes); }

  struct Ahead {
    std::size_t bytes = 0;
    bool wants_more = false;
  };
  /// As the RecordReader's.
  [[nodiscard]] Ahead read_ahead(std::size_t bytes, std::size_t batch_bytes = kBatchBytes);
  [[nodiscard]] std::size_t checked_bytes() const { return reader_.checked_bytes(); }

  /// Whether bytes have arrived since this was last asked, even if read() could not pass them on
  /// yet.
  [[nodiscard]] bool take_activity() { return reader_.take_activity(); }
  [[nodiscard]] bool take_fault() { return reader_.take_fault(); }
  /// From any thread, once the link is admitted. It counts seals too, and is zero only if a read
  /// would find no bytes.
  [[nodiscard]] std::size_t unread_bytes() const {
    // To ask the socket would be to wait for that read.
    if (reading_ahead_.load(std::memory_order_relaxed) && reader_.has_unread_bytes()) return 1;
    return stream_.unread_bytes() + (reader_.has_unread_bytes() ? 1 : 0);
  }
  /// Reads are sure to get so many more bytes, and the link need not be readable for fewer.
  void await(std::size_t bytes);
  /// A read would find bytes, though the socket may have none.
  [[nodiscard]] bool keeps_unread_bytes() const { return reader_.has_unread_bytes(); }
  /// It has part of a chunk to read, or its socket has bytes to deliver.
  [[nodiscard]] bool is_in_mid_stream() const {
    return reader_.kept_bytes() > 0 || stream_.socket().has_undelivered_bytes();
  }
  void trim() {
    writer_.trim();
    reader_.trim();
  }

  [[nodiscard]] bool may_read() const { return !failure_ && admitted(); }
  [[nodiscard]] bool may_write() const { return !failure_ && may_send(); }
  [[nodiscard]] bool admitted() const {
    return !handshake_ || (handshake_->admitted() && !handshake_->carrier);
  }
  /// As the Handshake's, until it is admitted.
  [[nodiscard]] bool vouched_for() const { return handshake_ && handshake_->vouched_for(); }
  [[nodiscard]] const Error* failure() const { return failure_.get(); }
  /// The failure is that the other end closed it.
  [[nodiscard]] bool was_hung_up_on() const { return was_hung_up_on_; }
  /// The failure is that nothing listens there, or a node that does not answer to the address.
  [[nodiscard]] bool was_refused() const { return was_refused_; }
  /// As the Handshake's.
  [[nodiscard]] bool met_outdated() const { return handshake_ && handshake_->met_outdated(); }
  /// It has no carrier only since this end had none to spare.
  [[nodiscard]] bool met_a_shortage() const { return met_a_shortage_; }
  /// The failure is that bytes changed on their way. There is no failure() if memory ran out while
  /// that was being made.
  [[nodiscard]] bool damaged() const {
    return (handshake_ && handshake_->damaged()) || reader_.error() == RecordReader::kDamaged;
  }

  /// What to wait for, given what the link's user is waiting for.
  [[nodiscard]] Interest interest(Interest wanted) const;

  /// Once the link is admitted.
  [[nodiscard]] SocketAddress peer_name() const {
    return stream_.path().peer.value_or(SocketAddress{});
  }
  /// For an acceptor, likewise, and until it has been forgotten, which saves an idle link memory.
  [[nodiscard]] const PublicKey& dialler_key() const { return handshake_->peer_key(); }
  [[nodiscard]] Address dialler_address() const { return handshake_->dialler_address(); }
  [[nodiscard]] auto mover_binding() const { return handshake_->mover_binding(); }
  void forget_dialler_key() { keeps_dialler_key_ = false; }
  /// Those that both ends have, once it may write.
  [[nodiscard]] std::uint16_t features() const { return features_; }
  struct Proved {
    std::uint64_t incarnation = 0;
    Preview preview{};
  };
  /// For a dialler that may write, and has yet to be admitted: what the proof has shown, if any.
  [[nodiscard]] std::optional<Proved> proved() const;
  /// For a dialler, once: who admitted it.
  [[nodiscard]] std::unique_ptr<Answerer> take_answerer() { return std::move(answerer_); }
  void identify(const Path& path) { stream_.identify(path); }
  [[nodiscard]] bool take_release() { return stream_.take_release(); }
  [[nodiscard]] bool admit_pull(std::size_t bytes) { return stream_.admit_pull(bytes); }
  [[nodiscard]] const FaultySocket& stream() const { return stream_; }

 private:
  struct Setup : Handshake {
    using Handshake::Handshake;

    std::function<std::unique_ptr<Carrier>(const std::optional<LinkParameters>&)> open_carrier;
    std::unique_ptr<Carrier> carrier;  // Until the stream has it.
  };

  std::size_t checked(IoResult transfer);
  void shake_hands();
  [[nodiscard]] bool read_handshake();
  void note_progress(const Status& status);
  void set_up_carrier();
  void write_handshake();
  [[nodiscard]] bool may_send() const {
    return !handshake_ || (handshake_->may_send() && !handshake_->carrier);
  }

  Handshake::Role role_;
  bool was_hung_up_on_ : 1 = false;
  bool was_refused_ : 1 = false;
  bool met_a_shortage_ : 1 = false;
  bool gathers_ : 1 = false;
  bool holds_a_message_ : 1 = false;
  bool keeps_dialler_key_ : 1 = role_ == Handshake::Role::acceptor;
  std::atomic<bool> reading_ahead_{false};
  KeyNumber key_number_{};
  std::uint16_t features_ = 0;
  std::uint32_t wakes_for_bytes_ = 1;
  FaultySocket stream_;
  std::unique_ptr<Setup> handshake_;  // Until both ends have had their say.
  std::unique_ptr<Answerer> answerer_;
  RecordWriter writer_;
  RecordReader reader_;
  std::unique_ptr<Error> failure_;  // Apart, since a node keeps thousands of sound links.
};

}  // namespace stile::lanes
