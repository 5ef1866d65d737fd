// The history that one process leaves behind: a JSON object a line.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <iterator>
#include <mutex>
#include <string>
#include <string_view>

#include "stile/error.hpp"

namespace history {

/// CLOCK_MONOTONIC, which all the nodes and the driver share.
[[nodiscard]] inline std::int64_t now_ns() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

/// For what makes going on pointless. The checker reports the exit as a crash.
[[noreturn]] void give_up(std::string_view why);

class Record {
 public:
  explicit Record(std::string_view is, std::int64_t at_ns = now_ns())
      : text_(fmt::format(R"({{"is_a":"{}","at_ns":{})", is, at_ns)) {}

  /// Numbers, booleans and (nested) vectors of them.
  template <typename T>
  Record& with(std::string_view key, const T& value) {
    fmt::format_to(std::back_inserter(text_), R"(,"{}":{})", key, value);
    return *this;
  }
  Record& with(std::string_view key, std::string_view value) {
    fmt::format_to(std::back_inserter(text_), R"(,"{}":"{}")", key, value);
    return *this;
  }
  Record& with(std::string_view key, stile::Errc code) { return with(key, stile::name(code)); }

  [[nodiscard]] std::string line() const { return text_ + "}\n"; }

 private:
  std::string text_;
};

/// Unbuffered, so SIGKILL can cost no more than the end of the last line.
class Recorder {
 public:
  explicit Recorder(const std::filesystem::path& file);
  ~Recorder();

  void write(const Record& record);

 private:
  std::mutex mutex_;
  int descriptor_;
};

}  // namespace history
