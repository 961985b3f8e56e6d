#include "halyard/checkpoint.h"

#include <cerrno>
#include <cmath>
#include <cstring>

#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"
#include "checkpoint/grid_fields.h"
#include "checkpoint/recovery_loop.h"
#include "collective/recover.h"

using namespace halyard;
using namespace halyard::checkpoint;

namespace {

std::set<std::string> describe_blocks() {
  Process::Grids& grids = process().grids();
  const std::lock_guard lock(grids.mutex);
  std::set<std::string> blocks;
  for (const std::shared_ptr<Grid>& grid : grids.living) blocks.insert(describe_block(*grid));
  return blocks;
}

struct CheckpointObject {
  CheckpointObject(Group& group, Options options)
      : checkpoint(group, std::move(options), describe_blocks, process().groups().has_caught_up()) {}

  Checkpoint checkpoint;
  RecoveryLoop loop{checkpoint};
};

}  // namespace

template <>
inline constexpr HandleKind halyard::kHandleKind<CheckpointObject>{"checkpoint object"};

namespace {

CheckpointObject& object(halyard_checkpoint handle) {
  process();  // after halyard_finalize the error is HALYARD_NOT_STARTED
  return object_of<CheckpointObject>(handle);
}

Options checked_options(const halyard_checkpoint_options* pointer, const Group& group) {
  if (pointer && pointer->size < sizeof *pointer)
    fail(HALYARD_INVALID_ARGUMENT, "set the options' size to sizeof(halyard_checkpoint_options)");
  const halyard_checkpoint_options given = pointer ? *pointer : halyard_checkpoint_options{};
  if (given.directory && !*given.directory) fail(HALYARD_INVALID_ARGUMENT, "the directory must be NULL or a path");
  if (given.name && (!*given.name || std::strchr(given.name, '/')))
    fail(HALYARD_INVALID_ARGUMENT, "the name '{}' must be usable as a file's, with no '/'", given.name);
  if (given.hosts_lost < 0 || given.hosts_lost > kMaxHostsLost)
    fail(HALYARD_INVALID_ARGUMENT, "hosts_lost is {}, but must be from 0 to {}", given.hosts_lost, kMaxHostsLost);
  const double seconds = given.seconds_between_failures;
  if (std::isnan(seconds) || seconds < 0 || seconds > 1e9)
    fail(HALYARD_INVALID_ARGUMENT, "seconds_between_failures is {}, but must be from 0 to 1e9", seconds);

  Options options{
      .directory = given.directory ? std::filesystem::absolute(given.directory) : std::filesystem::path(),
      .directory_was_relative = given.directory && *given.directory != '/',
      .name = given.name ? given.name : fmt::format("group-{}", group.members().rank_of(0)),
      .description = given.description ? given.description : "",
      .program = given.program ? given.program : program_invocation_short_name,
      .interval_steps = given.interval_steps,
      .time_between_failures = seconds > 0 ? Duration(std::llround(seconds * 1e9)) : kDefaultTimeBetweenFailures,
      .start_again_if_lost = given.start_again_if_lost != 0};
  if (checked_choice(given.redundancy, HALYARD_REDUNDANCY_ERASURE_CODE, "a halyard_redundancy"))
    options.redundancy.kind = given.redundancy;
  if (given.hosts_lost != 0) options.redundancy.hosts_lost = given.hosts_lost;
  return options;
}

}  // namespace

halyard_status halyard_checkpoint_create(halyard_group handle, const halyard_checkpoint_options* options,
                                         halyard_checkpoint* checkpoint) {
  return guarded([&] {
    Process& self = process();
    Group& group = self.group(handle);
    halyard_checkpoint& result = required(checkpoint, "checkpoint");
    if (replaces_ranks(self.agent()) && !self.agent().settings().set_up_despite_failure)
      fail(HALYARD_INVALID_ARGUMENT,
           "call halyard_init_resilient in place of halyard_init (in Python, init(resilient=True)), or a failure "
           "during set-up would end the job");
    NewHandle reserved;
    const auto made = std::make_shared<CheckpointObject>(group, checked_options(options, group));
    const auto close = [&object = made->checkpoint] {
      object.close();
      return Process::Closed{capture_error([&] { object.report_last_save(); }), object.may_hand_over()};
    };
    self.own_until_finalize(made, close);
    result = reserved.give_to<halyard_checkpoint>(*made, &group);
  });
}

