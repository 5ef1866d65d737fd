#include "stile/lane_log.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <spdlog/details/os.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <new>
#include <thread>

#include "operations/lane_lines.hpp"
#include "os/thread.hpp"
#include "os/uncancellable.hpp"
#include "stile/node.hpp"

namespace stile {
namespace operations {
namespace {

using Sink = decltype(LaneLogOptions::sink);

constexpr std::chrono::milliseconds kAwaitMemory{10};
constexpr std::chrono::seconds kLastLines{2};

Sink spdlog_sink(const std::shared_ptr<spdlog::logger>& logger) {
  return [logger](LogLevel level, std::string_view line) {
    constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn};
    logger->log(kLevels.at(static_cast<std::size_t>(level)), "{}", line);
  };
}

/// Waits until a line will not block, but not past `deadline`, which may change meanwhile.
bool standard_error_has_room(const std::atomic<Instant>& deadline) {
  constexpr int kTickMilliseconds = 100;
  pollfd room{.fd = STDERR_FILENO, .events = POLLOUT};
  for (bool late = false; !late;) {
    late = std::chrono::steady_clock::now() >= deadline.load();
    if (::poll(&room, 1, late ? 0 : kTickMilliseconds) != 0) return true;
  }
  return false;
}

Sink default_sink(const std::atomic<Instant>& deadline) {
  if (const auto registered = spdlog::get("stile")) return spdlog_sink(registered);
  // Not registered: the name stays free for the application. And without the lock
  // that all of spdlog's consoles share, which a forked child could find held for ever.
  const auto logger = std::make_shared<spdlog::logger>(
      "stile", std::make_shared<spdlog::sinks::stderr_color_sink_st>());
  logger->set_level(spdlog::level::debug);
  return [&deadline, write = spdlog_sink(logger)](LogLevel level, std::string_view line) {
    if (standard_error_has_room(deadline)) write(level, line);
  };
}

}  // namespace

class LogWriter {
 public:
  LogWriter(LaneWatch watch, LaneLogOptions options)
      : watch_(std::move(watch)),
        lines_(options.level, options.lines_per_period, options.period),
        sink_(options.sink ? std::move(options.sink) : default_sink(stop_by_)),
        thread_(os::start_thread([this] {
          std::ignore = spdlog::details::os::thread_id();  // It has thread-local storage too.
          run();
        })) {}
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;
  ~LogWriter() {
    const os::Uncancellable uncancellable;
    stop_by_ = std::chrono::steady_clock::now() + kLastLines;
    watch_.close();
    thread_.join();
  }

 private:
  void run() {
    using Clock = std::chrono::steady_clock;
    for (bool last = false; !last;) {
      last = stop_by_.load() != kNever;
      try {
        write_batch();
        batch_ = watch_.wait(lines_.deadline() - Clock::now());
        write_batch();
        if (last) write(lines_.take({}, kNever));
      } catch (const std::bad_alloc&) {
        std::this_thread::sleep_for(kAwaitMemory);
      }
    }
  }

  void write_batch() {
    write(lines_.take(batch_, std::chrono::steady_clock::now()));
    batch_ = {};
  }

  void write(const std::vector<Line>& lines) {
    for (const Line& line : lines) {
      try {
        sink_(line.level, line.text);
      } catch (const std::exception&) {
        // There is nowhere to tell of it, and a lost line is no reason to end the process.
      }
    }
  }

  const LaneWatch watch_;
  // Kept until there is memory for its lines, one of which may say that there was none.
  LaneWatch::Batch batch_;
  LaneLines lines_;
  std::atomic<Instant> stop_by_{kNever};
  const Sink sink_;
  std::thread thread_;
};

}  // namespace operations

Result<LaneLog> LaneLog::start(Node& node, LaneLogOptions options) {
  if (options.period.count() <= 0 || options.period > std::chrono::days(1)) {
    return fail(Errc::invalid_argument, "a log's period must be from a millisecond to a day");
  }
  LaneWatch watch = node.watch_lanes(/*routine=*/options.level == LogLevel::debug);
  try {
    return LaneLog(std::make_unique<operations::LogWriter>(std::move(watch), std::move(options)));
  } catch (const std::system_error& error) {
    return fail(Errc::system, fmt::format("cannot start the log's thread: {}", error.what()));
  }
}

LaneLog::LaneLog(std::unique_ptr<operations::LogWriter> writer) : writer_(std::move(writer)) {}
LaneLog::LaneLog(LaneLog&&) noexcept = default;
LaneLog& LaneLog::operator=(LaneLog&&) noexcept = default;
LaneLog::~LaneLog() = default;

}  // namespace stile
