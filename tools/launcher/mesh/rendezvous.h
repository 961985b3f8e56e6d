// How a launcher finds its job. It calls every address of --rendezvous, and serves those that are its machine's. There
// it either founds a job with the other hosts, or hears of one that is running. Nothing else passes through there.
#pragma once

#include <span>
#include <string>

#include "launcher/mesh/mesh.h"
#include "launcher/mesh/message.h"
#include "launcher/mesh/roster_tree.h"

namespace halyard::launcher::mesh {

// Launchers that differ in any of these but the first, in HALYARD_FAILURE_TIMEOUT or in HALYARD_ENCRYPT, do not meet.
struct Terms {
  std::string rendezvous;  // ADDR:PORT, or several with commas between
  Rank ranks = 0;
  HostIndex hosts = 1;  // a job on one host is founded in the loop's next pass, with no socket
  std::string work;
  ShortStart short_start{};
  bool allows_missing = false;  // as in Join; launchers may differ in this too
  uint64_t folder = 0;          // these two are as in Fit
  uint32_t inputs = 0;
  HostIndex most_without_heads = RosterTree::kMostWithoutHeads;
};

struct Meeting {
  JobId job = 0;
  Applicant self;   // now with its addresses and port
  IpAddress route;  // from which this host reached the rendezvous; loopback on one host
  // Exactly one of these is empty.
  std::vector<Applicant> founders;  // by index; this launcher is one of them, and some may be absent
  std::vector<Token> members;       // of a job that is running, to which this launcher is a latecomer
  bool has_spare = false;           // one was waiting when the job was founded
};

class Rendezvous {
 public:
  // Called from the loop, never from inside one of the calls below. None may destroy the Rendezvous.
  class Listener {
   public:
    // The mesh has joined that job, and knows the contacts of those who are named.
    //
    // A latecomer may have been shown a job that is just ending, while it belongs to the next. So until it calls
    // `follow`, this may be called again, with other members or ANOTHER JOB, and HALYARD_STARTUP_TIMEOUT still runs. It
    // must take no status from a record of which it has never been a member.
    virtual void on_met(const Meeting& meeting) = 0;
    // This launcher is refused or has waited too long, or another that was waiting has failed. If it is a member by
    // now, an earlier job with its command has turned out to be running still, and its own job is to end.
    // Or a job that it saw founded has ended before admitting it. Only then can the status be 0, and the text empty.
    virtual void on_failure(int exit_status, const std::string& text) = 0;
    virtual void on_remark(const std::string& text) = 0;

   protected:
    ~Listener() = default;
  };

  // Of `self.contact`, only the token is given. Throws if `terms.rendezvous` is malformed.
  Rendezvous(Loop& loop, const Settings& settings, Mesh& mesh, const Terms& terms, const Applicant& self,
             Listener& listener);
  ~Rendezvous();

  // This launcher is a member, and these are the record's keepers, in the record's order. They keep every rendezvous
  // informed. It may be called for every version.
  void follow(std::span<const Applicant> keepers);
  // It has been out of touch with a majority for some seconds. It may be all that is left of its job, so it sends no
  // newcomer there, and keeps no new job from being founded.
  void set_cut_off(bool cut_off);
  // Meanwhile all the members that it knew may have been replaced. Now and then this gives one that a hub has shown.
  Token member_to_try();
  // Before `on_met`: makes the launchers that are waiting with this one fail too. A spare fails nobody.
  void announce_failure(int exit_status, const std::string& text);
  // The record has an ending. Frees the ports for the next job at once, and stops calling. Nothing is heard after it.
  // Spares that saw the job founded, but were too slow to become members, are given the status.
  void end_job(int exit_status, const std::string& text);
  // If a hub has seen this host at an address that is not its own, a sentence that says so. It may explain a failure.
  const std::string& translation() const;
  // Before exiting: runs the loop until the last messages have gone, for a second at most. Not for use in a handler.
  void leave();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace halyard::launcher::mesh
