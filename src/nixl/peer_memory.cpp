#include "nixl/peer_memory.hpp"

#include <algorithm>
#include <map>

namespace stile::nixl {

bool PeerMemory::add(const Metadata& metadata) {
  // Some programs add it again before each transfer. It may be stale once a later part has come.
  if (whole_ && whole_->edition == metadata.edition && metadata.edition == newest_edition_)
    return true;
  const auto source =
      std::make_shared<Source>(Source{metadata.edition,
                                      {metadata.others.begin(), metadata.others.end()},
                                      metadata.windows,
                                      metadata.bonds});
  for (const Registration& each : metadata.registrations)
    source->living.insert(digest_of(each.key));
  const Coverage listed(metadata.registrations);

  std::vector<Entry> next;
  std::unordered_set<RegionKey> kept;
  std::vector<Registration> successors;                     // Made since this metadata.
  std::map<const Source*, std::vector<Registration>> news;  // At its addresses.
  for (const Entry& entry : entries_) {
    const Registration& known = entry.registration;
    const bool is_met = listed.meets(known);
    if (entry.source->edition > source->edition) {
      if (is_met) news[entry.source.get()].push_back(known);
      if (is_met && !source->knows(known)) successors.push_back(known);
    } else {
      const bool is_denied = (is_met || !metadata.is_partial) && !source->knows(known);
      const Registration* const same = listed.find(known.address, known.size_bytes);
      // One that is listed again gets the newer source below.
      if (is_denied || (same != nullptr && *same == known)) continue;
    }
    next.push_back(entry);
    kept.insert(known.key);
  }

  std::vector<std::pair<const Source*, Coverage>> witnesses;
  witnesses.reserve(news.size());
  for (auto& [newer, memory] : news) witnesses.emplace_back(newer, std::move(memory));
  const auto has_ended = [&](const Registration& each) {
    if (whole_ && whole_->edition > source->edition && !whole_->knows(each)) return true;
    return std::ranges::any_of(witnesses, [&](const auto& witness) {
      return witness.second.meets(each) && !witness.first->knows(each);
    });
  };
  const Coverage replaced(std::move(successors));
  for (const Registration& each : metadata.registrations) {
    if (has_ended(each)) {
      if (replaced.meets(each)) return false;
    } else if (kept.insert(each.key).second) {
      next.push_back({each, source});
    }
  }
  take(std::move(next));
  newest_edition_ = std::max(newest_edition_, metadata.edition);
  if (!metadata.is_partial && (!whole_ || whole_->edition <= source->edition)) whole_ = source;
  return true;
}

void PeerMemory::take(std::vector<Entry> entries) {
  std::vector<Registration> registrations;
  std::vector<FileWindow> windows;
  std::vector<std::uint64_t> bonds;
  std::unordered_set<const Source*> sources;
  registrations.reserve(entries.size());
  for (const auto& [registration, source] : entries) {
    registrations.push_back(registration);
    if (!sources.insert(source.get()).second) continue;
    windows.insert(windows.end(), source->windows.begin(), source->windows.end());
    bonds.insert(bonds.end(), source->bonds.begin(), source->bonds.end());
  }
  coverage_ = std::make_shared<const Coverage>(std::move(registrations), std::move(windows),
                                               std::move(bonds));
  entries_ = std::move(entries);
}

}  // namespace stile::nixl
