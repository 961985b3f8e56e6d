#include "launcher/watch/mpi_watch.h"

#include "launcher/core/descriptors.h"
#include "launcher/process/tcp_sockets.h"
#include "path/interfaces.h"

namespace halyard::launcher {
namespace {

constexpr size_t kMostPingSockets = 256;

// A lost host looks like a cut to every host that talks to it, so it must be given up first.
constexpr Duration stall_that_is_a_cut(Duration failure_timeout) { return failure_timeout + 2s; }

}  // namespace

Bytes MpiWatch::own_addresses() try {
  Bytes part;
  for (const Interface& each : list_interfaces())
    if (!is_loopback(each.address))
      std::ranges::copy(std::as_bytes(std::span(each.address.words)), back_inserter(part));
  return part;
} catch (const Error&) {
  return {};  // the others know those of its launcher
}

MpiWatch::MpiWatch(const Host& host, const Start& start, LocalRanks& ranks, const Record& record,
                   const std::vector<Bytes>& addresses, const std::vector<Bytes>& ports, uint64_t broken_calls,
                   std::function<void(Token)> on_cut)
    : host_(host),
      ranks_(ranks),
      on_cut_(std::move(on_cut)),
      hosts_(start.world.hosts()),
      launchers_(hosts_.size()),
      detector_(host.settings, {}, poller_,
                std::min(kMostPingSockets, descriptor_limit() / thresholds::kDescriptorsPerProbe)),
      answers_(host.loop, poller_.descriptor().get(),
               [this] {
                 Poller::Events storage;
                 poller_.dispatch(poller_.collect(storage, Time()));
               }),
      rejections_(host.loop, launchers_, broken_calls, stall_that_is_a_cut(host.settings.failure_timeout),
                  [this](size_t place) {
                    // Once MPI has ended, a host whose ranks have finished may leave. MPICH 5 tells of that end only at
                    // its exit.
                    if (std::ranges::count(finished_, hosts_[place]) > 0) return;
                    const bool runs_mpi = ranks_.pmi().is_used() || ranks_.pmix().is_unfinished();
                    if (runs_mpi && hosts_[place] != host_.token) on_cut_(hosts_[place]);
                  }),
      resets_(ports, places_, std::ranges::find(hosts_, host.token) - hosts_.begin()) {
  std::vector<IpAddress> own;
  for (size_t place = 0; place < std::min(hosts_.size(), addresses.size()); ++place) {
    const record::Member* member = record.member(hosts_[place]);
    if (!member) continue;
    const Contact& contact = member->applicant.contact;
    launchers_[place] = {
        .stream_port = contact.port, .addresses = contact.addresses, .launcher_id = launcher_id_of(contact.token)};
    std::vector<IpAddress> its(addresses[place].size() / sizeof(IpAddress));
    std::copy_n(addresses[place].begin(), its.size() * sizeof(IpAddress),
                std::as_writable_bytes(std::span(its)).begin());
    for (size_t index = 0; index < contact.addresses.size(); ++index) its.push_back(contact.addresses[index]);
    for (const IpAddress& address : its) places_.emplace(address, place);
    if (contact.token == host.token) own = std::move(its);
  }
  for (const IpAddress& address : own) places_.erase(address);  // such as that of Docker's bridge, which all have
  read_sockets();
}

void MpiWatch::read_sockets() {
  const Duration period = thresholds::ping_after(host_.settings.failure_timeout);
  reader_.set(period, [this] { read_sockets(); });
  const Time time = now();
  std::optional<std::set<ino_t>> ranks_sockets;
  const auto is_a_ranks = [&](ino_t inode) {
    if (!ranks_sockets) ranks_sockets = ranks_.sockets();
    return ranks_sockets->contains(inode);
  };

  if (program_ != ranks_.pmix().programs_begun()) {
    program_ = ranks_.pmix().programs_begun();
    if (program_ > 1) resets_.forget_connections();
    loss_.cancel();
  }
  const auto earlier = std::exchange(unanswered_, {});
  const auto earlier_backlogs = std::exchange(backlogs_, {});
  std::map<IpAddress, Time> heard;
  const uint64_t broken_calls = count_broken_calls();
  const std::vector<TcpSocket> sockets = list_tcp_sockets();
  // The launcher has sockets of its own, so if there are none, the kernel has not told.
  if (const auto place = sockets.empty() ? std::nullopt : resets_.find_loss(sockets, broken_calls))
    on_lost_connection(*place);
  for (const TcpSocket& socket : sockets)
    if (socket.is_connected) heard[socket.peer] = std::max(heard[socket.peer], time - socket.since_heard);
  for (const TcpSocket& socket : sockets) {
    if (!socket.is_unanswered || !places_.contains(socket.peer)) continue;
    Unanswered& entry = unanswered_[socket.inode] = {socket.bytes_acknowledged, time};
    const auto known = earlier.find(socket.inode);
    if (known == earlier.end() || known->second.bytes_acknowledged != socket.bytes_acknowledged) continue;
    entry = known->second;
    if (!entry.is_a_ranks.has_value()) entry.is_a_ranks = is_a_ranks(socket.inode);
    if (entry.is_a_ranks == false) continue;
    const Rank place = places_.at(socket.peer);
    if (!backlogs_.contains(place) || entry.since < backlogs_.at(place).owed_since)
      backlogs_[place] = {{place, 0}, launchers_[place], entry.since, heard[socket.peer], true};
  }
  for (const auto& [place, backlog] : earlier_backlogs)
    if (!backlogs_.contains(place)) detector_.forget(place);
  review();
}

// A rank that has died, or is in MPI_Finalize, closes its connections too. Either shows meanwhile.
void MpiWatch::on_lost_connection(Rank place) {
  if (loss_.pending()) return;
  loss_.set(stall_that_is_a_cut(host_.settings.failure_timeout), [this, place] {
    if (program_ == ranks_.pmix().programs_begun() && !ranks_.pmix().has_any_finalized()) on_cut_(hosts_[place]);
  });
}

void MpiWatch::review() {
  if (backlogs_.empty()) return;
  reviewer_.set(thresholds::kStallReviewPeriod, [this] { review(); });
  for (const auto& [place, backlog] : backlogs_) {
    const Stall stall = detector_.examine(backlog, false, now());
    if (stall.proven_from != kNever && now() - stall.since >= stall_that_is_a_cut(host_.settings.failure_timeout))
      on_cut_(hosts_[place]);
  }
  ping();
}

void MpiWatch::ping() {
  if (detector_.due() <= now()) detector_.on_timer(now());
  if (detector_.due() != kNever) pinger_.set(detector_.due() - now(), [this] { ping(); });
}

}  // namespace halyard::launcher
