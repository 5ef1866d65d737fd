// Mooncake's HTTP metadata server: GET, PUT and DELETE of URL?key=KEY.
#pragma once

#include <optional>
#include <stop_token>
#include <string>
#include <string_view>

#include "stile/error.hpp"

namespace stile::mooncake {

/// Any thread may use it. A call gives `system` if the server does not answer in two seconds, or
/// refuses.
class HttpStore {
 public:
  /// It talks to nobody. If MC_METADATA_HTTP_TOKEN is set, requests bear that.
  [[nodiscard]] static Result<HttpStore> open(std::string_view url);

  [[nodiscard]] bool is_remote() const { return is_remote_; }

  [[nodiscard]] Result<std::optional<std::string>> get(std::string_view key,
                                                       const std::stop_token& stop) const;
  /// False if the server keeps another value: Mooncake's do, for a key with "rpc_meta" in it.
  [[nodiscard]] Result<bool> put(std::string_view key, const std::string& value,
                                 const std::stop_token& stop) const;
  [[nodiscard]] Status remove(std::string_view key, const std::stop_token& stop) const;

 private:
  struct Reply {
    bool is_ok = false;
    std::string body;
  };

  HttpStore() = default;
  /// Any status but 200 and `other_status` is an error.
  [[nodiscard]] Result<Reply> request(const char* method, std::string_view key,
                                      const std::string* body, long other_status,
                                      const std::stop_token& stop) const;

  std::string url_;
  std::string server_;  // With no password, for messages.
  std::string token_;
  bool is_remote_ = false;
};

}  // namespace stile::mooncake
