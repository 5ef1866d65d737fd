#include "registry/http_client.hpp"

#include <dlfcn.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdlib>
#include <new>
#include <optional>
#include <thread>

#include "os/fork.hpp"
#include "os/uncancellable.hpp"

namespace stile::registry {
namespace {

using namespace std::chrono_literals;

/// How often a request that hears nothing asks whether it has been stopped.
constexpr auto kLongestPoll = 1000ms;
/// A step may never end: a signal handler may have called exit() from within it.
constexpr auto kLongestWaitAtExit = 5s;

std::atomic<bool> tls_has_ended{false};
/// Whether a request by TLS has succeeded, so that all that it needs has been set up.
std::atomic<bool> tls_has_worked{false};
std::atomic<unsigned> tls_steps{0};
/// OpenSSL's `OPENSSL_thread_stop`, unless libcurl was built with another library.
std::atomic<void (*)()> free_thread_state{nullptr};

/// Lives for as long as a thread is in libcurl.
class Step {
 public:
  explicit Step(bool uses_tls) : uses_tls_(uses_tls) {
    if (!uses_tls_) return;
    ++tls_steps;
    is_too_late_ = tls_has_ended;
  }
  Step(const Step&) = delete;
  Step& operator=(const Step&) = delete;
  ~Step() {
    if (!uses_tls_) return;
    // Otherwise the end of the thread would do it, under the same locks and outside any step.
    if (const auto free = free_thread_state.load(); free != nullptr && !is_too_late_) free();
    --tls_steps;
  }

  [[nodiscard]] bool is_too_late() const { return is_too_late_; }

