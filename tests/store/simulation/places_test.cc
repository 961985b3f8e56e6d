// Jobs of one command use memory, two sets of disks and two real directories in any combination. Between their saves
// come restarts, kills, damage, backups that are put back, and users who choose an older step.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/rejection.h"
#include "archive/resumption.h"
#include "archive/shared_directory.h"
#include "store/simulation/job.h"
#include "store/simulation/true_history.h"

namespace halyard::launcher::store {
namespace {

namespace fs = std::filesystem;
using Id = TrueHistory::Id;
using Kind = StoreRequest::Kind;

constexpr Rank kRanks = 3;
constexpr uint64_t kTicksOfAJob = 100;  // of the clock by which choices are numbered

// One member writes for all.
struct Alone : archive::Team {
  void gather(ByteView own, ByteSpan all) override { copy_bytes(own, all); }
  void broadcast(ByteSpan, int) override {}
};

const archive::Layout kLayout({{"state", sizeof(Id)}});

Bytes part_of(Id id) {
  Bytes part(kLayout.part_bytes());
  copy_bytes(kLayout.preamble(), part);
  copy_bytes(bytes_of(id), ByteSpan(part).last(sizeof id));
  return part;
}

Id state_in(ByteView part) {
  Id id = 0;
  copy_bytes(part.last(sizeof id), writable_bytes_of(id));
  return id;
}

void spoil(const fs::path& file, std::streamoff at) { std::fstream(file).seekp(at).put('!'); }

struct DiskSet : TrueHistory::Contents {
  Disks disks = empty_disks(kRanks);

  auto whole_parts() const {
    std::multimap<Id, FakeDisk::File*> parts;
    for (const auto& disk : disks)
      for (const auto& [name, file] : disk->files)
        if (!file->receipt && file->bytes.size() == kLayout.part_bytes())
          parts.emplace(state_in(file->bytes), file.get());
    return parts;
  }
  std::set<Id> look() const {
    std::map<Id, std::set<Rank>> ranks;
    std::set<Id> found;
    for (const auto& [id, file] : whole_parts())
      if (ranks[id].insert(file->label.rank); ranks[id].size() == kRanks) found.insert(id);
    return found;
  }
};

struct Directory : TrueHistory::Contents {
  fs::path path;

  fs::path object() const { return archive::object_folder(path, "name"); }
  std::map<Id, archive::CheckpointId> checkpoints() const {
    std::map<Id, archive::CheckpointId> found;
    for (const archive::CheckpointId& id : archive::Inventory::of(object()).committed) {
      std::ifstream part(archive::part_path(object(), id, 0));
      if (Id state = 0;
          part.seekg(-std::streamoff{sizeof state}, std::ios::end).read(reinterpret_cast<char*>(&state), sizeof state))
        found[state] = id;
    }
    return found;
  }
  std::set<Id> look() const {
    std::set<Id> found;
    for (const auto& [state, id] : checkpoints()) found.insert(state);
    return found;
  }
};

class Places {
 public:
  explicit Places(uint64_t seed, bool loses_files = false)
      : chance_{seed}, counts_down_(chance_.percent(30)), loses_files_(loses_files) {
    std::string name = fs::exists("/dev/shm") ? "/dev/shm/places-XXXXXX" : testing::TempDir() + "/places-XXXXXX";
    EXPECT_TRUE(mkdtemp(name.data()));
    scratch_ = name;
    directories_[0].path = scratch_ / "one", directories_[1].path = scratch_ / "other";
  }
  ~Places() {
    if (testing::Test::HasFailure()) std::fputs(story_.c_str(), stdout);
    files_.reset(), fs::remove_all(scratch_);
  }

  void live() {
    for (wish_.job = 1; wish_.job <= 8 && !testing::Test::HasFailure(); ++wish_.job) {
      start_job();
      run_job();
      if (files_) files_->release();
      files_.reset(), job_.reset();
      look();
      own_.reset();
      if (chance_.percent(35)) damage();
      if (loses_files_ && chance_.percent(40)) lose_branch();
      if (chance_.percent(15)) put_back(directories_[chance_.below(2)]);
    }
  }

 private:
  std::vector<TrueHistory::Contents*> in_reach() const {
    std::vector<TrueHistory::Contents*> places{disks_, directory_};
    std::erase(places, nullptr);
    return places;
  }

