#include "offer.hpp"

#include <array>

#include "pattern.hpp"

namespace history {
namespace {

/// Zero, less than a piece, the memory's own address, or so high that a long put wraps round.
std::uint64_t choose_first_offset(const Window& window, std::uint32_t unique) {
  const auto region = window.region();
  const std::array<std::uint64_t, 4> choices{
      0, 4096, reinterpret_cast<std::uintptr_t>(region.data()), 0 - region.size() - 4096};
  return choices.at(Dice({unique}).between(0, choices.size() - 1));
}

}  // namespace

Offer::Offer(Client& client, unsigned origin, Kind kind, stile::Doorbell* doorbell)
    : client_(client),
      window_(Window::create(draft(origin, kind), kind)),
      first_offset_(choose_first_offset(*window_, client.unique())),
      region_(open_up(stile::Rights::all, doorbell)),
      read_only_(open_up(stile::Rights::read, nullptr)) {
  Notice& notice = window_->notice();
  notice.id = client.unique();
  notice.key = region_.handle().key;
  notice.read_only_key = read_only_.handle().key;
  notice.first_offset = first_offset_;
  if (has_slots(kind)) {
    for (std::size_t slot = 0; slot < kSlots; ++slot) paint(window_->slot(slot), kBlank);
  } else if (kind != Kind::churn) {  // That one starts as zeros.
    paint(window_->data(), has_versions(kind) ? stamp_of(notice.id, 0) : kBlank);
  }
  client.recorder.write(Record("offer").with("window", notice.id).with("kind", name(kind)));
  std::filesystem::rename(draft(origin, kind), client.offer(client.options.node, origin, kind));
}

void Offer::revoke() {
  client_.recorder.write(Record("revoking").with("window", window_->id()));
  const std::int64_t start_ns = now_ns();
  region_.revoke();
  read_only_.revoke();
  Record revoked("revoked");
  words_when_revoked_ = digest(window_->region().first(kDataOffset));
  window_->notice().revoked = true;
  client_.recorder.write(revoked.with("window", window_->id()).with("since_ns", start_ns));
}

void Offer::seal() {
  paint(window_->data(), kScribble);
}

void Offer::audit() {
  client_.recorder.write(Record("after_revoke")
                             .with("window", window_->id())
                             .with("at_first", words_when_revoked_)
                             .with("later", digest(window_->region().first(kDataOffset)))
                             .with("found", inspect(window_->data(), kScribble)));
}

std::filesystem::path Offer::draft(unsigned origin, Kind kind) const {
  return client_.options.directory /
         fmt::format("{}-{}-{}.draft", client_.options.life, origin, name(kind));
}

stile::Region Offer::open_up(stile::Rights rights, stile::Doorbell* doorbell) const {
  auto region = client_.node.register_region(window_->region(), rights, doorbell, first_offset_);
  if (!region) give_up(region.error().message());
  return std::move(*region);
}

}  // namespace history
