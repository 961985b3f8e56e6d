// Random events of an operator's life, each within what the store has reported that it survives.
// STORE_SEEDS=FIRST,COUNT chooses other lives.
#include <gmock/gmock.h>

#include "halyard/checkpoint.h"
#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

using Found = StoreAnswer::Found;
using Kind = Group::Kind;

constexpr int kEventsInLife = 20;

class Life {
 public:
  Life(uint64_t seed, bool has_disks) : chance_{seed}, has_disks_(has_disks) {
    shape_.hosts = 1 + chance_.below(9);
    shape_.ranks = static_cast<Rank>(shape_.hosts + 1 + chance_.below(shape_.hosts));
    shape_.window = 4 * kKiB << chance_.below(8);
    for (HostIndex host = 0; has_disks && host < shape_.hosts; ++host)
      shape_.disks.push_back(std::make_shared<FakeDisk>());
    groups_ = {Group::of_all(shape_.ranks, chance_.below(10 * kBlockBytes)), Group(2, {0, shape_.ranks - 1}, 0)};
    groups_[0].hosts_lost = chance_.below(5);
    groups_[0].redundancy = chance_.percent(20) ? HALYARD_REDUNDANCY_COPIES : HALYARD_REDUNDANCY_DEFAULT;
    start_job();
  }

  void live() {
    for (int event = 0; event < kEventsInLife && !testing::Test::HasFailure(); ++event) {
      // The ranks may be in a long set-up, and of no help.
      if (chance_.percent(20)) std::ranges::fill(next_call_, job_->now() + 20s);
      if (chance_.percent(50)) run_into_traffic();
      if (has_only_hosts_with_notice() || has_met_open_bug_) return;
      befall();
      run(chance_.up_to(chance_.percent(40) ? 5ms : 6s));
      if (has_only_hosts_with_notice() || has_met_open_bug_) return;
    }
    if (!testing::Test::HasFailure()) expect_recovery();
    if (testing::Test::HasFailure()) std::cout << job_->describe();
  }

 private:
  void start_job() {
    job_ = std::make_unique<Job>(split_mix(chance_.state), shape_);
    job_->percent_lost = chance_.below(6);
    std::ranges::fill(next_call_, job_->now() + chance_.up_to(1s));
  }

  // Each group restores in every incarnation, and then saves now and then.
  void step_ranks() {
    for (size_t each = 0; each < groups_.size(); ++each) {
      Group& group = groups_[each];
      const bool is_idle = group.incarnation() != record::kNoIncarnation && group.advance(*job_);
      if (job_->now() < next_call_[each] || job_->world().closed) continue;
      if (group.incarnation() != job_->world().incarnation) {
        group.begin(*job_, Kind::kRestore, 20ms);
      } else if (is_idle && group.kind() != Kind::kForget) {
        const Reply reply = group.worst_reply();
        has_met_open_bug_ |= may_lack_receipts_ && reply.found == Found::kLost;
        if (has_met_open_bug_) return;
        EXPECT_NE(reply.found, Found::kLost) << reply.reason.data();
        EXPECT_TRUE(reply.status == HALYARD_OK || lacked_memory_) << reply.reason.data();
        const bool goes_on = group.kind() == Kind::kSave || reply.status == HALYARD_OK;
        group.step += goes_on;
        group.begin(*job_,
                    !goes_on                         ? Kind::kRestore
                    : each > 0 && chance_.percent(5) ? Kind::kForget
                                                     : Kind::kSave,
                    2ms);
        next_call_[each] = job_->now() + chance_.up_to(2s);
      }
    }
  }

  bool run(
      Duration time, const std::function<bool()>& until = [] { return false; }) {
    return job_->run_until([&] { return step_ranks(), testing::Test::HasFailure() || has_met_open_bug_ || until(); },
                           time);
  }

  // Runs on to some message of a save or a repair.
  void run_into_traffic() {
    const size_t before = job_->shard_traffic;
    run(3s, [&] { return job_->shard_traffic > before; });
    run(chance_.up_to(2ms));
  }

  std::vector<Host*> members(bool on) {
    std::vector<Host*> found;
    for (Host& host : job_->hosts)
      if (job_->record().member(host.token) && host.is_on() == on) found.push_back(&host);
    return found;
  }

