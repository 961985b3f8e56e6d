#include "checkpoint/files/file_history.h"

#include <algorithm>
#include <bit>

#include "base/digest.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

using How = FileEvent::How;

uint64_t key_of_name(const std::string& name) { return digest(std::as_bytes(std::span(name))); }

bool leaves_bytes(std::optional<How> how) {
  return how == How::kRead || how == How::kWritable || how == How::kMadeBefore;
}

std::string_view folder_in(std::string_view name) { return name.substr(0, name.rfind('/') + 1); }

}  // namespace

void for_each_part_of_move(const FileEvent& move, FunctionRef<void(const FileEvent&)> visit) {
  const bool is_link = (move.flags & FileEvent::kKeepsSource) != 0;
  FileEvent part{.how = How::kRead, .device = move.device, .found = move.source, .tick = move.tick, .time = move.time};
  part.flags = is_link ? FileEvent::kHasLinks | FileEvent::kKeepsSource : FileEvent::kIsMoved;
  visit(part);
  if ((move.flags & FileEvent::kIsOnlyRead) != 0) return;
  part.how = How::kRemoved;
  part.flags = move.flags & FileEvent::kKeepsSource;
  if (!is_link) visit(part);
  part.how = How::kReplaced;
  part.found = move.found;
  part.made_at = move.made_at;
  visit(part);
}

// A process that rejoins goes back over its own output too. What its set-up has made and holds open, no other will
// make.
void FileHistory::begin_life(uint64_t life, bool has_gone_back, WorkStart start) {
  has_gone_back_ = has_gone_back;
  era_ = {life, 0};
  start_ = start;
  std::erase_if(files_, [](const auto& each) { return !each.second.writable; });
  noted_.clear();
  read_.clear();
  unsettled_.clear();
  cleared_.clear();
  to_look_at_.clear();
  for (auto& [name, file] : files_) {
    const File old = std::exchange(file, {});
    const bool is_of_set_up = old.changed_tick < first_step_tick_ && old.note.whole_tick != 0;
    file.writable = old.writable;
    file.note.marks = old.note.marks & (WatchNote::kPrivate | WatchNote::kLeftOut);
    if (is_of_set_up) file.note = old.note;
    if (is_of_set_up) file.story[era_].marks = Deeds::kUntouched;
    noted_.insert(name);
    to_look_at_.insert(name);
  }
  first_ticks_.clear();
  forms_.clear();
  noted_in_set_up_ = 0;
}

bool FileHistory::is_in_steps(uint64_t tick) const {
  return std::ranges::any_of(first_ticks_, [=](const auto& loop) { return loop.second <= tick; });
}

FileHistory::File& FileHistory::touch(const std::string& name, const FileEvent& event) {
  File& file = files_[name];
  if (!file.first_call) {
    file.first_call = event.how;
    file.first_found = event.found;
    file.first_tick = event.tick;
    file.first_era = era_.number;
    file.is_first_moved = (event.flags & FileEvent::kIsMoved) != 0;
    const bool may_be_input = event.how == How::kMadeBefore || (event.found.length > 0 && leaves_bytes(event.how));
    if (may_be_input && !has_gone_back_ && inputs_.size() < kMostNotedFiles &&
        (!event.found.has_whole_seconds() ||
         file_system_.is_settled(name, event.found, event.time, file_system_.steady_time())))
      inputs_.emplace(key_of_name(name), version_of(event.found));
  }
  return file;
}

