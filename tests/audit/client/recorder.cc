#include "recorder.h"

#include <fcntl.h>
#include <halyard.h>
#include <unistd.h>

#include <chrono>
#include <cinttypes>
#include <cstdarg>
#include <cstdio>
#include <filesystem>
#include <system_error>
#include <thread>

namespace audit {
namespace {

constexpr std::array kNames{"Arrival", "Once",        "Scope", "Fence",   "Release",  "Progress", "Answer",  "Fencing",
                            "Halo",    "Collectives", "Gets",  "Atomics", "LargePut", "Heap",     "Timeouts"};

}  // namespace

double now() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

void sleep_for(double seconds) { std::this_thread::sleep_for(std::chrono::duration<double>(seconds)); }

Recorder::Recorder(const std::string& folder, int rank) {
  std::filesystem::create_directories(folder);
  const std::string path =
      folder + "/" + std::to_string(rank) + "-" + std::to_string(now()) + "-" + std::to_string(getpid()) + ".record";
  file_ = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_APPEND | O_CLOEXEC, 0644);
  if (file_ < 0) throw std::system_error(errno, std::generic_category(), path);
  halyard_file_ignore("*.record");
  note("started", R"("rank":%d,"pid":%d)", rank, getpid());
}

Recorder::~Recorder() { close(file_); }

void Recorder::note(const char* event, const char* fields, ...) const {
  const double at = now();
  char inside[4000], line[4096];
  va_list arguments;
  va_start(arguments, fields);
  vsnprintf(inside, sizeof inside, fields, arguments);
  va_end(arguments);
  const int length = snprintf(line, sizeof line, "{\"event\":\"%s\",\"at\":%.4f,%s}\n", event, at, inside);
  if (write(file_, line, length) != length) throw std::system_error(errno, std::generic_category(), "the record");
}

void Recorder::got(Promise promise, uint64_t digest, uint64_t expected, const char* what) {
  account(promise).got += digest;
  expect(promise, digest, expected, what);
}

void Recorder::expect(Promise promise, uint64_t found, uint64_t expected, const char* what) {
  ++account(promise).checks;
  if (found == expected) return;
  int out = 0;
  halyard_is_out(&out);
  note("wrong", R"("promise":"%s","what":"%s","found":"%)" PRIx64 R"(","expected":"%)" PRIx64 R"(","out":%d)",
       kNames[static_cast<size_t>(promise)], what, found, expected, out);
}

void Recorder::close_phase(uint64_t epoch, uint64_t phase) {
  std::string accounts;
  for (size_t i = 0; i < accounts_.size(); ++i) {
    const auto [sent, got, checks] = accounts_[i];
    accounts += std::string(i == 0 ? "\"" : ",\"") + kNames[i] + "\":" + listed(std::array{sent, got, checks});
  }
  uint64_t batched_sends = 0;
  halyard_counter("batched_sends", &batched_sends);
  note("phase",
       R"("epoch":%)" PRIu64 R"(,"number":%)" PRIu64 R"(,"puts":%)" PRIu64 R"(,"batched_sends":%s,"accounts":{%s})",
       epoch, phase, puts_, std::to_string(batched_sends).c_str(), accounts.c_str());
  accounts_ = {};
  puts_ = 0;
}

}  // namespace audit
