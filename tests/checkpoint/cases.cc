// Small checkpoint loops for files_test.py and loops_test.py. The argument case=NAME chooses one, and it prints the
// same lines as workload.cc.
#include <halyard.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <barrier>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <map>
#include <numeric>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

using std::chrono::milliseconds;

std::map<std::string, std::string> settings;
int rank = 0;
int ranks = 0;
uint32_t incarnation = 0;
std::atomic<bool> was_terminated;

const char* setting(const std::string& name) { return settings.contains(name) ? settings[name].c_str() : nullptr; }
uint64_t count(const std::string& name, uint64_t otherwise = 0) {
  return setting(name) ? std::stoull(settings[name]) : otherwise;
}
bool exists(const std::string& name) { return setting(name) && access(setting(name), F_OK) == 0; }

void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  std::printf("%d error [%s] %s\n", rank, halyard_status_name(status), halyard_last_error()->message);
  if (setting("abort_on_error")) halyard_abort(1);
  if (!setting("exit_at_once")) halyard_finalize();
  std::fflush(stdout);
  std::_Exit(1);
}

class Loop {
 public:
  explicit Loop(halyard_group group = HALYARD_WORLD, const char* description = getenv("DESCRIPTION")) : group_(group) {
    const halyard_checkpoint_options options{.size = sizeof options,
                                             .directory = setting("directory"),
                                             .name = setting("name"),
                                             .description = description,
                                             .interval_steps = count("every"),
                                             .start_again_if_lost = static_cast<int>(count("start_again"))};
    must(halyard_checkpoint_create(group, &options, &handle));
  }

  // The state depends on the rank, the step and the input, which no description shows.
  void add_state(size_t words = 40'000) {
    state_.assign(words, word_at(0));
    must(halyard_checkpoint_add(handle, "state", state_.data(), state_.size() * sizeof(uint64_t)));
  }

  // It ends after `steps`, or once the file `stop` exists. `work` is the step itself.
  void run(uint64_t steps, const std::function<halyard_status(uint64_t)>& work) {
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(handle, &status, &step);) {
      step = number_of(step);
      static constexpr std::array kOrigins{"start", "memory", "directory", "lost"};
      if (std::ranges::count(state_, word_at(step)) != std::ssize(state_)) std::printf("%d WRONG state\n", rank);
      std::printf("%d restored %lu %s %u\n", rank, step, kOrigins.at(info().origin), incarnation);
      for (int32_t stops = 0; step < steps && !stops && status == HALYARD_OK;) {
        status = checkpoint(step);
        if (status == HALYARD_OK) status = work(step);
        stops = exists("stop");
        if (status == HALYARD_OK && setting("stop"))
          status = halyard_allreduce(group_, &stops, &stops, 1, HALYARD_INT32, HALYARD_MAX);
        std::ranges::fill(state_, word_at(++step));
      }
    }
    must(status);
  }
  void run() {
    run(count("steps", UINT64_MAX), [&](uint64_t) {
      std::this_thread::sleep_for(milliseconds(count("step_ms")));
      return halyard_barrier(group_);
    });
  }

  halyard_checkpoint_info info() const {
    halyard_checkpoint_info info{.size = sizeof info};
    halyard_checkpoint_get_info(handle, &info);
    return info;
  }

  halyard_checkpoint handle = nullptr;

 private:
  static uint64_t word_at(uint64_t step) { return (step * 1000 + rank) * 1000 + count("input"); }

  // With `down_from`, the library is given numbers that count down after the first. This is its own inverse.
  static uint64_t number_of(uint64_t step) {
    return setting("down_from") && step > 0 ? count("down_from") - step : step;
  }

  halyard_status checkpoint(uint64_t step) {
    halyard_status status = halyard_checkpoint_step(handle, number_of(step));
    if (status == HALYARD_NO_RESOURCES && setting("ignore")) {
      std::printf("%d ignored %s\n", rank, halyard_last_error()->message);
      status = HALYARD_OK;
    }
    if (const halyard_checkpoint_info now = info(); std::exchange(saves_, now.saves) != now.saves)
      std::printf("%d saved %lu %d %d %d\n", rank, number_of(now.saved_step), now.hosts_lost, now.ranks_lost,
                  now.in_directory);
    return status;
  }

  halyard_group group_;
  std::vector<uint64_t> state_;
  uint64_t saves_ = 0;
};

