// How the declared files get their noted bytes.
#include <algorithm>

#include "base/error.h"
#include "checkpoint/files/declared/declared_files.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

using NoteState = DeclaredNote::State;
using NoteOwner = DeclaredNote::Owner;

// With no digest to go by, it has to be what the file held before it was opened.
std::optional<Version> older_bytes_of(const OpenFile& file, uint64_t most, Progress progress) {
  Fd older = file.older().empty() ? Fd() : open_to_read(file.older());
  if (!older) return std::nullopt;
  const std::optional<Prefix> bytes = read_prefix(older, {}, std::min(most, FileFacts::of(older).length), progress);
  if (!bytes || bytes->length == 0) return std::nullopt;
  return Version{file.older(), std::move(older), *bytes};
}

// How many of the bytes from `base` on are the prologue again: all of it, or none if the program writes it only at step
// 0. What the run that saved wrote after that must rule one of the two out. Another restart's bytes prove nothing.
std::optional<uint64_t> repeated_bytes(const OpenFile& file, uint64_t base, const Version& version,
                                       const DeclaredNote& note) {
  const Prologue prologue = note.prologue;
  const uint64_t saved = version.bytes.length;
  const FileFacts earlier = version.file ? FileFacts::of(version.file) : FileFacts();
  const uint64_t later = earlier.exists() && earlier.inode == note.inode ? earlier.length - saved : 0;
  const auto rest = [&](uint64_t offset) { return file.length() - std::min(offset, file.length()); };
  const auto ends_as_before = [&](uint64_t offset) {
    return file.sides().has_mark(fmt::format("end-{}-{}", saved, saved + rest(offset)));
  };
  const auto goes_on_as_before = [&](uint64_t offset) {
    return later != 0 && rest(offset) != 0 &&
           file.has_bytes_of(version, {saved, saved + std::min(later, rest(offset))}, offset);
  };
  const uint64_t length = prologue.end - prologue.begin;
  if (length == 0 || ends_as_before(base)) return 0;
  const bool begins_alike = file.has_bytes_of(version, prologue, base);
  if (begins_alike && ends_as_before(base + length)) return length;
  const bool may_be_repeated = begins_alike && goes_on_as_before(base + length);
  if (goes_on_as_before(base)) return may_be_repeated ? std::nullopt : std::optional<uint64_t>(0);
  return begins_alike && later != 0 ? std::optional(length) : std::nullopt;
}

// Where the first line of `fresh` stands in `saved`, if that has it just once, beside other lines. Steps that all write
// the same, as they do in a trace of zeros, show nothing.
std::optional<size_t> only_place_of_first_line(std::string_view fresh, const std::string& saved) {
  const size_t end = fresh.find('\n');
  if (end == std::string_view::npos || end + 1 >= saved.size()) return std::nullopt;
  const std::string line = fmt::format("\n{}", fresh.substr(0, end + 1));
  const std::string lines = '\n' + saved;
  const size_t place = lines.find(line);
  return place != std::string::npos && place == lines.rfind(line) ? std::optional(place) : std::nullopt;
}

// Another rank may have written a saved step's bytes just after the save had looked. `remade` is the restart's own.
bool has_changed_around_save(const std::string& name, const DeclaredNote& note, const ClosedFiles::Record* remade) {
  if (note.evidence == DeclaredNote::Evidence::kNotedAnew) return true;
  if (note.state != NoteState::kClosed || (remade && remade->older.empty())) return false;
  const FileFacts found = FileFacts::of(remade ? remade->older : name);
  return found.inode == note.inode && (found.length != note.bytes.length || found.written_at != note.written_at);
}

FileDoubt doubt_of_loss(const DeclaredNote& note) {
  return is_on_another_machine(note.machine) ? FileDoubt::kElsewhere : FileDoubt::kLost;
}

}  // namespace

