#include "archive/task_inputs.h"

#include <ctime>

namespace halyard::archive {
namespace {

constexpr Magic kTaskInputsMagic{'H', 'A', 'L', 'Y', 'T', 'I', 'N', '1'};

}  // namespace

// That clock lags by up to a tick, so a file that is changed just after this may have this very date.
int64_t TaskInputs::time_of_files() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return time.tv_sec * int64_t{1'000'000'000} + time.tv_nsec;
}

Bytes TaskInputs::encode() const {
  BlockWriter writer;
  writer.put(redone_at);
  writer.put(uint64_t{by_path.size()});
  for (const auto& [path, input] : by_path) writer.put_text(path), writer.put(input);
  writer.put(uint64_t{changed_at.size()});
  for (const auto& [path, time] : changed_at) writer.put_text(path), writer.put(time);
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
  for (auto left = reader->get<uint64_t>(); left > 0 && !reader->has_overrun(); --left) {
    const std::string path = reader->get_text();
    inputs.changed_at[path] = reader->get<int64_t>();
  }
  return inputs;
}

}  // namespace halyard::archive
