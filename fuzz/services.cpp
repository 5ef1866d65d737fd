// A peer calls a real node's own services, such as those of drains, tickets, releases and weights,
// with any request. The node lives, answers each call, and its memory stays as it was.
#include <array>

#include "input.hpp"
#include "node/drain/farewells.hpp"
#include "stile/inbox.hpp"
#include "stile/node.hpp"
#include "stile/tickets.hpp"
#include "stile/transfers.hpp"
#include "stile/weights.hpp"

namespace stile::fuzz {
namespace {

/// No service of Stile's has a higher number.
constexpr std::size_t kServices = 80;
static_assert(static_cast<std::size_t>(node::kFarewellService) < kServices);

/// To start nodes takes far longer than an input does, so all inputs share these.
struct Nodes {
  std::array<std::byte, 64> memory{};
  Node callee = Node::start({}).value();
  Region region = callee.register_region(memory).value();
  Inbox inbox = Inbox::open(callee, {.slots = 4, .block_bytes = 64}).value();
  Tickets tickets = Tickets::serve(callee).value();
  Transfers transfers{callee};
  Weights weights = Weights::open(callee).value();

  Node caller = Node::start({}).value();
  CompletionQueue completions;
  Endpoint endpoint = caller.connect(callee.address(), completions);

  bool succeeds(const Status& issued) {
    STILE_CHECK(issued);
    const std::optional<Completion> done = completions.wait(std::chrono::seconds(60));
    STILE_CHECK(done);
    // Only a machine that is too busy may fail it.
    STILE_CHECK(done->ok() || done->code == Errc::peer_failed);
    return done->ok();
  }
};

/// Requests are mostly words, and a handler looks at their size first.
std::vector<std::byte> any_request(Input& input) {
  if (input.one_in(4)) {
    const Bytes bytes = input.take(input.below(256));
    return {bytes.begin(), bytes.end()};
  }
  std::vector<std::uint64_t> words(input.below(20));
  for (std::uint64_t& word : words) word = input.near(0);
  const Bytes bytes = std::as_bytes(std::span(words));
  return {bytes.begin(), bytes.end()};
}

}  // namespace

void run(Input input) {
  static Nodes nodes;
  for (int calls = 0; calls < 3 && !input.empty(); ++calls) {
    const auto service = static_cast<Service>(input.below(kServices));
    const std::vector<std::byte> request = any_request(input);
    CallResult result;
    bool is_sound = nodes.succeeds(nodes.endpoint.call({service, request, &result}, Tag{}));
    STILE_CHECK(result.size <= kMaxResultBytes);
    while (!is_sound) is_sound = nodes.succeeds(nodes.endpoint.reset(Tag{}));
  }
  STILE_CHECK(nodes.memory == decltype(nodes.memory){});
  STILE_CHECK(nodes.inbox.status().value().arrived_blocks == 0);
}

}  // namespace stile::fuzz
