#include "launcher/process/output_filters.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <set>

#include "base/bytes.h"
#include "base/proc.h"
#include "launcher/process/streams_of_process.h"

namespace halyard::launcher {
namespace {

// More than a pipe and a filter's buffer hold, unless they have been enlarged.
constexpr uint64_t kMostBytesInAFilter = 256 * kKiB;

uint64_t bytes_read_by(pid_t pid) {
  constexpr std::string_view kFirstField = "rchar:";
  const std::string counts = read_proc_file(pid, "io");
  return counts.starts_with(kFirstField) ? std::strtoull(counts.c_str() + kFirstField.size(), nullptr, 10) : 0;
}

// A shell's own `read` and `echo` have no buffer. stdbuf works through the environment, and only on those that print
// each line through the C library as it comes. mawk holds back its input, whatever its program flushes.
bool passes_each_line_on(pid_t pid, const std::string& name) {
  using namespace std::string_view_literals;
  constexpr std::array kUnbuffered{"tee"sv, "cat"sv, "sh"sv, "dash"sv, "bash"sv, "zsh"sv};
  constexpr std::array kHeedingStdbuf{"grep"sv, "sed"sv, "cut"sv, "tr"sv, "nl"sv, "gawk"sv};
  if (std::ranges::count(kUnbuffered, name) > 0) return true;
  const std::string program = name_of_executable(pid);
  const std::string words = read_proc_file(pid, "cmdline");
  const auto has = [&](std::string_view option) { return words.find(option) != std::string::npos; };
  if (program.starts_with("python")) return has("\0-u\0"sv) || has_variable(pid, "PYTHONUNBUFFERED=1");
  if (program == "grep" && has("\0--line-buffered\0"sv)) return true;
  if (program == "sed" && (has("\0-u\0"sv) || has("\0--unbuffered\0"sv))) return true;
  return std::ranges::count(kHeedingStdbuf, program) > 0 &&
         (has_variable(pid, "_STDBUF_O=L") || has_variable(pid, "_STDBUF_O=0"));
}

}  // namespace

OutputFilters::OutputFilters(ProcessTree& tree, const Family& family, pid_t member, ino_t end) {
  std::set<ino_t> seen{0, end};
  for (std::vector<ino_t> pipes{pipe_of(member, STDOUT_FILENO)}; !pipes.empty();) {
    const ino_t pipe = pipes.back();
    pipes.pop_back();
    if (!seen.insert(pipe).second) continue;
    for (const pid_t pid : tree.processes_of(family)) {
      if (pipe_of(pid, STDIN_FILENO) != pipe) continue;
      filters_.push_back({pid, bytes_read_by(pid)});
      pipes.push_back(pipe_of(pid, STDOUT_FILENO));
    }
  }
}

std::optional<std::string> OutputFilters::holder() const {
  for (const Filter& each : filters_) {
    const std::optional<KernelStatus> status = kernel_status_of(each.pid);
    if (!status || status->state == 'Z' || passes_each_line_on(each.pid, status->name)) continue;
    if (unread_bytes_of(each.pid, STDIN_FILENO) > 0 || bytes_read_by(each.pid) != each.read_at_joining)
      return status->name;
  }
  return std::nullopt;
}

void OutputFilters::begin_round() {
  passed_ = 0;
  for (Filter& each : filters_) each.read_at_round = bytes_read_by(each.pid);
}

// The program goes on printing, so a filter may never be seen idle.
bool OutputFilters::have_passed_on() {
  for (; passed_ < filters_.size(); ++passed_) {
    const Filter& each = filters_[passed_];
    const bool has_input = unread_bytes_of(each.pid, STDIN_FILENO) > 0;
    const KernelStatus status = kernel_status_of(each.pid).value_or(KernelStatus{});
    const bool is_busy = has_input || status.state == 'R' || status.state == 'D';
    if (is_busy && passes_each_line_on(each.pid, status.name) &&
        bytes_read_by(each.pid) - each.read_at_round < kMostBytesInAFilter)
      return false;
  }
  return true;
}

}  // namespace halyard::launcher
