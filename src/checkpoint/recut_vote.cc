#include "checkpoint/recut_vote.h"

#include <unistd.h>

#include "archive/recut.h"
#include "halo/edges.h"

namespace halyard::checkpoint {

// A file that only the first of several members writes is the job's own, such as a report, and stays with that member.
RecutVote::Words RecutVote::cast(const archive::Layout& layout, const FileNotes& notes) {
  if (!session_.launch().restarts || has_told_of_obstacle_) return {};
  const Members& members = session_.group().members();
  if (!session_.is_whole_job()) obstacle_ = "a group that is not the whole job keeps a checkpoint";
  if (has_rounded_strips()) obstacle_ = "its strips are rounded, so its result depends on the cuts";
  if (obstacle_.empty() && !has_told_of_save_) obstacle_ = archive::obstacle_in(layout).value_or("");
  const bool writes_for_all = members.self() == 0 && members.size() > 1;
  uint64_t names = 0;
  for (const auto& [name, note] : notes.files) {
    if (!note.has_digest())
      names = mix(names, digest(std::as_bytes(std::span(name))));
    else if (obstacle_.empty() && !writes_for_all)
      obstacle_ = fmt::format("the file '{}' belongs to rank {} alone", name, members.self());
  }
  return {obstacle_.empty() ? 0 : ~static_cast<uint64_t>(members.self()), names != 0 && members.self() != 0,
          Unanimous(names)};
}

void RecutVote::tell_launcher(const Words& all) {
  if (!session_.launch().restarts || has_told_of_obstacle_) return;
  const bool have_own_files = all.have_others_files != 0 && !all.files.holds();
  has_told_of_obstacle_ = all.first_objector != 0 || have_own_files;
  if (std::exchange(has_told_of_save_, true) && !has_told_of_obstacle_) return;
  if (std::cmp_not_equal(session_.group().members().self(), all.first_objector != 0 ? ~all.first_objector : 0)) return;
  if (all.first_objector == 0 && have_own_files) obstacle_ = "its ranks write to different files";
  Fd words;
  if (!obstacle_.empty())
    error_of([&] {
      words = make_memory_file("halyard-obstacle", obstacle_.size());
      if (write(words.get(), obstacle_.data(), obstacle_.size()) != std::ssize(obstacle_)) words = {};
    });
  session_.agent().bootstrap().report({.kind = Report::Kind::kRecut, .step = has_told_of_obstacle_}, words);
}

}  // namespace halyard::checkpoint
