// An engine on loopback, and a pool of memory that it has registered.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "mooncake/engine.hpp"

namespace stile::mooncake {

inline constexpr std::uint64_t kPageBytes = 4096;
inline constexpr std::uint64_t kPages = 256;
inline constexpr Duration kPatience = std::chrono::minutes(1);

template <typename T>
Errc code_of(const Result<T>& result) {
  return result ? Errc::ok : result.error().code();
}

struct Rank {
  explicit Rank(std::unique_ptr<Directory> directory = Directory::open("P2PHANDSHAKE", {}).value(),
                const Tuning& tuning = {})
      : engine(node, Buffers::serve(*node).value(), std::move(directory), kPatience, tuning) {
    open();
  }

  void open() { EXPECT_TRUE(engine.register_memory({base}, {pool.size()}).value()); }
  void shut() { EXPECT_FALSE(engine.unregister_memory({base}).value()); }

  /// Of one page, to or from the same place in the other's pool.
  std::shared_ptr<Call> begin(const Rank& other, std::uint64_t page, bool is_write = true) {
    std::shared_ptr<Call> call = engine.begin(other.name, is_write).value();
    call->set_spans({{base + page * kPageBytes}, {other.base + page * kPageBytes}, {kPageBytes}});
    return call;
  }

  Errc write(const Rank& other, std::uint64_t page) {
    return code_of(engine.carry(begin(other, page)));
  }

  SharedRequest submit(const Rank& other, std::uint64_t page, Duration prompt) {
    const std::shared_ptr<Call> call = begin(other, page);
    SharedRequest request = call->request();
    EXPECT_TRUE(engine.prepare(*call, prompt));
    EXPECT_TRUE(engine.submit(call));
    return request;
  }

  std::span<char> page_at(std::uint64_t page) {
    return std::span(pool).subspan(page * kPageBytes, kPageBytes);
  }
  void fill(std::uint64_t page, char value) { std::ranges::fill(page_at(page), value); }
  bool has(std::uint64_t page, char value) {
    return std::ranges::all_of(page_at(page), [value](char each) { return each == value; });
  }

  void fall_silent() const { EXPECT_TRUE(node->inject({.action = FaultAction::stall})); }

  std::vector<char> pool = std::vector<char>(kPages * kPageBytes);
  std::uint64_t base = reinterpret_cast<std::uintptr_t>(pool.data());
  std::shared_ptr<Node> node = std::make_shared<Node>(Node::start({}).value());
  std::string name = node->address().lanes.front().socket.to_string();
  Engine engine;
};

}  // namespace stile::mooncake
