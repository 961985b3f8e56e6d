// The record: everything on which the launchers of a job agree. Each keeps a copy. It changes only by entries that a
// majority of its keepers has accepted, so two copies of one version are equal.
#pragma once

#include <map>
#include <span>

#include "base/time.h"
#include "launcher/core/blocks.h"
#include "launcher/record/catalog/catalog.h"
#include "launcher/record/shape.h"
#include "launcher/record/tasks.h"

namespace halyard::launcher::record {

// A launcher that belongs to the job.
struct Member {
  enum class Leaving : uint8_t { kNo, kDrain, kNotice };

  Applicant applicant;
  HostIndex index = kNoHost;  // a spare has none
  Leaving leaving = Leaving::kNo;
  bool shunned = false;    // it is slow, or incarnations keep failing there, so it gets ranks only if no other host can
  bool proven = false;     // it founded the job, or its ranks have come through halyard_init
  uint32_t blames = 0;     // the cuts and failed starts in a row that it has had a part in, or the failed tasks
  bool silent = false;     // it is given no shards, though its ranks may only be paused or behind a full link
  bool has_input = false;  // a whole copy of rank 0's
  bool sick = false;      // checkpoints do not reach it, so it is given no shards, and ranks only as if it were shunned
  bool stalled = false;   // its disk does not answer, or it lacks ports, so it is given no ranks
  bool unpinned = false;  // so many starts have failed there that a file on its own disk no longer holds its ranks
  bool forgoes_input = false;  // it has rank 0, and no longer waits for copies of the input
  HALYARD_FIELDS(applicant, index, has_input, forgoes_input, leaving, shunned, proven, blames, silent, sick, stalled,
                 unpinned)

  Token token() const { return applicant.contact.token; }
  bool stays() const { return leaving == Leaving::kNo; }
};

// Ranks that run on one host. A host with guests has several shares.
struct Share {
  Token host = kNoToken;
  HostIndex index = 0;  // the host's, when the incarnation was opened
  RankRange ranks;
  HALYARD_FIELDS(host, index, ranks)
};

// A host that may still have processes of a closed incarnation.
struct Straggler {
  // What ends its ranks, if it stays silent. See old_ranks.h.
  enum class Bound : uint8_t {
    kLease,          // it knows of the closing, or they were never watched
    kOwnLease,       // they have no majority of the ranks, and every other host of the incarnation is a straggler
    kVerdict,        // they will miss a host that knows of the closing
    kClock,          // no host knows of it, and this one kills them kWatchedBeyondLease after its lease
    kAnothersClock,  // some host of the incarnation does so, and they will then miss it
  };

  Token host = kNoToken;
  Incarnation since = 0;        // the first that it has had a part in since the latest release
  Incarnation incarnation = 0;  // the latest
  Bound bound = Bound::kLease;  // it is known once the next incarnation is opened
  HALYARD_FIELDS(host, since, incarnation, bound)
};

// The restarts since one last went on from a checkpoint, but for those for a move or a lost host.
struct Unresumed {
  uint32_t restarts = 0;
  uint32_t errors = 0;  // of those, the ones for the program's own error
  HALYARD_FIELDS(restarts, errors)
};

struct World {
  Rank ranks = 0;
  Incarnation incarnation = 0;   // counts every start
  Incarnation shown = 0;         // what halyard_incarnation gives: it counts only the starts whose ranks met
  std::vector<Share> placement;  // in the order of the ranks; empty while a task waits for room
  std::vector<Share> former;     // while it waits: the placement before
  // No rank is let through halyard_init, or through an early set-up, until this is empty.
  std::vector<Straggler> stragglers;
  // If it is not zero, the ranks are to save and stand still. It is the version that asked for that.
  Version move = 0;
  bool closed = false;
  // Of the latest closing, which may be that of the incarnation before. The cause is provisional while `closed`.
  Version closed_in = 0;
  Cause cause;
  uint32_t failures = 0;           // the restarts so far, without the moves
  uint32_t restarts_in_a_row = 0;  // those since the latest progress
  uint32_t losses_in_a_row = 0;    // of those, the ones that were Open::is_extra
  Unresumed unresumed;
  std::optional<Incarnation> progressed_in;  // most recently
  // The object that has saved the latest work. After a restart the loops before it repeat their last steps, and to save
  // those is no *new work*.
  ObjectId foremost = 0;
  std::optional<Incarnation> new_work_in;
  std::vector<Token> failed_starts;  // where the latest restarts have failed, one after another, with no progress
  std::vector<Token> finished;       // hosts of the placement that have left the job after their ranks had finished
  HALYARD_FIELDS(ranks, incarnation, shown, placement, former, stragglers, move, closed, closed_in, cause, failures,
                 restarts_in_a_row, losses_in_a_row, unresumed, progressed_in, foremost, new_work_in, failed_starts,
                 finished)

