#include "weights/messages.hpp"

#include "weights/packing.hpp"

namespace stile::weights {

std::vector<std::byte> encode(const Message& message) {
  std::vector<std::byte> out;
  pack(out, message.header);
  pack_text(out, message.name);
  for (const Address& member : message.members) pack_text(out, member.to_string());
  return out;
}

std::optional<Message> decode(Bytes bytes) {
  Message message;
  const Header& header = message.header;
  std::string_view text;
  if (!unpack(bytes, message.header) || header.format != kFormat || header.kind > Kind::decline ||
      header.claim > Claim::pass || !unpack_text(bytes, text) ||
      text.size() > Weights::kMaxNameBytes) {
    return std::nullopt;
  }
  message.name = text;
  while (!bytes.empty()) {
    if (!unpack_text(bytes, text)) return std::nullopt;
    Result<Address> member = Address::parse(text);
    if (!member || member->incarnation == 0 || !member->validate()) return std::nullopt;
    message.members.push_back(std::move(*member));
  }
  if (header.kind == Kind::refer && message.members.empty()) return std::nullopt;
  return message;
}

}  // namespace stile::weights
