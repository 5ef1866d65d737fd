#include "values/json.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace stile::values {
namespace {

using Kind = JsonValue::Kind;
using nlohmann::json;

/// A JsonValue is destroyed by recursion.
constexpr std::size_t kMaxDepth = 32;

class Builder final : public json::json_sax_t {
 public:
  explicit Builder(JsonValue& root) : root_(root) {}

  bool null() override { return add({Kind::other}); }
  bool boolean(bool truth) override { return add({truth ? Kind::truth : Kind::other}); }
  bool number_integer(std::int64_t /*negative*/) override { return add({Kind::other}); }
  bool number_unsigned(std::uint64_t number) override {
    return add({.kind = Kind::natural, .natural = number});
  }
  bool number_float(double /*number*/, const std::string& /*text*/) override {
    return add({Kind::other});
  }
  bool string(std::string& text) override { return add({.kind = Kind::string, .string = text}); }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool key(std::string& text) override {
    key_ = text;
    return true;
  }
  bool start_object(std::size_t /*size*/) override { return open(Kind::object); }
  bool start_array(std::size_t /*size*/) override { return open(Kind::array); }
  bool end_object() override { return close(); }
  bool end_array() override { return close(); }
  bool parse_error(std::size_t /*at*/, const std::string& /*token*/,
                   const json::exception& /*error*/) override {
    return false;
  }

 private:
  bool add(JsonValue value) {
    value.key = std::exchange(key_, {});
    if (open_.empty()) {
      root_ = std::move(value);
    } else {
      open_.back().children.push_back(std::move(value));
    }
    return true;
  }
  bool open(Kind kind) {
    open_.push_back({kind, std::exchange(key_, {})});
    return open_.size() <= kMaxDepth;
  }
  bool close() {
    JsonValue closed = std::move(open_.back());
    open_.pop_back();
    key_ = std::move(closed.key);
    return add(std::move(closed));
  }

  JsonValue& root_;
  std::vector<JsonValue> open_;  // Outermost first.
  std::string key_;
};

}  // namespace

// A tree that is one string or number has nothing to allocate as it goes.
JsonText::JsonText(std::string_view string)
    : text_(json(string).dump(-1, ' ', /*ensure_ascii=*/true, json::error_handler_t::replace)) {}

JsonText::JsonText(double number) : text_(json(number).dump()) {}

JsonText JsonText::object(std::initializer_list<Member> members) {
  JsonText all;
  all.text_ = "{}";
  for (const auto& [key, value] : members) all.add(key, value);
  return all;
}

JsonText JsonText::array(std::initializer_list<JsonText> elements) {
  JsonText all;
  all.text_ = "[]";
  for (const JsonText& element : elements) all.append(element.text_);
  return all;
}

void JsonText::add(std::string_view key, const JsonText& value) {
  append(JsonText(key).text_ + ':' + value.text_);
}

void JsonText::append(std::string_view element) {
  if (text_.size() > 2) text_.insert(text_.size() - 1, ",");
  text_.insert(text_.size() - 1, element);
}

JsonValue JsonValue::parse(std::string_view text) {
  JsonValue root;
  Builder builder(root);
  if (!json::sax_parse(text, &builder)) return {};
  return root;
}

const JsonValue& JsonValue::operator[](std::string_view member) const {
  static const JsonValue none;
  const auto found = std::ranges::find(children, member, &JsonValue::key);
  return kind == Kind::object && found != children.end() ? *found : none;
}

}  // namespace stile::values
