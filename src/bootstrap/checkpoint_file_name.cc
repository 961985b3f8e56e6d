#include "bootstrap/checkpoint_file_name.h"

#include <array>
#include <charconv>

#include "base/error.h"
#include "base/text.h"

namespace halyard::checkpoint {
namespace {

constexpr std::array<std::string_view, 3> kSuffixes{".tmp", ".ckpt", ".left"};  // by state

}  // namespace

std::string FileName::text() const {
  return fmt::format("{:08}-{:08x}-{:x}-{:x}-{:x}-{:x}-{}-step-{}{}", sequence_of(id), static_cast<uint32_t>(id),
                     run.kind, run.command, run.lineage, run.began, progress, step,
                     kSuffixes[static_cast<size_t>(state)]);
}

std::optional<FileName> FileName::parse(std::string_view text) {
  const std::vector<std::string_view> fields = split(text, '-');
  if (fields.size() != 9) return std::nullopt;
  const auto number = [&](size_t index, int base) {
    uint64_t value = 0;
    std::from_chars(fields[index].data(), fields[index].data() + fields[index].size(), value, base);
    return value;
  };
  FileName name{.run = {number(2, 16), number(3, 16), number(4, 16), number(5, 16)},
                .id = generation_id(number(0, 10), number(1, 16)),
                .progress = number(6, 10),
                .step = number(8, 10)};
  if (name.run.lineage == 0 || sequence_of(name.id) == 0 || sequence_of(name.id) > INT32_MAX) return std::nullopt;
  for (const State state : {State::kWritten, State::kSaved, State::kLeft})
    if (name.in_state(state).text() == text) return name.in_state(state);
  return std::nullopt;
}

bool is_named_as_checkpoint(std::string_view text) {
  return text.ends_with(kSuffixes[static_cast<size_t>(FileName::State::kSaved)]);
}

}  // namespace halyard::checkpoint
