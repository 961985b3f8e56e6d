// The server of a rendezvous, with no I/O. It waits until every host has come, gathers their parts, and forwards
// messages. It decides nothing about ranks or hosts, and holds nothing that the launchers cannot tell it again, so any
// launcher can start a new hub at any time.
#pragma once

#include <array>
#include <map>
#include <set>
#include <utility>

#include "base/time.h"
#include "launcher/rendezvous/message.h"

namespace halyard::launcher::rendezvous {

using ConnectionId = uint64_t;  // in the order in which they were accepted

struct Delivery {
  std::vector<ConnectionId> to;
  Message message;
  bool is_broadcast = false;  // it need not reach everyone at once
};

// How much longer than usual a hub and its callers wait for each other after a silence, since the job's ranks do too.
Duration extra_patience(const Settings& settings);

class Hub {
 public:
  // Absences are counted in ticks and not by the clock, so that a hub that was stopped blames nobody.
  static constexpr Duration kTick = 250ms;

  // `self` is the launcher that serves the hub.
  explicit Hub(const Self& self);

  // A caller from another machine came to `address`.
  void reached_at(const IpAddress& address) { address_ = address; }
  void handle(ConnectionId id, Message message);
  void note_other_secret() { last_refusal_ = "its HALYARD_SECRET differs from that of " + self_.name(); }
  void note_other_version() { last_refusal_ = "its version of Halyard differs from that of " + self_.name(); }
  void hang_up(ConnectionId id);
  // The caller is about to be hung up on, for having said nothing.
  void note_silent(ConnectionId id);
  void tick();
  // Another hub has heard from every host that it is done. This one may never, and some callers may have no other.
  void note_all_done(SessionId session, Done done);
  // The hub's own launcher has had this news from another hub. Some callers may have no other.
  void pass_on(SessionId session, Message news);
  // Some launcher of the job may not yet have heard that every host is done.
  bool has_callers_to_tell() const;
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

  // Whether the caller speaks for a host index.
  bool has_slot(ConnectionId id) const;
  // Whether it has a slot, or is a spare of this session. Any other caller came late, and may be for the next job.
  bool in_session(ConnectionId id) const;

 private:
  // One for each host index.
  struct Slot {
    std::optional<ConnectionId> caller;
    Token founder = 0;       // the launcher that started the job with this index
    int64_t ticks_left = 0;  // before an empty slot counts as lost
    bool has_called = false;
    Starting::Phase phase = Starting::Phase::kOver;
    bool lost_while_starting = false;  // itself, or another host that may be waiting to hear its ranks
    int silent_ticks = 0;
    bool done = false;
    bool heard = false;  // of the outcome
  };
  struct Gathering {
    Round round = 0;
    std::map<HostIndex, Gather> parts;
    std::optional<Gather> last;  // for a launcher whose connection broke at the wrong moment
    std::optional<Absence> absence;
  };
  struct Latecomer {
    Token token = 0;
    Duration came_at{};
  };
  struct Session {
    SessionId id = 0;
    std::vector<Slot> slots;
    HostIndex taken = 0;
    std::array<Gathering, kTopics> gatherings;
    Outcome outcome;
    Token ended_by = 0;  // as in the latest End
    placement::Version ended_in = 0;
    bool all_heard = false;
    std::vector<HostIndex> lost;
    bool has_named_more = false;  // of those as lost while starting, since the hosts were last told
    std::set<Rank> given_up;
    std::vector<Rank> newly_given_up;
    bool has_subgroups = false;
    std::optional<Loss> loss;
    std::set<JobId> finalized;
    Done done;
    bool finished = false;
    std::set<Token> waiting;  // the hosts that have said that they are done, and have not left
    std::set<Token> left;
    std::map<HostIndex, size_t> other_jobs_ranks;
    std::map<HostIndex, Latecomer> latecomers;  // the latest launcher to ask for each index
    int ticks_of_remains = 0;
  };

  void reset(SessionId id);
  void admit(ConnectionId id, const Join& join);
  void refuse_mismatch(ConnectionId id, const Join& join, const std::string& reason);
  void add_founder(ConnectionId id, const Join& join);
  SessionId session_of_founders() const;
  HostIndex host_that_holds_back() const;
  void begin_if_ready();
  Begin describe_beginning() const;
  void adopt_session(SessionId id);
  void start_afresh();
  bool is_only_remains() const;
  void displace_remains();
  void note_other_job(const Join& join);
  const placement::Placement* known_placement() const;
  void add_spare(ConnectionId id);
  void add_latecomer(const Join& join);
  void claim_slot(ConnectionId id, const Join& join);
  bool is_deposed(const Join& join) const;
  bool has_no_ranks(HostIndex host) const;
  void take_slot(ConnectionId id, HostIndex host);
  void leave_slot(ConnectionId id);
  void forget(ConnectionId id);
  void refuse(ConnectionId id, bool final, std::string reason);
  void catch_up(ConnectionId id);
  bool is_ending() const { return session_.finished || session_.outcome.first(); }
  void count_as_spare(ConnectionId id);
  void note_leaving(ConnectionId id, const Leaving& leaving);
  void count_silence(HostIndex host, bool someone_joins);
  bool owes_address(HostIndex host) const;
  void stand_in_for(HostIndex host);
  bool is_lost(const Slot& slot) const;
  bool is_silent(const Slot& slot) const;
  Lost describe_lost() const;
  void review_hosts();
  void complete_if_whole(Gathering& gathering);
  void check_heard();
  void route(ConnectionId id, Routed& routed);

  void on(ConnectionId id, Begin& begin);
  void on(ConnectionId id, Gather& part);
  void on(ConnectionId id, Absence& absence);
  void on(ConnectionId id, Relay& relay);
  void on(ConnectionId id, Founder& founder);
  void on(ConnectionId id, Heard& heard);
  void on(ConnectionId id, Done& done);
  void on(ConnectionId id, Starting& starting);
  void on(ConnectionId id, GivenUp& given_up);
  void on(ConnectionId id, HasSubgroups& news);
  void on(ConnectionId /*id*/, auto& other) { spread(other); }
  void spread(End& end);
  void spread(Loss& loss);
  void spread(Finalized& finalized);
  void spread(auto& /*only_from_a_hub*/) {}

  HubStatus status() const;
  void send(ConnectionId id, Message message) { deliveries_.push_back({{id}, std::move(message)}); }
  void broadcast(Message message, std::optional<ConnectionId> except = std::nullopt);

  const Self& self_;
  IpAddress address_;
  std::map<ConnectionId, Join> callers_;
  std::unordered_map<Token, ConnectionId> connection_of_;
  Session session_;
  SessionId own_session_ = 0;  // of the hub's own launcher, which may have outlived its job
  std::string last_refusal_;
  int ticks_ = 0;   // since the first caller came; it stops counting once that no longer matters
  Duration age_{};  // counted in ticks too
  HostIndex next_asked_;
  std::vector<Delivery> deliveries_;
};

}  // namespace halyard::launcher::rendezvous
