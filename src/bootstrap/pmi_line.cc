#include "bootstrap/pmi_line.h"

#include "base/error.h"
#include "base/text.h"

namespace halyard {

std::optional<PmiLine> PmiLine::take(std::string& received) {
  const size_t end = received.find('\n');
  if (std::min(end, received.size()) > kLongest) fail(HALYARD_LAUNCH_FAILED, "a line of PMI is too long");
  if (end == std::string::npos) return std::nullopt;
  PmiLine line(received.substr(0, end));
  received.erase(0, end + 1);
  return line;
}

std::string_view PmiLine::field(std::string_view name) const {
  for (const std::string_view word : split(text_, ' '))
    if (word.starts_with(name) && word.substr(name.size()).starts_with('=')) return word.substr(name.size() + 1);
  return {};
}

}  // namespace halyard
