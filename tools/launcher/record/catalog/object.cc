#include "launcher/record/catalog/object.h"

#include <fmt/format.h>

#include "base/assert.h"

namespace halyard::launcher::record {

void StoredObject::check() const {
  HALYARD_ASSERT(on_disk.size() <= 2 && (on_disk.empty() || latest_on_disk()));
  HALYARD_ASSERT(!before || (saved && has_on_disk(before->checkpoint.id.stamp) &&
                             before->checkpoint.id.stamp.count < saved->checkpoint.id.stamp.count));
  HALYARD_ASSERT(!saved || !saved->on_disk || has_on_disk(saved->checkpoint.id.stamp));
  HALYARD_ASSERT(state != State::kDestroyed || saved);
}

const Saved* StoredObject::latest_on_disk() const {
  for (const std::optional<Saved>* each : {&saved, &before})
    if (*each && !on_disk.empty() && (*each)->checkpoint.id.stamp == on_disk[0]) return &**each;
  return nullptr;
}

// The nearest ancestor is taken from the record, since no one disk need have it.
bool StoredObject::supersedes(const Checkpoint& other) const {
  const Saved* latest = latest_on_disk();
  return is_accepted() && latest && !has_on_disk(other.id.stamp) && is_ancestor(other.label, latest->checkpoint.label);
}

bool StoredObject::is_in_doubt(const Checkpoint& other) const {
  return is_accepted() && open_run && open_run->run == other.id.stamp.run && !settled.contains(other.id.stamp) &&
         other.id != saved->checkpoint.id && !is_ancestor(other.label, saved->checkpoint.label);
}

void StoredObject::pass_over(const archive::Label& other) {
  std::vector<archive::Label> known{other};
  if (choice.passed_over) known.push_back(*choice.passed_over);
  const std::optional<size_t> best = archive::passed_over(known, saved ? saved->checkpoint.label : archive::Label());
  choice.passed_over = best ? std::optional(known[*best]) : std::nullopt;
}

bool StoredObject::has_gone_back() const {
  return saved && choice.passed_over && is_ahead(*choice.passed_over, saved->checkpoint.label) &&
         !choose({&*choice.passed_over, 1}, choice.wish()).empty();
}

void StoredObject::revise(const StoredObject& chosen) {
  HALYARD_ASSERT(!is_accepted() && chosen.is_open());
  *this = chosen;
  check();
}

void StoredObject::accept() {
  HALYARD_ASSERT(saved);
  state = std::max(state, State::kLive);
}

void StoredObject::commit_save(const Saved& next) {
  std::optional<Saved> last = std::exchange(saved, next);
  if (last && next.ranks.empty()) saved->ranks = last->ranks;
  if (last && !is_ancestor(last->checkpoint.label, next.checkpoint.label)) {
    // The ranks have started afresh, or have gone on from a shared directory.
    std::ranges::move(std::exchange(on_disk, {}), std::back_inserter(abandoned));
    before.reset();
    settled = {};
    open_run.reset();
  } else if (last && has_on_disk(last->checkpoint.id.stamp)) {
    before = std::move(last);
  }
  state = State::kLive;
  choice.requester.reset();
  choice.is_of_other_command = false;
  note_files();
}

// The ranks are still to hear why they have not got the best checkpoint.
void StoredObject::commit_repair(const Saved& repaired, uint64_t run) {
  HALYARD_ASSERT(saved && saved->checkpoint.id == repaired.checkpoint.id);
  const Saved last = *std::exchange(saved, repaired);
  if (repaired.ranks.empty()) saved->ranks = last.ranks;
  if (!last.remark.empty() && (repaired.checkpoint.id.stamp.run != run || has_gone_back())) saved->remark = last.remark;
  note_files();
}

void StoredObject::note_files() {
  if (const Stamp& stamp = saved.value().checkpoint.id.stamp; saved->on_disk && !has_on_disk(stamp)) {
    on_disk.insert(on_disk.begin(), stamp);
    on_disk.resize(std::min<size_t>(on_disk.size(), 2));
  }
  check();
}

void StoredObject::go_back() {
  const Checkpoint latest = saved.value().checkpoint;
  if (is_last_resort()) {
    saved->sources.clear();
    saved->remark = choice.passed_over ? fmt::format("files of steps {} and {} are damaged or missing", latest.step,
                                                     choice.passed_over->step)
                                       : fmt::format("files of step {} are damaged or missing", latest.step);
  }
  if (!before) return;
  if (std::erase(on_disk, latest.id.stamp) > 0) abandoned.push_back(latest.id.stamp);
  saved = std::exchange(before, std::nullopt);
  saved->remark = fmt::format("files of step {} are damaged or missing, so the job goes back to step {}", latest.step,
                              saved->checkpoint.step);
  pass_over(latest.label);
  check();
}

void StoredObject::destroy() {
  HALYARD_ASSERT(is_accepted());
  state = State::kDestroyed;
}

void StoredObject::retire() {
  HALYARD_ASSERT(is_accepted());
  *this = {.choice = {.leftovers = on_disk}};
}

}  // namespace halyard::launcher::record
