// A note on this machine's disk that the job has moved to spares, and may outlive all of its first hosts. If those are
// started again behind a cut from the spares, nothing else keeps them from beginning a second job.
//
// A note of another kind says where the same command kept a group's only files.
//
// A job can run without its notes, so no failure to read or write one is an error.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "launcher/self.h"

namespace halyard::launcher::rendezvous {

// The voters that came to the job as spares.
struct Successors {
  struct Hub {
    IpAddress address;
    uint32_t port = 0;
    uint32_t votes = 0;
  };

  std::vector<Hub> hubs;
  uint64_t total_votes = 0;  // of all the voters
  HALYARD_FIELDS(hubs, total_votes)

  bool are_majority() const;
};

class JobNote {
 public:
  // Each user has a folder in `place`. The note's name depends on the secret, the command, the rendezvous, the host
  // index and the working directory.
  explicit JobNote(const Self& self, const std::filesystem::path& place = "/var/tmp");

  // What the last launcher that was started like this one has left.
  const Successors& inherited() const { return inherited_; }
  // The note is there only while the successors are a majority.
  void follow(const placement::Placement& placement);
  void remove() { keep({}); }
  std::filesystem::path path() const { return folder_ / name_; }

 private:
  void read();
  void keep(Bytes bytes);

  const Self& self_;
  std::filesystem::path folder_;
  std::string name_;  // empty if this launcher could never begin a job that outlives it
  Bytes kept_;
  Successors inherited_;
};

// Until a process names its checkpoint directory, nothing else shows that a move would take it away from an earlier
// job's files. Each note is a link to the folder that a rank last named, if its group ran on this machine alone.
// A second link is there until that work is finished, so the next job knows where this one was interrupted. It has
// the job's number after the folder.
class FolderNotes {
 public:
  explicit FolderNotes(const Self& self, const std::filesystem::path& place = "/var/tmp");

  void add(JobId job, Rank rank, const std::filesystem::path& folder);
  // The rank has destroyed its object of that name or, if the name is empty, has begun to finalize.
  void note_finished(Rank rank, std::string_view name);
  // The checkpoints that this rank of an earlier job has left here, unless it has named such a folder in this one.
  struct Files {
    std::filesystem::path folder;
    std::vector<std::string> names;
    bool are_superseded = true;  // there are none, or their group has gone on elsewhere
  };
  Files unclaimed_files(Rank rank) const;
  // Those of the work in which it was interrupted, unless it has named that very folder in this job.
  Files interrupted_files(JobId job, Rank rank) const;

 private:
  std::string name_for(Rank rank) const;
  std::string name_for_unfinished(Rank rank) const;
  // Empty if there is no such note.
  std::filesystem::path read(const std::string& name) const;
  std::filesystem::path read_unfinished(JobId job, Rank rank) const;

  std::filesystem::path folder_;
  std::optional<uint64_t> command_;  // empty if no rank can be moved, or each host has its own command
  std::map<Rank, std::filesystem::path> added_;
  std::map<Rank, std::filesystem::path> interrupted_;  // what this job's notes have replaced, until it is named again
};

}  // namespace halyard::launcher::rendezvous
