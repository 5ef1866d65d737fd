#include "cq.hpp"

#include <algorithm>
#include <cstring>
#include <optional>
#include <span>

namespace stile::fabric {
namespace {

/// Each format begins with the one before it. 0 means that there is no such format.
std::size_t entry_bytes(fi_cq_format format) {
  switch (format) {
    case FI_CQ_FORMAT_UNSPEC:
    case FI_CQ_FORMAT_CONTEXT:
      return sizeof(fi_cq_entry);
    case FI_CQ_FORMAT_MSG:
      return sizeof(fi_cq_msg_entry);
    case FI_CQ_FORMAT_DATA:
      return sizeof(fi_cq_data_entry);
    case FI_CQ_FORMAT_TAGGED:
      return sizeof(fi_cq_tagged_entry);
  }
  return 0;
}

int error_number(Errc code) {
  switch (code) {
    case Errc::bad_key:
      return FI_EKEYREJECTED;
    case Errc::out_of_bounds:
    case Errc::access_denied:
      return FI_EACCES;
    case Errc::misaligned:
      return FI_EINVAL;
    case Errc::cancelled:
      return FI_ECANCELED;
    case Errc::peer_failed:
      return FI_EHOSTUNREACH;
    case Errc::peer_restarted:
      return FI_ECONNRESET;
    case Errc::origin_failed:
      return FI_ENOMEM;
    default:
      return FI_EIO;
  }
}

/// As much as fits, and a NUL. Gives the bytes that it wrote.
std::size_t copy_text(std::string_view text, std::span<char> into) {
  const std::size_t length = std::min(text.size(), into.size() - 1);
  std::memmove(into.data(), text.data(), length);
  into[length] = '\0';
  return length + 1;
}

const char* explain(fid_cq* /*queue*/, int code, const void* message, char* into,
                    std::size_t room) noexcept {
  thread_local std::array<char, kMaxErrorBytes> own;
  const std::span<char> buffer = into == nullptr || room == 0 ? own : std::span(into, room);
  copy_text(
      message != nullptr ? static_cast<const char*>(message) : describe(static_cast<Errc>(code)),
      buffer);
  return buffer.data();
}

// Nothing here is a received message, so nothing has a source.
ssize_t without_sources(ssize_t count, fi_addr_t* sources) {
  if (count > 0) std::fill_n(sources, count, FI_ADDR_NOTAVAIL);
  return count;
}

}  // namespace

int Cq::open(Domain& domain, fi_cq_attr& attr, fid_cq** out, void* context) {
  if (!is_private(attr.wait_obj) || !within(attr.flags, FI_AFFINITY) ||
      entry_bytes(attr.format) == 0) {
    return -FI_ENOSYS;
  }
  if (attr.format == FI_CQ_FORMAT_UNSPEC) attr.format = FI_CQ_FORMAT_CONTEXT;
  return create(out, context, domain, attr);
}

Cq::Cq(Domain& domain, const fi_cq_attr& attr)
    : domain_(domain),
      entry_bytes_(entry_bytes(attr.format)),
      capacity_(attr.size != 0 ? attr.size : kMaxOperations) {
  static fi_ops_cq table{.size = sizeof table,
                         .read = kCall<&Cq::read>,
                         .readfrom = kCall<&Cq::read_from>,
                         .readerr = kCall<&Cq::read_error>,
                         .sread = kCall<&Cq::await>,
                         .sreadfrom = kCall<&Cq::await_from>,
                         .signal = kCall<&Cq::signal>,
                         .strerror = explain};
  ops = &table;
}

void Cq::record(std::list<Outcome>& outcome) {
  if (outcome.front().error) ++errors_;
  if (outcome.front().error || outcome.front().announce) entries_.splice(entries_.end(), outcome);
}

ssize_t Cq::take(void* into, std::size_t count) {
  if (entries_.empty()) return -FI_EAGAIN;
  if (entries_.front().error) return -FI_EAVAIL;
  std::size_t taken = 0;
  for (; taken < count && !entries_.empty() && !entries_.front().error; ++taken) {
    const fi_cq_tagged_entry entry{entries_.front().context, entries_.front().flags};
    std::memcpy(static_cast<std::byte*>(into) + taken * entry_bytes_, &entry, entry_bytes_);
    entries_.pop_front();
  }
  return static_cast<ssize_t>(taken);
}

ssize_t Cq::read(void* into, std::size_t count) {
  const auto held = domain_->progress().lock();
  domain_->progress().collect();
  return take(into, count);
}

ssize_t Cq::read_from(void* into, std::size_t count, fi_addr_t* sources) {
  return without_sources(read(into, count), sources);
}

// A threshold is a hint, which a provider may return ahead of.
ssize_t Cq::await(void* into, std::size_t count, const void* /*condition*/, int timeout_ms) {
  ssize_t result = -FI_EAGAIN;
  std::optional<std::uint64_t> signals_before;
  (void)domain_->progress().wait(timeout_ms, [&] {
    if (signals_before && signals_before != signals_) return true;
    result = take(into, count);
    if (result != -FI_EAGAIN) return true;
    if (signals_before) return false;
    if (unused_signals_ > 0) {
      --unused_signals_;
      return true;
    }
    signals_before = signals_;
    ++waits_;
    return false;
  });
  if (!signals_before) return result;

  const auto held = domain_->progress().lock();
  if (signals_before == signals_) {
    --waits_;
  } else if (result != -FI_EAGAIN) {
    ++unused_signals_;  // The signal came as this wait ended anyway.
  }
  return result;
}

ssize_t Cq::await_from(void* into, std::size_t count, fi_addr_t* sources, const void* condition,
                       int timeout_ms) {
  return without_sources(await(into, count, condition, timeout_ms), sources);
}

int Cq::signal() {
  const auto held = domain_->progress().lock();
  ++(std::exchange(waits_, 0) > 0 ? signals_ : unused_signals_);
  domain_->progress().wake();
  return FI_SUCCESS;
}

ssize_t Cq::read_error(fi_cq_err_entry* into, std::uint64_t /*flags*/) {
  const auto held = domain_->progress().lock();
  domain_->progress().collect();
  if (entries_.empty()) return -FI_EAGAIN;
  const Outcome& outcome = entries_.front();
  if (!outcome.error) return -FI_EAGAIN;

  fi_cq_err_entry entry{.op_context = outcome.context,
                        .flags = outcome.flags,
                        .err = error_number(outcome.error->code()),
                        .prov_errno = static_cast<int>(outcome.error->code())};
  // Before 1.5 the entry ended with err_data, and a caller could not bring a buffer.
  const bool legacy = domain_->api_version() < FI_VERSION(1, 5);
  if (!legacy && into->err_data_size != 0 && into->err_data != nullptr) {
    entry.err_data = into->err_data;
    entry.err_data_size = copy_text(outcome.error->message(),
                                    {static_cast<char*>(into->err_data), into->err_data_size});
  } else {
    // The size stays 0. Otherwise the next call with this entry would seem to bring a buffer.
    entry.err_data = last_message_.data();
    copy_text(outcome.error->message(), last_message_);
  }
  // Later releases have added fields, which a caller that was built with an earlier one lacks.
  std::memcpy(into, &entry,
              offsetof(fi_cq_err_entry, err_data_size) + (legacy ? 0 : sizeof entry.err_data_size));
  entries_.pop_front();
  --errors_;
  return 1;
}

}  // namespace stile::fabric