  bool is_open(Incarnation which) const { return !closed && which == incarnation; }
  // It succeeds once every host has given a good WorldReport::settlement, and is never opened again.
  bool is_aborted_with_0() const { return closed && cause.is_abort_with_0(); }
  bool uses(Token host) const { return std::ranges::count(placement, host, &Share::host) > 0; }
  bool waits() const { return placement.empty(); }
  // Whether a restart that ends for that reason has failed on `why.host`, before it had saved anything.
  bool is_failed_start(const Cause& why) const {
    return why.kind == Cause::Kind::kExit && incarnation > 0 && progressed_in != incarnation;
  }
  const Share& share_of(Rank rank) const;
  bool runs_on(Rank rank, Token host) const { return !waits() && share_of(rank).host == host; }
  std::vector<Rank> ranks_on(Token host) const;
  std::vector<Token> hosts() const;  // each once, in the order of their first ranks
};

// A launcher that is no longer a member.
struct Departure {
  Token host = kNoToken;
  HostIndex index = kNoHost;
  bool lost = false;    // it fell silent, and may come back as a spare; otherwise it is free to exit
  Version version = 0;  // the first without it
  HALYARD_FIELDS(host, index, lost, version)
};

struct Refusal {
  uint64_t drain = 0;  // DrainRequest::id
  std::string reason;
  HALYARD_FIELDS(drain, reason)
};

// Two hosts that could not reach each other. Nothing says when that has healed.
struct Cut {
  Token host = kNoToken;  // whose rank was evicted
  Token other_host = kNoToken;
  HALYARD_FIELDS(host, other_host)

  bool divides(const World& world) const { return world.uses(host) && world.uses(other_host); }
};

struct Record {
  JobId job = 0;
  Version version = 0;
  Rank ranks = 0;  // these two are those of `shape`
  HostIndex hosts = 0;
  uint32_t restarts = 0;           // the most that any founder allows
  std::vector<uint64_t> commands;  // for each index, its founder's Applicant::command
  Token input_host = kNoToken;     // host 0's founder, whose standard input is rank 0's
  InputKind input = InputKind::kStream;
  std::map<Token, Member> members;
  std::vector<Token> keepers;  // a majority of these decides the next version
  std::map<WorldId, World> worlds;
  std::vector<Departure> departures;  // the latest ones
  std::vector<Refusal> refusals;      // likewise
  std::vector<Cut> cuts;              // likewise, of those that a task has met
  Tasks tasks;
  Catalog catalog;
  std::string flaw;   // the first HostReport::flaw, which outlives its host
  std::string doubt;  // likewise
  // The ending of a job without restarts, while it is put off so that groups which have lost nobody can go on saving.
  std::optional<Cause> failure;
  std::optional<Cause> ending;  // with the status of every launcher; no version follows it
  Shape shape;
  Resizing resizing;
  RecutFacts recut;
  UsersChoice choice;  // the founders'; it holds on every host
  HALYARD_FIELDS(job, version, ranks, hosts, restarts, commands, input_host, input, members, keepers, worlds,
                 departures, refusals, cuts, tasks, catalog, flaw, doubt, failure, ending, shape, resizing, recut,
                 choice)

  bool has_tasks() const { return tasks.count > 0; }
  // The job goes on after a failure, by a restart or with its other tasks.
  bool outlives_failures() const { return restarts > 0 || has_tasks(); }
  const Cause* outcome() const { return ending ? &*ending : failure ? &*failure : nullptr; }
  const Member* member(Token token) const;
  const Departure* departure_of(Token token) const;
  bool is_keeper(Token token) const { return std::ranges::count(keepers, token) > 0; }
  bool is_placed(Token host) const;
  bool has_drain() const;
  // The job has been given --redo, and has begun no task yet.
  bool awaits_note_of_redo() const {
    return tasks.has_own_redo && worlds.empty() && tasks.done == tasks.inherited && tasks.failed.empty();
  }
  bool has_lost_host() const { return std::ranges::any_of(departures, &Departure::lost); }
  // That failure is its last, whatever it has saved.
  bool saves_in_vain(const World& world, const Cause& cause) const;
  // Null once the shape has saved new work.
  const Resizing::Trial* trial() const;
  // A world has saved work that no earlier incarnation had.
  void note_progress(WorldId world);
  // Its hosts must all have one command. The members keep their indices until they are given others.
  void take_shape(const Shape& next);
};

std::vector<HostIndex> first_keepers(HostIndex hosts);
// The first version, which every founder works out for itself. `founders` are in the order of their indices.
Record found_job(JobId job, Rank ranks, std::span<const Applicant> founders, const Tasks& tasks = {},
                 const HostRange& range = {});

// The id that an incarnation's ranks put in their handshakes and datagrams, so that nothing crosses to another.
// The upper half, which users see, is the same for all of a world's, and the lower counts them.
JobId job_id_of(const Record& record, WorldId world);

}  // namespace halyard::launcher::record
