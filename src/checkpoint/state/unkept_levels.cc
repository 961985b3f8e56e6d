#include "checkpoint/state/unkept_levels.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <utility>

#include "base/digest.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

// The kernel does the reading, and so a freed array is no fault.
uint64_t digest_of_cells(const Field& field) {
  constexpr int64_t kBatchBytes = 256 * kKiB;
  const Cells cells = field.block_cells();
  const BoxLayout layout = field.layout_of({{}, cells});
  const auto [inner, middle, outer] = field.axes_by_stride();
  const int64_t run =
      layout.stride[inner] == field.cell_bytes() ? std::max<int64_t>(kBatchBytes / field.cell_bytes(), 1) : 1;
  std::vector<iovec> runs;
  Bytes batch;
  int64_t bytes = 0;
  uint64_t all = 0;
  const auto read_batch = [&] {
    batch.resize(std::exchange(bytes, 0));
    const iovec into{batch.data(), batch.size()};
    const bool is_read =
        syscall(SYS_process_vm_readv, gettid(), &into, 1UL, runs.data(), runs.size(), 0UL) == std::ssize(batch);
    all = mix(all, digest(batch));
    runs.clear();
    return is_read;
  };
  for (int64_t row = 0; row < cells[middle] * cells[outer]; ++row) {
    std::byte* first = field.data() + layout.offset + row % cells[middle] * layout.stride[middle] +
                       row / cells[middle] * layout.stride[outer];
    for (int64_t cell = 0; cell < cells[inner]; cell += run) {
      const int64_t length = std::min(run, cells[inner] - cell) * field.cell_bytes();
      runs.push_back({first + cell * layout.stride[inner], static_cast<size_t>(length)});
      bytes += length;
      if ((runs.size() == IOV_MAX || bytes >= kBatchBytes) && !read_batch()) return 0;
    }
  }
  return read_batch() ? all : 0;
}

void UnkeptLevels::learn(const Field& field, uint64_t kept) {
  Turns& turns = fields_[&field];
  turns.kept |= kept;
  if (kept == 0 && turns.others.size() < kMostTimeLevels) turns.others.try_emplace(field.data(), Level{field});
  for (auto& [array, level] : turns.others)
    if (turns.kept != 0 && level.first == 0) level.first = digest_of_cells(level.bound);
}

void UnkeptLevels::look() {
  for (auto& [field, turns] : fields_)
    for (auto& [array, level] : turns.others) level.digest = turns.kept != 0 ? digest_of_cells(level.bound) : 0;
}

std::optional<UnkeptLevels::Carried> UnkeptLevels::carried_by(const Field& field) {
  const auto turns = fields_.find(&field);
  if (turns == fields_.end() || !turns->second.others.contains(field.data())) return std::nullopt;
  Level& level = turns->second.others.at(field.data());
  const uint64_t before = std::exchange(level.digest, 0);
  if (before == 0 || before == level.first || before != digest_of_cells(field)) return std::nullopt;
  return Carried{before, turns->second.kept};
}

}  // namespace halyard::checkpoint
