// A relay that claims one offer, and serves other bytes with digests of its own.
#include <atomic>

#include "rank.hpp"
#include "weights/digester.hpp"
#include "weights/report.hpp"

namespace stile::test {
namespace {

using namespace weights;

/// It is its follower's seed too, and as such reports the true offer.
struct Claimant final : CallHandler {
  CallResult handle(const Caller& /*caller*/,
                    std::span<const std::byte> request) noexcept override {
    if (request.front() == kQuestion) return CallResult::of(report);
    const std::optional<Message> message = decode(request);
    if (message && message->header.kind == Kind::ask) serial = message->header.serial;
    return {};
  }

  Report report;
  std::atomic<std::uint64_t> serial{0};
};

TEST(AFetchFromAFalseRelay, FailsByTheSeedsDigest) {
  Model tensors = model(1);
  Claimant claimant;
  Node node = must(Node::start({}));
  const Layout layout = must(Layout::make(views<FetchedTensor>(tensors), {}, false));
  Shelf shelf = must(Shelf::open(node, layout, false));
  Digester digester(kPatience);
  must(digester.digest(layout, shelf, 0, shelf.digests()));
  const OfferId offer{layout.content(shelf.digests())};
  tensors["head"][0] ^= std::byte{1};
  must(digester.digest(layout, shelf, 0, shelf.digests()));
  claimant.report = {.has_name = 1, .version = 1, .layout = layout.digest(), .offer = offer};
  const Serving serving = must(node.serve(kService, claimant));

  Rank worker;
  const Fetch fetch = worker.fetch({node.address()});
  await("it has been asked", [&] { return claimant.serial != 0; });
  Endpoint follower = node.connect(worker.node.address());
  const Header serve{.kind = Kind::serve,
                     .serial = claimant.serial,
                     .version = 1,
                     .offer = offer,
                     .have_bytes = layout.total_bytes(),
                     .catalogue = shelf.catalogue()};
  must(follower.call({kService, encode({serve, "policy", {}})}));
  EXPECT_THAT(fetch.wait(), FailsWith(Errc::peer_failed, "other bytes"));
}

}  // namespace
}  // namespace stile::test
