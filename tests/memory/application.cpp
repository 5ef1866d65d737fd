#include "application.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <random>
#include <stdexcept>
#include <string>

#include "cuda/stand_in.hpp"
#include "values/check.hpp"

namespace stile::test {
namespace {

using memory::cuda::Address;

constexpr std::size_t kStagingBytes = 16 << 20;
constexpr std::size_t kPinnedBytes = kStagingBytes + (64 << 10);
constexpr unsigned kMappedForTheDevice = 2;
constexpr int kGlobalCapture = 0;

}  // namespace

Contents random_contents(std::size_t size, std::uint64_t seed) {
  std::vector<std::uint64_t> words(size / 8 + 1);
  std::ranges::generate(words, std::mt19937_64(seed));
  const auto* const bytes = reinterpret_cast<const std::byte*>(words.data());
  return {bytes, bytes + size};
}

template <typename... Argument>
void Application::call(const char* name, Argument... arguments) {
  if (const int code = try_call(name, arguments...)) {
    throw std::runtime_error(name + (" returned " + std::to_string(code)));
  }
}

const char* newest_stand_in() {
  return STAND_IN_CUDA_13;
}

Application::Application(const char* stand_in_library) {
  const char* const real = ::secure_getenv("STILE_TEST_CUDA");
  const char* const library = real != nullptr ? real : stand_in_library;
  if (real == nullptr) device_ = stand_in::add_device();
  driver_ = memory::Driver::load(library).value();
  library_ = ::dlopen(library, RTLD_NOW);
  call("cuInit", 0U);
  call("cuDevicePrimaryCtxRetain", &context_, device_);
  call("cuStreamCreateWithPriority", &stream_, memory::cuda::kNonBlockingStream, 0);
  void* const pinned =
      ::mmap(nullptr, kPinnedBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  STILE_CHECK(pinned != MAP_FAILED);
  call("cuMemHostRegister_v2", pinned, kPinnedBytes, kMappedForTheDevice);
  staging_ = static_cast<std::byte*>(pinned);
  finished_ = new (staging_ + kStagingBytes) std::atomic<std::uint64_t>(0);
}

Address Application::allocate(std::size_t size) {
  Address address = 0;
  call("cuMemAlloc_v2", &address, size);
  call("cuMemsetD8Async", address, std::byte{0}, size, stream_);
  call("cuStreamSynchronize", stream_);
  return address;
}

void Application::free(Address address) {
  call("cuMemFree_v2", address);
}

void Application::write(Address address, const Contents& contents) {
  STILE_CHECK(contents.size() <= kStagingBytes);
  std::ranges::copy(contents, staging_);
  call("cuMemcpyAsync", address, staging_, contents.size(), stream_);
  call("cuStreamSynchronize", stream_);
}

void Application::write_plainly(Address address, const Contents& contents) {
  call("cuMemcpyHtoD_v2", address, contents.data(), contents.size());
}

Contents Application::read(Address address, std::size_t size) {
  STILE_CHECK(size <= kStagingBytes);
  call("cuMemcpyAsync", staging_, address, size, stream_);
  call("cuStreamSynchronize", stream_);
  return {staging_, staging_ + size};
}

memory::cuda::Event Application::compute(Address address, std::size_t size, std::byte value) {
  memory::cuda::Event event = nullptr;
  call("cuEventCreate", &event, memory::cuda::kUntimedEvent);
  call("cuStreamWaitValue64_v2", stream_, finished_, ++begun_, 0U);
  call("cuMemsetD8Async", address, value, size, stream_);
  call("cuEventRecord", event, stream_);
  return event;
}

void Application::begin_capture() {
  call("cuStreamBeginCapture_v2", stream_, kGlobalCapture);
}

bool Application::end_capture() {
  void* graph = nullptr;
  return try_call("cuStreamEndCapture", stream_, &graph) == 0;
}

}  // namespace stile::test
