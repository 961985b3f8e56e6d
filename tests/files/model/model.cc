#include "files/model/model.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"

namespace halyard::checkpoint::model {
namespace {

using How = FileEvent::How;
constexpr uint64_t kRecordBytes = 8;

}  // namespace

std::string Program::text() const {
  constexpr std::array kNames{"whole", "overwrite", "append", "place", "bump", "read", "remove", "rename"};
  std::string text =
      fmt::format("older file {}, coarse dates {}, short steps {}:", has_older_file, has_coarse_dates, has_short_steps);
  for (size_t at = 0; at <= operations.size(); ++at) {
    for (const Loop& loop : loops)
      text += std::string(loop.begin == at ? " LOOP" : "") + (loop.save == at ? " SAVE" : "");
    if (at == operations.size()) break;
    const auto [verb, file, rank] = operations[at];
    text += fmt::format(" {}({}) at {};", kNames.at(static_cast<size_t>(verb)), file ? 'b' : 'a', rank);
  }
  return text;
}

Disk::Disk(const Program& program) : is_coarse_(program.has_coarse_dates) {
  if (!program.has_older_file) return;
  files[0].records = {77};
  touch(files[0]);
}

// At worst, coarse dates never change, and a new file gets the old one's inode.
void Disk::touch(File& file) {
  const int64_t date = is_coarse_ ? 1'000'000'000 : ++time_;
  file.stamp = {1, kRecordBytes * file.records.size(), date, date};
}

uint64_t Disk::digest_of(const std::string& name) {
  return digest(std::as_bytes(std::span((*this)[name].records))) | 1;
}

void Job::log(const std::string& name, How how, FileEvent event) {
  event.how = how;
  if (how != How::kWrittenOver) event.found = disk_[name].stamp;
  event.tick = tick_;
  event.time = disk_.steady_time();
  rank_->on_event(name, event);
}

// Through a tracked descriptor, which first reads if `how` says so.
void Job::write(const std::string& name, size_t record, uint64_t value, How how) {
  Disk::File& file = disk_[name];
  if (!file.stamp.exists()) disk_.touch(file);
  const Stamp found = file.stamp;
  log(name, How::kWritable, {.flags = FileEvent::kIsTracked});
  file.records.resize(std::max(file.records.size(), record + 1));
  if (how == How::kRead) log(name, How::kRead);
  if (how == How::kRead) value += file.records[record];
  log(name, How::kUpdated);
  file.records[record] = value;
  disk_.touch(file);
  const Extent extent = Extent::of(kRecordBytes * record, kRecordBytes * (record + 1));
  log(name, How::kWrittenOver, {.found = found, .extent = extent, .length = file.stamp.length});
}

void Job::operate(size_t at, bool is_torn) {
  const auto [verb, number, rank] = program_->operations[at];
  const std::string name = number ? "b" : "a", other = number ? "a" : "b";
  Disk::File& file = disk_[name];
  rank_ = &ranks_[rank];
  sum_ = mix(sum_, at);
  switch (verb) {
    case Verb::kWhole:
      log(name, How::kReplaced);
      file.records.assign(is_torn ? 0 : 1, sum_);
      return disk_.touch(file);
    case Verb::kOverwrite:
    case Verb::kPlace:
    case Verb::kBump:
      return write(name, verb == Verb::kPlace, sum_, verb == Verb::kBump ? How::kRead : How::kUpdated);
    case Verb::kAppend:
      if (!file.stamp.exists()) disk_.touch(file);
      log(name, How::kWritable, {.flags = FileEvent::kAppends});
      file.records.push_back(sum_);
      return disk_.touch(file);
    case Verb::kRead:
      log(name, How::kRead);
      sum_ = mix(sum_, disk_.digest_of(name), file.stamp.exists());
      return;
    case Verb::kRename:
      log(name, How::kRead);
      [[fallthrough]];
    case Verb::kRemove:
      log(name, How::kRemoved);
      const Disk::File old = std::exchange(file, {});
      if (verb == Verb::kRemove) return;
      if (!old.stamp.exists()) return disk_[other].stamp.exists() ? log(other, How::kUpdated) : void();
      log(other, How::kReplaced);
      disk_.touch(disk_[other] = old);
  }
}

void Job::look() {
  for (FileHistory& rank : ranks_) rank.look({}, tick_);
}

// Returns the operation from which it goes on.
size_t Job::begin_loop(size_t loop, size_t at) {
  if (loop > 0)
    for (FileHistory& rank : ranks_) rank.end_steps(loop - 1);
  const bool restores = loop < saves_.size();
  if (restores) tick_ = std::max(tick_, SavedHistory::decode(saves_[loop].notes[0]).tick + 1);
  look();
  ++tick_;
  for (size_t rank = 0; rank < ranks_.size(); ++rank) {
    ranks_[rank].begin_steps(loop, tick_);
    if (restores) ranks_[rank].skip(SavedHistory::decode(saves_[loop].notes.at(rank)), tick_, false);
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
  const auto& [operations, loops, has_older_file, has_coarse_dates, has_short_steps] = *program_;
  std::array<FileHistory, 2> ranks{FileHistory(disk_, 1), FileHistory(disk_, 1)};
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
  std::map<std::string, Story> pooled;
  std::set<std::string> unsure;
  for (FileHistory& rank : ranks_)
    rank.for_each_story([&](const std::string& name, const Story& story) {
      if (needs_other_ranks(story, lives_)) unsure.insert(name);
      for (const auto& [era, deeds] : story) pooled[name][era].merge(deeds);
    });
  const bool steps_thin =
      std::ranges::any_of(ranks_, [](const FileHistory& rank) { return rank.circumstances().steps_thin; });
  for (const std::string& name : unsure)
    if (const std::optional<FileDoubt> doubt = verdict(pooled[name], {lives_, true, steps_thin}))
      doubts_[name] = *doubt;
}

}  // namespace halyard::checkpoint::model