void FileHistory::on_event(const std::string& name, const FileEvent& event) {
  File& file = touch(name, event);
  if ((event.flags & FileEvent::kIsPrivate) != 0) file.note.marks |= WatchNote::kPrivate;
  file.has_links |= (event.flags & FileEvent::kHasLinks) != 0;
  const bool appends = (event.flags & FileEvent::kAppends) != 0;
  if (event.how == How::kUpdated && file.writable && file.writable->is_surely_seen && file.writable->tick != 0)
    file.writable.reset();
  if (event.how != How::kWrittenOver) settle_writable(name, file, event.found, event.tick);
  switch (event.how) {
    case How::kRead:
      return on_read(name, file, event);
    case How::kReplaced:
    case How::kRemoved:
      return on_whole(name, file, event);
    case How::kMadeBefore:
      file.story[era_].marks |= Deeds::kUpdated;
      return void(noted_.insert(name));
    case How::kMapped:
      file.is_mapped = true;
      [[fallthrough]];
    case How::kUpdated:
      return on_update(name, file, event.tick, appends, event.found.length);
    case How::kWrittenOver:
      to_look_at_.insert(name);
      return on_written_over(name, file, event);
    default:
      if (appends) file.story[era_].marks |= Deeds::kOpenedToAppend;
      const bool is_surely_seen = appends || (event.flags & FileEvent::kIsTracked) != 0;
      if (!is_surely_seen && event.found.has_whole_seconds() &&
          !file_system_.is_settled(name, event.found, event.time, event.time))
        return on_update(name, file, event.tick, false, event.found.length);
      if (!file.writable || file.writable->tick != 0)
        file.writable = {
            .stamp = event.found, .tick = event.tick, .appends = appends, .is_surely_seen = is_surely_seen};
      to_look_at_.insert(name);
  }
}

// A file that it lacked may be one that a calm run has moved.
void FileHistory::on_folder_moved(const std::string& from, const FileEvent& event) {
  const std::vector<std::string> within(noted_.lower_bound(from + '/'), noted_.lower_bound(from + char{'/' + 1}));
  for (const std::string& name : within) {
    if (const File& file = files_.at(name); file.note.whole_tick >= event.tick || thinned_.contains(form_of_name(name)))
      continue;
    for (const How how : {How::kRead, How::kRemoved})
      on_event(name, {.how = how, .tick = event.tick, .time = event.time});
  }
}

void FileHistory::note_linked_write(const std::string& name, File& file, uint64_t tick) {
  if (!file.has_links) return;
  uint64_t& first = file.story[era_].linked_write_tick;
  if (first == 0) first = tick;
  warn(name, FileDoubt::kLinked);
}

void FileHistory::on_read(const std::string& name, File& file, const FileEvent& event) {
  Deeds& deeds = file.story[era_];
  if (!deeds.first_read && !deeds.first_whole) {
    deeds.first_read = Sight::of(event, machine_);
    if (event.found.length == 0) deeds.marks |= Deeds::kReadNothing;
  }
  if ((event.flags & FileEvent::kKeepsSource) != 0 && deeds.link_tick == 0) deeds.link_tick = event.tick;
  if (deeds.link_tick == event.tick && deeds.linked_write_tick == event.tick) risks_.erase(name);
  if (file.note.whole_tick != event.tick) file.use = File::Use::kReadBack;
  if (!has_gone_back_ || !is_in_steps(event.tick)) return;
  deeds.marks |= Deeds::kReadInSteps;
  if (read_.size() < kMostNotedFiles) read_.insert(name);
}

void FileHistory::on_whole(const std::string& name, File& file, const FileEvent& event) {
  Deeds& deeds = file.story[era_];
  const bool removes = event.how == How::kRemoved;
  const bool is_just_after_restore = event.tick == tick_after_save_by_hand_;
  deeds.marks |= removes ? Deeds::kRemoved : Deeds::kReplaced;
  deeds.first_whole = earlier_whole(deeds.first_whole, Sight::of(event, machine_));
  file.has_links = (event.flags & FileEvent::kHasLinks) != 0;
  file.note.marks &= ~uint64_t{WatchNote::kLink};
  if ((event.flags & FileEvent::kKeepsSource) != 0) file.note.marks |= WatchNote::kLink;
  note_linked_write(name, file, event.tick);
  if (removes && is_just_after_restore && event.found.exists() && deeds.has(Deeds::kSkipped)) cleared_.insert(name);
  const bool thins = removes && is_in_steps(event.tick) && !is_just_after_restore && file.note.tick() != 0 &&
                     file.note.tick() < event.tick && !file.note.has(WatchNote::kPrivate);
  if (file.use == File::Use::kReadBack && is_in_steps(event.tick) && !removes) warn(name, FileDoubt::kCountedAgain);
  if (file.use != File::Use::kReadBack && file.note.update_tick == event.tick) risks_.erase(name);
  if (removes && file.first_call == How::kWritable && file.first_found.length == 0 && file.first_tick == event.tick &&
      is_in_steps(event.tick) && file.use == File::Use::kReadBack)
    warn(name, FileDoubt::kReadBeforeMade);
  file.use = thins ? File::Use::kThinned : removes ? File::Use::kRemoved : File::Use::kPlain;
  if (file.writable && file.writable->tick != 0) file.writable.reset();
  note_change(name, file, event.tick);
  deeds.whole_tick = file.note.whole_tick = event.tick;
}

