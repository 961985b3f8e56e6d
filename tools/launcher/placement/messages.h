// What launchers say to each other to agree on the placement. Each change is one instance of Paxos, in which the
// voters of the version before it take part. Any message may be lost, repeated or overtaken.
#pragma once

#include <limits>

#include "launcher/placement/placement.h"

namespace halyard::launcher::placement {

constexpr HostIndex kNoHost = std::numeric_limits<HostIndex>::max();

// Addresses that stand for more than one launcher. No launcher's token is this small.
constexpr Token kEveryone = 0;
constexpr Token kAnyHolder = 1;
constexpr Token kEverySpare = 2;

// Orders the attempts to make one change. The proposer's token breaks ties.
struct Ballot {
  // From here on every holder votes. These beat all the voters' own, so among them Paxos holds as if there were no
  // others.
  static constexpr uint64_t kFirstOfEveryHolder = uint64_t{1} << 62;

  uint64_t number = 0;
  Token proposer = 0;

  Electorate electorate() const {
    return number < kFirstOfEveryHolder ? Electorate::kVoters : Electorate::kEveryHolder;
  }
  auto operator<=>(const Ballot&) const = default;
};

// What a holder can ask a coordinator. The answer reflects what a majority has just said.
struct Question {
  enum class Kind : uint32_t {
    kStillHolder,  // is this launcher in touch with the job, and is nobody about to take its index?
    kRoomToLeave,  // is the room that its departure has reserved still there?
  };

  uint32_t id = 0;
  Kind kind{};
};

// What a host can offer to the ranks of a lost one.
struct Capacity {
  uint64_t free_bytes = 0;
  uint64_t largest_rank_bytes = 0;  // of the ranks that run there now
  uint64_t most_guests = 0;         // more than it has now, whatever their size
};

// From a spare to the coordinators, regularly and in answer to a Prepare.
struct Standby {
  Holder as_holder;
  HostIndex preferred = kNoHost;  // the index that it was started with, or last held
  uint8_t last_resort = 0;        // it gave up an index because it was slow or unreliable
  HALYARD_FIELDS(as_holder, preferred, last_resort)
};

// From a holder to the coordinators: it has a question or a request, which its next Promise will carry.
struct Attention {
  HALYARD_FIELDS()
};

// Only the sender's version. It acknowledges a Standby or an Attention, and tells a launcher that it is behind.
struct Status {
  HALYARD_FIELDS()
};

// From a launcher that is behind.
struct WantSnapshot {
  HALYARD_FIELDS()
};

// From a coordinator to the voters, as the first phase of Paxos. It also finds out who is alive and what they know, so
// it goes to the spares too, and to the other holders that the change may concern.
struct Prepare {
  Ballot ballot;
  HALYARD_FIELDS(ballot)
};

// What a holder tells the coordinator about itself and the job.
struct HostReport {
  std::vector<HostIndex> failed_hosts;  // those on which every rank has failed, by its own ranks' word
  uint8_t has_members = 0;              // some rank there is in the job, so it hears verdicts
  Capacity capacity;
  std::vector<Question> questions;
  std::vector<Rank> released;  // guests that it has stopped, so that they can go home
  uint8_t leaving = 0;         // it has stopped all its ranks, and gives up its index
  Departure departure;         // that it wants to have; an Answer with its id says that there is no room
  // Unless it is zero, rank 0 runs there and has read an input that only a holder with this `input` could give it
  // again.
  uint64_t needed_input = 0;
  HALYARD_FIELDS(failed_hosts, has_members, capacity, questions, released, leaving, departure, needed_input)
};

// The answer to a Prepare.
struct Promise {
  Ballot ballot;
  Ballot accepted_in;  // zero if the sender has accepted no change to this version
  Change accepted;
  HostReport report;
  HALYARD_FIELDS(ballot, accepted_in, accepted, report)
};

// From a coordinator to the voters: the second phase of Paxos.
struct Accept {
  Ballot ballot;
  Change change;
  HALYARD_FIELDS(ballot, change)
};

struct Accepted {
  Ballot ballot;
  HALYARD_FIELDS(ballot)
};

// The answer to a Prepare or an Accept, from a holder that has promised a higher ballot.
struct Rejected {
  Ballot promised;
  HALYARD_FIELDS(promised)
};

// From a coordinator to everyone: a majority has accepted this change to the envelope's version.
struct Commit {
  Change change;
  HALYARD_FIELDS(change)
};

struct Answer {
  uint32_t question = 0;
  uint8_t yes = 0;
  HALYARD_FIELDS(question, yes)
};

using Body = std::variant<Status, Standby, Attention, WantSnapshot, Snapshot, Prepare, Promise, Accept, Accepted,
                          Rejected, Commit, Answer>;

struct Envelope {
  Version version = kNoVersion;  // of the sender's placement
  Body body;
  HALYARD_FIELDS(version, body)
};

struct Outgoing {
  Token to;
  Envelope envelope;
};

}  // namespace halyard::launcher::placement
