#include "checkpoint/move_consent.h"

#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdlib>

#include "base/threads.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

std::vector<bool> members_where(const Session& session, FunctionRef<bool(Member)> holds) {
  std::vector<bool> flags(session.group().members().size());
  for (Member member = 0; member < std::ssize(flags); ++member) flags[member] = holds(member);
  return flags;
}

bool has_failed(const Session& session, Member member) {
  return !session.group().agent().view().is_current(session.identity(member));
}

bool is_on_this_machine(const Session& session, Member member) {
  return session.machines()[member] == session.machines()[session.group().members().self()];
}

bool is_everyone(const std::vector<bool>& flags) { return std::ranges::count(flags, false) == 0; }

// A checkpoint that failures have destroyed already has nothing to lose.
bool outlives(const ShardMap& shard_map, const Session& session, const std::vector<bool>& leaving) {
  const std::vector<bool> failed = members_where(session, [&](Member member) { return has_failed(session, member); });
  return shard_map.survives(members_where(session, [&](Member member) { return failed[member] || leaving[member]; })) ||
         !shard_map.survives(failed);
}

}  // namespace

// Gives the launcher one answer for all the objects of this process, whenever that answer changes. It also has them
// hand over, since the program may make no call before the process is killed.
class ConsentReporter {
 public:
  static std::shared_ptr<ConsentReporter> of_this_process(Bootstrap& bootstrap) {
    const std::lock_guard lock(living().mutex);
    if (living().process.exchange(getpid()) == 0) std::atexit(hand_over_now);
    std::shared_ptr<ConsentReporter> reporter = living().reporter.lock();
    if (!reporter) living().reporter = reporter = std::make_shared<ConsentReporter>(bootstrap);
    return reporter;
  }

  // A program may exit on its eviction's error before the thread has looked.
  static void hand_over_now() {
    if (living().process != getpid()) return;
    const std::lock_guard lock(living().mutex);
    if (const std::shared_ptr<ConsentReporter> reporter = living().reporter.lock())
      reporter->change([&] { reporter->hand_over_if_going(); });
  }

  explicit ConsentReporter(Bootstrap& bootstrap)
      : bootstrap_(bootstrap), thread_(start_thread("halyard-move", [this] { run(); })) {
    bootstrap_.report_checkpointing(true);
  }
  ~ConsentReporter() {
    change([&] { is_ending_ = true; });
    thread_.join();
    bootstrap_.report_checkpointing(false);
  }

  void add(MoveConsent& object) {
    change([&] { objects_.push_back(&object); });
  }
  void remove(MoveConsent& object) {
    change([&] { std::erase(objects_, &object); });
  }
  void answer_soon() {
    change([] {});
  }

 private:
  struct Living {
    std::mutex mutex;
    std::weak_ptr<ConsentReporter> reporter;
    std::atomic<pid_t> process{0};  // a child of it has the objects, but not the threads that may hold their locks
  };

  // It is never destroyed, since a program may finalize in an exit handler.
  static Living& living() {
    static auto* const one = new Living;
    return *one;
  }

  void change(FunctionRef<void()> body) {
    const std::lock_guard lock(mutex_);
    body();
    has_changed_ = true;
    changed_.notify_one();
  }

  void hand_over_if_going() {
    for (MoveConsent* object : objects_) object->hand_over().leave_if_going();
  }

  // Answers are written with no lock held, since the launcher may be stopped.
  void run() {
    std::optional<MoveAnswer> reported;
    bool has_handed_over = false;
    for (std::unique_lock lock(mutex_); !is_ending_;) {
      has_changed_ = false;
      const bool is_leaving = bootstrap_.hand_over_requested();
      hand_over_if_going();
      std::optional<MoveAnswer> answer;
      // Once the last object has gone, the launcher goes by what was said of that.
      if (!objects_.empty()) capture_error([&] { answer = combine(bootstrap_.move_question()); });
      lock.unlock();
      if (answer && std::exchange(reported, answer) != answer) bootstrap_.report_move_answer(*answer);
      if (is_leaving && !std::exchange(has_handed_over, true)) {
        HandOver::leave_unrestored(bootstrap_);
        bootstrap_.report_handed_over();
      }
      lock.lock();
      changed_.wait_for(lock, answer && answer->question == kNoMove ? kMoveCheckPeriod : kMoveAnswerPeriod,
                        [&] { return has_changed_; });
    }
  }

