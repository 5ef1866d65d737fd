#include "weights/layout.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "weights/packing.hpp"

namespace stile::weights {
namespace {

std::uintptr_t begin_of(const Layout::Tensor& tensor) {
  return reinterpret_cast<std::uintptr_t>(tensor.memory.data());
}

std::uintptr_t end_of(const Layout::Tensor& tensor) {
  return begin_of(tensor) + tensor.memory.size();
}

Status check(const FetchedTensor& tensor, std::uint64_t position) {
  if (tensor.name.size() > Weights::kMaxTensorNameBytes) {
    return fail(Errc::invalid_argument,
                fmt::format("a tensor's name has up to {} bytes, not {}",
                            Weights::kMaxTensorNameBytes, tensor.name.size()));
  }
  const auto begin = reinterpret_cast<std::uintptr_t>(tensor.memory.data());
  const std::uint64_t size = tensor.memory.size();
  constexpr std::uint64_t kMostBytes = 1ULL << 60U;
  if (size > 0 && (begin == 0 || begin + size < begin || size > kMostBytes - position)) {
    return fail(Errc::invalid_argument,
                fmt::format("tensor '{}' cannot have {} bytes at {:#x}", tensor.name, size, begin));
  }
  return {};
}

}  // namespace

Result<Layout> Layout::make(std::span<const FetchedTensor> tensors, bool is_written) {
  if (tensors.size() > Weights::kMaxTensors) {
    return fail(Errc::invalid_argument, fmt::format("a set of weights has up to {} tensors, not {}",
                                                    Weights::kMaxTensors, tensors.size()));
  }
  std::vector<FetchedTensor> sorted(tensors.begin(), tensors.end());
  std::ranges::sort(sorted, {}, &FetchedTensor::name);
  Layout layout;
  layout.tensors_.reserve(sorted.size());
  for (const FetchedTensor& tensor : sorted) {
    if (const Status valid = check(tensor, layout.total_bytes_); !valid)
      return tl::unexpected(valid.error());
    if (!layout.tensors_.empty() && layout.tensors_.back().name == tensor.name)
      return fail(Errc::invalid_argument, fmt::format("two tensors are named '{}'", tensor.name));
    layout.tensors_.push_back({std::string(tensor.name), tensor.memory, layout.total_bytes_});
    layout.total_bytes_ += tensor.memory.size();
  }
  if (const Status apart = layout.find_ties(is_written); !apart)
    return tl::unexpected(apart.error());
  const std::vector<std::byte> manifest = layout.manifest();
  const XXH128_hash_t hash = XXH3_128bits(manifest.data(), manifest.size());
  layout.digest_ = {hash.low64, hash.high64};
  return layout;
}

Status Layout::find_ties(bool is_written) {
  for (std::size_t index = 0; index < tensors_.size(); ++index)
    if (!tensors_[index].memory.empty()) by_address_.push_back(index);
  std::ranges::sort(by_address_, {}, [&](std::size_t index) {
    return std::tuple(begin_of(tensors_[index]), end_of(tensors_[index]), index);
  });
  std::vector<std::array<std::uint64_t, 2>> ties;
  for (std::size_t at = 1; at < by_address_.size(); ++at) {
    const Tensor& before = tensors_[by_address_[at - 1]];
    Tensor& tensor = tensors_[by_address_[at]];
    tensor.is_tied = begin_of(before) == begin_of(tensor) && end_of(before) == end_of(tensor);
    if (tensor.is_tied) {
      ties.push_back({by_address_[at - 1], by_address_[at]});
    } else if (is_written && begin_of(tensor) < end_of(before)) {
      return fail(Errc::invalid_argument,
                  fmt::format("tensors '{}' and '{}' overlap in part", before.name, tensor.name));
    }
  }
  std::ranges::sort(ties);
  if (!ties.empty()) ties_ = XXH3_64bits(ties.data(), ties.size() * sizeof ties[0]) | 1U;
  return {};
}

std::size_t Layout::index_at(std::uint64_t position) const {
  const auto after = std::ranges::upper_bound(tensors_, position, {}, &Tensor::position);
  return static_cast<std::size_t>(after - tensors_.begin()) - 1;
}

bool Layout::overlaps(const Layout& other) const {
  auto ours = by_address_.begin();
  auto theirs = other.by_address_.begin();
  while (ours != by_address_.end() && theirs != other.by_address_.end()) {
    if (end_of(tensors_[*ours]) <= begin_of(other.tensors_[*theirs])) {
      ++ours;
    } else if (end_of(other.tensors_[*theirs]) <= begin_of(tensors_[*ours])) {
      ++theirs;
    } else {
      return true;
    }
  }
  return false;
}

std::vector<std::byte> Layout::manifest() const {
  std::vector<std::byte> out;
  pack<std::uint64_t>(out, tensors_.size());
  for (const Tensor& tensor : tensors_) {
    pack_text(out, tensor.name);
    pack<std::uint64_t>(out, tensor.memory.size());
  }
  return out;
}

std::string Layout::difference_from(Bytes manifest) const {
  std::uint64_t count = 0;
  if (!unpack(manifest, count)) return {};
  for (std::size_t index = 0; index < std::max<std::uint64_t>(count, tensors_.size()); ++index) {
    std::string_view name;
    std::uint64_t size = 0;
    if (index < count && !(unpack_text(manifest, name) && unpack(manifest, size))) return {};
    if (index == tensors_.size() || (index < count && name < tensors_[index].name))
      return fmt::format("it has a tensor '{}', which is missing here", name);
    const Tensor& ours = tensors_[index];
    if (index == count || name != ours.name) return fmt::format("it has no tensor '{}'", ours.name);
    if (size != ours.memory.size())
      return fmt::format("its tensor '{}' has {} bytes, not {}", name, size, ours.memory.size());
  }
  return {};
}

}  // namespace stile::weights
