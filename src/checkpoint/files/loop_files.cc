#include "checkpoint/files/loop_files.h"

#include "checkpoint/files/open_watch.h"
#include "checkpoint/session/own_work.h"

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
  found_ = {.is_of_step_call = true};
  restored_ = {.is_of_this_job = is_of_this_job};
  for (const auto& [member, bytes] : saved) {
    FileNotes notes = FileNotes::decode(bytes).value_or(FileNotes());
    const auto history = notes.history ? SavedHistory::decode(*notes.history) : SavedHistory::of_old_notes(notes.files);
    if (!history) found_.doubts.emplace(kNameOfUnwatchedFiles, FileDoubt::kUnwatched);
    restored_->merge(history.value_or(SavedHistory()));
    merge_notes(notes.files, found_.files);
    found_.doubts.merge(notes.doubts);
    found_.is_of_step_call &= notes.is_of_step_call;
  }
  agreement.attempt([&] { files_.take_doubts(session_.agent(), found_); });
  std::map<std::string, uint64_t> plain_lengths;
  for (const auto& [name, note] : found_.files)
    if (!note.is_of_steps()) plain_lengths[name] = note.end.length;
  declared_.compare(agreement, saved, plain_lengths, is_recut, is_of_this_job);
}

// What follows the restore of a save by hand may be its next step, or still what comes before the steps. Only the first
// call tells, and so the files are compared at both.
void LoopFiles::restore(uint64_t step, bool has_body) {
  files_.enter_loop(session_.agent(), session_.identity(), true);
  declared_.restore(step, has_body);
  is_step_call_ = found_.is_of_step_call;
  if (!is_step_call_) files_.begin_steps(session_.identity(), &restored_.value(), true);
  found_ = {};
  first_step_ = step;
  phase_ = Phase::kBeforeAnyCall;
}

void LoopFiles::start() {
  files_.enter_loop(session_.agent(), session_.identity(), false);
  declared_.start();
  restored_.reset();
  is_step_call_ = false;
  files_.begin_steps(session_.identity(), nullptr, true);
  first_step_ = 0;
  phase_ = Phase::kBeforeAnyCall;
}

// The loop has gone beyond its first step with no step call for that.
void LoopFiles::pass_point() {
  if (restored_ && is_step_call_) files_.begin_steps(session_.identity(), &*restored_, false);
  restored_.reset();
}

void LoopFiles::on_call(uint64_t step, bool is_step) {
  declared_.on_call(step, is_step);
  if (phase_ != Phase::kGoneOn && step != first_step_) {
    pass_point();
    files_.after_first_step(session_.agent());
    phase_ = Phase::kGoneOn;
  } else if (phase_ == Phase::kBeforeAnyCall && is_step) {
    files_.begin_steps(session_.identity(), restored_ ? &*restored_ : nullptr, false);
    restored_.reset();
    phase_ = Phase::kAtFirstStep;
  }
  if (!restored_) is_step_call_ = is_step;
  next_tick();
  if (is_log_long()) files_.read_log();
}

void LoopFiles::begin_save(bool are_shared) {
  const ProgramsWork flushing(session_);
  save_ = files_.begin_save(session_.agent(), session_.identity(), restored_ ? &*restored_ : nullptr,
                            [&](ClosedFiles::Sight sight) {
                              sight.is_partial |= are_shared;
                              return declared_.begin_save(sight);
                            });
  save_.notes.is_of_step_call = is_step_call_;
}

void LoopFiles::finish(bool is_outermost) {
  const OwnWork work(session_);
  {
    const ProgramsWork flushing(session_);
    declared_.finish();
  }
  pass_point();
  leave();
  files_.finish_loop(session_.agent(), is_outermost && session_.is_whole_job() ? &session_.group() : nullptr);
}

}  // namespace halyard::checkpoint
