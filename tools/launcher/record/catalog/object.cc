#include "launcher/record/catalog/object.h"

#include <fmt/format.h>

#include <array>

#include "base/assert.h"

namespace halyard::launcher::record {

std::optional<StoredObject::State> StoredObject::state_after(State state, Event event) {
  using enum State;
  constexpr std::optional<State> kNo;
  // clang-format off
  constexpr std::array<std::array<std::optional<State>, 7>, 6> kMoves{{
      //                 kRevise  kAccept     kCommit  kRepair     kGoBack     kDestroy    kRetire
      /* kFound     */ {{kFound,  kLive,      kLive,   kFound,     kFound,     kNo,        kNo}},
      /* kCopying   */ {{kFound,  kLive,      kLive,   kCopying,   kCopying,   kNo,        kNo}},
      /* kKeeping   */ {{kFound,  kLive,      kLive,   kKeeping,   kKeeping,   kNo,        kNo}},
      /* kUnsaved   */ {{kFound,  kNo,        kLive,   kNo,        kNo,        kNo,        kNo}},
      /* kLive      */ {{kNo,     kLive,      kLive,   kLive,      kLive,      kDestroyed, kUnsaved}},
      /* kDestroyed */ {{kNo,     kDestroyed, kLive,   kDestroyed, kDestroyed, kDestroyed, kUnsaved}},
  }};
  // clang-format on
  return kMoves.at(static_cast<size_t>(state)).at(static_cast<size_t>(event));
}

void StoredObject::follow(Event event) {
  const std::optional<State> next = state_after(state, event);
  HALYARD_ASSERT(next);
  state = *next;
}

void StoredObject::check() const {
  HALYARD_ASSERT(state == State::kFound || saved.has_value() == (state != State::kUnsaved));
  HALYARD_ASSERT(on_disk.size() < 2 || on_disk[0] != on_disk[1]);
  HALYARD_ASSERT(on_disk.size() <= 2 && (on_disk.empty() || latest_on_disk()));
  HALYARD_ASSERT(!before || (saved && has_on_disk(before->checkpoint.id.stamp) &&
                             before->checkpoint.id.stamp.count < saved->checkpoint.id.stamp.count));
  HALYARD_ASSERT(!saved || !saved->on_disk || has_on_disk(saved->checkpoint.id.stamp));
  // Only what has yet to be spread has sources, and only what has been can be on this job's disks.
  HALYARD_ASSERT(!saved || (saved->layout == kNoSerial ? !saved->on_disk : saved->sources.empty()));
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
  if (!saved || !choice.passed_over || !is_ahead(*choice.passed_over, saved->checkpoint.label)) return false;
  const archive::Wish wish = choice.wish();
  const std::vector<size_t> order = choose(std::array{*choice.passed_over, saved->checkpoint.label}, wish);
  return wish.has_step ? !order.empty() && order[0] == 0 : std::ranges::count(order, 0) != 0;
}

void StoredObject::revise(const StoredObject& chosen) {
  HALYARD_ASSERT(chosen.is_open());
  follow(Event::kRevise);
  *this = chosen;
  check();
}

void StoredObject::accept() {
  follow(Event::kAccept);
  check();
}

void StoredObject::commit_save(const Saved& next, Course its_course, const std::optional<Saved>& outer) {
  HALYARD_ASSERT(!saved || saved->checkpoint.id.stamp < next.checkpoint.id.stamp);
  follow(Event::kCommit);
  course = its_course;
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
  if (outer) outer_at_save = outer->checkpoint.id.stamp;
  choice.requester.reset();
  choice.is_of_other_command = false;
  note_files();
}

// The ranks are still to hear why they have not got the best checkpoint.
void StoredObject::commit_repair(const Saved& repaired, uint64_t run) {
  HALYARD_ASSERT(saved && saved->checkpoint.id == repaired.checkpoint.id);
  follow(Event::kRepair);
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
  follow(Event::kGoBack);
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
  follow(Event::kDestroy);
  check();
}

void StoredObject::retire() {
  follow(Event::kRetire);
  *this = {.state = state, .choice = {.leftovers = on_disk}};
  check();
}

void StoredObject::fail(const FailedSave& save) {
  HALYARD_ASSERT(!failed || failed->stamp < save.stamp);
  failed = save;
}

void StoredObject::retry_resumption() {
  if (saved && failed && failed->stamp == saved->checkpoint.id.stamp) failed.reset();
}

void StoredObject::settle_open_run() {
  settled.add_run(open_run.value().run);
  open_run.reset();
}

}  // namespace halyard::launcher::record
