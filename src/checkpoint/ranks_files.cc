#include "checkpoint/ranks_files.h"

#include <algorithm>

#include "base/digest.h"
#include "checkpoint/files/output_files.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

uint64_t key_of_file(const WrittenFile& file) { return digest(std::as_bytes(std::span(file.name))); }

// Collective. They are sorted.
std::vector<uint64_t> keys_of_first_member(Messenger& messenger, const std::vector<WrittenFile>& own) {
  std::vector<uint64_t> keys;
  if (messenger.session().group().members().self() == 0)
    std::ranges::transform(own, std::back_inserter(keys), key_of_file);
  const ByteView listed = std::as_bytes(std::span(keys));
  Bytes bytes(listed.begin(), listed.end());
  messenger.collect(bytes, [](Bytes& all, ByteView more) { all.insert(all.end(), more.begin(), more.end()); });
  messenger.spread(bytes);
  keys.resize(bytes.size() / sizeof(uint64_t));
  copy_bytes(bytes, std::as_writable_bytes(std::span(keys)));
  std::ranges::sort(keys);
  return keys;
}

}  // namespace

void RanksFiles::note_recut(const archive::NotesOfParts& notes) {
  is_recut_ = true;
  has_shrunk_ = !notes.empty() && notes.rbegin()->first >= messenger_.session().group().members().ranks().size();
}

RanksFiles::Words RanksFiles::look(bool may_resize) {
  written_.clear();
  if (may_resize || is_recut_) written_ = OutputFiles::of_process().written_files();
  const bool is_first = messenger_.session().group().members().self() == 0;
  return {!is_first && std::ranges::any_of(written_, &WrittenFile::is_of_steps), has_shrunk_};
}

// Once the lists are full, the first member may lack a file that all share. Any set of own files has shown by then.
std::string RanksFiles::judge(const Words& all) {
  const std::vector<uint64_t> firsts = keys_of_first_member(messenger_, written_);
  if (2 * firsts.size() > kMostNotedFiles) return "";
  std::erase_if(written_, [&](const WrittenFile& file) {
    return !file.is_of_steps || std::ranges::binary_search(firsts, key_of_file(file));
  });
  const auto again = std::ranges::find_if(written_, &WrittenFile::was_there);
  if (all.has_shrunk != 0 && again != written_.end())
    OutputFiles::of_process().add_doubt(messenger_.session().agent(), again->name, FileDoubt::kBesideFormerRanks);
  return written_.empty() ? "" : written_.front().name;
}

void RanksFiles::finish() {
  if (!is_recut_) return;
  Words words = look(false);
  messenger_.maximum(words);
  if (words.has_shrunk != 0 && words.have_others_any != 0) judge(words);
}

}  // namespace halyard::checkpoint