 private:
  const os::ForkHeldOff hold_{os::ForkHeldOff::For::library_call};
  const bool uses_tls_;
  bool is_too_late_ = false;
};

void end_tls() {
  const os::Uncancellable uncancellable;
  tls_has_ended = true;
  for (auto left = 0ms + kLongestWaitAtExit; tls_steps != 0 && left > 0ms; left -= 1ms) {
    std::this_thread::sleep_for(1ms);
  }
}

/// OpenSSL sets up each of its parts at first use, and one that fails then has failed for the life
/// of the process. So it is not entered without several times the memory that they all take.
bool has_memory_to_set_up_tls() {
  constexpr std::size_t kPieceBytes = 64 << 10;  // The heap may have no larger gaps.
  std::array<void* volatile, 64> pieces{};       // Or the compiler would leave the calls out.
  bool has_it = true;
  // NOLINTBEGIN(cppcoreguidelines-no-malloc): OpenSSL does not use operator new.
  for (auto& piece : pieces) {
    piece = has_it ? std::malloc(kPieceBytes) : nullptr;
    has_it = piece != nullptr;
  }
  for (void* const piece : pieces) std::free(piece);
  // NOLINTEND(cppcoreguidelines-no-malloc)
  return has_it;
}

CURLcode start_once() {
  if (const CURLcode code = curl_global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK) return code;
  // The TLS library has registered its own handler by now, so this one runs before it.
  return std::atexit(end_tls) == 0 ? CURLE_OK : CURLE_OUT_OF_MEMORY;
}

bool is_for_want_of_descriptors(int error) {
  return error == EMFILE || error == ENFILE;
}

/// A lookup takes a pair of sockets, and a file or one more.
bool has_descriptors_for_a_lookup() {
  std::array<int, 3> descriptors{};
  bool has_them = true;
  for (int& descriptor : descriptors) {
    descriptor = ::eventfd(0, EFD_CLOEXEC);
    has_them &= descriptor >= 0 || !is_for_want_of_descriptors(errno);
  }
  for (const int descriptor : descriptors) {
    if (descriptor >= 0) ::close(descriptor);
  }
  return has_them;
}

CURLcode code_of(CURLMcode failure) {
  return failure == CURLM_OUT_OF_MEMORY ? CURLE_OUT_OF_MEMORY : CURLE_RECV_ERROR;
}

}  // namespace

Status HttpClient::start_library() {
  // Not in the step: a library's constructor may fork, and has the loader's lock.
  if (free_thread_state == nullptr) {
    free_thread_state = reinterpret_cast<void (*)()>(::dlsym(RTLD_DEFAULT, "OPENSSL_thread_stop"));
  }
  static std::atomic<bool> has_started{false};
  const Step step(/*uses_tls=*/!has_started);
  if (!has_started && !has_memory_to_set_up_tls())
    return fail(Errc::system, curl_easy_strerror(CURLE_OUT_OF_MEMORY));
  static const CURLcode code = start_once();
  has_started = true;
  if (code != CURLE_OK) return fail(Errc::system, curl_easy_strerror(code));
  return {};
}

HttpClient::HttpClient(bool uses_tls) : uses_tls_(uses_tls) {
  const Step step(/*uses_tls=*/false);
  easy_ = curl_easy_init();
  if (easy_ == nullptr) throw std::bad_alloc();
  curl_easy_setopt(easy_, CURLOPT_RESOLVER_START_FUNCTION, &begin_lookup);
  curl_easy_setopt(easy_, CURLOPT_RESOLVER_START_DATA, this);
  curl_easy_setopt(easy_, CURLOPT_OPENSOCKETFUNCTION, &open_socket);
  curl_easy_setopt(easy_, CURLOPT_OPENSOCKETDATA, this);
}

// libcurl looks a host's name up on a thread of its own, and joins that before it opens a socket.
int HttpClient::begin_lookup(void* /*resolver*/, void* /*reserved*/, void* self) noexcept {
  static_cast<HttpClient*>(self)->is_looking_up_ = true;
  return 0;
}

curl_socket_t HttpClient::open_socket(void* self, curlsocktype /*use*/,
                                      curl_sockaddr* to) noexcept {
  HttpClient& client = *static_cast<HttpClient*>(self);
  client.is_looking_up_ = false;
  const int socket = ::socket(to->family, to->socktype | SOCK_CLOEXEC, to->protocol);
  client.lacked_a_descriptor_ |= socket < 0 && is_for_want_of_descriptors(errno);
  return socket;
}

HttpClient::~HttpClient() {
  const os::Uncancellable uncancellable;
  const Step step(uses_tls_);
  if (step.is_too_late()) return;
  curl_easy_cleanup(easy_);
  if (multi_ != nullptr) curl_multi_cleanup(multi_);
}

std::optional<CURLcode> HttpClient::advance(std::chrono::milliseconds wait) {
  const auto code = take_step(std::clamp(wait, 0ms, kLongestPoll));
  is_under_way_ = !code;
  if (code || !is_looking_up_) lookup_.reset();
  return code;
}

std::optional<CURLcode> HttpClient::take_step(std::chrono::milliseconds wait) {
  CURLMcode outcome = CURLM_OK;
  if (is_under_way_) {
    outcome = curl_multi_poll(multi_, nullptr, 0, static_cast<int>(wait.count()), nullptr);
  } else {
    is_looking_up_ = lacked_a_descriptor_ = false;
  }
  if (!lookup_) lookup_.emplace(os::ForkHeldOff::For::host_lookup);  // Any step may begin one.
  const Step step(uses_tls_);
  if (step.is_too_late()) return CURLE_SSL_ENGINE_INITFAILED;
  if (multi_ == nullptr) multi_ = curl_multi_init();
  if (multi_ == nullptr) return CURLE_OUT_OF_MEMORY;
  if (!is_under_way_) outcome = curl_multi_add_handle(multi_, easy_);
  if (uses_tls_ && !tls_has_worked && !has_memory_to_set_up_tls()) outcome = CURLM_OUT_OF_MEMORY;
  int count = 0;
  if (outcome == CURLM_OK) outcome = curl_multi_perform(multi_, &count);
  const CURLMsg* const done = curl_multi_info_read(multi_, &count);
  if (done == nullptr && outcome == CURLM_OK) return std::nullopt;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-union-access)
  const CURLcode code = done != nullptr ? done->data.result : code_of(outcome);
  curl_multi_remove_handle(multi_, easy_);
  if (uses_tls_ && code == CURLE_OK) tls_has_worked = true;
  if (code == CURLE_COULDNT_RESOLVE_HOST) lacked_a_descriptor_ = !has_descriptors_for_a_lookup();
  return code;
}

}  // namespace stile::registry
