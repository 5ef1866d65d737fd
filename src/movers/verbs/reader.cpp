#include "movers/verbs/reader.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "os/boot_time.hpp"
#include "os/timely.hpp"

namespace stile::movers::verbs {
namespace {

constexpr std::size_t kReadsInAWave = ReadPair::kDepth / 4;
constexpr std::size_t kMostWaves = 16;
constexpr std::size_t kRoomBytes = Reader::kBufferBytes / Reader::kRooms;

ibv_send_wr read_of(std::uint64_t address, std::uint32_t key, ibv_sge& into) {
  ibv_send_wr request{.sg_list = &into, .num_sge = 1, .opcode = IBV_WR_RDMA_READ};
  request.wr.rdma = {address, key};
  return request;
}

}  // namespace

void Reader::add(PullId id, std::span<const Read> reads, Duration expires) {
  Job& job = jobs_.emplace_back(Job{.id = id, .unposted = reads, .expires = expires});
  for (const Read& each : reads) job.size_bytes += each.to.size();
  open_bytes_ += job.size_bytes;
  set_reading(!has_failed_);
}

std::size_t Reader::advance(const Equipment& with, std::span<EndedPull> ended) {
  has_failed_ = has_failed_ || !collect(with);
  need_ = Need::nothing;
  while (!has_failed_ && posted_jobs_ < jobs_.size() && waves_.size() < kMostWaves &&
         reads_ + kReadsInAWave <= ReadPair::kDepth) {
    if (!post_wave(with)) break;
  }
  std::size_t told = 0;
  for (; told < ended.size() && landed_jobs_ > 0; --landed_jobs_, --posted_jobs_)
    ended[told++] = end_job(true);
  set_reading(!has_failed_ && !jobs_.empty());
  return told;
}

std::optional<std::size_t> Reader::completed(ReadPair& pair) {
  std::array<ibv_wc, kMostWaves> done{};
  const int count = pair.poll(done);
  if (count < 0) return std::nullopt;
  for (const ibv_wc& each : std::span(done).first(count)) {
    if (each.status == IBV_WC_SUCCESS) continue;
    cards_complaint_ = lanes::rdma::verbs().wc_status_str(each.status);
    return std::nullopt;
  }
  return count;
}

// Waves complete in the order in which they were posted, and so do their flushes.
bool Reader::collect(const Equipment& with) {
  if (waves_.empty()) return true;
  const std::optional<std::size_t> count = completed(*with.pair);
  if (!count) return false;
  for (std::size_t at = 0; at < *count; ++at) {
    const Wave& wave = waves_[read_waves_++];
    if (wave.flush && !post_flush(*with.card, *with.loop, wave)) return false;
  }
  if (flushes_done_ < flushes_posted_) {
    const std::optional<std::size_t> flushed = completed(*with.loop);
    if (!flushed) flushes_posted_ = flushes_done_;
    if (!flushed) return false;
    flushes_done_ += *flushed;
  }
  while (read_waves_ > 0 && (!waves_.front().flush || flushes_done_ > 0)) {
    if (!land_wave()) return false;
  }
  return true;
}

bool Reader::post_flush(const Card& card, ReadPair& loop, const Wave& wave) {
  if (!wave.flush) return true;
  ibv_sge sink = card.sink();
  ibv_send_wr request = read_of(wave.flush->address, wave.flush->key, sink);
  request.send_flags = IBV_SEND_SIGNALED;
  const bool is_posted = loop.post(request);
  flushes_posted_ += is_posted ? 1 : 0;
  return is_posted;
}

bool Reader::land_wave() {
  const Wave& wave = waves_.front();
  for (const Copy& each : wave.copies) {
    if (os::copy_before(jobs_[landed_jobs_].expires, each.from, each.to) != each.from.size())
      return false;
  }
  rail_.totals().read_bytes += wave.size_bytes;
  for (const Copy& each : wave.copies) rail_.totals().copied_bytes += each.from.size();
  if (wave.flush) {
    --flushes_posted_;
    --flushes_done_;
  }
  rooms_freed_ += wave.copies.empty() ? 0 : 1;
  landed_jobs_ += wave.is_last ? 1 : 0;
  reads_ -= wave.reads;
  --read_waves_;
  waves_.pop_front();
  return true;
}

// False if nothing more can be posted now. A card keeps no deadline, but none is begun after it.
bool Reader::post_wave(const Equipment& with) {
  Job& job = jobs_[posted_jobs_];
  has_failed_ = os::boot_time() >= job.expires;
  if (has_failed_) return false;
  MutableBytes room;
  if (with.buffer && rooms_taken_ - rooms_freed_ < kRooms)
    room = with.buffer->pages.bytes().subspan(rooms_taken_ % kRooms * kRoomBytes, kRoomBytes);
  has_failed_ = true;  // Should there be no memory for it.
  Wave& wave = waves_.emplace_back();
  std::array<ibv_sge, kReadsInAWave> places{};
  std::array<ibv_send_wr, kReadsInAWave> requests{};
  bool is_possible = true;
  for (std::size_t& count = wave.reads; count < kReadsInAWave && !job.unposted.empty(); ++count) {
    const Read& read = job.unposted.front();
    const Place source{std::bit_cast<std::byte*>(read.from.address), read.to.size(),
                       read.from.stride};
    const MutableBytes from = source.slice_at(job.position);
    const MutableBytes to = read.to.slice_at(job.position);
    const auto into = place(with, read.to, to.first(std::min(to.size(), from.size())), wave, room);
    is_possible = into.has_value();
    if (!into || into->length == 0) break;
    places.at(count) = *into;
    requests.at(count) = read_of(std::bit_cast<std::uint64_t>(from.data()),
                                 static_cast<std::uint32_t>(read.from.key), places.at(count));
    if (count > 0) requests.at(count - 1).next = &requests.at(count);
    wave.size_bytes += into->length;
    job.position += into->length;
    if (job.position < read.to.size()) continue;
    job.position = 0;
    job.unposted = job.unposted.subspan(1);
  }
  if (wave.reads == 0 || !is_possible) {
    waves_.pop_back();
    has_failed_ = !is_possible;
    return false;
  }
  wave.is_last = job.unposted.empty();
  posted_jobs_ += wave.is_last ? 1 : 0;
  rooms_taken_ += wave.copies.empty() ? 0 : 1;
  reads_ += wave.reads;
  requests.at(wave.reads - 1).send_flags = IBV_SEND_SIGNALED;
  has_failed_ = !with.pair->post(requests.front());
  return !has_failed_;
}

std::optional<ibv_sge> Reader::place(const Equipment& with, const Place& whole, MutableBytes to,
                                     Wave& wave, MutableBytes& room) {
  constexpr std::size_t kLongestReadBytes = 1 << 30;
  const auto element = [](MutableBytes bytes, std::uint32_t key) {
    return ibv_sge{std::bit_cast<std::uint64_t>(bytes.data()),
                   static_cast<std::uint32_t>(bytes.size()), key};
  };
  to = to.first(std::min(to.size(), kLongestReadBytes));
  if (const auto landing = rail_.exposures().landing(*with.card, to)) {
    if (const std::optional<Flush>& flush = landing->flush) {
      if (!with.loop) need_ = Need::loop;
      if (!with.loop || (wave.flush && wave.flush->device != flush->device)) return ibv_sge();
      wave.flush = flush;
    }
    return element(to.first(landing->size_bytes), landing->key);
  }
  if (whole.device != 0) return std::nullopt;
  if (!with.buffer) need_ = Need::buffer;
  if (room.empty()) return ibv_sge();
  const MutableBytes stop = room.first(std::min(room.size(), to.size()));
  wave.copies.push_back({stop, to.data()});
  room = room.subspan(stop.size());
  return element(stop, with.buffer->memory->lkey);
}

// A flush that fails has no better: the port or the memory has gone, some milliseconds ago.
bool Reader::settle(const Card& card, ReadPair& loop) {
  for (; read_waves_ < waves_.size(); ++read_waves_) {
    if (!post_flush(card, loop, waves_[read_waves_])) return true;
  }
  const std::optional<std::size_t> flushed = completed(loop);
  flushes_done_ += flushed.value_or(0);
  return !flushed || flushes_done_ >= flushes_posted_;
}

void Reader::stop() {
  has_failed_ = true;
  set_reading(false);
}

std::size_t Reader::fail_all(std::span<EndedPull> ended) {
  std::size_t told = 0;
  while (told < ended.size() && !jobs_.empty()) ended[told++] = end_job(false);
  return told;
}

EndedPull Reader::end_job(bool ok) {
  const EndedPull ended{jobs_.front().id, ok};
  open_bytes_ -= jobs_.front().size_bytes;
  jobs_.pop_front();
  return ended;
}

void Reader::set_reading(bool is_reading) {
  if (std::exchange(is_reading_, is_reading) == is_reading) return;
  is_reading ? rail_.begin_reading() : rail_.end_reading();
}

}  // namespace stile::movers::verbs
