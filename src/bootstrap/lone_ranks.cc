#include "bootstrap/lone_ranks.h"

#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "base/foreign_files.h"
#include "base/proc.h"

namespace halyard {
namespace {

constexpr const char* kLoneRanksFile = "halyard-lone-ranks-1";
// Two children may share a slot. The later one's note is then left, and one is enough to fail the job.
constexpr size_t kLoneRankSlots = 1024;

constexpr mode_t kMarkedPipe = S_IFIFO | S_IRUSR | S_IWUSR | S_ISVTX;
constexpr mode_t kNotedPipe = kMarkedPipe | S_IXUSR;
constexpr mode_t kPipeOfOne = kMarkedPipe | S_IXGRP;

mode_t mode_of_stream(int descriptor) {
  struct stat facts {};
  fstat(descriptor, &facts);
  return facts.st_mode;
}

off_t slot_offset(pid_t child) { return static_cast<off_t>(child % kLoneRankSlots * sizeof child); }

}  // namespace

LoneRanks::LoneRanks()
    : file_(make_memory_file(kLoneRanksFile, kLoneRankSlots * sizeof(pid_t))),
      mapping_(file_, Mapping::Access::kReadWrite) {}

bool LoneRanks::take(pid_t child, Note note) {
  pid_t noted = child * static_cast<int>(note);
  return reinterpret_cast<std::atomic<pid_t>*>(mapping_.data() + slot_offset(child))->compare_exchange_strong(noted, 0);
}

void LoneRanks::mark_stream(const Fd& pipe, bool takes_notes) {
  if (S_ISFIFO(mode_of_stream(pipe.get()))) fchmod(pipe.get(), (takes_notes ? kMarkedPipe : kPipeOfOne) & ALLPERMS);
}

bool LoneRanks::is_noted_on(const Fd& pipe) { return mode_of_stream(pipe.get()) == kNotedPipe; }

bool LoneRanks::is_marked(int stream) {
  const mode_t mode = mode_of_stream(stream);
  return mode == kMarkedPipe || mode == kPipeOfOne;
}

void LoneRanks::note_self(Note note) {
  bool found = false;
  for (pid_t child = getpid(), parent = getppid(); parent > 0 && !found;
       child = std::exchange(parent, kernel_status_of(parent).value_or(KernelStatus{}).parent)) {
    search_for_memory_file(
        parent, kLoneRanksFile, Mapping::Access::kReadWrite, [&](const std::string&, const Fd& file) {
          const pid_t noted = child * static_cast<int>(note);
          return found = pwrite(file.get(), &noted, sizeof child, slot_offset(child)) == sizeof child;
        });
  }
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    if (!found && note == Note::kAlone && mode_of_stream(stream) == kMarkedPipe) fchmod(stream, kNotedPipe & ALLPERMS);
}

}  // namespace halyard
