#include "registry/gateway.hpp"

#include <fmt/core.h>
#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <list>
#include <new>

#include "os/file.hpp"
#include "os/uncancellable.hpp"
#include "registry/advice.hpp"
#include "values/text.hpp"

namespace stile::registry {
namespace {

using values::JsonText;
using values::JsonValue;
using Clock = Deadline::Clock;
using std::chrono::milliseconds;

/// Room for a page of a listing.
constexpr std::size_t kMaxReplyBytes = std::size_t{16} << 20U;
/// Each has three descriptors or more.
constexpr std::size_t kMaxIdleSessions = 8;
/// With a slow member, since the next may be one that hangs.
constexpr std::chrono::seconds kStayAfterFailover{5};
/// While several requests are open, each is waited for so long in its turn.
constexpr std::chrono::milliseconds kSlice{2};

bool uses_tls(const RegistryConfig& config) {
  return !config.ca_file.empty() || !config.cert_file.empty();
}

/// libcurl reads the files for each new connection, by when the program may be in another
/// directory. Links are kept, so that certificates can be replaced.
RegistryConfig with_absolute_paths(RegistryConfig config) {
  for (std::filesystem::path* file : {&config.ca_file, &config.cert_file, &config.key_file}) {
    if (file->empty()) continue;
    std::error_code error;
    if (auto absolute = std::filesystem::absolute(*file, error); !error)
      *file = std::move(absolute);
  }
  return config;
}

Result<std::string> url_of(std::string_view endpoint, bool tls) {
  const auto bad = [endpoint](std::string_view reason) {
    return fail(Errc::invalid_argument,
                fmt::format("bad etcd endpoint {}: {}", values::quote(endpoint), reason));
  };
  std::string_view scheme = tls ? "https" : "http";
  std::string_view place = endpoint.substr(0, endpoint.find_last_not_of('/') + 1);
  if (const std::size_t mark = place.find("://"); mark != std::string_view::npos) {
    scheme = place.substr(0, mark);
    place.remove_prefix(mark + 3);
  }
  const std::size_t colon = place.rfind(':');
  const std::string_view host = place.substr(0, colon);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if ((scheme != "http" && scheme != "https") || colon == std::string_view::npos || colon == 0 ||
      !values::parse_digits<std::uint16_t>(place.substr(colon + 1)) ||
      host.find_first_of(is_bracketed ? "/@, ?#" : "/@, ?#:") != std::string_view::npos) {
    return bad("expected HOST:PORT, http://HOST:PORT or https://HOST:PORT");
  }
  if (tls && scheme == "http") return bad("certificates are given, so it must be https");
  return fmt::format("{}://{}", scheme, place);
}

// No exception may cross libcurl.
std::size_t collect(char* bytes, std::size_t /*one*/, std::size_t count, void* into) noexcept {
  std::string& reply = *static_cast<std::string*>(into);
  if (reply.size() + count > kMaxReplyBytes) return 0;
  try {
    reply.append(bytes, count);
  } catch (const std::bad_alloc&) {
    return 0;
  }
  return count;
}

std::size_t note_date(char* header, std::size_t /*one*/, std::size_t count, void* into) noexcept {
  constexpr std::string_view kName = "date:";
  std::array<char, 64> date{};
  if (count > kName.size() && ::strncasecmp(header, kName.data(), kName.size()) == 0) {
    std::copy_n(header + kName.size(), std::min(count - kName.size(), date.size() - 1),
                date.data());
    *static_cast<std::time_t*>(into) = curl_getdate(date.data(), nullptr);
  }
  return count;
}

int is_stopped(void* stop, curl_off_t /*to_get*/, curl_off_t /*got*/, curl_off_t /*to_send*/,
               curl_off_t /*sent*/) noexcept {
  return static_cast<const std::stop_token*>(stop)->stop_requested() ? 1 : 0;
}

Result<JsonValue> interpret(long http_status, const std::string& text) {
  JsonValue whole = JsonValue::parse(text);
  if (http_status == 200 && whole["header"].exists()) return whole;
  // A streaming call, such as a renewal, wraps its answer, and can fail under status 200.
  const JsonValue& reply = whole["result"].exists() ? whole["result"] : whole;
  if (http_status == 200 && reply["header"].exists()) return reply;
  const JsonValue& error = reply["error"].kind == JsonValue::Kind::object ? reply["error"] : reply;
  if (error["message"].kind == JsonValue::Kind::string) {
    return fail(Errc::system, values::quote(error["message"].string));
  }
  return fail(Errc::system, fmt::format("not an answer of etcd's v3 gateway (HTTP {}, {})",
                                        http_status, values::quote(text)));
}

/// One request to one member. libcurl points into it, so it does not move.
class Request {
 public:
  Request(std::unique_ptr<HttpClient> client, std::size_t turn, const std::string& url,
          const std::string& body, std::chrono::milliseconds timeout, const std::stop_token& stop)
      : turn_(turn), client_(std::move(client)) {
    CURL* const session = client_->handle();
    curl_easy_setopt(session, CURLOPT_URL, url.c_str());
    curl_easy_setopt(session, CURLOPT_POSTFIELDS, body.c_str());
    curl_easy_setopt(session, CURLOPT_WRITEDATA, &reply_);
    curl_easy_setopt(session, CURLOPT_HEADERDATA, &date_);
    curl_easy_setopt(session, CURLOPT_XFERINFODATA, &stop);
    // Zero would mean for ever.
    curl_easy_setopt(session, CURLOPT_TIMEOUT_MS, std::max<long>(timeout.count(), 1));
    curl_easy_setopt(session, CURLOPT_ERRORBUFFER, detail_.data());
    curl_easy_setopt(session, CURLOPT_NOPROGRESS, stop.stop_possible() ? 0L : 1L);
  }
  Request(const Request&) = delete;
  Request& operator=(const Request&) = delete;
  ~Request() = default;

