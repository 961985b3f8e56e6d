// The program that faults_test.py attacks. Members exchange strips round a ring, and every word of a member's state is
// a function of the member and the step. So it can check each restored state, bit for bit, and each strip.
//
// Its arguments are NAME=VALUE. It prints a line for each event, which the test judges:
//
//   RANK restored STEP ORIGIN INCARNATION     RANK saved STEP HOSTS RANKS IN_DIRECTORY     RANK interrupted STEP
//   RANK error [STATUS] MESSAGE               RANK done
//
// With others=N it also steps N more checkpoint objects, each of which keeps only its own count of steps:
//
//   RANK other INDEX restored STEP
#include <halyard.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <sstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#define TRY(call) \
  if (const halyard_status status_ = (call)) return status_

namespace {

using std::chrono::microseconds;

std::multimap<std::string, std::string> arguments;
int rank = 0;
int ranks = 0;
uint32_t incarnation = 0;

const char* text(const std::string& name) {
  const auto found = arguments.find(name);
  return found == arguments.end() ? nullptr : found->second.c_str();
}

uint64_t number(const std::string& name, uint64_t otherwise = 0) {
  return text(name) ? std::strtoull(text(name), nullptr, 10) : otherwise;
}

// die=RANK,INCARNATION,EVENT,COUNT,MICROSECONDS kills that process so long after the event. The events are "setup",
// "step" with its number, "saved" with the number of saves, "restored" with that of failures, "loop" with that of
// earlier calls of the loop, and "finished".
void reach(const std::string& event, uint64_t count) {
  const auto [first, end] = arguments.equal_range("die");
  if (first == end) return;
  std::ostringstream here;
  here << rank << ',' << incarnation << ',' << event << ',' << count << ',';
  for (auto each = first; each != end; ++each) {
    if (!each->second.starts_with(here.str())) continue;
    const microseconds delay(std::stoull(each->second.substr(here.str().size())));
    if (delay.count() == 0) std::raise(SIGKILL);
    std::thread([delay] { std::this_thread::sleep_for(delay), std::raise(SIGKILL); }).detach();
  }
}

// Some stretches of the state change at every step, some at every eighth, and some never.
uint64_t word_of(int member, uint64_t step, size_t index) {
  const size_t stretch = index / 2500 % 5;
  step = stretch == 0 ? step : stretch == 1 ? step / 8 : 0;
  return (step + 1) * 0x9E3779B97F4A7C15 + member * 0xD1B54A32D192ED03 + index * (2 * step + 3);
}

void require(bool condition, const char* what, uint64_t step) {
  if (condition) return;
  std::printf("%d WRONG %s at step %lu\n", rank, what, step);
  halyard_abort(3);
  std::_Exit(3);
}

class Workload {
 public:
  halyard_status set_up() {
    reach("setup", 0);
    const std::array<halyard_edge, 2> edges{{{(rank + 1) % ranks, 0, 1, 8, 0}, {left(), 1, 0, 0, 8}}};
    TRY(halyard_halo_create(HALYARD_WORLD, edges.data(), edges.size(), &halo_));
    reach("setup", 1);
    const halyard_checkpoint_options options{.size = sizeof options,
                                             .directory = text("directory"),
                                             .name = text("name"),
                                             .description = text("description"),
                                             .program = text("program"),
                                             .interval_steps = number("every"),
                                             .redundancy = static_cast<halyard_redundancy>(number("redundancy")),
                                             .hosts_lost = static_cast<int>(number("hosts_lost")),
                                             .start_again_if_lost = static_cast<int>(number("start_again")),
                                             .directory_interval_steps = number("directory_every")};
    TRY(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint_));
    for (Other& other : others_) {
      TRY(create_named(options, "other-" + std::to_string(&other - others_.data()), &other.checkpoint));
      TRY(halyard_checkpoint_add(other.checkpoint, "step", &other.step, sizeof other.step));
    }
    write_state(0);
    if (text("earlier_loop")) TRY(run_earlier_loop(options));
    return halyard_checkpoint_add(checkpoint_, "state", state_.data(), state_.size() * sizeof(uint64_t));
  }

  halyard_status run() {
    halyard_status status = HALYARD_OK;
    for (uint64_t calls = 0; reach("loop", calls++), halyard_checkpoint_loop(checkpoint_, &status, &step_);) {
      for (size_t index = 0; index < state_.size(); ++index)
        require(state_[index] == word_of(rank, step_, index), "restored state", step_);
      static constexpr std::array kOrigins{"start", "memory", "directory", "lost"};
      std::printf("%d restored %lu %s %u\n", rank, step_, kOrigins.at(info().origin), incarnation);
      if (text("shows_pid")) std::printf("%d process %d %u\n", rank, getpid(), incarnation);
      reach("restored", info().failures);
      status = work();
      if (status == HALYARD_PEER_FAILED) std::printf("%d interrupted %lu\n", rank, step_);
    }
    return status;
  }

 private:
  struct Other {
    halyard_checkpoint checkpoint = nullptr;
    uint64_t step = 0;
  };

  static int left() { return (rank + ranks - 1) % ranks; }

  // With `same_names` it has the main object's name after all.
  static halyard_status create_named(halyard_checkpoint_options options, const std::string& name,
                                     halyard_checkpoint* checkpoint) {
    if (!text("same_names")) options.name = name.c_str();
    return halyard_checkpoint_create(HALYARD_WORLD, &options, checkpoint);
  }

