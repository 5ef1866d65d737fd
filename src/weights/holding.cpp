#include "weights/holding.hpp"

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
    : shared_(shared),
      request_(std::move(request)),
      shelf_(std::move(shelf)),
      advanced_at_(now),
      progressed_at_(now) {
  record_->total_bytes = request_.layout.total_bytes();
  record_->is_done = request_.seeds.empty();
  for (const int device : shelf_.devices()) watches_.emplace_back(device);
  if (!request_.seeds.empty()) poll_.emplace(request_.seeds, request_.version, random_word());
}

Status Holding::offer(Digester& digester) {
  const Layout& layout = request_.layout;
  return digester.digest(layout, shelf_, 0, shelf_.digests()).map([&] {
    std::ranges::copy(layout.types(), shelf_.types().begin());
    Stock stock = stock_of(
        {layout.content(shelf_.digests()), digest_of_types(layout.types()), layout.ties()});
    stock.have_bytes = stock.total_bytes;
    member_ = Member(std::move(stock));
  });
}

Stock Holding::stock_of(const OfferId& offer) const {
  return {.self = shared_.node.incarnation(),
          .lanes = shared_.node.address().lanes,
          .name = request_.name,
          .version = request_.version,
          .total_bytes = request_.layout.total_bytes(),
          .catalogue = shelf_.catalogue(),
          .offer = offer};
}

Report Holding::report() const {
  const bool is_whole = member_ && member_->stock().is_whole();
  const bool is_growing = member_ && !is_whole && member_->stock().have_bytes > 0 &&
                          advanced_at_ - member_->progressed_at() < kReadStall;
  return {.has_name = 1,
          .is_whole = static_cast<std::uint8_t>(is_whole),
          .is_growing = static_cast<std::uint8_t>(is_growing),
          .version = request_.version,
          .layout = request_.layout.digest(),
          .offer = member_ ? member_->stock().offer : OfferId(),
          .manifest = shelf_.manifest(),
          .manifest_bytes = shelf_.manifest_bytes()};
}

// A node's drain waits only for the fetches that had begun. To later ones it is as if dead.
bool Holding::may_follow(std::uint64_t process) const {
  return !request_.commitment || shared_.commitments.cover(process, *request_.commitment);
}

void Holding::handle(const Address& from, const Message& message, Instant now) {
  if (message.is_answer() && !may_follow(from.incarnation)) return;
  member_->handle(from, message, now);
}

// A step that closes it, or refuses its offer, leaves the later ones no member.
void Holding::advance(Instant now) {
  const node::AcceptedStep step;
  progressed_at_ = excused(progressed_at_, now - std::exchange(advanced_at_, now), now);
  if (!record_->is_done && !misfit_) poll_seeds(now);
  if (member_) settle_dispute(now);
  if (member_) take_reads(now);
  if (member_) {
    const bool was_fetching = member_->state() == Member::State::fetching;
    member_->advance(now);
    if (was_fetching) progressed_at_ = member_->progressed_at();
    record_->landed_bytes = member_->stock().have_bytes;
    issue_reads(now);
  }
  if (member_) send_letters(now);
  if (!record_->is_done) conclude(now);
}

Instant Holding::deadline() const {
  const Instant members = member_ ? member_->deadline() : kNever;
  return record_->is_done ? members : std::min(members, advanced_at_ + kHeartbeat);
}

void Holding::poll_seeds(Instant now) {
  const bool had_choice = poll_->choice().has_value();
  std::erase_if(inquiries_, [&](const auto& entry) {
    if (entry.second->outcome) take_answer(entry.first, *entry.second, now);
    return entry.second->outcome.has_value();
  });
  if (poll_->dissenter()) return close(disagreement(), now);
  if (!poll_->choice() && poll_->are_all_of_other_releases()) return close(release_error(), now);
  if (poll_->choice() && !had_choice) progressed_at_ = now;
  if (is_offer_lost(now) && poll_->choose_again(now)) begin_again(now);
  if (!record_->is_closed && !member_ && poll_->may_read(now)) join(now);
  if (record_->is_closed || misfit_) return;
  if (member_)
    for (const Address& seed : poll_->take_holders()) member_->add_seed(seed);
  // One that has just joined has no source yet, and has only now heard from its seeds.
  const bool is_cut_off = member_ && member_->state() == Member::State::fetching &&
                          member_->is_cut_off(now) && now - progressed_at_ >= kSourceSilence;
  for (const std::size_t seed : poll_->take_questions(is_cut_off || is_offer_lost(now), now))
    inquiries_[seed] = shared_.inquirer.ask(request_.seeds[seed], request_.name, now);
}

