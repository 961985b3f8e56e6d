// The Transport of a real job: direct TCP connections between launchers, dialled on first use and then kept.
#pragma once

#include <memory>
#include <vector>

#include "base/settings.h"
#include "launcher/core/loop.h"
#include "launcher/core/transport.h"

namespace halyard::launcher::mesh {

class Mesh final : public Transport {
 public:
  // Until `listen`, which a job on one host never calls, it has no socket, and carries only messages to itself.
  // `reserved_descriptors` are those that the launcher needs for its ranks. Strangers are kept from taking them.
  Mesh(Loop& loop, const Settings& settings, Token self, size_t reserved_descriptors = 0);
  ~Mesh();

  void send(Token to, Channel channel, Bytes message) override;
  void subscribe(Channel channel, Handler handler) override;
  void watch_slow_arrivals(const std::function<void(Token from)>& handler) override;
  void watch_damage(const std::function<void(Token peer)>& handler) override;

  // It costs one look-up if the contact is known.
  void learn(const Contact& contact);
  // Drops the contact, the connections and whatever is queued. The peer may still call again, and be answered.
  void forget(Token peer);
  // Launchers through which to send while a direct way is stuck. Their contacts must have been learnt.
  void set_relays(std::vector<Token> relays);

  // It is on loopback, the latest calls were refused or taken by another process, and it has not been heard since.
  // A peer that is only silent has not gone. Calls are made only while there is something to send.
  bool is_gone(Token peer) const;
  // When anything last came from any peer.
  Time heard_at() const;

  // The records that have come damaged to this host. Their senders have repeated them.
  uint64_t damaged_records() const;
  // `handler` is called when the link to a peer begins to damage much, whichever way. It is then gone round.
  void watch_bad_links(std::function<void(Token peer)> handler);

  // Whether the peers' machines have everything that was sent, except for peers that are stuck or gone.
  bool is_flushed() const;
  // Runs the loop until then, but no longer than `limit`. Not for use inside a handler.
  void flush(Duration limit);

  // The rest is for the Rendezvous.

  // `route` is the address from which this host has reached a rendezvous. Throws if no port is free.
  Contact listen(const IpAddress& route);
  // Callers are kept waiting until this. All peers of an earlier job are forgotten. `on_called` is told of each
  // caller before its first message is delivered.
  void join(JobId job, std::function<void(Token)> on_called = {});
  size_t reserved_descriptors() const;
  void count_damage();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace halyard::launcher::mesh