  // A loop that makes no steps, with the same memory as the main one.
  halyard_status run_earlier_loop(const halyard_checkpoint_options& options) {
    halyard_checkpoint earlier = nullptr;
    TRY(create_named(options, "earlier", &earlier));
    TRY(halyard_checkpoint_add(earlier, "state", state_.data(), state_.size() * sizeof(uint64_t)));
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(earlier, &status, &step);) require(step == 0, "loop", step);
    return status;
  }

  // It ends after `steps`, or else once the file `stop` exists.
  halyard_status work() {
    std::this_thread::sleep_for(microseconds(number("before_others_us")));
    TRY(restore_others());
    std::this_thread::sleep_for(microseconds(number("after_others_us")));
    for (const uint64_t steps = number("steps", UINT64_MAX); step_ < steps; write_state(++step_)) {
      TRY(checkpoint());
      for (Other& other : others_) {
        TRY(halyard_checkpoint_step(other.checkpoint, other.step));
        ++other.step;
      }
      reach("step", step_);
      TRY(exchange());
      std::this_thread::sleep_for(microseconds(number("step_us")));
      if (!text("stop") || step_ % 8 != 0) continue;
      int32_t stops = access(text("stop"), F_OK) == 0;
      TRY(halyard_allreduce(HALYARD_WORLD, &stops, &stops, 1, HALYARD_INT32, HALYARD_MAX));
      if (stops) break;
    }
    return std::cmp_equal(number("own_error_at_rank", ranks), rank) ? HALYARD_INVALID_ARGUMENT : HALYARD_OK;
  }

  halyard_status restore_others() {
    for (size_t index = 0; index < others_.size(); ++index) {
      uint64_t step = 0;
      const halyard_status status = halyard_checkpoint_restore(others_[index].checkpoint, &step);
      if (status == HALYARD_NO_CHECKPOINT) others_[index].step = 0;
      if (status != HALYARD_NO_CHECKPOINT) TRY(status);
      require(others_[index].step == step, "state of another object", step);
      std::printf("%d other %zu restored %lu\n", rank, index, step);
    }
    return HALYARD_OK;
  }

  halyard_status checkpoint() {
    const halyard_status status = halyard_checkpoint_step(checkpoint_, step_);
    const bool goes_on = status == HALYARD_NO_RESOURCES && text("ignore_full_disk");
    if (goes_on) std::printf("%d ignored %s\n", rank, halyard_last_error()->message);
    if (const halyard_checkpoint_info now = info(); now.saves != saves_) {
      std::printf("%d saved %lu %d %d %d\n", rank, now.saved_step, now.hosts_lost, now.ranks_lost, now.in_directory);
      while (saves_ < now.saves) reach("saved", ++saves_);  // two can end between one look and the next
    }
    return goes_on ? HALYARD_OK : status;
  }

  halyard_status exchange() {
    void* out = nullptr;
    const void* in = nullptr;
    TRY(halyard_halo_outbox(halo_, 0, &out));
    *static_cast<uint64_t*>(out) = state_.front();
    TRY(halyard_halo_start(halo_));
    TRY(halyard_halo_wait(halo_));
    TRY(halyard_halo_inbox(halo_, 1, &in));
    require(*static_cast<const uint64_t*>(in) == word_of(left(), step_, 0), "strip", step_);
    return HALYARD_OK;
  }

  static size_t words_of(int member) { return number("bytes", 100'000) / 8 + size_t{97} * (member % 16); }
  void write_state(uint64_t step) {
    for (size_t index = 0; index < state_.size(); ++index) state_[index] = word_of(rank, step, index);
  }
  halyard_checkpoint_info info() const {
    halyard_checkpoint_info info{.size = sizeof info};
    halyard_checkpoint_get_info(checkpoint_, &info);
    return info;
  }

  std::vector<uint64_t> state_ = std::vector<uint64_t>(words_of(rank));
  halyard_halo halo_ = nullptr;
  halyard_checkpoint checkpoint_ = nullptr;
  std::vector<Other> others_ = std::vector<Other>(number("others"));
  uint64_t step_ = 0;
  uint64_t saves_ = 0;
};

halyard_status join() {
  TRY(text("plain_init") ? halyard_init(nullptr) : halyard_init_resilient(nullptr));
  TRY(halyard_rank(&rank));
  TRY(halyard_size(&ranks));
  return halyard_incarnation(&incarnation);
}

}  // namespace

int main(int argc, char** argv) {
  setenv("HALYARD_SAME_WORK", "on", 0);  // the arguments only say how far to go, and which faults to make
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const std::string argument : std::vector(argv + 1, argv + argc))
    arguments.emplace(argument.substr(0, argument.find('=')), argument.substr(argument.find('=') + 1));

  halyard_status status = join();
  Workload workload;
  if (status == HALYARD_OK) status = workload.set_up();
  if (status == HALYARD_OK && incarnation > 0 && std::cmp_equal(number("gives_up_after_a_restart", ranks), rank))
    status = HALYARD_INVALID_ARGUMENT;
  if (status == HALYARD_OK && std::cmp_equal(number("gives_up_at_rank", ranks), rank))
    status = HALYARD_INVALID_ARGUMENT;
  if (status == HALYARD_OK) status = workload.run();
  reach("finished", 0);
  if (status == HALYARD_OK)
    std::printf("%d done\n", rank);
  else
    std::printf("%d error [%s] %s\n", rank, halyard_status_name(status), halyard_last_error()->message);
  if (status != HALYARD_OK && text("exit_at_once")) std::_Exit(1);
  halyard_finalize();
  return status != HALYARD_OK;
}
