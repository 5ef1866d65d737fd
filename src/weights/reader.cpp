#include "weights/reader.hpp"

#include <algorithm>
#include <utility>

namespace stile::weights {

Reader::Reader(Node& node, Doorbell& doorbell, const Layout& layout, std::span<Digest> digests,
               Source source, bool wants_types)
    : layout_(layout),
      digests_(digests),
      source_(std::move(source)),
      words_(layout.tensors().size() * (wants_types ? 2 : 1)),
      completions_(&doorbell),
      endpoint_(node.connect(source_.address, completions_)) {
  const RemoteAddress keys{source_.catalogue, 0, source_.address.incarnation};
  const Status issued = endpoint_.set_priority(Priority::bulk).and_then([&] {
    return endpoint_.get(std::as_writable_bytes(std::span(words_)), keys, Tag{});
  });
  if (!issued) error_ = issued.error();
}

void Reader::read(ByteRange range) {
  const std::size_t chunk = range.offset / kChunkBytes;
  gets_.clear();
  gets_.push_back(
      {std::as_writable_bytes(digests_.subspan(chunk, chunks_in(range.size_bytes))),
       {source_.catalogue, digest_offset(layout_, chunk), source_.address.incarnation}});
  const std::uint64_t end = range.offset + range.size_bytes;
  const std::vector<Layout::Tensor>& tensors = layout_.tensors();
  for (std::size_t index = layout_.index_at(range.offset);
       index < tensors.size() && tensors[index].position < end; ++index) {
    const Layout::Tensor& tensor = tensors[index];
    // A tied one has landed under an earlier name, and is being served.
    if (tensor.memory.empty() || tensor.is_tied) continue;
    const std::uint64_t from = std::max(range.offset, tensor.position) - tensor.position;
    const std::uint64_t to = std::min<std::uint64_t>(end - tensor.position, tensor.memory.size());
    gets_.push_back({tensor.memory.subspan(from, to - from),
                     {RegionKey{words_[index]}, from, source_.address.incarnation}});
  }
  const Status issued = endpoint_.get(gets_, Tag{});
  if (issued) return issued_.push_back(range);
  if (issued.error().code() == Errc::try_again) {
    refused_ = range;
  } else {
    error_ = issued.error();
  }
}

std::optional<ByteRange> Reader::poll() {
  Completion completion;
  while (!error_ && completions_.poll({&completion, 1}) > 0) {
    if (!completion.ok()) {
      error_ = endpoint_.error().value_or(Error(completion.code));
    } else if (std::exchange(has_keys_, true)) {
      const ByteRange landed = issued_.front();
      issued_.pop_front();
      return landed;
    }
  }
  if (refused_ && !error_) read(*std::exchange(refused_, std::nullopt));
  return std::nullopt;
}

ManifestReader::ManifestReader(Node& node, Doorbell& doorbell, const Holder& holder)
    : completions_(&doorbell), endpoint_(node.connect(holder.address, completions_)) {
  constexpr std::uint64_t kMostBytes = 16 << 20;  // The peer gives the size.
  manifest_.resize(std::min(holder.report.manifest_bytes, kMostBytes));
  const RemoteAddress from{holder.report.manifest, 0, holder.address.incarnation};
  is_issued_ = endpoint_.get(manifest_, from, Tag{}).has_value();
}

std::optional<Bytes> ManifestReader::poll() {
  if (!is_issued_) return Bytes();
  Completion completion;
  if (completions_.poll({&completion, 1}) == 0) return std::nullopt;
  return completion.ok() ? Bytes(manifest_) : Bytes();
}

}  // namespace stile::weights
