// The server of one address of --rendezvous, with no I/O. It founds a job when every host has come, and otherwise shows
// newcomers the way to the job that is running. It holds nothing that its callers would not tell it again, so any
// launcher can start a new hub at any time.
#pragma once

#include <map>
#include <set>

#include "launcher/mesh/message.h"
#include "launcher/mesh/roster_tree.h"

namespace halyard::launcher::mesh {

using ConnectionId = uint64_t;  // in the order in which they were proven

struct Delivery {
  std::vector<ConnectionId> to;
  Message message;
};

class Hub {
 public:
  // Time is counted in ticks and not by the clock, so that a hub that was stopped blames nobody.
  static constexpr Duration kTick = 250ms;

  // `self` is the launcher that serves the hub.
  Hub(const Fit& fit, const Applicant& self, ShortStart short_start = {},
      HostIndex most_without_heads = RosterTree::kMostWithoutHeads)
      : fit_(fit), self_(self), short_start_(std::move(short_start)), tree_(fit.hosts, most_without_heads) {}

  // A caller from another machine came to `address`.
  void reached_at(const IpAddress& address) { status_.address = address; }
  // A caller differs from this launcher in `what`, and so could not prove itself.
  void note_stranger(std::string_view what);
  void handle(ConnectionId id, const Message& message);
  void hang_up(ConnectionId id);
  // Its own launcher leaves, perhaps with these last words.
  void close(const std::optional<Ended>& ended);
  // Returns the callers that have been silent for too long. It has hung up on them.
  std::vector<ConnectionId> tick();
  // Call it after any of the above. It takes time in proportion to the number of callers.
  std::vector<Delivery> poll();

 private:
  struct Caller {
    Join join;
    Duration silence{};
    uint64_t pledge = 0;
    JobId saw_founded = 0;
    bool is_owed_status = true;
    // What it has been sent.
    uint64_t proposal = 0;
    uint64_t running = 0;  // a digest
    JobId roster = 0;
    bool ended = false;

    HostIndex index() const { return join.applicant.asked_index; }
    Token token() const { return join.applicant.contact.token; }
    bool wants_index() const { return !join.membership && index() != kNoHost; }
    // Null unless it speaks for a job that is running.
    const Membership* speaks_for() const {
      return join.membership && !join.membership->cut_off ? &*join.membership : nullptr;
    }
  };

  void spread(const Ended& ended, const Caller* sender);
  void admit(ConnectionId id, const Join& join);
  std::string describe_mismatch(const Fit& fit, HostIndex index) const;
  void refuse_mismatch(ConnectionId id, const Join& join, const std::string& reason);
  void refuse(ConnectionId id, bool final, std::string reason);
  bool knows_of_job() const;
  Running find_running() const;
  std::set<JobId> ended_jobs() const;
  void supersede_rivals(JobId job);
  std::vector<const Caller*> fill_slots();
  static std::string find_clash(std::span<const Caller* const> slots);
  bool may_start_short(std::span<const Caller* const> slots);
  Roster propose();
  void found_if_pledged(Roster roster);
  // To each caller for which `wants` returns true.
  void send_where(Message message, auto wants);

  Fit fit_;
  Applicant self_;
  ShortStart short_start_;
  RosterTree tree_;
  std::map<ConnectionId, Caller> callers_;
  std::map<Token, ConnectionId> connection_of_;
  HubStatus status_;
  Proposal proposal_;
  // Of the job that was founded here, while any caller belongs to it.
  JobId founded_ = 0;
  Roster roster_;
  Duration age_{};
  std::vector<Delivery> deliveries_;
};

}  // namespace halyard::launcher::mesh
