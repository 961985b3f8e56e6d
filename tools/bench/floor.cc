#include "bench/floor.h"

#include <linux/futex.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <random>

#include "base/error.h"
#include "bench/worker.h"
#include "path/interfaces.h"
#include "path/sockets.h"
#include "path/tcp_tuning.h"

namespace halyard::bench {
namespace {

constexpr size_t kFloorPage = 4096;

// A caller sends the token plus the number of the listener's edge, so that a stray call is not taken for a neighbour's.
struct FloorListener {
  SocketAddress address;
  uint64_t token = 0;
};

// This must precede the connection: a socket that has begun with BBR goes on pacing, with a timer for each packet.
void choose_congestion_control(const Fd& socket, const std::string& name) {
  if (!name.empty() && setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) != 0)
    fail_errno(fmt::format("choose the congestion control '{}'", name));
}

Fd call_neighbour(const FloorListener& listener, int their_edge, const std::string& congestion) {
  Fd socket = Fd::checked(::socket(listener.address.family(), SOCK_STREAM | SOCK_CLOEXEC, 0), "open a socket");
  choose_congestion_control(socket, congestion);
  const uint64_t hello = listener.token + their_edge;
  if (connect(socket.get(), listener.address.get(), listener.address.size()) != 0 ||
      send(socket.get(), &hello, sizeof hello, MSG_NOSIGNAL) != sizeof hello)
    fail_errno("connect the floor to " + address_text(listener.address.ip()));
  return socket;
}

size_t bytes_moved(ssize_t result, int neighbour) {
  if (result > 0) return result;
  if (result == 0 || !would_block()) fail(HALYARD_PEER_FAILED, "the floor's socket to rank {} was closed", neighbour);
  return 0;
}

}  // namespace

Floor::Floor(const FloorOptions& options, std::span<const halyard_edge, kEdges> edges, size_t most_bytes)
    : options_(options), slot_bytes_(round_up(most_bytes, kFloorPage)) {
  void* memory = nullptr;
  must(halyard_alloc(kFloorPage + 4 * slot_bytes_ * kEdges, kFloorPage, &memory));
  memory_ = static_cast<std::byte*>(memory);
  for (int edge = 0; edge < kEdges; ++edge) {
    void* theirs = nullptr;
    must(halyard_pointer_to(memory_, edges[edge].member, &theirs));
    ways_[edge].edge = edges[edge];
    ways_[edge].their_memory = static_cast<std::byte*>(theirs);
    local_edges_ += theirs != nullptr;
  }
  connect_sockets();
}

std::byte* Floor::inbox(std::byte* memory, int edge) const {
  return memory + kFloorPage + (step_ % 2 * kEdges + edge) * slot_bytes_;
}

// Odd edges call, and even ones answer.
void Floor::connect_sockets() {
  const Settings settings = Settings::from_environment();
  const IpAddress address = select_addresses(settings)[0];
  const BoundSocket bound = bind_socket(SOCK_STREAM, address, settings.ports);
  choose_congestion_control(bound.socket, options_.congestion);
  const FloorListener mine{{address, bound.port}, std::random_device()()};
  std::vector<FloorListener> all(job_size());
  must(halyard_allgather(HALYARD_WORLD, &mine, all.data(), sizeof mine));

  const auto lacks_socket = [](const Way& way) { return !way.their_memory && !way.socket; };
  for (int edge = 1; edge < kEdges; edge += 2)
    if (lacks_socket(ways_[edge]))
      ways_[edge].socket = call_neighbour(all[ways_[edge].edge.member], edge ^ 1, options_.congestion);

  const auto is_readable = [timeout_ms = static_cast<int>(settings.startup_timeout / 1ms)](const Fd& socket) {
    pollfd wanted{socket.get(), POLLIN, 0};
    return poll(&wanted, 1, timeout_ms) > 0;
  };
  while (std::ranges::any_of(ways_, lacks_socket)) {
    if (!is_readable(bound.socket))
      fail(HALYARD_PEER_FAILED, "a neighbour of rank {} did not call its floor", my_rank());
    Fd socket = Fd::checked(accept4(bound.socket.get(), nullptr, nullptr, SOCK_CLOEXEC), "accept a call");
    uint64_t hello = 0;
    if (!is_readable(socket) || recv(socket.get(), &hello, sizeof hello, MSG_DONTWAIT) != sizeof hello) continue;
    if (const uint64_t edge = hello - mine.token; edge < kEdges) ways_[edge].socket = std::move(socket);
  }
  for (const Way& way : ways_)
    if (way.socket) tune(way.socket);
}

