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

using ConnectionId = uint64_t;

struct Delivery {
  std::vector<ConnectionId> to;
  Message message;
  bool is_broadcast = false;  // it need not reach everyone at once
};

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
  void hang_up(ConnectionId id);
  void tick();
  // Another hub has heard from every host that it is done. This one may never, and some callers may have no other.
  void note_all_done(SessionId session, Done done);
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

  // Whether the caller speaks for a host index.
  bool has_slot(ConnectionId id) const;
  // Whether it has a slot, or is a spare of this session. Any other caller came late, and may be for the next job.
  bool in_session(ConnectionId id) const;

 private:
  // One for each host index.
  struct Slot {
    std::optional<ConnectionId> caller;
    Token founder = 0;   // the launcher that started the job with this index
    int ticks_left = 0;  // before an empty slot counts as lost
    bool done = false;
    bool heard = false;  // of the outcome
  };
  struct Gathering {
    Round round = 0;
    std::map<HostIndex, Bytes> parts;
    std::optional<Gather> last;  // for a launcher whose connection broke at the wrong moment
    std::optional<Absence> absence;
  };
  struct Session {
    SessionId id = 0;
    std::vector<Slot> slots;
    HostIndex taken = 0;
    std::array<Gathering, kTopics> gatherings;
    Outcome outcome;
    bool all_heard = false;
    std::vector<HostIndex> lost;
    std::set<Rank> given_up;
    std::vector<Rank> newly_given_up;
    bool has_subgroups = false;
    Done done;
    bool finished = false;
  };

  void reset(SessionId id);
  void admit(ConnectionId id, const Join& join);
  void refuse_mismatch(ConnectionId id, const Join& join, const std::string& reason);
  void add_founder(ConnectionId id, const Join& join);
  void add_spare(ConnectionId id);
  void claim_slot(ConnectionId id, const Join& join);
  bool is_deposed(const Join& join) const;
  bool has_no_ranks(HostIndex host) const;
  void take_slot(ConnectionId id, HostIndex host);
  void leave_slot(ConnectionId id);
  void forget(ConnectionId id);
  void refuse(ConnectionId id, bool final, std::string reason);
  void catch_up(ConnectionId id);
  bool is_ending() const { return session_.finished || session_.outcome.first(); }
  void check_finished();
  void check_heard();
  void route(ConnectionId id, Routed& routed);

  void on(ConnectionId id, Gather& part);
  void on(ConnectionId id, Absence& absence);
  void on(ConnectionId id, Relay& relay);
  void on(ConnectionId id, Founder& founder);
  void on(ConnectionId id, End& end);
  void on(ConnectionId id, Heard& heard);
  void on(ConnectionId id, Done& done);
  void on(ConnectionId id, GivenUp& given_up);
  void on(ConnectionId id, HasSubgroups& news);
  void on(ConnectionId /*id*/, auto& /*only_from_a_hub*/) {}

  HubStatus status() const;
  void send(ConnectionId id, Message message) { deliveries_.push_back({{id}, std::move(message)}); }
  void broadcast(Message message, std::optional<ConnectionId> except = std::nullopt);

  const Self& self_;
  IpAddress address_;
  std::map<ConnectionId, Join> callers_;
  std::unordered_map<Token, ConnectionId> connection_of_;
  Session session_;
  std::string last_refusal_;
  int ticks_ = 0;  // since the first caller came; it stops counting once that no longer matters
  HostIndex next_asked_;
  std::vector<Delivery> deliveries_;
};

}  // namespace halyard::launcher::rendezvous
