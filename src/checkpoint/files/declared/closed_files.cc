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

void ClosedFiles::look_for(const std::string& name, Record& record, uint64_t number) {
  using enum DeclaredNote::State;
  DeclaredNote& note = record.note;
  if (note.state == kGone && FileFacts::of(name).exists()) {  // it has a successor
    note.state = kReplaced;
    unlisted_.insert(name);
  }
  if (note.state != kClosed) return;
  FileFacts facts = FileFacts::of(name);
  if (facts.inode != note.inode) {
    SideFiles(name).take_name_again(note.inode);
    facts = FileFacts::of(name);
  }
  if (is_untouched(name, record, facts)) {
    record.is_dated_too_coarsely = false;
    if (!std::exchange(record.is_kept, true)) SideFiles(name).link(note.inode);
    return;
  }
  note.state = facts.exists() ? kReplaced : kGone;
  unlisted_.insert(name);
  links_.push_back({name, note.inode, record.noted_at, number});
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

void ClosedFiles::save(DeclaredSave& save, uint64_t number, FunctionRef<bool(uint64_t, uint64_t)> may_go_back_to) {
  if (list_ && FileFacts::of(list_->file()).links == 0) start_list_anew();  // its folder has been cleared
  const auto listed = static_cast<int64_t>(records_.size() - unlisted_.size());
  if (now() - looked_at_ >= listed * kTimeToLookForAListedFile) {
    for (auto& [name, record] : records_) look_for(name, record, number);
    looked_at_ = now();
  } else {
    for (const std::string& name : unlisted_) look_for(name, records_.at(name), number);
    save.notes.evidence_of_listed = DeclaredNote::Evidence::kNotLookedFor;
  }
  for (const LinkOfGoneFile& link : links_)
    if (link.gone_at == number) save.folders.insert(folder_of_name(link.name));
  std::erase_if(links_, [&](const LinkOfGoneFile& link) {
    if (may_go_back_to(link.noted_at, link.gone_at)) return false;
    SideFiles(link.name).unlink(link.inode);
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
        note.evidence = notes.evidence_of_listed;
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
  record.note.evidence = DeclaredNote::Evidence::kSeen;
  record.note.owner = DeclaredNote::Owner::kThisRank;
  FileFacts facts = FileFacts::of(name);
  if (note.state != DeclaredNote::State::kClosed) {
    // The restart has made it again, but not the step that has removed or changed it.
    const bool is_made_again = known && is_untouched(name, *known, facts);
    const bool was_looked_for = note.evidence != DeclaredNote::Evidence::kNotLookedFor;
    if (is_made_again && (note.state == DeclaredNote::State::kReplaced || (!was_looked_for && !known->older.empty()))) {
      SideFiles(name).give_name_back(facts.inode, known->older);
      erase(name);
      return false;
    }
    if (is_made_again) SideFiles(name).retire(facts.inode);
    put(name, std::move(record));
    return true;
  }
  const bool is_whole = is_in_place(name, note, facts);
  // A saved step may have changed or removed it. If it is missing, a repeated one may also need it.
  const bool is_guess = !is_whole && !known && note.evidence == DeclaredNote::Evidence::kNotLookedFor;
  if (is_guess && facts.exists()) return false;
  if (!is_whole) {
    const SideFiles sides(name);
    std::optional<Version> version = versions.find(sides, note.bytes, facts, progress);
    if (!version) version = versions.in(name, note.bytes, progress);
    if (!version) return false;
    facts = sides.replace_by(version->file, note.bytes.length, progress);
  }
  if (known && !known->older.empty()) remove_if_alike(name, facts, known->older, note.bytes, versions);
  record.note.inode = facts.inode;
  record.note.written_at = facts.written_at;
  put(name, std::move(record));
  return !is_guess;
}

void ClosedFiles::take_back_early(const std::string& name, DeclaredNote& note, Versions& versions, Progress progress) {
  const bool is_known = records_.contains(name);
  if (!is_known && (note.evidence != DeclaredNote::Evidence::kSeen || FileFacts::of(name).exists())) return;
  if (!take_back(name, note, versions, progress)) return;
  note.inode = records_.at(name).note.inode;
  note.written_at = records_.at(name).note.written_at;
  if (!is_known) erase(name);  // the loop's body may yet open it
}

}  // namespace halyard::checkpoint
