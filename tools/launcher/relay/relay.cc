#include "launcher/relay/relay.h"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/eventfd.h>

#include <list>
#include <mutex>
#include <set>

#include "base/threads.h"
#include "detector/datagram_seal.h"
#include "launcher/core/descriptors.h"
#include "launcher/core/pipes.h"
#include "launcher/relay/splice.h"
#include "path/socket_address.h"
#include "path/sockets.h"
#include "path/tcp_tuning.h"

namespace halyard::launcher::relay {
namespace {

constexpr size_t kReadBytes = 256 * kKiB;
constexpr size_t kLeastReadBytes = 4 * kKiB;
constexpr size_t kHeldBytes = 256 * kMiB;    // by all splices; each may hold one read for each direction
constexpr size_t kDescriptorsPerSplice = 4;  // of the limit; each uses two
constexpr int kDatagramsPerTurn = 64;
constexpr int kRepeatsOfACall = 2;
constexpr Duration kLastingCut = 10s;  // a splice that is still in use at this age is worth a remark

}  // namespace

class Relay::Worker final : private Poller::Handler {
 public:
  explicit Worker(Relay& owner)
      : owner_(owner), remark_watch_(owner.loop_, lasting_cuts_.read.get(), [this] { remark(); }) {
    poller_.watch(stop_, EPOLLIN, *this);
    thread_ = start_thread("halyard-relay", [this] { run(); });
  }
  ~Worker() { eventfd_write(stop_.get(), 1); }

  void listen(Fd socket) {
    const auto lock = take_turn();
    poller_.watch(socket, EPOLLIN, *this);
    if (datagrams_) poller_.forget(datagrams_);
    datagrams_ = std::move(socket);
  }

  void add_job(JobId job, std::span<const Endpoint> endpoints) {
    const auto lock = take_turn();
    jobs_.try_emplace(job, owner_.secret_, job, endpoints);
  }

  void remove_job(JobId job) {
    const auto lock = take_turn();
    jobs_.erase(job);
  }

  void take_call(Fd caller, const Hello& hello) {
    const auto lock = take_turn();
    const auto found = jobs_.find(hello.job);
    if (found == jobs_.end()) return;
    Job& job = found->second;
    if (!job.has(hello.from.rank) || !job.has(hello.to.rank) || !make_room()) return;
    Fd callee = connect_peer(job.endpoints[hello.to.rank], job.next_network(caller, hello));
    if (!callee) return;
    set_option(callee, IPPROTO_TCP, TCP_SYNCNT, kRepeatsOfACall);
    tune_new_socket(caller);
    job.calls.push_back({{hello.from.rank, hello.to.rank},
                         now(),
                         std::make_unique<Splice>(poller_, read_room_, std::move(caller), std::move(callee))});
  }

  std::vector<Ranks> ranks_served_since(JobId job, Time since) {
    const auto lock = take_turn();
    std::vector<Ranks> served;
    if (jobs_.contains(job))
      for (const Call& call : jobs_.at(job).calls)
        if (call.splice->used_at() > since) served.push_back(call.ranks);
    return served;
  }

  bool has_served_since(Time since) {
    const auto lock = take_turn();
    const auto is_used = [&](const Call& call) { return call.splice->used_at() > since; };
    return std::ranges::any_of(jobs_, [&](const auto& job) { return std::ranges::any_of(job.second.calls, is_used); });
  }

 private:
  struct Call {
    Ranks ranks;
    Time began;
    std::unique_ptr<Splice> splice;
  };
  struct Job {
    Job(const Secret& secret, JobId id, std::span<const Endpoint> table)
        : seal(secret, id), endpoints(table.begin(), table.end()) {}
    bool has(Rank rank) const { return rank >= 0 && rank < std::ssize(endpoints); }
    // The network by which a call has come is alive, so a pair's first call goes on by it. Later ones try each in turn.
    size_t next_network(const Fd& caller, const Hello& hello) {
      const IpAddress own = SocketAddress::local_end(caller).ip();
      size_t first = 0;
      for (const Endpoint& each : endpoints)
        for (size_t index = 1; index < each.addresses.size(); ++index)
          if (each.addresses[index] == own) first = index;
      return first + calls_taken[{hello.from.rank, hello.to.rank, first}]++;
    }

    DatagramSeal seal;
    std::vector<Endpoint> endpoints;
    std::list<Call> calls;
    std::map<std::tuple<Rank, Rank, size_t>, size_t> calls_taken;  // by the pair, and the network that they came by
    std::set<std::pair<HostIndex, HostIndex>> remarked;
  };

  // Whoever waits holds the gate, so a busy relay cannot keep the launcher from the lock.
  std::unique_lock<std::mutex> take_turn() {
    const std::lock_guard gate(gate_);
    return std::unique_lock(mutex_);
  }

