#include "checkpoint/files/verdict.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/digest.h"

namespace halyard::checkpoint {
namespace {

constexpr uint64_t kSeveralMachines = 2;  // no one machine has an even number
constexpr int64_t kNoDate = INT64_MAX;

// Two machines' calls are ordered only by the file's dates.
Sight earlier_read(const Sight& one, const Sight& other) {
  if (!one || !other) return one ? one : other;
  Sight earlier = std::pair(one.date, one.version) <= std::pair(other.date, other.version) ? one : other;
  earlier.time = std::min(one.time, other.time);
  if (one.machine != other.machine) earlier.machine = kSeveralMachines;
  return earlier;
}

bool follows(const Sight& read, const Sight& whole) {
  if (!whole) return false;
  if (read.machine == whole.machine && read.machine != kSeveralMachines) return read.time > whole.time;
  return read.version != whole.version && read.date >= whole.date;
}

// One life's story, era by era.
class Life {
 public:
  // If an earlier life has left the file wrong at its save, it proves nothing to be as that has left it.
  Life(const Story& story, uint64_t life, bool trusts_notes, uint64_t later_marks = 0) : trusts_notes_(trusts_notes) {
    const auto begin = story.lower_bound({life, 0}), end = story.upper_bound({life, UINT64_MAX});
    for (auto each = begin; each != end; ++each) marks |= each->second.marks;
    is_right = trusts_notes && is_new(marks | (later_marks & Deeds::kChanges));
    for (auto each = begin; each != end; ++each) {
      skip(each->second);
      is_right |= trusts_notes && each->second.has(Deeds::kUntouched);
      run(each->second);
      has_read |= static_cast<bool>(each->second.first_read);
    }
  }

  bool has(uint64_t any) const { return (marks & any) != 0; }
  // Another rank, or a later life, may yet show that lost steps had removed or cut what it found.
  bool has_read_on_trust() const {
    return has_read && (is_written_over || has(Deeds::kFoundMissing | Deeds::kFoundEmpty));
  }
  bool is_changed() const { return has(Deeds::kChanges); }
  bool is_left_wrong() const { return is_changed() && !is_right; }
  FileDoubt how_it_is_wrong() const {
    if (has(Deeds::kElsewhere)) return FileDoubt::kElsewhere;
    if (is_only_altered()) return FileDoubt::kAltered;
    if (was_emptied_before_a_skip || is_gone) return how_it_has_lost_output();
    if (!has(Deeds::kAppended)) return FileDoubt::kAddedAgain;
    return has(Deeds::kSkipped) ? FileDoubt::kAppended : FileDoubt::kAppendedUnnoted;
  }
  FileDoubt how_it_has_lost_output() const {
    if (!is_built) return FileDoubt::kCleared;
    return is_gone ? FileDoubt::kShorter : FileDoubt::kFilledAnew;
  }
  FileDoubt how_it_is_read_back() const {
    if (is_only_altered()) return FileDoubt::kAltered;
    if (has(Deeds::kFoundEmpty) && has(Deeds::kRemoved) && !has(Deeds::kSkipped)) return FileDoubt::kReadBeforeMade;
    return has(Deeds::kUpdated | Deeds::kAppended) && !has(Deeds::kReplaced) ? FileDoubt::kAddedAgain
                                                                             : FileDoubt::kCountedAgain;
  }

  uint64_t marks = 0;
  bool is_right = false;  // it is proven to be what a calm run has at this point
  bool is_gone = false, is_written_over = false;
  bool is_built = false;  // saved steps have made it bit by bit
  bool was_emptied_before_a_skip = false;
  bool has_read = false, has_unproven_read = false;
  std::optional<FileDoubt> doubt;  // which nothing can cure

 private:
  bool is_only_altered() const { return (marks & Deeds::kChanges) == Deeds::kAltered; }

  // Lost steps may have removed or emptied a file only if repeated ones do so too.
  bool is_new(uint64_t all_marks) const {
    constexpr uint64_t kRemovals = Deeds::kRemoved | Deeds::kSkipped;
    return (has(Deeds::kFoundMissing) && (all_marks & kRemovals) == 0) ||
           (has(Deeds::kFoundEmpty) && (all_marks & (kRemovals | Deeds::kReplaced)) == 0);
  }

