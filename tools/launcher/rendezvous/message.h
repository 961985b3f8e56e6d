// What launchers and a hub say to each other once both have proved the secret. On the wire a message is a 32-bit
// length, a byte that is its place in `Message`, and its fields in order; a list or a text starts with a 32-bit count.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/endpoint.h"
#include "launcher/outcome.h"

namespace halyard::launcher::rendezvous {

using Token = uint64_t;      // random; names one launcher
using SessionId = uint64_t;  // names one set of launchers that began together; zero before they have

// What the hosts gather. Each topic counts its own rounds from zero.
enum class Topic : uint8_t { kEndpoints, kPmi };
constexpr size_t kTopics = 2;
using Round = uint32_t;

#define HALYARD_FIELDS(...) \
  auto fields() { return std::tie(__VA_ARGS__); }

// To the hub: first on every connection, and again on beginning.
struct Join {
  Rank ranks = 0;
  HostIndex hosts = 0;
  HostIndex host = 0;
  Token token = 0;
  SessionId session = 0;
  uint32_t age_ms = 0;  // of two launchers for one host of a running job, the younger is the replacement
  uint64_t work = 0;
  HALYARD_FIELDS(ranks, hosts, host, token, session, age_ms, work)
};

// To the hub, which answers with the Roll.
struct Ping {
  HALYARD_FIELDS()
};

// From the hub: who it is, and whom it waits for.
struct HubStatus {
  Token hub = 0;
  HostIndex hub_host = 0;
  IpAddress address;  // at which other machines reach it, if any has
  SessionId session = 0;
  uint32_t missing = 0;
  std::vector<HostIndex> first_missing;
  HALYARD_FIELDS(hub, hub_host, address, session, missing, first_missing)
};

// From the hub: it will not seat this launcher.
struct Refusal {
  uint8_t final = 0;  // otherwise the hub may belong to a job that is ending, and is worth another call
  std::string reason;
  HALYARD_FIELDS(final, reason)
};

// From the hub: every host is here.
struct Begin {
  SessionId session = 0;
  HALYARD_FIELDS(session)
};

// From the hub: a new launcher would like to take over `host`.
struct Vacancy {
  HostIndex host = 0;
  HALYARD_FIELDS(host)
};

// The answer, if that host's ranks have failed, which the hub passes on: the running job.
struct Offer {
  HostIndex host = 0;
  SessionId session = 0;
  JobId job = 0;
  Round next_round = 0;  // of cards
  std::vector<Endpoint> endpoints;
  HALYARD_FIELDS(host, session, job, next_round, endpoints)
};

// To the hub, one host's part. From the hub, every host's, joined in order.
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

// Both ways: rank 0 was seen to exit, and this is its replacement, which leads the rest back if they all have too.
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

// To the hub, this host has had the End, and will replace no rank. From the hub, so has every host that has a seat.
struct Heard {
  HALYARD_FIELDS()
};

// From the hub: all the hosts that it has lost. They may come back.
struct Lost {
  std::vector<HostIndex> hosts;
  HALYARD_FIELDS(hosts)
};

// To the hub, this host's ranks have all ended well. From the hub, so have those of every host that is not lost.
struct Done {
  HALYARD_FIELDS()
};

#undef HALYARD_FIELDS

using Message = std::variant<Join, Ping, HubStatus, Refusal, Begin, Vacancy, Offer, Gather, Absence, Relay, End, Lost,
                             Done, Founder, Heard>;

constexpr size_t kLongestMessage = 256 * kMiB;

// A command line may hold things that should stay off the wire.
uint64_t digest_of_work(std::string_view work);

Bytes encode(Message message);

// Takes the first message off the front of `bytes`, if all of it is there. Throws if it is malformed.
std::optional<Message> decode(ByteView& bytes);

}  // namespace halyard::launcher::rendezvous
