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

using CallerId = uint64_t;  // names one connection

struct Delivery {
  std::vector<CallerId> to;
  Message message;
};

class Hub {
 public:
  // Absences are counted in ticks and not by the clock, so that a hub that was stopped blames nobody.
  static constexpr Duration kTick = 250ms;

  Hub(JobOptions options, Token token);

  // A caller from another machine came to `address`.
  void reached_at(Ipv4 address) { address_ = address; }
  void handle(CallerId id, Message message, Time time);
  void hang_up(CallerId id);
  void tick();
  std::vector<Delivery> take_deliveries() { return std::exchange(deliveries_, {}); }

  // Whether the caller speaks for a host. One that has joined a running job and has no seat is a candidate for one.
  bool seated(CallerId id) const;

 private:
  struct Caller {
    Join join;
    Time born;
  };
  struct Seat {
    std::optional<CallerId> caller;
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
  struct Meeting {
    MeetingId id = 0;
    std::vector<Seat> seats;
    HostIndex taken = 0;
    std::array<Gathering, kTopics> gatherings;
    Outcome outcome;
    bool all_heard = false;
    std::vector<HostIndex> lost;
    bool finished = false;
  };

  void reset(MeetingId id);
  void admit(CallerId id, const Caller& caller);
  void call_roll(CallerId id, const Join& join);
  void contest(CallerId id, const Caller& caller);
  void seat(CallerId id, HostIndex host);
  void unseat(CallerId id);
  void refuse(CallerId id, bool final, std::string reason);
  void catch_up(CallerId id);
  void ask_about(HostIndex host);
  void check_finished();
  void check_heard();

  void on(CallerId id, Gather& part);
  void on(CallerId id, Offer& offer);
  void on(CallerId id, Absence& absence);
  void on(CallerId id, Relay& relay);
  void on(CallerId id, Founder& founder);
  void on(CallerId id, End& end);
  void on(CallerId id, Heard& heard);
  void on(CallerId id, Done& done);
  void on(CallerId /*id*/, auto& /*only_from_a_hub*/) {}

  Roll roll() const;
  void send(CallerId id, Message message) { deliveries_.push_back({{id}, std::move(message)}); }
  void broadcast(Message message);

  JobOptions options_;
  Token token_;
  Ipv4 address_ = 0;
  std::map<CallerId, Caller> callers_;
  Meeting meeting_;
  HostIndex next_asked_ = 0;
  std::vector<Delivery> deliveries_;
};

}  // namespace halyard::launcher::rendezvous