  /// Nothing while it is under way.
  std::optional<Result<JsonValue>> advance(Clock::duration wait) {
    const auto code = client_->advance(std::chrono::ceil<std::chrono::milliseconds>(wait));
    if (!code) return std::nullopt;
    CURL* const session = client_->handle();
    curl_easy_setopt(session, CURLOPT_ERRORBUFFER, nullptr);
    curl_easy_setopt(session, CURLOPT_NOPROGRESS, 1L);
    if (*code != CURLE_OK) {
      if (client_->lacked_a_descriptor()) return fail(Errc::system, "no descriptor to spare");
      return fail(Errc::system,
                  detail_.front() != '\0' ? detail_.data() : curl_easy_strerror(*code));
    }
    curl_easy_getinfo(session, CURLINFO_RESPONSE_CODE, &http_status_);
    auto reply = interpret(http_status_, reply_);
    if (reply && date_ > 0) {
      JsonValue& date = reply->children.emplace_back();
      date.kind = JsonValue::Kind::natural;
      date.key = Gateway::kDate;
      date.natural = static_cast<std::uint64_t>(date_);
    }
    return reply;
  }

  /// Once it has ended.
  std::unique_ptr<HttpClient> take_client() { return std::move(client_); }
  [[nodiscard]] std::string_view advice(const RegistryConfig& config) const {
    return advice_for(http_status_, reply_, !config.cert_file.empty());
  }
  [[nodiscard]] std::size_t turn() const { return turn_; }
  [[nodiscard]] Clock::duration age() const { return Clock::now() - asked_at_; }

 private:
  std::size_t turn_;
  Clock::time_point asked_at_ = Clock::now();
  long http_status_ = 0;
  std::string reply_;
  std::time_t date_ = 0;
  std::array<char, CURL_ERROR_SIZE> detail_{};
  std::unique_ptr<HttpClient> client_;  // Last, since it may use the rest as it is destroyed.
};

}  // namespace

Status Gateway::validate(const RegistryConfig& config) {
  if (config.endpoints.empty()) {
    return fail(Errc::invalid_argument, "a registry needs at least one etcd endpoint");
  }
  for (const std::string& endpoint : config.endpoints) {
    if (auto url = url_of(endpoint, uses_tls(config)); !url) return tl::unexpected(url.error());
  }
  if (config.timeout.count() <= 0) {
    return fail(Errc::invalid_argument, "the timeout for etcd must be above zero");
  }
  if (config.cert_file.empty() != config.key_file.empty()) {
    return fail(Errc::invalid_argument, "a certificate for etcd and its key go together");
  }
  for (const auto& file : {config.ca_file, config.cert_file, config.key_file}) {
    if (!file.empty() && ::access(file.c_str(), R_OK) != 0) return os::cannot("read", file);
  }
  return HttpClient::start_library();
}

Gateway::Gateway(RegistryConfig config) : config_(with_absolute_paths(std::move(config))) {
  for (const std::string& endpoint : config_.endpoints) {
    urls_.push_back(url_of(endpoint, uses_tls(config_)).value());
  }
}

/// The requests of one call. It fails once every member has failed its first.
class Gateway::Round {
 public:
  Round(Gateway& gateway, std::string_view path, const JsonText& request, const Deadline& deadline)
      : gateway_(gateway), path_(path), request_(request), timeout_(deadline) {
    plan_repeat();
  }

