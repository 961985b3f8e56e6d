#include "checkpoint/session/identity.h"

#include "base/digest.h"
#include "base/error.h"
#include "base/file_names.h"

namespace halyard::checkpoint {
namespace {

std::atomic<bool> has_claimed_after_a_loop = false;  // it outlasts the incarnations

uint64_t digest_of(std::string_view text) { return digest(std::as_bytes(std::span(text))); }

}  // namespace

uint64_t Options::identity(uint64_t members) const {
  return mix(members, digest_of(full_name()), digest_of(description));
}

uint64_t Options::program_digest() const { return digest_of(program); }
uint64_t Options::command_digest() const { return mix(command.program, command.arguments); }

uint64_t Options::lasting_work(uint64_t disk) const {
  if (!directory.empty()) return mix(identity(0), digest_of(name_of_file(directory)));
  return disk == 0 ? 0 : mix(identity(0), disk, description.empty() ? command_digest() : 0);
}

uint64_t Options::digest() const {
  return mix(identity(0), directory.empty(), interval_steps, time_between_failures.value_or(0s).count(), redundancy,
             hosts_lost, start_again_if_lost, directory_interval_steps);
}

Place Identities::place_here(std::optional<uint64_t> task) const {
  Place place{task ? fmt::format(".task-{}", *task) : ""};
  const std::lock_guard lock(mutex_);
  for (const Body& body : bodies_) {
    if (body.thread != std::this_thread::get_id()) continue;
    const Options& outer = *body.options;
    if (place.names == 0) place.outermost = outer.name;
    place.inputs = outer.inputs;
    place.outer_object = body.stored_object;
    place.outer_step = body.step->load();
    place.text += fmt::format(".step-{}", place.outer_step);
    place.names = mix(place.names, digest_of(outer.name));
    if (!outer.description.empty()) place.descriptions = mix(place.descriptions, digest_of(outer.description));
    place.has_new_description = !body.is_from_format_3 && (place.has_new_description || !outer.description.empty());
  }
  return place;
}

void Identities::claim(const Options& options, uint64_t members) {
  const uint64_t identity = options.identity(members);
  const uint64_t files = digest_of((options.directory / options.full_name()).lexically_normal().native());
  const bool has_files = !options.directory.empty();
  const std::lock_guard lock(mutex_);
  if (has_files && claimed_.contains(files))
    fail(HALYARD_INVALID_ARGUMENT, "another checkpoint object has used the name '{}' in {}; give each its own name",
         options.name, options.directory.c_str());
  if (!claimed_.insert(identity).second)
    fail(HALYARD_INVALID_ARGUMENT,
         "another checkpoint object of these members has had the name '{}' and the description '{}', so a restart "
         "could not tell the two apart; give each its own name or description",
         options.name, options.description);
  if (has_files) claimed_.insert(files);
  if (has_loop_finished_) has_claimed_after_a_loop = true;
}

bool Identities::has_gone_past_a_loop() { return has_claimed_after_a_loop; }

void Identities::enter_body(const std::atomic<uint64_t>& step, const Options& options, uint64_t stored_object,
                            bool is_from_format_3) {
  const std::lock_guard lock(mutex_);
  bodies_.push_back({std::this_thread::get_id(), &step, &options, stored_object, is_from_format_3});
}

void Identities::leave_body(const std::atomic<uint64_t>& step) {
  const std::lock_guard lock(mutex_);
  std::erase_if(bodies_, [&](const Body& body) { return body.step == &step; });
}

}  // namespace halyard::checkpoint
