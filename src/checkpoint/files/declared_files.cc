#include "checkpoint/files/declared_files.h"

#include <algorithm>

#include "checkpoint/files/flush.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

using Match = DeclaredFile::Match;

bool DeclaredFiles::is_any_staged() const {
  return std::ranges::any_of(open_, [](const auto& each) { return each.second.file->is_staged(); });
}

// The set-up is repeated, in part.
void DeclaredFiles::follow_rejoin() {
  if (std::exchange(incarnation_, world_incarnation) == world_incarnation) return;
  closed_.clear(), restored_.clear(), carried_.clear();
  std::erase_if(open_, [](auto& each) { return !each.second.file->is_held_by_program(); });
  is_fresh_ = false;
}

const DeclaredFile& DeclaredFiles::open(const std::string& name, int descriptor, FileHooks hooks,
                                        uint64_t writers_key) {
  follow_rejoin();
  if (const auto old = open_.find(name); old != open_.end() && old->second.incarnation != incarnation_) {
    old->second.file->go_back(0);  // so that what it still holds goes nowhere
    open_.erase(old);
  }
  if (open_.contains(name) || closed_.contains(name))
    fail(HALYARD_INVALID_ARGUMENT, "'{}' has been opened before; open it once, and keep it open while it is written",
         name);
  Open open{std::make_unique<DeclaredFile>(name, descriptor, std::move(hooks), writers_key), incarnation_};
  if (const auto note = restored_.find(name); note != restored_.end()) {
    go_back(name, open, note->second, compare(name, open, note->second, [] {}));
    open.file->set_begin(restored_loop_, note->second.begin.length);
  }
  if (is_fresh_) open.file->commit();
  carried_.erase(name);
  names_[descriptor] = name;
  return *open_.emplace(name, std::move(open)).first->second.file;
}

// A program also closes its files on its way out after an error. In a set-up, its saved output is all in the tail.
void DeclaredFiles::close(int descriptor, bool has_failed) {
  const auto name = names_.extract(descriptor);
  const auto open = name ? open_.find(name.mapped()) : open_.end();
  if (open == open_.end() || open->second.file->descriptor() != descriptor) return;
  DeclaredFile& file = *open->second.file;
  file.let_go();
  if (has_failed || open->second.is_refused) return void(open_.erase(open));
  if (!is_fresh_ && !open->second.has_seen_steps && (file.has_tail() || (file.is_staged() && !has_begun_)))
    return file.compare_for_readers();
  complete(open->first, file);
  open_.erase(open);
}

// Fortran may have closed it without a word.
void DeclaredFiles::serve_reader(const std::string& name, int reader) {
  const auto open = open_.find(name);
  if (open == open_.end() && closed_.contains(name)) return;
  if (open != open_.end() && !open->second.file->is_held_by_program() && open->second.has_seen_steps &&
      !open->second.is_refused) {
    complete(name, *open->second.file);
    return void(open_.erase(open));
  }
  if (open == open_.end() || !open->second.file->serve(reader)) doubts_.add(name, FileDoubt::kReadTooSoon);
}

std::optional<uint64_t> DeclaredFiles::written_length(uint64_t device, uint64_t inode) const {
  for (const auto& [name, open] : open_)
    if (open.file && open.file->is_marked_for_readers() && open.file->on_disk()->inode() == inode &&
        open.file->on_disk()->first_facts().st_dev == device)
      return open.file->position();
  return std::nullopt;
}

Match DeclaredFiles::compare(const std::string& name, Open& open, const FileNote& note, FunctionRef<void()> check) {
  note_failed_flush(open.file->flush());
  // It was not declared then.
  if (!note.has_digest()) return open.file->on_disk()->size() < note.end.length ? Match::kElsewhere : Match::kWhole;
  const Match match = open.file->compare(note, check);
  open.is_refused = (match == Match::kShorter || match == Match::kDifferent) && !doubts_.is_excused(name);
  if (!open.is_refused) return match;
  const std::string found =
      match == Match::kShorter ? fmt::format("has only {}", open.file->on_disk()->size()) : "has others in their place";
  fail(HALYARD_MISMATCH,
       "the saved steps wrote {0} bytes to the file '{1}', which now {2}; put that file back, or set "
       "HALYARD_IGNORE_FILES={1} to go on without them, or start afresh",
       note.end.length, name, found);
}