  // The objects of loops that have ended count only while the process has no others at work.
  std::optional<MoveAnswer> combine(const MoveQuestion& question) {
    MoveAnswer all{.question = question.id};
    MoveAnswer stopped = all;
    for (MoveConsent* object : objects_) {
      MoveAnswer& sum = object->is_stopped() ? stopped : all;
      const std::optional<MoveAnswer> one = object->answer(question);
      if (!one) return std::nullopt;
      sum.safety = std::max(sum.safety, one->safety);
      sum.stands_still |= one->stands_still;
      sum.save_is_coming |= one->save_is_coming;
      sum.is_idle |= one->is_idle;
    }
    if (all.stands_still || all.save_is_coming || all.is_idle) return all;
    stopped.safety = std::max(stopped.safety, all.safety);
    return stopped;
  }

  Bootstrap& bootstrap_;
  std::mutex mutex_;  // guards the next four; taken before any object's
  std::condition_variable changed_;
  std::vector<MoveConsent*> objects_;
  bool has_changed_ = false;
  bool is_ending_ = false;
  std::jthread thread_;
};

void hand_over_if_going() { ConsentReporter::hand_over_now(); }

MoveConsent::~MoveConsent() {
  if (reporter_) reporter_->remove(*this);
}

void MoveConsent::enrol(Bootstrap& bootstrap) {
  if (reporter_ || !bootstrap.replaces_ranks()) return;
  std::shared_ptr<ConsentReporter> reporter = ConsentReporter::of_this_process(bootstrap);
  reporter->add(*this);
  reporter_ = std::move(reporter);
}

void MoveConsent::on_restored(Start start) {
  std::unique_lock lock(mutex_);
  start_ = std::move(start);
  if (saving_ && saving_->id == start_.restored) saved_ = saving_;
  if (saved_ && saved_->id != start_.restored) saved_.reset();
  saving_.reset();
  is_shared_.reset();
  if (!start_.has_shared_directory || !start_.session->is_on_one_machine()) is_shared_ = start_.has_shared_directory;
  shared_checked_at_ = kNever;
  phase_ = Phase::kStepping;
  stepped_at_ = now();
  lock.unlock();
  if (reporter_) reporter_->answer_soon();
}

void MoveConsent::on_save_began(GenerationId id, std::shared_ptr<const ShardMap> shard_map) {
  const std::lock_guard lock(mutex_);
  saving_ = {id, std::move(shard_map), start_.session};
}

void MoveConsent::on_saved(GenerationId id, bool is_in_directory) {
  const std::lock_guard lock(mutex_);
  if (!saving_ || saving_->id != id) return;
  saved_ = std::exchange(saving_, std::nullopt);
  start_.is_in_directory = is_in_directory;
  write_failed_ = !is_in_directory;
}

void MoveConsent::set_phase(Phase phase) {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(phase_, phase) == phase) return;
    stepped_at_ = now();
    poll_due_ = kNever;
  }
  if (reporter_) reporter_->answer_soon();
}

void MoveConsent::expect_poll_by(Time time) {
  const std::lock_guard lock(mutex_);
  poll_due_ = time;
}

bool MoveConsent::is_stopped() const {
  const std::lock_guard lock(mutex_);
  return phase_ == Phase::kStopped;
}

void MoveConsent::note_steps() {
  const uint64_t steps = steps_.load(std::memory_order_relaxed);
  if (std::exchange(steps_seen_, steps) == steps) return;
  start_.is_stepped = true;
  longest_step_ = std::max(longest_step_ - longest_step_ / kStepsRemembered, now() - std::exchange(stepped_at_, now()));
}

std::optional<MoveAnswer> MoveConsent::answer(const MoveQuestion& question) {
  const std::lock_guard lock(mutex_);
  if (!start_.session) return MoveAnswer{.safety = phase_ == Phase::kStopped ? MoveSafety::kSafe : MoveSafety::kNotNow};
  note_steps();
  MoveAnswer answer;
  const bool may_begin_to_step = start_.is_in_loop && now() - stepped_at_ < kShortestIdleTime;
  const bool has_steps_to_save = phase_ == Phase::kStepping && (start_.is_stepped || may_begin_to_step);
  const Duration patience = std::max(kShortestIdleTime, kIdleTimeInSteps * longest_step_);
  answer.is_idle = phase_ == Phase::kStopped || (has_steps_to_save && now() - stepped_at_ > patience);
  answer.save_is_coming = phase_ == Phase::kSavingForMove || (has_steps_to_save && !answer.is_idle);
  answer.stands_still = phase_ == Phase::kStandingStill;
  const std::optional<MoveSafety> safety = judge(question, answer.save_is_coming || answer.stands_still);
  if (!safety) return std::nullopt;
  const bool is_in_doubt = answer.stands_still && now() > poll_due_ && !start_.session->is_broken();
  answer.safety = std::max(*safety, is_in_doubt ? MoveSafety::kAfterSave : MoveSafety::kSafe);
  return answer;
}