DeclaredFiles::Restored DeclaredFiles::compare(DeclaredNotes notes, bool is_of_this_job, Progress progress) {
  locked("read a declared file", [&] {
    versions_ = {};
    std::erase_if(notes.files,
                  [](const auto& each) { return each.second.evidence == DeclaredNote::Evidence::kUnnoted; });
    // A job that has finished removes its lists, and its checkpoint may still be resumed.
    if (const std::optional<std::string> lost = ClosedFiles::read_lists(notes); lost && is_of_this_job)
      doubts_.add(*lost, FileDoubt::kLost);
    // Such a file stays as it is, and the watch judges what other ranks do to it.
    for (auto& [name, note] : notes.files)
      if (notes.are_written_by_others && has_changed_around_save(name, note, closed_.find(name)))
        note.state = NoteState::kReopened;
    added_.compare(notes.files);
    for (const auto& [name, note] : notes.files) {
      const bool is_own = note.owner == NoteOwner::kThisRank;
      if (open_.contains(name) ? note.has_digest() : is_own && note.state == NoteState::kOpen)
        require_version(name, note, progress);
      if (note.owner == NoteOwner::kThisRankIfNoneOpens && note.has_digest())
        facts_at_restore_[name] = FileFacts::of(name);
    }
  });
  return {notes.point, std::move(notes.files), is_of_this_job};
}

// On another host's own disk the work is worth more than the file, which is then only in doubt.
void DeclaredFiles::require_version(const std::string& name, const DeclaredNote& note, Progress progress) {
  if (note.bytes.length == 0 || doubts_.is_excused(name) || is_on_another_machine(note.machine)) return;
  if (note.evidence == DeclaredNote::Evidence::kRenamed) return;
  const auto open = open_.find(name);
  if (open != open_.end() && open->second->file.begins_with(note.bytes, progress)) return;
  if (versions_.find(SideFiles(name), note, {}, progress) || versions_.in(name, note.bytes, progress)) return;
  const std::string& found = open != open_.end() ? open->second->file.older() : name;
  const uint64_t length = found.empty() ? 0 : FileFacts::of(found).length;
  fail(HALYARD_MISMATCH,
       "the saved steps wrote {0} bytes to the file '{1}', which now {2}; put that file back, or set "
       "HALYARD_IGNORE_FILES={1} to go on without them, or start afresh",
       note.bytes.length, name,
       length < note.bytes.length ? fmt::format("has only {}", length) : "has others in their place");
}

// Those that are open go back at once, so that the program can read them, and again at the point.
void DeclaredFiles::restore(uint64_t loop, Restored restored, Progress progress) {
  locked("take a declared file back", [&] {
    const bool is_repeated = loops_.contains(loop);
    Loop& own = enter(loop);
    added_.restore(loop, restored.files, restored.is_of_this_job, is_repeated);
    if (is_repeated) closed_.allow_reopening();
    take_closed_back_early(restored, progress);
    if (restored.point == DeclaredNotes::Point::kStart || restored.point == DeclaredNotes::Point::kRestore) {
      take_all_back(loop, own.restored.emplace(std::move(restored)), !is_repeated, progress);
      own.has_reached_point = true;
      return;
    }
    flush_for_going_back();
    for (const OpenPointer& open : open_files()) {
      const auto note = restored.files.find(open->file.name());
      if (note == restored.files.end() || note->second.state != NoteState::kOpen) continue;
      if (is_repeated || !has_later_save(*open, loop, note->second, progress))
        take_back(*open, loop, note->second, progress);
    }
    own.restored = std::move(restored);
  });
}

// The members meet after a restore, but not at the point, and one may read what another has written.
void DeclaredFiles::take_closed_back_early(Restored& restored, Progress progress) {
  versions_.list_anew();
  for (auto& [name, note] : restored.files) {
    if (note.state != NoteState::kClosed || open_.contains(name)) continue;
    const ClosedFiles::Record* const closed = closed_.find(name);
    if (closed ? !closed->note.has_digest() : note.owner == NoteOwner::kWhoeverOpens) continue;
    closed_.take_back_early(name, note, versions_, progress);
    if (note.owner == NoteOwner::kThisRankIfNoneOpens) facts_at_restore_[name] = FileFacts::of(name);
  }
}

// The program may have put a buffer of its own around a file.
void DeclaredFiles::flush_for_going_back() {
  if (!open_.empty()) flush_output();
  flush_open_files();
  close_released_files();
}

// Of two objects that are restored with no step between, the later save wins.
bool DeclaredFiles::has_later_save(Open& open, uint64_t loop, const DeclaredNote& note, Progress progress) {
  return open.going_back && open.going_back->loop != loop && note.has_digest() &&
         note.bytes.length <= open.going_back->length && open.file.begins_with(note.bytes, progress);
}