  Result<JsonValue> run() {
    while (!timeout_.stop.stop_requested() && (turns_ < members_ || !firsts_.empty())) {
      if (Clock::now() >= repeat_at_) ask_all_again();
      while (turns_ < members_ && Clock::now() >= next_at_) ask_next();
      if (auto reply = advance(firsts_)) return std::move(*reply);
      if (auto reply = advance(repeats_)) return std::move(*reply);
    }
    if (timeout_.stop.stop_requested()) return Deadline::stopped();
    gateway_.is_away_ = true;
    return fail(Errc::system, "cannot use etcd: " + failures_);
  }

 private:
  static constexpr auto kNever = Clock::time_point::max();

  [[nodiscard]] const std::string& url_in(std::size_t turn) const {
    return gateway_.urls_[(first_ + turn) % members_];
  }
  [[nodiscard]] milliseconds timeout() const {
    return std::min(gateway_.config_.timeout, floor<milliseconds>(timeout_.left()));
  }
  // To give up sooner on a member that is no slower than the last one would only add to the load.
  [[nodiscard]] Clock::duration fair(Clock::duration wait) const {
    return std::max(wait, 2 * gateway_.last_took_.load());
  }

  void ask(std::list<Request>& into, Session session, std::size_t turn) {
    into.emplace_back(std::move(session), turn, fmt::format("{}{}", url_in(turn), path_),
                      request_.text(), timeout(), timeout_.stop);
  }

  void ask_next() {
    const auto untried = static_cast<int>(members_ - turns_);
    const auto share =
        std::min(timeout_.left() / untried, fair(timeout_.failover / std::ssize(gateway_.urls_)));
    const bool is_short = ceil<milliseconds>(share) < timeout();
    ask(firsts_, spare_ ? std::exchange(spare_, nullptr) : gateway_.take_session(), turns_++);
    if (turns_ == members_ || !at_once_) {
      next_at_ = turns_ < members_ && is_short ? Clock::now() + share : kNever;
    }
  }

  // On new connections: the machine at the far end of an old one may have gone.
  void ask_all_again() {
    repeats_.clear();
    for (std::size_t turn = 0; turn < turns_; ++turn) ask(repeats_, gateway_.new_session(), turn);
    at_once_ = true;
    if (turns_ < members_) next_at_ = {};
    plan_repeat();
  }

  void plan_repeat() {
    if (timeout_.repeat < timeout_.left()) repeat_at_ = Clock::now() + fair(timeout_.repeat);
  }

  std::optional<JsonValue> advance(std::list<Request>& requests) {
    for (auto each = requests.begin(); each != requests.end();) {
      const bool is_alone = firsts_.size() + repeats_.size() == 1;
      auto reply = each->advance(is_alone ? std::min(next_at_, repeat_at_) - Clock::now() : kSlice);
      if (!reply) {
        ++each;
        continue;
      }
      const bool is_repeat = &requests == &repeats_;
      // Whatever has cut one connection may have cut the idle ones too.
      if (!*reply || is_repeat) gateway_.drop_sessions();
      if (*reply) {
        // It is the quickest of all, however long it took. The others may well be gone.
        if (at_once_) gateway_.stays_until_ = Clock::now() + kStayAfterFailover;
        gateway_.note_answer(first_, each->turn(), each->age(), timeout_);
        gateway_.keep_session(each->take_client());
        return std::move(**reply);
      }
      if (!is_repeat) note_failure(*each, reply->error());
      each = requests.erase(each);
    }
    return std::nullopt;
  }

  void note_failure(Request& request, const Error& error) {
    spare_ = request.take_client();
    failures_ += fmt::format("{}{}: {}{}", failures_.empty() ? "" : "; ", url_in(request.turn()),
                             error.message(), request.advice(gateway_.config_));
    // It may have kept the last descriptors from the others, and would do so again.
    if (request.turn() == 0 && turns_ > 1) gateway_.preferred_ = (first_ + 1) % members_;
    if (request.turn() + 1 == turns_ && turns_ < members_) next_at_ = {};
  }

