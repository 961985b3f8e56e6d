#include "checkpoint/storage/catch_up.h"

#include "checkpoint/session/own_work.h"

namespace halyard::checkpoint {
namespace {

// An object that is being stepped saves for a move itself. One that has made no step for so long may never come to it,
// since the program may be in another loop, or waiting for ranks that stand still.
constexpr Duration kStillBeforeCatchUp = 1s;

}  // namespace

CatchUp::~CatchUp() {
  const bool has_voted = decide(Stance::kLeaves) != Stance::kLeaves;
  if (has_voted && task_ && !task_->has_succeeded() && !session_.is_broken())
    session_.group().state().break_after_own_error();
}

void CatchUp::begin() {
  HALYARD_ASSERT(!task_);
  error_.reset();
  if (!storage_.has_skipped_save()) return;
  stance_ = Stance::kUndecided;
  std::shared_ptr<void> counted(nullptr, [&all = all_](void*) { --all.waiting_; });
  ++all_.waiting_;
  task_ = std::make_unique<BackgroundTask>(messenger_, "halyard-save", [this, counted = std::move(counted)]() mutable {
    const std::shared_ptr<void> until_the_end = std::move(counted);
    if (const Stance stance = await_decision(); stance != Stance::kLeaves) vote_and_write(stance == Stance::kWants);
  });
}

// The first decision stands.
CatchUp::Stance CatchUp::decide(Stance stance) {
  const std::lock_guard lock(mutex_);
  if (stance_ == Stance::kUndecided) stance_ = stance;
  decided_.notify_all();
  return stance_;
}

CatchUp::Stance CatchUp::await_decision() {
  std::unique_lock lock(mutex_);
  uint64_t step = present_step_;
  Time still_since = now();
  while (!decided_.wait_for(lock, kFailureCheckPeriod, [&] { return stance_ != Stance::kUndecided; })) {
    const uint64_t move = session_.launch().move();
    const uint64_t earlier_step = std::exchange(step, present_step_);
    if (step != earlier_step || move == 0) still_since = now();
    if (move != 0 && (all_.stands_for_ == move || now() - still_since >= kStillBeforeCatchUp)) stance_ = Stance::kWants;
  }
  return stance_;
}

void CatchUp::vote_and_write(bool wants) {
  uint64_t declines = !wants;
  messenger_.maximum(declines);
  if (declines) return;
  const OwnWork work(session_);
  error_ = storage_.write_skipped_save();
  if (error_ && session_.launch().move() != 0)
    session_.warn(fmt::format("a checkpoint has not reached its directory, and may be lost if the job ends now: {}",
                              error_->what()));
}

bool CatchUp::decline() { return decide(Stance::kDeclines) == Stance::kWants; }

void CatchUp::join() {
  if (!task_) return;
  task_->join();
  task_->wait();  // for its error
  task_.reset();
}

void CatchUp::ask() { decide(Stance::kWants); }

std::optional<Error> CatchUp::finish() {
  ask();
  if (task_) task_->wait([&] { storage_.watch_directory(); });
  join();
  return std::exchange(error_, std::nullopt);
}

}  // namespace halyard::checkpoint
