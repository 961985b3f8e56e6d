// How a launcher ends: what it makes of signals, how long its ranks have left, when it may exit, and with what status.
// That comes from the record. A launcher that cannot learn the record's ending fails, with the best account that it
// has.
#pragma once

#include "launcher/mesh/mesh.h"
#include "launcher/paxos/node.h"
#include "launcher/world/world_part.h"

namespace halyard::launcher {

class Shutdown {
 public:
  Shutdown(const Host& host, mesh::Mesh& mesh, Worlds& worlds);

  // `record` is null unless this launcher has been a member of it.
  void on_signal(int signal, const Record* record);
  void on_reader_left(const Record* record);
  // The whole job is to end.
  void end_job(const Cause& cause);
  // This launcher is to go, and the job to run on.
  void leave(const Cause& cause, int signal = 0);

  // To be called after each pass of the loop, once this launcher has been a member.
  void follow(const record::Node& node);
  const std::optional<Circumstances::Stop>& stop() const { return stop_; }
  void add_to(record::HostReport& report) const;
  bool is_cut_off() const;
  // The status and the last line, once it is time to exit. `node` is as `record` above.
  std::optional<Cause> outcome(const record::Node* node, bool is_writing);
  // A keeper that exits without an ending says so, since the others may then have nothing to wait for.
  void say_farewell(const Record& record);
  // When a launcher that has been signalled is to be gone; kNever for any other.
  Time exit_deadline() const;

 private:
  struct Leaving {
    Cause cause;
    Time save_by;
    Time exit_by;
    // After a failure, in a job without restarts.
    bool owes_signal = false;  // to its ranks, once they have saved
    record::Version move = 0;
  };

  bool is_repeated_signal();
  Leaving leaving_for(const Cause& cause, int signal) const;
  void follow_last_saves(const Record& record);
  void interrupt_ranks();
  void signal_ranks(int signal);
  bool has_ranks() const;
  void begin_to_stop(const Cause& cause);
  void stop_within(Duration grace, const Cause& cause);
  void follow_own_failures(const Record& record);
  void limit_time_out_of_touch(const record::Node& node);
  void lose_touch(std::string text);
  bool must_answer_init(const record::Node& node);

  const Host& host_;
  mesh::Mesh& mesh_;
  Worlds& worlds_;
  HostIndex index_;              // the latest that this launcher has held, or asked for
  std::optional<Cause> ending_;  // that it wants the job to have
  std::optional<Leaving> leaving_;
  std::optional<Circumstances::Stop> stop_;
  Time signalled_at_ = kNever;
  std::set<Token> farewells_;
  bool was_cut_off_ = false;
  bool has_lost_touch_ = false;   // for long enough to give the job up
  Time unleased_since_ = kNever;  // as this launcher has seen it, since it may itself have been stopped
  Time keepers_gone_since_ = kNever;
  Time ranks_gone_at_ = kNever;
  Time lease_end_ = kLongAgo;
  Time unrenewed_since_ = kNever;
  Timer init_check_{host_.loop};
  Timer explainer_{host_.loop};
};

}  // namespace halyard::launcher