  // A cut has taken the others, so the job is over.
  bool has_only_hosts_with_notice() const {
    return std::ranges::all_of(job_->record().members, [](const auto& each) {
      return each.second.leaving == record::Member::Leaving::kNotice;
    });
  }

  // How many more hosts may go, by what the store reports of each checkpoint and would of the next.
  int margin() {
    const record::Record& record = job_->record();
    const auto staying = std::ranges::count_if(members(true), [](const Host* host) { return stays(*host); });
    const auto votes_to_spare = [&](const std::vector<Token>& keepers) {
      const auto gone = std::ranges::count_if(keepers, [&](Token keeper) { return !record.member(keeper); });
      return static_cast<int>((std::ssize(keepers) - 1) / 2 - gone);
    };
    int least = std::min(static_cast<int>(staying - 1) / 2, votes_to_spare(record.keepers));
    if (record.catalog.of(0).run == 0) return 0;
    least = std::min(least, losses_survived(ring_for(record, {}), record::Redundancy{groups_[0].hosts_lost}));
    least = std::min(least, 2);
    for (const Host* host : members(true))  // a new keeper counts once the others know of it
      if (host->seen > 0) least = std::min(least, votes_to_spare(host->node->record()->keepers));
    for (const auto& [id, object] : record.catalog.of(0).objects)
      if (object.saved) least = std::min(least, object.saved->layout ? hosts_lost_survived(record, *object.saved) : 0);
    return least - static_cast<int>(members(false).size());
  }

  static bool stays(const Host& host) { return !host.report.notice && host.report.drains.empty(); }

  // An empty disk, one that has left the job, or a stranger's.
  std::shared_ptr<FakeDisk> other_disk() {
    if (!has_disks_) return nullptr;
    for (Host& host : job_->hosts)
      if (!host.is_on() && host.disk && chance_.percent(30)) return std::move(host.disk);
    auto disk = std::make_shared<FakeDisk>();
    if (std::ranges::all_of(groups_, &Group::is_on_disk) && chance_.percent(30)) {
      Job other(split_mix(chance_.state), {1, shape_.ranks, {disk}, "solver --other-model"});
      Group others = Group::of_all(shape_.ranks, 10);
      others.model = 1;
      others.save(other);
    }
    return disk;
  }

  void befall() {
    std::vector<Host*> hosts = members(true);
    chance_.shuffle(hosts);
    Host& host = *hosts.at(0);
    const bool others_stay = std::any_of(hosts.begin() + 1, hosts.end(), [](Host* each) { return stays(*each); });
    switch (chance_.below(10)) {
      case 0:
        return job_->fail_rank(static_cast<Rank>(chance_.below(shape_.ranks)));
      case 1:
      case 2:
        for (int losses = margin(); losses > 0; --losses) hosts.at(losses - 1)->crash();
        return;
      case 3:
        if (others_stay) chance_.percent(50) ? job_->drain(host) : void(host.report.notice.emplace());
        return;
      case 4:
        return cut_off({hosts.begin(), hosts.begin() + static_cast<int>(chance_.below(hosts.size()))});
      case 5:
        return fill(has_disks_ ? host.disk->is_full : host.memory.is_full);
      case 6:
        if (has_disks_) return kill_and_resume();
        [[fallthrough]];
      default:
        if (hosts.size() < shape_.hosts + 2) job_->add_spare(other_disk());
    }
  }

  void cut_off(const std::vector<Host*>& hosts) {
    for (Host* host : hosts) host->is_cut_off = true;
    run(chance_.up_to(16s));
    for (Host* host : hosts) host->is_cut_off = false;
  }

  void fill(bool& is_full) {
    is_full = true;
    lacked_memory_ |= !has_disks_;
    const size_t departures = job_->record().departures.size();
    run(chance_.up_to(4s));
    is_full = false;
    for (size_t each = departures; each < job_->record().departures.size(); ++each)
      if (const record::Departure& gone = job_->record().departures[each];
          gone.lost || job_->host(gone.host).report.notice)
        has_receipts_at_ = job_->now() + kLongestRetry;
  }