void MoveConsent::find_out_if_shared() {
  if (is_checking_) return;
  checker_ = start_thread("halyard-shared", [this, session = start_.session, check = start_.is_seen_elsewhere] {
    bool is_seen = false;
    capture_error([&] { is_seen = check(); });
    const std::lock_guard lock(mutex_);
    is_checking_ = false;
    if (session != start_.session) return;
    is_shared_ = is_seen;
    shared_checked_at_ = now();
  });
  is_checking_ = true;
}

std::optional<MoveSafety> MoveConsent::judge(const MoveQuestion& question, bool can_save) {
  const Session& session = *start_.session;
  if (question.id == kNoMove) {
    // No new machine gets a file while any member's writes fail, so the group depends on the old ones.
    if (start_.has_local_directory && write_failed_) return MoveSafety::kNever;
    if (!session.is_on_one_machine() || (is_shared_ == true && !write_failed_)) return MoveSafety::kSafe;
    return is_shared_ == false || write_failed_ ? MoveSafety::kNever : MoveSafety::kAfterSave;
  }
  const std::vector<bool> leaving = members_where(session, [&](Member member) {
    return std::ranges::binary_search(question.leavers, session.group().members().rank_of(member));
  });
  const std::vector<bool> leaving_here =
      members_where(session, [&](Member member) { return leaving[member] && is_on_this_machine(session, member); });
  if (is_shared_ == false && shared_checked_at_ != kNever && now() - shared_checked_at_ > kSharingRecheck)
    is_shared_.reset();
  const bool files_are_served = question.launcher_stays && start_.has_shared_directory && is_everyone(leaving_here);
  if (is_everyone(leaving_here) && !files_are_served && !is_shared_.has_value() && !write_failed_) {
    // The other machines can only be asked about a file that has been written.
    if (session.is_broken()) return MoveSafety::kNotNow;
    if (!saved_ || saved_->session != start_.session) return can_save ? MoveSafety::kAfterSave : MoveSafety::kNotNow;
    find_out_if_shared();
    return std::nullopt;
  }
  const bool can_write = (is_shared_ == true || files_are_served) && !write_failed_;
  if (is_everyone(leaving_here) && !can_write) return MoveSafety::kNever;
  // A replacement learns that the loop has ended from a member that has not been replaced with it.
  if (phase_ == Phase::kStopped && is_everyone(leaving) && !can_write)
    return question.launcher_stays ? MoveSafety::kNotNow : MoveSafety::kNever;
  if (phase_ == Phase::kStopped || (can_write && start_.is_in_directory) || is_restorable_without(leaving))
    return MoveSafety::kSafe;
  if (session.is_broken()) return MoveSafety::kNotNow;
  if (!can_save) return can_write || start_.usual->survives(leaving_here) ? MoveSafety::kNotNow : MoveSafety::kNever;

  const auto could_save_without = [&](const std::vector<bool>& members) {
    const ShardMap shard_map(session.machines(), start_.redundancy, members);
    return shard_map.fits() && (can_write || shard_map.survives(members));
  };
  if (could_save_without(leaving)) return MoveSafety::kAfterSave;
  return could_save_without(leaving_here) ? MoveSafety::kNotNow : MoveSafety::kNever;
}

bool MoveConsent::is_restorable_without(const std::vector<bool>& leaving) const {
  const Session& session = *start_.session;
  for (const std::optional<Spread>* spread : {&saved_, &saving_})
    if (*spread && !outlives(*(*spread)->shard_map, *(*spread)->session, leaving)) return false;
  // An object that does not stand still may save again before the leavers are stopped.
  if (phase_ != Phase::kStandingStill && !outlives(*start_.usual, session, leaving)) return false;
  if (saved_ || start_.restored == kNoGeneration) return true;
  // A replacement does not know where the shards lie from which it was restored. If it cannot save again, it may still
  // leave as long as all the other machines are as they were.
  const auto is_lost_elsewhere = [&](Member member) {
    return !is_on_this_machine(session, member) && (leaving[member] || has_failed(session, member));
  };
  return session.is_broken() && std::ranges::count(members_where(session, is_lost_elsewhere), true) == 0;
}

}  // namespace halyard::checkpoint