  Gateway& gateway_;
  const std::string_view path_;
  const JsonText& request_;
  const Deadline& timeout_;
  const std::size_t members_ = gateway_.urls_.size();
  const std::size_t first_ = gateway_.preferred_;
  bool at_once_ = gateway_.is_away_;
  std::size_t turns_ = 0;  // So many members have been asked.
  Clock::time_point next_at_{};
  Clock::time_point repeat_at_ = kNever;
  Session spare_;
  std::list<Request> firsts_;
  std::list<Request> repeats_;
  std::string failures_;
};

Result<JsonValue> Gateway::post(std::string_view path, const JsonText& request,
                                const Deadline& deadline) {
  const os::Uncancellable uncancellable;
  return Round(*this, path, request, deadline).run();
}

void Gateway::note_answer(std::size_t first, std::size_t turn, Clock::duration took,
                          const Deadline& deadline) {
  const auto now = Clock::now();
  last_took_ = took;
  is_away_ = false;
  // An answer that earns more time earns it for the next member, which may be quicker.
  if (turn > 0) stays_until_ = now + kStayAfterFailover;
  const bool is_slow = took > deadline.failover / std::ssize(urls_) / 2;
  const std::size_t next =
      (first + turn + (is_slow && now >= stays_until_.load() ? 1 : 0)) % urls_.size();
  // Another request may have left the first member meanwhile, and must not be led back to it.
  if (next != first) preferred_ = next;
}

void Gateway::keep_session(Session session) {
  if (pool_.inherited()) return;
  const std::lock_guard lock(pool_->mutex);
  if (pool_->idle.size() < kMaxIdleSessions) pool_->idle.push_back(std::move(session));
}

void Gateway::drop_sessions() {
  if (pool_.inherited()) return;
  std::vector<Session> idle;  // They go after the lock.
  const std::lock_guard lock(pool_->mutex);
  idle.swap(pool_->idle);
}

Gateway::Session Gateway::take_session() {
  if (!pool_.inherited()) {
    if (const std::lock_guard lock(pool_->mutex); !pool_->idle.empty()) {
      Session session = std::move(pool_->idle.back());
      pool_->idle.pop_back();
      return session;
    }
  }
  return new_session();
}

Gateway::Session Gateway::new_session() const {
  const auto is_https = [](const std::string& url) { return url.starts_with("https"); };
  Session session = std::make_unique<HttpClient>(std::ranges::any_of(urls_, is_https));
  CURL* const curl = session->handle();
  curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, &collect);
  curl_easy_setopt(curl, CURLOPT_HEADERFUNCTION, &note_date);
  curl_easy_setopt(curl, CURLOPT_XFERINFOFUNCTION, &is_stopped);
  curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
#if CURL_AT_LEAST_VERSION(7, 87, 0)
  // A thread that is waiting for a name server is left to end by itself, and not waited for.
  curl_easy_setopt(curl, CURLOPT_QUICK_EXIT, 1L);
  // Each connection is judged by the files as they are then, and resumes no earlier verdict.
  curl_easy_setopt(curl, CURLOPT_CA_CACHE_TIMEOUT, 0L);
#endif
  curl_easy_setopt(curl, CURLOPT_SSL_SESSIONID_CACHE, 0L);
  // On one port etcd tells gRPC from JSON by the version of HTTP, among other things.
  curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, static_cast<long>(CURL_HTTP_VERSION_1_1));
  // An http_proxy in the environment is for the world outside the cluster.
  curl_easy_setopt(curl, CURLOPT_PROXY, "");
  if (!config_.ca_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_CAINFO, config_.ca_file.c_str());
    curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);  // That authority, and no other.
  }
  if (!config_.cert_file.empty()) {
    curl_easy_setopt(curl, CURLOPT_SSLCERT, config_.cert_file.c_str());
    curl_easy_setopt(curl, CURLOPT_SSLKEY, config_.key_file.c_str());
    // For a key that has a passphrase, OpenSSL would otherwise wait for one on standard input.
    curl_easy_setopt(curl, CURLOPT_KEYPASSWD, "");
  }
  return session;
}

}  // namespace stile::registry
