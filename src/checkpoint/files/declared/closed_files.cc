#include "checkpoint/files/declared/closed_files.h"

#include "archive/durable_files.h"
#include "archive/sealed_block.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// Or each restart would leave another copy of what the set-up writes.
void remove_if_alike(const std::string& name, const FileFacts& facts, const std::string& older, Prefix bytes,
                     Versions& versions) {
  if (FileFacts::of(older).length != bytes.length || !versions.in(older, bytes, kUninterrupted)) return;
  const SideFiles sides(name);
  sides.link(facts.inode);
  if (sides.is_linked(facts.inode)) remove_side_file(older);
}

}  // namespace

const ClosedFiles::Record* ClosedFiles::find(const std::string& name) const {
  const auto found = records_.find(name);
  return found == records_.end() ? nullptr : &found->second;
}

void ClosedFiles::put(const std::string& name, Record record) {
  records_[name] = std::move(record);
  unlisted_.insert(name);
}

// Whoever opens it notes it by itself from now on, which overrules the list.
void ClosedFiles::erase(const std::string& name) {
  records_.erase(name);
  unlisted_.erase(name);
}

void ClosedFiles::note_touch(const std::string& name) {
  if (records_.contains(name)) touched_.insert(name);
  const std::string folder = name + '/';
  for (auto each = records_.lower_bound(folder); each != records_.end() && each->first.starts_with(folder); ++each)
    touched_.insert(each->first);
}

bool ClosedFiles::is_restored(const std::string& name) const {
  const Record* const record = find(name);
  return record && record->origin == Record::Origin::kRestored;
}

void ClosedFiles::allow_reopening() {
  for (auto& [name, record] : records_) record.origin = Record::Origin::kOpenedBeforeGoingBack;
}

bool ClosedFiles::is_untouched(const std::string& name, const Record& record, const FileFacts& facts) {
  const DeclaredNote& note = record.note;
  return note.state == DeclaredNote::State::kClosed &&
         facts.is_as({.inode = note.inode, .length = note.bytes.length, .written_at = note.written_at}) &&
         (!record.is_dated_too_coarsely || Versions().in(name, note.bytes, kUninterrupted));
}

void ClosedFiles::look_for(const std::string& name, Record& record, const Saving& saving) {
  const DeclaredNote& note = record.note;
  FileFacts facts = FileFacts::of(name);
  if (note.has_digest() && facts.inode != note.inode) {
    SideFiles(name).take_name_again(note.inode);
    facts = FileFacts::of(name);
  }
  if (note.state == DeclaredNote::State::kGone && !facts.exists()) return;
  if (saving.sight.held.contains(name) || !is_untouched(name, record, facts))
    note_anew(name, record, facts, saving);
  else
    record.is_dated_too_coarsely = false;
  if (note.has_digest() && !record.keeper) keep(name, record);
}

void ClosedFiles::note_anew(const std::string& name, Record& record, const FileFacts& facts, const Saving& saving) {
  using enum DeclaredNote::State;
  DeclaredNote& note = record.note;
  Fd file = S_ISREG(facts.mode) && !saving.sight.held.contains(name) ? open_to_read(name) : Fd();
  const Prefix start = file ? read_prefix(file, {}, note.bytes.length, kUninterrupted).value_or(Prefix()) : Prefix();
  const std::optional<Prefix> bytes = file ? read_prefix(file, start, facts.length, kUninterrupted) : std::nullopt;
  if (record.keeper && !record.keeper->empty()) former_.push_back({*record.keeper, record.noted_at, saving.number});
  record.keeper.reset();
  record.noted_at = saving.number;
  unlisted_.insert(name);
  saving.save.folders.insert(folder_of_name(name));
  note.state = bytes ? kClosed : facts.exists() ? kReopened : kGone;
  note.evidence = bytes ? DeclaredNote::Evidence::kNotedAnew : DeclaredNote::Evidence::kSeen;
  if (!bytes) return;
  if (facts.inode == note.inode && start != note.bytes) note.is_changed = true;
  note.bytes = *bytes;
  note.inode = facts.inode;
  note.written_at = facts.written_at;
  record.is_dated_too_coarsely = is_freshly_written(facts.written_at);
  sync_data(file);
}

// A second name takes no room, but does not keep bytes that are overwritten.
void ClosedFiles::keep(const std::string& name, Record& record) {
  const SideFiles sides(name);
  const DeclaredNote& note = record.note;
  const bool needs_copy = note.is_changed != 0 && note.bytes.length <= kLongestCopyOfAClosedFile;
  if (const Fd file = needs_copy ? open_to_read(name) : Fd()) {
    record.keeper = sides.copy_aside(file, kUninterrupted);
  } else {
    record.keeper = sides.link(note.inode);
    std::erase_if(former_, [&](const FormerVersion& each) { return each.keeper == record.keeper; });
  }
  sides.mark_as_wanted();
}

void ClosedFiles::start_list_anew() {
  list_.reset();
  list_bytes_ = {};
  for (const auto& [name, record] : records_) unlisted_.insert(name);
}