void DeclaredFiles::reach_point(uint64_t loop, Progress progress) {
  locked("take a declared file back", [&] {
    Loop& own = loops_[loop];
    if (!own.restored) return;
    const bool has_siblings = own.restored->point == DeclaredNotes::Point::kRestore && !own.restored->has_body;
    take_all_back(loop, *own.restored, has_siblings, progress);
    own.has_reached_point = true;
    if (own.restored->point != DeclaredNotes::Point::kAfterAStep) return;
    for (const auto& [name, open] : open_) {
      if (!open->going_back) continue;
      open->going_back->is_to_a_save_by_hand = true;
      if (open->file.sides().has_mark(fmt::format("late-{}", open->file.length())))
        doubts_.add(name, FileDoubt::kWrittenAfterSave);
    }
  });
}

void DeclaredFiles::take_all_back(uint64_t loop, Restored& restored, bool spares_later_saves, Progress progress) {
  flush_for_going_back();
  versions_.list_anew();
  for (auto& [name, note] : restored.files) {
    if (note.state == NoteState::kAdded) continue;
    const auto found = open_.find(name);
    if (found == open_.end()) {
      const bool is_known = awaited_.contains(name) || closed_.is_restored(name);
      if (!spares_later_saves || !is_known || note.state != NoteState::kOpen)
        take_back_closed(name, loop, note, progress);
    } else if (const OpenPointer open = found->second;
               note.state == NoteState::kGone || note.state == NoteState::kReopened) {
      take_back_removed(open, note);
    } else if (!spares_later_saves || !has_later_save(*open, loop, note, progress)) {
      take_back(*open, loop, note, progress);
      if (note.state == NoteState::kClosed) count_as_closed(open);
    }
  }
  for (const OpenPointer& open : open_files()) {
    if (!restored.files.contains(open->file.name())) take_back_unnoted(*open, loop, restored.files, progress);
    open->prologues.try_emplace(loop);
  }
}

// If no version has the noted bytes, the file keeps what it had, and `note` then says so.
std::optional<Version> DeclaredFiles::version_for(Open& open, DeclaredNote& note, Progress progress) {
  const OpenFile& file = open.file;
  const bool is_plain = note.state == NoteState::kPlain;
  if (note.bytes.length == 0) return Version{};
  if (!is_plain) {
    if (std::optional<Version> version = versions_.find(file.sides(), note, file.identity(), progress)) return version;
    // A source goes once the file contains it.
    if (open.file.begins_with(note.bytes, progress)) return open.file.copy_as_version(note.bytes, progress);
  }
  std::optional<Version> older;
  if (!open.going_back) older = older_bytes_of(file, is_plain ? note.bytes.length : UINT64_MAX, progress);
  if (!is_plain || !older || older->bytes.length < note.bytes.length) doubts_.add(file.name(), doubt_of_loss(note));
  note.state = NoteState::kOpen;
  note.bytes = older ? older->bytes : file.contents()->prefix(file.length(), progress).value_or(Prefix());
  return older;
}

void DeclaredFiles::take_back(Open& open, uint64_t loop, DeclaredNote& note, Progress progress) {
  OpenFile& file = open.file;
  if (note.evidence == DeclaredNote::Evidence::kBehindBuffer) doubts_.add(file.name(), FileDoubt::kBehindBuffer);
  if (note.evidence == DeclaredNote::Evidence::kRenamed) doubts_.add(file.name(), FileDoubt::kRenamedWhileOpen);
  if (file.has_failed() && file.keep_noted_bytes(progress)) versions_.list_anew();
  if (file.begins_with(note.bytes, progress) && (note.has_digest() || note.bytes.length == 0)) {
    file.cut_to(note.bytes, progress);
  } else if (const std::optional<Version> version = version_for(open, note, progress)) {
    file.refill(*version, file.length(), progress);
  }
  open.going_back = {loop, file.length()};
  open.prologues[loop] = note.prologue;
  provisional_doubts_.erase(file.name());
  open.must_end_as.reset();
  open.doubted_line.reset();
}

