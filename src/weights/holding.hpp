// An offer or a fetch at work: it joins a Member to the node's regions and endpoints.
#pragma once

#include <memory>
#include <optional>

#include "node/drain/commitments.hpp"
#include "stile/device.hpp"
#include "weights/digester.hpp"
#include "weights/mail.hpp"
#include "weights/member.hpp"
#include "weights/reader.hpp"
#include "weights/record.hpp"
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

  /// Of an offer, before its first advance(): these bytes are the version.
  [[nodiscard]] Status take_digests(Digester& digester) {
    return digester.digest(request_.layout, shelf_, 0, shelf_.digests());
  }

  void handle(const Address& from, const Message& message, Instant now);
  void advance(Instant now);
  [[nodiscard]] Instant deadline() const { return member_->deadline(); }

  /// A fetch that lacks any byte fails with `reason`, and is closed.
  void cancel(const Error& reason, Instant now);
  void close(const Error& reason, Instant now) { close(reason, {}, now); }

 private:
  [[nodiscard]] bool may_follow(const Address& member) const;
  void join(OfferId offer, Instant now);
  void close(const Error& reason, const Status& verdict, Instant now);
  [[nodiscard]] Result<std::optional<std::size_t>> find_changed_chunk(ByteRange range);
  [[nodiscard]] std::string name_tensors_of(std::size_t chunk) const;
  void take_reads(Instant now);
  void settle_dispute(Instant now);
  void issue_reads(Instant now);
  [[nodiscard]] Status stop_reading();
  void conclude(Instant now);
  void begin_again(Instant now);
  void finish(Status outcome);
  void send_letters(Instant now);
  [[nodiscard]] Error refusal(std::string_view difference) const;
  [[nodiscard]] Error timeout_error() const;

  Shared shared_;
  Request request_;
  std::shared_ptr<Record> record_ = std::make_shared<Record>();
  Shelf shelf_;
  std::vector<DeviceWatch> watches_;
  std::optional<Member> member_;
  std::optional<Reader> reader_;
  std::optional<ManifestReader> manifest_reader_;
  std::optional<Error> last_failure_;  // Of a read, since bytes last landed.
};

}  // namespace stile::weights
