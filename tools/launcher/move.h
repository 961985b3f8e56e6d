// One move of running ranks off this host, as a transaction. Nothing is disturbed until it is known to be possible, and
// no rank is stopped until it is known to be safe:
//
//   1. The ranks are asked whether their checkpoints could survive it, together with every move ahead of it.
//   2. It is reserved in the placement. That sets room aside, and orders it among the moves of all hosts.
//   3. The ranks' groups save and stand still.
//   4. Every rank confirms that its checkpoints can be restored, and the room is confirmed. Only then are they stopped.
//
// It goes back to the first step whenever a rank says that it is not safe for now. Only a notice has a deadline.
#pragma once

#include "launcher/file_service.h"
#include "launcher/restarts.h"

namespace halyard::launcher {

class Move {
 public:
  using Kind = placement::Departure::Kind;
  struct Parts {
    LocalRanks& ranks;
    Admissions& admissions;
    PlacementService& placement;
    FileService& files;
    const std::set<Rank>& bound;  // ranks whose checkpoints may be on this host alone, by their latest processes' word
    std::function<void()> on_news;  // `advance` has something to do
  };
  enum class Outcome {
    kPending,
    kCommitted,  // the ranks are to be stopped now
    kNoRoom,
    kWouldLoseCheckpoint,
    kStayedUnsafe,
    kFinished,  // the ranks are finalizing, and a move would only have their work done again
  };

  // `question_id` differs from one question to the next, over all of a launcher's moves.
  Move(const Self& self, Parts parts, Kind kind, uint32_t& question_id);
  Move(const Move&) = delete;
  // Calls the move off, or ends it.
  ~Move();

  // The ranks need not save first, as long as the checkpoints that they have are safe.
  void hurry() { is_hurried_ = true; }
  // The ranks cannot start here, so it is no use to wait for them to take what has been left for them.
  void expect_no_restore() { can_restore_here_ = false; }
  // After this, a notice is committed whatever the ranks say.
  void set_deadline(Time deadline) { deadline_ = deadline; }
  // `patience` is how long it may stay unsafe while no other move is made. Call it until the outcome is not kPending.
  Outcome advance(Duration patience);

  Kind kind() const { return kind_; }
  const std::vector<Rank>& ranks() const { return ranks_; }
  // The rest are as of the latest `advance`.
  bool is_reserved() const;
  // The ranks whose checkpoints would be lost without the leavers, and those that have not said.
  const std::vector<Rank>& unsafe() const { return answers_.unsafe; }
  bool is_answered() const { return answers_.is_complete; }
  // The ranks' checkpoints are safe, and hold their latest steps.
  bool is_at_checkpoint() const;

 private:
  struct Answers {
    bool is_complete = true;
    bool any_checkpoints = false;
    bool are_idle_finalizing = true;
    MoveAnswer sum;
    std::vector<Rank> unsafe;
  };

  void choose_ranks();
  void pose_question();
  std::optional<MoveAnswer> answer_of(Rank rank) const;
  void collect_answers();
  Outcome advance_notice();
  Outcome wait_until_safe(Duration patience);
  bool is_job_leaving() const;
  bool is_ready();
  bool must_leave_time_to_hand_over() const;
  bool has_long_finished();
  void reserve();
  void withdraw();
  void ask_to_save(Rank rank, bool asks);

  const Self& self_;
  Parts parts_;
  const Kind kind_;
  uint32_t& question_id_;
  std::vector<Rank> ranks_;
  std::set<Rank> leavers_;  // of the latest question
  Answers answers_;
  uint32_t reservation_ = 0;  // that has been asked for
  const Time began_at_ = now();
  Time deadline_ = kNever;
  Time unsafe_since_ = kNever;
  Time standing_since_ = kNever;
  Time finished_since_ = kNever;
  bool is_hurried_ = false;
  bool can_restore_here_ = true;
  // Set by the placement's answers, which may come after the move has ended.
  enum class Room { kUnknown, kAsked, kThere, kGone };
  std::shared_ptr<Room> room_ = std::make_shared<Room>();
};

}  // namespace halyard::launcher
