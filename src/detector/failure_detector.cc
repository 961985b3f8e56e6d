#include "detector/failure_detector.h"

#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "detector/datagram_socket.h"
#include "detector/local_monitor.h"
#include "detector/stall_monitor.h"
#include "membership/membership.h"

namespace halyard {

// What other threads have told the detector since its thread last looked. Repeats are merged, so it stays small.
struct FailureDetector::Inbox {
  struct DataPeer {
    bool lasting = false;
    Time grace_until = kLongAgo;
  };

  std::map<Identity, DataPeer> data_peers;
  std::set<Rank> released;  // applied after `data_peers`
  std::map<Identity, Time> heard;
  std::optional<std::vector<Backlog>> backlogs;
  std::optional<Time> congested_until;
  std::vector<EpochBroadcast> broadcasts;
  bool finalize = false;
  bool leave = false;
  bool resign = false;
  bool stop = false;
  bool woken = false;
};

class FailureDetector::Running {
 public:
  Running(const Settings& settings, const Job& job, const Endpoint& mine, Fd socket, Counters& counters,
          Listener& listener)
      : setup_{job.endpoints,
               job.rank,
               mine,
               job.replacement,
               job.seen_exit,
               settings.failure_timeout,
               settings.startup_timeout,
               job.was_suspended},
        counters_(counters),
        listener_(listener),
        socket_(std::move(socket), job.secret, job.id, mine.host, settings.impairment),
        liveness_(job.id),
        stalls_(settings, mine),
        wake_(Fd::checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")) {}

  ~Running() {
    post_and_wake([](Inbox& inbox) { inbox.stop = true; });
  }

  Incarnation join(Time deadline) {
    thread_ = start_thread("halyard-detect", [this] { run(); });
    std::unique_lock lock(mutex_);
    if (!changed_.wait_until(lock, deadline, [&] { return incarnation_ || failure_; }))
      fail(HALYARD_TIMED_OUT, "rank {} {} by the start-up deadline; check that UDP passes between the hosts",
           setup_.rank, setup_.replacement ? "was not let back into the job" : "did not hear from all its observers");
    if (!incarnation_) std::rethrow_exception(failure_);
    return *incarnation_;
  }

  void leave() {
    if (!thread_.joinable()) return;
    post_and_wake([](Inbox& inbox) { inbox.leave = true; });
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return gone_; });
  }

  // The thread reads the inbox at least once a heartbeat. Anything more urgent uses `post_and_wake`.
  void post(FunctionRef<void(Inbox&)> write) {
    const std::lock_guard lock(mutex_);
    write(inbox_);
  }
  void post_and_wake(FunctionRef<void(Inbox&)> write) {
    const std::lock_guard lock(mutex_);
    write(inbox_);
    inbox_.woken = true;
    eventfd_write(wake_.get(), 1);
  }

 private:
  void run() {
    setpriority(PRIO_PROCESS, gettid(), thresholds::kDetectorNiceness);
    Membership membership(setup_, now());
    ExitMonitor exits;
    for (bool stop = false, busy = true; !stop;) {
      std::vector<Identity> exited = exits.follow(membership.exits_to_monitor(), membership.view());
      const Time deadline = std::min({membership.next_wake(), socket_.next_delayed(), stalls_.due()});
      if (exited.empty())
        exited = exits.sleep({socket_.descriptor(), wake_.get(), stalls_.descriptor()}, busy ? kLongAgo : deadline);

      // A process sends its leave message before it exits, so the socket is read before exits are handled.
      receive(membership);
      for (const Identity process : exited) membership.handle_exit(process);
      liveness_.take(membership);
      stop = read_inbox(membership);
      const Time time = now();
      counters_.clock_ns.set(time.time_since_epoch().count());
      membership.advance(time);
      for (const auto& [to, bytes, urgent] : membership.take_outgoing()) socket_.send(to, bytes, urgent, time);
      socket_.send_delayed(stop ? kNever : time);
      busy = !stop && !holds_changes_back(membership, time) && tell_events(membership);
    }
  }

  // The program may exit on hearing a verdict, which would discard the datagrams that HALYARD_IMPAIR is delaying. So
  // the program is told only when the last of those has been sent.
  bool holds_changes_back(const Membership& membership, Time time) {
    if (!changes_due_ && membership.view().has_changes()) changes_due_ = socket_.last_delayed();
    if (changes_due_ > time) return true;
    changes_due_.reset();
    return false;
  }

  void receive(Membership& membership) {
    size_t malformed = 0;
    const size_t unproven = socket_.receive(
        [&](ByteView body, const Endpoint& source) { malformed += !membership.handle_datagram(body, source, now()); });
    if (unproven + malformed > 0) counters_.rejected.add(unproven + malformed);
  }