  // Each host loses its power at one of its next writes. As many disks as may be lost do not come back.
  void kill_and_resume() {
    may_lack_receipts_ |= job_->now() < std::exchange(has_receipts_at_, {});
    int losses = margin();
    std::vector<Host*> living;
    for (Host& host : job_->hosts)
      if (host.is_on()) living.push_back(&host), host.disk->writes_left = 1 + chance_.below(30);
    run(chance_.up_to(3ms));
    for (const auto& [id, object] : job_->record().catalog.of(0).objects) {
      if (object.saved && !object.saved->on_disk) losses = -1;
      // It may have been committed only now, with a level of its own.
      if (object.saved && object.saved->on_disk)
        losses = std::min(losses, hosts_lost_survived(job_->record(), *object.saved));
    }
    chance_.shuffle(living);
    const record::Ring& ring = job_->record().catalog.latest_ring();
    std::ranges::stable_partition(living, [&](Host* host) { return std::ranges::count(ring, host->token) > 0; });
    Disks disks;
    for (Host* host : living) disks.push_back(std::move(host->disk));
    // What a full disk has kept from being handed on is still on the machines that left.
    for (Host& host : job_->hosts)
      if (losses < 0 && host.disk) disks.push_back(std::move(host.disk));
    for (int lost = 0; lost < losses; ++lost) disks[lost] = other_disk();
    while (disks.size() < shape_.hosts) disks.push_back(other_disk());

    for (Group& group : groups_) group.note_end_of_job();
    const bool all_found_job = losses < 0 || chance_.percent(30);
    if (all_found_job) shape_.hosts = std::min<HostIndex>(disks.size(), shape_.ranks);
    shape_.disks.assign(disks.begin(), disks.begin() + shape_.hosts);
    chance_.shuffle(shape_.disks);
    start_job();
    for (size_t spare = shape_.hosts; spare < disks.size(); ++spare) job_->add_spare(disks[spare]);
    EXPECT_TRUE(job_->run_until([&] { return job_->record().members.size() == disks.size(); }));
  }

  // Unfinished saves count too.
  size_t checkpoints_of_own_work(const FakeDisk& disk) const {
    const uint64_t work = job_->record().catalog.object(0, 1).saved->checkpoint.label.work;
    std::set<record::Stamp> stamps;
    for (const auto& [name, file] : disk.files)
      if (const Checkpoint& its = file->label.checkpoint; its.id.object == 1 && its.label.work == work)
        stamps.insert(its.id.stamp);
    return stamps.size();
  }

  // Once the faults have ended, saves go on, leavers leave, and nothing is kept that is not needed.
  void expect_recovery() {
    job_->percent_lost = 0;
    const uint64_t goal = groups_[0].step + 8;
    ASSERT_TRUE(run(120s, [&] { return groups_[0].saved_step >= goal && job_->is_settled(); }));
    if (has_met_open_bug_) return;
    std::ranges::fill(next_call_, kNever);
    run(10s);
    ASSERT_TRUE(job_->is_settled() && !testing::Test::HasFailure());
    for (const auto& [id, object] : job_->record().catalog.of(0).objects)
      ASSERT_FALSE(object.saved && object.saved->is_missing());
    size_t memory = 0;
    for (const Host* host : members(true)) {
      memory += host->memory.used;
      if (!has_disks_) continue;
      EXPECT_LE(checkpoints_of_own_work(*host->disk), 2U) << host->disk->describe();
    }
    size_t needed = 0;
    for (const Group& group : groups_) needed += group.bytes_held_in_memory(*job_);
    EXPECT_LE(memory, needed);
    EXPECT_GE(memory, has_disks_ ? 0 : needed);
  }

  Chance chance_;
  bool has_disks_;
  bool lacked_memory_ = false;
  // A life ends if a host could not wait for a full disk to take its receipt, and a new job then asks for that host.
  bool may_lack_receipts_ = false;
  bool has_met_open_bug_ = false;
  Time has_receipts_at_{};  // after a disk was full
  Job::Shape shape_;
  std::unique_ptr<Job> job_;
  std::vector<Group> groups_;
  std::array<Time, 2> next_call_;
};

void live_lives(bool has_disks) {
  for_each_seed([&](uint64_t seed) { Life(seed, has_disks).live(); });
}

TEST(Life, NoSavedStepIsLostFromMemory) { live_lives(false); }
TEST(Life, NoSavedStepIsLostFromTheDisks) { live_lives(true); }
TEST(Life, AnUnfinishedSaveGoesOnceALateDiskShowsThatItWas) { Life(31004376, true).live(); }

}  // namespace
}  // namespace halyard::launcher::store
