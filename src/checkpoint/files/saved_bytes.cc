#include "checkpoint/files/saved_bytes.h"

#include "base/digest.h"
#include "checkpoint/files/samples.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {

void SavedBytes::remember(const std::string& name, const FileNote& note) {
  if (note.is_changed == 0 || bytes_ + note.end.length > kMostRememberedFileBytes) return;
  bytes_ += note.end.length;
  if (const Bytes saved = sample_of(name, 0, note.end.length); saved.size() == note.end.length)
    files_[name] = {note, digest(saved)};
}

std::map<std::string, FileNote> SavedBytes::rewritten_among(const std::set<std::string>& names) const {
  std::map<std::string, FileNote> notes;
  for (const auto& [name, saved] : files_)
    if (names.contains(name) && digest(sample_of(name, 0, saved.first.end.length + 1)) == saved.second)
      notes[name] = saved.first;
  return notes;
}

}  // namespace halyard::checkpoint