  void start_job() {
    disks_ = chance_.percent(70) ? &disk_sets_[chance_.below(2)] : nullptr;
    directory_ = chance_.percent(70) ? &directories_[chance_.below(2)] : nullptr;
    for (const auto& disk : disks_ ? disks_->disks : Disks()) disk->sync();
    job_.emplace(split_mix(chance_.state),
                 Job::Shape{.hosts = kRanks, .ranks = kRanks, .disks = disks_ ? disks_->disks : Disks()});
    wish_.has_step = false;
    for (const TrueHistory::Contents* place : in_reach())
      for (const Id id : place->saved)
        if (!place->damaged.contains(id) && chance_.percent(6)) wish_.has_step = true, wish_.step = truth_[id].step;
    story_ += fmt::format("job {}: disks {}, directory {}, chosen step {}\n", wish_.job,
                          disks_ ? disks_ - disk_sets_.data() : -1, directory_ ? directory_ - directories_.data() : -1,
                          wish_.has_step ? std::to_string(wish_.step) : "none");
  }

  void run_job() {
    const uint64_t interval = 1 + chance_.below(20);
    if (!restore()) return;
    for (uint64_t left = chance_.below(6); left > 0 && !testing::Test::HasFailure(); --left) {
      const bool is_cut_short = chance_.percent(25);
      save(interval, is_cut_short);
      if (!is_cut_short && chance_.percent(85)) continue;
      if (chance_.percent(40)) return;
      const Incarnation before = job_->world().incarnation;
      job_->fail_rank(0);
      ASSERT_TRUE(job_->run_until([&] { return job_->runs(0) && job_->world().incarnation > before; }));
      if (!restore()) return;
    }
  }

  // Returns the worst answer, or nothing if `most` passes first.
  std::optional<Reply> ask_all(StoreRequest request, const Bytes& part = {}, Duration most = 120s) {
    request.members = kRanks, request.object = 1;
    std::array<Ticket, kRanks> tickets;
    const auto are_answered = [&] {
      for (request.member = 0; request.member < kRanks; ++request.member)
        if (Ticket& ticket = tickets[request.member]; !ticket)
          ticket = job_->ask(job_->world().incarnation, static_cast<Rank>(request.member), request, part);
      return std::ranges::all_of(tickets, [](const Ticket& each) { return each && *each; });
    };
    if (!job_->run_until(are_answered, most)) return std::nullopt;
    return **std::ranges::max(tickets, {},
                              [](const Ticket& each) { return std::pair((*each)->status, (*each)->found); });
  }

  archive::Offer ask_hosts(bool waits, Id& state) {
    const Reply reply = ask_all({.kind = Kind::kRestore, .count = waits ? 0 : UINT64_MAX, .wish = wish_}).value();
    EXPECT_EQ(reply.status, HALYARD_OK) << reply.reason.data();
    archive::Offer offer{{}, reply.count, reply.label.unpacked(), reply.passed_over.unpacked(), reply.reason.data()};
    if (reply.found == StoreAnswer::Found::kLost) offer.kind = archive::Offer::Kind::kLost;
    if (reply.found == StoreAnswer::Found::kPart)
      offer.kind = archive::Offer::Kind::kWhole, state = state_in(reply.part);
    return offer;
  }

