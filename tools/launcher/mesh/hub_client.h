// Keeps a launcher connected to the hub at one address. If that is this machine's, and nobody else serves it, the
// client starts a hub there too.
#pragma once

#include "launcher/mesh/hub_server.h"

namespace halyard::launcher::mesh {

class HubClient {
 public:
  class Owner {
   public:
    // The connection is proven. The hub may be a new one, which knows nothing.
    virtual void on_connected(HubClient& client) = 0;
    virtual void on_message(HubClient& client, const Message& message) = 0;
    virtual void on_disconnected() = 0;
    // No hub can be served for want of descriptors.
    virtual void on_error(const Error& error) = 0;

   protected:
    ~Owner() = default;
  };

  // The latest that the hub has said on this connection.
  struct News {
    std::optional<HubStatus> status;
    Proposal proposal;
    bool has_pledged = false;  // to that
    Running running;
  };

  // Given a `listener`, it serves that.
  HubClient(const HubContext& context, HubAddress address, Owner& owner, Fd listener = {});

  // Dropped if there is no connection.
  void send(const Message& message);
  void pledge();
  // kEager is for a few members of a running job, so that a new hub hears of it before it founds another. kNone closes
  // the connection once everything is sent.
  enum class Effort { kNone, kSteady, kEager };
  void set_effort(Effort effort);
  // Stops calling and serving.
  void finish(const std::optional<Ended>& ended);

  bool connected() const { return connection_ && connection_->proven() && effort_ != Effort::kNone; }
  bool serves() const { return server_.has_value(); }
  bool idle() const { return !connection_ && (!server_ || server_->idle()); }
  const News& news() const { return news_; }
  // For some seconds, whatever answers there has not known the secret.
  bool wrong_secret() const;
  // Why there is no hub, as a sentence.
  const std::string& trouble() const { return trouble_; }
  // The address from which this host reaches the hub, while it is connected.
  IpAddress local_address() const { return connection_->local_address(); }

 private:
  void connect();
  void await_address();
  void connect_to(const IpAddress& address);
  void pump();
  bool take(ByteView bytes);
  void explain_closing();
  void tick();
  void give_up(std::string trouble);

  const HubContext& context_;
  HubAddress address_;
  Owner& owner_;
  Time serves_from_;
  std::optional<HubServer> server_;

  Effort effort_ = Effort::kSteady;
  std::future<std::optional<IpAddress>> resolved_;
  std::unique_ptr<Connection> connection_;
  News news_;
  int silent_ticks_ = 0;
  Duration backoff_{};
  Time wrong_secret_since_ = kNever;
  std::string trouble_;
  Timer timer_{context_.loop};  // the next step of connecting, or the next tick
};

}  // namespace halyard::launcher::mesh
