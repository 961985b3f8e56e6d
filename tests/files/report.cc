// Rank 0 writes a heading in the set-up, and a line at each of 100 steps, beside a thread that never rests. The first
// argument says how. In each incarnation a rank dies at the step that the next argument gives: at an odd one, rank 1.
#include <fcntl.h>
#include <halyard.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <fstream>
#include <halyard/ofstream.hpp>
#include <string>
#include <thread>
#include <utility>

namespace {

void must(halyard_status status) {
  if (status != HALYARD_OK) std::fprintf(stderr, "%s\n", halyard_last_error()->message), std::exit(1);
}

class Report {
 public:
  explicit Report(std::string way) : way_(std::move(way)) {
    if (way_ == "stream") must(halyard_file_open("report", &stream_));
    if (way_ == "descriptor") must(halyard_file_open_descriptor("report", flush_held, this, &descriptor_));
    if (way_ == "ofstream") declared_.open("report");
    if (way_ == "ofstream" && !declared_) must(halyard_last_error()->status);
    if (way_ == "emptied") stream_ = std::fopen("report", "w");
    if (way_ == "appended") stream_ = std::fopen("report", "a");
    if (way_.starts_with("plain ofstream")) plain_.open("report", std::ios::app);
    if (way_.ends_with("ignored")) must(halyard_file_ignore("rep*"));
  }

  void write(const std::string& text) {
    if (stream_) std::fputs(text.c_str(), stream_);
    if (descriptor_ >= 0) held_ += text;
    declared_ << text, plain_ << text;
  }

  void close() {
    if (stream_ && std::fclose(stream_) != 0) std::exit(2);
    if (descriptor_ >= 0 && (flush_held(this) != 0 || halyard_file_close_descriptor(descriptor_))) std::exit(2);
    declared_.close(), plain_.close();
  }

 private:
  static int flush_held(void* self) {
    Report& report = *static_cast<Report*>(self);
    const std::string text = std::exchange(report.held_, {});
    return ::write(report.descriptor_, text.data(), text.size()) == std::ssize(text) ? 0 : errno;
  }

  std::string way_, held_;
  FILE* stream_ = nullptr;
  int descriptor_ = -1;
  halyard::ofstream declared_;
  std::ofstream plain_;
};

}  // namespace

int main(int count, char** arguments) {
  int rank = 0;
  uint32_t incarnation = 0;
  uint64_t state = 0, step = 0;
  must(halyard_init_resilient(nullptr)), must(halyard_rank(&rank)), must(halyard_incarnation(&incarnation));
  const uint64_t last = 2 + incarnation < static_cast<unsigned>(count) ? std::stoul(arguments[2 + incarnation]) : 1000;
  const std::jthread awake([](const std::stop_token& stop) {
    while (!stop.stop_requested()) usleep(500);
  });
  Report report(rank == 0 ? arguments[1] : "");
  report.write("begun in incarnation " + std::string(incarnation + 1, '+') + '\n');

  halyard_checkpoint checkpoint = nullptr;
  const halyard_checkpoint_options options{.size = sizeof options, .interval_steps = 10};
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "state", &state, sizeof state));
  halyard_status status = HALYARD_OK;
  while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
    report.write("from " + std::to_string(step) + '\n');
    for (; step < 100 && !status; ++step) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (!status) status = halyard_checkpoint_wait(checkpoint);
      if (step == last && static_cast<uint64_t>(rank) == last % 2) raise(SIGKILL);
      if (!status) status = halyard_barrier(HALYARD_WORLD);
      if (!status) report.write(std::to_string(step) + std::string(step * 20, '.') + '\n');
    }
  }
  report.close();
  must(status), must(halyard_finalize());
}
