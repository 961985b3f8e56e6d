// What a few of an undeclared file's bytes tell of the way in which it is written.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace halyard::checkpoint {

// As much of that as there is.
Bytes sample_of(const std::string& name, uint64_t offset, size_t bytes);
Bytes sample_before(const std::string& name, uint64_t length);

// Whether what follows the first `length` bytes begins with the last of those again.
bool repeats_its_end(const std::string& name, uint64_t length);
// Whether those are text, with whole lines.
bool ends_a_line(const std::string& name, uint64_t length);

// A file that is laid out in advance ends with its filling. This is the last word near its start that has replaced
// that.
struct WrittenWord {
  uint64_t offset = 0;
  Bytes word;

  static std::optional<WrittenWord> of(const std::string& name, uint64_t length);
  bool is_filled_again(const std::string& name, uint64_t length) const;
};

}  // namespace halyard::checkpoint