// A saved step had closed it, which the restart does not repeat. The program keeps its descriptor, through which
// a runtime may yet end a line.
void DeclaredFiles::count_as_closed(const OpenPointer& open) {
  open->file.disconnect();
  open_.erase(open->file.name());
  record_as_closed(*open, open->file.contents()->has_source());
}

// A process that has rejoined has opened it after that save. Otherwise the checkpoint is from before it was declared.
void DeclaredFiles::take_back_unnoted(Open& open, uint64_t loop, NotesByName& notes, Progress progress) {
  OpenFile& file = open.file;
  if (open.going_back) return;
  if (open.incarnation != incarnation_) return take_back(open, loop, notes[file.name()], progress);
  const std::optional<Version> older = older_bytes_of(file, UINT64_MAX, progress);
  if (!older) return;
  file.refill(*older, file.length(), progress);
  open.going_back = {loop, 0};
  provisional_doubts_[file.name()] = FileDoubt::kUnnoted;
}

void DeclaredFiles::take_back_closed(const std::string& name, uint64_t loop, const DeclaredNote& note,
                                     Progress progress) {
  if (note.state == NoteState::kPlain) return;
  if (note.owner == NoteOwner::kThisRankIfNoneOpens) inherited_.insert(name);
  const ClosedFiles::Record* const closed = closed_.find(name);
  const bool is_own =
      note.owner == NoteOwner::kThisRank || (closed && closed->origin == ClosedFiles::Record::Origin::kOpened);
  if (note.state == NoteState::kOpen || !is_own) {
    if (note.has_digest()) awaited_[name] = {note, loop};
    return;
  }
  awaited_.erase(name);
  provisional_doubts_.erase(name);
  if (!closed_.take_back(name, note, versions_, progress))
    doubts_.add(name, note.has_digest() ? doubt_of_loss(note) : FileDoubt::kChanged);
}

// The set-up has opened it again, but the steps that closed it and then removed or changed it are not repeated.
void DeclaredFiles::take_back_removed(const OpenPointer& open, const DeclaredNote& note) {
  OpenFile& file = open->file;
  file.disconnect();
  open_.erase(file.name());
  if (note.state == NoteState::kGone) {
    file.sides().retire(file.identity().inode);
  } else {
    file.sides().give_name_back(file.identity().inode, file.older());
    doubts_.add(file.name(), FileDoubt::kChanged);
  }
  provisional_doubts_.erase(file.name());
  DeclaredNote own = note;
  own.owner = NoteOwner::kThisRank;
  closed_.put(file.name(), {own});
}

void DeclaredFiles::pass_point(uint64_t loop, Progress progress) {
  locked("take a declared file back", [&] {
    Loop& own = loops_[loop];
    added_.after_first_step();
    if (own.restored && !own.has_reached_point) {
      flush_for_going_back();
      versions_.list_anew();
      for (const auto& [name, note] : own.restored->files) {
        if (const auto open = open_.find(name); open != open_.end() && note.has_digest())
          make_up_for_point(*open->second, loop, note, progress);
        else if (open == open_.end() && note.state != NoteState::kAdded && !closed_.find(name))
          take_back_closed(name, loop, note, progress);
      }
    }
    if (own.restored && own.has_reached_point) look_for_repeated_lines(loop, *own.restored);
    own.restored.reset();
  });
}

// No call need mark the point of a save by hand. So a heading at the top of the body may have been written again, or
// what a step had written before its own save.
void DeclaredFiles::look_for_repeated_lines(uint64_t loop, const Restored& restored) {
  using enum DeclaredNotes::Point;
  if (restored.point != kRestore && restored.point != kWithinTheStep) return;
  flush_open_files();
  for (const auto& [name, open] : open_) {
    if (!open->going_back || open->going_back->loop != loop) continue;
    const uint64_t base = open->going_back->length;
    const uint64_t first = std::min(open->prologues[loop].begin, base);
    const std::string fresh = open->file.bytes_within(base, open->file.length());
    const std::string saved =
        open->file.bytes_within(restored.point == kRestore ? first : base - std::min(base, kFileBlockBytes), base);
    const std::optional<size_t> place = only_place_of_first_line(fresh, saved);
    if (place && (restored.point == kRestore ? *place == 0 : fresh.starts_with(saved.substr(*place))))
      open->doubted_line = {base, fresh.substr(0, fresh.find('\n') + 1)};
  }
}

