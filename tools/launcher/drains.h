// Decides when running ranks are to move off this host, and stops them once the move (move.h) is committed.
//
// All the ranks move when the host is drained. Guests, which are ranks taken over from a lost host, move back when some
// launcher holds that host's index again.
#pragma once

#include "launcher/drain_mailbox.h"
#include "launcher/move.h"

namespace halyard::launcher {

using rendezvous::DrainReason;

class Drains {
 public:
  struct Parts {
    LocalRanks& ranks;
    Output& output;
    PmiServer& pmi;
    Admissions& admissions;
    rendezvous::Rendezvous& rendezvous;
    PlacementService& placement;
    Shutdown& shutdown;
    Restarts& restarts;
    FileService& files;
  };

  Drains(Loop& loop, const Self& self, const Parts& parts);

  // Asks the holder of `host`, which may be this launcher, to drain. The request may be lost, or refused for lack of
  // anywhere to go, so whoever still wants it later asks again.
  void request(HostIndex host, DrainReason reason, uint32_t command = 0);
  // This launcher has been sent a signal that ends it. Returns false if the job cannot move its ranks, so that they
  // must simply end.
  bool leave_on(int signal);
  // The ranks here cannot stay in the job, so this drains the host if a spare is free to take over its index.
  void yield_to_spare();
  // The program cannot start here. If the ranks have anywhere else to go, this launcher gives them up, and ends.
  void leave_as_unfit();
  // `note_cut_off`: a rank here was evicted as unreachable. `note_joining`: a replacement here has begun to ask to
  // join. Either leads to `yield_to_spare` if the host seems to stay cut off from the job.
  void note_cut_off();
  void note_joining();
  // A rank here has decided on an eviction for a cut. If the loser's host cannot yield, the other end does.
  void note_eviction(const Eviction& eviction);
  // The program may have checkpoint objects, even if it has shown none yet.
  void note_resilient() { is_resilient_ = true; }
  void note_joined();
  bool has_had_member() const { return has_had_member_; }

  // This launcher belongs to a job, so `halyard drain` can find it.
  void begin();
  void on_placement_changed();
  void review();
  // It is acted on only when all the reports that have come have been read.
  void note_answer(const RankProcess& process);
  void end_ranks_once_handed_over();
  // A drained launcher stays while it has shards that are needed, and then ends. This ends it now, if it is such a one.
  void finish_leaving();
  // Returns whether the exit is part of a move, so that the rank must not be replaced here.
  bool note_exit(const RankProcess& process);

  // Some rank is stopped, or about to be, and has not yet been placed elsewhere.
  bool in_progress() const { return stopped_at_ != kNever || !stopping_.empty() || !unreplaced_.empty(); }

 private:
  struct Command {
    placement::Version since;  // of the holder that it is for
    uint32_t number;
    Time handing_over_until{};  // that holder may have lost its index, but its machine is still needed
    bool is_needed = false;     // as in its latest DrainReply; silence then does not mean that it is done
    bool is_answered = false;
    bool has_stopped = false;  // that holder has said that its ranks have
    Time moved_at = kNever;    // when the index was first seen in other hands
  };
  // A launcher that has given up its index to end.
  struct Leaving {
    HostIndex host;
    DrainReason reason;
    Time deadline;
  };
  // The latest command that another launcher has passed on.
  struct Asker {
    uint32_t command = 0;
    rendezvous::DrainState state = rendezvous::DrainState::kAsked;
    Time since{};
  };

  bool can_move() const;
  void on_request(Token from, const rendezvous::DrainRequest& request);
  void on_command(HostIndex host);
  void follow_commands();
  bool follow_command(HostIndex host, Command& command);  // returns whether it has ended
  void begin_move(DrainReason reason);
  void begin_move_of_guests();
  void act_on_notice(int signal);
  void leave_if_no_rank_can_join();
  void review_soon();
  void make_move(Move::Kind kind);
  void advance_move();
  void answer(Token asker, rendezvous::DrainState state, uint32_t command);
  void tell_askers(HostIndex host, rendezvous::DrainState state);
  void answer_askers(rendezvous::DrainState state);
  void refuse(rendezvous::DrainState state);
  void stop_ranks();
  void stay_for_files_of(Rank rank);
  void follow_stopped_ranks();
  void stay_while_needed();
  bool may_have_only_copy() const;
  std::string describe_departure() const;
  void end_move();
  void on_index_lost(HostIndex host);

  const Self& self_;
  Parts parts_;
  HostIndex host_ = kNoHost;
  placement::Version held_since_ = placement::kNoVersion;  // the version in which this launcher got its host index
  uint32_t question_id_ = kNoMove;
  bool is_resilient_ = false;
  bool is_unfit_ = false;    // the present move is that of `leave_as_unfit`
  std::set<Rank> restored_;  // a process of each has restored here, and none with files has failed since
  std::set<Rank> bound_;     // as in Move::Parts
  std::optional<Move> move_;
  bool has_had_member_ = false;
  bool was_answered_ = false;  // at once, when it last asked while no rank here could join
  bool is_committed_ = false;
  bool is_announced_ = false;
  bool is_offered_ = true;  // what the latest move's ranks have left
  bool left_at_checkpoint_ = false;
  std::vector<uint32_t> unsafe_;  // ranks that a notice has stopped without their consent
  bool were_all_asked_ = false;
  bool had_only_files_ = false;       // some may have consented only because this launcher stays
  bool has_said_needed_ = false;      // in accepting a command
  bool is_unsafe_kept_ = false;       // they have all left their parts
  Time hand_over_deadline_ = kNever;  // while the ranks are doing so
  std::optional<Leaving> leaving_;
  std::vector<Rank> stopping_;    // are handing over or have been signalled, and are still placed here
  Time stopped_at_ = kNever;      // when the last rank of a host that leaves had gone
  std::vector<Rank> founders_;    // those of them that are first incarnations, and have kept no checkpoint
  std::vector<Rank> unreplaced_;  // failed after a notice
  Time next_move_of_guests_{};
  std::map<Token, Asker> askers_;
  std::optional<DrainReason> reason_;  // why the whole host is to be drained
  int signal_ = 0;
  Time signal_deadline_ = kNever;
  Time cut_off_at_ = kLongAgo;
  std::optional<HostIndex> other_end_of_cut_;  // for which a rank here was last evicted

  DrainMailbox mailbox_;
  std::map<HostIndex, Command> commands_;  // by the hosts that `halyard drain` is waiting for
  uint32_t commands_made_ = 0;
  Timer timer_;
  Timer news_timer_;
  Timer killer_;
  Timer eviction_timer_;
  Timer joining_timer_;
  Timer command_timer_;
  Timer leaving_timer_;
  Timer notice_timer_;
};

}  // namespace halyard::launcher
