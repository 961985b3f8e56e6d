#include "checkpoint/files/declared/declared_loop.h"

#include <algorithm>

#include "checkpoint/session/own_work.h"
#include "collective/operations.h"

namespace halyard::checkpoint {
namespace {

// A rank's own note of a file overrules one that another only passes on.
void merge_declared_notes(const DeclaredNotes& from, DeclaredNotes& into) {
  for (const auto& [name, note] : from.files)
    if (const auto [known, is_new] = into.files.emplace(name, note); note.owner == DeclaredNote::Owner::kThisRank)
      known->second = note;
  into.lists.insert(from.lists.begin(), from.lists.end());
  into.point = from.point;
  into.are_shared |= from.are_shared;
  into.are_written_by_others |= from.are_written_by_others;
  into.owner_of_listed = from.owner_of_listed;
}

}  // namespace

bool DeclaredLoop::names_any(const archive::NotesOfParts& saved) {
  return std::ranges::any_of(saved, [](const auto& each) { return !DeclaredNotes::decode(each.second).is_empty(); });
}

void DeclaredLoop::compare(Agreement& agreement, const archive::NotesOfParts& saved,
                           const std::map<std::string, uint64_t>& plain_lengths, bool is_recut, bool is_of_this_job) {
  DeclaredNotes& notes = saved_.emplace(DeclaredNotes{.point = Point::kAfterAStep});
  for (const auto& [member, bytes] : saved) merge_declared_notes(DeclaredNotes::decode(bytes), notes);
  if (is_recut) share_after_recut(agreement);
  for (const auto& [name, length] : plain_lengths)
    notes.files.emplace(name, DeclaredNote{.state = DeclaredNote::State::kPlain, .bytes = {length}});
  const ProgramsWork reading(session_);
  agreement.attempt([&] { found_ = files_.compare(notes, is_of_this_job, [&] { reading.note_progress(); }); });
}

// Any member may now be the one that opens a file. The first answers for those that none opens.
void DeclaredLoop::share_after_recut(Agreement& agreement) {
  using enum DeclaredNote::Owner;
  Group& group = session_.group();
  DeclaredNotes& notes = saved_.value();
  Bytes bytes = notes.encode();
  uint64_t room = notes.is_empty() ? 0 : bytes.size();
  agreement.maximum(room);
  if (room == 0) return;
  bytes.resize(room);
  Bytes all(room * group.members().size());
  allgather(group, bytes, all);
  for (size_t at = 0; at < all.size(); at += room)
    if (const DeclaredNotes others = DeclaredNotes::decode(ByteView(all).subspan(at, room)); !others.is_empty())
      merge_declared_notes(others, notes);
  notes.owner_of_listed = group.members().self() == 0 ? kThisRankIfNoneOpens : kWhoeverOpens;
  for (auto& [name, note] : notes.files) note.owner = notes.owner_of_listed;
}

void DeclaredLoop::restore(uint64_t step, bool has_body) {
  found_.has_body = has_body;
  // Version 0.3.0 has not noted whether there had been a step call.
  if (step == 0 && found_.point == Point::kAfterAStep) found_.point = Point::kStart;
  had_step_calls_ = found_.point != Point::kStart && found_.point != Point::kRestore;
  awaited_ = found_.point != Point::kStart ? std::optional(found_.point) : std::nullopt;
  phase_ = Phase::kBeforeAnyCall;
  first_step_ = step;
  latest_step_.reset();
  const ProgramsWork copying(session_);
  files_.restore(session_.identity(), std::exchange(found_, {}), [&] { copying.note_progress(); });
}

void DeclaredLoop::start() {
  saved_.reset();
  awaited_.reset();
  had_step_calls_ = false;
  phase_ = Phase::kBeforeAnyCall;
  first_step_ = 0;
  latest_step_.reset();
  files_.start(session_.identity());
}

void DeclaredLoop::put_back() {
  error_of([&] { files_.put_back(); });  // the side file stays, and the refusal says more
}

void DeclaredLoop::on_rare_call(uint64_t step, bool is_step) {
  const OwnWork work(session_);
  const uint64_t loop = session_.identity();
  const ProgramsWork copying(session_);
  const auto progress = [&] { copying.note_progress(); };
  if (phase_ == Phase::kAfterASaveByHand) {
    phase_ = Phase::kInSteps;
    if (is_step && step == call_.step) files_.look_for_late_writes(loop);
    return;
  }
  if (phase_ == Phase::kBeforeAnyCall) {
    phase_ = Phase::kAtFirstStep;
    saved_.reset();
    files_.at_first_call(loop, is_step || step == first_step_);
  }
  if (step != first_step_) {
    phase_ = Phase::kInSteps;
    files_.pass_point(loop, progress);
  } else if (awaited_ == Point::kRestore) {
    awaited_.reset();
    if (!is_step) files_.reach_point(loop, progress);  // the program repeats that very save
  } else if (awaited_) {
    if (*awaited_ == Point::kWithinTheStep ? !is_step && latest_step_ : is_step) awaited_.reset();
    files_.reach_point(loop, progress);
  }
}

DeclaredNotes::Point DeclaredLoop::point_of_call() const {
  if (phase_ == Phase::kBeforeAnyCall) return Point::kStart;
  if (!latest_step_ && !had_step_calls_) return Point::kRestore;
  if (call_.is_step) return Point::kStepCall;
  return call_.step == latest_step_ ? Point::kWithinTheStep : Point::kAfterAStep;
}

// Of a save that comes before any call, the notes are as good as those that were restored.
DeclaredSave DeclaredLoop::begin_save(const ClosedFiles::Sight& sight) {
  if (saved_) return {.notes = files_.pass_on(*saved_)};
  const Point point = point_of_call();
  if (point == Point::kAfterAStep && phase_ == Phase::kInSteps) phase_ = Phase::kAfterASaveByHand;
  return files_.save(session_.identity(), point, sight);
}

void DeclaredLoop::interrupt() {
  error_of([&] { files_.interrupt(session_.identity()); });  // a restart can do without those bytes
}

void DeclaredLoop::finish() {
  files_.finish(session_.identity(), [&] { session_.check(); });
}

}  // namespace halyard::checkpoint
