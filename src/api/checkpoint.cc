#include "halyard/checkpoint.h"

#include <cerrno>
#include <cmath>
#include <cstring>

#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"
#include "checkpoint/declared_inputs.h"
#include "checkpoint/grid_fields.h"
#include "checkpoint/loop.h"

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
  CheckpointObject(Registry& registry, Group& group, Options options)
      : checkpoint(registry, group, std::move(options), describe_blocks), loop(registry.identities, checkpoint) {}

  void close(bool is_destroyed_by_program) {
    using enum Checkpoint::Work;
    checkpoint.close(loop.is_unfinished() ? kUnfinished : is_destroyed_by_program ? kDoneAndDestroyed : kDone);
  }

  Checkpoint checkpoint;
  checkpoint::Loop loop;
};

}  // namespace

template <>
inline constexpr HandleKind halyard::kHandleKind<CheckpointObject>{"checkpoint object"};

namespace {

CheckpointObject& outside_its_functions(CheckpointObject& object) {
  if (object.checkpoint.is_in_a_function())
    fail(HALYARD_INVALID_ARGUMENT, "a function that saves or restores state must not use its checkpoint object");
  return object;
}

CheckpointObject& object(halyard_checkpoint handle) {
  process();  // after halyard_finalize the error is HALYARD_NOT_STARTED
  return outside_its_functions(object_of<CheckpointObject>(handle));
}

CommandIdentity command_of(const char* program, std::span<const char* const> script) {
  if (script.empty()) return CommandIdentity::of(program ? program : own_executable(), own_arguments());
  return CommandIdentity::of(script[0], std::vector<std::string>(script.begin() + 1, script.end()));
}

uint64_t contents_of(const char* program, std::span<const char* const> script) {
  if (!script.empty()) {
    // A driver may run several in one process.
    const uint64_t path = digest(std::as_bytes(std::span(script[0], std::strlen(script[0]))));
    static const std::pair first(path, digest_of_file(script[0]));
    return path == first.first ? first.second : digest_of_file(script[0]);
  }
  if (program) return 0;
  static const uint64_t of_executable = digest_of_file("/proc/self/exe");
  return of_executable;
}

Options checked_options(const halyard_checkpoint_options* pointer, const Group& group,
                        std::span<const char* const> script) {
  constexpr size_t kOlderSize = offsetof(halyard_checkpoint_options, directory_interval_steps);
  if (pointer && pointer->size < sizeof *pointer && pointer->size != kOlderSize)
    fail(HALYARD_INVALID_ARGUMENT, "set the options' size to sizeof(halyard_checkpoint_options)");
  halyard_checkpoint_options given{};
  if (pointer) std::memcpy(&given, pointer, std::min(pointer->size, sizeof given));
  if (given.directory_interval_steps != 0 && !given.directory)
    fail(HALYARD_INVALID_ARGUMENT, "directory_interval_steps needs a directory");
  if (given.directory && !*given.directory) fail(HALYARD_INVALID_ARGUMENT, "the directory must be NULL or a path");
  if (given.name && (!*given.name || std::strchr(given.name, '/')))
    fail(HALYARD_INVALID_ARGUMENT, "the name '{}' must be usable as a file's, with no '/'", given.name);
  if (given.hosts_lost < 0 || given.hosts_lost > kMaxHostsLost)
    fail(HALYARD_INVALID_ARGUMENT, "hosts_lost is {}, but must be from 0 to {}", given.hosts_lost, kMaxHostsLost);
  const double seconds = given.seconds_between_failures;
  if (std::isnan(seconds) || seconds < 0 || seconds > 1e9)
    fail(HALYARD_INVALID_ARGUMENT, "seconds_between_failures is {}, but must be from 0 to 1e9", seconds);

  const auto redundancy = checked_choice(given.redundancy, HALYARD_REDUNDANCY_ERASURE_CODE, "a halyard_redundancy");
  Options options{
      .directory = given.directory ? std::filesystem::absolute(given.directory) : std::filesystem::path(),
      .name = given.name ? given.name : fmt::format("group-{}", group.members().rank_of(0)),
      .description = given.description ? given.description : "",
      .program = given.program ? given.program : program_invocation_short_name,
      .command = command_of(given.program, script),
      .place = process().checkpoints().identities.place_here(group.agent().settings().task),
      .interval_steps = given.interval_steps,
      .directory_interval_steps = given.directory_interval_steps,
      .time_between_failures = seconds > 0 ? std::optional(Duration(std::llround(seconds * 1e9))) : std::nullopt,
      .redundancy = static_cast<uint16_t>(redundancy),
      .hosts_lost = static_cast<uint16_t>(given.hosts_lost),
      .start_again_if_lost = given.start_again_if_lost != 0,
      .is_named = given.name != nullptr};
  options.inputs = std::make_shared<DeclaredInputs>(group.agent().settings(), options.place.inputs.get());
  if (group.members().self() == 0) options.command.contents = contents_of(given.program, script);
  options.command.has_disk_in_folder =
      !given.directory && options.command.folder == group.agent().bootstrap().launch().folder_around_disk;
  options.command.is_described = !options.description.empty() || options.place.descriptions != 0;
  if (const std::string& scratch = group.agent().settings().rehearsal; given.directory && !scratch.empty())
    options.directory =
        archive::RehearsalFolder(scratch).checkpoints() /
        std::to_string(digest(std::as_bytes(std::span(weakly_canonical(options.directory / ".").native()))));
  return options;
}

void create_object(halyard_group handle, const halyard_checkpoint_options* options, std::span<const char* const> script,
                   halyard_checkpoint* checkpoint) {
  Process& self = process();
  Group& group = self.group(handle);
  halyard_checkpoint& result = required(checkpoint, "checkpoint");
  NewHandle reserved;
  const auto made =
      std::make_shared<CheckpointObject>(self.checkpoints(), group, checked_options(options, group, script));
  self.own_until_finalize(made, std::bind_front(&CheckpointObject::close, made.get()));
  result = reserved.give_to<halyard_checkpoint>(*made, &group);
}

}  // namespace