// A file that was open at a save is closed only after that save's point.
void DeclaredFiles::make_up_for_points(Open& open) {
  for (auto& [loop, each] : loops_) {
    if (!each.restored || each.has_reached_point) continue;
    const auto note = each.restored->files.find(open.file.name());
    if (note == each.restored->files.end() || note->second.state != NoteState::kOpen) continue;
    versions_.list_anew();
    make_up_for_point(open, loop, note->second, kUninterrupted);
    each.restored->files.erase(note);
  }
}

// The point has not come, as when the last step has been saved. What the body has written since the restore is its
// prologue, which the noted bytes have already, and then what follows the steps.
void DeclaredFiles::make_up_for_point(Open& open, uint64_t loop, DeclaredNote note, Progress progress) {
  OpenFile& file = open.file;
  const bool has_gone_back = open.going_back && open.going_back->loop == loop;
  if (has_later_save(open, loop, note, progress)) return;
  const uint64_t base = open.going_back ? open.going_back->length : 0;
  const uint64_t written = file.length() - std::min(base, file.length());
  const bool is_known = note.prologue.end != Prologue::kUnknown;
  const uint64_t repeated = is_known ? note.prologue.end - note.prologue.begin : 0;
  open.prologues[loop] = note.prologue;
  if (has_gone_back && (written == 0 || repeated == 0)) return;
  if (note.evidence == DeclaredNote::Evidence::kBehindBuffer) doubts_.add(file.name(), FileDoubt::kBehindBuffer);
  const std::optional<Version> version = version_for(open, note, progress);
  if (!version) return;
  const bool is_comparable = is_known && (has_gone_back || !open.going_back);
  const std::optional<uint64_t> dropped = is_comparable ? repeated_bytes(file, base, *version, note) : std::nullopt;
  if (written != 0 && !dropped) provisional_doubts_[file.name()] = FileDoubt::kUnplaced;
  file.refill(*version, base + dropped.value_or(0), progress);
  open.going_back = {loop, version->bytes.length};
}

// The point has passed. Nothing says which of the bytes that the program will now write are there already.
void DeclaredFiles::resume_late(Open& open) {
  const std::string& name = open.file.name();
  const auto awaited = awaited_.extract(name);
  const ClosedFiles::Record* const closed = closed_.find(name);
  if (!awaited && !closed_.is_restored(name)) return;
  DeclaredNote note = awaited ? awaited.mapped().note : closed->note;
  if (note.state == NoteState::kClosed) open.must_end_as = note;
  if (note.state != NoteState::kOpen) return;
  versions_.list_anew();
  take_back(open, awaited.mapped().loop, note, kUninterrupted);
  provisional_doubts_[name] = FileDoubt::kOpenedLate;
}

// A later job may have more to do than the earlier one, and so write other bytes for a good reason.
bool DeclaredFiles::is_before_first_step_of_restart() const {
  return std::ranges::any_of(loops_, [](const auto& each) {
    const Loop& loop = each.second;
    return loop.restored && loop.restored->is_of_this_job && loop.stage == Loop::Stage::kBeforeAnyCall;
  });
}

// Every member is past the point by now, so a file that none has touched is now this one's.
void DeclaredFiles::judge_unopened(uint64_t loop) {
  for (auto& [name, awaited] : awaited_) {
    DeclaredNote& note = awaited.note;
    if (awaited.loop != loop || note.owner != NoteOwner::kThisRankIfNoneOpens) continue;
    note.owner = NoteOwner::kWhoeverOpens;
    const FileFacts facts = FileFacts::of(name);
    if (!facts.is_as(facts_at_restore_[name]) || is_on_another_machine(note.machine)) continue;
    if (note.state == NoteState::kClosed && facts.inode == note.inode && facts.written_at == note.written_at) {
      ClosedFiles::Record record{note, ClosedFiles::Record::Origin::kRestored};
      record.note.owner = NoteOwner::kThisRank;
      closed_.put(name, std::move(record));
    }
    if (facts.length == note.bytes.length) continue;
    doubts_.add(name, facts.length < note.bytes.length ? FileDoubt::kLost : FileDoubt::kOfFormerRank);
  }
}

}  // namespace halyard::checkpoint
