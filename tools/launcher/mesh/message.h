// What launchers and a hub say to each other once both have proved the secret.
//
// A job is founded in two steps, so that two hubs with different launchers for one index cannot each take some of the
// rest. A hub that has every index, or has given up on a few, sends a Proposal. A launcher pledges itself to one job at
// a time, and stays bound while the proposal stands. The hub sends the Roster only when all have pledged.
#pragma once

#include <string>
#include <vector>

#include "base/sealing.h"
#include "base/time.h"
#include "launcher/core/contact.h"

namespace halyard::launcher::mesh {

// What launchers must have in common to be of one job.
struct Fit {
  Rank ranks = 0;
  HostIndex hosts = 0;
  uint64_t work = 0;  // a digest
  Duration failure_timeout{};
  Duration rejoin_timeout{};  // only if the other is off, since it then sets the length of the leases
  Sealing sealing = Sealing::kEncrypted;
  uint64_t folder = 0;  // a digest of a survey's working directory; 0 fits any
  uint32_t inputs = 0;  // how many have been declared, since a rank that moves must find as many
  HALYARD_FIELDS(ranks, hosts, work, failure_timeout, rejoin_timeout, sealing, folder, inputs)
};

// What a hub needs to know to found a job though some hosts are missing.
struct ShortStart {
  std::vector<HostIndex> first_keepers;  // it takes a majority of these, and of all hosts; if empty, it never does
  bool is_pool = false;                  // any other job needs a spare for each
};

struct Membership {
  JobId job = 0;
  std::vector<Contact> keepers;
  bool has_moved = false;  // most of those came after the founding, so the job may outlive all its first hosts
  bool cut_off = false;
  HALYARD_FIELDS(job, keepers, has_moved, cut_off)
};

// A launcher that has ended as one of its job's keepers, as its note shows. See job_note.h.
struct EndedKeeper {
  JobId job = 0;
  Token token = kNoToken;
  std::vector<Token> keepers;  // the last that it knew of
  HALYARD_FIELDS(job, token, keepers)
};

// To the hub: first on every connection, and again whenever it changes.
struct Join {
  Fit fit;
  Applicant applicant;
  std::optional<Membership> membership;
  // With either of these, no job is to be founded with the caller.
  bool suspects_earlier_job = false;
  bool knows_running_job = false;            // from some hub
  JobId suspected_job = 0;                   // of its note; even one that has not moved keeps it from starting short
  std::vector<EndedKeeper> ended_keepers{};  // on the caller's machine
  bool is_impatient = false;                 // half of its time has gone
  bool allows_missing = false;               // its user vouches that no job of these commands runs elsewhere
  uint64_t network = 0;                      // see network_identity
  HALYARD_FIELDS(is_impatient, allows_missing, network, fit, applicant, membership, suspects_earlier_job,
                 knows_running_job, suspected_job, ended_keepers)
};

// To the hub, every second. It answers with its HubStatus.
struct Ping {
  HALYARD_FIELDS()
};

// From the hub: why nothing has been founded.
struct HubStatus {
  IpAddress address;  // at which other machines reach it, if any has
  uint32_t missing = 0;
  std::vector<HostIndex> first_missing;
  std::string refusal;               // why it last refused a host, which may be one of those
  HostIndex held_back_by = kNoHost;  // if none is missing, one that suspects an earlier job
  std::string obstacle;              // any other, as a sentence
  HALYARD_FIELDS(address, missing, first_missing, refusal, held_back_by, obstacle)
};

// From the hub: it will not accept this launcher.
struct Refusal {
  bool final = false;  // otherwise the hub may belong to a job that is ending, and is worth another call
  std::string reason;
  HALYARD_FIELDS(final, reason)
};

// From the hub, to those that it names.
struct Roster {
  std::vector<Applicant> founders;  // by index
  bool has_spare = false;           // waiting at this hub; it is no part of the job's id
  HALYARD_FIELDS(founders, has_spare)

  JobId job() const;
};

// From the hub. It stands until the next.
struct Proposal {
  JobId job = 0;  // zero for none
  uint64_t number = 0;
  HALYARD_FIELDS(job, number)
};

struct Pledge {
  uint64_t number = 0;  // of the proposal
  HALYARD_FIELDS(number)
};

// From the hub, to launchers that are not members. It stands until the next.
struct Running {
  JobId job = 0;  // zero for none
  std::vector<Contact> members;
  HALYARD_FIELDS(job, members)
};

// Both ways: a launcher that was waiting has failed, or `job` has ended.
struct Ended {
  JobId job = 0;
  int32_t exit_status = 1;
  std::string text;
  HALYARD_FIELDS(job, exit_status, text)
};

// From the hub, to a member: its job was founded behind a cut from one that still runs.
struct Superseded {
  HALYARD_FIELDS()
};

// From the hub, first on every connection: where the call has come from.
struct SeenAt {
  IpAddress address;
  HALYARD_FIELDS(address)
};

using Message =
    std::variant<Join, Ping, HubStatus, Refusal, Roster, Proposal, Pledge, Running, Ended, Superseded, SeenAt>;

}  // namespace halyard::launcher::mesh
