// What launchers and a hub say to each other once both have proved the secret. On the wire a message is a 32-bit
// length, and then the `Message` as launcher/encoding.h describes. A Connection adds a proof to each.
#pragma once

#include <optional>
#include <string>

#include "launcher/outcome.h"
#include "launcher/rendezvous/peer_message.h"
#include "launcher/self.h"

namespace halyard::launcher::rendezvous {

using SessionId = uint64_t;  // names one set of launchers that began together; zero before they have

// What the hosts gather. Each topic counts its own rounds from zero.
enum class Topic : uint8_t { kLaunchers, kEndpoints, kPmi };
constexpr size_t kTopics = 3;

// To the hub: first on every connection, and again whenever the session, the host index or one of the flags changes.
struct Join {
  Rank ranks = 0;
  HostIndex hosts = 0;
  HostIndex host = 0;  // as in Self
  Token token = 0;
  SessionId session = 0;
  placement::Version version = 0;  // of two launchers that claim one index, the one with the later placement is right
  uint64_t work = 0;
  int64_t failure_timeout = 0;  // in nanoseconds
  uint8_t cut_off = 0;          // its ranks are all out of the job, and it does not know whether the job still runs
  uint32_t guests = 0;
  uint8_t holds_back = 0;  // no job is to begin with it yet, since an earlier one may still be running
  HALYARD_FIELDS(ranks, hosts, host, token, session, version, work, failure_timeout, cut_off, guests, holds_back)
};

// To the hub, which answers with its HubStatus. From the hub, it asks for one.
struct Ping {
  HALYARD_FIELDS()
};

// From the hub: who it is, and which hosts it is still waiting for.
struct HubStatus {
  Token hub = 0;
  HostIndex hub_host = 0;
  IpAddress address;  // at which other machines reach it, if any has
  SessionId session = 0;
  placement::Version version = 0;  // of its own launcher's placement
  uint32_t missing = 0;
  std::vector<HostIndex> first_missing;
  std::string refusal;               // why it last refused a host, which may be one of those
  HostIndex held_back_by = kNoHost;  // if none is missing; see Join
  HALYARD_FIELDS(hub, hub_host, address, session, version, missing, first_missing, refusal, held_back_by)
};

// From the hub: it will not accept this launcher.
struct Refusal {
  uint8_t final = 0;  // otherwise the hub may belong to a job that is ending, and is worth another call
  std::string reason;
  HALYARD_FIELDS(final, reason)
};

// From the hub, to the hosts that start the job and to any spare: every host is here. A host that has to wait for the
// first placement repeats it to every hub, since the one that began the job may be gone.
struct Begin {
  SessionId session = 0;
  std::vector<Token> founders;  // by index; only for the hosts, and only if the job replaces them
  HALYARD_FIELDS(session, founders)
};

// To the hub, one host's part. From the hub, every host's part, joined in the order of the hosts.
struct Gather {
  Topic topic{};
  Round round = 0;
  Bytes bytes;
  uint32_t ranks = 0;  // how many a part speaks for, if that matters. A host that is given guests sends another.
  // For the first table of endpoints, the version in which an index last changed hands. Parts are joined only if they
  // agree on it, and a launcher takes only a whole that agrees with its latest part. So if one hub still has a lost
  // host's part and another has its spare's, the launchers cannot come away with two tables.
  placement::Version handover = 0;
  HALYARD_FIELDS(topic, round, bytes, ranks, handover)
};

// Both ways: `rank` has exited for good, so `round` of `topic` can never complete, nor any later one.
struct Absence {
  Topic topic{};
  Round round = 0;
  Rank rank = kNoRank;
  HALYARD_FIELDS(topic, round, rank)
};

// To the hub, and on to `host`, which may have no rank left that can hear it: a verdict on one of its ranks.
struct Relay {
  HostIndex host = 0;
  JobId job = 0;
  Identity process;
  uint32_t cause = 0;
  Identity witness;  // who heard it
  HALYARD_FIELDS(host, job, process, cause, witness)
};

// Both ways: rank 0 was seen to exit, and this is its replacement, which admits the rest if they have all exited too.
struct Founder {
  JobId job = 0;
  Endpoint endpoint;
  HALYARD_FIELDS(job, endpoint)
};

// Both ways: the job is to end.
struct End {
  Ending ending;
  // It is void if a later placement than the sender's has taken the sender's index away.
  Token from = 0;
  placement::Version version = 0;
  HALYARD_FIELDS(ending.kind, ending.firsthand, ending.rank, ending.exit_status, ending.text, from, version)
};

// To the hub: this host has had the End, and will replace no rank. From the hub: so has every host that is connected.
struct Heard {
  HALYARD_FIELDS()
};

// From the hub: all the hosts that it has lost contact with. They may come back.
struct Lost {
  std::vector<HostIndex> hosts;
  std::vector<HostIndex> starting;  // those of them whose ranks may never have been heard
  HALYARD_FIELDS(hosts, starting)
};

// To the hub, every second until the ranks here have joined a new job, and once more when they have. No failure
// detector watches them until then, so the hub does not wait as long as usual before it counts this host as lost.
struct Starting {
  // kJoining: they have the table, and wait to hear their observers. One of those may have joined and been lost
  // unheard.
  enum class Phase : uint8_t { kOver, kGathering, kJoining };

