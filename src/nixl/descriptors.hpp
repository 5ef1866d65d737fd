// Lists of descriptors, matched once with the registrations that cover them, and then indexed.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "nixl/request.hpp"
#include "nixl/stamps.hpp"

namespace stile::nixl {

/// One agent's registrations, which may overlap, at one moment.
class Coverage {
 public:
  explicit Coverage(std::vector<Registration> registrations, std::vector<FileWindow> windows = {},
                    std::vector<std::uint64_t> bonds = {});

  [[nodiscard]] std::span<const FileWindow> windows() const { return windows_; }

  /// Whether any of them shares a byte with it.
  [[nodiscard]] bool meets(const Registration& other) const;
  /// One that lies inside another and has exactly these bytes, or null.
  [[nodiscard]] const Registration* find_nested(std::uint64_t address,
                                                std::uint64_t size_bytes) const;
  /// One that covers all these bytes and lies inside no other, or null.
  [[nodiscard]] const Registration* find_outermost(std::uint64_t address,
                                                   std::uint64_t size_bytes) const;
  /// The first of those two that there is.
  [[nodiscard]] const Registration* find(std::uint64_t address, std::uint64_t size_bytes) const;

  /// One that lies inside another, but inside none that does.
  struct View : Registration {
    RegionKey pool{};  ///< Its key works for as long as this one does. Zero if nobody has said so.
  };
  /// One that covers all these bytes, or null.
  [[nodiscard]] const View* find_view(ByteRange bytes) const;
  [[nodiscard]] bool has_views() const { return !views_.empty(); }

  /// The outer and the inner one that a stamp of these bytes names. Both are null, or neither.
  [[nodiscard]] std::pair<const Registration*, const Registration*> find_to_stamp(
      ByteRange bytes) const;
  /// One that the stamp names and that covers these bytes, or null. It looks at them all.
  [[nodiscard]] const Registration* find_stamped(Stamp stamp, ByteRange bytes) const;

 private:
  std::vector<Registration> sorted_;  // None is inside another, so their ends are sorted too.
  std::vector<Registration> nested_;  // The rest, in the same order.
  std::vector<View> views_;
  std::vector<FileWindow> windows_;
};

/// `count` descriptors of one size, one every `stride_bytes`.
struct Strided {
  std::uint64_t address = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t stride_bytes = 0;
  std::uint64_t count = 1;
};

/// An engine lists every page of its cache, and keeps such a list for every peer. So this keeps
/// runs of evenly spaced descriptors: about one for each layer.
class PreparedList {
 public:
  PreparedList(std::shared_ptr<const Peer> owner, std::shared_ptr<const Coverage> coverage)
      : owner_(std::move(owner)), coverage_(std::move(coverage)) {}

  /// Gives not_found unless one registration covers them all, or if their stamp is stale.
  [[nodiscard]] Status append(const Strided& more, Stamp stamp = {});

  [[nodiscard]] const std::shared_ptr<const Peer>& owner() const { return owner_; }
  [[nodiscard]] std::uint64_t size() const { return size_; }
  [[nodiscard]] std::span<const FileWindow> windows() const { return coverage_->windows(); }

  /// `index` must be below size(). `hint` starts at 0, and makes the next index nearby quick.
  [[nodiscard]] Piece at(std::uint64_t index, std::size_t& hint) const;

 private:
  struct Run : Strided {
    std::uint64_t first_index = 0;
    const Registration* memory = nullptr;
  };

  [[nodiscard]] bool is_current(Stamp stamp, ByteRange bytes);
  [[nodiscard]] const Registration* choose(Stamp stamp, ByteRange bytes) const;
  [[nodiscard]] bool extend_last_run(const Strided& more, Stamp stamp);

  std::shared_ptr<const Peer> owner_;
  std::shared_ptr<const Coverage> coverage_;
  std::uint64_t owner_tag_ = Stamp::tag_of(owner_->name);
  const Registration* last_stamped_ = nullptr;
  std::vector<Run> runs_;
  std::uint64_t size_ = 0;
};

/// Some descriptors of a list. Without indices, all of them.
struct Selection {
  const PreparedList& list;
  std::optional<std::span<const std::uint64_t>> indices{};

  [[nodiscard]] std::uint64_t size() const { return indices ? indices->size() : list.size(); }
  [[nodiscard]] std::uint64_t index(std::uint64_t at) const {
    return indices ? (*indices)[at] : at;
  }
};

}  // namespace stile::nixl
