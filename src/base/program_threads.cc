#include "base/program_threads.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>

#include "base/callers.h"
#include "base/text.h"

namespace halyard {
namespace {

std::optional<uint64_t> status_number(pid_t thread, const char* field, int base = 10) {
  const std::string status = read_proc_file(thread, "status");
  const std::string label = std::string("\n") + field + ":";
  const size_t at = status.find(label);
  if (at == std::string::npos) return std::nullopt;
  return std::strtoull(&status[at + label.size()], nullptr, base);
}

bool proc_shows_own_pids() {
  std::array<char, 32> own{};
  return readlink("/proc/self", own.data(), own.size() - 1) > 0 && std::atoi(own.data()) == getpid();
}

// Each line starts as "7f00-7fff rw-p", where the last letter says whether the mapping is private.
bool is_in_private_memory(uint64_t address) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    const uint64_t start = std::strtoull(line.c_str(), &rest, 16);
    if (start <= address && address < std::strtoull(rest + 1, &rest, 16)) return rest[4] == 'p';
  }
  return false;
}

// The file has the number of the system call that the thread is blocked in, and then its arguments.
bool is_parked(pid_t thread) {
  enum Field { kCall, kAddress, kOperation, kValue, kTimeout };
  const std::string text = read_proc_file(thread, "syscall");
  const auto fields = split(text, ' ');
  if (fields.size() <= kTimeout) return false;
  const auto number = [&](Field field) { return std::strtoull(fields[field].data(), nullptr, 0); };
  const int command = static_cast<int>(number(kOperation)) & FUTEX_CMD_MASK;
  if (number(kCall) != SYS_futex || (command != FUTEX_WAIT && command != FUTEX_WAIT_BITSET) || number(kTimeout) != 0)
    return false;
  return (number(kOperation) & FUTEX_PRIVATE_FLAG) != 0 || is_in_private_memory(number(kAddress));
}

std::atomic<pid_t> process_that_disregards;

// Ignoring the signal would be inherited by every child.
void disregard(int number) {
  if (getpid() == process_that_disregards) return;
  std::signal(number, SIG_DFL);
  std::raise(number);
}

sighandler_t handler_of(int number) {
  struct sigaction action {};
  sigaction(number, nullptr, &action);
  return action.sa_handler;
}

}  // namespace

// A listing can miss a thread while others end. The kernel's count cannot, and those in both listings were counted.
std::optional<std::vector<pid_t>> program_threads() {
  if (!proc_shows_own_pids()) return std::nullopt;
  const std::vector<pid_t> all = threads_of(getpid());
  std::vector<pid_t> threads = program_threads_among(getpid(), all);
  if (status_number(getpid(), "Threads") != all.size() || threads_of(getpid()) != all) return std::nullopt;
  return threads;
}

bool has_one_program_thread() {
  const std::optional<std::vector<pid_t>> threads = program_threads();
  return threads && threads->size() <= 1 + kSanitizerThreads;
}

// A first thread that has ended is listed until the others have.
bool has_no_program_thread() {
  return read_proc_file(getpid(), "status").find("\nState:\tZ") != std::string::npos && has_one_program_thread();
}

std::optional<uint64_t> switches_if_parked(pid_t thread) {
  const auto switches = [&] { return status_number(thread, "voluntary_ctxt_switches"); };
  const std::optional<uint64_t> before = switches();
  return is_parked(thread) && switches() == before ? before : std::nullopt;
}

// Sanitizers and Fortran's runtime handle the signals that dump core, and the C library has some below SIGRTMIN.
bool handles_signals() {
  uint64_t handled = status_number(getpid(), "SigCgt", 16).value_or(UINT64_MAX);
  const auto leave_out = [&](int signal) { handled &= ~(uint64_t{1} << (signal - 1)); };
  for (const int signal : {SIGQUIT, SIGILL, SIGTRAP, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGXCPU, SIGXFSZ, SIGSYS})
    leave_out(signal);
  for (int signal = SIGSYS + 1; signal < SIGRTMIN; ++signal) leave_out(signal);
  if (handler_of(SIGTERM) == disregard) leave_out(SIGTERM);
  return handled != 0;
}

void disregard_sigterm() {
  process_that_disregards = getpid();
  if (handler_of(SIGTERM) == SIG_DFL) std::signal(SIGTERM, disregard);
}

}  // namespace halyard
