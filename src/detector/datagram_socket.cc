#include "detector/datagram_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <cstring>

#include "base/digest.h"
#include "detector/thresholds.h"
#include "path/interfaces.h"
#include "path/sockets.h"

namespace halyard {
namespace {

constexpr size_t kBatch = thresholds::kDatagramsPerRead;

bool attach(const Fd& socket, int name, std::span<sock_filter> program) {
  sock_fprog whole;
  std::memset(&whole, 0, sizeof whole);  // its padding too, which Valgrind checks
  whole.len = static_cast<uint16_t>(program.size());
  whole.filter = program.data();
  return setsockopt(socket.get(), SOL_SOCKET, name, &whole, sizeof whole) == 0;
}

}  // namespace

DatagramSocket::DatagramSocket(Fd socket, const Secret& secret, JobId job, HostIndex own_host,
                               const Impairment& impairment)
    : socket_(std::move(socket)), seal_(secret, job), own_host_(own_host), impairment_(impairment) {
  const SocketAddress local = SocketAddress::local_end(socket_);
  random_.seed(mix(impairment.seed, own_host, htons(local.port())));

  prepare(socket_);
  if (local.port() != 0) open_deferred_socket(local);
}

// These options are only optimizations, so it is no error if the system refuses some of them.
void DatagramSocket::prepare(const Fd& socket) {
  set_option(socket, SOL_SOCKET, SO_RCVBUF, thresholds::kDatagramBufferBytes);
  set_option(socket, SOL_SOCKET, SO_SNDBUF, thresholds::kDatagramBufferBytes);
  set_option(socket, IPPROTO_IP, IP_TOS, IPTOS_LOWDELAY);  // ahead of bulk data, where the queue has bands
  set_option(socket, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_LOWDELAY);

  // The kernel drops datagrams that lack the job's tag, so that a flood from outside cannot fill the receive buffer.
  const auto halves = std::bit_cast<std::array<uint32_t, 2>>(seal_.job_tag());
  std::array<sock_filter, 6> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(udphdr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(halves[0]), 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(udphdr) + 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(halves[1]), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  attach(socket, SO_ATTACH_FILTER, program);
}

// Opens a second socket on the same port, to which the kernel steers the datagrams that can wait. No other process can
// share the port, because every rank first binds its port without SO_REUSEPORT.
void DatagramSocket::open_deferred_socket(const SocketAddress& local) {
  Fd quiet(::socket(local.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  prepare(quiet);
  set_option(quiet, SOL_SOCKET, SO_REUSEPORT, 1);
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  std::array<sock_filter, 2> steering{{
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(DatagramSeal::Preamble, can_wait)),
      BPF_STMT(BPF_RET | BPF_A, 0),
  }};
  if (bind(quiet.get(), local.get(), local.size()) == 0 && attach(quiet, SO_ATTACH_REUSEPORT_CBPF, steering))
    deferred_ = std::move(quiet);
}

void DatagramSocket::send(const Endpoint& to, ByteView body, bool urgent, Time now, uint8_t marks) {
  Packet packet{.bytes = seal_.seal(body, urgent, marks)};
  const size_t addresses = std::min(to.addresses.size(), to.host == own_host_ ? 1 : SIZE_MAX);
  for (size_t index = 0; index < addresses; ++index) {
    packet.address = SocketAddress(to.addresses[index], to.datagram_port);
    impairment_.any() ? impair(packet, now) : transmit(packet);
  }
}

void DatagramSocket::send_through(const Endpoint& relay, ByteView body, bool urgent, Time now, uint8_t marks) {
  Packet packet{.bytes = seal_.seal(body, urgent, marks)};
  for (size_t index = 0; index < relay.addresses.size(); ++index) {
    packet.address = SocketAddress(relay.addresses[index], relay.status_port);
    impairment_.any() ? impair(packet, now) : transmit(packet);
  }
}

void DatagramSocket::send_on_new_flow(const Endpoint& to, ByteView body, bool urgent, uint8_t marks) {
  if (impairment_.any()) return;  // which this datagram would escape
  const SocketAddress address(to.addresses[random_() % to.addresses.size()], to.datagram_port);
  const Bytes packet = seal_.seal(body, urgent, marks);
  if (const Fd once(::socket(address.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0)); once)
    sendto(once.get(), packet.data(), packet.size(), MSG_DONTWAIT, address.get(), address.size());
}

void DatagramSocket::impair(Packet packet, Time now) {
  const auto chance = [&] { return std::uniform_real_distribution<>()(random_); };
  if (chance() < impairment_.drop) return;
  if (impairment_.corrupt > 0 && chance() < impairment_.corrupt)
    packet.bytes[random_() % packet.bytes.size()] ^= std::byte{1} << random_() % 8;
  for (int copies = chance() < impairment_.duplicate ? 2 : 1; copies > 0; --copies) {
    const Duration delay = impairment_.delay + std::chrono::duration_cast<Duration>(impairment_.jitter * chance());
    if (delay > Duration::zero())
      delayed_.emplace(now + delay, packet);
    else
      transmit(packet);
  }
}

void DatagramSocket::send_delayed(Time now) {
  for (; !delayed_.empty() && delayed_.begin()->first <= now; delayed_.erase(delayed_.begin()))
    transmit(delayed_.begin()->second);
}

// A failed send is treated as a lost datagram. MSG_CONFIRM tells the kernel that the host has answered. Without it the
// kernel repeats ARP now and then, and sends nothing for seconds if a congested link loses the ARP request.
void DatagramSocket::transmit(const Packet& packet) {
  const int confirm = heard_from_.erase(packet.address.ip()) ? MSG_CONFIRM : 0;
  sendto(socket_.get(), packet.bytes.data(), packet.bytes.size(), MSG_DONTWAIT | confirm, packet.address.get(),
         packet.address.size());
}

size_t DatagramSocket::drain(const Fd& socket, Handler handle) {
  using Buffer = DatagramSeal::Buffer;
  std::array<Buffer, kBatch> buffers;
  std::array<SocketAddress, kBatch> sources{};
  std::array<iovec, kBatch> vectors{};
  std::array<mmsghdr, kBatch> messages{};
  for (size_t index = 0; index < kBatch; ++index) {
    vectors[index] = {&buffers[index], sizeof(Buffer)};
    messages[index].msg_hdr = {.msg_name = sources[index].buffer(),
                               .msg_namelen = SocketAddress::kCapacity,
                               .msg_iov = &vectors[index],
                               .msg_iovlen = 1};
  }

  const ByteView tag = bytes_of(seal_.job_tag());
  size_t unproven = 0;
  for (size_t batch = 0; batch < thresholds::kReadsPerTurn; ++batch) {
    const int count = recvmmsg(socket.get(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index) {
      const ByteView packet = ByteView(buffers[index]).first(messages[index].msg_len);
      if (const auto opened = seal_.open(packet)) {
        heard_from_.insert(sources[index].ip());
        handle(opened->body, opened->marks);
      } else if (packet.size() >= tag.size() && std::ranges::equal(packet.first(tag.size()), tag)) {
        ++unproven;  // any other came before there was a filter, as an earlier incarnation's can
      }
    }
    if (count < static_cast<int>(kBatch)) break;
  }
  return unproven;
}

}  // namespace halyard
