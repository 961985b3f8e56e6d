// Every interval in membership. The figures in the comments are for the default failure timeout of 2 s.
#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace halyard {

constexpr Time kLongAgo = Time(Duration::min() / 2);  // far enough from the limit to subtract from

struct Timing {
  Timing(Duration failure_timeout, Duration startup_timeout, HostIndex hosts)
      : enforced(failure_timeout > Duration::zero()),
        timeout(enforced ? failure_timeout : 2s),
        startup(startup_timeout),
        large_network(hosts > 32) {}

  bool enforced;  // whether silence is ever a failure
  Duration timeout;
  Duration startup;
  bool large_network;  // one that may pay dearly for each new pair of hosts

  // Sending. A longer timeout does not slow these, so that exits and joins stay quick.
  Duration heartbeat = std::min<Duration>(timeout / 10, 200ms);
  Duration fast_heartbeat = heartbeat / 2;  // during an alarm or a join
  Duration flush = heartbeat / 10;          // facts that arrive this close together travel together
  Duration fast_probe = timeout / 800;      // between probes of a peer that others hear and this process does not
  Duration resend = heartbeat / 5;          // doubles up to a beat
  Duration leave_period = heartbeat * 5;    // how long a process that is out, or leaving, goes on saying so
  Duration keep_warm = 10s;                 // networks that forget a peer do so after 30 s
  Duration stragglers = 10s;                // how long start-up on a large network waits for the last of its watchers

  // Silence on an edge. A pause of 1.5 s can look like 1.7 s, and whatever is decided must cross the job by 3 s.
  Duration probe_after = percent(22);       // 0.44 s
  Duration suspect_after = percent(45);     // 0.9 s
  Duration partition_after = percent(50);   // 1 s: a peer that is alive this far into the silence is cut off, not dead
  Duration silent_after = percent(115);     // 2.3 s; a process that wakes sooner knows by itself that it passed 2 s
  Duration evict_after = percent(120);      // 2.4 s
  Duration stalled_after = percent(125);    // 2.5 s
  Duration no_quorum_after = percent(125);  // 2.5 s without word from a majority
  Duration verdict_overdue = percent(137);
  Duration deaf_after = percent(20);
  Duration linger = percent(200);       // 4 s: how long an edge outlives its reason
  Duration slow_contact = percent(50);  // 1 s: a new way that keeps a word this long is not to be trusted yet
  Duration settling = percent(250);     // 5 s without that, and it is

  // Hearsay.
  Duration tick = std::max<Duration>(timeout / 64, 1ns);
  Duration alert = percent(50);        // 1 s: how far ahead a suspicion keeps the alarm on
  Duration round_trip = percent(25);   // 0.5 s for a question to reach the other watchers and come back
  Duration quorum_poll = percent(65);  // 1.3 s for an alarm to cross the job and the roll to come back
  Duration recent = percent(75);       // 1.5 s: older word counts for nothing
  Duration least_probing =
      percent(10);                    // 0.2 s for which a peer must have been alive while it was pressed for an answer
  Duration heal_grace = percent(15);  // 0.3 s for a healed edge to be heard, once a majority is back

  // While the job is wary of a full link.
  Duration makeup_probe_after = percent(15);  // 0.3 s: a beat has been lost
  Duration makeup_probe = timeout / 64;       // between probes of that peer, until it is suspected
  Duration pause_gap = percent(30);           // 0.6 s in which nobody hears a peer: it may have paused
  Duration congested_probing = percent(45);   // 0.9 s for which it must have been pressed, with no such absence

 private:
  Duration percent(int share) const { return timeout / 100 * share; }
};

}  // namespace halyard
