#include "agent_log.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <list>
#include <mutex>
#include <new>
#include <string>

namespace stile::tools {
namespace {

constexpr std::size_t kMaxLines = 1024;
constexpr std::chrono::seconds kLastLines{2};

/// Not through stdio, whose lock the end of the process would wait for.
void write_to_standard_error(std::string_view text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDERR_FILENO, text.data(), text.size());
    pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
    if (count < 0 && errno == EAGAIN && ::poll(&room, 1, -1) > 0) continue;
    if (count <= 0) return;
    text.remove_prefix(count);
  }
}

}  // namespace

class LogQueue final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  void write_until_closed() {
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [&] { return !lines_.empty() || closed_; });
      if (lines_.empty()) return;
      const std::string& line = lines_.front();  // Only this thread removes it.
      lock.unlock();
      write_to_standard_error(line);
      lock.lock();
      lines_.pop_front();
      own_up_to_losses();
      changed_.notify_all();
    }
  }

  /// False if the writer is stuck.
  [[nodiscard]] bool close() {
    std::unique_lock lock(mutex_);
    closed_ = true;
    changed_.notify_all();
    return changed_.wait_for(lock, kLastLines, [&] { return lines_.empty(); });
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (lines_.size() >= kMaxLines || !queue(message)) ++lost_;
  }
  void flush_() override {}

  bool queue(const spdlog::details::log_msg& message) try {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    lines_.emplace_back(line.data(), line.size());
    changed_.notify_all();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }

  void own_up_to_losses() {
    if (lost_ == 0) return;
    spdlog::memory_buf_t text;  // It has room for this without allocating.
    fmt::format_to(std::back_inserter(text), "{} lines were lost while the log was slow", lost_);
    if (queue({"stile", spdlog::level::warn, {text.data(), text.size()}})) lost_ = 0;
  }

  std::condition_variable changed_;
  std::list<std::string> lines_;
  std::size_t lost_ = 0;
  bool closed_ = false;
};

AgentLog::AgentLog(std::optional<LogLevel> level) : queue_(std::make_shared<LogQueue>()) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("stile", queue_));
  spdlog::set_level(level ? kLevels.at(static_cast<std::size_t>(*level)) : spdlog::level::off);
  // It may never return from a write, so it keeps the queue alive.
  writer_ = std::thread([queue = queue_] { queue->write_until_closed(); });
}

AgentLog::~AgentLog() {
  if (queue_->close()) {
    writer_.join();
  } else {
    writer_.detach();
  }
}

}  // namespace stile::tools