// `groups` groups of consecutive ranks.
void plain() {
  halyard_group group = HALYARD_WORLD;
  std::vector<int> members(ranks / count("groups", 1));
  std::iota(members.begin(), members.end(), rank - rank % static_cast<int>(members.size()));
  if (setting("groups")) must(halyard_group_create(members.data(), static_cast<int>(members.size()), 0, &group));
  if (void* block = nullptr; setting("allocate")) must(halyard_alloc(4096, 0, &block));
  if (setting("gate")) std::printf("%d waits at the gate\n", rank);
  while (setting("gate") && !exists("gate")) std::this_thread::sleep_for(milliseconds(5));
  Loop loop(group);
  loop.add_state(count("words", 40'000));
  loop.run();
}

void shots() {
  for (int shot = 0; shot < 2; ++shot) {
    settings["input"] = std::to_string(shot);
    if (setting("named")) settings["name"] = "shot-" + settings["input"];
    Loop loop;
    loop.add_state();
    loop.run();
    must(halyard_checkpoint_destroy(loop.handle));
  }
}

// With by_pointer, the first of two arrays is added by its pointer. With a grid, that array is its field's.
void arrays() {
  std::vector<double> u(size_t{66} * 66, rank), traces(u.size(), -1);
  double* pointer = u.data();
  const size_t bytes = u.size() * sizeof(double);
  halyard_grid grid = nullptr;
  const halyard_grid_options square{.size = sizeof square, .dimensions = 2, .cells = {64, 64}};
  if (setting("grid")) must(halyard_grid_create(HALYARD_WORLD, &square, &grid));
  Loop loop;
  must(setting("by_pointer") ? halyard_checkpoint_add_pointer(loop.handle, "u", &pointer, bytes)
                             : halyard_checkpoint_add(loop.handle, "u", pointer, bytes));
  must(halyard_checkpoint_add(loop.handle, "traces", traces.data(), bytes));
  loop.run();
  if (u != std::vector<double>(u.size(), rank) || traces != std::vector<double>(u.size(), -1))
    std::printf("%d WRONG arrays\n", rank);
}

// The loop of a child of the world.
void within() {
  halyard_group group = nullptr;
  std::vector<int> members(ranks);
  std::iota(members.begin(), members.end(), 0);
  must(halyard_group_create_within(HALYARD_WORLD, members.data(), ranks, 0, &group));
  Loop loop(group);
  loop.add_state();
  loop.run();
}

// The first steps take next to no time, and the rest so long that as many again would take hours.
void slows_down() {
  Loop loop;
  loop.add_state(1);
  loop.run(UINT64_MAX, [&](uint64_t step) {
    if (step == 1500) std::printf("%d slow\n", rank);
    if (step >= 1500) std::this_thread::sleep_for(milliseconds(500));
    return halyard_barrier(HALYARD_WORLD);
  });
}

// Rank 0 makes fewer steps than the others. With `ring` they wait for its signal, and otherwise only for its saves.
void ends_early() {
  uint64_t* arrived = nullptr;
  must(halyard_alloc(sizeof *arrived, 0, reinterpret_cast<void**>(&arrived)));
  Loop loop;
  loop.add_state(1);
  if (setting("symmetric")) must(halyard_checkpoint_add(loop.handle, "arrived", arrived, sizeof *arrived));
  loop.run(rank == 0 ? 100 : count("steps"), [&](uint64_t step) {
    if (!setting("ring")) return HALYARD_OK;
    const halyard_status status = halyard_put_signal(HALYARD_DEFAULT_CONTEXT, arrived, arrived, 0, arrived, 1,
                                                     HALYARD_SIGNAL_ADD, (rank + 1) % ranks);
    return status != HALYARD_OK ? status : halyard_wait(arrived, HALYARD_GE, step + 1, nullptr, nullptr);
  });
}

// Each step adds to the next rank's kept tally. Rank 1 is late for each save, and rank 2 fails between two. With
// `quiet` no barrier ends the step, and it is rank 1's add that is late.
void tallies() {
  uint64_t* tally = nullptr;
  must(halyard_alloc(sizeof *tally, 0, reinterpret_cast<void**>(&tally)));
  Loop loop;
  must(setting("by_pointer") ? halyard_checkpoint_add_pointer(loop.handle, "tally", &tally, sizeof *tally)
                             : halyard_checkpoint_add(loop.handle, "tally", tally, sizeof *tally));
  const uint64_t steps = count("steps");
  loop.run(steps, [&](uint64_t step) {
    const auto linger = [&] {
      std::this_thread::sleep_for(milliseconds(rank == 1 && step % 10 == 9 ? count("late_ms", 50) : 0));
    };
    if (rank == 2 && incarnation == 0 && step == 25) halyard_checkpoint_wait(loop.handle), raise(SIGKILL);
    if (setting("quiet")) linger();
    halyard_status status = halyard_atomic(HALYARD_DEFAULT_CONTEXT, HALYARD_ATOMIC_ADD, tally, sizeof *tally, 1, 0,
                                           nullptr, (rank + 1) % ranks);
    if (status != HALYARD_OK) return status;
    if (setting("quiet") && step + 1 < steps) return halyard_quiet(HALYARD_DEFAULT_CONTEXT);
    status = halyard_barrier(HALYARD_WORLD);
    linger();
    return status;
  });
  if (*tally != steps) std::printf("%d WRONG tally %lu\n", rank, *tally);
}

// Rank 0 writes to the others' state while they wait for it in their loops' first calls.
void written_before_the_loop() {
  uint64_t* word = nullptr;
  must(halyard_alloc(sizeof *word, 0, reinterpret_cast<void**>(&word)));
  Loop loop;
  must(halyard_checkpoint_add(loop.handle, "word", word, sizeof *word));
  if (const uint64_t value = 42; rank == 0) {
    *word = value;
    std::this_thread::sleep_for(milliseconds(500));
    for (int to = 1; to < ranks; ++to) must(halyard_put(HALYARD_DEFAULT_CONTEXT, word, &value, sizeof value, to));
    must(halyard_quiet(HALYARD_DEFAULT_CONTEXT));
  }
  loop.run(5, [&](uint64_t step) {
    if ((*word)++ != 42 + step) std::printf("%d WRONG word\n", rank);
    const halyard_status status = halyard_barrier(HALYARD_WORLD);
    if (rank == 0 && incarnation == 0 && step == 3) raise(SIGKILL);
    return status;
  });
}

// Rank 0 adds to rank 1's kept tally in each step. In the one in which rank 1 fails, it keeps trying that for as long
// as it lives, while rank 1 may be starting again. With `world` the loop's group is not the world, and the other is.
void written_in_a_lost_step() {
  uint64_t* tally = nullptr;
  must(halyard_alloc(sizeof *tally, 0, reinterpret_cast<void**>(&tally)));
  const std::array both{0, 1};
  halyard_group other = nullptr;
  must(halyard_group_create(both.data(), 2, 1, &other));
  const halyard_group own = setting("world") ? std::exchange(other, HALYARD_WORLD) : HALYARD_WORLD;
  Loop loop(own);
  must(halyard_checkpoint_add(loop.handle, "tally", tally, sizeof *tally));
  loop.run(4, [&](uint64_t step) {
    if (step == 1 && incarnation == 0) {
      halyard_barrier(other);
      if (rank == 1) raise(SIGKILL);
      for (;; usleep(1000))
        halyard_atomic(HALYARD_DEFAULT_CONTEXT, HALYARD_ATOMIC_ADD, tally, sizeof *tally, 1, 0, nullptr, 1);
    }
    if (rank == 0)
      must(halyard_atomic(HALYARD_DEFAULT_CONTEXT, HALYARD_ATOMIC_ADD, tally, sizeof *tally, 1, 0, nullptr, 1));
    const halyard_status status = halyard_quiet(HALYARD_DEFAULT_CONTEXT);
    return status != HALYARD_OK ? status : halyard_barrier(own);
  });
  if (rank == 1 && *tally != 4) std::printf("%d WRONG tally %lu\n", rank, *tally);
}

// Each rank makes a step's call only when the rank before it has made that step. With `polls` no standstill shows.
void pipeline() {
  uint64_t* words = nullptr;
  must(halyard_alloc(2 * sizeof *words, 0, reinterpret_cast<void**>(&words)));
  const auto await_step = [&](uint64_t step) {
    if (rank == 0 || step == count("steps")) return HALYARD_OK;
    while (setting("polls") && __atomic_load_n(words, __ATOMIC_ACQUIRE) <= step) usleep(1000);
    const halyard_wait_options timed{
        .size = sizeof timed, .timeout_ns = static_cast<decltype(timed.timeout_ns)>(count("limit_ms") * 1'000'000)};
    return halyard_wait(words, HALYARD_GE, step + 1, setting("limit_ms") ? &timed : nullptr, nullptr);
  };
  const auto work = [&](uint64_t step) {
    const halyard_status status = rank + 1 == ranks ? HALYARD_OK
                                                    : halyard_put_signal(HALYARD_DEFAULT_CONTEXT, words, words, 0,
                                                                         words, step + 1, HALYARD_SIGNAL_SET, rank + 1);
    return status != HALYARD_OK ? status : await_step(step + 1);
  };
  for (uint64_t shot = 0; shot < count("shots", 1); ++shot) {
    if (shot > 0) must(halyard_barrier(HALYARD_WORLD)), *words = 0;
    Loop loop(HALYARD_WORLD, std::to_string(shot).c_str());
    must(halyard_checkpoint_add(loop.handle, "word", words + 1, sizeof *words));
    loop.run(count("steps"), work);
    must(halyard_checkpoint_destroy(loop.handle));
  }
}

// Rank 1 finalizes from the body of its loop, whose steps need no other member.
void gives_up() {
  Loop loop;
  loop.add_state(1);
  loop.run(2000, [&](uint64_t step) {
    if (rank == 1 && step == 20) halyard_finalize(), std::_Exit(1);
    return HALYARD_OK;
  });
}

// After a good save, the members of the first incarnation save different steps.
void out_of_step() {
  Loop loop;
  uint64_t state = 0;
  uint64_t step = 0;
  must(halyard_checkpoint_add(loop.handle, "state", &state, sizeof state));
  halyard_checkpoint_restore(loop.handle, &step);
  if (incarnation > 0) return void(std::printf("%d restored %lu %lu\n", rank, step, state));
  must(halyard_checkpoint_save(loop.handle, state = 5));
  must(halyard_checkpoint_wait(loop.handle));
  must(halyard_checkpoint_save(loop.handle, state = rank == 1 ? 8 : 7));
  must(halyard_checkpoint_wait(loop.handle));
}

// Rank 0 makes one save more than the others.
void extra_save() {
  Loop loop;
  loop.add_state(1);
  uint64_t step = 0;
  halyard_checkpoint_restore(loop.handle, &step);
  for (step = 1; step <= (rank == 0 ? 2U : 1U); ++step) {
    must(halyard_checkpoint_save(loop.handle, step));
    must(halyard_checkpoint_wait(loop.handle));
  }
}

// Rank 1 has no room for a second snapshot.
void short_of_memory() {
  constexpr size_t kBytes = size_t{100} << 20;
  std::vector<char> large(rank == 1 ? kBytes : 1);
  Loop loop;
  must(halyard_checkpoint_add(loop.handle, "large", large.data(), large.size()));
  bool is_limited = rank != 1;
  loop.run(50, [&](uint64_t step) {
    if (step == 5 && !std::exchange(is_limited, true)) {
      size_t pages = 0;
      std::ifstream("/proc/self/statm") >> pages;
      const rlimit limit{pages * getpagesize() + kBytes * 4 / 5, RLIM_INFINITY};
      setrlimit(RLIMIT_AS, &limit);
    }
    return halyard_barrier(HALYARD_WORLD);
  });
}

// Rank 0 is the first to leave a barrier. As it leaves the first loop it kills rank 2, which is to pass that on to
// rank 3.
void two_loops() {
  const uint64_t pid = getpid();
  std::vector<uint64_t> pids(ranks);
  for (int index = exists("ended") && incarnation > 0; index < static_cast<int>(count("loops")); ++index) {
    Loop loop(HALYARD_WORLD, index == 0 ? "first" : "second");
    loop.add_state(1);
    loop.run(2, [&](uint64_t) { return halyard_allgather(HALYARD_WORLD, &pid, pids.data(), sizeof pid); });
    if (index == 0 && rank == 0 && incarnation == 0) {
      std::ofstream(setting("ended")).flush();
      kill(static_cast<pid_t>(pids[2]), SIGKILL);
    }
    must(halyard_checkpoint_destroy(loop.handle));
  }
}

// The same on a child of the world. With `repeats` a restart does not skip the first loop.
void two_loops_within() {
  const uint64_t pid = getpid();
  std::vector<uint64_t> pids(ranks);
  std::vector<int> all(ranks);
  std::iota(all.begin(), all.end(), 0);
  halyard_group group = nullptr;
  must(halyard_group_create_within(HALYARD_WORLD, all.data(), all.size(), 0, &group));
  for (int index = exists("ended") && incarnation > 0 && !setting("repeats"); index < 2; ++index) {
    const Loop loop(group, index == 0 ? "first" : "second");
    halyard_status status = HALYARD_OK;
    for (uint64_t step = 0; halyard_checkpoint_loop(loop.handle, &status, &step);)
      status = halyard_allgather(group, &pid, pids.data(), sizeof pid);
    must(status);
    if (index == 0 && rank == 0 && incarnation == 0) {
      std::ofstream(setting("ended")).flush();
      kill(static_cast<pid_t>(pids[2]), SIGKILL);
    }
    must(halyard_checkpoint_destroy(loop.handle));
  }
}

// Rank 1 works on rank 0's steps in batches of ten, none of which spans a save.
void batches() {
  uint64_t* made = nullptr;
  must(halyard_alloc(sizeof *made, 0, reinterpret_cast<void**>(&made)));
  Loop loop;
  loop.add_state(1);
  loop.run(200, [&](uint64_t step) {
    if (rank == 1) return halyard_wait(made, HALYARD_GE, (step / 10 + 1) * 10, nullptr, nullptr);
    return halyard_put_signal(HALYARD_DEFAULT_CONTEXT, made, made, 0, made, step + 1, HALYARD_SIGNAL_SET, 1);
  });
}

// The second loop goes on from the first one's count. In the second, rank 1 fails at the step `kill_at` in `kills`
// incarnations, and a restart skips the first. With `between` it fails before that loop, and nothing is skipped.
void carried() {
  uint64_t total = 0;
  for (int index = incarnation > 0 && !setting("between"); index < 2; ++index) {
    settings["name"] = "loop-" + std::to_string(index);
    Loop loop(HALYARD_WORLD, index == 0 ? "first" : "second");
    must(halyard_checkpoint_add(loop.handle, "total", &total, sizeof total));
    const bool fails = index == 1 && rank == 1 && incarnation < count("kills", 1);
    if (fails && setting("between")) raise(SIGKILL);
    loop.run(20, [&](uint64_t step) {
      const halyard_status status = halyard_barrier(HALYARD_WORLD);
      if (fails && step == count("kill_at", 20)) raise(SIGKILL);
      total += rank + 1;
      return status;
    });
    if (loop.info().saves > 20 / count("every")) std::printf("%d WRONG number of saves\n", rank);
    if (!setting("keeps")) must(halyard_checkpoint_destroy(loop.handle));
    halyard_barrier(HALYARD_WORLD);
  }
  if (total != uint64_t{40} * (rank + 1)) std::printf("%d WRONG total %lu\n", rank, total);
}

// A second thread has a halo object on the loop's group. At rank 0 it stays an exchange behind until the loop has
// ended.
void other_thread() {
  const std::array<halyard_edge, 2> edges{{{(rank + 1) % ranks, 0, 1, 8, 8}, {(rank + ranks - 1) % ranks, 1, 0, 8, 8}}};
  halyard_halo halo = nullptr;
  must(halyard_halo_create(HALYARD_WORLD, edges.data(), edges.size(), &halo));
  std::atomic<bool> has_ended = false;
  const std::jthread exchanger([&] {
    for (int exchange = 0; exchange < 2; ++exchange) {
      while (rank == 0 && exchange == 1 && !has_ended) std::this_thread::sleep_for(milliseconds(5));
      must(halyard_halo_start(halo));
      must(halyard_halo_wait(halo));
    }
  });
  Loop loop;
  loop.add_state(1);
  loop.run(1, [&](uint64_t) { return std::this_thread::sleep_for(milliseconds(rank == 1 ? 1000 : 0)), HALYARD_OK; });
  has_ended = true;
}

// Each shot has a halo object of its own size, and with `own_group` or `groups_first` a group. Rank 0 leaves the first
// loop first, and kills `victim`, which is itself, or is to pass the barrier on to rank 3.
void shots_with_objects() {
  const uint64_t pid = getpid();
  std::vector<uint64_t> pids(ranks);
  std::vector<int> all(ranks);
  std::iota(all.begin(), all.end(), 0);
  if (setting("idle_thread")) std::thread(pause).detach();
  std::array groups{HALYARD_WORLD, HALYARD_WORLD};
  for (size_t shot = 0; setting("groups_first") && shot < 2; ++shot)
    must(halyard_group_create(all.data(), all.size(), shot, &groups[shot]));
  for (size_t shot = exists("ended") && incarnation > 0; shot < 2; ++shot) {
    halyard_group group = groups[shot];
    if (setting("own_group")) must(halyard_group_create(all.data(), all.size(), shot, &group));
    const size_t bytes = 8 << shot;
    const std::array<halyard_edge, 2> ring{
        {{(rank + 1) % ranks, 0, 1, bytes, bytes}, {(rank + ranks - 1) % ranks, 1, 0, bytes, bytes}}};
    halyard_halo halo = nullptr;
    must(halyard_halo_create(group, ring.data(), ring.size(), &halo));
    Loop loop(group, shot == 0 ? "first" : "second");
    loop.add_state(1);
    loop.run(1, [&](uint64_t) { return halyard_allgather(group, &pid, pids.data(), sizeof pid); });
    if (shot == 0 && rank == 0 && incarnation == 0) {
      std::ofstream(setting("ended")).flush();
      kill(static_cast<pid_t>(pids[count("victim")]), SIGKILL);
    }
    must(halyard_checkpoint_destroy(loop.handle));
    if (const halyard_status status = halyard_halo_destroy(halo); status != HALYARD_PEER_FAILED) must(status);
    if (group != HALYARD_WORLD) must(halyard_group_destroy(group));
  }
}

// Each shot makes a like group. Rank 1 fails in the second. Only with `described` do the loops have descriptions.
void like_groups() {
  std::vector<int> all(ranks);
  std::iota(all.begin(), all.end(), 0);
  for (int shot = 0; shot < 2; ++shot) {
    halyard_group group = nullptr;
    must(halyard_group_create(all.data(), all.size(), 0, &group));
    settings["input"] = std::to_string(shot);
    Loop loop(group, setting("described") ? setting("input") : nullptr);
    loop.add_state(1);
    loop.run(30, [&](uint64_t step) {
      if (shot == 1 && rank == 1 && incarnation == 0 && step == 25) raise(SIGKILL);
      return halyard_barrier(group);
    });
    must(halyard_checkpoint_destroy(loop.handle));
    must(halyard_group_destroy(group));
  }
}

// A loop over shots, each of which has an unnamed loop of its own. Rank 1 fails in the third.
void nested() {
  settings["every"] = "1";
  Loop survey;
  settings["every"] = "10";
  survey.run(4, [&](uint64_t shot) {
    settings["input"] = std::to_string(shot);
    must(halyard_checkpoint_wait(survey.handle));
    Loop loop;
    loop.add_state(1);
    loop.run(30, [&](uint64_t step) {
      if (shot == 2 && rank == 1 && incarnation == 0 && step == 25)
        halyard_checkpoint_wait(loop.handle), raise(SIGKILL);
      return halyard_barrier(HALYARD_WORLD);
    });
    return halyard_checkpoint_destroy(loop.handle);
  });
}

// Only rank 0 can read the model, which is no part of the state. Rank 1 fails once, and then rank 0.
void broadcast_model() {
  std::vector<uint64_t> model(100'000);
  if (rank == 0) std::iota(model.begin(), model.end(), 1);
  must(halyard_broadcast(HALYARD_WORLD, model.data(), model.size() * sizeof model[0], 0));
  uint64_t sum = 0;
  Loop loop;
  must(halyard_checkpoint_add(loop.handle, "sum", &sum, sizeof sum));
  loop.run(100, [&](uint64_t step) {
    if (rank + incarnation == 1 && step == 35 + 30 * incarnation) halyard_checkpoint_wait(loop.handle), raise(SIGKILL);
    sum += model[step * 1000];
    return halyard_barrier(HALYARD_WORLD);
  });
  if (sum != 4'950'100 || loop.info().failures != 2) std::printf("%d WRONG sum %lu\n", rank, sum);
}

// When rank 1 fails, rank 0 has a line in a stream's buffer, a thread that holds another stream, and an exit handler
// that never returns.
void untidy() {
  if (rank == 0 && incarnation == 0) {
    std::thread([] { flockfile(stdin), pause(); }).detach();
    std::fputs("buffered\n", std::fopen(setting("log"), "w"));
    std::atexit([] { std::printf("%d WRONG exit\n", rank), pause(); });
  }
  Loop().run(20, [&](uint64_t step) {
    if (rank == 1 && incarnation == 0 && step == 10) raise(SIGKILL);
    return halyard_barrier(HALYARD_WORLD);
  });
}

// Each rank is sent SIGTERM, and so is a child that it has forked.
void terminated() {
  raise(SIGTERM);
  const pid_t child = fork();
  if (child == 0) raise(SIGTERM), std::_Exit(0);
  int status = 0;
  if (waitpid(child, &status, 0) != child || WIFSIGNALED(status) == was_terminated)
    std::printf("%d WRONG child\n", rank);
  if (was_terminated != (setting("handles_sigterm") != nullptr)) std::printf("%d WRONG handler\n", rank);
}

// In each step another thread asks the last rank for a word, and quiets only if the step's barrier has succeeded.
// That rank stops at step 15, so a reply is lost.
void prefetches() {
  uint64_t* word = nullptr;
  must(halyard_alloc(sizeof *word, 0, reinterpret_cast<void**>(&word)));
  halyard_context context = nullptr;
  must(halyard_context_create(&context));
  std::function<halyard_status()> task;
  halyard_status result = HALYARD_OK;
  std::barrier turn(2);
  std::thread worker([&] {
    for (; turn.arrive_and_wait(), task; turn.arrive_and_wait()) result = task();
  });
  const auto in_worker = [&](std::function<halyard_status()> next) {
    task = std::move(next);
    turn.arrive_and_wait();
    turn.arrive_and_wait();
    return result;
  };
  uint64_t copy = 0;
  Loop loop;
  loop.add_state(1);
  loop.run(30, [&](uint64_t step) {
    if (step == 15 && rank == ranks - 1 && incarnation == 0) std::raise(SIGSTOP);
    if (step == 15) std::this_thread::sleep_for(milliseconds(200));
    halyard_status status = in_worker([&] { return halyard_get_nbi(context, &copy, word, sizeof copy, ranks - 1); });
    if (status == HALYARD_OK) status = halyard_sync(HALYARD_WORLD);
    return status != HALYARD_OK ? status : in_worker([&] { return halyard_quiet(context); });
  });
  task = nullptr;
  turn.arrive_and_wait();
  worker.join();
}

// It does not wait for its only save. With `destroy` it destroys the object, and otherwise leaves that to the library.
void last_save() {
  Loop loop;
  loop.add_state();
  uint64_t step = 0;
  halyard_checkpoint_restore(loop.handle, &step);
  const rlimit limit{1000, 1000};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &limit);
  must(halyard_checkpoint_save(loop.handle, step + rank * count("skew")));
  must(setting("destroy") ? halyard_checkpoint_destroy(loop.handle) : halyard_finalize());
}

// Rank 1 is killed just after the call of the only save.
void dies_in_last_save() {
  Loop loop;
  loop.add_state(1'000'000);
  uint64_t step = 0;
  halyard_checkpoint_restore(loop.handle, &step);
  must(halyard_barrier(HALYARD_WORLD));
  must(halyard_checkpoint_save(loop.handle, 1));
  if (rank == 1 && incarnation == 0) raise(SIGKILL);
  must(halyard_checkpoint_destroy(loop.handle));
}

}  // namespace

int main(int argc, char** argv) {
  setenv("HALYARD_SAME_WORK", "on", 0);  // the arguments only say how far to go, and which faults to make
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (int index = 1; index < argc; ++index) {
    const std::string word = argv[index];
    settings[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  }
  if (const char* scratch = std::getenv("SCRATCH"); scratch && setting("in_scratch"))
    settings["directory"] = scratch + settings["in_scratch"];
  if (setting("handles_sigterm")) std::signal(SIGTERM, [](int) { was_terminated = true; });
  must(setting("plain_init") ? halyard_init(nullptr) : halyard_init_resilient(nullptr));
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  must(halyard_incarnation(&incarnation));
  const std::map<std::string, void (*)()> cases{{"plain", plain},
                                                {"shots", shots},
                                                {"arrays", arrays},
                                                {"within", within},
                                                {"slows_down", slows_down},
                                                {"ends_early", ends_early},
                                                {"tallies", tallies},
                                                {"written_before_the_loop", written_before_the_loop},
                                                {"written_in_a_lost_step", written_in_a_lost_step},
                                                {"other_thread", other_thread},
                                                {"carried", carried},
                                                {"pipeline", pipeline},
                                                {"short_of_memory", short_of_memory},
                                                {"last_save", last_save},
                                                {"dies_in_last_save", dies_in_last_save},
                                                {"two_loops", two_loops},
                                                {"two_loops_within", two_loops_within},
                                                {"batches", batches},
                                                {"prefetches", prefetches},
                                                {"gives_up", gives_up},
                                                {"extra_save", extra_save},
                                                {"shots_with_objects", shots_with_objects},
                                                {"nested", nested},
                                                {"out_of_step", out_of_step},
                                                {"broadcast_model", broadcast_model},
                                                {"untidy", untidy},
                                                {"terminated", terminated},
                                                {"like_groups", like_groups}};
  cases.at(setting("case") ? setting("case") : "plain")();
  std::printf("%d done\n", rank);
  halyard_finalize();
}
