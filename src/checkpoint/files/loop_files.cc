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

}  // namespace

bool LoopFiles::names_any(const archive::NotesOfParts& saved) {
  return DeclaredLoop::names_any(saved) || std::ranges::any_of(saved, [](const auto& each) {
           return !FileNotes::decode(each.second).value_or(FileNotes()).files.empty();
         });
}

void LoopFiles::compare(Agreement& agreement, const archive::NotesOfParts& saved, bool is_recut, bool is_of_this_job) {
  found_ = {};
  found_.is_of_this_job = is_of_this_job;
  for (const auto& [member, bytes] : saved) {
    std::optional<FileNotes> notes = FileNotes::decode(bytes);
    if (!notes) continue;
    if (!found_.notes) found_.notes = FileNotes{.saved_at = notes->saved_at, .saved_before = notes->saved_before};
    merge_notes(notes->files, found_.notes->files);
    found_.notes->doubts.merge(notes->doubts);
  }
  if (found_.notes) found_.own = found_.notes->files;
  agreement.attempt([&] { files_.compare(session_.agent(), found_); });
  std::map<std::string, uint64_t> plain_lengths;
  for (const auto& [name, note] : found_.own)
    if (!note.is_of_steps()) plain_lengths[name] = note.end.length;
  declared_.compare(agreement, saved, plain_lengths, is_recut, is_of_this_job);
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

void LoopFiles::restore(uint64_t step) {
  files_.restore(session_.identity(), found_);
  declared_.restore(step);
  found_ = {};
  first_step_ = step, phase_ = Phase::kBeforeAnyCall;
}

void LoopFiles::start() {
  files_.start_loop(session_.agent(), session_.identity());
  declared_.start();
  first_step_ = 0, phase_ = Phase::kBeforeAnyCall;
}

void LoopFiles::on_call(uint64_t step, bool is_step, bool saves) {
  declared_.on_call(step, is_step);
  if (phase_ != Phase::kGoneOn && step != first_step_) {
    files_.after_first_step(session_.agent());
    phase_ = Phase::kGoneOn;
  } else if (phase_ == Phase::kBeforeAnyCall) {
    files_.before_steps(session_.identity(), is_step, saves);
    phase_ = Phase::kAtFirstStep;
  }
  if (++calls_ % kCallsBetweenLogs == 0) files_.read_log();
  files_.at_each_call(phase_ == Phase::kGoneOn);
}

void LoopFiles::begin_save() {
  save_ = files_.begin_save(session_.agent(), session_.identity(), [&] { return declared_.begin_save(); });
}

void LoopFiles::finish() {
  const OwnWork work(session_);
  declared_.finish();
  files_.finish_loop(session_.agent());
}

}  // namespace halyard::checkpoint
