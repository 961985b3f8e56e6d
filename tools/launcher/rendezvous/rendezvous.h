// A launcher's dealings with the job's other launchers. It says everything to every hub on the list and acts on the
// first answer, so the hubs need not know of each other and any one will do. A job on one host has none.
#pragma once

#include <list>

#include "base/error.h"
#include "base/settings.h"
#include "launcher/rendezvous/hub_client.h"

namespace halyard::launcher::rendezvous {

class Rendezvous final : HubClient::Owner {
 public:
  // Called from the loop, never from inside one of the calls below.
  class Listener {
   public:
    // Time to start the ranks. With `running`, they are replacements in that job. `address` reaches the other hosts.
    virtual void on_begin(IpAddress address, std::optional<Offer> running) = 0;
    virtual void on_gathered(Topic topic, ByteView bytes) = 0;
    // `absent` may have a new answer.
    virtual void on_absence() = 0;
    virtual void on_relayed(JobId job, const Verdict& verdict, Identity witness) = 0;
    virtual void on_founder(const Founder& founder) = 0;
    virtual void on_ending(const Ending& ending) = 0;
    virtual void on_all_heard() = 0;
    // `hosts_lost` may have a new answer.
    virtual void on_hosts_lost() = 0;
    // The running job's id and cards, if a new launcher may take over `host`.
    virtual std::optional<Offer> offer_for(HostIndex host) = 0;
    virtual void on_remark(std::string_view text) = 0;

   protected:
    ~Listener() = default;
  };

  Rendezvous(Loop& loop, const JobOptions& options, const Settings& settings, Listener& listener);

  // Gives this host's part of the topic's next round.
  void contribute(Topic topic, Bytes part);
  // `rank`, of this host, has exited and will not be replaced.
  void excuse(Rank rank);
  // A rank for want of which the topic's present round can never complete.
  std::optional<Rank> absent(Topic topic) const;

  // Those that no hub hears from. It is no verdict: their ranks may be well.
  std::vector<HostIndex> hosts_lost() const;
  // A rank here has heard this. The rank's own launcher may need telling, and a hub there may have failed too.
  void note_verdict(JobId job, const Verdict& verdict, Identity witness);

  void announce(const Founder& founder) { send(founder); }
  void announce(const Ending& ending);
  // Every host that can be reached knows that the job is ending.
  bool all_heard() const;
  // This launcher is ending, and must not turn up at the next job to use the address.
  void stop_redialling();
  // This host's ranks have all ended well.
  void report_done();
  // The other hosts' ranks have too, or there is nobody left to ask.
  bool finished() const;
  // Turns the loop until the last words have gone out, for two seconds at most.
  void leave();

 private:
  struct Progress {
    Round round = 0;             // the one that is being gathered, or is next
    std::optional<Gather> part;  // this host's, if it has been given
    std::optional<Absence> absence;
  };

  void on_connected(HubClient& client) override;
  void on_message(HubClient& client, Message& message) override;
  void on_changed() override;

  void begin(const HubClient& client, SessionId session, std::optional<Offer> running);
  void complete(const Gather& whole);
  bool note(const Absence& absence);
  void offer(HubClient& client, HostIndex host);
  void abandon(std::string reason);
  std::string hold_up() const;
  Join join() const;
  void send(const Message& message);
  Progress& progress(Topic topic) { return progress_[static_cast<size_t>(topic)]; }

  Loop& loop_;
  const JobOptions& options_;
  Listener& listener_;
  Secret secret_;
  Token token_ = random_word();
  Time born_ = now();
  SessionId session_ = 0;
  bool done_ = false;
  bool all_heard_ = false;
  std::array<Progress, kTopics> progress_;
  std::list<HubClient> clients_;
  Timer deadline_{loop_};
  Timer reminder_{loop_};
  Timer alone_{loop_};  // stands in for the hub on one host
};

}  // namespace halyard::launcher::rendezvous
