// A holding's reads. Only what has been checked joins the prefix, and so is passed on.
#include <fmt/core.h>

#include <algorithm>

#include "weights/holding.hpp"

namespace stile::weights {

Result<std::optional<std::size_t>> Holding::find_changed_chunk(ByteRange range) {
  const std::size_t first = range.offset / kChunkBytes;
  std::vector<Digest> found(chunks_in(range.size_bytes));
  if (const Status read = shared_.digester.digest(request_.layout, shelf_, first, found); !read)
    return tl::unexpected(read.error());
  const auto changed = std::ranges::mismatch(found, shelf_.digests().subspan(first)).in1;
  if (changed == found.end()) return std::nullopt;
  return first + static_cast<std::size_t>(changed - found.begin());
}

// The follower's own program may have done it, so its word is not enough.
void Holding::settle_dispute(Instant now) {
  const std::optional<std::size_t> chunk = member_->take_dispute();
  if (!chunk) return;
  const Result<std::optional<std::size_t>> changed = find_changed_chunk({*chunk * kChunkBytes, 1});
  if (changed ? !*changed : changed.error().code() != Errc::invalid_argument) return;
  const Error error(Errc::invalid_argument,
                    fmt::format("{} was changed while {} was being served from it; no peer took "
                                "the changed bytes; close an offer, or wait for a fetch, before "
                                "its tensors change",
                                name_tensors_of(*chunk), name_version()));
  // The tensors of a fetch that has succeeded are its program's to change.
  close(error, poll_ && record_->is_done ? Status() : tl::unexpected(error), now);
}

void Holding::take_reads(Instant now) {
  const std::optional<Source> source = member_->source();
  if (!reader_ || !source || source->era != reader_->source().era) return;
  const Layout& layout = request_.layout;
  // One at a time, so that its successor is on its way while the next is hashed.
  if (const std::optional<ByteRange> landed = reader_->poll()) {
    shared_.doorbell.ring();
    const Result<std::optional<std::size_t>> changed = find_changed_chunk(*landed);
    if (!changed) return fail_read(changed.error());
    if (const std::optional<std::size_t> chunk = *changed) {
      last_failure_ = Error(Errc::peer_failed,
                            fmt::format("{} at {} has changed since it was offered",
                                        name_tensors_of(*chunk), source->address.to_string()));
      return member_->handle_mismatch(*chunk);
    }
    // The chunks' digests came from relays, and only this one from a seed.
    const bool is_last = landed->offset + landed->size_bytes == layout.total_bytes();
    if (is_last && layout.content(shelf_.digests()) != member_->stock().offer.content) {
      return close({Errc::peer_failed,
                    fmt::format("a relay gave other bytes for {} than its seed has, with digests "
                                "to match; fetch it again",
                                name_version())},
                   now);
    }
    member_->handle_landed(now);
    last_failure_.reset();
  }
  if (const std::optional<Error>& error = reader_->error()) {
    return fail_read(error->with_message(
        fmt::format("from {}: {}", source->address.to_string(), error->message())));
  }
  if (!has_types_ && reader_->is_ready()) take_types(now);
}

void Holding::fail_read(const Error& error) {
  last_failure_ = error;
  member_->handle_failed_read();
}

// They are the offer's, and not the source's own, which may be plain bytes.
void Holding::take_types(Instant now) {
  const std::span<const Digest> types = reader_->types();
  if (digest_of_types(types) != member_->stock().offer.types)
    return fail_read({Errc::peer_failed, "a relay gave other types than the seed has"});
  if (const std::optional<std::size_t> tensor = request_.layout.find_other_type(types))
    return refuse({tensor, types[*tensor]}, now);
  std::ranges::copy(types, shelf_.types().begin());
  has_types_ = true;
}

void Holding::issue_reads(Instant now) {
  const std::optional<Source> source = member_->source();
  if (reader_ && (!source || source->era != reader_->source().era)) {
    if (const Status quiet = stop_reading(); !quiet) return close(quiet.error(), now);
  }
  // A source that has no bytes yet may lack the types too.
  if (!source || (!has_types_ && source->have_bytes == 0)) return;
  if (!reader_) {
    reader_.emplace(shared_.node, shared_.doorbell, request_.layout, shelf_.digests(), *source,
                    !has_types_);
    const std::lock_guard lock(record_->mutex);
    record_->source = source->address;
  }
  while (has_types_ && reader_->is_ready()) {
    const std::optional<ByteRange> range = member_->next_read(now);
    if (!range) break;
    has_written_ = true;
    reader_->read(*range);
  }
}

// A copy that a hung device finishes later could land over the next source's bytes.
Status Holding::stop_reading() {
  if (!reader_) return {};
  reader_.reset();
  if (std::ranges::none_of(watches_, &DeviceWatch::may_still_be_copying)) return {};
  try {
    return fail(Errc::device_failed,
                fmt::format("a GPU that holds weights '{}' has hung, and may yet write to them",
                            request_.name));
  } catch (const std::bad_alloc&) {
    return fail(Errc::device_failed);
  }
}

}  // namespace stile::weights
