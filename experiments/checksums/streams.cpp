// What each way of checking bytes costs, on three bare TCP streams that carry 2 MiB blocks.
//
//     g++ -std=c++20 -O2 -mavx2 streams.cpp -lisal -lxxhash -o streams
//     ./streams SENDER RECEIVER xxh3|crc32c CHUNK_KIB STEP_KIB
//
// SENDER is plain, sum (then send from the source), gather (the same, with each sum beside its
// chunk) or copy (to a buffer, sum and send that). RECEIVER is plain, sum (in the region), copy
// (from a buffer, once summed) or stream (the same, past the caches).
#include <arpa/inet.h>
#include <immintrin.h>
#include <isa-l/crc.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>
#include <xxh_x86dispatch.h>

#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr std::size_t kRingBytes = 96 << 20;
constexpr std::size_t kSealBytes = 16;
constexpr int kStreams = 3;

std::string sender, receiver;
bool crc;
std::size_t chunk, step, record;
std::atomic<bool> over;
std::atomic<std::uint64_t> moved, sink;
std::atomic<double> cpu_s[2];

std::uint64_t sum(char* at) {
  return crc ? crc32_iscsi(reinterpret_cast<unsigned char*>(at), static_cast<int>(chunk), 0)
             : XXH3_64bits(at, chunk);
}

char* pages(std::size_t bytes) {
  void* at = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(at, bytes, MADV_HUGEPAGE);
  return static_cast<char*>(std::memset(at, 1, bytes));
}

void send_step(int socket, char* from, char* buffer) {
  std::vector<iovec> parts;
  std::uint64_t sums = 0;
  for (std::size_t n = 0; n < step / chunk && sender != "plain"; ++n) {
    char* at = from + n * chunk;
    if (sender == "copy") at = static_cast<char*>(std::memcpy(buffer + n * record, at, chunk));
    sums += sum(at);
    if (sender == "gather") parts.insert(parts.end(), {{at, chunk}, {buffer, kSealBytes}});
  }
  if (sender == "copy") parts = {{buffer, step / chunk * record}};
  if (parts.empty()) parts = {{from, step}};
  sink.store(sums, std::memory_order_relaxed);
  if (writev(socket, parts.data(), static_cast<int>(parts.size())) < 0) std::_Exit(1);
}

bool receive_step(int socket, char* to, char* buffer) {
  const bool direct = receiver == "plain" || receiver == "sum";
  char* into = direct ? to : buffer;
  if (recv(socket, into, direct ? step : step / chunk * record, MSG_WAITALL) <= 0) return false;
  std::uint64_t sums = 0;
  for (std::size_t n = 0; n < step / chunk && receiver != "plain"; ++n, to += chunk) {
    char* at = into + n * (direct ? chunk : record);
    sums += sum(at);
    if (receiver == "copy") std::memcpy(to, at, chunk);
    if (receiver != "stream") continue;
    for (std::size_t i = 0; i < chunk; i += sizeof(__m128i)) {
      _mm_stream_si128(reinterpret_cast<__m128i*>(to + i),
                       _mm_loadu_si128(reinterpret_cast<__m128i*>(at + i)));
    }
  }
  _mm_sfence();
  sink.store(sums, std::memory_order_relaxed);
  moved += step;
  return true;
}

double thread_cpu_s() {
  timespec clock{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &clock);
  return static_cast<double>(clock.tv_sec) + static_cast<double>(clock.tv_nsec) / 1e9;
}

void run(int socket, bool receiving, char* ring, char* buffer) {
  for (std::size_t at = 0; receiving || !over; at = (at + step) % kRingBytes) {
    if (!receiving) send_step(socket, ring + at, buffer);
    if (receiving && !receive_step(socket, ring + at, buffer)) break;
  }
  close(socket);
  cpu_s[receiving ? 1 : 0] += thread_cpu_s();
}

int tcp() {
  const int made = socket(AF_INET, SOCK_STREAM, 0);
  const int on = 1;
  setsockopt(made, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5);
  setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return made;
}

}  // namespace

int main(int count, char** words) {
  if (count != 6) return 2;
  sender = words[1];
  receiver = words[2];
  crc = words[3] == std::string("crc32c");
  chunk = std::stoul(words[4]) << 10U;
  step = std::stoul(words[5]) << 10U;
  record = chunk + (sender == "gather" || sender == "copy" ? kSealBytes : 0);

  const int listener = tcp();
  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof address;
  auto* any = reinterpret_cast<sockaddr*>(&address);
  if (bind(listener, any, length) + getsockname(listener, any, &length) + listen(listener, 8) != 0) {
    return 1;
  }
  std::vector<char*> rings(2 * kStreams);
  for (char*& ring : rings) ring = pages(kRingBytes);
  std::vector<std::thread> threads;
  for (int stream = 0; stream < kStreams; ++stream) {
    const int near = tcp();
    if (connect(near, any, length) != 0) return 1;
    threads.emplace_back(run, near, false, rings[2 * stream], pages(2 * step));
    threads.emplace_back(run, accept(listener, nullptr, nullptr), true, rings[2 * stream + 1],
                         pages(2 * step));
  }
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  over = true;
  for (std::thread& thread : threads) thread.join();
  const double blocks = static_cast<double>(moved) / (2 << 20);
  std::printf("%.0f %.0f %.0f\n", 2 * blocks, cpu_s[0] / blocks * 1e6, cpu_s[1] / blocks * 1e6);
}
