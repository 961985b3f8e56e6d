// A launcher's dealings with the job's other launchers. It says everything to every hub and acts on the first answer,
// so the hubs need not know of each other and any one will do. The hubs are those that --rendezvous lists, and in a job
// that replaces ranks, a few backups that the hosts serve. A job on one host has none.
#pragma once

#include <list>

#include "base/error.h"
#include "launcher/rendezvous/hub_client.h"

namespace halyard::launcher::rendezvous {

class Rendezvous final : HubClient::Owner {
 public:
  // Called from the loop, never from inside one of the calls below.
  class Listener {
   public:
    // This launcher now belongs to a job: as a `founder`, which starts its ranks at once, or else as a spare.
    // `address` is the one by which it reaches the other hosts.
    virtual void on_begin(const IpAddress& address, bool founder) = 0;
    virtual void on_gathered(Topic topic, ByteView bytes) = 0;
    // `absent` may have a new answer.
    virtual void on_absence() = 0;
    virtual void on_relayed(JobId job, const Verdict& verdict, Identity witness) = 0;
    virtual void on_founder(const Founder& founder) = 0;
    virtual void on_given_up(std::span<const Rank> ranks) = 0;
    virtual void on_ending(const Ending& ending) = 0;
    virtual void on_all_heard() = 0;
    // `hosts_lost` may have a new answer.
    virtual void on_hosts_lost() = 0;
    virtual void on_remark(std::string_view text) = 0;

   protected:
    ~Listener() = default;
  };

  Rendezvous(Loop& loop, const Self& self, Listener& listener);

  SessionId session() const { return session_; }
  // Self::host has changed.
  void rejoin();

  // Gives this host's part of the topic's next round.
  void contribute(Topic topic, Bytes part);
  Round next_round(Topic topic) const { return progress_[static_cast<size_t>(topic)].round; }
  void skip_to_round(Topic topic, Round round) { progress(topic) = {.round = round}; }
  // `rank`, of this host, has exited and will not be replaced.
  void excuse(Rank rank);
  // A rank for want of which the topic's present round can never complete.
  std::optional<Rank> absent(Topic topic) const;

  // To one launcher, or to placement::kEveryone (but this one), kEverySpare or kAnyHolder.
  void send_to(Token to, PeerMessage body);
  // From within a handler: answers through the one hub that brought the request. It is for answers that are large or
  // many.
  void reply(Token to, PeerMessage body) { delivering_->send(Routed{to, self_.token, 0, std::move(body)}); }
  // Each kind of message has one handler, which is given the sender.
  template <typename Body>
  void subscribe(std::function<void(Token, Body&)> handler) {
    handlers_[PeerMessage(Body{}).index()] = [handler = std::move(handler)](Token from, PeerMessage& message) {
      handler(from, std::get<Body>(message));
    };
  }

  // Starts a hub that the others call only if the placement makes this host a coordinator. Returns its port, or zero.
  uint16_t serve_backup_hub(const IpAddress& address);
  void use_backup_hubs(std::span<const placement::Holder> holders);
  // Something urgent has gone unanswered, so no connection gets longer than a few seconds to show that it works.
  void shorten_timeouts();

  // Those that no hub hears from. It is no verdict: their ranks may be well.
  std::vector<HostIndex> hosts_lost() const;
  // Whether the job may be running on without this launcher, beyond a cut in the network: a hub is silent, none has
  // refused it, and most ranks are on hosts that are out of reach. `out_of_touch_since` is when it last had a part in
  // the job. The answer is false once that is HALYARD_REJOIN_TIMEOUT ago.
  bool may_be_cut_off(Time out_of_touch_since);
  // A rank here has heard this. The rank's own launcher may need telling, and a hub there may have failed too.
  void note_verdict(JobId job, const Verdict& verdict, Identity witness);

  void announce(const Founder& founder) { send(founder); }
  void announce(const Ending& ending) { send(End{ending}); }
  void announce_given_up(Rank rank);
  void announce_subgroup();
  // Some rank of the job, on any host, has made a group that can outlive the world.
  bool job_has_subgroups() const { return job_has_subgroups_; }
  // Every host that can be reached knows that the job is ending.
  bool all_heard() const;
  // This launcher is ending, and must not turn up at the next job to use the address.
  void stop_reconnecting();
  // This host's ranks have all ended. `loss` says which ranks the job gave up, if any.
  void report_done(std::string loss);
  // The other hosts' ranks have ended too, or this host is done and there is nobody left to ask.
  bool finished() const;
  // What the first host to report a loss said of it.
  const std::string& loss() const { return loss_; }
  // Runs the loop until the last messages have gone out, for two seconds at most.
  void leave();

 private:
  struct Progress {
    Round round = 0;             // the one that is being gathered, or is next
    std::optional<Gather> part;  // this host's, if it has been given
    std::optional<Absence> absence;
  };
  struct BackupHub {
    std::list<HubClient>::iterator client;
    Time unwanted_since = kNever;
  };

  void on_connected(HubClient& client) override;
  void on_message(HubClient& client, Message& message) override;
  void on_changed() override;

  void begin(const HubClient& client, SessionId session, bool founder);
  void look_for_running_job();
  bool hears_half_of_job() const;
  void watch_for_silence(Time heard_at);
  void deliver(HubClient& client, Routed& routed);
  void advertise_backup_hub();
  void call_backup_hubs_if_alone();
  void drop_unwanted_backup_hubs();
  void complete(const Gather& whole);
  bool note(const Absence& absence);
  void abandon(std::string reason);
  std::string reason_for_waiting() const;
  void send(const Message& message);
  Progress& progress(Topic topic) { return progress_[static_cast<size_t>(topic)]; }

  Loop& loop_;
  const Self& self_;
  Listener& listener_;
  Secret secret_;
  SessionId session_ = 0;
  std::array<Progress, kTopics> progress_;
  GivenUp given_up_;
  std::optional<Done> done_;
  std::string loss_;
  bool job_has_subgroups_ = false;
  bool all_heard_ = false;
  bool reconnecting_ = true;
  bool advertised_ = false;
  Time remarked_on_cut_{};

  std::list<HubClient> clients_;  // the listed hubs come first
  std::map<Token, BackupHub> backup_hubs_;
  std::optional<Server> backup_server_;

  HubClient* delivering_ = nullptr;  // while a handler runs
  uint64_t sent_ = 0;
  std::unordered_map<Token, uint64_t> latest_from_;
  std::array<std::function<void(Token, PeerMessage&)>, std::variant_size_v<PeerMessage>> handlers_;

  Timer deadline_{loop_};
  Timer reminder_{loop_};
  Timer search_{loop_};
  Timer backup_cleaner_{loop_};
  Timer alone_{loop_};  // stands in for the hub on one host
};

}  // namespace halyard::launcher::rendezvous
