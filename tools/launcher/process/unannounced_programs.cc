#include "launcher/process/unannounced_programs.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <csignal>
#include <sstream>
#include <utility>

#include "base/proc.h"
#include "base/process_handle.h"
#include "base/text.h"
#include "launcher/process/exit_status.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {
namespace {

constexpr int kDeepestWrapping = 3;

// Python is known by its script too. It is empty for a process that has exited.
std::string name_of_running_program(pid_t pid) {
  const std::string line = read_proc_file(pid, "cmdline");
  if (line.empty()) return "";
  const std::vector<std::string_view> words = split(line, '\0');
  std::string first(words.front());
  if (first.find("python", first.rfind('/') + 1) == std::string::npos) return first;
  for (size_t index = 1; index < words.size(); ++index) {
    if (!words[index].starts_with('-')) return std::string(words[index]);
    index += words[index] == "-W" || words[index] == "-X";  // each has a value
  }
  return first;
}

}  // namespace

void UnannouncedPrograms::look(pid_t wrapper) {
  judge_the_ended();
  look_below(wrapper, "", 1);
}

// A program's own workers have its name, and it may well kill them.
void UnannouncedPrograms::look_below(pid_t parent, const std::string& its_name, int depth) {
  std::istringstream children(read_proc_file(parent, fmt::format("task/{}/children", parent).c_str()));
  size_t seen = 0;
  for (pid_t child = 0; children >> child && seen++ < kMostPredecessors;) {
    const std::string name = name_of_running_program(child);
    if (name.empty()) continue;
    if (const auto known = programs_.find(child); known != programs_.end()) {
      known->second.name = name;  // it may have called exec since
    } else if (programs_.size() < kMostPredecessors &&
               name != (depth == 1 ? name_of_running_program(parent) : its_name)) {
      if (Fd pidfd = kept_copy(open_process(child))) programs_[child] = {std::move(pidfd), name};
    }
    if (depth < kDeepestWrapping) look_below(child, name, depth + 1);
  }
}

// Before Linux 6.15 nothing is known of one that has been reaped, and it has most likely just ended.
void UnannouncedPrograms::judge_the_ended() {
  std::erase_if(programs_, [&](const auto& each) {
    const Program& program = each.second;
    if (!has_exited(program.pidfd)) return false;
    const int status = wait_status_of(program.pidfd).value_or(0);
    if (WIFSIGNALED(status) && WTERMSIG(status) != SIGPIPE) killed_.insert(program.name);
    return true;
  });
}

bool UnannouncedPrograms::was_earlier_run_killed(pid_t member) {
  judge_the_ended();
  programs_.clear();
  return !killed_.empty() && std::exchange(killed_, {}).contains(name_of_running_program(member));
}

}  // namespace halyard::launcher
