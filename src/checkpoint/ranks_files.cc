#include "checkpoint/ranks_files.h"

#include <algorithm>

#include "archive/sealed_block.h"
#include "base/digest.h"
#include "checkpoint/files/output_files.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

uint64_t key_of_file(const std::string& name) { return digest(std::as_bytes(std::span(name))); }

uint64_t key_of_set(std::string name) {
  std::erase_if(name, [](char each) { return each >= '0' && each <= '9'; });
  return key_of_file(name);
}

// Once the lists are full, the first member may lack a file that all share. Any set of own files has shown by then.
bool may_be_full(const std::set<uint64_t>& firsts) { return 2 * firsts.size() > kMostNotedFiles; }

void add_keys(ByteView bytes, std::set<uint64_t>& keys) {
  archive::ValueReader reader(bytes);
  for (size_t left = bytes.size() / sizeof(uint64_t); left > 0; --left) keys.insert(reader.get<uint64_t>());
}

Bytes bytes_of_keys(const std::set<uint64_t>& keys) {
  Bytes bytes;
  for (const uint64_t key : keys) std::ranges::copy(bytes_of(key), std::back_inserter(bytes));
  return bytes;
}

}  // namespace

// Collective.
std::set<uint64_t> RanksFiles::union_of(const std::set<uint64_t>& own) {
  Bytes bytes = bytes_of_keys(own);
  messenger_.collect(bytes, [](Bytes& all, ByteView more) {
    std::set<uint64_t> both;
    add_keys(all, both);
    add_keys(more, both);
    all = bytes_of_keys(both);
  });
  messenger_.spread(bytes);
  std::set<uint64_t> all;
  add_keys(bytes, all);
  return all;
}

void RanksFiles::note_recut(const archive::NotesOfParts& notes) {
  is_recut_ = true;
  had_part_ = !notes.empty();
  has_shrunk_ = had_part_ && notes.rbegin()->first >= messenger_.session().group().members().ranks().size();
  for (const auto& [member, bytes] : notes) {
    const std::optional<std::string> history = FileNotes::decode(bytes).value_or(FileNotes()).history;
    if (!history) continue;
    const SavedHistory saved = SavedHistory::decode(*history).value_or(SavedHistory());
    for (const auto& [name, file] : saved.files)
      if (member == 0)
        former_firsts_.insert(key_of_file(name));
      else if (file.note.has(WatchNote::kChangedInLoop) && file.note.stamp.exists())
        former_others_.push_back(name);
  }
}

RanksFiles::Words RanksFiles::look(bool may_resize) {
  written_.clear();
  if (may_resize || is_recut_) written_ = OutputFiles::of_process().written_files();
  const bool is_first = messenger_.session().group().members().self() == 0;
  return {!former_others_.empty() || (!is_first && std::ranges::any_of(written_, &WrittenFile::is_of_steps)),
          has_shrunk_};
}

std::string RanksFiles::judge(const Words& all) {
  std::set<uint64_t> firsts;
  if (messenger_.session().group().members().self() == 0)
    for (const WrittenFile& file : written_) firsts.insert(key_of_file(file.name));
  firsts = union_of(firsts);
  std::vector<WrittenFile> own;
  if (!may_be_full(firsts))
    std::ranges::copy_if(written_, std::back_inserter(own), [&](const WrittenFile& file) {
      return file.is_of_steps && !firsts.contains(key_of_file(file.name));
    });
  if (is_recut_) doubt_mixed_sets(own, all.has_shrunk != 0);
  return own.empty() ? "" : own.front().name;
}

// Collective. A set has been written again if one of its files was there. None of the old ones is left only if every
// former member has written under its old names.
void RanksFiles::doubt_mixed_sets(const std::vector<WrittenFile>& own, bool has_shrunk) {
  const std::set<uint64_t> shared = union_of(std::exchange(former_firsts_, {}));
  std::erase_if(former_others_,
                [&](const std::string& name) { return may_be_full(shared) || shared.contains(key_of_file(name)); });
  std::set<uint64_t> sets;
  std::erase_if(former_others_, [&](const std::string& name) { return !sets.insert(key_of_set(name)).second; });
  for (const WrittenFile& file : own) sets.insert(key_of_set(file.name));
  sets = union_of(sets);
  uint64_t has_other_names = had_part_ && !own.empty() && std::ranges::none_of(own, &WrittenFile::was_there);
  messenger_.maximum(has_other_names);
  const auto again = std::ranges::find_if(written_, [&](const WrittenFile& file) {
    return file.is_of_steps && file.was_there && sets.contains(key_of_set(file.name));
  });
  if ((has_shrunk || has_other_names != 0) && again != written_.end())
    OutputFiles::of_process().add_doubt(messenger_.session().agent(), again->name, FileDoubt::kBesideFormerRanks);
}

void RanksFiles::finish() {
  if (!is_recut_) return;
  Words words = look(false);
  messenger_.maximum(words);
  if (words.have_others_any != 0) judge(words);
}

}  // namespace halyard::checkpoint