  // As checkpoint/storage/storage.cc does, with start_again_if_lost. Returns false if it is refused.
  bool restore() {
    Id state = 0, read = 0;
    const size_t earlier_warnings = job_->warnings.size();
    const archive::Offer offer = ask_hosts(!directory_, state);
    files_.reset();
    if (directory_)
      files_.emplace(archive::SharedDirectory::Options{.directory = directory_->path,
                                                       .name = "name",
                                                       .owner = {"solver", "", {0}},
                                                       .layout = kLayout,
                                                       .job = wish_.job,
                                                       .incarnation = job_->world().incarnation},
                     team_);
    const archive::Quest quest{
        wish_, "name", directory_ ? "the directory" : "", false, split_mix(chance_.state), wish_.job * kTicksOfAJob};
    const auto await_hosts = [&] { return std::optional(ask_hosts(true, state)); };
    const auto read_directory = [&](const auto& rival) {
      return files_->restore(writable_bytes_of(read), wish_, rival);
    };
    archive::Resumption found;
    try {
      found =
          archive::resume(quest, {offer, files_ ? &files_->history() : nullptr, await_hosts, read_directory}).value();
    } catch (const Error& error) {
      story_ += fmt::format("  is refused: {}\n", error.what());
      EXPECT_EQ(error.status(), HALYARD_MISMATCH);
      EXPECT_THAT(error.what(), testing::HasSubstr("that --resume-step has chosen is missing or damaged"));
      return judge_refusal(), false;
    }

    using enum StoreRequest::Accepted;
    const archive::Label label = found.label.value_or(archive::Label());
    own_ = found.label ? std::optional(found.is_from_directory ? read : state) : std::nullopt;
    story_ += fmt::format("  restores step {} of job {}; {}\n", label.step, label.job, fmt::join(found.warnings, "; "));
    judge_choice(found.loss || !found.warnings.empty() || job_->warnings.size() > earlier_warnings);
    ask_all({.kind = Kind::kAccept,
             .count = label.point.count,
             .step = label.step,
             .accepted = !found.continues_offer    ? kAfresh
                         : found.is_from_directory ? kElsewhere
                                                   : kStored});
    timeline_ = found.timeline, odometer_ = archive::Odometer(label), count_ = found.highest_count;
    if (own_) next_ = truth_[*own_];
    if (!own_) next_ = {.step = counts_down_ ? 1000U : 0U, .begun_by = wish_.job}, odometer_.pass(next_.step);
    if (wish_.has_step && next_.job != wish_.job) next_.chosen_by = wish_.job;
    if (!wish_.has_step && next_.job != wish_.job) carry_choice_on();
    if (found.is_unwritten) save(0, false);
    return true;
  }

  uint64_t latest_choice() const {
    uint64_t latest = 0;
    for (const TrueHistory::Contents* place : in_reach()) latest = std::max(latest, place->latest_choice);
    return latest;
  }

  // Whether a choice whose save was confirmed in these places, or cut short there, has left it behind.
  bool may_be_rejected(Id id) const {
    std::set<Id> held;
    for (const TrueHistory::Contents* place : in_reach()) held.insert(place->saved.begin(), place->saved.end());
    const auto leaves_it = [&](uint64_t choice) { return truth_.is_left_by(choice, id, held); };
    const auto has_such = [&](const auto* place) { return std::ranges::any_of(place->possible_choices, leaves_it); };
    return !wish_.has_step && truth_[id].job != wish_.job && std::ranges::any_of(in_reach(), has_such);
  }

  // Only a choice that was cut short leaves room for doubt, and so a label is read only for that.
  void carry_choice_on() {
    const bool is_newer = own_ && truth_.is_newer_than(latest_choice(), *own_);
    const uint64_t sure = is_newer ? 0 : std::max(next_.chosen_by, latest_choice());
    const uint64_t carried = timeline_.choice() / kTicksOfAJob;
    const auto has_begun_it = [&](const auto* place) { return place->possible_choices.contains(carried); };
    EXPECT_TRUE(carried == sure || (carried > sure && std::ranges::any_of(in_reach(), has_begun_it)))
        << "it carries on the choice of job " << carried << ", and not that of job " << sure;
    next_.chosen_by = carried;
  }

  // It needs a checkpoint that is rejected, and none that is not.
  void judge_refusal() const {
    std::optional<Id> rejected;
    for (const TrueHistory::Contents* place : in_reach())
      for (const Id id : place->complete)
        if (!place->damaged.contains(id) && may_be_rejected(id) &&
            (!rejected || truth_.is_better(id, *rejected, wish_.job)))
          rejected = id;
    ASSERT_TRUE(rejected) << "it was refused for nothing";
    for (const TrueHistory::Contents* place : in_reach())
      for (const Id id : place->saved)
        EXPECT_TRUE(place->damaged.contains(id) || (may_be_rejected(id) && !truth_.is_better(id, *rejected, wish_.job)))
            << "it was refused, though it could have had step " << truth_[id].step;
  }