// Another rank may make the file anew in each step, so only what goes on from step to step draws a warning.
void FileHistory::on_update(const std::string& name, File& file, uint64_t tick, bool appends, uint64_t length) {
  Deeds& deeds = file.story[era_];
  deeds.marks |= appends ? Deeds::kAppended : Deeds::kUpdated;
  const bool goes_on = file.note.tick() != 0 && file.note.tick() < tick && is_in_steps(tick);
  const bool is_first_line =
      file.note.tick() == 0 && (length == 0 || file_system_.is_older_than(name, file.first_found, start_));
  if (appends && (is_first_line || (goes_on && (length > file.length_at_append || file.note.whole_tick != 0))))
    warn(name, FileDoubt::kAppended);
  if (!appends && goes_on)
    warn(name, file.use == File::Use::kReadBack ? FileDoubt::kCountedAgain : FileDoubt::kAddedAgain);
  if (appends) file.length_at_append = length;
  note_linked_write(name, file, tick);
  note_change(name, file, tick);
  deeds.update_tick = std::max(deeds.update_tick, tick);
  file.note.update_tick = std::max(file.note.update_tick, tick);
  if (file.note.whole_tick != tick) updated_.insert(name);
}

void FileHistory::on_written_over(const std::string& name, File& file, const FileEvent& event) {
  Deeds& deeds = file.story[era_];
  Deeds::Cover& cover = deeds.cover;
  if (file.writable && file.writable->tick != 0) file.writable.reset();
  if (cover.tick == event.tick && !cover.extent.covers(cover.length)) {
    cover.extent.add(event.extent);
    cover.length = event.length;
    cover.sight.time = event.time;
    cover.sight.date = event.made_at;
  } else if (cover.tick == 0 || (!cover.extent.covers(cover.length) && event.extent.covers(event.length))) {
    cover = {event.tick, event.length, event.extent, Sight::of(event, machine_)};
  }
  // Other ranks may have written the rest.
  if (event.extent.low == 0) deeds.whole_tick = file.note.whole_tick = event.tick;
  if (event.extent.covers(event.length) && file.use != File::Use::kReadBack) risks_.erase(name);
}

// Of the files that steps write once, only the first are noted, and then ever fewer of each form, whose loss shows that
// of the rest. A restart repeats no other call on such a file.
void FileHistory::note_change(const std::string& name, File& file, uint64_t tick) {
  file.changed_tick = std::max(file.changed_tick, tick);
  to_look_at_.insert(name);
  if (noted_.contains(name)) return;
  const auto is_sample = [&] {
    const uint64_t form = form_of_name(name);
    return (forms_.size() < kMostFormsOfNames || forms_.contains(form)) && std::has_single_bit(++forms_[form].unnoted);
  };
  noted_in_set_up_ += !is_in_steps(tick);
  if (noted_.size() < kMostNotedFiles + noted_in_set_up_ || file.first_tick < tick || !is_in_steps(tick) || is_sample())
    noted_.insert(name);
  else
    lacks_files_ = true;
}

void FileHistory::note_thinning(const std::string& name) {
  if (thinned_.size() < kMostNotedFiles) thinned_.insert(form_of_name(name));
}

void FileHistory::settle_writable(const std::string& name, File& file, const Stamp& found, uint64_t tick) {
  if (!file.writable || file.writable->stamp == found) return;
  const Writable before = *file.writable;
  file.writable->stamp = found;
  if (before.tick != 0) file.writable.reset();
  // A new link or mode changes only the ctime.
  if (found.length != before.stamp.length || found.written_at != before.stamp.written_at ||
      found.inode != before.stamp.inode)
    on_update(name, file, before.tick != 0 ? before.tick : tick, before.appends, before.stamp.length);
}

