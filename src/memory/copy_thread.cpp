#include "memory/copy_thread.hpp"

#include <pthread.h>
#include <sys/prctl.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "memory/page_batch.hpp"
#include "os/boot_time.hpp"

namespace stile::memory {
namespace {

using namespace std::chrono_literals;
using cuda::Code;

// No copy of a batch is seen to end before the last, so a larger one would delay the first's bytes.
constexpr std::size_t kBatchBytes = 2 << 20;

// Naps grow by a sixteenth while nothing happens, so a long wait costs little, and ends little
// late.
constexpr Duration kShortestNap = 20us;
constexpr Duration kLongestNap = 1ms;

// Events mostly fire in the order of their copies, so only the oldest is asked about at every turn.
// Each other is asked after a quarter of the time that it has waited, up to this much for each one
// that waits.
constexpr Duration kLongestPauseForEach = 125us;

std::size_t size_of(const Copy& copy) {
  std::size_t bytes = 0;
  for (const DevicePages& pages : copy.pages) bytes += pages.count * pages.page_bytes;
  return bytes;
}

bool is_callers_fault(Code code) {
  return code == Code::invalid_value || code == Code::invalid_handle ||
         code == Code::captured_event;
}

// The event may be another device's, so its error says nothing about ours.
Errc blame_for(Code of_an_event) {
  return is_callers_fault(of_an_event) ? Errc::invalid_argument : Errc::device_failed;
}

}  // namespace

CopyThread::CopyThread(const Driver& driver, int ordinal, std::shared_ptr<CopyQueue> queue,
                       const CopierOptions& options)
    : driver_(driver),
      ordinal_(ordinal),
      queue_(std::move(queue)),
      pins_(!options.only_watches),
      recordings_(driver_, options.buffers) {
  pending_.reserve(options.buffers);
  for (Stream& stream : streams_) {
    for (Batch& batch : stream.batches) batch.jobs.reserve(options.buffers);
  }
}

void CopyThread::run() {
  ::pthread_setname_np(::pthread_self(), "stile-copier");
  ::prctl(PR_SET_TIMERSLACK, 1000UL);  // By default each nap would take 50 us longer.
  if (open()) serve();
  if (drain()) {
    queue_->set_drained();
    release();
  }
  if (pinned_) queue_->pool().never_unmap();
  queue_->leave();
}

bool CopyThread::succeeds(Code code, const char* step) {
  if (code != Code::ok) queue_->fail({step, driver_.name_of(code)});
  return code == Code::ok;
}

bool CopyThread::open() {
  const auto opens = [&](Code code) { return succeeds(code, "being opened"); };
  // In any other mode, our calls would spoil a graph that the application is capturing.
  int mode = cuda::kRelaxedCapture;
  int least = 0;
  int greatest = 0;
  if (!opens(driver_.exchange_capture_mode(&mode)) ||
      !opens(driver_.get_device(&device_, ordinal_)) ||
      !opens(driver_.retain_context(&context_, device_)) || !opens(driver_.set_context(context_)) ||
      !opens(driver_.stream_priorities(&least, &greatest))) {
    return false;
  }
  for (Stream& stream : streams_) {
    // A blocking stream would wait for the application's default stream, and hold it up.
    if (!opens(driver_.create_stream(&stream.handle, cuda::kNonBlockingStream, greatest))) {
      return false;
    }
    for (Batch& batch : stream.batches) {
      if (!opens(driver_.create_event(&batch.end, cuda::kUntimedEvent))) return false;
    }
  }
  if (!pins_) return true;
  if (!opens(driver_.keep_to_what_works_on(device_))) return false;
  const MutableBytes pool = queue_->pool().bytes();
  pinned_ = succeeds(driver_.pin(pool.data(), pool.size(), 0), "pinning buffers");
  return pinned_;
}

void CopyThread::serve() {
  for (std::optional<Duration> nap; queue_->is_open();) {
    const std::size_t known = pending_.size();
    queue_->await(nap, pending_);
    hold_recordings(std::span(pending_).subspan(known));
    bool changed = false;
    for (Stream& stream : streams_) changed |= end_batches(stream);
    changed |= review_pending();
    changed |= start_batch(Direction::to_device);
    changed |= start_batch(Direction::to_host);

    const Duration last = nap.value_or(0s);
    if (pending_.empty() && streams_[0].in_flight() + streams_[1].in_flight() == 0) {
      nap.reset();
    } else {
      nap = changed ? 0s : std::clamp(last + last / 16, kShortestNap, kLongestNap);
    }
  }
}

bool CopyThread::end_batches(Stream& stream) {
  const std::size_t before = stream.ended;
  for (; stream.in_flight() > 0; ++stream.ended) {
    const Batch& batch = stream.batches[stream.ended % kBatchesInFlight];
    const Code code = driver_.query_event(batch.end);
    if (code == Code::not_ready || !succeeds(code, "copying")) break;
    queue_->end(batch.jobs);
  }
  return stream.ended != before;
}

// An event that has fired needs no holding, and one that is unfit is found out by the next query.
void CopyThread::hold_recordings(std::span<const Job> jobs) {
  for (const Job& job : jobs) {
    if (!job->is_unheld || !queue_->is_open()) continue;
    if (driver_.query_event(job->copy.after) == Code::not_ready && queue_->is_open()) {
      const Code code = recordings_.hold(job->copy.after, job->held);
      if (code != Code::ok) job->code = blame_for(code);
    }
    queue_->set_held(job);
  }
}

// We ask about an event rather than make the copies' stream wait for it. Such a wait could not be
// cancelled, would hold up the copies behind it, and would look like a hung device.
bool CopyThread::review_pending() {
  cuda::Event asked = nullptr;  // The copies of one transfer come together, and share its event.
  Code answer = Code::ok;
  const auto ask = [&](cuda::Event event) {
    if (event != asked) answer = driver_.query_event(asked = event);
    return answer;
  };
  const Instant now = Instant::clock::now();
  const Duration longest_pause = kLongestPauseForEach * std::ssize(pending_);
  bool is_oldest = true;
  const auto ends = [&](const Job& job) {
    if (job->cancelled) {
      job->code = Errc::cancelled;
    } else if (job->code == Errc::ok) {
      // Once a copy has been reported as failed, its event may have been destroyed.
      if (!job->awaits_event || !queue_->is_open()) return false;
      if (!is_oldest && now < job->ask_again_at && job->copy.after != asked) return false;
      if (ask(job->copy.after) == Code::ok && job->held != nullptr) ask(job->held);
      if (answer == Code::not_ready) {
        is_oldest = false;
        job->first_asked_at = std::min(job->first_asked_at, now);
        job->ask_again_at = now + std::min((now - job->first_asked_at) / 4, longest_pause);
        return false;
      }
      if (answer != Code::ok) job->code = blame_for(answer);
    }
    recordings_.let_go(job->held);
    if (job->code == Errc::ok) {
      job->awaits_event = false;
      return false;
    }
    queue_->end({&job, 1});
    return true;
  };
  return std::erase_if(pending_, ends) > 0;
}

bool CopyThread::start_batch(Direction direction) {
  Stream& stream = streams_[static_cast<std::size_t>(direction)];
  if (pending_.empty() || stream.in_flight() == kBatchesInFlight || !queue_->is_open())
    return false;
  Batch& batch = stream.batches[stream.issued % kBatchesInFlight];
  batch.jobs.clear();
  std::size_t bytes = 0;
  const Duration now = os::boot_time();
  const std::size_t taken = std::erase_if(pending_, [&](const Job& job) {
    if (bytes >= kBatchBytes || job->copy.direction != direction || job->awaits_event ||
        job->cancelled) {
      return false;
    }
    if (now > job->copy.expires) {
      job->code = Errc::try_again;
      queue_->end({&job, 1});
    } else {
      bytes += size_of(job->copy);
      batch.jobs.push_back(job);
    }
    return true;
  });
  if (!batch.jobs.empty()) {
    issue(stream.handle, batch);
    ++stream.issued;
  }
  return taken > 0;
}

void CopyThread::issue(cuda::Stream stream, Batch& batch) {
  PageBatch pages(driver_, stream);
  for (const Job& job : batch.jobs) pages.add(job->copy);
  const Code code = pages.finish();
  if (is_callers_fault(code) || code == PageBatch::kExpired) {
    // One copy's bad page or expiry must not fail its neighbours, so each goes again by itself.
    // Pages that were issued already are copied twice, which nobody can see before the batch has
    // ended.
    for (const Job& job : batch.jobs) {
      pages.add(job->copy);
      const Code alone = pages.finish();
      if (is_callers_fault(alone)) {
        job->code = Errc::invalid_argument;
      } else if (alone == PageBatch::kExpired) {
        job->code = Errc::try_again;
      } else if (!succeeds(alone, "copying")) {
        return;
      }
    }
  } else if (!succeeds(code, "copying")) {
    return;
  }
  succeeds(driver_.record_event(batch.end, stream), "copying");
}

// False if the device may still be at work: an error does not say that it has stopped.
bool CopyThread::drain() {
  for (const Stream& stream : streams_) {
    if (stream.in_flight() == 0) continue;
    for (Code code{}; (code = driver_.query_stream(stream.handle)) != Code::ok;) {
      if (code != Code::not_ready) return false;
      // With its owner gone, the process still has to learn when the doubt ends.
      std::this_thread::sleep_for(queue_->is_abandoned() ? 20 * kLongestNap : kLongestNap);
    }
  }
  return true;
}

void CopyThread::release() {
  for (const Job& job : pending_) recordings_.let_go(job->held);
  recordings_.release();
  if (pinned_) pinned_ = driver_.unpin(queue_->pool().bytes().data()) != Code::ok;
  for (const Stream& stream : streams_) {
    for (const Batch& batch : stream.batches) {
      if (batch.end != nullptr) driver_.destroy_event(batch.end);
    }
    if (stream.handle != nullptr) driver_.destroy_stream(stream.handle);
  }
  if (context_ != nullptr) driver_.release_context(device_);
}

}  // namespace stile::memory
