// In the gateway's JSON, bytes are in base64, 64-bit numbers are strings, and a
// field that is zero, false or empty is left out.
#include "registry/etcd.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <iterator>
#include <stdexcept>

namespace stile::registry {
namespace {

using values::JsonText;
using values::JsonValue;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
constexpr int kKeysPerPage = 4000;

std::string encode(std::string_view bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), kBase64), '\0');
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), kBase64);
  text.pop_back();
  return text;
}

template <typename Number>
std::string encode_number(Number number) {
  return std::to_string(static_cast<std::int64_t>(number));
}

JsonText fields_of(const Entry& entry) {
  return JsonText::object({{"key", encode(entry.key)},
                           {"value", encode(entry.value)},
                           {"lease", encode_number(entry.lease)}});
}

/// A field that is there must be of its kind.
const JsonValue& field_in(const JsonValue& object, const char* field, JsonValue::Kind kind) {
  const JsonValue& value = object[field];
  if (object.kind != JsonValue::Kind::object || (value.exists() && value.kind != kind)) {
    throw std::invalid_argument(fmt::format("bad {}", field));
  }
  return value;
}

std::string bytes_in(const JsonValue& object, const char* field) {
  const std::string& text = field_in(object, field, JsonValue::Kind::string).string;
  std::string bytes(text.size(), '\0');
  std::size_t size = 0;
  if (sodium_base642bin(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size(), text.data(),
                        text.size(), nullptr, &size, nullptr, kBase64) != 0) {
    throw std::invalid_argument("bad base64");
  }
  bytes.resize(size);
  return bytes;
}

template <typename Number>
Number number_in(const JsonValue& object, const char* field) {
  const JsonValue& value = field_in(object, field, JsonValue::Kind::string);
  return Number(value.exists() ? std::stoll(value.string) : 0);
}

std::vector<Entry> entries_in(const JsonValue& reply) {
  std::vector<Entry> entries;
  for (const JsonValue& each : field_in(reply, "kvs", JsonValue::Kind::array).children) {
    entries.push_back({bytes_in(each, "key"), bytes_in(each, "value"),
                       number_in<LeaseId>(each, "lease"),
                       number_in<Revision>(each, "mod_revision")});
  }
  return entries;
}

std::optional<Entry> entry_in(const JsonValue& reply) {
  const std::vector<Entry> entries = entries_in(reply);
  return entries.empty() ? std::nullopt : std::optional(entries.front());
}

/// `read` may throw a std::logic_error if the reply is not of the shape that it expects.
template <typename Read>
auto call(Gateway& gateway, const Patience& patience, std::string_view path,
          std::initializer_list<JsonText::Member> request, Read read)
    -> Result<decltype(read(JsonValue()))> {
  const auto reply = gateway.post(path, JsonText::object(request), patience);
  if (!reply) return tl::unexpected(reply.error());
  try {
    return read(*reply);
  } catch (const std::logic_error& error) {
    return fail(Errc::system,
                fmt::format("etcd's answer to {} makes no sense: {}", path, error.what()));
  }
}

}  // namespace

Result<std::optional<Entry>> Etcd::get(std::string_view key, const Patience& patience) {
  return call(gateway_, patience, "/v3/kv/range", {{"key", encode(key)}}, entry_in);
}

Result<std::optional<Entry>> Etcd::get_as_of(std::string_view key, Revision revision,
                                             const Patience& patience) {
  return call(gateway_, patience, "/v3/kv/range",
              {{"key", encode(key)}, {"revision", encode_number(revision)}}, entry_in);
}

Result<std::vector<Entry>> Etcd::get_all(std::string_view prefix, const Patience& patience) {
  std::string end(prefix);
  ++end.back();
  std::vector<Entry> all;
  Revision as_of = Revision::never;  // That of the first page.
  const auto add_page = [&](const JsonValue& reply) {
    if (as_of == Revision::never) as_of = number_in<Revision>(reply["header"], "revision");
    std::vector<Entry> page = entries_in(reply);
    std::ranges::move(page, std::back_inserter(all));
    return reply["more"].kind == JsonValue::Kind::truth && !page.empty();
  };
  for (std::string start(prefix);; start = all.back().key + '\0') {
    const auto has_more = call(gateway_, patience, "/v3/kv/range",
                               {{"key", encode(start)},
                                {"range_end", encode(end)},
                                {"limit", encode_number(kKeysPerPage)},
                                {"revision", encode_number(as_of)}},
                               add_page);
    if (!has_more) return tl::unexpected(has_more.error());
    if (!*has_more) return all;
  }
}

Result<std::vector<Entry>> Etcd::get_with_notes(std::string_view key, const Patience& patience) {
  const std::string end = std::string(key) + static_cast<char>(' ' + 1);
  return call(gateway_, patience, "/v3/kv/range",
              {{"key", encode(key)}, {"range_end", encode(end)}}, entries_in);
}

Status Etcd::put(const Entry& entry, const Patience& patience) {
  return gateway_.post("/v3/kv/put", fields_of(entry), patience).map([](const JsonValue&) {});
}

Result<bool> Etcd::put_if_unchanged(const Entry& entry, const Patience& patience,
                                    const Entry* note) {
  const JsonText unchanged = JsonText::object({{"key", encode(entry.key)},
                                               {"target", "MOD"},
                                               {"result", "EQUAL"},
                                               {"mod_revision", encode_number(entry.revision)}});
  const auto put = [](const Entry& each) {
    return JsonText::object({{"request_put", fields_of(each)}});
  };
  const JsonText puts =
      note != nullptr ? JsonText::array({put(entry), put(*note)}) : JsonText::array({put(entry)});
  return call(
      gateway_, patience, "/v3/kv/txn",
      {{"compare", JsonText::array({unchanged})}, {"success", puts}},
      [](const JsonValue& reply) { return reply["succeeded"].kind == JsonValue::Kind::truth; });
}

Result<LeaseId> Etcd::grant(std::chrono::seconds length, const Patience& patience, LeaseId id) {
  return call(gateway_, patience, "/v3/lease/grant",
              {{"TTL", encode_number(length.count())}, {"ID", encode_number(id)}},
              [](const JsonValue& reply) { return LeaseId(std::stoll(reply["ID"].string)); });
}

Result<bool> Etcd::renew(LeaseId lease, const Patience& patience) {
  return call(gateway_, patience, "/v3/lease/keepalive", {{"ID", encode_number(lease)}},
              [](const JsonValue& reply) { return number_in<std::int64_t>(reply, "TTL") > 0; });
}

Result<LeaseAge> Etcd::age(LeaseId lease, const Patience& patience) {
  return call(gateway_, patience, "/v3/lease/timetolive", {{"ID", encode_number(lease)}},
              [](const JsonValue& reply) {
                return LeaseAge{number_in<std::chrono::seconds>(reply, "grantedTTL"),
                                number_in<std::chrono::seconds>(reply, "TTL"),
                                number_in<std::uint64_t>(reply["header"], "raft_term")};
              });
}

Result<std::uint64_t> Etcd::term(std::string_view key, const Patience& patience) {
  return call(gateway_, patience, "/v3/kv/range", {{"key", encode(key)}},
              [](const JsonValue& reply) {
                return number_in<std::uint64_t>(reply["header"], "raft_term");
              });
}

void Etcd::revoke(LeaseId lease, const Patience& patience) {
  if (lease == LeaseId::none) return;
  std::ignore =
      gateway_.post("/v3/lease/revoke", JsonText::object({{"ID", encode_number(lease)}}), patience);
}

}  // namespace stile::registry
