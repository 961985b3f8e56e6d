// What serves a rendezvous, with no I/O. It calls the roll, gathers, and passes news on. It decides nothing about the
// ranks and holds nothing that the launchers cannot tell it again, so any launcher can start a new one at any time.
#pragma once

#include <array>
#include <map>
#include <utility>

#include "base/time.h"
#include "launcher/launch.h"
#include "launcher/rendezvous/message.h"

namespace halyard::launcher::rendezvous {

using ConnectionId = uint64_t;  // names one connection

struct Delivery {
  std::vector<ConnectionId> to;
  Message message;
};

class Hub {
 public:
  // Absences are counted in ticks and not by the clock, so that a hub that was stopped blames nobody.
  static constexpr Duration kTick = 250ms;

  Hub(JobOptions options, Token token);

  // A caller from another machine came to `address`.
  void reached_at(IpAddress address) { address_ = address; }
  void handle(ConnectionId id, Message message, Time time);
  void hang_up(ConnectionId id);
  void tick();
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

  // Whether the caller speaks for a host. One that has joined a running job and has no seat is a candidate for one.
  bool seated(ConnectionId id) const;

 private:
  struct Caller {
    Join join;
    Time born;
  };
  struct Slot {
    std::optional<ConnectionId> caller;
    Token founder = 0;  // who answered the roll call
    int patience = 0;   // ticks left before an empty seat is lost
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
    bool finished = false;
  };

  void reset(SessionId id);
  void admit(ConnectionId id, const Caller& caller);
  void call_roll(ConnectionId id, const Join& join);
  void contest(ConnectionId id, const Caller& caller);
  void seat(ConnectionId id, HostIndex host);
  void unseat(ConnectionId id);
  void refuse(ConnectionId id, bool final, std::string reason);
  void catch_up(ConnectionId id);
  void ask_about(HostIndex host);
  void check_finished();
  void check_heard();

  void on(ConnectionId id, Gather& part);
  void on(ConnectionId id, Offer& offer);
  void on(ConnectionId id, Absence& absence);
  void on(ConnectionId id, Relay& relay);
  void on(ConnectionId id, Founder& founder);
  void on(ConnectionId id, End& end);
  void on(ConnectionId id, Heard& heard);
  void on(ConnectionId id, Done& done);
  void on(ConnectionId /*id*/, auto& /*only_from_a_hub*/) {}

  HubStatus hub_status() const;
  void send(ConnectionId id, Message message) { deliveries_.push_back({{id}, std::move(message)}); }
  void broadcast(Message message);

  JobOptions options_;
  Token token_;
  IpAddress address_;
  std::map<ConnectionId, Caller> callers_;
  Session session_;
  HostIndex next_asked_ = 0;
  std::vector<Delivery> deliveries_;
};

}  // namespace halyard::launcher::rendezvous
