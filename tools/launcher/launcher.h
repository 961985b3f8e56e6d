// One host's launcher. This class only connects the parts, each of which owns its own state:
//
//   Rendezvous    finds the job
//   Mesh          carries messages to its other launchers
//   record::Node  agrees with them on the record, which says where each rank runs and how the job has ended
//   WorldPart     runs this host's ranks of one world as the record says, and reports on them
//   store         keeps their checkpoints
//   Shutdown      acts on signals, and decides when to exit
//
// After each pass of the loop every part is shown the present record, and this host's report is made afresh.
#pragma once

#include "launcher/balance/service.h"
#include "launcher/drain/drain_mailbox.h"
#include "launcher/host/input_copies.h"
#include "launcher/host/latecomer.h"
#include "launcher/host/narrator.h"
#include "launcher/host/task_ledger.h"
#include "launcher/hostfile/tether.h"
#include "launcher/mesh/rendezvous.h"
#include "launcher/metrics/meter.h"
#include "launcher/metrics/server.h"
#include "launcher/paxos/nodes.h"
#include "launcher/process/signals.h"
#include "launcher/shutdown.h"
#include "launcher/station.h"
#include "launcher/surroundings.h"

namespace halyard::launcher {

class Launcher final : mesh::Rendezvous::Listener {
 public:
  Launcher(const JobOptions& options, const Settings& settings, const std::vector<std::string>& command,
           const LaunchHooks& hooks);
  // Returns the job's exit status.
  int run();

 private:
  // Null until this launcher has been a member of it.
  const Record* own_record() const { return is_member_ ? node_->record() : nullptr; }
  Shutdown::Standing standing() const;  // from then on
  Time keep_record();
  Time poll_node();
  void settle_doubts(const Record& record);
  void note_version(const Record& record);
  record::HostReport follow_record();
  int finish(Cause outcome);
  void post_metrics();
  void say_last_line(const Cause& outcome);
  bool flush_output();
  void on_signal(int signal);
  void suspend();
  void suspect_translation();
  void name_bad_link(Token peer);

  void on_met(const mesh::Meeting& meeting) override;
  void on_failure(int exit_status, const std::string& text) override;
  void on_remark(const std::string& text) override { output_.say(text); }

  const Token token_;
  const record::Timing timing_;
  Spawner spawner_;
  Children children_;
  Slots slots_;
  Loop loop_;
  Output output_;
  Signals signals_;
  std::unique_ptr<hostfile::Tether> tether_;  // under --hostfile; it replaces the standard input
  std::unique_ptr<metrics::Server> metrics_server_;
  Input input_;
  FailureTrace trace_;
  mesh::Mesh mesh_;
  mesh::Gathers gathers_{loop_, mesh_, token_};
  store::Service store_;
  relay::Relay relay_;
  InputWatch input_watch_;
  const Host host_;
  Worlds worlds_;
  Station station_{host_, worlds_};
  InputCopies input_copies_{host_, mesh_};
  DrainMailbox drains_{host_};
  metrics::Meter meter_{worlds_};
  balance::Service balance_{host_, mesh_, worlds_, meter_.progress()};
  Timer metrics_due_{loop_};
  Narrator narrator_{host_};
  std::unique_ptr<TaskLedger> ledger_;  // with tasks
  Surroundings surroundings_{host_, mesh_, worlds_};
  Shutdown shutdown_{host_.options, host_.settings, token_, surroundings_};
  mesh::Rendezvous rendezvous_;
  record::Nodes nodes_;
  record::Node* node_ = nullptr;
  record::Version noted_ = 0;
  Time awaits_vote_until_ = kLongAgo;
  bool has_failed_to_meet_ = false;
  std::string doubt_;  // as in HostReport
  bool has_suspected_translation_ = false;
  bool follows_choice_ = false;
  bool is_member_ = false;  // or has been
  std::set<Token> bad_links_;
  std::optional<Latecomer> latecomer_;
  Timer suspension_over_{loop_};
};

}  // namespace halyard::launcher
