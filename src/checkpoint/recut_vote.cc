#include "checkpoint/recut_vote.h"

#include <unistd.h>

#include "archive/recut.h"
#include "halo/edges.h"

namespace halyard::checkpoint {

// A file that only the first member writes is the job's own, such as a report, and stays with that member.
RecutVote::Words RecutVote::cast(const archive::Layout& layout, const FileNotes& notes, const DeclaredNotes& declared) {
  if (!is_open()) return {};
  const Members& members = session_.group().members();
  if (!session_.is_whole_job()) obstacle_ = "a group that is not the whole job keeps a checkpoint";
  if (has_rounded_strips()) obstacle_ = "its strips are rounded, so its result depends on the cuts";
  if (obstacle_.empty() && !has_told_of_save_) obstacle_ = archive::obstacle_in(layout).value_or("");
  uint64_t names = 0;
  bool has_opened = false;
  const auto count = [&](const std::string& name) { names += digest(std::as_bytes(std::span(name))); };
  for (const auto& [name, note] : notes.files)
    if (!note.is_of_steps()) count(name);
  for (const auto& [name, note] : declared.files) {
    if (note.owner != DeclaredNote::Owner::kThisRank) continue;
    if (note.state == DeclaredNote::State::kAdded) count(name);
    if (!note.has_digest()) continue;
    if (members.self() != 0 && !std::exchange(has_opened, true)) object_to_file(name);
  }
  return {objection(), names != 0 && members.self() != 0, has_opened, follows_lone_writer_, Unanimous(names)};
}

void RecutVote::object_to_file(const std::string& name) {
  if (obstacle_.empty())
    obstacle_ = fmt::format("the file '{}' belongs to rank {} alone", name, session_.group().members().self());
}

uint64_t RecutVote::objection() const {
  return obstacle_.empty() ? 0 : ~static_cast<uint64_t>(session_.group().members().self());
}

void RecutVote::add_own_file(Messenger& messenger, const std::string& name, Words& all) {
  if (!is_open() || all.first_objector != 0 || all.have_own_files()) return;
  if (!name.empty()) object_to_file(name);
  all.first_objector = objection();
  messenger.maximum(all.first_objector);
}

void RecutVote::note_growth_from_one(const archive::NotesOfParts& notes) {
  for (const auto& [member, bytes] : notes)
    follows_lone_writer_ |=
        !FileNotes::decode(bytes).value_or(FileNotes()).files.empty() || !DeclaredNotes::decode(bytes).is_empty();
}

void RecutVote::judge_growth(const Words& all, bool is_new_work) {
  if (all.follows_lone_writer != 0 && all.have_own_files()) {
    if (!has_saved_new_work_)
      fail(HALYARD_MISMATCH,
           "each rank writes its own files, so the job cannot grow from one rank; let only rank 0 open files");
    session_.warn("each rank writes its own files, and those of the steps before the job grew are all rank 0's");
  }
  has_saved_new_work_ |= is_new_work;
}

void RecutVote::tell_launcher(const Words& all) {
  if (!is_open()) return;
  const bool have_own_files = all.have_own_files();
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
