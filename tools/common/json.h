// A JSON value for the tools' reports. It wraps nlohmann-json, whose header takes seconds to compile, so that only
// json.cc includes that. An object keeps its members in the order in which they were added.
#pragma once

#include <concepts>
#include <cstdint>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

namespace halyard {

class Json {
 public:
  struct Member;

  Json();  // null
  Json(std::initializer_list<Member> members);
  Json(std::string_view text);
  Json(const char* text) : Json(std::string_view(text)) {}
  Json(const std::string& text) : Json(std::string_view(text)) {}
  template <typename Number>
  requires std::is_arithmetic_v<Number> Json(Number number) : Json() {
    if constexpr (std::same_as<Number, bool>)
      assign(number);
    else if constexpr (std::floating_point<Number>)
      assign(static_cast<double>(number));
    else
      assign(static_cast<std::conditional_t<std::is_signed_v<Number>, int64_t, uint64_t>>(number));
  }
  template <typename T>
  Json(const std::optional<T>& value) : Json(value ? Json(*value) : Json()) {}
  // A map with string keys becomes an object, and any other container an array.
  template <typename Container>
  requires requires(const Container& items) { items.begin(); }
  Json(const Container& items) : Json() {
    if constexpr (requires { typename Container::mapped_type; }) {
      *this = object();
      for (const auto& [key, value] : items) set(key, value);
    } else {
      *this = array();
      for (const auto& item : items) push_back(item);
    }
  }

  Json(const Json& other);
  Json(Json&& other) noexcept;
  Json& operator=(Json other) noexcept;
  ~Json();

  static Json array();
  static Json object();
  static Json parse(std::string_view text);

  void push_back(Json item);
  void set(std::string_view key, Json value);
  // Sets each member of the object `other` in this one.
  void update(const Json& other);

  // The member `key`, which must be a number.
  double number(std::string_view key) const;
  // One line. Bytes that are not valid UTF-8 are replaced.
  std::string dump() const;

 private:
  struct Value;

  void assign(bool value);
  void assign(int64_t value);
  void assign(uint64_t value);
  void assign(double value);

  std::unique_ptr<Value> value_;
};

struct Json::Member {
  std::string_view key;
  Json value;
};

}  // namespace halyard