  void judge_choice(bool has_warned) const {
    const bool is_first = job_->world().incarnation == 0;
    const bool is_by_choice = wish_.has_step && !(own_ && truth_[*own_].job == wish_.job);
    ASSERT_TRUE(!is_by_choice || truth_[own_.value()].step == wish_.step);
    EXPECT_FALSE(own_ && !wish_.has_step && truth_[*own_].job != wish_.job &&
                 truth_.was_left_by(latest_choice(), *own_))
        << "a branch that the user has left was taken";
    for (const TrueHistory::Contents* place : in_reach())
      for (const Id id : place->saved) {
        if (own_ && !truth_.is_better(id, *own_, wish_.job)) continue;
        EXPECT_TRUE(place->damaged.contains(id) || is_by_choice || may_be_rejected(id))
            << "step " << truth_[id].step << " was passed over";
        EXPECT_TRUE(has_warned || !is_first) << "step " << truth_[id].step << " was passed over in silence";
      }
  }

  // One that is cut short may have reached either place, or neither.
  void save(uint64_t steps, bool is_cut_short) {
    next_ = {own_,
             wish_.job,
             counts_down_ ? next_.step - steps : next_.step + steps,
             next_.steps_made + steps,
             next_.chosen_by,
             next_.begun_by};
    const Id id = own_.emplace(truth_.add(next_));
    story_ += fmt::format("  saves step {}{}\n", next_.step, is_cut_short ? ", cut short" : "");
    odometer_.pass(next_.step);
    const archive::Label label = timeline_.label(++count_, next_.step, odometer_.distance());
    if (disks_) disks_->possible_choices.insert(next_.chosen_by);
    if (files_ && (!is_cut_short || chance_.percent(50))) files_->save(label, part_of(id)), note_saved(*directory_, id);
    const std::optional<Reply> reply =
        ask_all({.kind = Kind::kSave, .count = count_, .step = next_.step, .label = archive::PackedLabel::of(label)},
                part_of(id), is_cut_short ? chance_.up_to(3ms) : 120s);
    ASSERT_TRUE(reply ? reply->status == HALYARD_OK : is_cut_short);
    if (reply && reply->on_disk) note_saved(*disks_, id);
    if (!is_cut_short) job_->run_for(100ms);
    look();
    if (is_cut_short) return;
    for (const TrueHistory::Contents* place : in_reach())
      EXPECT_LE(std::ranges::count_if(place->saved, [&](Id each) { return truth_.descends(id, each); }), 1)
          << "ancestors pile up";
  }

  void note_saved(TrueHistory::Contents& place, Id id) const {
    place.saved.insert(id);
    place.latest_choice = std::max(place.latest_choice, truth_[id].chosen_by);
    place.possible_choices.insert(truth_[id].chosen_by);
  }

  // One place loses every file of the checkpoints that follow its latest choice.
  void lose_branch() {
    const auto take_from = [&](TrueHistory::Contents& place, Id id) {
      if (place.latest_choice == 0 || truth_[id].chosen_by < place.latest_choice) return false;
      story_ += fmt::format("step {} of job {} is lost\n", truth_[id].step, truth_[id].job);
      return place.saved.erase(id), place.complete.erase(id), true;
    };
    if (DiskSet& set = disk_sets_[chance_.below(2)]; chance_.percent(50)) {
      std::set<CheckpointId> lost;
      for (const auto& [id, file] : set.whole_parts())
        if (take_from(set, id)) lost.insert(file->label.checkpoint.id);
      for (const auto& disk : set.disks)
        disk->sync(), std::erase_if(disk->files,
                                    [&](const auto& each) { return lost.contains(each.second->label.checkpoint.id); });
    } else {
      Directory& place = directories_[chance_.below(2)];
      for (const auto& [state, id] : place.checkpoints())
        if (take_from(place, state))
          for (const fs::path& name : files_of(id)) fs::remove(place.object() / name);
    }
  }

  static std::array<fs::path, 3> files_of(const archive::CheckpointId& id) {
    return {archive::file_name(id, archive::kManifestSuffix), archive::part_path("", id, 0),
            archive::member_folder("", 0) / archive::file_name(id, archive::kMarkSuffix)};
  }

  void look() {
    for (DiskSet& each : disk_sets_) truth_.judge_removals(each, each.look(), own_);
    for (Directory& each : directories_) truth_.judge_removals(each, each.look(), own_);
  }

