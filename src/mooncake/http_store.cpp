#include "mooncake/http_store.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <memory>

#include "mooncake/names.hpp"
#include "os/deadline.hpp"
#include "registry/http_client.hpp"
#include "values/text.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 2000ms;
constexpr auto kLongestPoll = 50ms;
constexpr std::size_t kMostReplyBytes = 64 << 10;
constexpr long kOk = 200;
constexpr long kBadRequest = 400;
constexpr long kUnauthorized = 401;
constexpr long kNotFound = 404;

std::size_t collect(char* data, std::size_t /*one*/, std::size_t size, void* into) noexcept {
  auto& body = *static_cast<std::string*>(into);
  if (size > body.capacity() - body.size()) return 0;  // So it never allocates.
  body.append(data, size);
  return size;
}

std::string escaped(std::string_view text) {
  std::string result;
  for (const char each : text) {
    const bool is_plain = (each >= 'a' && each <= 'z') || (each >= '0' && each <= '9');
    result +=
        is_plain ? std::string(1, each) : fmt::format("%{:02X}", static_cast<unsigned char>(each));
  }
  return result;
}

bool is_visible(std::string_view text) {
  return std::ranges::all_of(text, [](char each) { return each > ' ' && each <= '~'; });
}

}  // namespace

Result<HttpStore> HttpStore::open(std::string_view url) {
  std::string_view server = url.substr(url.find("://") + 3);
  server = server.substr(0, server.find('/'));
  server.remove_prefix(server.rfind('@') + 1);
  if (server.empty() || !is_visible(url) || url.find_first_of("?#") != std::string_view::npos) {
    return fail(Errc::invalid_argument,
                "an HTTP metadata server is written http://HOST:PORT/metadata");
  }
  HttpStore store;
  store.url_ = url;
  store.server_ = server;
  store.is_remote_ = !split(server).means_loopback();
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (const char* const token = std::getenv("MC_METADATA_HTTP_TOKEN")) store.token_ = token;
  if (!is_visible(store.token_)) {
    return fail(Errc::invalid_argument,
                "MC_METADATA_HTTP_TOKEN must be printable ASCII, with no space or line break");
  }
  return registry::HttpClient::start_library().map([&] { return std::move(store); });
}

Result<std::optional<std::string>> HttpStore::get(std::string_view key,
                                                  const std::stop_token& stop) const {
  return request("GET", key, nullptr, kNotFound, stop).map([](Reply reply) {
    return reply.is_ok ? std::optional(std::move(reply.body)) : std::nullopt;
  });
}

Result<bool> HttpStore::put(std::string_view key, const std::string& value,
                            const std::stop_token& stop) const {
  return request("PUT", key, &value, kBadRequest, stop).map([](const Reply& reply) {
    return reply.is_ok;
  });
}

Status HttpStore::remove(std::string_view key, const std::stop_token& stop) const {
  return request("DELETE", key, nullptr, kNotFound, stop).map([](const Reply& /*either*/) {});
}

// Each has a connection of its own. They are few, and so none is ever found dead.
Result<HttpStore::Reply> HttpStore::request(const char* method, std::string_view key,
                                            const std::string* body, long other_status,
                                            const std::stop_token& stop) const {
  const std::string url = fmt::format("{}?key={}", url_, escaped(key));
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
      curl_slist_append(nullptr, "Content-Type: application/json"), &curl_slist_free_all);
  const std::string bearer = "Authorization: Bearer " + token_;
  if (!headers || (!token_.empty() && curl_slist_append(headers.get(), bearer.c_str()) == nullptr))
    throw std::bad_alloc();
  Reply reply;
  reply.body.reserve(kMostReplyBytes);

  registry::HttpClient client(url_.starts_with("https"));
  CURL* const curl = client.handle();
  curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
  curl_easy_setopt(curl, CURLOPT_CUSTOMREQUEST, method);
  if (body != nullptr) curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body->c_str());
  curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, &collect);
  curl_easy_setopt(curl, CURLOPT_WRITEDATA, &reply.body);
  curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, long{kTimeout.count()});
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(curl, CURLOPT_QUICK_EXIT, 1L);  // Or a timeout would wait for the resolver.
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  curl_easy_setopt(curl, CURLOPT_PROXY, "");  // The environment's is for the way out of a cluster.
  std::optional<CURLcode> outcome;
  while (!(outcome = client.advance(kLongestPoll))) {
    if (stop.stop_requested()) return os::Deadline::stopped();
  }

  const auto cannot = [&](std::string_view why) {
    return fail(Errc::system,
                fmt::format("cannot use the metadata server at {}: {}", server_, why));
  };
  if (*outcome != CURLE_OK) return cannot(curl_easy_strerror(*outcome));
  long status = 0;
  curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
  if (status == kUnauthorized) return cannot("set MC_METADATA_HTTP_TOKEN to its token");
  if (status != kOk && status != other_status) {
    return cannot(fmt::format("it answers {} with {}, {}{}", method, status,
                              values::quote(reply.body),
                              status == kNotFound ? "; its path is usually /metadata" : ""));
  }
  reply.is_ok = status == kOk;
  return reply;
}

}  // namespace stile::mooncake