void ClosedFiles::list_unlisted() try {
  if (!list_) {
    const auto is_there = [&](const std::string& name) {
      return records_.at(name).note.state == DeclaredNote::State::kClosed;
    };
    const auto beside = std::ranges::find_if(unlisted_, is_there);
    list_name_ = SideFiles(beside != unlisted_.end() ? *beside : kHomeOfStrayList).new_name("list");
    list_ = std::make_shared<SyncedFile>(make_file_like(list_name_, {}), folder_of_name(list_name_));
  }
  DeclaredNotes batch;
  for (const std::string& name : unlisted_) batch.files[name] = records_.at(name).note;
  const Bytes bytes = batch.encode();
  append_bytes(list_->file(), bytes);
  list_bytes_ = extend_prefix(list_bytes_, bytes);
  unlisted_.clear();
} catch (const std::system_error&) {
  start_list_anew();
  throw;
}

// Nobody tells of what another process does to the listed ones, so they are all looked at now and then.
void ClosedFiles::save(const Saving& saving) {
  DeclaredSave& save = saving.save;
  if (list_ && FileFacts::of(list_->file()).links == 0) start_list_anew();  // its folder has been cleared
  const auto listed = static_cast<int64_t>(records_.size() - unlisted_.size());
  if (saving.sight.is_partial || now() - looked_at_ >= listed * kTimeToLookForAListedFile) {
    for (auto& [name, record] : records_) look_for(name, record, saving);
    looked_at_ = now();
  } else {
    touched_.insert(unlisted_.begin(), unlisted_.end());
    for (const std::string& name : touched_)
      if (const auto found = records_.find(name); found != records_.end()) look_for(name, found->second, saving);
  }
  touched_ = saving.sight.held;  // which may be written with no further event
  std::erase_if(former_, [&](const FormerVersion& version) {
    if (saving.may_go_back_to(version.noted_at, version.gone_at)) return false;
    remove_side_file(version.keeper);
    return true;
  });

  if (unlisted_.size() > kMostUnlistedFiles) list_unlisted();
  for (const std::string& name : unlisted_) save.notes.files[name] = records_.at(name).note;
  if (!list_) return;
  save.notes.lists[list_name_] = list_bytes_;
  save.others.push_back(list_);
}

std::optional<std::string> ClosedFiles::read_lists(DeclaredNotes& notes) {
  std::optional<std::string> lost;
  NotesByName listed;
  for (const auto& [name, prefix] : std::exchange(notes.lists, {})) {
    const Fd file = open_to_read(name);
    Bytes bytes(file && FileFacts::of(file).length >= prefix.length ? prefix.length : 0);
    if (!file || !archive::read_at(file, 0, bytes) || extend_prefix({}, bytes) != prefix) {
      lost = name;
      continue;
    }
    for (ByteView rest = bytes; !rest.empty(); rest = after_declared_notes(rest))
      for (auto& [file_name, note] : DeclaredNotes::decode(rest).files) {
        note.owner = notes.owner_of_listed;
        listed[file_name] = note;
      }
  }
  notes.files.merge(listed);
  return lost;
}

// A file that has not been touched since it was closed is not read again.
bool ClosedFiles::is_in_place(const std::string& name, const DeclaredNote& note, const FileFacts& facts) const {
  const Record* const own = find(name);
  if (own ? own->note.bytes == note.bytes && is_untouched(name, *own, facts) : is_untouched(name, {note}, facts))
    return true;
  return facts.length == note.bytes.length && Versions().in(name, note.bytes, kUninterrupted);
}

bool ClosedFiles::take_back(const std::string& name, const DeclaredNote& note, Versions& versions, Progress progress) {
  const Record* const known = find(name);
  Record record{note, known ? known->origin : Record::Origin::kRestored};
  record.note.owner = DeclaredNote::Owner::kThisRank;
  FileFacts facts = FileFacts::of(name);
  if (note.state != DeclaredNote::State::kClosed) {
    // The restart has made it again, but not the step that has removed or changed it.
    const bool is_made_again = known && is_untouched(name, *known, facts);
    if (is_made_again && note.state == DeclaredNote::State::kReopened) {
      SideFiles(name).give_name_back(facts.inode, known->older);
      erase(name);
      return false;
    }
    if (is_made_again) SideFiles(name).retire(facts.inode);
    put(name, std::move(record));
    return note.state == DeclaredNote::State::kGone || note.evidence == DeclaredNote::Evidence::kNotedAnew;
  }
  if (!is_in_place(name, note, facts)) {
    const SideFiles sides(name);
    std::optional<Version> version = versions.find(sides, note, facts, progress);
    if (!version) version = versions.in(name, note.bytes, progress);
    if (!version) return false;
    facts = sides.replace_by(version->file, note.bytes.length, progress);
  }
  if (known && !known->older.empty()) remove_if_alike(name, facts, known->older, note.bytes, versions);
  record.note.inode = facts.inode;
  record.note.written_at = facts.written_at;
  put(name, std::move(record));
  return true;
}

void ClosedFiles::take_back_early(const std::string& name, DeclaredNote& note, Versions& versions, Progress progress) {
  const bool is_known = records_.contains(name);
  if (!is_known && FileFacts::of(name).exists()) return;
  if (!take_back(name, note, versions, progress)) return;
  note.inode = records_.at(name).note.inode;
  note.written_at = records_.at(name).note.written_at;
  if (!is_known) erase(name);  // the loop's body may yet open it
}

}  // namespace halyard::checkpoint
