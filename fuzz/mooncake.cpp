// What a Mooncake engine takes from others: names, notifications, a peer's table of buffers, and
// the replies of an HTTP metadata server.
#include <fmt/core.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <boost/crc.hpp>
#include <mutex>
#include <thread>

#include "input.hpp"
#include "mooncake/http_directory.hpp"
#include "mooncake/names.hpp"
#include "mooncake/notify.hpp"
#include "mooncake/table.hpp"
#include "os/file.hpp"

namespace stile::fuzz {
namespace {

using namespace mooncake;

/// On loopback, it answers any request with the bytes that it was last given.
class Server {
 public:
  Server() {
    sockaddr_in at{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof at;
    auto* const any = reinterpret_cast<sockaddr*>(&at);
    STILE_CHECK(::bind(socket_.get(), any, size) == 0 && ::listen(socket_.get(), 16) == 0 &&
                ::getsockname(socket_.get(), any, &size) == 0);
    url_ = fmt::format("http://127.0.0.1:{}/metadata", ntohs(at.sin_port));
    thread_ = std::jthread([this] { serve(); });
  }
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server() { ::shutdown(socket_.get(), SHUT_RDWR); }

  [[nodiscard]] const std::string& url() const { return url_; }
  void set_reply(std::string reply) {
    const std::lock_guard lock(mutex_);
    reply_ = std::move(reply);
  }

 private:
  void serve() {
    for (;;) {
      const os::File client(::accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
      if (!client && errno == EINVAL) return;
      std::array<char, 1024> request{};
      if (::read(client.get(), request.data(), request.size()) <= 0) continue;
      const std::lock_guard lock(mutex_);
      ::send(client.get(), reply_.data(), reply_.size(), MSG_NOSIGNAL);
    }
  }

  const os::File socket_{::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)};
  std::string url_;
  std::mutex mutex_;
  std::string reply_;
  std::jthread thread_;
};

void spoil(std::string& text, Input& input) {
  while (!text.empty() && input.one_in(2)) {
    const std::size_t at = input.below(text.size());
    const std::size_t size = input.below(32);
    text.replace(at, size, Input(input.take(input.below(16))).text());
  }
}

void check_server(Input input) {
  static Server server;
  static Node node = Node::start({}).value();
  static const std::unique_ptr<Directory> directory = open_http_directory(server.url()).value();
  const std::string sound = R"({"address":"127.0.0.1:7000@00000000000000ab","standing":"12"})";
  std::string body = sound;
  spoil(body, input);
  const int status = std::array{200, 200, 200, 404, 401, 302, 500}[input.below(7)];
  std::string head =
      fmt::format("HTTP/1.1 {} X\r\nContent-Length: {}\r\n\r\n", status, body.size());
  const bool has_sound_head = !input.one_in(4);
  if (!has_sound_head) spoil(head, input);
  server.set_reply(head + body);

  const Result<Directory::Entry> entry = directory->find(node, "name", {});
  if (entry) {
    STILE_CHECK(!has_sound_head || status == 200);
    STILE_CHECK(entry->claimant != 0 && entry->standing && !entry->address.lanes.empty());
    STILE_CHECK(!has_sound_head || body != sound || entry->claimant == 0xab);
  } else if (has_sound_head && entry.error().code() != Errc::system) {
    // A name is free only if the server says so.
    STILE_CHECK((entry.error().code() == Errc::not_found) == (status == 404));
    STILE_CHECK(status == 404 || body != sound);
  }
}

/// A range is translated only to the buffers that the table has.
void check_table(Input input) {
  TableCopy table(0);
  std::vector<ByteRange> buffers;
  for (std::uint64_t count = input.below(5); count > 0; --count) {
    std::array<std::uint64_t, 4> row{input.near(8 * count), input.near(8), count, count};
    boost::crc_32_type sum;
    sum.process_bytes(row.data(), kRowBytes - sizeof(std::uint32_t));
    const bool is_torn = input.one_in(8);
    row.back() |= std::uint64_t{sum.checksum() ^ (is_torn ? 1U : 0U)} << 32U;
    STILE_CHECK(table.add_rows(std::as_bytes(std::span(row))));
    if (!is_torn) buffers.push_back({row[0], row[1]});
  }
  table.set_times(std::vector<std::byte>(table.rows() * kTimeBytes));
  const std::uint64_t address = input.near(8 + input.below(32));
  const std::uint64_t size_bytes = input.near(input.below(32));
  const auto translation = table.buffers().remote(Numbers{address}, Numbers{size_bytes});
  if (!translation) return;
  STILE_CHECK(translation->pages.size_bytes() == size_bytes);
  STILE_CHECK(table.newest_among(*translation) == Duration{});
  STILE_CHECK(size_bytes == 0 || std::ranges::any_of(buffers, [&](ByteRange buffer) {
                return address >= buffer.offset && address - buffer.offset < buffer.size_bytes;
              }));
}

void check_texts(std::string_view text) {
  const Notify notify = Notify::unpack(text);
  const std::string packed = notify.pack();
  const Notify again = Notify::unpack(packed);
  STILE_CHECK(again.name == notify.name && again.message == notify.message);

  const Untagged name = untagged(text);
  STILE_CHECK(name.tag || name.name == text);
  if (const HostPort parts = split(name.name, /*needs_port=*/true); parts.port != 0)
    STILE_CHECK(split(parts.with_port(parts.port), /*needs_port=*/true).port == parts.port);
}

}  // namespace

void run(Input input) {
  switch (input.below(3)) {
    case 0:
      return check_texts(input.text());
    case 1:
      return check_table(input);
    default:
      return check_server(input);
  }
}

}  // namespace stile::fuzz
