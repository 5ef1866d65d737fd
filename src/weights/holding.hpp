// An offer or a fetch at work: it joins a Member to the node's regions and endpoints. A fetch has a
// member only once its seeds have told it which offer to take.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "node/drain/commitments.hpp"
#include "stile/device.hpp"
#include "weights/digester.hpp"
#include "weights/inquirer.hpp"
#include "weights/mail.hpp"
#include "weights/member.hpp"
#include "weights/reader.hpp"
#include "weights/record.hpp"
#include "weights/seed_poll.hpp"
#include "weights/shelf.hpp"

namespace stile::weights {

class Holding {
 public:
  /// The engine's, which outlive it.
  struct Shared {
    Node& node;
    Doorbell& doorbell;
    Doorbell* callers_doorbell;
    Mail& mail;
    Inquirer& inquirer;
    Digester& digester;
    const node::Commitments& commitments;
  };
  struct Request {
    std::string name;
    std::uint64_t version = 0;
    Layout layout;
    std::vector<Address> seeds{};  ///< An offer has none.
    Duration timeout{};
    node::Commitment commitment{};  ///< Of a fetch, until it is done.
  };

  /// It reads nothing, and tells no peer, before its first advance().
  Holding(Shared shared, Request request, Shelf shelf, Instant now);
  Holding(const Holding&) = delete;
  Holding& operator=(const Holding&) = delete;

  [[nodiscard]] const std::shared_ptr<Record>& record() const { return record_; }
  [[nodiscard]] const Request& request() const { return request_; }
  [[nodiscard]] bool is_writing() const { return !record_->is_done; }
  [[nodiscard]] Report report() const;

  /// Of an offer, before its first advance(): the tensors, as they are now, are the version.
  [[nodiscard]] Status offer(Digester& digester);

  [[nodiscard]] bool is_member_of(std::uint64_t version) const {
    return member_ && version == request_.version;
  }
  /// Only if it is a member of the message's version.
  void handle(const Address& from, const Message& message, Instant now);
  void advance(Instant now);
  [[nodiscard]] Instant deadline() const;

  /// A fetch that has yet to succeed fails with `reason`, and is closed.
  void cancel(const Error& reason, Instant now);
  void close(const Error& reason, Instant now) { close(reason, {}, now); }

 private:
  /// The chosen offer does not fit the tensors, and its seed's manifest may say how.
  struct Misfit {
    std::optional<std::size_t> tensor;  ///< That has another type, if the names and sizes fit.
    Digest type = 0;                    ///< The offer's, of that one.
    Instant until{};
  };

  // holding.cpp: from the seeds' reports to the outcome.
  [[nodiscard]] bool may_follow(std::uint64_t process) const;
  [[nodiscard]] Stock stock_of(const OfferId& offer) const;
  void poll_seeds(Instant now);
  void take_answer(std::size_t seed, const Inquiry& inquiry, Instant now);
  void join(Instant now);
  void refuse(Misfit misfit, Instant now);
  void begin_again(Instant now);
  void leave(Instant now);
  [[nodiscard]] bool is_offer_lost(Instant now) const;
  [[nodiscard]] bool has_succeeded() const;
  void conclude(Instant now);
  void close(const Error& reason, const Status& verdict, Instant now);
  void finish(Status outcome);
  void send_letters(Instant now);

  // holding_reads.cpp: reads, and their checks.
  [[nodiscard]] Result<std::optional<std::size_t>> find_changed_chunk(ByteRange range);
  void settle_dispute(Instant now);
  void take_reads(Instant now);
  void fail_read(const Error& error);
  void take_types(Instant now);
  void issue_reads(Instant now);
  [[nodiscard]] Status stop_reading();

  // holding_errors.cpp
  [[nodiscard]] std::string name_version() const;
  [[nodiscard]] std::string name_tensors_of(std::size_t chunk) const;
  [[nodiscard]] std::string name_difference(Bytes manifest) const;
  [[nodiscard]] std::string_view name_damage() const;
  [[nodiscard]] Error refusal(std::string_view difference) const;
  [[nodiscard]] Error disagreement() const;
  [[nodiscard]] Error release_error() const;
  [[nodiscard]] Error timeout_error() const;

  Shared shared_;
  Request request_;
  std::shared_ptr<Record> record_ = std::make_shared<Record>();
  Shelf shelf_;
  std::vector<DeviceWatch> watches_;
  std::optional<Member> member_;

  // Of a fetch.
  std::optional<SeedPoll> poll_;
  std::map<std::size_t, std::shared_ptr<const Inquiry>> inquiries_;  // By seed.
  Instant advanced_at_;
  Instant progressed_at_;   // Its member's, while that lacks bytes.
  bool has_types_ = false;  // The shelf has the offer's, and they fit.
  bool has_written_ = false;
  std::optional<Reader> reader_;
  std::optional<Misfit> misfit_;
  std::optional<ManifestReader> manifest_reader_;
  std::optional<Error> last_failure_;  // Of a read, since bytes last landed.
};

}  // namespace stile::weights