void FileHistory::refresh(const std::string& name, File& file) {
  file.note.machine = file_system_.machine_of(name);
  file.note.marks |= WatchNote::kUnsettled;
  file.note.digest = 0;
  unsettled_[name] = file_system_.steady_time();
}

void FileHistory::look(std::span<const HeldFile> held, uint64_t tick) {
  std::map<std::string, const HeldFile*> all;
  for (const std::string& name : to_look_at_) all[name] = nullptr;
  for (const HeldFile& each : held) all[each.name] = &each;
  for (const auto& [name, open] : all) {
    const Stamp found = open ? open->stamp : file_system_.stamp_of(name);
    File& file = touch(name, {.how = How::kWritable, .found = found, .tick = tick});
    if (open && file.writable && file.writable->tick == 0 && file.writable->offset != open->offset &&
        file.writable->stamp == found && found.has_whole_seconds())
      on_update(name, file, tick, false, found.length);
    if (open && open->is_unflushed && open->appends) on_update(name, file, tick, true, found.length);
    if (open && file.writable) file.writable->appends |= open->appends;
    if (file.writable && file.writable->tick != 0 && open) file.writable->tick = tick;
    settle_writable(name, file, found, tick);
    file.writable.reset();
    file.note.marks &= ~uint64_t{WatchNote::kOpen | WatchNote::kUnflushed | WatchNote::kMapped};
    if (open) {
      file.writable = {.stamp = found, .offset = open->offset, .appends = open->appends};
      file.note.marks |= WatchNote::kOpen | (open->is_unflushed ? uint64_t{WatchNote::kUnflushed} : 0);
      if (open->is_mapped) file.note.marks |= WatchNote::kMapped;
      noted_.insert(name);
    }
    if (!file.is_restored || to_look_at_.contains(name)) file.note.stamp = found;
    if (noted_.contains(name)) refresh(name, file);
    if (found.exists() && !open && is_in_steps(file.changed_tick) && !file.note.has(WatchNote::kPrivate))
      if (const uint64_t form = form_of_name(name); forms_.size() < kMostFormsOfNames || forms_.contains(form))
        if (std::string& first = forms_[form].first_snapshot; first.empty()) first = name;
    const bool is_taken_away = file.use != File::Use::kRemoved && !file.is_restored && is_in_steps(file.changed_tick);
    if (!found.exists() && (file.use == File::Use::kThinned || is_taken_away) && !file.note.has(WatchNote::kPrivate))
      note_thinning(name);
    // Scratch under a name of its own is of no interest once it has gone. Nor is shared memory, as MPI makes it.
    const bool is_scratch =
        file.note.has(WatchNote::kPrivate) || (file.is_mapped && file.first_tick == file.changed_tick);
    if (!found.exists() && is_scratch && !file.is_restored) {
      for (std::set<std::string>* names : {&noted_, &read_, &updated_, &cleared_}) names->erase(name);
      unsettled_.erase(name);
      files_.erase(name);
    }
  }
  to_look_at_.clear();
  for (const HeldFile& each : held) to_look_at_.insert(each.name);
}

void FileHistory::leave_out(const std::string& name) { files_[name].note.marks |= WatchNote::kLeftOut; }

void FileHistory::begin_steps(uint64_t loop, uint64_t tick) {
  first_ticks_[loop] = tick;
  first_step_tick_ = std::min(first_step_tick_, tick);
}

// A link may have been written under its other name, which has gone since.
uint64_t FileHistory::marks_of_comparison(const std::string& name, const WatchNote& note, bool may_be_altered) {
  const Stamp found = file_system_.stamp_of(name);
  if (note.stamp.exists() && file_system_.is_elsewhere(note, found)) return Deeds::kUnlike | Deeds::kElsewhere;
  if (found.exists() && note.stamp.exists() && found.length == 0 && note.stamp.length == 0) return Deeds::kAsSaved;
  if (found == note.stamp &&
      (!note.has(WatchNote::kUnsettled) || (note.digest != 0 && note.digest == file_system_.digest_of(name))))
    return Deeds::kAsSaved;
  const bool is_gone = note.stamp.exists() && (!found.exists() || found.length < note.stamp.length);
  const bool is_altered = (may_be_altered || note.has(WatchNote::kLink)) && found.exists() &&
                          note.stamp.written_at != 0 &&
                          (found.length != note.stamp.length || found.written_at != note.stamp.written_at);
  return Deeds::kUnlike | (is_gone ? uint64_t{Deeds::kGone} : 0) | (is_altered ? uint64_t{Deeds::kAltered} : 0);
}

