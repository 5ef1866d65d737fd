#include "memory/recordings.hpp"

#include <utility>

namespace stile::memory {

using cuda::Code;

Recordings::Recordings(const Driver& driver, std::size_t most_held) : driver_(driver) {
  streams_.reserve(kMostStreams);
  spare_.reserve(most_held);
}

Code Recordings::hold(cuda::Event theirs, cuda::Event& ours) {
  cuda::Stream stream = nullptr;
  Code code = choose_stream(stream);
  if (code == Code::ok) code = driver_.wait_for_event(stream, theirs, 0);
  if (code != Code::ok) return code;
  if (spare_.empty()) {
    code = driver_.create_event(&ours, cuda::kUntimedEvent);
  } else {
    ours = spare_.back();
    spare_.pop_back();
  }
  return code == Code::ok ? driver_.record_event(ours, stream) : code;
}

Code Recordings::choose_stream(cuda::Stream& chosen) {
  for (const cuda::Stream each : streams_) {
    const Code code = driver_.query_stream(chosen = each);
    if (code != Code::not_ready) return code;
  }
  if (streams_.size() == kMostStreams) {
    chosen = streams_[turn_++ % kMostStreams];
    return Code::ok;
  }
  // Not with the priority of copies, whose queues in the device it had better not share.
  const Code code = driver_.create_stream(&chosen, cuda::kNonBlockingStream, 0);
  if (code == Code::ok) streams_.push_back(chosen);
  return code;
}

void Recordings::let_go(cuda::Event& ours) {
  if (ours != nullptr) spare_.push_back(std::exchange(ours, nullptr));
}

void Recordings::release() {
  for (const cuda::Event event : spare_) driver_.destroy_event(event);
  for (const cuda::Stream stream : streams_) driver_.destroy_stream(stream);
}

}  // namespace stile::memory
