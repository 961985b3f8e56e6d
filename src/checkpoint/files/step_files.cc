#include "checkpoint/files/step_files.h"

#include <algorithm>

#include "checkpoint/files/open_watch.h"
#include "checkpoint/files/samples.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

using How = Opening::How;

namespace {

std::string series_of(std::string name) {
  std::erase_if(name, [](char letter) { return letter >= '0' && letter <= '9'; });
  return name;
}

// A write dates a file before it lengthens it, and another thread or rank can open it in between.
bool may_be_inside_an_append(const Opening& earlier, const Opening& later) {
  return earlier.how == How::kAppending && later.length == earlier.length;
}

}  // namespace

void StepFiles::begin(const std::string& name, const FileNote& note) {
  files_[name] = {.found = Found{static_cast<uint64_t>(facts_of_file(name).st_size), note},
                  .number = openings_,
                  .is_carried = true,
                  .appends = note.appends != 0};
}

void StepFiles::begin_whole(const std::string& name, const FileNote& note, Loss loss) {
  File& file = files_.try_emplace(name, File{.number = openings_}).first->second;
  file.is_whole = true;
  const bool was_lost = note.kind == FileNote::Kind::kLost;
  file.is_lost = loss.is_by_set_up || loss.new_folder || (was_lost && !note.is_only_missing());
  file.is_missing = !file.is_lost && (loss.is_unexplained || was_lost);
  file.awaits_cut = note.is_written_over();
  if (note.is_thinned()) note_thinning(name);
  file.loss = std::move(loss);
}

void StepFiles::note_thinning(const std::string& name) {
  if (thinned_.size() < kMostFirstOpenings) thinned_.insert(series_of(name));
}

// Steps that keep only the last few, and whoever moves them away, go on doing so. A wrapper clears a series once. A
// process that ends may remove a scratch file of its own, or a folder that the next one does not make again.
void StepFiles::judge_missing(FileDoubts& doubts) {
  std::map<std::string, std::vector<std::string>> missing;
  for (const auto& [name, file] : files_)
    if (file.is_missing && facts_of_file(name).st_mode == 0) missing[series_of(name)].push_back(name);
  if (missing.empty()) return;
  std::set<std::string> continued;
  for (const auto& [name, file] : files_) {
    if (!file.is_made_here || !missing.contains(series_of(name))) continue;
    continued.insert(series_of(name));
    if (facts_of_file(name).st_mode == 0) note_thinning(name);
  }
  for (const auto& [series, names] : missing) {
    if (names.size() < 2 || thinned_.contains(series)) continue;
    for (const std::string& name : names)
      if (continued.contains(series) || facts_of_file(name.substr(0, name.rfind('/') + 1)).st_mode != 0)
        doubts.emplace(name, FileDoubt::kCleared);
  }
}

// Another rank has written it again. Or the repeated steps make its folder anew, and so it was they before.
bool StepFiles::is_loss_harmless(const std::string& name, const File& file) {
  const std::optional<Folder>& folder = file.loss.new_folder;
  return (file.loss.is_gone && !file.awaits_cut && !file.latest && facts_of_file(name).st_size > 0) ||
         (folder && time_of_making(folder->name) > folder->made_at);
}

// Fortran appends with no flag. But a file that is written in place does not grow at the first repeated write, and
// Fortran cuts one that it writes anew.
void StepFiles::judge(const std::string& name, File& file, uint64_t length, int64_t written_at, FileDoubts& doubts) {
  if (!file.found || !file.found->opening) return;
  const Found& found = *file.found;
  const Opening& opening = *file.found->opening;
  if (length == opening.length && written_at == opening.written_at) return;
  const ByteView end = std::as_bytes(std::span(opening.end, opening.end_bytes));
  const bool has_grown =
      length > opening.length && std::ranges::equal(sample_of(name, opening.length - end.size(), end.size()), end);
  if (const std::optional<FileNote>& note = found.note) {
    if (opening.length < note->end.length)
      doubts.emplace(name, note->is_elsewhere(facts_of_file(name)) ? FileDoubt::kElsewhere : FileDoubt::kShorter);
    else if (found.length > note->end.length && opening.length >= found.length && has_grown)
      doubts.emplace(name, FileDoubt::kAppended);
  } else if (has_grown &&
             (repeats_its_end(name, found.length) ||
              (!found.is_after_loop && (opening.how == How::kAppending || ends_a_line(name, found.length))))) {
    doubts.emplace(name, FileDoubt::kAppendedUnnoted);
  }
  file.found.reset();
}

