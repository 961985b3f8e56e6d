#include "archive/task_inputs.h"

namespace halyard::archive {
namespace {

constexpr Magic kTaskInputsMagic{'H', 'A', 'L', 'Y', 'T', 'I', 'N', '1'};

}  // namespace

Bytes TaskInputs::encode() const {
  BlockWriter writer;
  writer.put(redone_at);
  writer.put(uint64_t{by_path.size()});
  for (const auto& [path, input] : by_path) writer.put_text(path), writer.put(input);
  return std::move(writer).seal(kTaskInputsMagic, 1);
}

std::optional<TaskInputs> TaskInputs::decode(ByteView bytes) {
  std::optional<ValueReader> reader = unseal(kTaskInputsMagic, bytes);
  if (!reader) return std::nullopt;
  TaskInputs inputs{.redone_at = reader->get<uint64_t>()};
  for (auto left = reader->get<uint64_t>(); left > 0 && !reader->has_overrun(); --left) {
    const std::string path = reader->get_text();
    inputs.by_path[path] = reader->get<TaskInput>();
  }
  return inputs;
}

}  // namespace halyard::archive
