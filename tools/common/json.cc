#include "common/json.h"

#include <nlohmann/json.hpp>

namespace halyard {

struct Json::Value {
  nlohmann::ordered_json json;
};

Json::Json() : value_(std::make_unique<Value>()) {}
Json::Json(std::string_view text) : Json() { value_->json = text; }

Json::Json(std::initializer_list<Member> members) : Json(object()) {
  for (const Member& member : members) set(member.key, member.value);
}

Json::Json(const Json& other) : value_(std::make_unique<Value>(*other.value_)) {}
Json::Json(Json&& other) noexcept = default;
Json::~Json() = default;

Json& Json::operator=(Json other) noexcept {
  value_ = std::move(other.value_);
  return *this;
}

Json Json::array() { return parse("[]"); }
Json Json::object() { return parse("{}"); }

Json Json::parse(std::string_view text) {
  Json result;
  result.value_->json = nlohmann::ordered_json::parse(text);
  return result;
}

void Json::push_back(Json item) { value_->json.push_back(std::move(item.value_->json)); }
void Json::set(std::string_view key, Json value) { value_->json[std::string(key)] = std::move(value.value_->json); }
void Json::update(const Json& other) { value_->json.update(other.value_->json); }

double Json::number(std::string_view key) const { return value_->json.at(std::string(key)).get<double>(); }

std::string Json::dump() const { return value_->json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace); }

void Json::assign(bool value) { value_->json = value; }
void Json::assign(int64_t value) { value_->json = value; }
void Json::assign(uint64_t value) { value_->json = value; }
void Json::assign(double value) { value_->json = value; }

}  // namespace halyard
