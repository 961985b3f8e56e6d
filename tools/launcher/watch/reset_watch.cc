#include "launcher/watch/reset_watch.h"

#include <cstring>

#include "launcher/watch/rejection_watch.h"

namespace halyard::launcher {

Bytes ResetWatch::own_ports(const LocalRanks& ranks) {
  const std::set<ino_t> sockets = ranks.sockets();
  std::vector<uint16_t> ports;
  for (const TcpSocket& listener : list_tcp_listeners())
    if (sockets.contains(listener.inode)) ports.push_back(listener.port);
  // The library mends its own connections.
  for (const auto& [rank, process] : ranks.processes()) std::erase(ports, process.application().endpoint.stream_port);
  const ByteView bytes = std::as_bytes(std::span(ports));
  return {bytes.begin(), bytes.end()};
}

bool ResetWatch::listens(size_t place, uint16_t port) const {
  for (size_t at = 0; place < ports_.size() && at + sizeof port <= ports_[place].size(); at += sizeof port)
    if (std::memcmp(&ports_[place][at], &port, sizeof port) == 0) return true;
  return false;
}

std::optional<Rank> ResetWatch::place_of_mpis(const TcpSocket& socket) const {
  if (socket.bytes_received == 0 || socket.bytes_acknowledged <= 1 || !places_.contains(socket.peer)) return {};
  const Rank place = places_.at(socket.peer);
  return listens(own_place_, socket.port) || listens(place, socket.peer_port) ? std::optional(place) : std::nullopt;
}

std::optional<Rank> ResetWatch::find_loss(std::span<const TcpSocket> sockets, uint64_t broken_calls) {
  auto vanished = std::exchange(connections_, {});
  for (const TcpSocket& socket : sockets)
    if (const auto place = place_of_mpis(socket))
      connections_.try_emplace(ends_of(socket), Connection{*place, vanished.erase(ends_of(socket)) > 0});
  std::erase_if(vanished, [](const auto& each) { return !each.second.has_lasted; });
  // One that was too young to have lasted counts if a message went with it. A duplicate call has carried none.
  for (const TcpSocket& socket : closed_.take())
    if (const auto place = place_of_mpis(socket); place && socket.bytes_sent > socket.bytes_acknowledged)
      vanished.try_emplace(ends_of(socket), Connection{*place});
  const uint64_t broken_before = std::exchange(broken_calls_, broken_calls);
  if (vanished.empty() || count_broken_calls() == broken_before) return std::nullopt;
  // The kernel's list may miss a socket while others come and go.
  for (const TcpSocket& socket : list_tcp_sockets()) connections_.insert(vanished.extract(ends_of(socket)));
  return vanished.empty() ? std::nullopt : std::optional(vanished.begin()->second.place);
}

}  // namespace halyard::launcher
