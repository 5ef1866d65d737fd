// The thread that keeps a name in an HTTP server. Python's tests have the rules for claiming one.
#include <netinet/in.h>
#include <sys/socket.h>

#include <condition_variable>
#include <map>

#include "os/request_server.hpp"
#include "rank.hpp"

namespace stile::mooncake {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kAfterHeaders = "\r\n\r\n";

/// A stand-in for Mooncake's.
class Server {
 public:
  Server() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* const any = reinterpret_cast<sockaddr*>(&address);
    EXPECT_EQ(::bind(socket_.get(), any, size), 0);
    EXPECT_EQ(::listen(socket_.get(), SOMAXCONN), 0);
    EXPECT_EQ(::getsockname(socket_.get(), any, &size), 0);
    url_ = "http://127.0.0.1:" + std::to_string(ntohs(address.sin_port)) + "/metadata";
    server_ = os::RequestServer::start(socket_.get(), {&find_ending, 1 << 16, 16, 60s},
                                       [this](std::string_view it) { return answer(it); })
                  .value();
  }

  [[nodiscard]] std::unique_ptr<Directory> open() const {
    return Directory::open(url_, {}).value();
  }

  void forget_all() {
    const std::lock_guard lock(mutex_);
    entries_.clear();
  }

  [[nodiscard]] bool comes_to_have(std::size_t count) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, kPatience, [&] { return entries_.size() == count; });
  }

 private:
  static std::size_t find_ending(std::string_view received) {
    const bool is_whole = received.ends_with(received.starts_with("PUT") ? "}" : kAfterHeaders);
    return is_whole ? received.size() : std::string_view::npos;
  }

  std::string answer(std::string_view request) {
    const std::size_t start = request.find(' ') + 1;
    const std::string key(request.substr(start, request.find(' ', start) - start));
    const std::lock_guard lock(mutex_);
    changed_.notify_all();
    if (request.starts_with("PUT"))
      entries_.emplace(key, request.substr(request.find(kAfterHeaders) + kAfterHeaders.size()));
    if (!entries_.contains(key)) return "HTTP/1.0 404 Not Found\r\n\r\n";
    std::string reply = "HTTP/1.0 200 OK\r\n\r\n" + entries_.at(key);
    if (request.starts_with("DELETE")) entries_.erase(key);
    return reply;
  }

  os::File socket_{::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::string, std::string> entries_;
  std::unique_ptr<os::RequestServer> server_;
};

TEST(MooncakeHttp, ANameComesBackToAServerThatHasLostItAndGoesWithItsEngine) {
  Server server;
  Rank receiver(server.open());
  Rank sender(server.open());
  receiver.name = "decode";
  ASSERT_TRUE(receiver.engine.claim(receiver.name));
  EXPECT_EQ(code_of(sender.engine.claim(receiver.name)), Errc::access_denied);
  server.forget_all();
  ASSERT_TRUE(server.comes_to_have(1));
  sender.fill(0, 'x');
  EXPECT_EQ(sender.write(receiver, 0), Errc::ok);
  EXPECT_TRUE(receiver.has(0, 'x'));
  receiver.engine.close();
  EXPECT_TRUE(server.comes_to_have(0));
}

}  // namespace
}  // namespace stile::mooncake