halyard_status halyard_checkpoint_destroy(halyard_checkpoint checkpoint) {
  return guarded([&] {
    const CheckpointObject& destroyed = object(checkpoint);
    retire_handle(checkpoint);
    process().destroy_owned(&destroyed);
  });
}

halyard_status halyard_checkpoint_add(halyard_checkpoint checkpoint, const char* name, void* memory, size_t bytes) {
  return guarded([&] {
    KeptMemory& kept = object(checkpoint).checkpoint.memory_to_add_to();
    kept.add(&required(name, "name"), {items(static_cast<std::byte*>(memory), bytes, "memory")});
    object(checkpoint).checkpoint.note_added();
  });
}

halyard_status halyard_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name, const void* pointer,
                                              size_t bytes) {
  return guarded([&] {
    object(checkpoint)
        .checkpoint.add_pointer(&required(name, "name"), &required(static_cast<const std::byte*>(pointer), "pointer"),
                                bytes);
    object(checkpoint).checkpoint.note_added();
  });
}

halyard_status halyard_checkpoint_add_grid(halyard_checkpoint handle, halyard_grid grid) {
  return guarded(
      [&] { add_grid(object(handle).checkpoint, [grid]() -> const Grid& { return object_of<Grid>(grid); }); });
}

halyard_status halyard_checkpoint_set_shape(halyard_checkpoint checkpoint, const char* shape) {
  return guarded([&] { object(checkpoint).checkpoint.set_shape(&required(shape, "shape")); });
}

halyard_status halyard_checkpoint_on_restore(halyard_checkpoint checkpoint, void (*function)()) {
  return guarded([&] { object(checkpoint).checkpoint.set_restore_observer(function); });
}

halyard_status halyard_checkpoint_on_start(halyard_checkpoint checkpoint, void (*function)()) {
  return guarded([&] { object(checkpoint).checkpoint.set_start_observer(function); });
}

int halyard_checkpoint_loop(halyard_checkpoint checkpoint, halyard_status* status, uint64_t* step) {
  std::optional<uint64_t> from;
  const halyard_status own = guarded([&] {
    CheckpointObject& looping = object(checkpoint);
    uint64_t& result = required(step, "step");
    int outcome = 0;
    static_assert(sizeof outcome == sizeof *status);
    std::memcpy(&outcome, &required(status, "status"), sizeof outcome);
    from = looping.loop.next(outcome, [&](LoopProgress loop) {
      return recover(process().groups(), looping.checkpoint.group(), process().heap(), loop);
    });
    if (outcome == HALYARD_OK) *status = HALYARD_OK;
    if (from) result = *from;
    if (!from && outcome == HALYARD_OK) process().groups().note_caught_up();
  });
  if (own != HALYARD_OK && status) *status = own;
  return from.has_value();
}

halyard_status halyard_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step) {
  return guarded([&] { object(checkpoint).checkpoint.step(step); });
}

halyard_status halyard_checkpoint_restore(halyard_checkpoint checkpoint, uint64_t* step) {
  return guarded([&] {
    Checkpoint& restoring =
        process().object_for<CheckpointObject>(CollectiveCall::kCheckpointRestore, checkpoint).checkpoint;
    restoring.group().check_arguments(CollectiveCall::kCheckpointRestore, [&] { required(step, "step"); });
    const std::optional<uint64_t> restored = restoring.restore();
    if (!restored) restoring.fail_no_checkpoint();
    *step = *restored;
  });
}

halyard_status halyard_checkpoint_save(halyard_checkpoint checkpoint, uint64_t step) {
  return guarded([&] { object(checkpoint).checkpoint.save(step); });
}

halyard_status halyard_checkpoint_wait(halyard_checkpoint checkpoint) {
  return guarded([&] { object(checkpoint).checkpoint.wait(); });
}

halyard_status halyard_checkpoint_get_info(halyard_checkpoint checkpoint, halyard_checkpoint_info* info) {
  return guarded([&] {
    Checkpoint& asked = object(checkpoint).checkpoint;
    const size_t size = required(info, "info").size;
    if (size < sizeof *info) fail(HALYARD_INVALID_ARGUMENT, "set the info's size to sizeof(halyard_checkpoint_info)");
    *info = asked.info();
    info->size = size;
  });
}
