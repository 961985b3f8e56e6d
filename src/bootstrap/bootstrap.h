// How a process finds its job.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/handles.h"
#include "base/settings.h"
#include "bootstrap/left_part.h"
#include "bootstrap/milestone.h"
#include "bootstrap/move.h"
#include "halyard/job.h"
#include "path/secret.h"

namespace halyard {

// What a process knows once it has swapped endpoints with the others.
struct Job {
  JobId id = 0;
  Rank rank = 0;
  Secret secret;
  // One endpoint for each rank, with `host` filled in, valid while the Bootstrap lives. A replacement's may be out of
  // date: it uses them only as the first addresses at which to look for live processes.
  std::span<const Endpoint> endpoints;
  // The job was already running. Membership then settles this process's incarnation.
  bool replacement = false;
  // The predecessor, if this host's launcher saw it exit. Replacing it then needs no majority.
  std::optional<Incarnation> seen_exit;
  // Where this process runs. A replacement can be on a spare, or on a host that has ranks of its own.
  struct Machine {
    HostIndex host = 0;
    uint32_t launcher_id = 0;
  };
  std::optional<Machine> machine;  // if empty, as in `endpoints[rank]`
  // If set, it says whether the launcher has just stopped and continued the whole job. Valid while the Bootstrap lives.
  std::function<bool()> was_suspended;

  // Returns `mine` with the fields filled in that say where this process runs.
  Endpoint locate(Endpoint mine = {}) const {
    const Endpoint& listed = endpoints[rank];
    mine.set_host(machine ? machine->host : listed.host, listed.home());
    mine.launcher_id = machine ? machine->launcher_id : listed.launcher_id;
    return mine;
  }

  Rank size() const { return static_cast<Rank>(endpoints.size()); }
};

// The endpoints' tokens are random, so everyone who has a new job's endpoints can work out an id for it, with no
// leader.
JobId job_id_of(std::span<const Endpoint> endpoints);
// Throws unless every rank uses the same version of IP as `mine`.
void check_ip_version(const Job& job, const Endpoint& mine);

// The error for two parts of a job, such as "host 3" and "host 0", whose failure timeouts differ. The one with the
// shorter timeout would evict healthy ranks of the other, so this setting must be the same everywhere.
std::string describe_timeout_mismatch(std::string_view one, Duration its_timeout, std::string_view other,
                                      Duration others_timeout);

constexpr std::string_view kSecretNeeded =
    "a job on several hosts needs a secret: make one with `head -c 24 /dev/urandom | base64`, and set HALYARD_SECRET "
    "to it on every host";

class Bootstrap {
 public:
  // Chooses the caller's allgather, our launcher, PMI-1, PMIx or a job of one. `options` may be null.
  static std::unique_ptr<Bootstrap> open(const Settings& settings, const halyard_init_options* options);
  virtual ~Bootstrap() = default;

  // Where to listen: only loopback for a job on one host.
  virtual AddressList addresses() = 0;
  // Gives this process's endpoint, whose host and incarnation are ignored, and waits for everyone's.
  virtual Job exchange(const Endpoint& mine, Time deadline) = 0;
  // Whether a rank that fails may be replaced. Known once the endpoints have been swapped.
  virtual bool replaces_ranks() const { return false; }

  // Reports to the launcher. These may be called from any thread, and never throw.
  virtual void report_joined(Rank /*rank*/, const Endpoint& /*endpoint*/) {}  // itself, or a replacement
  virtual void report_page(const Fd& /*status_page*/) {}
  virtual void report_verdict(const Verdict& /*verdict*/) {}
  virtual void report_eviction(const Eviction& /*eviction*/) {}
  virtual void report_evicted(const Verdict& /*reason*/) {}
  virtual void report_finalized() {}
  virtual void report_milestone(Milestone /*milestone*/, uint64_t /*step*/) {}
  virtual void abort(int /*exit_status*/) {}

  // Moving ranks to another machine without losing a checkpoint or a step. These too may be called from any thread.
  // A launcher waits for answers only from the processes that have said that they keep checkpoints.
  virtual void report_checkpointing(bool /*keeps_checkpoints*/) {}
  // The move that the launcher has in mind, if this process is part of one.
  virtual MoveQuestion move_question() const { return {}; }
  virtual void report_move_answer(const MoveAnswer& /*answer*/) {}
  // Whether this process's groups are to save for that move and stand still. It costs one atomic load. The launcher
  // never stops a process for a request that it has withdrawn.
  virtual bool move_requested() const { return false; }
  // Whether this rank's first incarnation is known to have been moved before it had kept any checkpoint.
  virtual bool left_before_checkpoints() const { return false; }

  // Whether this process's machine joined the job as a spare.
  virtual bool is_on_spare() const { return false; }
  // Whether the launcher can read the checkpoint files of the job's other machines.
  virtual bool serves_files() const { return false; }
  // Gives the launcher a FileQuery, and returns the socket on which its answer comes. With no launcher it is empty.
  virtual Fd query_files(ByteView /*query*/) { return {}; }

  // See checkpoint/hand_over.h. The launcher gives an evicted process time for the first, until the second.
  virtual void report_packing_shards() {}
  virtual void leave_shards(const LeftPart& /*part*/, const Fd& /*file*/) {}
  // The launcher will stop this process for a move, as soon as it has reported that it has left all its parts.
  virtual bool hand_over_requested() const { return false; }
  virtual void report_handed_over() {}
  // What earlier incarnations have left of that object is no longer needed.
  virtual void report_taken_over(const LeftPart& /*part*/) {}
  // This process will make no more checkpoints in this job, and needs none that its predecessors have left.
  virtual void report_finalizing() {}
  // It has restored from files and failed to write its own, so even its finalizing does not release those.
  virtual void report_files_still_needed() {}

  // This process has begun to wait for a replacement. A rank that exited with status 0 is replaced
  // only after some rank has called this.
  virtual void report_awaiting_replacement() {}
  // Whether the launchers have stopped trying to replace `rank`.
  virtual bool given_up(Rank /*rank*/) const { return false; }
  // Whether the launchers know of a rank that has come through the last barrier. The ranks may not have heard from it.
  virtual bool job_finalized() const { return false; }
  // This process has been told that a rank that it needs will never come. Its exit then ends no other group.
  virtual void report_dependency_lost() {}
  // This process is making a group that is smaller than the job, so the job may have work that outlives a lost rank.
  virtual void report_subgroup() {}
  // A recovery has succeeded, or has waited out the start-up timeout for a connection to a living member. From these
  // the launcher learns whether replacing the rank again is of any use.
  virtual void report_recovered() {}
  virtual void report_group_unreachable() {}
};

}  // namespace halyard
