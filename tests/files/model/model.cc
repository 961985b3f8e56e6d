#include "files/model/model.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"

namespace halyard::checkpoint::model {
namespace {

using How = FileEvent::How;
constexpr uint64_t kRecordBytes = 8;
constexpr int64_t kCoarseDate = 1'000'000'000;

}  // namespace

std::string Program::text() const {
  constexpr std::array kNames{"whole", "overwrite", "append", "place",       "bump",
                              "read",  "remove",    "rename", "move folder", "link"};
  std::string text = fmt::format("older file {}, coarse dates {}, short steps {}, hosts {}:", has_older_file,
                                 has_coarse_dates, has_short_steps, static_cast<int>(hosts));
  for (size_t at = 0; at <= operations.size(); ++at) {
    for (const Loop& loop : loops)
      text += std::string(loop.begin == at ? " LOOP" : "") + (loop.save == at ? " SAVE" : "");
    if (at == operations.size()) break;
    const auto [verb, file, rank] = operations[at];
    text += fmt::format(" {}({}) at {};", kNames.at(static_cast<size_t>(verb)), file ? 'b' : 'a', rank);
  }
  return text;
}

Folder::Folder(const Program& program, uint64_t first_inode)
    : is_coarse_(program.has_coarse_dates), first_inode_(first_inode) {
  if (!program.has_older_file) return;
  files[0].records = {77};
  touch(files[0]);
}

// At worst, coarse dates never change, and a new file gets the lowest free inode.
void Folder::touch(File& file) {
  File& other = files[&file == files.data()];
  const int64_t date = is_coarse_ ? kCoarseDate : ++time_;
  const uint64_t inode = file.stamp.exists() ? file.stamp.inode : first_inode_ + (other.stamp.inode == first_inode_);
  file.stamp = {inode, kRecordBytes * file.records.size(), date, date};
  if (other.stamp.inode == inode) other = file;
}

uint64_t Folder::digest_of(const std::string& name) {
  return digest(std::as_bytes(std::span((*this)[name].records))) | 1;
}

void Job::log(const std::string& name, How how, FileEvent event) {
  event.how = how;
  if (how != How::kWrittenOver) event.found = (*folder_)[name].stamp;
  if (how != How::kRemoved && event.found.exists() && folder_->files[0].stamp.inode == folder_->files[1].stamp.inode)
    event.flags |= FileEvent::kHasLinks;
  event.tick = tick_;
  event.time = folder_->steady_time();
  rank_->on_event(name, event);
}

// Through a tracked descriptor, which first reads if `how` says so.
void Job::write(const std::string& name, size_t record, uint64_t value, How how) {
  Folder::File& file = (*folder_)[name];
  if (!file.stamp.exists()) folder_->touch(file);
  const Stamp found = file.stamp;
  log(name, How::kWritable, {.flags = FileEvent::kIsTracked});
  file.records.resize(std::max(file.records.size(), record + 1));
  if (how == How::kRead) log(name, How::kRead);
  if (how == How::kRead) value += file.records[record];
  log(name, How::kUpdated);
  file.records[record] = value;
  folder_->touch(file);
  const Extent extent = Extent::of(kRecordBytes * record, kRecordBytes * (record + 1));
  log(name, How::kWrittenOver,
      {.found = found, .extent = extent, .length = file.stamp.length, .made_at = file.stamp.changed_at});
}

void Job::operate(size_t at, bool is_torn) {
  const auto [verb, number, rank] = program_->operations[at];
  const std::string name = number ? "b/file" : "a/file", other = number ? "a/file" : "b/file";
  rank_ = &ranks_[rank];
  folder_ = &folders_[program_->hosts == Hosts::kWithOwnDisks ? rank : 0];
  Folder::File& file = (*folder_)[name];
  sum_ = mix(sum_, at);
  switch (verb) {
    case Verb::kWhole:
      log(name, How::kReplaced, {.made_at = program_->has_coarse_dates ? kCoarseDate : folder_->steady_time()});
      file.records.assign(is_torn ? 0 : 1, sum_);
      return folder_->touch(file);
    case Verb::kOverwrite:
    case Verb::kPlace:
    case Verb::kBump:
      return write(name, verb == Verb::kPlace, sum_, verb == Verb::kBump ? How::kRead : How::kUpdated);
    case Verb::kAppend:
      if (!file.stamp.exists()) folder_->touch(file);
      log(name, How::kWritable, {.flags = FileEvent::kAppends});
      file.records.push_back(sum_);
      return folder_->touch(file);
    case Verb::kRead:
      log(name, How::kRead);
      sum_ = mix(sum_, folder_->digest_of(name), file.stamp.exists());
      return;
    case Verb::kRemove:
      log(name, How::kRemoved);
      file = {};
      return;
    default:
      return move(name, other, at);
  }
}

void Job::move(const std::string& name, const std::string& other, size_t at) {
  const Verb verb = program_->operations[at].verb;
  Folder::File &file = (*folder_)[name], &target = (*folder_)[other];
  if (verb == Verb::kMoveFolder) log(other, How::kRemoved);
  if (verb == Verb::kMoveFolder) target = {};
  FileEvent event{.found = target.stamp, .tick = tick_, .time = folder_->steady_time(), .source = file.stamp};
  if (file.stamp.exists()) {
    moved_ |= 1U << at;
    target = verb == Verb::kLink ? file : std::exchange(file, {});
    folder_->touch(target);
    event.flags = verb == Verb::kLink ? FileEvent::kKeepsSource : 0;
    event.made_at = target.stamp.changed_at;
    for_each_part_of_move(
        event, [&](const FileEvent& part) { rank_->on_event(part.how == How::kReplaced ? other : name, part); });
  } else if (verb == Verb::kMoveFolder) {
    if (!rank_->knows_of(name)) unknown_and_missing_ |= 1U << at;
  } else {
    log(name, How::kRead);
    if (verb == Verb::kRename) log(name, How::kRemoved);
    if (target.stamp.exists()) log(other, How::kMadeBefore);
  }
  if (verb == Verb::kMoveFolder) rank_->on_folder_moved(name.substr(0, 1), event);
}

void Job::look() {
  for (FileHistory& rank : ranks_) rank.look({}, tick_);
}

// Returns the operation from which it goes on.
size_t Job::begin_loop(size_t loop, size_t at) {
  if (loop > 0)
    for (FileHistory& rank : ranks_) rank.end_steps(loop - 1);
  const bool restores = loop < saves_.size();
  if (restores) tick_ = std::max(tick_, SavedHistory::decode(saves_[loop].notes[0]).value().tick + 1);
  look();
  ++tick_;
  for (size_t rank = 0; rank < ranks_.size(); ++rank) {
    ranks_[rank].begin_steps(loop, tick_);
    if (restores) ranks_[rank].skip(SavedHistory::decode(saves_[loop].notes.at(rank)).value(), tick_, false);
  }
  ++tick_;
  if (restores) sum_ = saves_[loop].sum;
  return restores ? std::max(at, saved_at_[loop]) : at;
}

void Job::save(size_t loop, size_t at) {
  ++tick_;
  look();
  ++tick_;
  saves_.resize(std::max(saves_.size(), loop + 1));
  saves_[loop].sum = sum_;
  saved_at_.at(loop) = at;
  for (size_t rank = 0; rank < ranks_.size(); ++rank)
    saves_[loop].notes.at(rank) = ranks_[rank].save(loop, tick_).encode();
}

void Job::live(Kill kill, size_t later_save) {
  const auto& [operations, loops, has_older_file, has_coarse_dates, has_short_steps, hosts] = *program_;
  std::array<FileHistory, 2> ranks{FileHistory(folders_[0], 1),
                                   FileHistory(folders_[hosts == Hosts::kWithOwnDisks], hosts == Hosts::kOne ? 1 : 3)};
  ranks_ = std::span(ranks).first(std::ranges::any_of(operations, &Operation::rank) ? 2 : 1);
  ++lives_;
  for (FileHistory& rank : ranks_) rank.begin_life(lives_, lives_ > 1, {});
  tick_ = 1;
  sum_ = 0;
  size_t begun = 0;
  for (size_t at = 0;; ++at) {
    if (begun > 0 && saves_.size() < begun && loops[begun - 1].save == at) save(begun - 1, at);
    for (; begun < loops.size() && loops[begun].begin == at; ++begun) {
      at = begin_loop(begun, at);
      if (saves_.size() <= begun && loops[begun].save == at) save(begun, at);
    }
    if (begun == loops.size() && saves_.size() == begun && at == later_save) save(begun - 1, at);
    if (at >= kill.before) return kill.is_inside ? operate(at, true) : void();
    if (at == operations.size()) break;
    tick_ += has_short_steps && begun > 0;
    operate(at, false);
  }
  look();
  if (lives_ > 1) judge();
}

void Job::judge() {
  FileHistory::Habits habits;
  for (const FileHistory& rank : ranks_) std::ranges::copy(rank.habits().thinned, std::back_inserter(habits.thinned));
  std::ranges::sort(habits.thinned);
  std::map<std::string, std::map<Disk, Story>> pooled;
  std::set<std::pair<std::string, Disk>> unsure;
  for (FileHistory& rank : ranks_) {
    const Disk disk{.local = program_->hosts == Hosts::kWithOwnDisks ? 1U + (&rank != ranks_.data()) : 0};
    rank.for_each_story(habits, [&](const std::string& name, const Story& story) {
      if (needs_other_ranks(story, lives_)) unsure.emplace(name, disk);
      for (const auto& [era, deeds] : story) pooled[name][disk][era].merge(deeds);
    });
  }
  for (const auto& [name, disk] : unsure)
    if (const std::optional<FileDoubt> doubt = verdict(pooled[name], disk, {lives_, true})) doubts_[name] = *doubt;
}

}  // namespace halyard::checkpoint::model
