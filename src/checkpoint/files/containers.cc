#include "checkpoint/files/containers.h"

#include "base/handles.h"
#include "checkpoint/files/write_ahead_log.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// To close a descriptor would drop the locks that SQLite has by another. So the program's own is used if there is one.
Fill fill_of(const std::string& name) {
  const struct stat facts = facts_of_file(name);
  const int held = descriptor_for_reading(facts);
  const Fd file(held < 0 ? open(path_of_file(name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK) : -1);
  const int descriptor = file ? file.get() : held;
  const std::optional<Fill> logged = fill_with_log(name, descriptor);
  return logged ? *logged : Fill::of(descriptor, facts.st_size);
}

int64_t time_of_writing(const std::string& name) {
  const struct stat log = facts_of_file(name + kEndOfLog);
  return std::max(nanoseconds_of(facts_of_file(name).st_mtim), log.st_size > 0 ? nanoseconds_of(log.st_mtim) : 0);
}

}  // namespace

void Containers::begin(const std::string& name, const FileNote& note) {
  unjudged_.erase(name);
  if (!note.blank_bytes()) return;
  known_.try_emplace(name);
  Unjudged& file = unjudged_[name] = {{note.filled_length(), *note.blank_bytes()}, fill_of(name)};
  file.had_grown = file.restored.exceeds(file.fill);
  if (!note.is_of_steps()) file.written_at = time_of_writing(name);
}

void Containers::on_opening(const std::string& name, const Opening& opening, bool is_newer_than_save) {
  if (opening.has_no_old_bytes()) return void(unjudged_.erase(name));
  if (!opening.is_container) return;
  const bool is_new = known_.size() < kMostFirstOpenings && known_.try_emplace(name).second;
  if (is_new && opening.blank_bytes && is_newer_than_save)
    unjudged_[name] = {.fill = {opening.length, *opening.blank_bytes}, .is_found = true};
  if (const auto file = unjudged_.find(name); file != unjudged_.end()) file->second.is_opened = true;
}

void Containers::on_held(const std::string& name, FunctionRef<bool(int64_t)> is_of_lost_steps) {
  const auto file = unjudged_.find(name);
  const bool lacks_log = file != unjudged_.end() && file->second.is_found && !file->second.written_at &&
                         facts_of_file(name + kEndOfLog).st_size > 0;
  if (!known_.try_emplace(name).second && !lacks_log) return;
  unjudged_.erase(name);
  if (is_of_lost_steps(time_of_writing(name))) unjudged_[name] = {.fill = fill_of(name), .is_found = true};
}

// One that holds no more than at the save has nothing that could be repeated. Nor has one from which the
// program has taken the lost steps' rows, though traces of those may stay.
void Containers::before_steps(bool is_step, FileDoubts& doubts) {
  for (auto each = unjudged_.begin(); each != unjudged_.end();) {
    Unjudged& file = each->second;
    if (!file.is_found) {
      const Fill now = fill_of(each->first);
      file.is_found = !file.restored.exceeds(now) && now.exceeds(file.fill);
      file.fill = now;
    }
    file.is_opened = false;
    if (!is_step && file.is_found && file.written_at) doubts.emplace(each->first, FileDoubt::kAddedAgain);
    if (file.written_at || descriptor_for_reading(facts_of_file(each->first)) >= 0)
      file.written_at = time_of_writing(each->first);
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
    if (!file.is_found || (file.written_at ? file.written_at == time_of_writing(name) : !file.is_opened)) return false;
    if (fill_of(name).exceeds(file.fill)) doubts.emplace(name, FileDoubt::kAddedAgain);
    return true;
  });
}

void Containers::note(SeenFile& file) {
  if (file.note.kind != FileNote::Kind::kOfSteps && !file.is_idle_database) return;
  if (file.is_idle_database) known_.try_emplace(file.name);
  const auto known = known_.find(file.name);
  if (known == known_.end() || !S_ISREG(file.facts.st_mode)) return;
  Measured& measured = known->second;
  const int64_t written_at = time_of_writing(file.name);
  if (measured.written_at != written_at) {
    measured.written_at = written_at < file_time() ? written_at : 0;  // a later write may get the same time
    measured.fill = fill_of(file.name);
  }
  file.note.set_fill(measured.fill.length, measured.fill.blank_bytes);
}

}  // namespace halyard::checkpoint
