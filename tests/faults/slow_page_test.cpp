// A page that is slow to fault in takes one of the target's threads, and no more.
#include <sys/mman.h>

#include <atomic>
#include <csignal>

#include "support/pair.hpp"

namespace stile::test {
namespace {

/// Once it is closed, a thread that touches it stands still until it is opened. Not for
/// atomics, which ThreadSanitizer does under a lock of its own.
class SlowPage {
 public:
  SlowPage() {
    struct sigaction action {};
    action.sa_handler = [](int) {
      ++waiting_;
      while (closed_) std::this_thread::sleep_for(1ms);
    };
    ::sigaction(SIGSEGV, &action, &before_);
  }
  SlowPage(const SlowPage&) = delete;
  SlowPage& operator=(const SlowPage&) = delete;
  ~SlowPage() {
    ::munmap(start_, kBytes);
    ::sigaction(SIGSEGV, &before_, nullptr);
  }

  [[nodiscard]] Bytes bytes() const { return {static_cast<std::byte*>(start_), kBytes}; }
  [[nodiscard]] static bool is_awaited() { return waiting_ > 0; }
  void close() const {
    waiting_ = 0;
    closed_ = true;
    ::mprotect(start_, kBytes, PROT_NONE);
  }
  void open() const {
    ::mprotect(start_, kBytes, PROT_READ | PROT_WRITE);
    closed_ = false;
  }

 private:
  static constexpr std::size_t kBytes = 4096;
  static inline std::atomic<bool> closed_{false};
  static inline std::atomic<int> waiting_{0};

  void* start_ =
      ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct sigaction before_ {};
};

class ASlowPage : public testing::Test {
 protected:
  void TearDown() override { page_.open(); }

  /// A block, which takes every lane, and the add that announces it.
  Errc hand_off(Endpoint& endpoint) {
    must(endpoint.put(block_, quick_.handle().at(kSlot)));
    endpoint.fence();
    must(endpoint.add(quick_.handle().at(kCounter), 1, Tag{}));
    return next_completion(others_.completions()).code;
  }
  [[nodiscard]] std::uint64_t handoffs() const {
    return read_counter(*reinterpret_cast<const std::uint64_t*>(&memory_[kCounter]));
  }

  SlowPage page_;
  const std::vector<std::byte> block_ = pattern(kBlockBytes, 1);
  std::vector<std::byte> memory_ = std::vector<std::byte>(kSlot + kBlockBytes);
  std::vector<std::byte> word_ = std::vector<std::byte>(8);
  Node target_ = must(Node::start({.io_threads = 3}));
  Region slow_ = must(target_.register_region(page_.bytes()));
  Region quick_ = must(target_.register_region(memory_));
  Node unlucky_ = must(Node::start({}));
  Node others_ = must(Node::start({}));
};

TEST_F(ASlowPage, FailsNoPeerButTheOneThatWritesToIt) {
  Endpoint established = others_.connect(target_.address());
  std::uint64_t sent = 0;
  await("every lane has its thread", [&] {
    EXPECT_EQ(hand_off(established), Errc::ok);
    ++sent;
    return target_.snapshot().io_threads_started == 3;
  });

  page_.close();
  Endpoint stuck = unlucky_.connect(target_.address());
  must(stuck.put(std::span(block_).first(8), slow_.handle().at(0), Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  // Meanwhile that peer probes and dials on every lane, and in the end hangs up on them all.
  for (; !stuck.error(); ++sent) ASSERT_EQ(hand_off(established), Errc::ok);
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::peer_failed);
  Endpoint fresh = others_.connect(target_.address());
  ASSERT_EQ(hand_off(fresh), Errc::ok);
  EXPECT_EQ(handoffs(), sent + 1);

  page_.open();
  must(stuck.reset());
  must(stuck.put(std::span(block_).first(8), slow_.handle().at(0), Tag{}));
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
}

// If its lane were called quiet, the get would be sent again by each of the others.
TEST_F(ASlowPage, ThatIsReadTakesOneThreadAndFailsNobody) {
  Endpoint established = others_.connect(target_.address());
  await("every lane has its thread", [&] {
    EXPECT_EQ(hand_off(established), Errc::ok);
    return target_.snapshot().io_threads_started == 3;
  });

  page_.close();
  Endpoint reader = unlucky_.connect(target_.address());
  must(reader.get(word_, slow_.handle().at(0), Tag{}));
  await("a thread waits for the page", SlowPage::is_awaited);
  for (const auto until = std::chrono::steady_clock::now() + 3s;
       std::chrono::steady_clock::now() < until;) {
    ASSERT_EQ(hand_off(established), Errc::ok);
  }
  page_.open();
  EXPECT_EQ(next_completion(unlucky_.completions()).code, Errc::ok);
}

// The other lanes are between a read and the record of it when they find the session's lock taken.
TEST_F(ASlowPage, InTheMiddleOfATrainOnlyDelaysIt) {
  Endpoint endpoint = others_.connect(target_.address());
  std::vector<std::byte> back(kBlockBytes);
  for (std::uint64_t round = 1; round <= 10; ++round) {
    const std::vector<std::byte> block = pattern(kBlockBytes, round);
    page_.close();
    must(endpoint.put(std::span(block).first(kBlockBytes / 2), quick_.handle().at(kSlot)));
    must(endpoint.put(std::span(block).first(8), slow_.handle().at(0)));
    must(endpoint.put(std::span(block).subspan(kBlockBytes / 2),
                      quick_.handle().at(kSlot + kBlockBytes / 2)));
    endpoint.fence();
    must(endpoint.get(back, quick_.handle().at(kSlot), Tag{}));
    await("a thread waits for the page", SlowPage::is_awaited);
    EXPECT_FALSE(others_.completions().wait(60ms));
    page_.open();
    EXPECT_EQ(next_completion(others_.completions()).code, Errc::ok);
    EXPECT_TRUE(same(back, block));
    EXPECT_TRUE(same(page_.bytes().first(8), std::span(block).first(8)));
  }
}

}  // namespace
}  // namespace stile::test
