// libcurl, kept out of the way of fork() and exit().
//
// Its TLS library has locks and tables that belong to the whole process. A child would inherit a
// lock that another thread holds, and exit() frees them all. So libcurl is called in steps that
// never wait for the network, and each of those two waits for the steps that are under way.
#pragma once

#include <curl/curl.h>

#include <chrono>
#include <optional>

#include "os/fork.hpp"
#include "stile/error.hpp"

namespace stile::registry {

/// One request at a time, over connections that it keeps open.
class HttpClient {
 public:
  /// It must succeed before any is made.
  [[nodiscard]] static Status start_library();

  explicit HttpClient(bool uses_tls);
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;
  ~HttpClient();

  /// For `curl_easy_setopt` and `curl_easy_getinfo`.
  [[nodiscard]] CURL* handle() const { return easy_; }
  /// Begins the request, or waits so long at most for news of it. Gives its outcome once it has
  /// one. TLS fails once exit() has come to the library, and the client is then fit only to be
  /// destroyed. So it is if the request is given up, and one thread must do all of this.
  [[nodiscard]] std::optional<CURLcode> advance(std::chrono::milliseconds wait);
  /// Whether the last request found the process out of them.
  [[nodiscard]] bool lacked_a_descriptor() const { return lacked_a_descriptor_; }

 private:
  static int begin_lookup(void* resolver, void* reserved, void* self) noexcept;
  static curl_socket_t open_socket(void* self, curlsocktype use, curl_sockaddr* to) noexcept;

  [[nodiscard]] std::optional<CURLcode> take_step(std::chrono::milliseconds wait);

  const bool uses_tls_;
  bool is_under_way_ = false;
  std::optional<os::ForkHeldOff> lookup_;
  bool is_looking_up_ = false;
  bool lacked_a_descriptor_ = false;
  CURL* easy_ = nullptr;
  CURLM* multi_ = nullptr;
};

}  // namespace stile::registry
