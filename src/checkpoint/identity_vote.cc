#include "checkpoint/identity_vote.h"

#include <bit>

namespace halyard::checkpoint {
namespace {

std::vector<uint64_t> of_each_member(Agreement& agreement, const Session& session, uint64_t own) {
  std::vector<uint64_t> each(session.group().members().size());
  each.at(session.group().members().self()) = own;
  agreement.maximum_of_each(each);
  return each;
}

}  // namespace

IdentityVote::IdentityVote(const Session& session, const Options& options)
    : outer_object_(options.place.outer_object),
      programs_(options.program_digest()),
      commands_(options.command_digest()),
      folders_(options.command.folder),
      has_left_launchers_folder_(options.command.folder != session.launch().folder),
      is_same_work_(session.agent().settings().same_work) {
  if (session.group().members().self() != 0) return;
  program_ = programs_.greatest;
  outer_names_ = options.place.names;
  has_new_description_ = options.place.has_new_description;
  outer_descriptions_ = options.place.descriptions;
  command_ = std::bit_cast<CommandWords>(options.command);
}

// A folder that a wrapper has chosen for a rank is no machine's, and may say what that rank is to do.
void IdentityVote::combine_folders(Agreement& agreement, const Session& session, const Options& options) {
  if (folders_.holds() || has_left_launchers_folder_) return;
  const std::vector<uint64_t> each = of_each_member(agreement, session, options.command.folder);
  auto all = std::bit_cast<CommandIdentity>(command_);
  for (const uint64_t folder : std::set(each.begin(), each.end())) all.folders = mix(all.folders, folder);
  command_ = std::bit_cast<CommandWords>(all);
}

void IdentityVote::combine_commands(Agreement& agreement, const Session& session, const Options& options) {
  combine_folders(agreement, session, options);
  if (commands_.holds()) return;
  const std::vector<uint64_t> each = of_each_member(agreement, session, options.command_digest());
  auto all = std::bit_cast<CommandIdentity>(command_);
  all.arguments = digest(std::as_bytes(std::span(each)));
  if (!programs_.holds()) {  // a description excuses only the arguments
    std::vector<uint64_t> names = of_each_member(agreement, session, options.program_digest());
    names.erase(std::unique(names.begin(), names.end()), names.end());
    for (uint64_t* word : {&all.program, &all.contents})
      if (*word != 0) *word = mix(*word, digest(std::as_bytes(std::span(names))));
  }
  const std::string text = fmt::format("members with different commands, the first being {}", all.text.data());
  text.copy(all.text.data(), all.text.size() - 1);
  command_ = std::bit_cast<CommandWords>(all);
}

// The whole job's object is the same whatever the job's size. Files of format 3 knew nothing of the loops around an
// object but their steps, and the earliest of them counted the members of the whole job too.
StoredIdentity IdentityVote::result(const Session& session, const Options& options) const {
  const uint64_t listed = session.group().members().digest();
  const uint64_t members = session.is_whole_job() ? 0 : listed;
  const uint64_t by_itself = mix(options.identity(members), program_);
  const bool is_inner = outer_names_ != 0;
  const bool has_one_outer = is_inner && outer_object_.holds();
  // The first member may have moved to a host with another build, so that its checkpoint has another member's program.
  const uint64_t other_program = programs_.greatest == program_ ? programs_.least() : programs_.greatest;
  const uint64_t as_others = mix(options.identity(members), other_program);
  const auto in_loops = [&](uint64_t object) {
    return is_inner ? mix(object, outer_names_, outer_descriptions_) : object;
  };
  const bool may_have_moved = world_incarnation > 0 && !programs_.holds();
  const auto in_format_3 = [&](uint64_t object) { return has_new_description_ ? 0 : object; };
  return {
      .object = in_loops(by_itself),
      .former_objects = {is_inner ? in_format_3(by_itself) : 0,
                         may_have_moved ? in_loops(as_others) : in_format_3(mix(options.identity(listed), program_))},
      .is_same_work = is_same_work_ != 0,
      .outer_object = has_one_outer ? options.place.outer_object : 0,
      .outer_step = has_one_outer ? options.place.outer_step : 0,
      .name = mix(members, digest(std::as_bytes(std::span<const char>(options.full_name()))), outer_names_),
      .command = std::bit_cast<CommandIdentity>(command_),
      .outer = is_inner ? mix(outer_names_, outer_descriptions_) : 0,
      .commands = {commands_.least(), commands_.greatest}};
}

}  // namespace halyard::checkpoint
