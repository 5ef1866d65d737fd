#include "nixl/messages.hpp"

#include <algorithm>

#include "nixl/packing.hpp"
#include "stile/notifications.hpp"

namespace stile::nixl {
namespace {

struct Fragment {
  std::uint32_t message_bytes = 0;
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;
};

}  // namespace

MessageWriter::MessageWriter(std::string_view sender) : bytes_(kMessageMagic) {
  pack(bytes_, static_cast<std::uint8_t>(sender.size()));
  bytes_ += sender;
}

std::size_t MessageWriter::room_bytes() const {
  return kMaxNotificationBytes - std::min(bytes_.size() + sizeof(Fragment), kMaxNotificationBytes);
}

std::size_t MessageWriter::add(std::string_view message, std::size_t offset) {
  const std::string_view part = message.substr(offset, room_bytes());
  pack(bytes_,
       Fragment{static_cast<std::uint32_t>(message.size()), static_cast<std::uint32_t>(offset),
                static_cast<std::uint32_t>(part.size())});
  bytes_ += part;
  return part.size();
}

void MessageReader::read(std::uint64_t incarnation, std::string_view notification,
                         Messages& messages) {
  std::uint8_t name_bytes = 0;
  if (take(notification, kMessageMagic.size()) != kMessageMagic ||
      !unpack(notification, name_bytes))
    return;
  const auto sender = take(notification, name_bytes);
  for (Fragment fragment; sender && unpack(notification, fragment);) {
    const auto part = take(notification, fragment.size_bytes);
    if (!part || fragment.message_bytes > kMaxMessageBytes ||
        fragment.offset + part->size() > fragment.message_bytes) {
      return;
    }
    if (part->size() == fragment.message_bytes) {
      messages.emplace_back(*sender, *part);
      continue;
    }
    auto message = std::ranges::find(unfinished_, incarnation, &Unfinished::incarnation);
    if (fragment.offset == 0) {
      if (message != unfinished_.end()) unfinished_.erase(message);  // Its sender gave it up.
      if (unfinished_.size() == kMostUnfinished) unfinished_.pop_back();
      message = unfinished_.insert(unfinished_.begin(), {incarnation, fragment.message_bytes});
    }
    if (message == unfinished_.end() || message->message_bytes != fragment.message_bytes ||
        message->text.size() != fragment.offset) {
      continue;
    }
    message->text += *part;
    if (message->text.size() < message->message_bytes) continue;
    messages.emplace_back(*sender, std::move(message->text));
    unfinished_.erase(message);
  }
}

}  // namespace stile::nixl
