#include "checkpoint/files/unwatched_children.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/proc.h"
#include "checkpoint/files/samples.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// So is the file to which the job's own output goes.
bool is_kept_open(const std::string& name) {
  const std::string path = path_of_file(name);
  std::string target(path.size() + 1, 0);
  for (const pid_t process : numbers_in_folder("/proc")) {
    const std::string folder = fmt::format("/proc/{}/fd/", process);
    for (const int descriptor : numbers_in_folder(folder.c_str())) {
      const std::string link = folder + std::to_string(descriptor);
      struct stat facts {};
      if (std::cmp_equal(readlink(link.c_str(), target.data(), target.size()), path.size()) &&
          target.starts_with(path) && lstat(link.c_str(), &facts) == 0 && (facts.st_mode & S_IWUSR) != 0)
        return true;
    }
  }
  return false;
}

}  // namespace

void UnwatchedChildren::on_file(const std::string& name, const Opening& opening) {
  if (files_.size() >= kMostStepFiles || opening.length == 0) return;
  if (const auto [file, is_new] = files_.try_emplace(name, opening); opening.how == Opening::How::kArgument)
    file->second = opening;
}

bool UnwatchedChildren::is_named_in_a_program(const std::string& name) const {
  const std::string_view word = std::string_view(name).substr(name.rfind('/') + 1);
  return std::ranges::any_of(programs_, [&](const std::string& program) {
    for (uint64_t offset = 0;; offset += kSearchedFileBytes) {
      const Bytes piece = sample_of(program, offset, kSearchedFileBytes + word.size());
      if (piece.empty()) return false;
      if (memmem(piece.data(), piece.size(), word.data(), word.size())) return true;
    }
  });
}

// Anybody may write a file that merely lies in the child's folder, so that takes more proof.
void UnwatchedChildren::look(FileDoubts& doubts) {
  std::erase_if(files_, [&](const auto& each) {
    const std::string& name = each.first;
    const Opening& found = each.second;
    const struct stat facts = facts_of_file(name);
    if (nanoseconds_of(facts.st_mtim) == found.written_at) return false;
    if (std::cmp_less_equal(facts.st_size, found.length)) return true;
    if (repeats_its_end(name, found.length) && (found.how == Opening::How::kArgument || is_named_in_a_program(name)) &&
        !is_kept_open(name))
      doubts.emplace(name, FileDoubt::kAppendedUnnoted);
    return true;
  });
}

}  // namespace halyard::checkpoint
