#include "movers/verbs/reader.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "os/boot_time.hpp"
#include "os/timely.hpp"

namespace stile::movers::verbs {
namespace {

constexpr std::size_t kReadsInAWave = ReadPair::kDepth / Reader::kWaves;
constexpr std::size_t kRoomBytes = Reader::kBufferBytes / Reader::kWaves;

}  // namespace

void Reader::add(PullId id, std::span<const Read> reads, Duration expires) {
  Job& job = jobs_.emplace_back(Job{.id = id, .unposted = reads, .expires = expires});
  for (const Read& each : reads) job.size_bytes += each.to.size();
  open_bytes_ += job.size_bytes;
}

std::size_t Reader::advance(ReadPair& pair, const lanes::rdma::LockedPages* buffer,
                            std::span<EndedPull> ended) {
  std::array<ibv_wc, kWaves> done{};
  const int count = has_failed_ ? 0 : pair.poll(done);
  has_failed_ |= count < 0;
  for (int at = 0; at < count && !has_failed_; ++at)
    has_failed_ = done.at(at).status != IBV_WC_SUCCESS || !land_wave();
  while (!has_failed_ && waves_.size() < kWaves && posted_jobs_ < jobs_.size()) {
    if (!post_wave(pair, buffer)) break;
  }
  std::size_t told = 0;
  for (; told < ended.size() && landed_jobs_ > 0; --landed_jobs_, --posted_jobs_)
    ended[told++] = end_job(true);
  return told;
}

std::size_t Reader::fail_all(std::span<EndedPull> ended) {
  has_failed_ = true;
  posted_jobs_ = landed_jobs_ = 0;
  std::size_t told = 0;
  while (told < ended.size() && !jobs_.empty()) ended[told++] = end_job(false);
  return told;
}

// False if nothing more can be posted now. A card keeps no deadline, but none is begun after it.
bool Reader::post_wave(ReadPair& pair, const lanes::rdma::LockedPages* buffer) {
  Job& job = jobs_[posted_jobs_];
  has_failed_ = os::boot_time() >= job.expires;
  if (has_failed_) return false;
  MutableBytes room;
  if (buffer != nullptr)
    room = buffer->pages.bytes().subspan(waves_posted_ % kWaves * kRoomBytes, kRoomBytes);
  Wave& wave = waves_.emplace_back();
  std::array<ibv_sge, kReadsInAWave> places{};
  std::array<ibv_send_wr, kReadsInAWave> requests{};
  std::size_t count = 0;
  for (wants_a_buffer_ = false; count < kReadsInAWave && !job.unposted.empty(); ++count) {
    const Read& read = job.unposted.front();
    const Place source{std::bit_cast<std::byte*>(read.from.address), read.to.size(),
                       read.from.stride};
    const MutableBytes from = source.slice_at(job.position);
    MutableBytes to = read.to.slice_at(job.position);
    to = to.first(std::min(to.size(), from.size()));
    std::optional<Rail::Keys> keys = rail_.keys_for(to);
    if (!keys) {
      wants_a_buffer_ = buffer == nullptr;
      if (room.empty()) break;
      const MutableBytes stop = room.first(std::min(room.size(), to.size()));
      wave.landings.push_back({stop, to.data()});
      room = room.subspan(stop.size());
      to = stop;
      keys = Rail::Keys{buffer->memory->lkey, std::nullopt};
    }
    places.at(count) = {std::bit_cast<std::uint64_t>(to.data()),
                        static_cast<std::uint32_t>(to.size()), keys->local};
    ibv_send_wr& request = requests.at(count);
    request = {.sg_list = &places.at(count), .num_sge = 1, .opcode = IBV_WR_RDMA_READ};
    request.wr.rdma = {std::bit_cast<std::uint64_t>(from.data()),
                       static_cast<std::uint32_t>(read.from.key)};
    if (count > 0) requests.at(count - 1).next = &request;
    job.position += to.size();
    if (job.position < read.to.size()) continue;
    job.position = 0;
    job.unposted = job.unposted.subspan(1);
  }
  if (count == 0) {
    waves_.pop_back();
    return false;
  }
  wave.is_last = job.unposted.empty();
  posted_jobs_ += wave.is_last ? 1 : 0;
  ++waves_posted_;
  requests.at(count - 1).send_flags = IBV_SEND_SIGNALED;
  has_failed_ = !pair.post(requests.front());
  return !has_failed_;
}

// Waves complete in the order in which they were posted.
bool Reader::land_wave() {
  const Duration expires = jobs_[landed_jobs_].expires;
  const auto land = [&](const Landing& each) {
    return os::copy_before(expires, each.from, each.to) == each.from.size();
  };
  if (!std::ranges::all_of(waves_.front().landings, land)) return false;
  landed_jobs_ += waves_.front().is_last ? 1 : 0;
  waves_.pop_front();
  return true;
}

EndedPull Reader::end_job(bool ok) {
  const EndedPull ended{jobs_.front().id, ok};
  open_bytes_ -= jobs_.front().size_bytes;
  jobs_.pop_front();
  return ended;
}

}  // namespace stile::movers::verbs
