// A launcher's dealings with the job's other launchers. It says everything to every hub and acts on the first answer,
// so the hubs need not know of each other and any one will do. The hubs are those that --rendezvous lists, and a few
// backups that the hosts serve. A job on one host has none.
#pragma once

#include <list>

#include "base/error.h"
#include "launcher/rendezvous/earlier_job.h"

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
    virtual void on_finalized(JobId job) = 0;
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
  // Self::host has changed, or this host has work again after it was done.
  void rejoin();

  // As in FullSet.
  bool is_in_full_set() const { return full_set_spread_.has_value(); }
  // And they came so close together that they could have begun a job.
  bool may_be_of_second_job() const { return full_set_spread_ && *full_set_spread_ <= self_.settings.startup_timeout; }
  // Self::placement has changed.
  void note_placement() { note_.follow(*self_.placement); }

  // Another launcher is known to have a later placement than this one.
  bool is_behind() const { return self_.placement && self_.placement->version() < latest_version_; }

  // As in Join.
  void set_cut_off(bool cut_off);
  // As in Starting.
  void set_starting(Starting::Phase phase);

  // Gives this host's part of the topic's next round.
  void contribute(Topic topic, Bytes part, size_t ranks = 0);
  // Gives this host's endpoints again, and returns true, if an index has changed hands since. See Gather::handover.
  bool renew_endpoints();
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
  // Those that any hub has lost, and whose ranks no failure detector may have watched. Before the ranks have met, that
  // is true of every host.
  std::set<HostIndex> hosts_lost_unwatched(bool ranks_have_met) const;
  // Whether the job may be running on without this launcher, beyond a cut in the network: a hub is silent, none has
  // refused it, and most ranks are on hosts that are out of reach. `out_of_touch_since` is when it last had a part in
  // the job. The answer is false once that is HALYARD_REJOIN_TIMEOUT ago.
  bool may_be_cut_off(Time out_of_touch_since);
  // A rank here has heard this. The rank's own launcher may need telling, and a hub there may have failed too.
  void note_verdict(JobId job, const Verdict& verdict, Identity witness);

  void announce(const Founder& founder) { send(founder); }
  void announce(const Ending& ending);
  void announce(const Finalized& finalized);
  // The job has failed, though it may run on.
  void announce_loss(std::string text);
  void announce_given_up(Rank rank);
  void announce_subgroup();
  // Some rank of the job, on any host, has made a group that can outlive the world.
  bool job_has_subgroups() const { return job_has_subgroups_; }
  // Every host that can be reached knows that the job is ending.
  bool all_heard() const;
  // This launcher is ending, and must not turn up at the next job to use the address.
  void stop_reconnecting();
  // This host's ranks have all ended. `rejoin` takes that back.
  void report_done(Done done);
  bool has_reported_done() const { return done_.has_value(); }
  // The other hosts' ranks have ended too, or this host is done and there is nobody left to ask.
  bool finished() const;
  // A hub has heard from every host that it is done.
  bool all_done() const;
  // And this launcher has never said so. So another holds its index, whether or not it has heard of that.
  bool all_done_without_it() const { return !clients_.empty() && !was_ever_done_ && all_done(); }
  // Once `finished`: why the job has failed. It is empty only if every host is known to have done its work.
  std::string loss() const;
  // Runs the loop until the last messages have gone out, for five seconds at most.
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

  void hold_back();
  void limit_wait();
  void begin(const HubClient& client, SessionId session, bool founder);
  void repeat_until_placed(const Begin& beginning);
  void look_for_running_job();
  bool hears_of_ranks() const;
  bool hears_half_of_job() const;
  void give_sign_of_life();
  void watch_for_silence(Time heard_at);
  void deliver(HubClient& client, Routed& routed);
  void advertise_backup_hub();
  void call_backup_hubs_if_alone();
  void drop_unwanted_backup_hubs();
  placement::Version handover_for(Topic topic) const;
  void complete(const Gather& whole);
  bool note(const Absence& absence);
  Join make_join() const;
  bool serves_hub() const;
  std::vector<Server*> servers();
  void abandon(std::string reason);
  std::string reason_for_waiting() const;
  void send(const Message& message);
  Progress& progress(Topic topic) { return progress_[static_cast<size_t>(topic)]; }

  Loop& loop_;
  const Self& self_;
  Listener& listener_;
  Secret secret_;
  JobNote note_{self_};
  std::optional<EarlierJob> earlier_job_;  // while it may be running, and this launcher has no job
  SessionId session_ = 0;
  std::array<Progress, kTopics> progress_;
  GivenUp given_up_;
  std::optional<Done> done_;
  Done outcome_;                       // what the hubs and this launcher know of losses
  std::vector<HostIndex> unfinished_;  // the hosts that a hub had lost when it said that the rest were done
  std::optional<Loss> loss_;
  std::optional<Finalized> finalized_;  // the latest that a rank here has reported
  bool job_has_subgroups_ = false;
  std::optional<Duration> full_set_spread_;
  bool has_heard_end_ = false;
  bool all_heard_ = false;
  bool was_ever_done_ = false;
  bool reconnecting_ = true;
  bool cut_off_ = false;
  std::optional<Leaving> leaving_;
  bool advertised_ = false;
  Starting::Phase phase_ = Starting::Phase::kOver;
  Time remarked_on_cut_{};
  Time started_at_{};  // when the ranks here were last starting

  std::list<HubClient> clients_;  // the listed hubs come first
  std::map<Token, BackupHub> backup_hubs_;
  std::optional<Server> backup_server_;

  HubClient* delivering_ = nullptr;  // while a handler runs
  uint64_t sent_ = 0;
  placement::Version latest_version_ = placement::kNoVersion;
  std::unordered_map<Token, uint64_t> latest_from_;
  std::array<std::function<void(Token, PeerMessage&)>, std::variant_size_v<PeerMessage>> handlers_;

  Timer deadline_{loop_};
  Timer reminder_{loop_};
  Timer explainer_{loop_};
  Timer starting_{loop_};
  Timer beginning_{loop_};
  Timer search_{loop_};
  Timer backup_cleaner_{loop_};
  Timer alone_{loop_};  // stands in for the hub on one host
};

}  // namespace halyard::launcher::rendezvous