halyard_status halyard_checkpoint_create(halyard_group handle, const halyard_checkpoint_options* options,
                                         halyard_checkpoint* checkpoint) {
  return guarded([&] { create_object(handle, options, {}, checkpoint); });
}

halyard_status halyard_private_checkpoint_create(halyard_group handle, const halyard_checkpoint_options* options,
                                                 const char* const* command, size_t count,
                                                 halyard_checkpoint* checkpoint) {
  return guarded([&] { create_object(handle, options, {command, count}, checkpoint); });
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
  });
}

halyard_status halyard_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name, const void* pointer,
                                              size_t bytes) {
  return halyard_private_checkpoint_add_pointer(checkpoint, name, pointer, bytes, nullptr);
}

halyard_status halyard_private_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name,
                                                      const void* pointer, size_t bytes,
                                                      size_t (*measure)(const void*)) {
  return guarded([&] {
    object(checkpoint)
        .checkpoint.memory_to_add_to()
        .add_pointer(&required(name, "name"), &required(static_cast<const std::byte*>(pointer), "pointer"), bytes,
                     measure);
  });
}

halyard_status halyard_checkpoint_add_grid(halyard_checkpoint handle, halyard_grid grid) {
  return guarded(
      [&] { add_grid(object(handle).checkpoint, [grid]() -> const Grid& { return object_of<Grid>(grid); }); });
}

halyard_status halyard_checkpoint_add_functions(halyard_checkpoint checkpoint, const char* name,
                                                halyard_save_function save, halyard_restore_function restore,
                                                void* context) {
  return halyard_private_checkpoint_add_functions(checkpoint, name, save, restore, context, [](void*) {});
}

halyard_status halyard_private_checkpoint_add_functions(halyard_checkpoint checkpoint, const char* name,
                                                        halyard_save_function save, halyard_restore_function restore,
                                                        void* context, void (*release)(void*)) {
  return guarded([&] {
    const std::shared_ptr<void> own(context, release);
    if (!save || !restore) fail(HALYARD_INVALID_ARGUMENT, "give both a function that saves and one that restores");
    object(checkpoint)
        .checkpoint.memory_to_add_to()
        .add_functions({&required(name, "name"),
                        [save, own](halyard_state_writer_s& writer) { return save(own.get(), &writer); },
                        [restore, own](ByteView bytes) { return restore(own.get(), bytes.data(), bytes.size()); }});
  });
}

halyard_status halyard_state_write(halyard_state_writer writer, const void* data, size_t bytes) {
  return guarded([&] {
    required(writer, "writer").has_failed |= !data && bytes > 0;
    writer->write(items(static_cast<const std::byte*>(data), bytes, "data"));
  });
}

halyard_status halyard_checkpoint_add_input(halyard_checkpoint handle, const char* path) {
  return guarded([&] {
    Checkpoint& checkpoint = object(handle).checkpoint;
    checkpoint.memory_to_add_to();  // which throws if it is too late
    checkpoint.options().inputs->add(&required(path, "path"), checkpoint.options().directory);
  });
}

halyard_status halyard_checkpoint_mark_field(halyard_checkpoint checkpoint, const char* name, halyard_grid grid,
                                             int field) {
  return guarded([&] {
    Checkpoint& marked = object(checkpoint).checkpoint;
    mark_field(marked, &required(name, "name"), object_of<Grid>(grid), field);
  });
}