DeclaredFiles::Matches DeclaredFiles::compare(const FileNotes& notes, FunctionRef<void()> check) {
  follow_rejoin();
  Matches matches;
  for (auto& [name, open] : open_)
    if (const auto note = notes.files.find(name); note != notes.files.end())
      matches[name] = compare(name, open, note->second, check);
  return matches;
}

// A file that is not the noted one loses nothing: the rest is added to it.
void DeclaredFiles::go_back(const std::string& name, Open& open, const FileNote& note, Match match) {
  if (match == Match::kSinceLoopBegan) open.file->commit();
  if (match == Match::kRepeatedOtherwise) doubts_.add(name, FileDoubt::kRepeatedOtherwise);
  if (match == Match::kElsewhere) doubts_.add(name, note.has_digest() ? FileDoubt::kElsewhere : FileDoubt::kShorter);
  if (match == Match::kSinceLoopBegan && note.begin.length == note.end.length)
    open.restored_length = open.file->position();
  else if (match == Match::kWhole || match == Match::kSinceLoopBegan || match == Match::kRepeatedOtherwise)
    open.restored_length = note.end.length;
  else
    open.restored_length = open.file->on_disk()->size();
  open.file->go_back(*open.restored_length);
}

// The checkpoint is from before the program declared the file, or from an older version of the library.
void DeclaredFiles::keep_unnoted(const std::string& name, Open& open) {
  if (!open.file->is_staged() || open.file->on_disk()->size() == 0) return;
  doubts_.add(name, FileDoubt::kUnnoted);
  open.file->flush();
  open.file->go_back(open.restored_length.emplace(open.file->on_disk()->size()));
}

void DeclaredFiles::restore(uint64_t loop, const FileNotes* notes, const std::map<std::string, FileNote>& carried,
                            const Matches& matches) {
  follow_rejoin();
  has_begun_ = true, is_fresh_ = false;
  restored_loop_ = loop;
  restored_ = notes ? notes->files : decltype(restored_)();
  std::erase_if(carried_, [&](const auto& each) { return !closed_.contains(each.first); });
  for (const auto& [name, note] : carried)
    if (note.has_digest() && !open_.contains(name)) carried_.emplace(name, note);
  for (auto& [name, open] : open_) {
    open.restored_length.reset();
    open.has_seen_steps = false;
    if (const auto match = matches.find(name); match != matches.end()) {
      const FileNote& note = restored_.at(name);
      go_back(name, open, note, match->second);
      open.file->set_begin(loop, std::min(note.begin.length, open.file->position()));
    } else if (notes && open.incarnation != incarnation_) {
      open.file->flush(), open.file->go_back(0);  // it was opened after that save
    } else {
      keep_unnoted(name, open);
    }
  }
}

void DeclaredFiles::start_loop(uint64_t loop) {
  follow_rejoin();
  if (!std::exchange(has_begun_, true)) is_fresh_ = world_incarnation == 0;
  complete_closed_files();
  for (auto& [name, open] : open_) {
    note_failed_flush(open.file->flush());
    const std::optional<uint64_t> begin = open.file->begin_of(loop);
    if (begin && open.incarnation != incarnation_) open.file->go_back(*begin);
    open.file->set_begin(loop, open.file->position());
    if (is_fresh_) commit(name, *open.file);
  }
}

void DeclaredFiles::reach_noted_call() {
  for (auto& [name, open] : open_) {
    if (open.incarnation == incarnation_ && !open.restored_length) keep_unnoted(name, open);
    if (!open.restored_length) continue;
    open.file->flush();
    if (open.file->position() != open.restored_length) open.file->go_back(*open.restored_length);
  }
}

void DeclaredFiles::note_steps() {
  for (auto& [name, open] : open_) open.has_seen_steps = true;
}

void DeclaredFiles::commit_ripe_stages() {
  for (auto& [name, open] : open_) {
    if (open.is_refused || !open.file->is_stage_ripe()) continue;
    note_failed_flush(open.file->flush());
    commit(name, *open.file);
  }
}

