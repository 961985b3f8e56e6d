// The program that spares/moves_test.py moves about. Each group counts its steps in a checkpoint loop, and checks each
// state that it is given back. Its arguments are NAME=VALUE, and $DISK is its checkpoint directory:
//
//   shape=0011     a digit for each rank, which names its group
//   table=1        a second object, which is saved once and never stepped; it has `table_bytes`
//   table_every=N  it is saved again at every Nth step
//   table_first=1  that is done before the loop's own call, and for the same step
//   stepped=1      a third object, which is stepped after those two
//   coupled=1      each step ends with a barrier of all groups
//   listener=1     another thread waits in the library until the first restart
//   by_hand=1      halyard_checkpoint_save in place of halyard_checkpoint_step
//   slow=FILE      while it exists, the steps of group 1 take `slow_ms`
//   hold=FILE      while it exists, group 1 makes no steps
//   gate=FILE      until it exists, the ranks stay between halyard_init and their set-up
//   late=1         only group 1 stays at the gate
//   later=FILE     a second object in $DISK, which is restored and saved once the file exists, by each rank alone
//   next=FILE      once it exists, a group of one restores and saves a second object in $DISK, and keeps it
//   unborn=FILE    while it exists, a new process stays before halyard_init
//   first_step_ms  the time from each restore until the first step
//   finish=FILE    once it exists, group 1 ends its loop and finalizes
//   quit=FILE      once it exists, rank 1 removes it and exits with 0, without finalizing
//   destroy=1      the object is destroyed when its loop has ended
//   common=1       the ranks of groups 1 and 2 first run a loop together, in memory, and keep its object to the end
//   mpi=1          it speaks PMI, as MPI_Init does
//
// It prints the lines that checkpoint_workload does.
#include <halyard.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace {

std::map<std::string, std::string> arguments;
int rank = 0;

uint64_t number(const std::string& name, uint64_t otherwise = 0) {
  return arguments.contains(name) ? std::stoull(arguments[name]) : otherwise;
}

bool exists(const std::string& name) { return arguments.contains(name) && access(arguments[name].c_str(), F_OK) == 0; }

