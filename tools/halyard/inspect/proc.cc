#include "inspect/proc.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <memory>

#include "base/handles.h"
#include "base/text.h"

namespace halyard::inspect {
namespace {

std::string read_file(pid_t pid, const char* name) {
  const Fd file(open(fmt::format("/proc/{}/{}", pid, name).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 4 * kKiB> text;
  const ssize_t count = file ? read(file.get(), text.data(), text.size()) : 0;
  return {text.data(), static_cast<size_t>(std::max<ssize_t>(count, 0))};
}

// -1 unless the text starts with one.
int64_t number_in(std::string_view text) {
  int64_t number = -1;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

}  // namespace

std::optional<ProcessFacts> read_process(pid_t pid) {
  enum Field { kState, kParent, kUserTicks = 11, kSystemTicks };  // counted from the one after the name
  const std::string text = read_file(pid, "stat");
  const size_t open = text.find('(');
  const size_t close = text.rfind(") ");
  if (open == std::string::npos || close == std::string::npos) return std::nullopt;
  const auto fields = split(std::string_view(text).substr(close + 2), ' ');
  if (fields.size() <= kSystemTicks || fields[kState] == "Z" || fields[kState] == "X") return std::nullopt;
  const int64_t ticks = number_in(fields[kUserTicks]) + number_in(fields[kSystemTicks]);
  return ProcessFacts{text.substr(open + 1, close - open - 1), fields[kState][0],
                      static_cast<pid_t>(number_in(fields[kParent])), Duration(1s) / sysconf(_SC_CLK_TCK) * ticks};
}

bool descends_from(pid_t pid, pid_t ancestor) {
  while (pid > 0 && pid != ancestor) pid = read_process(pid).value_or(ProcessFacts()).parent;
  return pid == ancestor;
}

pid_t inner_pid(pid_t pid) {
  const std::string text = read_file(pid, "status");
  for (const std::string_view line : split(text, '\n'))
    if (line.starts_with("NSpid:")) return static_cast<pid_t>(number_in(split(line, '\t').back()));
  return pid;
}

std::vector<pid_t> all_processes() {
  std::vector<pid_t> pids;
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opendir("/proc"), closedir);
  while (const dirent* entry = listing ? readdir(listing.get()) : nullptr)
    if (const int64_t number = number_in(entry->d_name); number >= 0) pids.push_back(static_cast<pid_t>(number));
  return pids;
}

}  // namespace halyard::inspect