  void skip(const Deeds& deeds) {
    if (!deeds.has(Deeds::kSkipped)) return;
    if (has_unproven_read) doubt = doubt.value_or(how_it_is_read_back());
    saved_length_ = deeds.saved_length;
    was_open_ = deeds.has(Deeds::kWasOpen);
    is_built = saved_length_ > 0 && (was_open_ || deeds.saved_update_tick > deeds.saved_whole_tick);
    is_right = trusts_notes_ && deeds.has(Deeds::kAsSaved) && !(is_built && deeds.has(Deeds::kUnlike)) &&
               deeds.as_saved_tick >= std::max(deeds.saved_whole_tick, deeds.saved_update_tick);
    is_gone = !is_right && deeds.has(Deeds::kGone);
    was_emptied_before_a_skip = !is_right && is_emptied_;
  }

  void run(const Deeds& deeds) {
    // Lost steps may have left the file shorter than a calm run has it here.
    const bool is_covered = trusts_notes_ && !has(Deeds::kOpenedToAppend) &&
                            deeds.cover.extent.covers(std::max(deeds.cover.length, saved_length_));
    is_written_over |= is_covered;
    const Sight whole = earlier_whole(deeds.first_whole, is_covered ? deeds.cover.sight : Sight());
    has_unproven_read |= deeds.first_read && !is_right && !follows(deeds.first_read, whole);
    // A calm run would not have opened it here, if the program opens it at its first use. And a descriptor that was
    // open at the save had a place, which the new one may lack.
    const bool is_built_anew = saved_length_ > 0 && deeds.update_tick > deeds.whole_tick;
    if (deeds.has(Deeds::kReplaced) ? is_built || is_built_anew : is_built && was_open_ && is_covered)
      doubt = doubt.value_or(FileDoubt::kFilledAnew);
    if (is_built && was_open_ && deeds.has(Deeds::kUpdated))
      doubt = doubt.value_or(was_emptied_before_a_skip ? how_it_has_lost_output() : FileDoubt::kAddedAgain);
    // A write changes its other names too, unless they are only what the lost step had gone on to give it.
    if (deeds.linked_write_tick != 0 && deeds.linked_write_tick != deeds.link_tick)
      doubt = doubt.value_or(FileDoubt::kLinked);
    is_emptied_ |= deeds.has(Deeds::kReplaced | Deeds::kRemoved);
    if (!whole) return;
    is_right = true;
    is_gone = was_emptied_before_a_skip = false;
  }

