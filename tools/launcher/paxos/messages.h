// What the launchers say to each other about the record. A Time is on the clock of whoever first sent it.
#pragma once

#include "launcher/record/change.h"
#include "launcher/record/report.h"

namespace halyard::launcher::record {

struct Term {
  uint64_t number = 0;
  Token leader = kNoToken;

  auto operator<=>(const Term&) const = default;
};

// A keeper asks the others whether they too are without a leader, so that one behind a cut disturbs nobody.
struct Canvass {
  Time stamp;
  HALYARD_FIELDS(stamp)
};
struct Support {
  Time stamp;
  Term promised;
  HALYARD_FIELDS(stamp, promised)
};

// From the leader to each keeper, some times a second. It asks for a promise to follow no earlier term.
struct Lead {
  Term term;
  Time stamp;
  std::optional<Entry> proposal;  // for the version after the sender's
  bool is_last = false;           // the leader hears no majority, and gives up
  HALYARD_FIELDS(term, stamp, proposal, is_last)
};
struct Follow {
  Term promised;
  Time stamp;
  Duration since_other_term{};    // how long ago the keeper last answered to another
  Term accepted_in;               // of the proposal that it has accepted for the version after its own, if any
  std::optional<Entry> accepted;  // that proposal, unless it is the leader's own
  HALYARD_FIELDS(promised, stamp, since_other_term, accepted_in, accepted)
};

// From every launcher to its courier.
struct Call {
  Applicant applicant;
  uint32_t sequence = 0;  // it counts the changes of the report
  Time stamp;
  bool hears_leader = false;  // one that is heard and hears nothing must count as silent
  bool is_urgent = false;     // it says something new
  Version acted_on = 0;
  HostReport report;
  HALYARD_FIELDS(applicant, sequence, stamp, hears_leader, is_urgent, acted_on, report)
};
// From the courier, and from the leader to a member that has not called.
struct Answer {
  Token leader = kNoToken;
  Time lease_end = kLongAgo;  // it holds only for a launcher that has the sender's version
  HALYARD_FIELDS(leader, lease_end)
};
// From any other launcher that is called.
struct Redirect {
  Token leader = kNoToken;
  HALYARD_FIELDS(leader)
};

// A member's call, without its report.
struct Repeat {
  Token host = kNoToken;
  uint32_t sequence = 0;
  int8_t behind = 0;  // the courier's version, less Call::acted_on
  HALYARD_FIELDS(host, sequence, behind)
};
// The calls that bring one new report. The hosts of a world all say much the same at once, so its encoding is given as
// a patch to that of the one before.
struct Chorus {
  uint16_t same_at_front = 0;
  uint16_t same_at_back = 0;
  Bytes between;
  std::vector<Repeat> calls;
  HALYARD_FIELDS(same_at_front, same_at_back, between, calls)
};
// From a courier to the leader.
struct Batch {
  uint32_t number = 0;
  std::vector<Call> calls;  // of hosts that are not members, or are far behind
  std::vector<Chorus> choruses;
  std::vector<Repeat> repeats;  // the leader has been sent their reports before
  std::optional<Follow> follow;
  HALYARD_FIELDS(number, calls, choruses, repeats, follow)
};
struct Grant {
  uint32_t batch = 0;
  Duration lease{};            // from the stamp of each call
  std::vector<Token> unknown;  // the leader has not got the reports that these repeat
  std::optional<Lead> lead;    // to be answered with the next batch
  HALYARD_FIELDS(batch, lease, unknown, lead)
};

// The entries that lead up to the sender's version.
struct News {
  std::vector<Entry> entries;
  HALYARD_FIELDS(entries)
};

// Every launcher that can be reached knows how the job has ended.
struct Farewell {
  HALYARD_FIELDS()
};

using Body = std::variant<Canvass, Support, Lead, Follow, Call, Answer, Redirect, Batch, Grant, News, Record, Farewell>;

struct Envelope {
  Version version = 0;  // the sender's
  Body body;
  HALYARD_FIELDS(version, body)
};

}  // namespace halyard::launcher::record