  std::optional<Id> any_of(const std::set<Id>& ids) {
    return ids.empty() ? std::nullopt
                       : std::optional(*std::next(ids.begin(), static_cast<int>(chance_.below(ids.size()))));
  }

  void damage() {
    if (DiskSet& set = disk_sets_[chance_.below(2)]; chance_.percent(40)) {
      const std::optional<Id> victim = any_of(set.saved);
      if (victim)
        story_ += fmt::format("step {} is damaged on disks {}\n", truth_[*victim].step, &set - disk_sets_.data());
      for (const auto& [id, file] : set.whole_parts())
        if (id == victim && file->label.rank == 1) file->bytes[100] = std::byte{'!'}, set.damaged.insert(id);
    } else if (Directory& place = directories_[chance_.below(2)];
               const std::optional<Id> victim = any_of(place.saved)) {
      const archive::CheckpointId id = place.checkpoints().at(*victim);
      const fs::path manifest = place.object() / archive::file_name(id, archive::kManifestSuffix);
      if (const uint64_t kind = chance_.below(3); kind == 0)
        fs::remove(manifest);
      else
        spoil(kind == 1 ? manifest : archive::part_path(place.object(), id, 0), 40);
      place.damaged.insert(*victim);
      story_ += fmt::format("step {} is damaged in {}\n", id.step, place.path.c_str());
    }
  }

  static void put_notes_back(const Directory& backup, Directory& into) {
    for (const std::string& name : list_privately(backup.object()))
      if (name.starts_with(archive::kChoicePrefix))
        fs::copy_file(backup.object() / name, into.object() / name, fs::copy_options::skip_existing);
    into.latest_choice = std::max(into.latest_choice, backup.latest_choice);
    into.possible_choices.insert(backup.latest_choice);
  }

  // The other directory serves as the backup.
  void put_back(Directory& into) {
    const Directory& backup = directories_[&into == directories_.data()];
    story_ += fmt::format("a backup is put into {}\n", into.path.c_str());
    fs::create_directories(archive::member_folder(into.object(), 0));
    if (loses_files_) put_notes_back(backup, into);
    for (const auto& [state, id] : backup.checkpoints()) {
      if (into.complete.contains(state) || exists(archive::part_path(into.object(), id, 0))) continue;
      for (const fs::path& name : files_of(id))
        if (exists(backup.object() / name)) fs::copy_file(backup.object() / name, into.object() / name);
      note_saved(into, state);
      backup.damaged.contains(state) ? void(into.damaged.insert(state)) : void(into.damaged.erase(state));
    }
    look();
  }

  Chance chance_;
  const bool counts_down_;
  const bool loses_files_;  // all those of a checkpoint, so that no label of it is left
  fs::path scratch_;
  TrueHistory truth_;
  std::string story_;
  std::array<DiskSet, 2> disk_sets_;
  std::array<Directory, 2> directories_;

  // Of the present job.
  DiskSet* disks_ = nullptr;
  Directory* directory_ = nullptr;
  archive::Wish wish_;
  std::optional<Job> job_;
  Alone team_;
  std::optional<archive::SharedDirectory> files_;
  archive::Timeline timeline_;
  archive::Odometer odometer_;
  uint64_t count_ = 0;
  std::optional<Id> own_;  // the latest that it has restored or begun to save
  TrueHistory::State next_;
};

TEST(Places, TheBestCheckpointIsChosenAndNoneThatIsWantedIsRemoved) {
  for_each_seed([](uint64_t seed) { Places(seed).live(); });
}

TEST(Places, ADamagedChoiceDoesNotGiveWay) {
  for (const uint64_t seed : {205, 403}) Places(seed).live();
}

TEST(Places, AChoiceThatOnlyTheDisksKnowOfLeavesItsAncestorToBeTaken) {
  for (const bool loses_files : {false, true}) Places(354, loses_files).live();
  Places(3908).live();
}

TEST(Places, AChoiceOutlastsAllItsCheckpoints) {
  for_each_seed([](uint64_t seed) { Places(seed, true).live(); });
  for (const uint64_t seed : {41001475, 41002176, 42005137}) Places(seed, true).live();  // which have failed
}

}  // namespace
}  // namespace halyard::launcher::store