void DeclaredFiles::commit(const std::string& name, DeclaredFile& file) {
  // After a lost write nothing is saved, so a restart makes the file right again.
  if (const std::optional<FileDoubt> doubt = file.check_length(); doubt && file.lost_write() == 0)
    doubts_.add(name, *doubt);
  if (file.has_reader_behind()) doubts_.add(name, FileDoubt::kReadTooSoon);
  file.commit();
}

// Its note is carried on, since a restart's set-up may open it again.
void DeclaredFiles::complete(const std::string& name, DeclaredFile& file) {
  if (file.lost_write() != 0) doubts_.add(name, FileDoubt::kUnwritten);
  commit(name, file);
  FileOnDisk& on_disk = *file.on_disk();
  const uint64_t length = file.position();
  if (!on_disk.is_unchanged(length)) doubts_.add(name, FileDoubt::kChanged);
  drop_tail(name, file);
  on_disk.sync(length);
  if (const int error = sync_folder_of(name)) throw std::system_error(error, std::generic_category());
  carried_[name] = {.kind = FileNote::Kind::kClosed,
                    .end = {length, on_disk.digest_up_to(length, [] {}).value_or(0)},
                    .machine = file.machine(),
                    .inode = on_disk.inode()};
  closed_.insert(name);
}

void DeclaredFiles::drop_tail(const std::string& name, DeclaredFile& file) {
  if (doubts_.all().contains(name)) return;
  CutTail tail = file.drop_tail();
  if (tail.bytes.empty()) return;
  size_t bytes = tail.bytes.size();
  for (const CutTail& each : cut_tails_) bytes += each.bytes.size();
  if (bytes <= kLongestKeptTail) cut_tails_.push_back(std::move(tail));
}

void DeclaredFiles::put_tails_back() {
  for (const CutTail& tail : std::exchange(cut_tails_, {})) tail.put_back();
}

void DeclaredFiles::complete_closed_files() {
  std::erase_if(open_, [&](auto& each) {
    const Open& open = each.second;
    if (open.file->is_held_by_program()) return false;
    if (!open.is_refused) complete(each.first, *open.file);
    return true;
  });
}

void DeclaredFiles::save(uint64_t loop, FileSave& save) {
  follow_rejoin();
  complete_closed_files();
  cut_tails_.clear();
  for (const auto& [name, note] : carried_) save.notes.files[name] = note;
  for (auto& [name, open] : open_) {
    DeclaredFile& file = *open.file;
    if (open.is_refused) continue;
    note_failed_flush(file.flush());
    if (!file.is_staged() || file.position() != open.restored_length) commit(name, file);
    save.notes.files[name] = {.kind = FileNote::Kind::kOpened,
                              .end = {file.committed()},
                              .begin = {std::min(file.begin_of(loop).value_or(0), file.committed())},
                              .machine = file.machine(),
                              .inode = file.on_disk()->inode()};
    save.declared.emplace_back(name, file.on_disk());
  }
}

void DeclaredFiles::finish_loop() {
  note_steps();
  complete_closed_files();
  for (auto& [name, open] : open_) note_failed_flush(open.file->flush()), open.file->mark_for_readers();
  commit_ripe_stages();
}

// A process that has begun no loop has presumably failed in its set-up.
void DeclaredFiles::finalize() {
  if (!has_begun_) return;
  if (is_fresh_) complete_closed_files();
  for (auto& [name, open] : open_) {
    DeclaredFile& file = *open.file;
    if (open.is_refused) continue;
    if (file.flush() != 0) doubts_.add(name, FileDoubt::kUnwritten);
    commit(name, file);
    if (!file.on_disk()->is_unchanged(file.position())) doubts_.add(name, FileDoubt::kChanged);
    if (is_fresh_ || open.has_seen_steps) drop_tail(name, file);
    file.on_disk()->sync(file.position());
  }
}

void DeclaredFiles::drop_tails() {
  for (auto& [name, open] : open_) {
    if (open.is_refused) continue;
    if (open.file->flush() != 0) doubts_.add(name, FileDoubt::kUnwritten);
    commit(name, *open.file);
    drop_tail(name, *open.file);
    open.file->on_disk()->sync(open.file->position());
  }
}

}  // namespace halyard::checkpoint
