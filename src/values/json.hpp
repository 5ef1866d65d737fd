// JSON for a process that must outlive a shortage of memory. The library's own tree allocates in
// its destructor, which ends the process when that fails, so only its parser and escaping are used.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace stile::values {

/// A value that is being written. It is never anything but its text: one line of ASCII.
class JsonText {
 public:
  using Member = std::pair<std::string_view, JsonText>;

  JsonText() : text_("null") {}
  // NOLINTBEGIN(google-explicit-constructor): a member is written as {"key", value}.
  /// What is not UTF-8, as a peer's bytes in an error need not be, is replaced.
  JsonText(std::string_view string);
  JsonText(const std::string& string) : JsonText(std::string_view(string)) {}
  JsonText(const char* string) : JsonText(std::string_view(string)) {}
  JsonText(bool truth) : text_(truth ? "true" : "false") {}
  JsonText(double number);
  template <std::integral Number>
  JsonText(Number number) : text_(std::to_string(number)) {}
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] static JsonText object(std::initializer_list<Member> members = {});
  [[nodiscard]] static JsonText array(std::initializer_list<JsonText> elements = {});
  template <typename Range, typename Encode>
  [[nodiscard]] static JsonText array(const Range& range, Encode encode) {
    JsonText all = array();
    for (const auto& each : range) all.append(JsonText(encode(each)).text_);
    return all;
  }

  /// To an object.
  void add(std::string_view key, const JsonText& value);

  [[nodiscard]] const std::string& text() const { return text_; }

 private:
  /// Inside the closing bracket.
  void append(std::string_view element);

  std::string text_;
};

/// A value that has been read.
struct JsonValue {
  /// `other` is null, false, and any number that is not a natural one.
  enum class Kind : std::uint8_t { missing, object, array, string, natural, truth, other };

  /// `missing` if the text is not JSON, or is nested more deeply than any of ours.
  [[nodiscard]] static JsonValue parse(std::string_view text);

  /// An object's member, or a value that is `missing`.
  [[nodiscard]] const JsonValue& operator[](std::string_view member) const;
  [[nodiscard]] bool exists() const { return kind != Kind::missing; }

  Kind kind = Kind::missing;
  std::string key;  ///< If it is a member of an object.
  std::string string;
  std::uint64_t natural = 0;
  std::vector<JsonValue> children;
};

}  // namespace stile::values
