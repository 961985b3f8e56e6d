// The files that a restart may have spoilt. The job works on, but names them, and does not end with 0.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

class Doubts {
 public:
  void ignore(const std::string& pattern) { ignored_.add(pattern); }
  void ignore_name(const std::string& name) { ignored_.add_name(name); }
  bool is_ignored(const std::string& name) const { return ignored_.contains(name); }
  // Whether the user has been or will be told not to rely on it, so that nothing is gained by a refusal.
  bool is_excused(const std::string& name) const { return all_.contains(name) || is_ignored(name); }

  // A file keeps its first.
  void add(const std::string& name, FileDoubt doubt) { all_.emplace(name, doubt); }
  FileDoubts& all() { return all_; }

  // Tells the user and the launcher of those that are new. It is put off until the steps have gone on, since the
  // program may first say that a file does not matter. `agent` is null once the process has left its job.
  void announce(Agent* agent);
  // Names them all once more, where a long job's user will look.
  void repeat();
  // Whether the process itself must give the status, since no launcher does.
  bool is_status_owed() const { return is_status_owed_; }

 private:
  void print(const std::vector<std::string>& names) const;

  IgnoredFiles ignored_;
  FileDoubts all_;
  std::set<std::string> announced_;
  std::optional<Time> announced_at_;
  Rank rank_ = 0;
  bool is_status_owed_ = false;
};

}  // namespace halyard::checkpoint
