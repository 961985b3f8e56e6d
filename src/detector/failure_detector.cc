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
#include <thread>

#include "base/start_up.h"
#include "base/threads.h"
#include "detector/detours.h"
#include "detector/local_monitor.h"
#include "detector/lock_monitor.h"
#include "detector/loop_monitor.h"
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
  Running(FailureDetector& owner, const Settings& settings, const Job& job, const Endpoint& mine, Fd socket,
          Counters& counters, Listener& listener)
      : owner_(owner),
        setup_{job.endpoints,
               job.rank,
               mine,
               settings.failure_timeout,
               settings.startup_timeout,
               job.was_suspended,
               job.is_restart,
               thresholds::kMostVoters,
               [this](Rank peer, Time when) { note_contact(peer, when); }},
        contacts_(job.contacts),
        counters_(counters),
        listener_(listener),
        socket_(std::move(socket), job.secret, job.id, mine.host, settings.impairment),
        liveness_(job.id),
        stalls_(settings, mine),
        wake_(Fd::checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "make an eventfd")) {}

  ~Running() {
    post_and_wake([](Inbox& inbox) { inbox.stop = true; });
  }

  void join(Time deadline) {
    thread_ = start_thread("halyard-detect", [this] { run_while_memory_lasts(); });
    const auto is_settled = [&](Time until) {
      std::unique_lock lock(mutex_);  // not held while MPI has its turn, since the detector needs it
      return changed_.wait_until(lock, std::min(until, deadline), [&] { return ready_ || failure_; });
    };
    if (!wait_in_start_up(deadline, is_settled))
      fail(HALYARD_TIMED_OUT,
           "rank {} did not hear from all its observers by the start-up deadline; check that UDP passes between the "
           "hosts, and that they can reach this one at {}, or else choose their network with HALYARD_INTERFACES",
           setup_.rank, address_text(setup_.mine.addresses[0]));
    const std::lock_guard lock(mutex_);
    if (!ready_) std::rethrow_exception(failure_);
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

  std::vector<Rank> losing_large_packets() {
    const std::lock_guard lock(mutex_);
    return losing_large_packets_;
  }

  // Any thread may call these. They do not wait for the detector's, since the process may be killed first.
  void note_contact(Rank peer, Time when) const {
    if (contacts_) contacts_->note_contact(setup_.endpoints[peer].host, when);
  }
  void note_finalizing() const {
    if (contacts_) contacts_->note_finalizing(now());
  }

  static inline thread_local Running* of_this_thread = nullptr;

  void carry_on() noexcept {
    if (stop_ || failure_in_listener_ || now() < turned_at_ + thresholds::kEventDeliverySlice) return;
    try {
      take_turn(true);
      lock_.look(listener_.lock_hold(), false, turned_at_);
    } catch (...) {
      failure_in_listener_ = std::current_exception();
    }
  }

 private:
  struct Protocol {
    Protocol(const Membership::Setup& setup, DatagramSocket& socket, Time now)
        : membership(setup, now), detours(membership, setup.rank, socket, now) {}

    Membership membership;
    Detours detours;
    ExitMonitor exits{};
  };

  // The protocol's state may be half changed, so nothing more is sent. The job finds this process silent.
  void run_while_memory_lasts() {
    try {
      run();
    } catch (const std::bad_alloc&) {
      of_this_thread = nullptr;
      listener_.on_out_of_memory();
      owner_.may_act_until_ = kLongAgo;
      owner_.told_of_exclusion_ = true;
      announce([&] { failure_ = std::current_exception(), gone_ = true; });
    }
  }

  void run() {
    setpriority(PRIO_PROCESS, gettid(), thresholds::kDetectorNiceness);
    Protocol protocol(setup_, socket_, now());
    Membership& membership = protocol.membership;
    protocol_ = &protocol;
    of_this_thread = this;
    for (bool busy = true; !stop_;) {
      take_turn(busy);
      tell_of_network(membership);
      busy = !stop_ && !finds_lock_blocked(membership, turned_at_) && !holds_changes_back(membership, turned_at_) &&
             tell_events(membership);
      if (failure_in_listener_) std::rethrow_exception(failure_in_listener_);
    }
  }

  // Sleeps until there is something to do, unless `at_once`. Then handles all input, and sends what is due.
  void take_turn(bool at_once) {
    auto& [membership, detours, exits] = *protocol_;
    std::vector<Identity> exited = exits.follow(membership.exits_to_monitor(), membership.view());
    const Time deadline = std::min({membership.next_wake(), socket_.next_delayed(), stalls_.due(), retry_events_at_});
    if (exited.empty())
      exited = exits.sleep({socket_.descriptor(), wake_.get(), stalls_.descriptor()}, membership.view(),
                           at_once ? kLongAgo : deadline);

    const Duration lead = calendar_lead(coarse_now());
    if (thresholds::is_clock_jump(lead - owner_.calendar_lead_.load())) membership.handle_clock_jump(now());

    // A process sends its leave message before it exits, so the socket is read before exits are handled.
    receive(membership, detours);
    for (const Identity process : exited) membership.handle_exit(process);
    liveness_.take(membership);
    stop_ = read_inbox(membership);
    const Time time = turned_at_ = now();
    counters_.clock_ns.set(time.time_since_epoch().count());
    loop_.look(listener_.loop_turns(), listener_.lock_hold(), time);
    membership.blocked_since(std::min(lock_.blocked_since(), loop_.still_since()));
    membership.advance(time);
    owner_.may_act_until_ = membership.may_act_until();  // before a leave message says that this process has stopped
    owner_.calendar_lead_ = lead;
    if (contacts_) contacts_->vouch_until(membership.vouches_until());
    for (const Membership::Outgoing& outgoing : membership.take_outgoing()) detours.send(outgoing, time);
    detours.keep_relays_warm(time);
    socket_.send_delayed(stop_ ? kNever : time);
  }

  void tell_of_network(const Membership& membership) {
    if (turned_at_ >= next_congestion_report_ && membership.congested(turned_at_)) {
      next_congestion_report_ = turned_at_ + kCongestionReportPeriod;
      listener_.on_congestion();
    }
    if (stalls_.mtu_mismatch() != kNoRank && !std::exchange(told_of_mtu_, true))
      listener_.on_mtu_mismatch(stalls_.mtu_mismatch());
  }

  // To queue for such a lock would only hold up the threads that have no priority.
  bool finds_lock_blocked(const Membership& membership, Time time) {
    const bool has_events = membership.has_events();
    lock_.look(listener_.lock_hold(), has_events, time);
    const bool blocked = lock_.blocked_since() != kNever;
    retry_events_at_ = blocked && has_events ? time + thresholds::kBlockedLockRetry : kNever;
    return blocked;
  }

  // The program may exit on hearing a verdict, which would discard the datagrams that HALYARD_IMPAIR is delaying. So
  // the program is told only when the last of those has been sent.
  bool holds_changes_back(const Membership& membership, Time time) {
    if (!changes_due_ && membership.view().has_changes()) changes_due_ = socket_.last_delayed();
    if (changes_due_ > time) return true;
    changes_due_.reset();
    return false;
  }

  void receive(Membership& membership, Detours& detours) {
    size_t malformed = 0;
    const size_t unproven = socket_.receive([&](ByteView body, uint8_t marks) {
      const Time time = now();
      if (detours.note_received(body, marks, time)) malformed += !membership.handle_datagram(body, time);
    });
    if (unproven + malformed > 0) counters_.rejected.add(unproven + malformed);
  }

  // Returns whether to stop.
  bool read_inbox(Membership& membership) {
    Inbox inbox;
    post([&](Inbox& shared) {
      std::swap(inbox, shared);
      losing_large_packets_ = stalls_.losing_large_packets();
      eventfd_t rings = 0;
      if (inbox.woken) eventfd_read(wake_.get(), &rings);
    });

    const Time time = now();
    for (const auto& [peer, how] : inbox.data_peers)
      membership.monitor_data_peer(peer, how.lasting, how.grace_until, time);
    for (const Rank rank : inbox.released) membership.release(rank);
    if (inbox.backlogs) stalls_.set_backlogs(std::move(*inbox.backlogs), time);
    stalls_.poll(membership);
    if (inbox.congested_until) membership.found_congestion(*inbox.congested_until, time);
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
      if (stop_ || failure_in_listener_ || now() >= until) break;
    }
    if (after_verdict) listener_.after_verdicts();
    return any;
  }

  void tell(const Verdict& verdict) { listener_.on_verdict(verdict); }
  void tell(const EpochBroadcast& broadcast) { listener_.on_epoch_broadcast(broadcast); }
  void tell(const Eviction& eviction) { listener_.on_eviction(eviction); }
  void tell(const Membership::Ready&) {
    announce([&] { ready_ = true; });
  }
  void tell(const Membership::Gone&) {
    announce([&] { gone_ = true; });
  }
  void tell(const Membership::Excluded& out) {
    listener_.on_excluded(out.reason);
    owner_.told_of_exclusion_ = true;
    announce([&] { failure_ = std::make_exception_ptr(Error(out.reason)); });
  }

  void announce(FunctionRef<void()> change) {
    const std::lock_guard lock(mutex_);
    change();
    changed_.notify_all();
  }

  FailureDetector& owner_;
  const Membership::Setup setup_;
  ContactLog* const contacts_;
  Counters& counters_;
  Listener& listener_;
  DatagramSocket socket_;
  LivenessMonitor liveness_;
  StallMonitor stalls_;
  Fd wake_;
  LockMonitor lock_;
  LoopMonitor loop_;
  Protocol* protocol_ = nullptr;  // on the thread's stack
  Time turned_at_;
  Time next_congestion_report_ = kLongAgo;
  bool told_of_mtu_ = false;
  bool stop_ = false;
  std::exception_ptr failure_in_listener_;  // of a turn that was taken inside one of its calls
  Time retry_events_at_ = kNever;
  std::optional<Time> changes_due_;

  std::mutex mutex_;  // guards the rest
  std::condition_variable changed_;
  Inbox inbox_;
  std::vector<Rank> losing_large_packets_;
  bool ready_ = false;
  std::exception_ptr failure_;
  bool gone_ = false;

  Thread thread_;  // last, so that it ends before anything that it uses
};

