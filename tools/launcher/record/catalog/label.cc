#include "launcher/record/catalog/label.h"

namespace halyard::launcher::record {

bool SettledSaves::contains(const Stamp& stamp) const {
  return std::ranges::any_of(last, [&](const Stamp& each) { return each.run == stamp.run && stamp <= each; });
}

void SettledSaves::add(const Stamp& stamp) {
  if (contains(stamp)) return;
  remove_run(stamp.run);
  last.insert(std::ranges::upper_bound(last, stamp), stamp);
  if (last.size() > kMostRuns) last.erase(last.begin());
}

void SettledSaves::remove_run(uint64_t run) {
  std::erase_if(last, [&](const Stamp& each) { return each.run == run; });
}

bool is_ahead(const archive::Label& one, const archive::Label& other) {
  return beats(one, other) && std::tie(one.choice, one.distance) != std::tie(other.choice, other.distance);
}

bool are_of_one_branch(const archive::Label& one, const archive::Label& other) {
  return one.point == other.point || is_ancestor(one, other) || is_ancestor(other, one);
}

SavedCommand SavedCommand::of(const CommandIdentity& identity) {
  const auto& [program, arguments, folder, contents, is_described, has_disk_in_folder, text, folders] = identity;
  return {program,
          arguments,
          folder,
          contents,
          is_described != 0,
          has_disk_in_folder != 0,
          {text.begin(), std::ranges::find(text, 0)},
          folders};
}

CommandIdentity SavedCommand::identity() const {
  CommandIdentity identity{program, arguments, folder, contents, is_described, has_disk_in_folder, {}, folders};
  text.copy(identity.text.data(), identity.text.size() - 1);
  return identity;
}

}  // namespace halyard::launcher::record
