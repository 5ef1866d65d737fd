#include "node/directory.hpp"

#include <algorithm>
#include <cstring>

namespace stile::node {

void Directory::publish_address(const Address& address) {
  std::string text = address.to_string();
  const std::lock_guard lock(mutex_);
  if (text == address_) return;
  const std::string_view first = start_ == Start::pending ? kPending : "";
  issue_edition(page_ ? *page_ : std::string(first), text);
  address_ = std::move(text);
}

Status Directory::publish(std::string_view name, std::string_view value) {
  if (name.empty() || name.find('\0') != std::string_view::npos ||
      value.find('\0') != std::string_view::npos) {
    return fail(Errc::invalid_argument,
                "a published name may not be empty, and neither it nor its value hold a zero byte");
  }
  const std::lock_guard lock(mutex_);
  auto entries = entries_;
  entries.insert_or_assign(std::string(name), value);
  if (value.empty()) entries.erase(entries.find(name));

  std::string page;
  for (const auto& [key, text] : entries) ((page += key) += '\0') += text + '\0';
  if (page.size() > kBytes) {
    return fail(Errc::invalid_argument, "a node can publish 16 KiB in all; withdraw something");
  }
  issue_edition(std::move(page), address_);
  entries_ = std::move(entries);  // Only now that nothing can throw.
  return {};
}

void Directory::issue_edition(std::string page, std::string_view address) {
  page.resize(kBytes);
  page += address;
  page.resize(kBytes + kAddressBytes);
  std::memcpy(&page[page.size() - sizeof incarnation_], &incarnation_, sizeof incarnation_);
  auto edition = std::make_unique<std::string>(std::move(page));
  auto registration = std::make_shared<Registration>(
      regions_,
      protocol::RegionView{kKey, std::as_writable_bytes(std::span(*edition)), Rights::read},
      nullptr);
  regions_->replace(*registration);
  region_ = Region(std::move(registration));  // Revokes the last, before its page goes.
  page_ = std::move(edition);
}

Directory::Entries Directory::parse(std::string_view page) {
  const auto next = [&] {
    const std::string_view field = page.substr(0, page.find('\0'));
    page.remove_prefix(std::min(page.size(), field.size() + 1));
    return field;
  };
  Entries entries;
  for (std::string_view key = next(); !key.empty(); key = next()) entries.emplace(key, next());
  return entries;
}

}  // namespace stile::node
