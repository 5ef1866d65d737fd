// In the gateway's JSON, bytes are in base64, 64-bit numbers are strings, and a
// field that is zero, false or empty is left out.
#include "registry/etcd.hpp"

#include <fmt/core.h>
#include <sodium.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <stdexcept>

namespace stile::registry {
namespace {

using values::JsonText;
using values::JsonValue;

constexpr int kBase64 = sodium_base64_VARIANT_ORIGINAL;
constexpr int kKeysPerPage = 4000;
/// By default, the sizes of a transaction and of one within it may add up to 128.
constexpr std::size_t kTransactionOps = 64;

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

JsonText fields_of(const KeyRange& range) {
  return JsonText::object({{"key", encode(range.start)}, {"range_end", encode(range.end)}});
}

std::vector<std::span<const KeyRange>> in_groups(std::span<const KeyRange> all, std::size_t size) {
  std::vector<std::span<const KeyRange>> groups;
  for (; !all.empty(); all = all.subspan(groups.back().size())) {
    groups.push_back(all.first(std::min(size, all.size())));
  }
  return groups;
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

std::uint64_t term_in(const JsonValue& reply) {
  return number_in<std::uint64_t>(reply["header"], "raft_term");
}

std::optional<Entry> entry_in(const JsonValue& reply) {
  const std::vector<Entry> entries = entries_in(reply);
  return entries.empty() ? std::nullopt : std::optional(entries.front());
}

/// `read` may throw a std::logic_error if the reply is not of the shape that it expects.
template <typename Read>
auto call(Gateway& gateway, const Deadline& deadline, std::string_view path,
          std::initializer_list<JsonText::Member> request, Read read)
    -> Result<decltype(read(JsonValue()))> {
  const auto reply = gateway.post(path, JsonText::object(request), deadline);
  if (!reply) return tl::unexpected(reply.error());
  try {
    return read(*reply);
  } catch (const std::logic_error& error) {
    return fail(Errc::system,
                fmt::format("etcd's answer to {} makes no sense: {}", path, error.what()));
  }
}

}  // namespace

KeyRange KeyRange::under(std::string_view prefix) {
  KeyRange range{std::string(prefix), std::string(prefix)};
  ++range.end.back();
  return range;
}

Result<std::optional<Entry>> Etcd::get(std::string_view key, const Deadline& deadline) {
  return call(gateway_, deadline, "/v3/kv/range", {{"key", encode(key)}}, entry_in);
}

Result<Dated> Etcd::get_dated(std::string_view key, const Deadline& deadline) {
  return call(gateway_, deadline, "/v3/kv/range", {{"key", encode(key)}},
              [](const JsonValue& reply) {
                const JsonValue& date = reply[Gateway::kDate];
                if (!date.exists())
                  throw std::invalid_argument("it has no Date header, which orders claims");
                return Dated{entry_in(reply).value_or(Entry{}).value, date.natural};
              });
}

Result<std::vector<Entry>> Etcd::get_all(std::string_view prefix, const Deadline& deadline) {
  const std::string end = KeyRange::under(prefix).end;
  std::vector<Entry> all;
  Revision as_of = Revision::never;  // That of the first page.
  const auto add_page = [&](const JsonValue& reply) {
    if (as_of == Revision::never) as_of = number_in<Revision>(reply["header"], "revision");
    std::vector<Entry> page = entries_in(reply);
    std::ranges::move(page, std::back_inserter(all));
    return reply["more"].kind == JsonValue::Kind::truth && !page.empty();
  };
  for (std::string start(prefix);; start = all.back().key + '\0') {
    const auto has_more = call(gateway_, deadline, "/v3/kv/range",
                               {{"key", encode(start)},
                                {"range_end", encode(end)},
                                {"limit", encode_number(kKeysPerPage)},
                                {"revision", encode_number(as_of)}},
                               add_page);
    if (!has_more) return tl::unexpected(has_more.error());
    if (!*has_more) return all;
  }
}

Result<Found> Etcd::get_range(const KeyRange& range, const Deadline& deadline) {
  return call(gateway_, deadline, "/v3/kv/range",
              {{"key", encode(range.start)}, {"range_end", encode(range.end)}},
              [](const JsonValue& reply) {
                return Found{entries_in(reply), term_in(reply)};
              });
}

Result<std::vector<std::vector<Entry>>> Etcd::get_ranges(std::span<const KeyRange> ranges,
                                                         const Deadline& deadline) {
  const auto get_one = [](const KeyRange& range) {
    return JsonText::object({{"request_range", fields_of(range)}});
  };
  const auto get_group = [&](std::span<const KeyRange> group) {
    return JsonText::object(
        {{"request_txn", JsonText::object({{"success", JsonText::array(group, get_one)}})}});
  };
  std::vector<std::vector<Entry>> all;
  for (const auto page : in_groups(ranges, kTransactionOps * kTransactionOps)) {
    const auto add_page = [&, expected = all.size() + page.size()](const JsonValue& reply) {
      for (const JsonValue& group : reply["responses"].children) {
        for (const JsonValue& one : group["response_txn"]["responses"].children) {
          all.push_back(entries_in(one["response_range"]));
        }
      }
      if (all.size() != expected) throw std::invalid_argument("bad responses");
      return true;
    };
    const JsonText gets = JsonText::array(in_groups(page, kTransactionOps), get_group);
    const auto added = call(gateway_, deadline, "/v3/kv/txn", {{"success", gets}}, add_page);
    if (!added) return tl::unexpected(added.error());
  }
  return all;
}

Result<bool> Etcd::apply(const Change& change, const Deadline& deadline) {
  const auto is_unchanged = [](const Entry& entry) {
    return JsonText::object({{"key", encode(entry.key)},
                             {"target", "MOD"},
                             {"result", "EQUAL"},
                             {"mod_revision", encode_number(entry.revision)}});
  };
  const auto put = [](const Entry& entry) {
    return JsonText::object({{"request_put", fields_of(entry)}});
  };
  // A comparison of a missing key's value always fails, so the put is on that branch.
  const auto raise = [&](const Entry& entry) {
    const JsonText is_higher = JsonText::object({{"key", encode(entry.key)},
                                                 {"target", "VALUE"},
                                                 {"result", "GREATER"},
                                                 {"value", encode(entry.value)}});
    return JsonText::object(
        {{"request_txn", JsonText::object({{"compare", JsonText::array({is_higher})},
                                           {"failure", JsonText::array({put(entry)})}})}});
  };
  std::vector<JsonText> writes;
  std::ranges::transform(change.puts, std::back_inserter(writes), put);
  std::ranges::transform(change.raises, std::back_inserter(writes), raise);
  for (const std::string& key : change.deletes) {
    writes.push_back(
        JsonText::object({{"request_delete_range", JsonText::object({{"key", encode(key)}})}}));
  }
  return call(
      gateway_, deadline, "/v3/kv/txn",
      {{"compare", JsonText::array(change.unchanged, is_unchanged)},
       {"success", JsonText::array(writes, std::identity())}},
      [](const JsonValue& reply) { return reply["succeeded"].kind == JsonValue::Kind::truth; });
}

Result<LeaseId> Etcd::grant(std::chrono::seconds length, const Deadline& deadline, LeaseId id) {
  auto granted =
      call(gateway_, deadline, "/v3/lease/grant",
           {{"TTL", encode_number(length.count())}, {"ID", encode_number(id)}},
           [](const JsonValue& reply) { return LeaseId(std::stoll(reply["ID"].string)); });
  // The request may have gone to two members.
  const bool is_repeat =
      !granted && id != LeaseId::none &&
      granted.error().message().find("lease already exists") != std::string_view::npos;
  return is_repeat ? id : granted;
}

Result<bool> Etcd::renew(LeaseId lease, const Deadline& deadline) {
  return call(gateway_, deadline, "/v3/lease/keepalive", {{"ID", encode_number(lease)}},
              [](const JsonValue& reply) { return number_in<std::int64_t>(reply, "TTL") > 0; });
}

Result<LeaseAge> Etcd::age(LeaseId lease, const Deadline& deadline) {
  return call(gateway_, deadline, "/v3/lease/timetolive", {{"ID", encode_number(lease)}},
              [](const JsonValue& reply) {
                return LeaseAge{number_in<std::chrono::seconds>(reply, "grantedTTL"),
                                number_in<std::chrono::seconds>(reply, "TTL"), term_in(reply)};
              });
}

// Each new leader gives every lease its whole time again, after a restore too.
// So an election leaves the two leases equal. The one that is read later can then have more left
// only if it has been renewed, or if there has just been another election.
Result<std::optional<std::chrono::seconds>> Etcd::time_in_reach(const Deadline& deadline) {
  constexpr std::chrono::seconds kNone{0};
  constexpr std::chrono::seconds kRounding{1};
  const auto elected = age(kUptimeLease, deadline);
  if (!elected) return tl::unexpected(elected.error());
  if (elected->left >= kNone) {
    const auto reached = age(kReachLease, deadline);
    if (!reached) return tl::unexpected(reached.error());
    if (reached->left > elected->left) {
      return std::max(kUptimeLength - reached->left - kRounding, kNone);
    }
  }
  // A full etcd refuses this even if it has the lease, so no count begins until holders can write.
  const auto granted = grant(kUptimeLength, deadline, kUptimeLease);
  if (!granted) return tl::unexpected(granted.error());
  return std::nullopt;
}

Status Etcd::mark_reached(const Deadline& deadline) {
  return renew(kReachLease, deadline).and_then([&](bool exists) {
    return exists ? Status()
                  : grant(kUptimeLength, deadline, kReachLease).map([](LeaseId /*id*/) {});
  });
}

Result<std::uint64_t> Etcd::term(std::string_view key, const Deadline& deadline) {
  return call(gateway_, deadline, "/v3/kv/range", {{"key", encode(key)}}, term_in);
}

bool Etcd::is_full(const Error& error) {
  return error.message().find("database space exceeded") != std::string_view::npos;
}

void Etcd::revoke(LeaseId lease, const Deadline& deadline) {
  if (lease == LeaseId::none) return;
  std::ignore =
      gateway_.post("/v3/lease/revoke", JsonText::object({{"ID", encode_number(lease)}}), deadline);
}

}  // namespace stile::registry