void StepFiles::on_cut(const std::string& name, File& file, const Opening& opening, FileDoubts& doubts) {
  const std::optional<Found> found = std::exchange(file.found, std::nullopt);
  if (found && found->note && opening.length >= found->note->end.length) return;  // the program has gone back itself
  if (found && found->note && found->note->is_changed != 0) doubts.emplace(name, FileDoubt::kShorter);
  if (file.latest && opening.length > file.latest->length && file.latest->length == 0) return;
  file.is_rewritten |= file.is_carried;
  file.is_carried = false;
}

void StepFiles::on_opening(const std::string& name, const Opening& opening, bool is_in_loop, const GoingBack& back,
                           FileDoubts& doubts) {
  const auto [place, is_new] = files_.try_emplace(name);
  File& file = place->second;
  file.number = ++openings_;
  if (opening.how == How::kRemoved) {
    file.is_whole = file.is_lost = file.is_missing = false;
    note_thinning(name);
    if (!file.found || !file.found->note) on_cut(name, file, {}, doubts);
    return forget_oldest();
  }
  // A container's library sets the length as it closes the file.
  if (opening.how == How::kCut && opening.is_container && file.latest && file.latest->is_container) return;
  if (opening.how == How::kCut) {
    if (file.cut && opening.length <= file.cut->length) file.number_before_no_growth = file.cut_number;
    file.cut = opening, file.cut_number = file.number;
  }
  const bool is_unjudged = is_new || (file.is_whole && !file.latest && !file.is_made_here);
  if (opening.how == How::kCut || (opening.has_no_old_bytes() && opening.how != How::kAppending))
    file.is_whole = file.is_made_here = true, file.is_lost = file.is_missing = false;
  file.awaits_cut &= opening.how != How::kCut;
  file.is_lost |= file.awaits_cut && opening.has_no_old_bytes();
  if (opening.how == How::kEmptied || opening.how == How::kCut) {
    on_cut(name, file, opening, doubts);
    return forget_oldest();
  }
  if (is_unjudged) {  // the set-up may have seen it before
    const std::optional<FirstOpening> early = first_opening_of(path_of_file(name));
    const bool is_renewed = early && (early->was_emptied || early->was_cut);
    const Opening& first = early && early->written_at < back.at ? *early : opening;
    const bool may_have_tail = is_in_loop || (back.saved_at != 0 && first.written_at >= back.saved_at);
    if (!is_renewed && first.length > 0 && first.written_at < back.at && may_have_tail)
      file.found = Found{.length = opening.length, .is_after_loop = !is_in_loop};
    file.is_carried = early.has_value();
  }
  if (!file.found || !file.found->opening || !may_be_inside_an_append(*file.found->opening, opening))
    judge(name, file, opening.length, opening.written_at, doubts);
  if (file.found && !file.found->opening) file.found->opening = opening;
  // Another rank has emptied it in between. Threads may log their openings out of order.
  if (file.latest && opening.how == How::kAppending && opening.length <= file.latest->length &&
      opening.written_at > file.latest->written_at && opening.inode == file.latest->inode && opening.length > 0)
    file.is_rewritten = true;
  file.is_carried |= opening.length > 0 || opening.how == How::kAppending;
  file.appends |= opening.how == How::kAppending;
  if (!file.first) file.first = opening;
  file.latest = opening;
  forget_oldest();
}

// A file that is forgotten is judged as one that no save has seen.
void StepFiles::forget_oldest() {
  if (files_.size() <= 2 * kMostStepFiles) return;
  const auto weight = [](const File& file) {
    return std::pair(file.is_carried || file.found || file.is_lost || file.is_missing, file.number);
  };
  std::vector<std::pair<bool, uint64_t>> weights;
  for (const auto& [name, file] : files_) weights.push_back(weight(file));
  const auto least = weights.end() - kMostStepFiles;
  std::ranges::nth_element(weights, least);
  std::erase_if(files_, [&](const auto& each) { return weight(each.second) < *least; });
}

