// What is known of one peer's registrations, from all of its metadata that has been added.
#pragma once

#include <cstdint>
#include <memory>
#include <unordered_set>
#include <vector>

#include "nixl/descriptors.hpp"
#include "nixl/metadata.hpp"

namespace stile::nixl {

/// Whole metadata speaks of all addresses, and partial metadata of those that it registers. For
/// each address the newest counts, in whatever order they are added.
class PeerMemory {
 public:
  /// False, with nothing changed, if some of its memory has since made way for other memory.
  [[nodiscard]] bool add(const Metadata& metadata);
  [[nodiscard]] const std::shared_ptr<const Coverage>& coverage() const { return coverage_; }

 private:
  /// One metadata.
  struct Source {
    std::uint64_t edition = 0;
    std::unordered_set<std::uint64_t> living;  ///< Digests of all that it knew at its addresses.
    std::vector<FileWindow> windows;
    std::vector<std::uint64_t> bonds;

    [[nodiscard]] bool knows(const Registration& each) const {
      return living.contains(digest_of(each.key));
    }
  };
  struct Entry {
    Registration registration;
    std::shared_ptr<const Source> source;  ///< The newest that listed it.
  };

  void take(std::vector<Entry> entries);

  std::vector<Entry> entries_;
  std::shared_ptr<const Source> whole_;  // The newest.
  std::uint64_t newest_edition_ = 0;     // Whole or partial.
  std::shared_ptr<const Coverage> coverage_ =
      std::make_shared<const Coverage>(std::vector<Registration>());
};

}  // namespace stile::nixl