// What only the first start or step 0 has made is skipped as much as the steps are.
void FileHistory::skip_file(const std::string& name, const SavedHistory::File& saved, uint64_t tick,
                            const SavedHistory& all) {
  File& file = files_[name];
  const WatchNote& note = saved.note;
  for (const auto& [era, deeds] : saved.story)
    if (era.life != era_.life) file.story[era] = deeds;
  noted_.insert(name);
  file.note.marks |= note.marks & WatchNote::kLeftOut;
  uint64_t marks = 0;
  if (note.has(WatchNote::kUnflushed)) marks |= Deeds::kWasUnflushed;
  if (note.has(WatchNote::kPrivate | WatchNote::kMapped)) marks |= Deeds::kPrivate;  // libraries map such files
  has_lost_a_private_file_ |= note.has(WatchNote::kPrivate) && note.stamp.exists() &&
                              note.has(WatchNote::kChangedInLoop | WatchNote::kUnflushed);
  const bool is_repeated = file.first_call && (file.first_call != How::kMadeBefore || file.note.tick() != 0);
  const bool is_skipped =
      note.has(WatchNote::kChangedInLoop) || (note.tick() != 0 && !is_repeated && !file.is_restored);
  if (marks == 0 && !is_skipped) return;
  Deeds& deeds = file.story[era_];
  deeds.marks = marks;
  if (!is_skipped) return;
  // Another job may have run in between. But a copy of the job's folder has other dates.
  const bool may_be_altered = !all.is_of_this_job && (all.folder == file_system_.own_folder() || name.starts_with('/'));
  deeds.marks |= Deeds::kSkipped | marks_of_comparison(name, note, may_be_altered);
  if (note.has(WatchNote::kOpen)) deeds.marks |= Deeds::kWasOpen;
  deeds.saved_whole_tick = note.whole_tick;
  deeds.saved_update_tick = note.update_tick;
  deeds.saved_length = note.stamp.length;
  if (deeds.has(Deeds::kAsSaved)) deeds.as_saved_tick = note.tick();
  if (note.has(WatchNote::kChangedInLoop)) file.changed_tick = tick;
  const uint64_t own_marks = file.note.marks & (WatchNote::kLeftOut | WatchNote::kOpen | WatchNote::kUnflushed);
  file.note = note;
  file.note.marks =
      own_marks | (note.marks & (WatchNote::kPrivate | WatchNote::kMapped | WatchNote::kLink | WatchNote::kUnsettled));
  file.is_restored = true;
  unsettled_.erase(name);
  if (all.is_of_this_job || !deeds.has(Deeds::kGone) || file_system_.stamp_of(name).exists()) return;
  // Between two jobs, the user may well have put the output elsewhere.
  deeds.marks &= ~uint64_t{Deeds::kGone};
  file.note.stamp = {};
  if (!deeds.has(Deeds::kPrivate)) taken_away_.insert(name);
}

// Another process may move the snapshots away as they come, and then would not spare the first.
void FileHistory::look_for_first_snapshots() {
  for (const auto& [form, known] : forms_) {
    const auto first = files_.find(known.first_snapshot);
    if (first != files_.end() && first->second.note.stamp.exists() && !thinned_.contains(form) &&
        !file_system_.stamp_of(first->first).exists())
      note_thinning(first->first);
  }
}

// What a calm run's set-up replaces is always noted. Steps may replace a file that is not.
void FileHistory::mark_what_was_emptied(const SavedHistory& saved) {
  const Era before{era_.life, era_.number - 1};
  for (auto& [name, file] : files_) {
    const auto deeds = file.story.find(before);
    if (deeds == file.story.end() || !deeds->second.first_whole || !file.first_found.exists()) continue;
    if (deeds->second.has(Deeds::kReplaced) ? before.number == 0 && !saved.files.contains(name)
                                            : !file_system_.stamp_of(name).exists())
      file.story[era_].marks |= Deeds::kEmptiedEarly;
  }
}