void StepFiles::look(FileDoubts& doubts) {
  for (auto& [name, file] : files_) {
    if (file.is_lost && is_loss_harmless(name, file)) file.is_lost = false;
    if (file.found && file.found->opening) {
      const struct stat facts = facts_of_file(name);
      if (facts.st_mode != 0) judge(name, file, facts.st_size, nanoseconds_of(facts.st_mtim), doubts);
    }
  }
}

void StepFiles::finish(FileDoubts& doubts) {
  look(doubts), judge_missing(doubts);
  for (const auto& [name, file] : files_) {
    if (file.is_lost) doubts.emplace(name, FileDoubt::kCleared);
    if (!file.found || !file.found->note) continue;
    const struct stat facts = facts_of_file(name);
    const FileNote& note = *file.found->note;
    if (facts.st_mode != 0 && !note.is_elsewhere(facts) && std::cmp_less(facts.st_size, note.end.length))
      doubts.emplace(name, FileDoubt::kShorter);
  }
}

// Fortran also opens for writing what it only reads.
std::vector<SeenFile> StepFiles::see(uint64_t openings) {
  std::vector<SeenFile> seen;
  for (const auto& [name, file] : files_) {
    if (!file.is_carried || file.is_rewritten) continue;
    if (file.found && file.found->note) {  // the next restore has the same to judge
      seen.push_back({.name = name, .note = *file.found->note});
      continue;
    }
    std::optional<SeenFile> now = see_closed_file(name);
    if (!now || (file.first && file.first->length == now->note.end.length &&
                 file.first->written_at == nanoseconds_of(now->facts.st_mtim)))
      continue;
    now->note.kind = FileNote::Kind::kOfSteps;
    now->note.appends = file.appends;
    now->note.is_changed = file.number > openings;
    seen.push_back(std::move(*now));
  }
  see_whole_files(openings, seen);
  return seen;
}

bool StepFiles::is_written_over(const SeenFile& open, uint64_t openings) const {
  const auto found = files_.find(open.name);
  if (found == files_.end() || open.note.kind != FileNote::Kind::kFlushed || open.has_append_flag) return false;
  const File& file = found->second;
  return file.is_lost ||
         (file.cut && file.number_before_no_growth > openings && !file.cut->is_container &&
          file.cut->length == open.note.end.length && file.cut->written_at == nanoseconds_of(open.facts.st_mtim));
}

// The oldest and the latest that are still there. With no facts, they are not synced.
void StepFiles::see_whole_files(uint64_t openings, std::vector<SeenFile>& seen) {
  std::multimap<uint64_t, const std::string*> whole;
  for (const auto& [name, file] : files_) {
    if (!file.is_whole || (file.is_carried && !file.is_rewritten)) continue;
    if (file.is_lost || (file.is_missing && !thinned_.contains(series_of(name))))
      seen.push_back({.name = name, .note = {.kind = FileNote::Kind::kLost, .appends = file.is_missing}});
    else
      whole.emplace(file.number, &name);
  }
  for (size_t count = 0; count < kMostNotedWholeFiles && !whole.empty(); ++count) {
    const auto each = whole.extract(count % 2 == 0 ? whole.begin() : std::prev(whole.end()));
    const std::string& name = *each.mapped();
    const std::optional<SeenFile> now = see_closed_file(name);
    if (!now && files_.at(name).is_made_here) note_thinning(name);
    if (!now || now->note.end.length == 0) continue;
    FileNote note{.kind = FileNote::Kind::kWhole,
                  .is_changed = each.key() > openings,
                  .machine = now->note.machine,
                  .inode = now->note.inode};
    note.set_folders_made_at(youngest_folder_of(name).made_at);
    seen.push_back({.name = name, .note = note});
  }
  for (SeenFile& file : seen)
    if (file.note.kind == FileNote::Kind::kWhole) file.note.is_at_end = thinned_.contains(series_of(file.name));
}

}  // namespace halyard::checkpoint