  const bool trusts_notes_;
  uint64_t saved_length_ = 0;
  bool was_open_ = false, is_emptied_ = false;
};

std::set<uint64_t> earlier_lives(const Story& story, uint64_t present) {
  std::set<uint64_t> lives;
  for (const auto& [era, deeds] : story)
    if (era.life != present) lives.insert(era.life);
  return lives;
}

// What no later code can cure. A read that has no proof is harmless only if the job never changes the file after it,
// or only removes it, which no lost step has done if the read has found it. `changes` are those of all lives.
std::optional<FileDoubt> lasting_doubt(const Life& life, uint64_t changes) {
  if (life.has(Deeds::kPrivate) && changes == 0 && !life.has_unproven_read) return std::nullopt;
  if (life.has(Deeds::kWasUnflushed)) return FileDoubt::kUnflushed;
  if (life.has_unproven_read && life.has(Deeds::kElsewhere)) return FileDoubt::kElsewhere;
  if (life.doubt) return life.doubt;
  if (changes == Deeds::kRemoved && !life.has(Deeds::kReadNothing)) return std::nullopt;
  if (life.has_unproven_read && changes != 0) return life.how_it_is_read_back();
  return std::nullopt;
}

uint64_t marks_in(const Story& story) {
  uint64_t marks = 0;
  for (const auto& [era, deeds] : story) marks |= deeds.marks;
  return marks;
}

std::optional<FileDoubt> verdict_of_one_file(const Story& story, const Circumstances& circumstances) {
  const uint64_t marks = marks_in(story);
  if ((marks & Deeds::kExempt) != 0) return std::nullopt;
  // A rank forgets the private files that it has removed, which others may have written too.
  if ((marks & (Deeds::kMissing | Deeds::kRemoved | Deeds::kUnlike)) == Deeds::kMissing) return std::nullopt;
  std::optional<FileDoubt> inherited;
  for (const uint64_t each : earlier_lives(story, circumstances.life)) {
    const Life life(story, each, true, marks);
    if (const std::optional<FileDoubt> doubt = lasting_doubt(life, marks & Deeds::kChanges)) return doubt;
    if (life.is_left_wrong()) inherited = life.how_it_is_wrong();
  }
  const Life life(story, circumstances.life, !inherited);
  const uint64_t changes = inherited ? Deeds::kChanges : life.marks & Deeds::kChanges;
  if (const std::optional<FileDoubt> doubt = lasting_doubt(life, changes))
    return inherited == FileDoubt::kAltered ? inherited : doubt;
  if (!circumstances.is_over)
    return life.is_left_wrong() && life.has(Deeds::kAppended) ? std::optional(life.how_it_is_wrong()) : std::nullopt;
  if ((marks & (Deeds::kCleared | Deeds::kThinned)) == Deeds::kCleared) return FileDoubt::kCleared;
  if (life.is_right) return std::nullopt;
  if (inherited) return inherited;
  if (life.is_changed()) return life.how_it_is_wrong();
  if (life.is_gone && !life.has(Deeds::kPrivate | Deeds::kThinned)) return life.how_it_has_lost_output();
  return std::nullopt;
}

}  // namespace

uint64_t version_of(const Stamp& stamp) { return digest(bytes_of(stamp)); }

Sight Sight::of(const FileEvent& event, uint64_t machine) {
  const bool is_dated = event.how == FileEvent::How::kRead || event.found.exists();
  const int64_t date = event.made_at != 0 ? event.made_at : is_dated ? event.found.changed_at : kNoDate;
  return {machine, event.time, version_of(event.found), date};
}

Sight earlier_whole(const Sight& one, const Sight& other) {
  if (!one || !other) return one ? one : other;
  const auto order = [](const Sight& each) { return std::tuple(each.date, each.machine, each.time); };
  Sight earlier = order(one) <= order(other) ? one : other;
  if (one.machine == other.machine) earlier.time = std::min(one.time, other.time);
  return earlier;
}

void Deeds::merge(const Deeds& other) {
  marks |= other.marks;
  first_read = earlier_read(first_read, other.first_read);
  first_whole = earlier_whole(first_whole, other.first_whole);
  for (const auto word : {&Deeds::whole_tick, &Deeds::update_tick, &Deeds::saved_whole_tick, &Deeds::saved_update_tick,
                          &Deeds::saved_length, &Deeds::as_saved_tick})
    this->*word = std::max(this->*word, other.*word);
  for (const auto first : {&Deeds::linked_write_tick, &Deeds::link_tick})
    if (this->*first == 0 || (other.*first != 0 && other.*first < this->*first)) this->*first = other.*first;
  if (other.cover.tick == 0 || (cover.tick != 0 && cover.tick < other.cover.tick)) return;
  if (cover.tick != other.cover.tick) return void(cover = other.cover);
  cover.length = std::max(cover.length, other.cover.length);
  cover.extent.add(other.cover.extent);
  if (cover.sight.machine != other.cover.sight.machine) cover.sight.machine = kSeveralMachines;
  cover.sight.time = std::max(cover.sight.time, other.cover.sight.time);
  if (cover.sight.date > other.cover.sight.date) cover.sight.version = other.cover.sight.version;
  cover.sight.date = std::max(cover.sight.date, other.cover.sight.date);
}

// A host may export its disk to the others.
std::optional<FileDoubt> verdict(const std::map<Disk, Story>& stories, const Disk& own,
                                 const Circumstances& circumstances) {
  Story of_all, of_the_same;
  for (const auto& [disk, story] : stories) {
    const bool is_same = disk.folder == own.folder && (disk.local == own.local || disk.local == 0 || own.local == 0);
    for (const auto& [era, deeds] : story) {
      of_all[era].merge(deeds);
      if (is_same) of_the_same[era].merge(deeds);
    }
  }
  const std::optional<FileDoubt> doubt = verdict_of_one_file(of_the_same, circumstances);
  return doubt || stories.size() == 1 ? doubt : verdict_of_one_file(of_all, circumstances);
}

bool needs_other_ranks(const Story& story, uint64_t life) {
  if ((marks_in(story) & Deeds::kExempt) != 0) return false;
  std::set<uint64_t> lives = earlier_lives(story, life);
  lives.insert(life);
  return std::ranges::any_of(lives, [&](uint64_t each) {
    const Life own(story, each, true, each == life ? 0 : Deeds::kChanges);
    return own.has_unproven_read || own.doubt || own.has_read_on_trust() || own.is_built ||
           own.has(Deeds::kWasUnflushed | Deeds::kUnlike | Deeds::kCleared) ||
           (!own.is_right && own.has(Deeds::kChanges | Deeds::kSkipped));
  });
}

// The next life repeats the reads that came before the steps.
bool is_worth_saving(const Story& story, uint64_t life) {
  const Life own(story, life, true);
  return own.is_changed() || own.doubt || own.has(Deeds::kWasUnflushed | Deeds::kUnlike) ||
         (own.has(Deeds::kReadInSteps) && (own.has_unproven_read || own.has_read_on_trust()));
}

}  // namespace halyard::checkpoint
