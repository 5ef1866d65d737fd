#include "weights/layout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <numeric>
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

template <typename Values>
Digest digest_of(const Values& values, Digest seed = 0) {
  const Bytes bytes = std::as_bytes(std::span(values));
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed) | 1U;
}

// A flat array of uint8 is how most libraries hold plain bytes.
std::string text_of(const TensorType& type) {
  if (type.element.empty() || (type.element == "uint8" && type.shape.size() == 1)) return {};
  return fmt::format("{}[{}]", type.element, fmt::join(type.shape, ", "));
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

Result<Layout> Layout::make(std::span<const FetchedTensor> tensors,
                            std::span<const TensorType> types, bool is_written) {
  if (!types.empty() && types.size() != tensors.size()) {
    return fail(Errc::invalid_argument,
                fmt::format("there are {} types for {} tensors", types.size(), tensors.size()));
  }
  if (tensors.size() > Weights::kMaxTensors) {
    return fail(Errc::invalid_argument, fmt::format("a set of weights has up to {} tensors, not {}",
                                                    Weights::kMaxTensors, tensors.size()));
  }
  std::vector<std::size_t> sorted(tensors.size());
  std::iota(sorted.begin(), sorted.end(), 0);
  std::ranges::sort(sorted, {}, [&](std::size_t index) { return tensors[index].name; });
  Layout layout;
  layout.tensors_.reserve(sorted.size());
  for (const std::size_t index : sorted) {
    const FetchedTensor& tensor = tensors[index];
    if (const Status valid = check(tensor, layout.total_bytes_); !valid)
      return tl::unexpected(valid.error());
    if (!layout.tensors_.empty() && layout.tensors_.back().name == tensor.name)
      return fail(Errc::invalid_argument, fmt::format("two tensors are named '{}'", tensor.name));
    std::string type = types.empty() ? std::string() : text_of(types[index]);
    layout.types_.push_back(type.empty() ? 0 : digest_of(type));
    layout.tensors_.push_back(
        {std::string(tensor.name), tensor.memory, layout.total_bytes_, std::move(type)});
    layout.total_bytes_ += tensor.memory.size();
  }
  if (const Status apart = layout.find_ties(is_written); !apart)
    return tl::unexpected(apart.error());
  layout.digest_ = digest_of(layout.names_and_sizes());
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
  if (!ties.empty()) ties_ = digest_of(ties);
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

Digest Layout::content(std::span<const Digest> chunks) const {
  return digest_of(chunks, digest_);
}

std::optional<std::size_t> Layout::find_other_type(std::span<const Digest> theirs) const {
  for (std::size_t index = 0; index < types_.size(); ++index)
    if (types_[index] != 0 && theirs[index] != 0 && types_[index] != theirs[index]) return index;
  return std::nullopt;
}

std::vector<std::byte> Layout::manifest() const {
  constexpr std::size_t kMostTypeBytes = 256;  // A longer one is compared, but not shown.
  std::vector<std::byte> out = names_and_sizes();
  for (const Tensor& tensor : tensors_)
    if (tensor.type.size() <= kMostTypeBytes) pack_text(out, tensor.type);
  return out;
}

std::vector<std::byte> Layout::names_and_sizes() const {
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

Digest digest_of_types(std::span<const Digest> types) {
  return std::ranges::all_of(types, [](Digest type) { return type == 0; }) ? 0 : digest_of(types);
}

std::string_view find_type(Bytes manifest, Digest type) {
  std::uint64_t count = 0;
  std::uint64_t size = 0;
  std::string_view text;
  if (!unpack(manifest, count)) return {};
  for (; count > 0; --count)
    if (!unpack_text(manifest, text) || !unpack(manifest, size)) return {};
  while (unpack_text(manifest, text))
    if (digest_of(text) == type) return text;
  return {};
}

}  // namespace stile::weights