void await_gate() {
  while (arguments.contains("gate") && !exists("gate")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  std::printf("%d error [%s] %s\n", rank, halyard_status_name(status), halyard_last_error()->message);
  std::exit(1);
}

halyard_checkpoint_info info_of(halyard_checkpoint checkpoint) {
  halyard_checkpoint_info info{.size = sizeof info};
  halyard_checkpoint_get_info(checkpoint, &info);
  return info;
}

const char* origin_of(halyard_checkpoint checkpoint) {
  return std::vector{"start", "memory", "directory", "lost"}.at(info_of(checkpoint).origin);
}

void speak_pmi() {
  const std::string request = "cmd=init pmi_version=1 pmi_subversion=1\n";
  const char* socket = std::getenv("PMI_FD");
  if (!socket || write(std::stoi(socket), request.data(), request.size()) < 0) std::abort();
}

class Workload {
 public:
  explicit Workload(int ranks) {
    const std::string shape = arguments.contains("shape") ? arguments["shape"] : std::string(ranks, '0');
    group_number_ = shape.at(rank) - '0';
    std::vector<int> members;
    for (int each = 0; each < ranks; ++each)
      if (shape[each] == shape[rank]) members.push_back(each);
    if (std::ssize(members) < ranks) must(halyard_group_create(members.data(), members.size(), 0, &group_));
    if (number("late") != 0 && group_number_ == 1) await_gate();
    const halyard_checkpoint_options options{.size = sizeof options,
                                             .directory = std::getenv("DISK"),
                                             .interval_steps = number("every", 10),
                                             .start_again_if_lost = static_cast<int>(number("start_again"))};
    must(halyard_checkpoint_create(group_, &options, &checkpoint_));
    must(halyard_checkpoint_add(checkpoint_, "state", state_.data(), state_.size() * sizeof state_[0]));
    if (arguments.contains("later")) {
      const halyard_checkpoint_options named{.size = sizeof named, .directory = options.directory, .name = "later"};
      must(halyard_group_create(&rank, 1, 1, &alone_));
      must(halyard_checkpoint_create(alone_, &named, &later_));
    }
    if (arguments.contains("next")) {
      const halyard_checkpoint_options named{.size = sizeof named, .directory = options.directory, .name = "next"};
      must(halyard_checkpoint_create(group_, &named, &next_));
    }
    if (number("common") != 0 && group_number_ != 0) run_common_loop(shape);
    const halyard_checkpoint_options stepped{.size = sizeof stepped, .name = "stepped"};
    if (number("stepped") != 0) must(halyard_checkpoint_create(group_, &stepped, &stepped_));
    if (number("table") == 0) return;
    const halyard_checkpoint_options table{.size = sizeof table, .name = "table"};
    must(halyard_checkpoint_create(group_, &table, &table_));
    must(halyard_checkpoint_add(table_, "table", table_bytes_.data(), table_bytes_.size()));
  }

  halyard_status run(uint32_t incarnation) {
    halyard_status status = HALYARD_OK;
    while (halyard_checkpoint_loop(checkpoint_, &status, &step_)) {
      if (state_.back() != step_ * (rank + 1)) std::printf("%d WRONG state at step %lu\n", rank, step_);
      std::printf("%d restored %lu %s %u\n", rank, step_, origin_of(checkpoint_), incarnation);
      if (arguments.contains("first_step_ms"))
        std::this_thread::sleep_for(std::chrono::milliseconds(number("first_step_ms")));
      if (table_) status = restore_table();
      if (uint64_t step = 0; stepped_) {
        halyard_checkpoint_restore(stepped_, &step);
        std::printf("%d stepped %lu\n", rank, step);
      }
      for (int32_t stops = 0; status == HALYARD_OK && stops == 0;) status = make_step(stops);
      if (status == HALYARD_PEER_FAILED) std::printf("%d interrupted %lu\n", rank, step_);
    }
    if (status == HALYARD_OK && number("destroy") != 0) must(halyard_checkpoint_destroy(checkpoint_));
    return status;
  }

 private:
  void run_common_loop(const std::string& shape) {
    std::vector<int> members;
    for (int each = 0; each < std::ssize(shape); ++each)
      if (shape[each] != '0') members.push_back(each);
    halyard_group group = nullptr;
    halyard_checkpoint common = nullptr;
    must(halyard_group_create(members.data(), members.size(), 2, &group));
    must(halyard_checkpoint_create(group, nullptr, &common));
    uint64_t step = 0;
    halyard_status status = HALYARD_OK;
    while (halyard_checkpoint_loop(common, &status, &step)) status = halyard_checkpoint_save(common, 1);
    must(status);
  }

  halyard_status restore_table() {
    uint64_t step = 0;
    const halyard_status status = halyard_checkpoint_restore(table_, &step);
    if (status != HALYARD_OK && status != HALYARD_NO_CHECKPOINT) return status;
    std::printf("%d table %s\n", rank, origin_of(table_));
    return status == HALYARD_OK ? status : halyard_checkpoint_save(table_, 1);
  }

  void begin_next_work() {
    uint64_t step = 0;
    halyard_checkpoint_restore(next_, &step);
    const char* origin = origin_of(next_);
    must(halyard_checkpoint_save(std::exchange(next_, nullptr), 1));
    std::printf("%d next %s\n", rank, origin);
  }

  halyard_status make_step(int32_t& stops) {
    if (next_ && exists("next")) begin_next_work();
    if (uint64_t step = 0; later_ && exists("later")) {
      halyard_checkpoint_restore(later_, &step);
      std::printf("%d later %s\n", rank, origin_of(later_));
      must(halyard_checkpoint_save(later_, 1));
      must(halyard_checkpoint_destroy(std::exchange(later_, nullptr)));
    }
    halyard_status status = HALYARD_OK;
    const bool is_table_due = number("table_every") != 0 && step_ % number("table_every") == 0;
    if (is_table_due && number("table_first") != 0) status = halyard_checkpoint_save(table_, step_);
    if (status != HALYARD_OK) return status;
    if (number("by_hand") == 0)
      status = halyard_checkpoint_step(checkpoint_, step_);
    else if (step_ % number("every", 10) == 0)
      status = halyard_checkpoint_save(checkpoint_, step_);
    if (status == HALYARD_OK && is_table_due && number("table_first") == 0)
      status = halyard_checkpoint_save(table_, step_ + 2);
    if (status == HALYARD_OK && stepped_) status = halyard_checkpoint_step(stepped_, step_);
    if (status == HALYARD_NO_RESOURCES && number("ignore_full_disk") != 0) status = HALYARD_OK;
    if (const halyard_checkpoint_info info = info_of(checkpoint_); std::exchange(saves_, info.saves) != info.saves)
      std::printf("%d saved %lu %d %d %d\n", rank, info.saved_step, info.hosts_lost, info.ranks_lost,
                  info.in_directory);
    if (rank == 1 && exists("quit") && unlink(arguments["quit"].c_str()) == 0) std::exit(0);
    stops = exists("stop") || (group_number_ == 1 && exists("finish"));
    if (status == HALYARD_OK) status = halyard_allreduce(group_, &stops, &stops, 1, HALYARD_INT32, HALYARD_MAX);
    if (status == HALYARD_OK && number("coupled") != 0) status = halyard_barrier(HALYARD_WORLD);
    if (status != HALYARD_OK) return status;
    const bool is_slow = group_number_ == 1 && exists("slow");
    std::this_thread::sleep_for(std::chrono::milliseconds(is_slow ? number("slow_ms") : 5));
    while (group_number_ == 1 && exists("hold")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
    state_.back() = ++step_ * (rank + 1);
    return HALYARD_OK;
  }

  int group_number_ = 0;
  halyard_group group_ = HALYARD_WORLD;
  halyard_group alone_ = HALYARD_WORLD;
  halyard_checkpoint checkpoint_ = nullptr;
  halyard_checkpoint table_ = nullptr;
  halyard_checkpoint stepped_ = nullptr;
  halyard_checkpoint later_ = nullptr;
  halyard_checkpoint next_ = nullptr;
  std::vector<uint64_t> state_ = std::vector<uint64_t>(number("bytes", 8000) / 8);
  std::vector<char> table_bytes_ = std::vector<char>(number("table_bytes", 8), 1);
  uint64_t step_ = 0;
  uint64_t saves_ = 0;
};

}  // namespace

int main(int argc, char** argv) {
  setenv("HALYARD_SAME_WORK", "on", 0);  // the arguments only say how far to go, and which faults to make
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const std::string argument : std::vector(argv + 1, argv + argc))
    arguments[argument.substr(0, argument.find('='))] = argument.substr(argument.find('=') + 1);
  if (number("mpi") != 0) speak_pmi();
  int ranks = 0;
  uint32_t incarnation = 0;
  while (exists("unborn")) std::this_thread::sleep_for(std::chrono::milliseconds(5));
  must(halyard_init_resilient(nullptr));
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  must(halyard_incarnation(&incarnation));
  std::printf("%d has joined\n", rank);
  if (number("late") == 0) await_gate();
  std::jthread listener;
  if (void* word = nullptr; number("listener") != 0 && incarnation == 0) {
    must(halyard_alloc(sizeof(uint64_t), sizeof(uint64_t), &word));
    listener = std::jthread([word] { halyard_wait(static_cast<uint64_t*>(word), HALYARD_EQ, 1, nullptr, nullptr); });
  }
  const halyard_status status = Workload(ranks).run(incarnation);
  listener = {};
  must(status);
  std::printf("%d done\n", rank);
  must(halyard_finalize());
}