void Holding::take_answer(std::size_t seed, const Inquiry& inquiry, Instant now) {
  if (!*inquiry.outcome) return poll_->handle_failure(seed, inquiry.outcome->error());
  if (!may_follow(inquiry.process))
    return poll_->handle_failure(seed, Error(Errc::closed, "it is being drained"));
  // A node has the service only from its first offer or fetch on.
  const std::optional<Report> report =
      inquiry.result.status == Errc::ok ? inquiry.result.as<Report>() : Report();
  if (!report || report->format != kFormat) return poll_->handle_other_release(seed);
  poll_->handle_report(seed, inquiry.process, *report, now);
}

void Holding::join(Instant now) {
  const Layout& layout = request_.layout;
  const Report& chosen = poll_->choice()->report;
  if (chosen.layout != layout.digest()) return refuse({}, now);
  // Tensors that are tied here are written once, so the offer's must be the same bytes.
  if (layout.ties() != 0 && layout.ties() != chosen.offer.ties)
    return close(refusal("tensors share memory here, and not as they do there"), now);
  if (chosen.offer.types == digest_of_types(layout.types()))
    std::ranges::copy(layout.types(), shelf_.types().begin());
  has_types_ = chosen.offer.types == digest_of_types(shelf_.types());
  member_ = Member(stock_of(chosen.offer), {request_.timeout, progressed_at_, random_word()}, now);
}

void Holding::refuse(Misfit misfit, Instant now) {
  if (const Status quiet = stop_reading(); !quiet) return close(quiet.error(), now);
  leave(now);
  misfit.until = now + std::min(kReadStall, request_.timeout);
  misfit_ = misfit;
  manifest_reader_.emplace(shared_.node, shared_.doorbell, *poll_->choice());
}

bool Holding::is_offer_lost(Instant now) const {
  return member_ && !member_->stock().is_whole() &&
         now - member_->progressed_at() >= std::min(kOfferLost, request_.timeout / 2);
}

// The bytes of the first offer are about to be overwritten, so their keys end here. The timeout
// runs on.
void Holding::begin_again(Instant now) {
  leave(now);
  record_->landed_bytes = 0;
  Result<Shelf> shelf = stop_reading().and_then([&] { return shelf_.revoke(); }).and_then([&] {
    return Shelf::open(shared_.node, request_.layout, true);
  });
  if (!shelf) return close(shelf.error(), now);
  shelf_ = std::move(*shelf);
}

void Holding::leave(Instant now) {
  if (!member_) return;
  try {
    member_->stop();
    send_letters(now);
    member_.reset();
  } catch (const std::bad_alloc&) {
    member_.reset();  // Its neighbours notice the silence instead.
  }
}

bool Holding::has_succeeded() const {
  return member_ && member_->stock().is_whole() && poll_->is_settled();
}

void Holding::conclude(Instant now) {
  if (misfit_) {
    const std::optional<Bytes> manifest = manifest_reader_->poll();
    if (manifest || now >= misfit_->until)
      close(refusal(name_difference(manifest.value_or(Bytes()))), now);
    return;
  }
  const bool is_overdue = now - progressed_at_ >= request_.timeout;
  if (!member_) {
    if (is_overdue) close(timeout_error(), now);
  } else if (member_->state() == Member::State::timed_out) {
    close(timeout_error(), now);
  } else if (member_->state() == Member::State::whole && (has_succeeded() || is_overdue)) {
    finish({});  // A seed that has been silent for the whole timeout is as if dead.
  }
}

void Holding::cancel(const Error& reason, Instant now) {
  if (record_->is_done) return;
  if (has_succeeded()) return finish({});
  close(reason, now);
}

// Memory is made safe before anything that could run out of it.
void Holding::close(const Error& reason, const Status& verdict, Instant now) {
  if (record_->is_closed) return;
  manifest_reader_.reset();
  const Status stopped = stop_reading();
  const Status revoked = shelf_.revoke();
  record_->closing = !stopped ? stopped : !revoked ? revoked : verdict;
  record_->is_closed = true;
  if (!record_->is_done)
    finish((has_succeeded() && verdict) || !stopped ? stopped : Status(tl::unexpected(reason)));
  leave(now);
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
    if (letter.message.header.kind != Kind::ask || may_follow(letter.to.incarnation))
      shared_.mail.send(letter, now);
  }
}

}  // namespace stile::weights