FailureDetector::FailureDetector(const Settings& settings, const Job& job, const Endpoint& mine, Fd socket,
                                 Counters& counters, Listener& listener)
    : running_(std::make_unique<Running>(*this, settings, job, mine, std::move(socket), counters, listener)) {}

FailureDetector::~FailureDetector() = default;

void FailureDetector::join(Time deadline) { running_->join(deadline); }

void FailureDetector::carry_on() noexcept {
  if (Running::of_this_thread) Running::of_this_thread->carry_on();
}

bool FailureDetector::await_lease() const {
  if (has_ticks_) {
    const LastLook look{may_act_until_.load(), read_ticks()};
    if (holds_lease(thresholds::kLeaseToSpare) && may_act_until_.load() == look.may_act_until) {
      last_look = look;
      return true;
    }
  }
  if (holds_lease()) return true;
  while (lease_in_question()) std::this_thread::sleep_for(thresholds::kLeasePollPeriod);
  return !told_of_exclusion_.load();
}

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
  running_->note_contact(peer.rank, when);
  running_->post([&](Inbox& inbox) { inbox.heard[peer] = std::max(inbox.heard[peer], when); });
}

void FailureDetector::report_backlogs(std::vector<Backlog> backlogs) {
  running_->post_and_wake([&](Inbox& inbox) { inbox.backlogs = std::move(backlogs); });
}

std::vector<Rank> FailureDetector::losing_large_packets() { return running_->losing_large_packets(); }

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
  running_->note_finalizing();
  running_->post([](Inbox& inbox) { inbox.finalize = true; });
}

void FailureDetector::leave() { running_->leave(); }

}  // namespace halyard
