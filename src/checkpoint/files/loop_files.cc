#include "checkpoint/files/loop_files.h"

#include "checkpoint/files/open_watch.h"
#include "checkpoint/session/own_work.h"
#include "checkpoint/session/thresholds.h"
#include "collective/operations.h"

namespace halyard::checkpoint {
namespace {

// A note that is merely carried on may be out of date.
void merge_notes(const std::map<std::string, FileNote>& from, std::map<std::string, FileNote>& into) {
  const auto weight = [](const FileNote& note) {
    return std::tuple(note.kind == FileNote::Kind::kUnflushed, note.end.length);
  };
  for (const auto& [name, note] : from)
    if (const auto [known, is_new] = into.emplace(name, note); weight(note) > weight(known->second))
      known->second = note;
}

// Collective.
std::map<std::string, FileNote> notes_of_all_members(Agreement& agreement, Group& group, const FileNotes& own) {
  Bytes bytes = own.encode();
  uint64_t room = own.files.empty() ? 0 : bytes.size();
  agreement.maximum(room);
  std::map<std::string, FileNote> merged;
  if (room == 0) return merged;
  bytes.resize(room);
  Bytes all(room * group.members().size());
  allgather(group, bytes, all);
  for (size_t at = 0; at < all.size(); at += room)
    merge_notes(FileNotes::decode(ByteView(all).subspan(at, room)).value_or(FileNotes()).files, merged);
  return merged;
}

}  // namespace

bool LoopFiles::names_any(const archive::NotesOfParts& saved) {
  return std::ranges::any_of(
      saved, [](const auto& each) { return !FileNotes::decode(each.second).value_or(FileNotes()).files.empty(); });
}

void LoopFiles::compare(Agreement& agreement, const archive::NotesOfParts& saved, bool is_recut, bool is_of_this_job) {
  found_ = {};
  found_.is_of_this_job = is_of_this_job;
  for (const auto& [member, bytes] : saved) {
    std::optional<FileNotes> notes = FileNotes::decode(bytes);
    if (!notes) continue;
    if (!found_.notes)
      found_.notes = FileNotes{
          .is_of_step_call = notes->is_of_step_call, .saved_at = notes->saved_at, .saved_before = notes->saved_before};
    merge_notes(notes->files, found_.notes->files);
    found_.notes->doubts.merge(notes->doubts);
  }
  if (found_.notes) found_.own = found_.notes->files;
  if (is_recut) share_after_recut(agreement, saved);
  agreement.attempt([&] { files_.compare(session_.agent(), found_, [&] { session_.check(); }); });
}

// One rank's set-up may clear the folder that the others write to. Unless a file has gone, this takes the one round
// that carries the errors.
void LoopFiles::ask_who_cleared(Agreement& agreement) {
  uint64_t most = found_.gone.size();
  agreement.maximum(most);
  if (most == 0) return;
  Group& group = session_.group();
  std::vector<uint64_t> own(most), all(most * group.members().size());
  std::ranges::transform(found_.gone, own.begin(),
                         [](const std::string& name) { return key_of_path(path_of_file(name)); });
  allgather(group, std::as_bytes(std::span(own)), std::as_writable_bytes(std::span(all)));
  agreement.attempt([&] { files_.mark_emptied_by_set_up(all); });
  agreement.maximum_of_each(all);
  for (size_t at = most * group.members().self(); const std::string& name : found_.gone)
    if (all[at++] != 0) found_.cleared.insert(name);
}

// Any member may now be the one that opens a file. One of a rank that has gone, which none opens, keeps its tail.
void LoopFiles::share_after_recut(Agreement& agreement, const archive::NotesOfParts& saved) {
  Group& group = session_.group();
  struct {
    uint64_t has_notes, is_of_step_call;
  } words{found_.notes.has_value(), found_.notes && found_.notes->is_of_step_call};
  agreement.maximum(words);
  if (!words.has_notes) return;
  if (!found_.notes) found_.notes = FileNotes{.is_of_step_call = words.is_of_step_call != 0};
  FileNotes declared{.files = found_.own};
  std::erase_if(declared.files, [](const auto& each) { return !each.second.has_digest(); });
  declared.files = notes_of_all_members(agreement, group, declared);
  merge_notes(declared.files, found_.notes->files);
  std::erase_if(declared.files, [&](const auto& each) { return !files_.is_open(each.first); });
  const std::map<std::string, FileNote> opened = notes_of_all_members(agreement, group, declared);
  std::erase_if(found_.own, [&](const auto& each) { return opened.contains(each.first); });
  for (const auto& [member, bytes] : saved) {
    if (std::cmp_less(member, group.members().size())) continue;
    for (const auto& [name, note] : FileNotes::decode(bytes).value_or(FileNotes()).files)
      if (note.kind == FileNote::Kind::kOpened && !opened.contains(name) &&
          std::cmp_not_equal(facts_of_file(name).st_size, found_.notes->files.at(name).end.length))
        found_.notes->doubts.emplace(name, FileDoubt::kOfFormerRank);
  }
}

void LoopFiles::restore(uint64_t step) {
  restore_ = files_.restore(session_.identity(), found_);
  is_step_call_ = !found_.notes || found_.notes->is_of_step_call;
  found_ = {};
  first_step_ = step, phase_ = Phase::kBeforeAnyCall;
}

void LoopFiles::start() {
  restore_ = files_.start_loop(session_.agent(), session_.identity());
  is_step_call_ = false;
  first_step_ = 0, phase_ = Phase::kBeforeAnyCall;
}

void LoopFiles::on_call(uint64_t step, bool is_step, bool saves) {
  if (phase_ != Phase::kGoneOn && step != first_step_) {
    files_.after_first_step(session_.agent());
    phase_ = Phase::kGoneOn;
  } else if (phase_ == Phase::kBeforeAnyCall) {
    files_.before_steps(session_.identity(), restore_, is_step, is_step && is_step_call_, saves);
    phase_ = Phase::kAtFirstStep;
  }
  is_step_call_ = is_step;
  if (++calls_ % kCallsBetweenLogs == 0) files_.read_log();
  files_.at_each_call(phase_ == Phase::kGoneOn);
}

void LoopFiles::begin_save() { save_ = files_.begin_save(session_.agent(), session_.identity(), is_step_call_); }

void LoopFiles::finish() {
  const OwnWork work(session_);
  files_.finish_loop(session_.agent());
}

}  // namespace halyard::checkpoint
