// PMI-1's wire format: one line for each request and each answer, such as "cmd=get kvsname=job key=a". No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace halyard {

class PmiLine {
 public:
  static constexpr size_t kLongest = 4096;

  // Takes the first line off the front of `received`, if all of it is there. Throws if it is too long.
  static std::optional<PmiLine> take(std::string& received);

  // Empty if the line has no such field.
  std::string_view field(std::string_view name) const;
  const std::string& text() const { return text_; }

 private:
  explicit PmiLine(std::string text) : text_(std::move(text)) {}

  std::string text_;
};

}  // namespace halyard
