#include "checkpoint/files/containers.h"

#include "base/handles.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// To close a descriptor would drop the locks that SQLite has by another. So the program's own is used if there is one.
void with_descriptor_of(const std::string& name, FunctionRef<void(int)> use) {
  const std::string path = path_of_file(name);
  if (const int held = descriptor_for_reading(facts_of_file(name)); held >= 0) return use(held);
  if (const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK)); file) use(file.get());
}

}  // namespace

void Containers::begin(const std::string& name, const FileNote& note) {
  unjudged_.erase(name);
  if (!note.blank_bytes()) return;
  known_.try_emplace(name);
  Unjudged& file = unjudged_[name] = {{note.end.length, *note.blank_bytes()}};
  const struct stat facts = facts_of_file(name);
  with_descriptor_of(name, [&](int descriptor) {
    file.restored = Fill::of(descriptor, facts.st_size);
    file.had_grown = file.fill.is_exceeded_by(descriptor);
  });
  if (!note.is_of_steps()) file.written_at = nanoseconds_of(facts.st_mtim);
}

void Containers::on_opening(const std::string& name, const Opening& opening, bool is_newer_than_save) {
  if (opening.has_no_old_bytes()) return void(unjudged_.erase(name));
  if (!opening.is_container) return;
  const bool is_new = known_.size() < kMostFirstOpenings && known_.try_emplace(name).second;
  if (is_new && opening.blank_bytes && is_newer_than_save)
    unjudged_[name] = {.fill = {opening.length, *opening.blank_bytes}, .is_found = true};
  if (const auto file = unjudged_.find(name); file != unjudged_.end()) file->second.is_opened = true;
}

// One that holds no more than at the save has nothing that could be repeated. Nor has one from which the
// program has taken the lost steps' rows, though traces of those may stay.
void Containers::before_steps(bool is_step, FileDoubts& doubts) {
  for (auto each = unjudged_.begin(); each != unjudged_.end();) {
    Unjudged& file = each->second;
    const struct stat facts = facts_of_file(each->first);
    if (!file.is_found)
      with_descriptor_of(each->first, [&](int descriptor) {
        const Fill now = Fill::of(descriptor, facts.st_size);
        const bool is_taken_back = now.length < file.restored.length ||
                                   (now.length == file.restored.length && now.blank_bytes > file.restored.blank_bytes);
        file.is_found = !is_taken_back && file.fill.is_exceeded_by(descriptor);
        file.fill = now;
      });
    file.is_opened = false;
    if (!is_step && file.is_found && file.written_at) doubts.emplace(each->first, FileDoubt::kAddedAgain);
    if (file.written_at || descriptor_for_reading(facts) >= 0) file.written_at = nanoseconds_of(facts.st_mtim);
    each = is_step && file.is_found ? std::next(each) : unjudged_.erase(each);
  }
}

void Containers::after_steps(FileDoubts& doubts) {
  for (const auto& [name, file] : unjudged_)
    if (!file.is_found && file.had_grown && file.written_at) doubts.emplace(name, FileDoubt::kAddedAgain);
  std::erase_if(unjudged_, [](const auto& each) { return !each.second.is_found; });
}

void Containers::look(FileDoubts& doubts) {
  std::erase_if(unjudged_, [&](const auto& each) {
    const std::string& name = each.first;
    const Unjudged& file = each.second;
    if (!file.is_found ||
        (file.written_at ? file.written_at == nanoseconds_of(facts_of_file(name).st_mtim) : !file.is_opened))
      return false;
    with_descriptor_of(name, [&](int descriptor) {
      if (file.fill.is_exceeded_by(descriptor)) doubts.emplace(name, FileDoubt::kAddedAgain);
    });
    return true;
  });
}

void Containers::note(SeenFile& file) {
  if (file.note.kind != FileNote::Kind::kOfSteps && !file.is_idle_database) return;
  if (file.is_idle_database) known_.try_emplace(file.name);
  const auto known = known_.find(file.name);
  if (known == known_.end() || !S_ISREG(file.facts.st_mode)) return;
  Measured& measured = known->second;
  const int64_t written_at = nanoseconds_of(file.facts.st_mtim);
  if (measured.written_at != written_at) {
    measured.written_at = written_at < file_time() ? written_at : 0;  // a later write may get the same time
    with_descriptor_of(file.name, [&](int descriptor) { measured.fill = Fill::of(descriptor, file.note.end.length); });
  }
  file.note.set_blank_bytes(measured.fill.blank_bytes);
}

}  // namespace halyard::checkpoint
