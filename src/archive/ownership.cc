#include "archive/ownership.h"

#include <algorithm>

#include "archive/inventory.h"
#include "archive/patience.h"
#include "archive/rejection.h"
#include "archive/same_work.h"

namespace halyard::archive {

void refuse_if_differs(const std::filesystem::path& file, const std::optional<std::string>& difference) {
  if (difference) refuse_checkpoint(fmt::format("{} {}", file.c_str(), *difference));
}

bool Ownership::may_follow(const CommandIdentity& own, const CommandIdentity& earlier) const {
  if (!difference(earlier, own)) return true;
  std::vector<SameWork> known;
  if_possible([&] { known = read_same_work(requester_.directory); });
  return std::ranges::count(former_commands(own, known), earlier.key()) != 0;
}

// A spare may have another build. But in one incarnation, a job's script may run several commands in turn.
bool Ownership::is_own_restart(const Manifest& manifest) const {
  return manifest.label.job == requester_.job && manifest.id.incarnation < requester_.incarnation;
}

void Ownership::require_own(const Manifest& manifest) const {
  const std::filesystem::path file = object() / file_name(manifest.id, kManifestSuffix);
  Owner owner = manifest.owner;
  // A program that has finished has given up its claim, and the hosts have nothing of one that was refused.
  if (is_own_restart(manifest) && requester_.was_used && manifest.id.run >= held_since_)
    owner.program = requester_.owner.program;
  refuse_if_differs(file, difference(owner, requester_.owner, requester_.may_resize));
  // An upgrade has inferred the loops around one that names no command, and has left 0 where it could not.
  if (!manifest.command.is_known()) {
    if (manifest.outer != (requester_.is_in_described_loop ? requester_.outer : 0) && !requester_.is_same_work)
      fail(HALYARD_MISMATCH,
           "the checkpoint {} was saved by an earlier version, inside a loop that may have had another description; if "
           "it had this one, run the job with HALYARD_SAME_WORK=on; to start afresh, give another directory",
           file.c_str());
  } else if (manifest.outer != 0 && manifest.outer != requester_.outer) {
    refuse_if_differs(file, "was saved inside a loop that has another name or description");
  }
  if (is_own_restart(manifest) || requester_.is_same_work) return;
  if (const auto words = difference(manifest.command, requester_.command);
      words && !may_follow(requester_.command, manifest.command))
    fail(HALYARD_MISMATCH, "the checkpoint in {} {}", requester_.directory.c_str(), *words);
}

// HALYARD_SAME_WORK speaks of the command that has saved last, and not of any whose backup may lie beside that.
Held::Standing Ownership::standing_of(const Manifest& manifest, const CommandIdentity& last_writer) const try {
  if (is_intruders(manifest)) return Held::Standing::kIntruders;
  require_own(manifest);
  const bool is_own = is_own_restart(manifest) || may_follow(requester_.command, manifest.command) ||
                      may_follow(last_writer, manifest.command);
  return is_own ? Held::Standing::kUsable : Held::Standing::kForeign;
} catch (const Error&) {
  return Held::Standing::kForeign;
}

std::optional<std::string> Ownership::remark_on_other_names() const {
  for (const std::string& name : names_in(requester_.directory)) {
    const std::filesystem::path other = requester_.directory / name;
    std::optional<Manifest> latest;
    if (name.ends_with(kObjectSuffix) && name.find(".step-") == std::string::npos)
      if_possible([&] {
        const std::vector<CheckpointId> ids = ids_among(list_privately(other), kManifestSuffix);
        if (!ids.empty()) latest = read_manifest(other, ids.front());
      });
    if (latest && latest->label.job != requester_.job && latest->owner.program == requester_.owner.program &&
        latest->parts.size() != requester_.owner.ranks.size() && !difference(latest->command, requester_.command))
      return fmt::format(
          "'{}' starts afresh, though {} holds step {} of '{}', which this command has saved on {} ranks; to resume "
          "on other ranks, leave their number out of the name",
          requester_.name, requester_.directory.c_str(), latest->id.step, other.stem().c_str(), latest->parts.size());
  }
  return std::nullopt;
}

History Ownership::history_of(const std::vector<CheckpointId>& committed) const {
  std::vector<Held> all;
  std::optional<CommandIdentity> last_writer;
  for (const CheckpointId& id : committed) {
    std::optional<Manifest> manifest;
    const bool was_read = if_possible([&] { manifest = read_manifest(object(), id); });
    if (manifest) {
      if (!last_writer) last_writer = manifest->command;
      all.push_back({id, standing_of(*manifest, *last_writer), manifest->label});
      continue;
    }
    std::optional<Label> label;
    if_possible([&] { label = read_mark(object(), id); });
    all.push_back({id, label && !was_read ? Held::Standing::kUsable : Held::Standing::kDamaged, label});
  }
  return History(std::move(all), latest_choice_among(list_privately(object())));
}

}  // namespace halyard::archive
