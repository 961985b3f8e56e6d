// The verdicts that the job may not have heard of.
//
// An evicted process is known to be alive, and a silent one may be. Either stays in the job if its verdict never
// reaches the majority. So programs are told that it has failed only when a majority is known to have the verdict,
// since whichever side goes on then includes a host that has it. If their answer is due before that, they are told only
// that it is lost to them, as HALYARD_CAUSE_UNCONFIRMED.
//
// Processes gossip a bitmap of the voters that have all of their unconfirmed verdicts, or say that they have none.
// Either is believed only about verdicts that the sender is known to have.
//
// If nobody acknowledges an eviction, the process that decided it is the one that is cut off, and so are those that it
// has told.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/heartbeat_vector.h"
#include "membership/peer_table.h"

namespace halyard {

class UnconfirmedVerdicts {
 public:
  UnconfirmedVerdicts(const Timing& timing, const View& view, const PeerTable& peers, const HeartbeatVector& vector,
                      HostIndex own_host)
      : timing_(timing), view_(view), peers_(peers), vector_(vector), own_host_(own_host) {}

  // The verdict is in the log. This process has decided it, or heard of it from another. One that came before it had
  // started is not held back, since no majority may have started either.
  enum class Source { kOwn, kHeard, kBeforeStart };
  void add(const Verdict& verdict, Source source, Time now);
  // A peer has excluded itself for want of a majority. Without that, acknowledgements that are late may only show a
  // lack of processor time, which must not cost every process that heard of the eviction.
  void note_peer_without_quorum();

  void merge(const Datagram& heartbeat);
  const std::vector<uint8_t>& informed() const { return informed_of_all_; }
  bool empty() const { return entries_.empty(); }
  // Rises whenever there is something new to tell the peers.
  uint32_t edition() const { return edition_; }

  // Returns an evicted process that shows this one to be cut off.
  std::optional<Identity> update(Time now);
  // The verdicts that were told as unconfirmed, and have since been confirmed.
  std::vector<Verdict> take_confirmed() { return std::exchange(confirmed_, {}); }
  // What the owner is to be told of a verdict now, if anything.
  std::optional<Verdict> release(const Verdict& verdict);

  bool awaits_own_eviction() const;
  Time due() const;

 private:
  using Hosts = std::vector<uint8_t>;  // a bit for each voter

  // An eviction that has yet to be seen to leave this process's side.
  struct Unheard {
    Time deadline;
    bool is_own;
    bool shows_a_cut;  // if it is still unheard then
  };
  struct Entry {
    halyard_cause cause;
    uint32_t log_size;
    Time held_until;  // kNever once that has passed
    Hosts informed;
    std::optional<Unheard> unheard;
    bool is_for_owner = true;  // if not, it is kept only so that this process does not vouch for it
    bool confirmed_by_peer = false;
    bool told = false;
  };

  void add_host(Hosts& hosts, HostIndex host) const;
  bool has_got_out(const Entry& entry, Time now) const;
  bool is_confirmed(const Entry& entry) const;
  void follow_entries();

  const Timing& timing_;
  const View& view_;
  const PeerTable& peers_;
  const HeartbeatVector& vector_;
  HostIndex own_host_;
  std::map<Identity, Entry> entries_;
  std::vector<Verdict> confirmed_;
  Hosts informed_of_all_;  // empty if there are no entries
  uint32_t edition_ = 0;
};

}  // namespace halyard
