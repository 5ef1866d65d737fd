#include "weights/holding.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>

namespace stile::weights {
namespace {

std::uint64_t random_word() {
  std::uint64_t word = 0;
  randombytes_buf(&word, sizeof word);
  return word;
}

}  // namespace

Holding::Holding(Shared shared, Request request, Shelf shelf, Instant now)
    : shared_(shared), request_(std::move(request)), shelf_(std::move(shelf)) {
  record_->total_bytes = request_.layout.total_bytes();
  record_->is_done = request_.seeds.empty();
  for (const int device : shelf_.devices()) watches_.emplace_back(device);
  join(request_.seeds.empty() ? OfferId{random_word() | 1U, request_.layout.ties()} : OfferId{},
       now);
}

void Holding::join(OfferId offer, Instant now) {
  const Layout& layout = request_.layout;
  Stock stock{.self = shared_.node.incarnation(),
              .name = request_.name,
              .version = request_.version,
              .layout = layout.digest(),
              .total_bytes = layout.total_bytes(),
              .catalogue = shelf_.catalogue(),
              .offer = offer,
              .have_bytes = request_.seeds.empty() ? layout.total_bytes() : 0};
  if (request_.seeds.empty()) {
    member_ = Member(std::move(stock));
  } else {
    member_ = Member(
        std::move(stock),
        Member::Fetching{request_.seeds, request_.timeout, layout.ties(), random_word()}, now);
  }
}

// A node's drain waits only for the fetches that had begun. To later ones it is as if dead.
bool Holding::may_follow(const Address& member) const {
  return !request_.commitment ||
         shared_.commitments.cover(member.incarnation, *request_.commitment);
}

void Holding::handle(const Address& from, const Message& message, Instant now) {
  if (message.is_answer() && !may_follow(from)) return;
  member_->handle(from, message, now);
}

void Holding::advance(Instant now) {
  const node::AcceptedStep step;
  settle_dispute(now);
  if (record_->is_closed) return;
  take_reads(now);
  member_->advance(now);
  record_->landed_bytes = member_->stock().have_bytes;
  issue_reads(now);
  if (record_->is_closed) return;
  send_letters(now);
  if (!record_->is_done) conclude(now);
}

Result<std::optional<std::size_t>> Holding::find_changed_chunk(ByteRange range) {
  const std::size_t first = range.offset / kChunkBytes;
  std::vector<ChunkDigest> found(chunks_in(range.size_bytes));
  if (const Status read = shared_.digester.digest(request_.layout, shelf_, first, found); !read)
    return tl::unexpected(read.error());
  const auto changed = std::ranges::mismatch(found, shelf_.digests().subspan(first)).in1;
  if (changed == found.end()) return std::nullopt;
  return first + static_cast<std::size_t>(changed - found.begin());
}

std::string Holding::name_tensors_of(std::size_t chunk) const {
  const Layout& layout = request_.layout;
  const std::uint64_t end = std::min((chunk + 1) * kChunkBytes, layout.total_bytes());
  const std::string& first = layout.tensors()[layout.index_at(chunk * kChunkBytes)].name;
  const std::string& last = layout.tensors()[layout.index_at(end - 1)].name;
  if (first == last) return fmt::format("tensor '{}'", first);
  return fmt::format("a tensor from '{}' to '{}'", first, last);
}

// The follower's own program may have done it, so its word is not enough.
void Holding::settle_dispute(Instant now) {
  const std::optional<std::size_t> chunk = member_->take_dispute();
  if (!chunk || !find_changed_chunk({*chunk * kChunkBytes, 1}).value_or(std::nullopt)) return;
  const Error error(Errc::invalid_argument,
                    fmt::format("{} of weights '{}' was changed while version {} was being served "
                                "from it; no peer took the changed bytes; close an offer or a "
                                "fetch before its tensors change",
                                name_tensors_of(*chunk), request_.name, request_.version));
  close(error, tl::unexpected(error), now);
}

// Only what has been checked joins the prefix, and so is passed on.
void Holding::take_reads(Instant now) {
  const std::optional<Source> source = member_->source();
  if (!reader_ || !source || source->era != reader_->source().era) return;
  while (const std::optional<ByteRange> landed = reader_->poll()) {
    const Result<std::optional<std::size_t>> changed = find_changed_chunk(*landed);
    if (!changed) {
      last_failure_ = changed.error();
      return member_->handle_failed_read();
    }
    if (const std::optional<std::size_t> chunk = *changed) {
      last_failure_ = Error(Errc::peer_failed,
                            fmt::format("{} at {} has changed since it was offered",
                                        name_tensors_of(*chunk), source->address.to_string()));
      return member_->handle_mismatch(*chunk);
    }
    member_->handle_landed(now);
    last_failure_.reset();
  }
  if (!reader_->error()) return;
  last_failure_ = reader_->error();
  member_->handle_failed_read();
}

void Holding::issue_reads(Instant now) {
  const std::optional<Source> source = member_->source();
  if (reader_ && (!source || source->era != reader_->source().era)) {
    if (const Status quiet = stop_reading(); !quiet) return close(quiet.error(), now);
  }
  if (!source) return;
  if (!reader_) {
    reader_.emplace(shared_.node, shared_.doorbell, request_.layout, shelf_.digests(), *source);
    const std::lock_guard lock(record_->mutex);
    record_->source = source->address;
  }
  while (reader_->is_ready()) {
    const std::optional<ByteRange> range = member_->next_read(now);
    if (!range) break;
    reader_->read(*range);
  }
}

// A copy that a hung device finishes later could land over the next source's bytes.
Status Holding::stop_reading() {
  if (!reader_) return {};
  reader_.reset();
  if (std::ranges::none_of(watches_, &DeviceWatch::may_still_be_copying)) return {};
  return fail(Errc::device_failed,
              fmt::format("a GPU that holds weights '{}' has hung, and may yet write to them",
                          request_.name));
}

void Holding::conclude(Instant now) {
  switch (member_->state()) {
    case Member::State::fetching:
    case Member::State::handing_over:
      return;
    case Member::State::whole:
      return finish({});
    case Member::State::timed_out:
      return close(timeout_error(), now);
    case Member::State::outlived:
      return begin_again(now);
    case Member::State::unlike_ties:
      return close(refusal("tensors share memory here, and not as they do there"), now);
    case Member::State::unlike:
      if (!manifest_reader_) {
        const Member::Stranger& stranger = member_->stranger();
        manifest_reader_.emplace(shared_.node, shared_.doorbell, stranger.address,
                                 stranger.catalogue);
      }
      if (const std::optional<Bytes> manifest = manifest_reader_->poll())
        close(refusal(request_.layout.difference_from(*manifest)), now);
  }
}

// Two offers of one version need not have the same bytes, so the first's keys end here.
void Holding::begin_again(Instant now) {
  member_->stop();
  send_letters(now);
  Result<Shelf> shelf =
      shelf_.revoke().and_then([&] { return Shelf::open(shared_.node, request_.layout, true); });
  if (!shelf) return close(shelf.error(), now);
  shelf_ = std::move(*shelf);
  const Member::Stranger stranger = member_->stranger();
  join(stranger.offer, now);
  member_->hear_of(stranger.address);
}

void Holding::cancel(const Error& reason, Instant now) {
  if (record_->is_done) return;
  if (member_->stock().is_whole()) return finish({});
  close(reason, now);
}

// Memory is made safe before anything that could run out of it.
void Holding::close(const Error& reason, const Status& verdict, Instant now) {
  if (record_->is_closed) return;
  const bool is_whole = member_->stock().is_whole() && verdict;
  manifest_reader_.reset();
  const Status stopped = stop_reading();
  const Status revoked = shelf_.revoke();
  record_->closing = !stopped ? stopped : !revoked ? revoked : verdict;
  record_->is_closed = true;
  if (!record_->is_done) finish(is_whole || !stopped ? stopped : Status(tl::unexpected(reason)));
  try {
    member_->stop();
    send_letters(now);
  } catch (const std::bad_alloc&) {
    return;  // Its neighbours notice the silence instead.
  }
}

void Holding::finish(Status outcome) {
  record_->outcome = std::move(outcome);
  record_->is_done = true;
  request_.commitment.reset();
  record_->doorbell.ring();
  if (shared_.callers_doorbell != nullptr) shared_.callers_doorbell->ring();
}

void Holding::send_letters(Instant now) {
  for (const Letter& letter : member_->take_letters()) {
    if (letter.message.header.kind != Kind::ask || may_follow(letter.to))
      shared_.mail.send(letter, now);
  }
}

Error Holding::refusal(std::string_view difference) const {
  return {Errc::invalid_argument,
          fmt::format("version {} of weights '{}' at {} does not fit these tensors: {}; nothing "
                      "was written",
                      request_.version, request_.name, member_->stranger().address.to_string(),
                      difference.empty() ? "the names or sizes differ" : difference)};
}

Error Holding::timeout_error() const {
  const Stock& stock = member_->stock();
  const double seconds = std::chrono::duration<double>(request_.timeout).count();
  const std::optional<std::uint64_t> other = member_->other_version();
  const std::string instead = other ? fmt::format("; a peer has version {}", *other) : "";
  if (stock.offer.number == 0) {
    return {
        Errc::not_found,
        fmt::format("no seed offered version {} of weights '{}' within {} s (the first is {}){}",
                    stock.version, stock.name, seconds, request_.seeds[0].to_string(), instead)};
  }
  const bool is_of_device = last_failure_ && last_failure_->code() == Errc::device_failed;
  return {is_of_device ? Errc::device_failed : Errc::peer_failed,
          fmt::format("version {} of weights '{}' stopped at {} of {} bytes: for {} s no node gave "
                      "the rest{}{}{}",
                      stock.version, stock.name, stock.have_bytes, stock.total_bytes, seconds,
                      instead, last_failure_ ? "; the last read failed: " : "",
                      last_failure_ ? last_failure_->message() : "")};
}

}  // namespace stile::weights
