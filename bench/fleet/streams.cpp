#include "bench/fleet/streams.hpp"

#include <sys/socket.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

namespace stile::bench::fleet {
namespace {

iovec piece_of(std::span<const std::byte> bytes) {
  return {const_cast<std::byte*>(bytes.data()), bytes.size()};
}

// Reads what is wanted straight into its place, and what follows it in the same call. `go_on` says
// what is wanted next. A short read has emptied the socket, so no call is spent on learning that.
bool read_into(int descriptor, std::span<std::byte>& wanted, std::span<std::byte> scratch,
               const auto& go_on) {
  for (;;) {
    const std::array pieces = {piece_of(wanted), piece_of(scratch)};
    const ssize_t got = readv(descriptor, pieces.data(), pieces.size());
    if (got <= 0) return got < 0 && errno == EAGAIN;
    const std::size_t in_place = std::min<std::size_t>(got, wanted.size());
    std::span<std::byte> rest = scratch.first(got - in_place);
    const bool is_emptied = rest.size() < scratch.size();
    for (wanted = wanted.subspan(in_place); wanted.empty();) {
      if (!go_on()) return false;
      const std::size_t bytes = std::min(rest.size(), wanted.size());
      std::memcpy(wanted.data(), rest.data(), bytes);
      wanted = wanted.subspan(bytes);
      rest = rest.subspan(bytes);
    }
    if (is_emptied) return true;
  }
}

}  // namespace

void OutStream::queue(std::uint64_t tag, Departure& departure, RegionKey key,
                      std::span<const std::byte> blocks) {
  const replay::Train& train = departure.train;
  const TrainHeader header{key, departure.offset, train.blocks, train.block_bytes};
  trains_.push_back({tag, &departure, header, blocks, train.blocks});
}

void OutStream::fail() {
  for (const Queued& train : trains_) {
    completions_.insert(completions_.end(), train.unanswered,
                        {.tag = train.tag, .code = Errc::peer_failed});
  }
}

bool OutStream::write() {
  for (; has_more_to_write(); ++written_, written_bytes_ = 0) {
    const Queued& train = trains_[written_];
    const std::size_t of_header = std::min(written_bytes_, sizeof train.header);
    std::array pieces = {piece_of(std::as_bytes(std::span(&train.header, 1)).subspan(of_header)),
                         piece_of(train.blocks.subspan(written_bytes_ - of_header))};
    const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
    if (written_bytes_ == 0) train.departure->connected = ledger_.now();
    const ssize_t sent = sendmsg(descriptor(), &message, MSG_NOSIGNAL);
    if (sent < 0) return errno == EAGAIN;
    written_bytes_ += sent;
    if (written_bytes_ < sizeof train.header + train.blocks.size()) break;
  }
  return true;
}

bool OutStream::read(std::span<std::byte> scratch) {
  return read_into(descriptor(), wanted_, scratch, [this] {
    if (trains_.empty()) return false;
    completions_.push_back({.tag = trains_.front().tag, .value = answer_});
    wanted_ = std::as_writable_bytes(std::span(&answer_, 1));
    if (--trains_.front().unanswered > 0) return true;
    trains_.erase(trains_.begin());
    return written_-- > 0;
  });
}

bool InStream::write() {
  if (answers_.empty()) return true;
  const auto bytes = std::as_bytes(std::span(answers_)).subspan(written_bytes_);
  const ssize_t sent = send(descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (sent < 0) return errno == EAGAIN;
  written_bytes_ += sent;
  if (sent < std::ssize(bytes)) return true;
  answers_.clear();
  written_bytes_ = 0;
  return true;
}

bool InStream::read(std::span<std::byte> scratch) {
  return read_into(descriptor(), wanted_, scratch, [this] { return go_on(); }) && write();
}

bool InStream::go_on() {
  const replay::Train train{.blocks = header_.blocks, .block_bytes = header_.block_bytes};
  if (blocks_begun_ == 0) {
    const auto fits = [this](std::uint64_t bytes) { return bytes <= region_.size(); };
    if (header_.key != key_ || train.blocks == 0 || train.block_bytes == 0 ||
        !fits(header_.offset) || !fits(train.block_bytes) ||
        train.blocks > region_.size() / train.block_bytes ||
        !fits(header_.offset + slot_offset(train, train.blocks))) {
      return false;
    }
    answers_.reserve(train.blocks);
  } else {
    answers_.push_back((*reinterpret_cast<std::uint64_t*>(&region_[header_.offset]))++);
  }
  if (blocks_begun_ < train.blocks) {
    wanted_ =
        region_.subspan(header_.offset + slot_offset(train, blocks_begun_++), train.block_bytes);
  } else {
    blocks_begun_ = 0;
    wanted_ = std::as_writable_bytes(std::span(&header_, 1));
  }
  return true;
}

}  // namespace stile::bench::fleet
