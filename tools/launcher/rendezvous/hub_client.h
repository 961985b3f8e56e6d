// Keeps a launcher connected to the hub at one address. If --rendezvous lists the address, it is this machine's, and
// nobody else serves it, the client starts a hub there too.
#pragma once

#include "launcher/rendezvous/hub_address.h"
#include "launcher/rendezvous/server.h"

namespace halyard::launcher::rendezvous {

// A hub shares its machine with ranks that the whole job waits for, so in a large job the hosts ping it seldom, and in
// turn. A tick is a second.
bool is_time_to_ping(unsigned tick, HostIndex host, HostIndex hosts);

class HubClient {
 public:
  class Owner {
   public:
    // The connection is proven. The hub may be a new one, which knows nothing.
    virtual void on_connected(HubClient& client) = 0;
    virtual void on_message(HubClient& client, Message& message) = 0;
    // The answers of `hosts_lost`, `finished` or `wrong_secret` may have changed.
    virtual void on_changed() = 0;

   protected:
    ~Owner() = default;
  };

  enum class Kind { kListed, kBackup };
  HubClient(Loop& loop, HubAddress hub_address, Kind kind, const Secret& secret, const Self& self, Owner& owner);

  // Puts off the first call, or with a shorter delay brings it forward. It does nothing once that call has been made.
  void call_first_after(Duration delay);
  // Dropped if there is no connection.
  void send(const Message& message);
  void send(const Encoded& bytes);
  // There is reason to think that the hub's host has failed, so it gets only a few seconds to answer.
  void doubt();
  // As `doubt`, and an attempt to connect is started afresh sooner than TCP would try again.
  void shorten_timeouts();
  // While nothing serves the address it is called often, so that a new hub there hears of this job before it starts
  // one.
  void set_eager(bool eager) { eager_ = eager; }
  void stop_reconnecting() { reconnecting_ = false; }
  const HubAddress& address() const { return hub_address_; }
  // Stops for good, and closes the connection once everything is sent.
  void hang_up();

  bool connected() const { return connection_ && connection_->proven(); }
  bool seems_well() const { return connected() && !doubted_for_; }
  // It has a hub, or had one that may yet answer again.
  bool attached() const { return attached_; }
  const std::optional<HubStatus>& hub_status() const { return hub_status_; }
  // Those that the hub has lost, and the hub's own if that has gone.
  std::vector<HostIndex> hosts_lost() const;
  std::optional<HostIndex> lost_hub() const { return lost_hub_; }
  const std::vector<HostIndex>& hosts_lost_while_starting() const { return lost_.starting; }
  // The hub has said that every host is done or lost; and that none of them was lost.
  bool finished() const { return finished_; }
  bool all_done() const { return all_done_; }
  // The latest attempt to connect was answered, but not by a hub of this job. So the network works that far.
  bool refused() const { return refused_; }
  // For some seconds, whatever answers there has not known the secret.
  bool wrong_secret() const;
  // Why there is no hub, as a sentence.
  const std::string& trouble() const { return trouble_; }
  // The address from which this host reaches the hub.
  IpAddress local_address() const { return local_address_; }
  bool serves() const { return server_.has_value(); }
  Server* server() { return server_ ? &*server_ : nullptr; }

 private:
  void connect();
  void await_address();
  void connect_to(IpAddress address);
  void pump();
  void note(Message& message);
  void tick();
  void give_up_in_silence();
  void give_up(std::string trouble, bool refused = false);
  void detach();

  Loop& loop_;
  HubAddress hub_address_;
  const Secret& secret_;
  const Self& self_;
  Owner& owner_;
  Kind kind_;
  Time serves_from_;
  std::optional<Server> server_;

  std::future<std::optional<IpAddress>> address_;
  std::optional<Connection> connection_;
  Fd silent_socket_;  // of a connection that was given up, until the hub has answered on another
  Duration backoff_{};
  unsigned ticks_ = 0;
  bool has_called_ = false;
  bool reconnecting_ = true;
  bool eager_ = false;
  bool urgent_ = false;
  bool refused_ = false;
  std::optional<int> doubted_for_;  // ticks
  std::optional<Time> wrong_secret_since_;
  std::string trouble_;
  IpAddress local_address_;

  bool attached_ = false;
  std::optional<HubStatus> hub_status_;
  Lost lost_;
  std::optional<HostIndex> lost_hub_;
  bool finished_ = false;
  bool all_done_ = false;

  Timer timer_{loop_};  // the next step of connecting, or the next tick
  Timer detachment_{loop_};
};

}  // namespace halyard::launcher::rendezvous