  Phase phase = Phase::kOver;
  HALYARD_FIELDS(phase)
};

// To the hub: this host's ranks have all ended. From the hub: so have those of every host that is not lost.
struct Done {
  std::string loss;       // if some ranks did not do their work, the job's last line
  uint8_t firsthand = 1;  // it says why, and so is preferred to one that does not
  HALYARD_FIELDS(loss, firsthand)

  void merge(const Done& other) {
    if (loss.empty() || (!firsthand && other.firsthand && !other.loss.empty())) *this = other;
  }
};

// Both ways: the job may run on, but it has failed, as when output was lost. The hub passes on only the first.
struct Loss {
  std::string text;
  HALYARD_FIELDS(text)
};

// Both ways: some rank has come through the last barrier of this job of ranks, so every rank has entered it.
struct Finalized {
  JobId job = 0;
  HALYARD_FIELDS(job)
};

// To the hub: this launcher is exiting, and needs no more news. A new hub may not have been called by every host, so
// it is also told how the job has ended.
struct Leaving {
  uint8_t all_done = 0;
  std::string loss;  // as in Done
  HALYARD_FIELDS(all_done, loss)
};

// From the hub, to launchers that asked for an index when the job was running: there is such a one for every index.
struct FullSet {
  int64_t spread = 0;  // from the first of them to come to the last, in nanoseconds
  HALYARD_FIELDS(spread)
};

// Both ways, and only between the ends of a Connection: the next message is longer than kLongestUnannounced.
struct LongMessage {
  uint64_t bytes = 0;
  HALYARD_FIELDS(bytes)
};

// Both ways: these ranks' own launchers will not replace them. The hub collects them, and passes them on in batches.
struct GivenUp {
  std::vector<Rank> ranks;
  HALYARD_FIELDS(ranks)
};

// Both ways: some rank has made a group that can outlive the world. The hub passes on only the first.
struct HasSubgroups {
  HALYARD_FIELDS()
};

// From one launcher to another, which the hub only forwards. `to` may be placement::kEveryone, kEverySpare or
// kAnyHolder.
struct Routed {
  Token to = 0;
  Token from = 0;
  // Counts the sender's messages, so that a copy through a second hub can be dropped. Zero if there is no such copy.
  uint64_t sequence = 0;
  PeerMessage body;
  HALYARD_FIELDS(to, from, sequence, body)
};

using Message =
    std::variant<Join, Ping, HubStatus, Refusal, Begin, Gather, Absence, Relay, End, Lost, Done, Founder, Heard,
                 GivenUp, Routed, HasSubgroups, Loss, Finalized, Leaving, Starting, FullSet, LongMessage>;

constexpr size_t kLongestMessage = 256 * kMiB;
// A message's length is not proved until all of it has come, so no more than this is buffered on its word alone.
constexpr size_t kLongestUnannounced = 64 * kKiB;

// What `self` says when it connects.
Join join_of(const Self& self, SessionId session);

// A host's part of Topic::kLaunchers. Host 0's has the input, which is thus everything before the holders in the whole.
Bytes launchers_part(const placement::Holder& holder, std::optional<InputCopy> input);

Bytes encode(Message message);

// The size of the first message in `bytes`, once its length has come. Throws if that is too long.
std::optional<size_t> encoded_size(ByteView bytes);

// Takes the first message off the front of `bytes`, if all of it is there. Throws if it is malformed.
std::optional<Message> decode(ByteView& bytes);

}  // namespace halyard::launcher::rendezvous