  // Returns whether to stop.
  bool read_inbox(Membership& membership) {
    Inbox inbox;
    post([&](Inbox& shared) {
      std::swap(inbox, shared);
      eventfd_t rings = 0;
      if (inbox.woken) eventfd_read(wake_.get(), &rings);
    });

    const Time time = now();
    for (const auto& [peer, how] : inbox.data_peers)
      membership.monitor_data_peer(peer, how.lasting, how.grace_until, time);
    for (const Rank rank : inbox.released) membership.release(rank);
    if (inbox.backlogs) stalls_.set_backlogs(std::move(*inbox.backlogs), time);
    stalls_.poll(membership);
    if (inbox.congested_until) membership.found_congestion(*inbox.congested_until);
    for (const auto& [peer, when] : inbox.heard)
      if (!stalls_.is_stalled(peer)) membership.heard(peer, when);
    for (const EpochBroadcast& broadcast : inbox.broadcasts) membership.broadcast_epoch(broadcast);
    if (inbox.finalize) membership.enter_finalize(time);
    if (inbox.leave) membership.leave(time);
    if (inbox.resign || inbox.stop) membership.resign(time);
    return inbox.stop;
  }

  // Delivers events to the listener. Returns whether there were any, in which case membership must advance again.
  bool tell_events(Membership& membership) {
    const Time until = now() + thresholds::kEventDeliverySlice;
    bool any = false;
    bool after_verdict = false;
    while (const auto event = membership.take_event()) {
      any = true;
      const bool is_verdict = std::holds_alternative<Verdict>(*event);
      if (after_verdict && !is_verdict) listener_.after_verdicts();
      after_verdict = is_verdict;
      std::visit([this](const auto& each) { tell(each); }, *event);
      if (now() >= until) break;
    }
    if (after_verdict) listener_.after_verdicts();
    return any;
  }

  void tell(const Verdict& verdict) { listener_.on_verdict(verdict); }
  void tell(const Admission& admission) { listener_.on_joined(admission.rank, admission.endpoint); }
  void tell(const EpochBroadcast& broadcast) { listener_.on_epoch_broadcast(broadcast); }
  void tell(const Eviction& eviction) { listener_.on_eviction(eviction); }
  void tell(const Membership::Ready& ready) {
    announce([&] { incarnation_ = ready.incarnation; });
  }
  void tell(const Membership::Gone&) {
    announce([&] { gone_ = true; });
  }
  void tell(const Membership::Excluded& out) {
    listener_.on_excluded(out.reason);
    announce([&] { failure_ = std::make_exception_ptr(Error(out.reason)); });
  }
  void tell(const Membership::Refused& refused) {
    const Error error(HALYARD_LAUNCH_FAILED,
                      fmt::format("rank {} needs no replacement: its incarnation {} is alive and in the job",
                                  refused.holder.rank, refused.holder.incarnation));
    announce([&] { failure_ = std::make_exception_ptr(error); });
  }

  void announce(FunctionRef<void()> change) {
    const std::lock_guard lock(mutex_);
    change();
    changed_.notify_all();
  }

  const Membership::Setup setup_;
  Counters& counters_;
  Listener& listener_;
  DatagramSocket socket_;
  LivenessMonitor liveness_;
  StallMonitor stalls_;
  Fd wake_;
  std::optional<Time> changes_due_;

  std::mutex mutex_;  // guards the rest
  std::condition_variable changed_;
  Inbox inbox_;
  std::optional<Incarnation> incarnation_;
  std::exception_ptr failure_;
  bool gone_ = false;

  std::jthread thread_;  // last, so that it ends before anything that it uses
};

FailureDetector::FailureDetector(const Settings& settings, const Job& job, const Endpoint& mine, Fd socket,
                                 Counters& counters, Listener& listener)
    : running_(std::make_unique<Running>(settings, job, mine, std::move(socket), counters, listener)) {}

FailureDetector::~FailureDetector() = default;

Incarnation FailureDetector::join(Time deadline) { return running_->join(deadline); }

void FailureDetector::monitor_data_peer(Identity peer, bool lasting, Time grace_until) {
  running_->post([&](Inbox& inbox) {
    Inbox::DataPeer& request = inbox.data_peers[peer];
    request = {request.lasting || lasting, std::max(request.grace_until, grace_until)};
    if (lasting) inbox.released.erase(peer.rank);
  });
}

void FailureDetector::release(Rank rank) {
  running_->post([&](Inbox& inbox) { inbox.released.insert(rank); });
}

void FailureDetector::heard(Identity peer, Time when) {
  running_->post([&](Inbox& inbox) { inbox.heard[peer] = std::max(inbox.heard[peer], when); });
}

void FailureDetector::report_backlogs(std::vector<Backlog> backlogs) {
  running_->post_and_wake([&](Inbox& inbox) { inbox.backlogs = std::move(backlogs); });
}

void FailureDetector::found_congestion(Time until) {
  running_->post([&](Inbox& inbox) { inbox.congested_until = until; });
}

void FailureDetector::broadcast_epoch(const EpochBroadcast& broadcast) {
  running_->post_and_wake([&](Inbox& inbox) { inbox.broadcasts.push_back(broadcast); });
}

void FailureDetector::resign() {
  running_->post_and_wake([](Inbox& inbox) { inbox.resign = true; });
}

void FailureDetector::enter_finalize() {
  running_->post([](Inbox& inbox) { inbox.finalize = true; });
}

void FailureDetector::leave() { running_->leave(); }

}  // namespace halyard
