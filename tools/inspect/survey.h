// A whole job at about one moment: this machine's ranks from their pages, and the others from their launchers.
#pragma once

#include "inspect/finder.h"

namespace halyard::inspect {

struct Survey {
  struct UnseenHost {
    HostIndex index = 0;
    HostRecord record;
    std::string trouble;  // completes "host 3 ...", as in "did not answer"
  };

  Rank size() const { return static_cast<Rank>(ranks.size()); }
  // A rank with no snapshot has exited, unless this finds its host.
  const UnseenHost* unseen_host_of(Rank rank) const;
  // Where a rank has processes of two incarnations, the later counts.
  void add(Snapshot snapshot);
  // Forgets the waits that have begun since that survey.
  void keep_waits_of(const Survey& earlier);

  JobId job = 0;
  HostIndex hosts = 1;
  // When and where the survey was taken.
  double unix_time = 0;
  HostIndex seen_from = 0;
  std::string hostname;
  std::vector<std::optional<Snapshot>> ranks;
  std::vector<UnseenHost> unseen;
};

struct JobChoice {
  std::string job;        // the start of its id
  pid_t pid = 0;          // a rank or an ancestor of some; the job is then seen as it would be from that process's host
  Duration timeout = 1s;  // with a host that says nothing
};

class Surveyor {
 public:
  // Throws, with advice, unless that leaves just one of the jobs on this machine.
  explicit Surveyor(const JobChoice& choice);

  Survey take(Detail detail);
  // Turns to a later incarnation of the job, if one has a rank on this machine.
  bool follow_restart();
  // Whether the launcher that started the job's ranks here is still there.
  bool may_restart() const;
  pid_t launcher() const { return launcher_; }

 private:
  void turn_to(const Reader& reader);
  void ask(std::vector<HostIndex> hosts, Detail detail, Survey& survey) const;

  Finder finder_;
  Duration timeout_;
  pid_t chosen_pid_;
  pid_t launcher_ = 0;
  ProcessInfo facts_;
  std::optional<Secret> secret_;
  std::optional<HostIndex> only_host_;
  std::vector<HostRecord> hosts_;
};

}  // namespace halyard::inspect
