// What launchers and a hub say to each other once both have proved the secret. On the wire a message is a 32-bit
// length, and then the `Message` as launcher/encoding.h describes.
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

// To the hub: first on every connection, and again whenever the session or the host index changes.
struct Join {
  Rank ranks = 0;
  HostIndex hosts = 0;
  HostIndex host = 0;  // as in Self
  Token token = 0;
  SessionId session = 0;
  placement::Version version = 0;  // of two launchers that claim one index, the one with the later placement is right
  uint64_t work = 0;
  int64_t failure_timeout = 0;  // in nanoseconds
  HALYARD_FIELDS(ranks, hosts, host, token, session, version, work, failure_timeout)
};

// To the hub, which answers with its HubStatus.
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
  std::string refusal;  // why it last refused a host, which may be one of those
  HALYARD_FIELDS(hub, hub_host, address, session, version, missing, first_missing, refusal)
};

// From the hub: it will not accept this launcher.
struct Refusal {
  uint8_t final = 0;  // otherwise the hub may belong to a job that is ending, and is worth another call
  std::string reason;
  HALYARD_FIELDS(final, reason)
};

// From the hub, to the hosts that start the job and to any spare: every host is here.
struct Begin {
  SessionId session = 0;
  HALYARD_FIELDS(session)
};

// To the hub, one host's part. From the hub, every host's part, joined in the order of the hosts.
struct Gather {
  Topic topic{};
  Round round = 0;
  Bytes bytes;
  HALYARD_FIELDS(topic, round, bytes)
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
  HALYARD_FIELDS(ending.kind, ending.firsthand, ending.rank, ending.exit_status, ending.text)
};

// To the hub: this host has had the End, and will replace no rank. From the hub: so has every host that is connected.
struct Heard {
  HALYARD_FIELDS()
};

// From the hub: all the hosts that it has lost contact with. They may come back.
struct Lost {
  std::vector<HostIndex> hosts;
  HALYARD_FIELDS(hosts)
};

// To the hub: this host's ranks have all ended. From the hub: so have those of every host that is not lost.
struct Done {
  std::string loss;  // if some ranks were given up, the job's last line
  HALYARD_FIELDS(loss)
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

using Message = std::variant<Join, Ping, HubStatus, Refusal, Begin, Gather, Absence, Relay, End, Lost, Done, Founder,
                             Heard, GivenUp, Routed, HasSubgroups>;

constexpr size_t kLongestMessage = 256 * kMiB;

// What `self` says when it connects.
Join join_of(const Self& self, SessionId session);

Bytes encode(Message message);

// Takes the first message off the front of `bytes`, if all of it is there. Throws if it is malformed.
std::optional<Message> decode(ByteView& bytes);

}  // namespace halyard::launcher::rendezvous
