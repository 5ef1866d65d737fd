#include "mooncake/address_map.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace stile::mooncake {
namespace {

/// Most of a batch is runs of equal pages of one buffer, which take an eighth of the memory as
/// such.
class Runs {
 public:
  explicit Runs(bool is_local) : is_local_(is_local) {}

  void add(std::uint64_t start, RegionKey key, std::uint64_t offset, std::uint64_t size_bytes) {
    if (start != start_ || size_bytes != page_bytes_) {
      end_run();
      start_ = start;
      key_ = key;
      page_bytes_ = size_bytes;
    }
    offsets_.push_back(offset);
  }

  [[nodiscard]] Pages take() {
    end_run();
    return std::move(all_);
  }

 private:
  static constexpr std::size_t kShortestRun = 8;

  void append_to(Pages& list, std::uint64_t offset) const {
    is_local_ ? list.append(bytes_at(start_ + offset, page_bytes_))
              : list.append({key_, offset}, page_bytes_);
  }

  void end_run() {
    if (Pages model; offsets_.size() >= kShortestRun) {
      append_to(model, 0);
      all_.append_like(model, offsets_);
    } else {
      for (const std::uint64_t offset : offsets_) append_to(all_, offset);
    }
    offsets_.clear();
  }

  const bool is_local_;
  Pages all_;
  std::uint64_t start_ = 0;
  RegionKey key_{};
  std::uint64_t page_bytes_ = 0;
  Numbers offsets_;
};

tl::unexpected<Error> unregistered(bool is_local, std::uint64_t address, std::uint64_t size_bytes) {
  return fail(is_local ? Errc::invalid_argument : Errc::not_found,
              fmt::format("the {} bytes at {} address {:#x} are not all registered", size_bytes,
                          is_local ? "local" : "remote", address));
}

}  // namespace

bool AddressMap::overlaps(std::uint64_t address, std::uint64_t size_bytes) const {
  const auto next = buffers_.upper_bound(address);
  return (next != buffers_.end() && next->first - address < size_bytes) ||
         holder_of(address) != nullptr;
}

Result<AddressMap::Translation> AddressMap::local(const Numbers& addresses,
                                                  const Numbers& sizes_bytes) const {
  return translate(true, addresses, sizes_bytes);
}

Result<AddressMap::Translation> AddressMap::remote(const Numbers& addresses,
                                                   const Numbers& sizes_bytes) const {
  return translate(false, addresses, sizes_bytes);
}

const AddressMap::Entry* AddressMap::holder_of(std::uint64_t address) const {
  const auto next = buffers_.upper_bound(address);
  if (next == buffers_.begin()) return nullptr;
  const Entry& entry = *std::prev(next);
  return address - entry.first < entry.second.size_bytes ? &entry : nullptr;
}

Result<AddressMap::Translation> AddressMap::translate(bool is_local, const Numbers& addresses,
                                                      const Numbers& sizes_bytes) const {
  Translation result;
  Runs runs(is_local);
  const Entry* holder = nullptr;  // Of the last page, and so most likely of the next.
  for (std::size_t at = 0; at < addresses.size(); ++at) {
    std::uint64_t next = addresses[at];
    std::uint64_t left = sizes_bytes.at(at);
    if (left > UINT64_MAX - next) return unregistered(is_local, next, left);
    while (left > 0) {
      if (holder == nullptr || next < holder->first ||
          next - holder->first >= holder->second.size_bytes) {
        holder = holder_of(next);
        if (holder == nullptr) return unregistered(is_local, addresses[at], sizes_bytes[at]);
        result.buffers.insert(*holder);
      }
      const auto& [start, buffer] = *holder;
      const std::uint64_t step = std::min(left, buffer.size_bytes - (next - start));
      runs.add(start, buffer.key, next - start, step);
      next += step;
      left -= step;
    }
  }
  result.pages = runs.take();
  return result;
}

}  // namespace stile::mooncake