void FileHistory::skip(const SavedHistory& saved, uint64_t tick, bool is_by_hand) {
  if (!has_gone_back_) inputs_.clear();  // this life has not found them as a calm run does
  has_gone_back_ = true;
  if (era_.number++ == 0) start_ = saved.start;
  inputs_.insert(saved.inputs.begin(), saved.inputs.end());
  lacks_files_ |= saved.lacks_files;
  finds_all_noted_ &= !saved.lacks_files;
  thinned_.insert(saved.thinned.begin(), saved.thinned.end());
  tick_after_save_by_hand_ = is_by_hand ? tick : 0;
  for (const auto& [name, file] : saved.files) skip_file(name, file, tick, saved);
  mark_what_was_emptied(saved);
}

// A later date on another file of its folder shows that the file system's clock has gone on. An open file that is only
// appended to shows any change by its length.
void FileHistory::settle_stamps() {
  std::map<std::string_view, int64_t> latest;
  for (const auto& [name, seen_at] : unsettled_) {
    int64_t& date = latest[folder_in(files_.find(name)->first)];
    date = std::max(date, files_.at(name).note.stamp.changed_at);
  }
  std::erase_if(unsettled_, [&](const auto& each) {
    const auto& [name, seen_at] = each;
    File& file = files_.at(name);
    const Stamp& stamp = file.note.stamp;
    const bool is_settled = !stamp.exists() || stamp.changed_at < latest.at(folder_in(name)) ||
                            (file.writable && file.writable->appends) ||
                            file_system_.is_settled(name, stamp, seen_at, file_system_.steady_time());
    if (is_settled) file.note.marks &= ~uint64_t{WatchNote::kUnsettled};
    if (!is_settled && !file.writable && file.note.digest == 0) file.note.digest = file_system_.digest_of(name);
    return is_settled;
  });
}

SavedHistory FileHistory::save(uint64_t loop, uint64_t tick) {
  settle_stamps();
  look_for_first_snapshots();
  for (const std::string& name : std::exchange(cleared_, {}))
    if (File& file = files_.at(name); !file.note.stamp.exists()) file.story[era_].marks |= Deeds::kCleared;
  const auto first = first_ticks_.find(loop);
  SavedHistory saved{
      .tick = tick, .lacks_files = lacks_files_, .thinned = thinned_, .start = start_, .inputs = inputs_};
  saved.folder = file_system_.own_folder();
  const auto add = [&](const std::string& name) {
    const File& file = files_.at(name);
    SavedHistory::File own{file.note, has_gone_back_ ? story_of(name, file) : Story()};
    if (first != first_ticks_.end() && file.changed_tick >= first->second) own.note.marks |= WatchNote::kChangedInLoop;
    if (has_gone_back_ && !is_worth_saving(own.story, era_.life))
      std::erase_if(own.story, [&](const auto& each) { return each.first.life == era_.life; });
    if (own.note.tick() != 0 || own.note.has(WatchNote::kUnflushed) || !own.story.empty())
      saved.files.emplace_hint(saved.files.end(), name, std::move(own));
  };
  std::ranges::for_each(noted_, add);
  std::ranges::for_each(read_, add);
  return saved;
}

Story FileHistory::story_of(const std::string& name, const File& file) {
  Story story = file.story;
  uint64_t marks = file.note.has(WatchNote::kLeftOut) ? uint64_t{Deeds::kExempt} : 0;
  if (leaves_bytes(file.first_call)) {
    const Stamp& found = file.first_found;
    if (const auto input = inputs_.find(key_of_name(name));
        input != inputs_.end() && input->second == version_of(found) && !(file.is_first_moved && file.first_era == 0))
      story[{era_.life, file.first_era}].marks |= Deeds::kUntouched;
    else if (found.exists() && file_system_.is_older_than(name, found, start_))
      marks |= Deeds::kUntouched;
    else if (found.length == 0 && finds_all_noted_ && file.first_call != How::kMadeBefore)
      marks |= found.exists() ? Deeds::kFoundEmpty : Deeds::kFoundMissing;
  }
  if (marks != 0) story[{era_.life, 0}].marks |= marks;
  return story;
}

