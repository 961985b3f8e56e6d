// A job changes its shape, and a rank is killed, or a host lost or cut off, at a random moment of that. Every part of
// the latest checkpoint must still be there for whichever member is to read it.
#include <gmock/gmock.h>

#include "store/simulation/group.h"

namespace halyard::launcher::store {
namespace {

using Kind = Group::Kind;

class ResizedJob {
 public:
  ResizedJob(uint64_t seed, bool has_disks)
      : has_disks_(has_disks), job_(seed, {.hosts = 5, .ranks = 7, .disks = empty_disks(has_disks ? 5 : 0)}) {
    job_.percent_lost = job_.chance.below(4);
    group_.restore(job_);
    EXPECT_EQ(group_.save(job_).status, HALYARD_OK);
    for (Host& host : job_.hosts) host.report.recut.has_saved = true;
  }

  // Returns at some moment of the change.
  record::Shape begin_change() {
    while (members().size() < 8) add_spare();
    std::vector<Rank> counts(3 + job_.chance.below(5));
    for (Rank& count : counts) count = static_cast<Rank>(1 + job_.chance.below(3));
    record::Shape shape = record::Shape::of(counts);
    const uint64_t request = split_mix(job_.chance.state) | 1;
    for (Host* host : members()) host->report.resizes = {{.id = request, .shape = shape}};

    // The store's own traffic takes milliseconds, from the opening on.
    run(5s, [&] { return job_.record().shape == shape; });
    run(job_.chance.up_to(job_.chance.percent(70) ? 4ms : 300ms));
    return shape;
  }

  void change_shape() {
    const record::Shape former = job_.record().shape, shape = begin_change();
    Host& victim = *members()[job_.chance.below(members().size())];
    const uint64_t fault = job_.chance.below(4);
    if (fault == 0) job_.fail_rank(static_cast<Rank>(job_.chance.below(job_.world().ranks)));
    if (fault == 1) victim.crash();
    if (fault == 2) victim.is_cut_off = true;
    run(30s);
    victim.is_cut_off = false;
    const uint64_t before = group_.saved_step;
    EXPECT_TRUE(run(120s, [&] { return group_.saved_step > before + 1 && job_.is_settled(); })) << job_.describe();
    // A rank's own error ends a shape that has not saved yet.
    const bool has_gone_back = fault == 0 && job_.record().resizing.has_gone_back;
    EXPECT_EQ(job_.record().shape, has_gone_back ? former : shape);
    EXPECT_EQ(static_cast<Rank>(job_.record().catalog.object(0, 1).saved.value().checkpoint.members),
              job_.record().ranks);
  }

  // Every machine loses its power, and comes back in a job of the least size.
  void kill_and_resume() {
    begin_change();
    if (job_.chance.percent(50)) {
      next_save_ = job_.now();
      run(job_.chance.up_to(8ms));
    }
    Disks disks;
    for (Host* host : members()) disks.push_back(host->disk);
    job_.chance.shuffle(disks);
    group_.note_end_of_job();
    group_.resize(3);
    Job later(job_.chance.state, {.hosts = 3, .ranks = 3, .disks = {disks.begin(), disks.begin() + 3}});
    for (size_t spare = 3; spare < disks.size(); ++spare) later.add_spare(disks[spare]);
    EXPECT_EQ(group_.restore(later).found, StoreAnswer::Found::kPart) << later.describe();
    EXPECT_EQ(group_.save(later).status, HALYARD_OK);
  }

 private:
  struct Read {
    Rank part = 0;
    Ticket ticket;
  };

  std::vector<Host*> members() {
    std::vector<Host*> found;
    for (Host& host : job_.hosts)
      if (host.is_on() && job_.record().member(host.token)) found.push_back(&host);
    return found;
  }

  void add_spare() {
    const Token token = job_.add_spare(has_disks_ ? std::make_shared<FakeDisk>() : nullptr).token;
    EXPECT_TRUE(run(30s, [&] { return job_.record().member(token) != nullptr; }));
  }

  bool run(
      Duration time, const std::function<bool()>& until = [] { return false; }) {
    return job_.run_until([&] { return step_ranks(), testing::Test::HasFailure() || until(); }, time);
  }

  // They restore, read the old parts in turn as a recut does, and then save now and then.
  void step_ranks() {
    if (job_.world().closed) return;
    if (group_.incarnation() != job_.world().incarnation) {
      group_.resize(job_.world().ranks);
      reads_.clear();
      return group_.begin(job_, Kind::kRestore, 2ms);
    }
    if (!group_.advance(job_) || group_.worst_reply().status == HALYARD_PEER_FAILED) return;
    const Reply reply = group_.worst_reply();
    ASSERT_EQ(reply.status, HALYARD_OK) << reply.reason.data();
    ASSERT_EQ(reply.found, StoreAnswer::Found::kPart) << reply.reason.data();
    if ((group_.kind() == Kind::kRestore && !have_read_all(reply)) || job_.now() < next_save_) return;
    ++group_.step;
    group_.begin(job_, Kind::kSave, 2ms);
    next_save_ = job_.now() + job_.chance.up_to(6s);
  }

  bool have_read_all(const Reply& restored) {
    const Rank ranks = job_.world().ranks;
    while (reads_.size() < restored.members) reads_.push_back({static_cast<Rank>(reads_.size())});
    bool have_all = true;
    for (auto& [part, ticket] : reads_) {
      if (!ticket)
        ticket = job_.ask(
            group_.incarnation(), part % ranks,
            {.kind = Kind::kRestore, .members = static_cast<uint32_t>(ranks), .object = 1, .other_rank = part});
      const bool has_come = ticket && *ticket && (*ticket)->status != HALYARD_PEER_FAILED;
      have_all &= has_come;
      if (has_come && !(*ticket)->part.empty()) {
        EXPECT_TRUE(std::exchange((*ticket)->part, {}) == group_.state_of(part, restored.step)) << "part " << part;
      }
      EXPECT_TRUE(!has_come || (*ticket)->found == StoreAnswer::Found::kPart) << (*ticket)->reason.data();
    }
    return have_all;
  }

  bool has_disks_;
  Job job_;
  Group group_ = Group::of_all(7, 2 * kBlockBytes + 77);
  std::vector<Read> reads_;
  Time next_save_{};
};

TEST(Resizing, EveryOldPartCanBeReadWhateverFailsAndTheNewShapeSaves) {
  for_each_seed([](uint64_t seed) {
    ResizedJob job(seed, seed % 2 == 0);
    for (int changes = 0; changes < 2 && !testing::Test::HasFailure(); ++changes) job.change_shape();
  });
}

TEST(Resizing, ALaterJobResumesOneThatWasKilledInAChange) {
  for_each_seed([](uint64_t seed) {
    ResizedJob job(seed, true);
    if (seed % 3 == 0) job.change_shape();
    if (!testing::Test::HasFailure()) job.kill_and_resume();
  });
}

}  // namespace
}  // namespace halyard::launcher::store