  void run() {
    for (Poller::Events storage; !is_stopping_;) {
      try {
        const std::span<const epoll_event> events = poller_.collect(storage, kNever);
        const auto lock = take_turn();
        poller_.dispatch(events);
        for (auto& [id, job] : jobs_) review(job);
      } catch (const std::exception&) {  // the relay must never end the launcher
        std::this_thread::sleep_for(10ms);
      }
    }
  }

  void on_ready(int descriptor, uint32_t /*events*/) override {
    is_stopping_ |= descriptor == stop_.get();
    DatagramSeal::Buffer packet;
    for (int count = 0; count < kDatagramsPerTurn && !is_stopping_; ++count) {
      const ssize_t bytes = recv(datagrams_.get(), packet.data(), packet.size(), MSG_DONTWAIT);
      if (bytes < 0) return;
      for (const auto& [id, job] : jobs_) forward(job, ByteView(packet).first(bytes));
    }
  }

  void forward(const Job& job, ByteView packet) const {
    const std::optional<DatagramSeal::Opened> opened = job.seal.open(packet);
    const Rank rank = opened && (opened->marks & kIsCopy) ? header_of_datagram(opened->body).to.rank : kNoRank;
    if (!job.has(rank)) return;
    const Endpoint& to = job.endpoints[rank];
    for (size_t index = 0; index < to.addresses.size(); ++index) {
      const SocketAddress address(to.addresses[index], to.datagram_port);
      sendto(datagrams_.get(), packet.data(), packet.size(), MSG_DONTWAIT, address.get(), address.size());
    }
  }

  bool make_room() {
    size_t splices = 0;
    for (const auto& [id, job] : jobs_) splices += job.calls.size();
    read_room_ = ByteSpan(scratch_).first(std::clamp(kHeldBytes / 2 / (splices + 1), kLeastReadBytes, kReadBytes));
    if (splices < descriptor_limit() / kDescriptorsPerSplice) return true;
    if (!std::exchange(has_been_full_, true))
      owner_.on_remark_(
          fmt::format("this host relays {} connections, and has no descriptors for more; raise ulimit -Hn", splices));
    return false;
  }

  void review(Job& job) const {
    job.calls.remove_if([](const Call& call) { return call.splice->closed(); });
    for (const auto& [ranks, began, splice] : job.calls)
      if (splice->used_at() > began + kLastingCut &&
          job.remarked.emplace(std::minmax(job.endpoints[ranks[0]].host, job.endpoints[ranks[1]].host)).second)
        std::ignore = write(lasting_cuts_.write.get(), &ranks, sizeof ranks);
  }

  void remark() const {
    if (Ranks ranks; read(lasting_cuts_.read.get(), &ranks, sizeof ranks) == sizeof ranks)
      owner_.on_remark_(
          fmt::format("rank {} cannot reach rank {} directly, so this host relays their data; check the network "
                      "between their hosts",
                      ranks[0], ranks[1]));
  }

  Relay& owner_;
  const Fd stop_ = Fd::checked(eventfd(0, EFD_CLOEXEC), "make an eventfd");
  const Pipe lasting_cuts_{O_NONBLOCK};  // from the thread to the loop
  FdWatch remark_watch_;
  bool is_stopping_ = false;  // only the thread uses it

  std::mutex gate_;
  std::mutex mutex_;  // guards the next six
  Poller poller_;
  Bytes scratch_ = Bytes(kReadBytes);
  ByteSpan read_room_;
  bool has_been_full_ = false;
  Fd datagrams_;
  std::map<JobId, Job> jobs_;

  Thread thread_;  // last, so that it ends before anything that it uses
};

Relay::Relay(Loop& loop, const Secret& secret, std::function<void(const std::string&)> on_remark)
    : loop_(loop), secret_(secret), on_remark_(std::move(on_remark)) {}

Relay::~Relay() = default;

void Relay::start() {
  if (!worker_) worker_ = std::make_unique<Worker>(*this);
}

void Relay::listen(Fd datagram_socket) {
  if (worker_) worker_->listen(std::move(datagram_socket));
}

void Relay::add_job(JobId job, std::span<const Endpoint> endpoints) {
  if (worker_) worker_->add_job(job, endpoints);
}

void Relay::remove_job(JobId job) noexcept {
  if (worker_) worker_->remove_job(job);
}

void Relay::take_call(Fd socket, const Hello& hello) {
  if (worker_) worker_->take_call(std::move(socket), hello);
}

std::vector<Relay::Ranks> Relay::ranks_served_since(JobId job, Time since) {
  return worker_ ? worker_->ranks_served_since(job, since) : std::vector<Ranks>();
}

bool Relay::has_served_since(Time since) { return worker_ && worker_->has_served_since(since); }

}  // namespace halyard::launcher::relay