void FileHistory::for_each_story(const Habits& of_all_ranks, FunctionRef<void(const std::string&, Story)> visit) {
  for (const auto& [name, file] : files_) {
    Story story = story_of(name, file);
    for (auto& [era, deeds] : story)
      if (of_all_ranks.lacks_files && deeds.has(Deeds::kEmptiedEarly)) deeds.marks |= Deeds::kSkipped | Deeds::kUnlike;
    if (std::ranges::binary_search(of_all_ranks.thinned, form_of_name(name)))
      story[{era_.life}].marks |= Deeds::kThinned;
    const auto is_updated = [](const auto& each) { return each.second.has(Deeds::kUpdated | Deeds::kAppended); };
    if (std::ranges::any_of(story, is_updated) && needs_other_ranks(story, era_.life) &&
        !file_system_.stamp_of(name).exists())
      story[{era_.life}].marks |= Deeds::kMissing;
    visit(name, std::move(story));
  }
}

std::optional<Stamp> FileHistory::first_stamp_of(const std::string& name) const {
  const auto file = files_.find(name);
  const bool was_there = file != files_.end() && file->second.first_call && file->second.first_found.exists();
  return was_there ? std::optional(file->second.first_found) : std::nullopt;
}

std::vector<std::string> FileHistory::outputs() const {
  std::vector<std::string> names;
  for (const auto& [name, file] : files_)
    if (file.note.has(WatchNote::kLeftOut) || (file.changed_tick != 0 && !private_since(name))) names.push_back(name);
  return names;
}

bool FileHistory::was_emptied(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && std::ranges::any_of(file->second.story, [&](const auto& each) {
           return each.first.life == era_.life && each.second.has(Deeds::kReplaced | Deeds::kRemoved);
         });
}

bool FileHistory::has_written(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && (file->second.changed_tick != 0 || file->second.writable);
}

bool FileHistory::removes_anothers(const std::string& name, const FileEvent& event) const {
  return event.how == How::kRemoved && event.found.exists() && is_in_steps(event.tick) && !has_written(name);
}

bool FileHistory::writes_anothers(const std::string& name, const FileEvent& event) const {
  const bool writes = event.how == How::kWritable || event.how == How::kUpdated || event.how == How::kReplaced;
  return writes && event.found.exists() && !has_written(name);
}

bool FileHistory::is_left_out(const std::string& name) const {
  const auto file = files_.find(name);
  return file != files_.end() && file->second.note.has(WatchNote::kLeftOut);
}

std::optional<uint64_t> FileHistory::private_since(const std::string& name) const {
  const auto file = files_.find(name);
  if (file == files_.end() || !file->second.note.has(WatchNote::kPrivate) || file->second.note.whole_tick == 0)
    return std::nullopt;
  return file->second.first_tick;
}

std::vector<WrittenFile> FileHistory::written_files() const {
  std::vector<WrittenFile> written;
  for (const std::string& name : noted_) {
    const File& file = files_.at(name);
    if (file.note.tick() != 0 && file.note.stamp.exists() && !file.note.has(WatchNote::kPrivate | WatchNote::kLeftOut))
      written.push_back({name, file.note.tick() >= first_step_tick_, file.first_found.exists()});
  }
  return written;
}

void FileHistory::warn(const std::string& name, FileDoubt risk) {
  if (risks_.size() < kMostNotedFiles) risks_.emplace(name, risk);
}

FileDoubts FileHistory::risks() const {
  FileDoubts risks = risks_;
  std::erase_if(risks, [&](const auto& each) {
    const auto file = files_.find(each.first);
    return file == files_.end() || (!file->second.note.stamp.exists() && each.second != FileDoubt::kReadBeforeMade) ||
           file->second.note.has(WatchNote::kPrivate | WatchNote::kLeftOut);
  });
  return risks;
}

}  // namespace halyard::checkpoint
