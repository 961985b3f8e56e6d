// Datagrams and calls for any rank, to a relay on loopback. It must pass on just those of its job, and unchanged.
#include <poll.h>

#include "bootstrap/sources.h"
#include "detector/datagram_seal.h"
#include "fuzz/script.h"
#include "launcher/relay/relay.h"
#include "path/interfaces.h"
#include "path/socket_address.h"
#include "path/sockets.h"

using namespace halyard;

namespace {

constexpr JobId kJob = 7;
constexpr Rank kRanks = 2;

bool is_rank(Rank rank) { return rank >= 0 && rank < kRanks; }
void await(const Fd& socket) { HALYARD_ASSERT(await_socket(socket.get(), POLLIN, now() + 60s)); }

Bytes receive(const Fd& socket) {
  await(socket);
  Bytes bytes(sizeof(DatagramSeal::Buffer));
  bytes.resize(std::max<ssize_t>(0, recv(socket.get(), bytes.data(), bytes.size(), 0)));
  return bytes;
}

// The ranks share their sockets.
class Bench {
 public:
  Bench() {
    relay_.start();
    relay_.listen(std::move(relays_.socket));
    const Endpoint rank{
        .stream_port = listener_.port, .datagram_port = datagrams_.port, .addresses = {loopback_address()}};
    relay_.add_job(kJob, std::vector(kRanks, rank));
  }

  void try_datagram(fuzz::Script& script) {
    Bytes body = body_for(static_cast<Rank>(script.number()));
    std::ranges::copy(script.bytes(script.take()), std::back_inserter(body));
    const uint8_t marks = script.take(), harm = script.take() % 8;
    if (harm == 1) body.resize(script.take() % sizeof(Datagram::Header));
    Bytes packet = DatagramSeal(secret_, kJob + (harm == 2)).seal(body, true, marks);
    if (harm == 3) packet.resize(script.take() % packet.size());
    if (harm == 4) packet[packet.size() - 1 - script.take() % body.size()] ^= std::byte{1};
    send_datagram(packet);
    if ((harm == 0 || harm > 4) && (marks & kIsCopy) && is_rank(header_of_datagram(body).to.rank))
      HALYARD_ASSERT(receive(datagrams_.socket) == packet);

    const Bytes next = DatagramSeal(secret_, kJob).seal(body_for(0), false, kIsCopy);  // nothing may come before it
    send_datagram(next);
    HALYARD_ASSERT(receive(datagrams_.socket) == next);
  }

  void try_call(fuzz::Script& script) {
    const Hello hello{.job = kJob + (script.take() == 1),
                      .from = {static_cast<Rank>(script.number()), 0},
                      .to = {static_cast<Rank>(script.number()), 0}};
    int ends[2];
    HALYARD_ASSERT(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends) == 0);
    const Fd caller(ends[0]);
    relay_.take_call(Fd(ends[1]), hello);
    if (hello.job == kJob && is_rank(hello.from.rank) && is_rank(hello.to.rank)) {
      await(listener_.socket);
      const Fd callee(accept(listener_.socket.get(), nullptr, nullptr));
      pass(script.bytes(script.take()), caller, callee);
      pass(script.bytes(script.take()), callee, caller);
    }
    HALYARD_ASSERT(receive(caller).empty());
  }

 private:
  static Bytes body_for(Rank rank) {
    Datagram::Header header;
    header.to.rank = rank;
    return {bytes_of(header).begin(), bytes_of(header).end()};
  }

  static void pass(ByteView bytes, const Fd& from, const Fd& to) {
    HALYARD_ASSERT(send(from.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes));
    while (!bytes.empty()) {
      const Bytes part = receive(to);
      HALYARD_ASSERT(!part.empty() && part.size() <= bytes.size() &&
                     std::ranges::equal(part, bytes.first(part.size())));
      bytes = bytes.subspan(part.size());
    }
  }

  void send_datagram(ByteView packet) const {
    const SocketAddress address(loopback_address(), relays_.port);
    sendto(datagrams_.socket.get(), packet.data(), packet.size(), 0, address.get(), address.size());
  }

  const Secret secret_{"a secret that is long enough"};
  BoundSocket listener_ = bind_socket(SOCK_STREAM, loopback_address(), {});
  BoundSocket datagrams_ = bind_socket(SOCK_DGRAM, loopback_address(), {});
  BoundSocket relays_ = bind_socket(SOCK_DGRAM, loopback_address(), {});
  launcher::Loop loop_;
  launcher::relay::Relay relay_{loop_, secret_, [](const std::string&) {}};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static Bench bench;
  fuzz::Script script(data, size);
  for (int turn = 0; turn < 4 && !script.over(); ++turn)
    script.take() % 4 == 0 ? bench.try_call(script) : bench.try_datagram(script);
  return 0;
}