halyard_status halyard_checkpoint_mark_field_alike(halyard_checkpoint checkpoint, const char* name, halyard_grid grid,
                                                   int field) {
  return guarded([&] {
    Checkpoint& marked = object(checkpoint).checkpoint;
    mark_field_alike(marked, &required(name, "name"), object_of<Grid>(grid), field);
  });
}

halyard_status halyard_private_checkpoint_mark_mask(halyard_checkpoint checkpoint, const char* name, halyard_grid grid,
                                                    int field) {
  return guarded([&] {
    Checkpoint& marked = object(checkpoint).checkpoint;
    mark_mask(marked, &required(name, "name"), object_of<Grid>(grid), field);
  });
}

halyard_status halyard_checkpoint_mark_cells(halyard_checkpoint checkpoint, const char* name, halyard_grid grid,
                                             const halyard_box* boxes, size_t count, size_t value_bytes, size_t rows) {
  return guarded([&] {
    Checkpoint& marked = object(checkpoint).checkpoint;
    mark_cells(marked, &required(name, "name"), object_of<Grid>(grid), items(boxes, count, "boxes"), value_bytes, rows);
  });
}

halyard_status halyard_checkpoint_mark_alike(halyard_checkpoint checkpoint, const char* name) {
  return guarded([&] {
    object(checkpoint).checkpoint.memory_to_add_to().mark(&required(name, "name"), {archive::Section::Kind::kAlike});
  });
}

halyard_status halyard_checkpoint_mark_empty(halyard_checkpoint checkpoint, const char* name) {
  return guarded([&] {
    KeptMemory& kept = object(checkpoint).checkpoint.memory_to_add_to();
    kept.mark_empty(name ? std::optional<std::string_view>(name) : std::nullopt);
  });
}

halyard_status halyard_checkpoint_mark_repeatable(halyard_checkpoint checkpoint) {
  return guarded([&] { object(checkpoint).checkpoint.memory_to_add_to().mark_repeatable(); });
}

halyard_status halyard_checkpoint_track(halyard_checkpoint checkpoint, const char* name) {
  return guarded([&] { object(checkpoint).checkpoint.memory_to_add_to().track(&required(name, "name")); });
}

halyard_status halyard_checkpoint_changed(halyard_checkpoint checkpoint, const void* memory, size_t bytes) {
  return guarded([&] {
    object(checkpoint).checkpoint.note_change(items(static_cast<const std::byte*>(memory), bytes, "memory"));
  });
}

int halyard_checkpoint_loop(halyard_checkpoint checkpoint, halyard_status* status, uint64_t* step) {
  std::optional<uint64_t> from;
  const halyard_status own = guarded([&] {
    CheckpointObject& looping = object(checkpoint);
    uint64_t& result = required(step, "step");
    int outcome = 0;
    static_assert(sizeof outcome == sizeof *status);
    std::memcpy(&outcome, &required(status, "status"), sizeof outcome);
    from = looping.loop.next(outcome);
    if (!from) return;
    *status = HALYARD_OK;
    result = *from;
  });
  if (own != HALYARD_OK && status) *status = own;
  return from.has_value();
}

halyard_status halyard_private_checkpoint_leave_body(halyard_checkpoint checkpoint) {
  return guarded([&] { process().checkpoints().identities.leave_body(object(checkpoint).checkpoint.present_step()); });
}

halyard_status halyard_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step) {
  return guarded([&] { object(checkpoint).checkpoint.step(step); });
}

halyard_status halyard_private_checkpoint_step_and_save(halyard_checkpoint checkpoint, uint64_t step) {
  return guarded([&] { object(checkpoint).checkpoint.step(step, true); });
}

halyard_status halyard_private_checkpoint_ignore_blocks(halyard_checkpoint checkpoint) {
  return guarded([&] { object(checkpoint).checkpoint.ignore_blocks(); });
}

halyard_status halyard_private_checkpoint_get_job(halyard_checkpoint handle, uint64_t* job, bool* is_same_work) {
  return guarded([&] {
    const Checkpoint& checkpoint = object(handle).checkpoint;
    *job = checkpoint.group().agent().bootstrap().launch().job;
    *is_same_work = checkpoint.is_same_work();
  });
}

halyard_status halyard_private_checkpoint_is_from_earlier_job(halyard_checkpoint checkpoint, bool* answer) {
  return guarded([&] { *answer = object(checkpoint).checkpoint.is_from_earlier_job(); });
}

halyard_status halyard_checkpoint_restore(halyard_checkpoint checkpoint, uint64_t* step) {
  return guarded([&] {
    Checkpoint& restoring = outside_its_functions(process().object_for<CheckpointObject>(checkpoint)).checkpoint;
    restoring.group().check_arguments([&] { required(step, "step"); });
    *step = restoring.restore(Checkpoint::Use::kByHand);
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
