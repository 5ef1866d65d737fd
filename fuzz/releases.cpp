// A sender asks which of its blocks have been released.
//
// If the receiver's book answers, no block counts as released that was not, and a sweep finds all
// that were. Any other question or answer does no harm.
#include <set>

#include "handoff/inbox/release_book.hpp"
#include "handoff/inbox/release_tracker.hpp"
#include "input.hpp"

namespace stile::fuzz {
namespace {

using namespace handoff;

constexpr std::uint64_t kProcess = 7;
constexpr std::size_t kMostBlocks = 1000;

CallResult any_answer(Input& input, const ReleaseQuestion& question) {
  const ReleaseAnswer answer{.first = input.near(question.from),
                             .held = {input.near(0), input.near(0), input.near(0)},
                             .lost = {input.near(0), input.near(0), input.near(0)}};
  CallResult result = CallResult::of(answer, static_cast<Errc>(input.near(0)));
  result.size = static_cast<std::uint8_t>(input.near(result.size) % (kMaxResultBytes + 1));
  return result;
}

class Pair {
 public:
  explicit Pair(Input input) : input_(input) {}

  void step() {
    const std::size_t event = input_.below(8);
    if (event <= 1) {
      for (std::size_t count = input_.below(256); count > 0; --count) send();
    } else if (event == 2) {
      ++last_.stream;
      last_.serial = 0;
    } else if (event <= 4 && !names_.empty()) {
      end_some(/*are_lost=*/event == 4);
    } else if (event == 5) {
      std::ignore = book_.handle(caller_, input_.take(input_.near(sizeof(ReleaseQuestion))));
    } else {
      ask(/*is_honest=*/!may_lie_ || event == 6);
    }
  }
  [[nodiscard]] bool is_over() const { return input_.empty(); }

  void check() {
    // The second sweep begins after every release.
    for (int sweep = 0; sweep < 2; ++sweep) {
      std::size_t questions = 0;
      for (ask(true); tracker_.question(); ask(true)) STILE_CHECK(++questions <= names_.size());
    }
    std::vector<UnreleasedBlock> listed;
    tracker_.list(0, UINT64_MAX, listed);
    std::set<std::uint64_t> numbers;
    for (const UnreleasedBlock& block : listed)
      STILE_CHECK(block.id == ~block.number && numbers.insert(block.number).second);
    STILE_CHECK(may_lie_ || numbers == unreleased_);
  }

 private:
  void send() {
    if (names_.size() == kMostBlocks) return;
    const std::uint64_t number = names_.size();
    ++last_.serial;
    book_.add(names_.emplace_back(last_));
    tracker_.add({number, ~number}, 1, {last_.stream, last_.serial});
    unreleased_.insert(number);
  }

  void end_some(bool are_lost) {
    const std::size_t from = input_.below(names_.size());
    const std::size_t to = std::min(names_.size(), from + input_.below(256));
    for (std::size_t number = from; number < to; ++number) {
      if (!ended_.insert(number).second) continue;
      if (are_lost) {
        book_.lose(names_[number], Instant{});
      } else {
        book_.release(names_[number]);
        unreleased_.erase(number);
      }
    }
  }

  void ask(bool is_honest) {
    std::ignore = tracker_.await(now_ += kLongestBetweenQuestions);
    const std::optional<ReleaseQuestion> question = tracker_.question();
    if (!question) return;
    const CallResult result = is_honest
                                  ? book_.handle(caller_, std::as_bytes(std::span(&*question, 1)))
                                  : any_answer(input_, *question);
    tracker_.handle_answer(*question, result, now_);
  }

  Input input_;
  const bool may_lie_ = input_.one_in(3);
  const Address address_{{}, kProcess};
  const Caller caller_{.address = address_};
  Instant now_{std::chrono::hours(1)};
  ReleaseBook book_;
  ReleaseTracker tracker_;
  BlockName last_{.process = kProcess};
  std::vector<BlockName> names_;  // By number.
  std::set<std::uint64_t> ended_;
  std::set<std::uint64_t> unreleased_;
};

}  // namespace

void run(Input input) {
  Pair pair(input);
  while (!pair.is_over()) pair.step();
  pair.check();
}

}  // namespace stile::fuzz
