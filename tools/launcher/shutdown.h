// How a launcher ends: what it makes of signals, how long its ranks have left, when it may exit, and with what status.
// That comes from the record. A launcher that cannot learn the record's ending fails, with the best account that it
// has. It does no I/O and reads no clock.
#pragma once

#include <set>

#include "base/settings.h"
#include "launcher/core/job_options.h"
#include "launcher/record/report.h"
#include "launcher/world/circumstances.h"

namespace halyard::launcher {

class Shutdown {
 public:
  // This host's ranks, of all its worlds, and the other launchers.
  class Surroundings {
   public:
    virtual bool has_ranks() const = 0;
    virtual bool keeps_checkpoints() const = 0;
    virtual bool was_aborted() const = 0;
    virtual std::vector<const record::WorldReport*> reports() const = 0;
    virtual bool is_gone(Token launcher) const = 0;
    virtual bool has_relayed_since(Time time) const = 0;

    virtual void signal_ranks(int signal) = 0;
    virtual void give_notice(const Cause& notice, int signal, Time now) = 0;
    virtual void cut_core_dumps_short() = 0;
    // To that launcher's `on_message`.
    virtual void send(Token launcher, Bytes message) = 0;
    virtual void say(const std::string& text) = 0;

   protected:
    ~Surroundings() = default;
  };
  // What the record::Node of a launcher that has been a member knows.
  struct Standing {
    const Record& record;
    Time lease_end;
    bool may_exit;
  };

  Shutdown(const JobOptions& options, const Settings& settings, Token self, Surroundings& around);

  // `record` is null unless this launcher has been a member of it.
  void on_signal(int signal, const Record* record, Time now);
  void on_reader_left(const Record* record, Time now);
  void on_message(Token from, ByteView message, Time now);
  // The whole job is to end.
  void end_job(const Cause& cause, Time now);
  // This launcher is to go, and the job to run on.
  void leave(const Cause& cause, int signal, Time now);

  // To be called after each pass of the loop, once this launcher has been a member.
  void follow(const Standing& standing, Time now);
  // To be called before each pass. Returns when that must end, if it is sooner than kDeadlineCheck.
  Time poll(Time now);
  const std::optional<Circumstances::Stop>& stop() const { return stop_; }
  void add_to(record::HostReport& report, Time now) const;
  bool is_cut_off(Time now) const;
  // The status and the last line, once it is time to exit.
  std::optional<Cause> outcome(const std::optional<Standing>& standing, bool is_writing, Time now);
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

  bool is_repeated_signal(Time now);
  Leaving leaving_for(const Cause& cause, int signal, Time now) const;
  void follow_last_saves(const Record& record, Time now);
  void interrupt_ranks(Time now);
  void begin_to_stop(const Cause& cause, Time now);
  void stop_within(Duration grace, const Cause& cause, Time now);
  void follow_own_failures(const Record& record, Time now);
  void limit_time_out_of_touch(const Standing& standing, Time now);
  void lose_touch(std::string text, Time now);
  bool must_answer_init(const Standing& standing, Time now);

  const JobOptions& options_;
  const Settings& settings_;
  const Token self_;
  Surroundings& around_;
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
  Time check_init_at_ = kNever;
  Time explain_at_ = kNever;  // why the job is ending
  Duration explained_grace_{};
};

}  // namespace halyard::launcher
