#include "agent/watch_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <cstring>

#include "membership/mix.h"
#include "membership/watch_graph.h"
#include "path/interfaces.h"
#include "wire/datagram.h"

namespace halyard {
namespace {

constexpr std::string_view kProofPurpose = "datagram";
constexpr std::string_view kMarkPurpose = "datagram mark";
constexpr size_t kBatch = 16;
constexpr size_t kMostBatches = 256;  // more than a full buffer holds of real beats
constexpr int kBufferBytes = 2 * kMiB;
constexpr int kAnnouncements = 3;

void set_option(const Fd& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

}  // namespace

WatchSocket::WatchSocket(Fd socket, const Secret& secret, JobId job, HostIndex own_host, const Impairment& impairment)
    : socket_(std::move(socket)), secret_(secret), job_(job), own_host_(own_host), impairment_(impairment) {
  std::memcpy(&mark_, secret_.prove(kMarkPurpose, {bytes_of(job_)}).data(), sizeof mark_);
  sockaddr_in local{};
  socklen_t size = sizeof local;
  getsockname(socket_.get(), reinterpret_cast<sockaddr*>(&local), &size);
  luck_.seed(mix(impairment.seed, own_host, local.sin_port));

  // All of these only help, so it is no error if the system refuses one.
  turn_strangers_away();
  set_option(socket_, SOL_SOCKET, SO_RCVBUF, kBufferBytes);
  set_option(socket_, SOL_SOCKET, SO_SNDBUF, kBufferBytes);  // datagrams for a lost host wait here for ARP to give up
  set_option(socket_, IPPROTO_IP, IP_TOS, IPTOS_LOWDELAY);   // ahead of bulk data, where the queue has bands
}

// A flood that reached the buffer would crowd out the beats.
void WatchSocket::turn_strangers_away() {
  const auto half = [&](int index) { return ntohl(static_cast<uint32_t>(mark_ >> (32 * index))); };
  std::array<sock_filter, 6> program{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(udphdr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, half(0), 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(udphdr) + 4),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, half(1), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog filter{program.size(), program.data()};
  setsockopt(socket_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
}

void WatchSocket::send(const Card& to, ByteView body, Time now) {
  const Seal seal{mark_, secret_.prove(kProofPurpose, {bytes_of(job_), body})};
  Packet packet{.bytes = Bytes(sizeof seal + body.size())};
  std::memcpy(packet.bytes.data(), &seal, sizeof seal);
  std::memcpy(packet.bytes.data() + sizeof seal, body.data(), body.size());

  const size_t addresses = std::min(to.address_count(), to.host == own_host_ ? 1 : Card::kMaxAddresses);
  for (size_t index = 0; index < addresses; ++index) {
    packet.address = socket_address(to.addresses[index], to.datagram_port);
    impairment_.any() ? impair(packet, now) : transmit(packet);
  }
}

void WatchSocket::impair(const Packet& packet, Time now) {
  const auto chance = [&] { return std::uniform_real_distribution<>()(luck_); };
  if (chance() < impairment_.drop) return;
  for (int copies = chance() < impairment_.duplicate ? 2 : 1; copies > 0; --copies) {
    const Duration delay = impairment_.delay + std::chrono::duration_cast<Duration>(impairment_.jitter * chance());
    if (delay > Duration::zero())
      delayed_.emplace(now + delay, packet);
    else
      transmit(packet);
  }
}

void WatchSocket::send_delayed(Time now) {
  for (; !delayed_.empty() && delayed_.begin()->first <= now; delayed_.erase(delayed_.begin()))
    transmit(delayed_.begin()->second);
}

// A datagram that cannot be sent is one more that was lost.
void WatchSocket::transmit(const Packet& packet) {
  sendto(socket_.get(), packet.bytes.data(), packet.bytes.size(), MSG_DONTWAIT,
         reinterpret_cast<const sockaddr*>(&packet.address), sizeof packet.address);
}

size_t WatchSocket::receive(FunctionRef<void(ByteView, const Card&)> handle) {
  struct Buffer {
    Seal seal;
    std::array<std::byte, Datagram::kMaxBytes> body;
  };
  std::array<Buffer, kBatch> buffers;
  std::array<sockaddr_in, kBatch> sources{};
  std::array<iovec, kBatch> vectors{};
  std::array<mmsghdr, kBatch> messages{};
  for (size_t index = 0; index < kBatch; ++index) {
    vectors[index] = {&buffers[index], sizeof(Buffer)};
    messages[index].msg_hdr = {
        .msg_name = &sources[index], .msg_namelen = sizeof(sockaddr_in), .msg_iov = &vectors[index], .msg_iovlen = 1};
  }

  size_t unproven = 0;
  for (size_t batch = 0; batch < kMostBatches; ++batch) {
    const int count = recvmmsg(socket_.get(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
    for (int index = 0; index < count; ++index) {
      const Buffer& buffer = buffers[index];
      const size_t size = messages[index].msg_len;
      const ByteView body = std::span(buffer.body).first(size - std::min(size, sizeof(Seal)));
      if (!body.empty() && buffer.seal.mark == mark_ &&
          secret_.verify(buffer.seal.proof, kProofPurpose, {bytes_of(job_), body}))
        handle(body, {.datagram_port = ntohs(sources[index].sin_port), .addresses = {sources[index].sin_addr.s_addr}});
      else
        ++unproven;
    }
    if (count < static_cast<int>(kBatch)) break;
  }
  return unproven;
}

void announce_exit(const Secret& secret, JobId job, std::span<const Card> cards, Identity exited,
                   FunctionRef<bool(Rank)> failed) noexcept {
  try {
    WatchSocket socket(Fd::checked(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"), secret, job,
                       cards[exited.rank].host, {});
    Datagram obituary{.header = {.kind = Datagram::Kind::kObituary}, .verdicts = {{exited, HALYARD_CAUSE_EXITED}}};
    for (const Rank watcher : watchers_to_tell(cards, exited.rank, failed)) {
      obituary.header.to = {watcher, cards[watcher].incarnation};
      for (int copy = 0; copy < kAnnouncements; ++copy) socket.send(cards[watcher], obituary.encode(), {});
    }
  } catch (const std::exception&) {
    // The watchers will notice the silence instead.
  }
}

}  // namespace halyard
