// rig_incast LANES CARD_FILE                         a receiver, which writes its card to that file
// rig_incast LANES CARD_FILE INDEX ZERO_NS SECONDS   a sender, which keeps one block of 4 KiB out
// to it
//
// A sender resets after an error. Each second, it prints a line "SECOND OUTCOME COUNT" for each
// outcome it has had.
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <exception>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <map>
#include <span>
#include <sstream>
#include <stile/node.hpp>
#include <string>
#include <thread>
#include <tuple>
#include <utility>
#include <vector>

namespace stile::incast {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kBlockBytes = 4096;
constexpr std::size_t kMostSenders = 1 << 17;
constexpr auto kBetweenSenders = 4ms;

[[noreturn]] void give_up(std::string_view why) {
  std::cerr << "rig_incast: " << why << '\n';
  std::_Exit(2);
}

template <typename T>
T must(Result<T> result) {
  if (!result) give_up(result.error().message());
  return std::move(*result);
}

// Between commas, with a plus before the fallback.
Node start_node(const std::string& lanes) {
  Config config;
  config.lanes.clear();
  std::istringstream list(lanes);
  for (std::string lane; std::getline(list, lane, ',');) {
    const bool fallback = lane.starts_with('+');
    config.lanes.push_back({.listen = lane.substr(fallback ? 1 : 0), .fallback = fallback});
  }
  return must(Node::start(config));
}

struct Card {
  Address address;
  RegionHandle counters, block;
};

Card wait_for_card(const std::string& file) {
  for (std::string address, counters, block;; std::this_thread::sleep_for(5ms)) {
    if (std::ifstream(file) >> address >> counters >> block) {
      return {must(Address::parse(address)), must(RegionHandle::parse(counters)),
              must(RegionHandle::parse(block))};
    }
  }
}

[[noreturn]] void receive(Node& node, const std::string& card_file) {
  std::vector<std::uint64_t> counters(kMostSenders);
  std::vector<std::byte> block(kBlockBytes);
  const Region counters_region =
      must(node.register_region(std::as_writable_bytes(std::span(counters))));
  const Region block_region = must(node.register_region(block));
  const std::string draft = card_file + "~";
  std::ofstream(draft) << node.address().to_string() << ' ' << counters_region.handle().to_string()
                       << ' ' << block_region.handle().to_string();
  std::filesystem::rename(draft, card_file);
  for (;;) std::this_thread::sleep_for(1s);
}

class Sender {
 public:
  Sender(Node& node, Card card, std::size_t index)
      : node_(node),
        card_(std::move(card)),
        index_(index),
        endpoint_(node.connect(card_.address)) {}

  void run(Clock::time_point zero, std::chrono::seconds length) {
    std::this_thread::sleep_until(zero + kBetweenSenders * index_);
    send();
    bool ended = false;
    for (auto next_report = 1s; !ended;) {
      if (const auto done = node_.completions().wait(20ms)) {
        count(*done);
        ended = Clock::now() > zero + length;
        resetting_ = !done->ok();
        if (!ended) go_on();
      }
      const auto elapsed = Clock::now() - zero;
      if (elapsed < next_report && !ended) continue;
      for (const auto& [outcome, times] : std::exchange(outcomes_, {})) {
        std::cout << std::chrono::duration<double>(elapsed).count() << ' ' << outcome << ' '
                  << times << '\n';
      }
      next_report = std::chrono::floor<std::chrono::seconds>(elapsed) + 1s;
    }
  }

 private:
  void send() {
    std::ignore = endpoint_.put(block_, card_.block.at(0));
    endpoint_.fence();
    const auto counter = card_.counters.at(sizeof(std::uint64_t) * index_);
    if (!endpoint_.fetch_add(counter, 1, Tag{})) std::ignore = endpoint_.flush(Tag{});
  }

  void go_on() {
    if (resetting_) {
      std::ignore = endpoint_.reset(Tag{});
    } else {
      send();
    }
  }

  void count(const Completion& done) {
    ++outcomes_[(resetting_ ? "reset:" : "") + std::string(name(done.code))];
    if (resetting_) return;
    if (!done.ok()) {
      ++most_;  // It may have been applied.
      return;
    }
    if (done.value < least_ || done.value > most_) ++outcomes_["wrong_count"];
    least_ = most_ = done.value + 1;
  }

  Node& node_;
  Card card_;
  std::size_t index_;
  std::vector<std::byte> block_ = std::vector<std::byte>(kBlockBytes);
  Endpoint endpoint_;
  bool resetting_ = false;
  std::uint64_t least_ = 0, most_ = 0;  // What its counter can hold.
  std::map<std::string, std::uint64_t> outcomes_;
};

void play(const std::vector<std::string>& words) {
  Node node = start_node(words.at(0));
  if (words.size() == 2) receive(node, words[1]);
  const Clock::time_point zero(std::chrono::nanoseconds(std::stoll(words.at(3))));
  Sender(node, wait_for_card(words[1]), std::stoul(words[2]))
      .run(zero, std::chrono::seconds(std::stoll(words.at(4))));
}

}  // namespace
}  // namespace stile::incast

int main(int argc, char** argv) try {
  stile::incast::play({argv + 1, argv + argc});
} catch (const std::exception& error) {
  stile::incast::give_up(error.what());
}
