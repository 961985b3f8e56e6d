// The failure detector's UDP socket. It adds a MAC to each datagram that it sends, and drops any that lacks a valid
// one.
#pragma once

#include <map>
#include <random>
#include <set>
#include <span>

#include "base/endpoint.h"
#include "base/function_ref.h"
#include "base/handles.h"
#include "base/settings.h"
#include "detector/datagram_seal.h"
#include "path/socket_address.h"

namespace halyard {

class DatagramSocket {
 public:
  DatagramSocket(Fd socket, const Secret& secret, JobId job, HostIndex own_host, const Impairment& impairment);

  // Readable when an urgent datagram has come. The others wait for the next `receive`, which saves most wake-ups.
  int descriptor() const { return socket_.get(); }

  // Sends to every address of another host, so that one dead interface loses nothing. Never waits.
  void send(const Endpoint& to, ByteView body, bool urgent, Time now, uint8_t marks = 0);
  // To the launcher of that process, which passes it on to the rank that the body names.
  void send_through(const Endpoint& relay, ByteView body, bool urgent, Time now, uint8_t marks);
  // From a port that is used only once, so that a network with several routes is likely to pick another.
  void send_on_new_flow(const Endpoint& to, ByteView body, bool urgent, uint8_t marks);
  // When `send_delayed` next has something to send. Only HALYARD_IMPAIR delays anything.
  Time next_delayed() const { return delayed_.empty() ? kNever : delayed_.begin()->first; }
  Time last_delayed() const { return delayed_.empty() ? Time() : delayed_.rbegin()->first; }
  void send_delayed(Time now);

  // Reads what has come, up to a bound that keeps a flood from starving the caller. Returns how many had no valid MAC.
  using Handler = FunctionRef<void(ByteView body, uint8_t marks)>;
  size_t receive(Handler handle) { return drain(deferred_, handle) + drain(socket_, handle); }

 private:
  struct Packet {
    SocketAddress address;
    Bytes bytes;
  };

  void prepare(const Fd& socket);
  void open_deferred_socket(const SocketAddress& local);
  size_t drain(const Fd& socket, Handler handle);
  void impair(Packet packet, Time now);
  void transmit(const Packet& packet);

  Fd socket_;
  Fd deferred_;  // for datagrams that can wait, on the same port; closed if the system does not allow that
  DatagramSeal seal_;
  HostIndex own_host_;
  Impairment impairment_;
  std::minstd_rand random_;
  std::multimap<Time, Packet> delayed_;
  std::set<IpAddress> heard_from_;  // addresses heard from since a datagram last went to them
};

}  // namespace halyard