void Floor::tune(const Fd& socket) const {
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  if (!options_.short_rto) return;
  if (TcpSupport::get().min_rto == Duration::zero()) fail(HALYARD_INVALID_ARGUMENT, "--short-rto needs Linux 6.15");
  shorten_retransmit_timeout(socket);
}

void Floor::start(halyard_pack pack, void* argument) {
  for (int edge = 0; edge < kEdges; ++edge) pack(edge, outbox(edge), ways_[edge].edge.send_bytes, argument);
  for (int edge = 0; edge < kEdges; ++edge) {
    const Way& way = ways_[edge];
    if (way.socket) continue;
    std::memcpy(inbox(way.their_memory, edge ^ 1), outbox(edge), way.edge.send_bytes);
    Counter& theirs = counter(way.their_memory);
    if (++theirs.arrived == theirs.wake_at) syscall(SYS_futex, &theirs.arrived, FUTEX_WAKE, 1, nullptr, nullptr, 0);
  }
  for (int edge = 0; edge < kEdges; ++edge) {
    ways_[edge].sent = ways_[edge].received = 0;
    if (ways_[edge].socket) send_some(edge);
  }
}

void Floor::wait(halyard_unpack unpack, void* argument) {
  await_sockets();
  await_copies();
  for (int edge = 0; edge < kEdges; ++edge)
    unpack(edge, inbox(memory_, edge), ways_[edge].edge.receive_bytes, argument);
  ++step_;
}

void Floor::send_some(int edge) {
  Way& way = ways_[edge];
  const size_t left = way.edge.send_bytes - way.sent;
  way.sent +=
      bytes_moved(send(way.socket.get(), outbox(edge) + way.sent, left, MSG_DONTWAIT | MSG_NOSIGNAL), way.edge.member);
}

void Floor::receive_some(int edge) {
  Way& way = ways_[edge];
  const size_t left = way.edge.receive_bytes - way.received;
  way.received +=
      bytes_moved(recv(way.socket.get(), inbox(memory_, edge) + way.received, left, MSG_DONTWAIT), way.edge.member);
}

void Floor::await_sockets() {
  for (;;) {
    std::array<pollfd, kEdges> polls{};
    for (int edge = 0; edge < kEdges; ++edge) {
      const Way& way = ways_[edge];
      const int events =
          (way.sent < way.edge.send_bytes ? POLLOUT : 0) | (way.received < way.edge.receive_bytes ? POLLIN : 0);
      polls[edge] = {events ? way.socket.get() : -1, static_cast<int16_t>(events), 0};
    }
    if (std::ranges::all_of(polls, [](const pollfd& one) { return one.fd < 0; })) return;
    poll(polls.data(), polls.size(), options_.spin ? 0 : -1);
    for (int edge = 0; edge < kEdges; ++edge) {
      const pollfd& one = polls[edge];
      const int ready = one.revents & (POLLERR | POLLHUP) ? one.events : one.revents;
      if (ready & POLLOUT) send_some(edge);
      if (ready & POLLIN) receive_some(edge);
    }
  }
}

// The stores and loads of `wake_at` and `arrived` are sequentially consistent, so one side sees the other's.
void Floor::await_copies() {
  Counter& mine = counter(memory_);
  const auto all = static_cast<uint32_t>((step_ / 2 + 1) * local_edges_);
  if (!options_.spin) mine.wake_at = all;
  for (uint32_t seen = mine.arrived; seen != all; seen = mine.arrived)
    if (!options_.spin) syscall(SYS_futex, &mine.arrived, FUTEX_WAIT, seen, nullptr, nullptr, 0);
}

}  // namespace halyard::bench
