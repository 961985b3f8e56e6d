#include "agent/network.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <xxhash.h>

#include "agent/fair_lock.h"
#include "agent/thresholds.h"
#include "detector/thresholds.h"
#include "membership/relays.h"
#include "path/interfaces.h"

namespace halyard {
namespace {

using thresholds::kReviewPeriod;

// Paths may use half of the process's descriptors, unfinished handshakes an eighth in each direction, the failure
// detector's reachability probes an eighth, and local peers' mapping handles a sixteenth.
size_t descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur, 16, 16384);
}

}  // namespace

Network::Network(Setup setup)
    : setup_(std::move(setup)),
      max_paths_(descriptor_limit() / 2),
      link_shared_(setup_.counters),
      path_shared_{setup_.poller, setup_.counters},
      shared_{*this,           path_shared_,     link_shared_, setup_.regions, setup_.mailbox,
              setup_.settings, setup_.self.rank, poll_began_,  burst_},
      connection_manager_({setup_.job.secret, setup_.job.id, setup_.self, setup_.heap, setup_.mapping_handle,
                           descriptor_limit() / 8, setup_.settings.sealing},
                          setup_.listeners, setup_.poller, setup_.counters, *this),
      send_batch_(setup_.settings.io_uring),
      entries_(setup_.job.size()) {
  // Loaded now, so that its absence is an error of the start-up, and no other thread needs the loader's lock.
  const auto is_encrypted = [&](const Endpoint& each) { return sealing_for(each) == Sealing::kEncrypted; };
  if (std::ranges::any_of(setup_.job.endpoints, is_encrypted)) CipherLibrary::fastest();
}

// Only a seal can catch what HALYARD_IMPAIR corrupts.
Sealing Network::sealing_for(const Endpoint& endpoint) const {
  const Settings& settings = setup_.settings;
  const bool stays_here = same_machine(endpoint, setup_.listeners.endpoint);
  return stays_here && !settings.seal_local && settings.impairment.corrupt == 0 ? Sealing::kNone : settings.sealing;
}

bool Network::is_local(const Endpoint& endpoint) const {
  return setup_.settings.use_shm && same_machine(endpoint, setup_.listeners.endpoint);
}

Connection& Network::connection(Rank rank, ContactDeadlines deadlines) {
  std::unique_ptr<Entry>& entry = entries_[rank];
  if (!entry) {
    Endpoint endpoint = setup_.view.endpoint(rank);
    endpoint.addresses = without_own(endpoint.addresses, own_interfaces_);
    if (!is_local(endpoint) && !setup_.settings.use_tcp)
      fail(HALYARD_BAD_SETTING, "rank {} is on another host, and HALYARD_PATHS does not allow tcp", rank);
    entry = std::make_unique<Entry>(
        shared_, rank, endpoint,
        is_local(endpoint) ? 1 : std::max(setup_.settings.tcp_paths, endpoint.addresses.size()));
    entry->first_contact.whatever_the_cause = now() + setup_.settings.first_contact_timeout;
  }
  ContactDeadlines& own = entry->first_contact;
  own = {std::max(own.whatever_the_cause, deadlines.whatever_the_cause),
         std::max(own.on_a_slow_route, deadlines.on_a_slow_route)};
  return entry->connection;
}

void Network::await_path(Connection& connection, Time now) {
  connection.open();
  Entry& entry = *entries_[connection.peer().rank];
  if (std::exchange(entry.path_awaited_until, now + thresholds::kPathAwaitedFor) < now) entry.path_awaited_since = now;
}

Network::Entry& Network::activate(Connection& connection) {
  Entry& entry = *entries_[connection.peer().rank];
  if (!std::exchange(entry.active, true)) {
    active_.push_back(&entry);
    review_at_ = std::min(review_at_, now() + kReviewPeriod);
  }
  last_traffic_.store(std::max(last_traffic(), connection.last_used()), std::memory_order_relaxed);
  return entry;
}

void Network::used(Connection& connection) {
  activate(connection);
  due_ = std::min(due_, connection.due());
  // Under loss a near peer's timers are much shorter than the long hand-off delay, and must not wait for it.
  link_shared_.urgent |= connection.backlogged() || connection.holds_batch() ||
                         connection.link().recovery().first_timeout() < thresholds::kUrgentTimeout;
  if (!connection.holds_batch()) return;
  needs_service(connection);
  holds_batch_.store(true, std::memory_order_relaxed);
}

void Network::add_to_batch(Connection& target, StreamId stream, const Operation& operation, Time now) {
  if (std::ranges::find(batched_, &target) == batched_.end()) batched_.push_back(&target);
  activate(target);
  target.add_to_batch(stream, operation, now);
}

void Network::submit(Time now) {
  dirty_.clear();
  for (Connection* each : batched_) each->list_dirty(dirty_);
  setup_.counters.batched_sends.add(send_batch_.submit(dirty_));
  for (Connection* each : batched_) {
    each->flush(now);
    used(*each);
  }
  batched_.clear();
}

void Network::needs_service(Connection& connection) {
  Entry& entry = activate(connection);
  if (!std::exchange(entry.queued, true)) queued_.push_back(&entry);
}

void Network::drop(Rank rank) {
  connection_manager_.cancel_connects(rank);
  attaching_.erase(rank);
  if (!entries_[rank]) return;
  std::erase(active_, entries_[rank].get());
  std::erase(queued_, entries_[rank].get());
  std::erase(batched_, &entries_[rank]->connection);  // if `submit` threw
  entries_[rank].reset();
}

void Network::poll(std::span<const epoll_event> events) {
  poll_began_ = now();
  const auto must_stop = [this](size_t handled) {
    return (handled != 0 && FairLock::Priority::exists()) || setup_.detector.lease_in_question();
  };
  setup_.poller.dispatch_until(events, must_stop);  // epoll reports the others again
  const Time present = events.empty() ? poll_began_ : now();
  if (connection_manager_.due() <= present) connection_manager_.on_timer(present);
  if (review_at_ <= present + (events.empty() ? 0s : thresholds::kEarlyReview)) review(present);
  if (review_at_ == kNever && connection_manager_.has_callers()) review_at_ = present + kReviewPeriod;

  const bool timers = due_ <= present;
  if (timers)
    for_each_active([&](Connection& each) {
      if (each.due() <= present) needs_service(each);
    });
  for (size_t index = 0; index < queued_.size(); ++index) {  // serving one may close another's paths, and so queue it
    if (must_stop(index)) {
      queued_.erase(queued_.begin(), queued_.begin() + static_cast<ptrdiff_t>(index));
      due_ = present;
      return;
    }
    Entry& entry = *queued_[index];
    entry.queued = false;
    entry.connection.service(present);
    due_ = std::min(due_, entry.connection.due());
  }
  queued_.clear();
  if (holds_batch()) burst_.on_poll(poll_began_, now());
  holds_batch_.store(false, std::memory_order_relaxed);
  if (const std::optional<Error> error = std::exchange(shortage_, std::nullopt)) throw Error(*error);
  // Most timers are cancelled or put off before they are due, and a thread should not be woken for those.
  if (!timers && present < due_found_at_ + thresholds::kDueRefreshPeriod) return;
  due_found_at_ = present;
  due_ = kNever;
  for_each_active([&](Connection& each) { due_ = std::min(due_, each.due()); });
}

void Network::review(Time now) {
  link_shared_.loss.advance(now);
  connection_manager_.for_each_timing_out(now - kReviewPeriod, [&](Rank rank) {
    if (entries_[rank]) entries_[rank]->connect_timing_out = true;
  });
  call_back_unanswered(now);
  std::vector<Backlog> backlogs;
  for (Entry* entry : active_) {
    entry->connection.share_large_packets(large_packets_[entry->connection.endpoint().host]);
    report(*entry, backlogs, now);
    const size_t paths = entry->connection.path_count();
    entry->connection.review_paths(now);
    if (entry->connection.follow_lost_answers(now) || entry->connection.path_count() != paths)
      needs_service(entry->connection);
  }
  if (!backlogs.empty())
    for (const Rank rank : setup_.detector.losing_large_packets())
      if (Connection* cut = find(rank)) cut->on_large_packets_cut(now);
  find_crowding(now);
  throttle_if_overloaded(now);
  if (now < overloaded_until_) setup_.detector.found_congestion(overloaded_until_);
  if (std::exchange(had_backlogs_, !backlogs.empty()) || had_backlogs_)
    setup_.detector.report_backlogs(std::move(backlogs));
  std::erase_if(active_, [&](Entry* entry) {
    const Connection& connection = entry->connection;
    entry->active = entry->queued || connection.link().unfinished() || connection.due() != kNever ||
                    now - connection.last_used() < thresholds::kActiveAfterUse;
    return !entry->active;
  });
  review_at_ = active_.empty() ? kNever : now + kReviewPeriod;
  link_shared_.crowded &= !active_.empty();
  record_overdue_acks(now);
}

// To such a caller this process only looks busy, so this end must be the one to find a relay. It cannot know how
// patient the caller is, so it allows for a slow route until the failure detector finds the route open.
void Network::call_back_unanswered(Time now) {
  if (now < overloaded_until_) return;
  const Time late = now + std::max(setup_.settings.startup_timeout, setup_.settings.first_contact_timeout);
  const ContactDeadlines grace{is_starting_up_ ? late : now + setup_.settings.first_contact_timeout, late};
  const Time lately = now - thresholds::kRelayAfterSilence;
  for (const Identity caller : connection_manager_.unanswered_callers(lately)) {
    if (caller == setup_.self || !setup_.view.is_current(caller)) continue;
    Connection* known = find(caller.rank);
    Connection& back = known ? *known : connection(caller.rank, grace);
    if (back.path_count() != 0) continue;
    back.require_answer(now, lately);
    entries_[caller.rank]->connect_timing_out = true;
    used(back);
    needs_service(back);
  }
}

// The peers are told at once. To one whose first packets have all been dropped, a full link looks like a cut.
void Network::find_crowding(Time now) {
  int slow = 0;
  for_each_active([&](const Connection& each) { slow += each.link().congestion().is_slow(now); });
  link_shared_.crowded = slow >= thresholds::kSlowForCrowding;
  if (!link_shared_.crowded || std::exchange(crowded_at_, now) > now - kPeerCrowdedMemory) return;
  for (const auto& entry : entries_) {
    if (!entry || entry->connection.path_count() == 0) continue;
    entry->connection.report_crowding();
    needs_service(entry->connection);
  }
}

// Hundreds of paths may share one network link. If all of them keep sending into its full queue, it drops nearly
// everything, including the failure detector's heartbeats.
void Network::throttle_if_overloaded(Time now) {
  const auto stuck = [&](const Connection& each) { return each.stuck_since() < now - kReviewPeriod; };
  int overflowing = 0;
  for_each_active([&](const Connection& each) {
    if (overflowing < thresholds::kOverflowingForOverload && stuck(each) && each.overflowing()) ++overflowing;
  });
  if (overflowing == thresholds::kOverflowingForOverload) overloaded_until_ = now + thresholds::kOverloadMemory;
  for_each_active([&](Connection& each) {
    if (each.throttle(now < overloaded_until_ && stuck(each))) needs_service(each);
  });
}

void Network::record_overdue_acks(Time now) {
  std::vector<OverdueAck> overdue_acks;
  for_each_active([&](const Connection& each) {
    if (each.silent_since() < now - kReviewPeriod / 2)
      overdue_acks.push_back({each.silent_since(), each.peer().rank, static_cast<uint32_t>(each.path_count())});
  });
  std::ranges::sort(overdue_acks, {}, &OverdueAck::since);
  setup_.recorder.note_overdue_acks(overdue_acks);
}

void Network::report(Entry& entry, std::vector<Backlog>& backlogs, Time now) {
  const Connection& connection = entry.connection;
  const Duration timeout = setup_.settings.failure_timeout;
  const bool ever_heard = connection.last_heard() != Time();
  // A call that waits for a path times out by itself, so its wait must not count as a backlog that has lasted as long.
  const bool awaits_path =
      connection.stuck_since() == kNever && connection.path_count() == 0 && now < entry.path_awaited_until;
  const Time since = awaits_path ? std::max(entry.path_awaited_since, now - setup_.settings.startup_timeout / 2)
                                 : connection.stalled_since();
  const ContactDeadlines grace = awaits_path || !ever_heard ? entry.first_contact : ContactDeadlines();
  if (connection.is_congested(now)) entry.congested_at = now;
  const bool was_congested = entry.congested_at > now - thresholds::congestion_memory(timeout);
  const Time relayed = was_congested ? connection.relay_busy_at() : connection.relay_slow_at();
  // A record on a slow path may take longer than the start-up timeout. The peer is still reminded meanwhile.
  const Time owed = std::max(
      {since, grace.whatever_the_cause - timeout, relayed - timeout / 4, connection.delivered_directly_at() - timeout});
  const bool connect_timing_out = std::exchange(entry.connect_timing_out, false);
  const Time damaged = connection.damage().blocks_since(since, now);
  if (connection.damage().is_habitual()) warn_of_damage(connection);
  if (timeout > Duration::zero() && std::min(owed, damaged) < now - thresholds::ping_after(timeout))
    backlogs.push_back({connection.peer(), connection.endpoint(), owed, connection.host_last_heard(now),
                        connect_timing_out || connection.timing_out(),
                        connection.has_waited_for_ack(thresholds::ping_after(timeout), now), grace.on_a_slow_route,
                        damaged, large_packets_[connection.endpoint().host].delivered_at, was_congested});
  if (ever_heard && now - connection.last_heard() < 2 * kReviewPeriod)
    setup_.detector.heard(connection.peer(), connection.last_heard());
  if (now - entry.monitoring_renewed_at >= thresholds::kMonitoringRenewal) {
    setup_.detector.monitor_data_peer(connection.peer(), false, entry.first_contact.latest());
    entry.monitoring_renewed_at = now;
  }
}

void Network::warn_of_damage(const Connection& connection) {
  const HostIndex host = connection.endpoint().host;
  if (setup_.settings.impairment.corrupt > 0 || !warned_of_damage_.insert(host).second) return;
  warnings_.give(
      fmt::format("the network between host {} (rank {}) and host {} (rank {}) keeps damaging data, which is "
                  "sent again; check their network cards, cables and switches",
                  setup_.listeners.endpoint.host, setup_.self.rank, host, connection.peer().rank));
}

Connection::ConnectResult Network::start_connect(const Connection& connection, uint16_t ordinal) {
  // A peer's first path may take the place of an idle one. A spare path is opened only while descriptors are plentiful.
  const bool first = connection.path_count() == 0;
  const bool room = path_shared_.open_paths < (first ? max_paths_ : max_paths_ / 2) ||
                    (first && close_least_used(&connection, false));
  if (!room || !connection_manager_.can_connect()) return Connection::ConnectResult::kPostponed;

  // Different pairs start on different interfaces, and each further path takes the next. The pair is hashed, since on a
  // regular grid the sum of two neighbours' ranks mostly has the same parity.
  const std::array<Rank, 2> pair{std::min(setup_.self.rank, connection.peer().rank),
                                 std::max(setup_.self.rank, connection.peer().rank)};
  Fd socket = open_socket(connection.endpoint(), XXH32(pair.data(), sizeof pair, 0) + size_t{ordinal});
  if (!socket) return Connection::ConnectResult::kRefused;
  shortage_since_ = kNever;
  connection_manager_.start_connect(std::move(socket), !is_local(connection.endpoint()), connection.peer(),
                                    Purpose::kFrames, ordinal, sealing_for(connection.endpoint()));
  return Connection::ConnectResult::kStarted;
}

bool Network::start_relayed_connect(const Connection& connection, uint16_t ordinal) {
  const Rank peer = connection.peer().rank;
  const HostIndex own_host = setup_.view.endpoint(setup_.self.rank).host;
  if (connection.endpoint().host == own_host || path_shared_.open_paths >= max_paths_ ||
      !connection_manager_.can_connect())
    return false;
  // Over a link that damages handshakes, a young one is nearly always under way.
  if (!connection.damage().is_recent(now()) &&
      connection_manager_.only_awaits_process(peer, now() - thresholds::kReconnectAfterNoAnswer / 2))
    return false;
  if (!placement_) placement_.emplace(setup_.job.endpoints, setup_.self.rank);
  const std::vector<const Endpoint*> relays = relays_between(*placement_, own_host, connection.endpoint().host);
  if (relays.empty()) return false;
  // The two ends begin with different relays, so one that is paused delays neither.
  const Endpoint& relay = *relays[(ordinal + size_t{setup_.self.rank > peer}) % relays.size()];
  Fd socket;
  try {
    const AddressList addresses = without_own(relay.addresses);
    // Each call tries the next network, and so does each round of the relays.
    socket = connect_tcp(addresses[(ordinal % relays.size() + ordinal / relays.size()) % addresses.size()],
                         relay.status_port);
  } catch (const Error&) {
    return false;  // the direct calls meet the same shortage, and report it
  }
  if (!socket) return false;
  connection_manager_.start_connect(std::move(socket), true, connection.peer(), Purpose::kRelay, ordinal,
                                    setup_.settings.sealing);
  return true;
}

void Network::attach(Identity owner) {
  if (attaching(owner.rank) || !connection_manager_.can_connect()) return;
  Fd socket = open_socket(setup_.view.endpoint(owner.rank), 0);
  if (!socket) return;
  // The heap needs a descriptor too. Another handshake is about to free one, though its peer may have paused.
  if (connection_manager_.has_pending()) shortage_since_ = kNever;
  connection_manager_.start_connect(std::move(socket), false, owner, Purpose::kAttach, 0);
  attaching_.insert(owner.rank);
}

Fd Network::open_socket(const Endpoint& endpoint, size_t address) {
  try {
    Fd socket = is_local(endpoint) ? connect_local(endpoint.token) : connect_peer(endpoint, address);
    if (!socket) shortage_since_ = kNever;  // otherwise the caller knows whether it needs more
    return socket;
  } catch (const Error& error) {
    const bool has_lasted = note_shortage();
    if (!connection_manager_.drop_silent_caller() && !close_least_used(nullptr, false) && has_lasted) {
      // The next poll throws it. Thrown from here, it could end a call whose operation is queued and still uses its
      // buffer.
      shortage_ = error;
      due_ = {};
    }
    return {};
  }
}

// Returns whether it has lasted too long. One that was last met so long ago has ended meanwhile.
bool Network::note_shortage() {
  const Time present = now();
  const Time long_ago = present - thresholds::kDescriptorShortageTimeout;
  shortage_since_ = std::exchange(shortage_met_at_, present) < long_ago ? present : std::min(shortage_since_, present);
  return shortage_since_ < long_ago;
}

void Network::on_out_of_descriptors() {
  if (!close_least_used(nullptr, true) && note_shortage())
    fail(HALYARD_NO_RESOURCES, "there is no descriptor left for a peer's connection; raise the limit with ulimit -n");
}

// Closes the paths of the least recently used connection. Its link remains, so nothing is lost, and whichever end next
// has something to send connects again.
bool Network::close_least_used(const Connection* except, bool even_if_busy) {
  const auto worth = [](const Connection& each) { return std::pair(each.link().unfinished(), each.last_used()); };
  Connection* least = nullptr;
  for (const auto& entry : entries_) {
    if (!entry || &entry->connection == except || entry->connection.path_count() == 0) continue;
    if (!least || worth(entry->connection) < worth(*least)) least = &entry->connection;
  }
  if (!least || (least->link().unfinished() && !even_if_busy)) return false;
  least->close_paths();
  needs_service(*least);
  due_ = {};
  return true;
}

void Network::on_path(const Hello& hello, Fd& socket, bool tcp, std::optional<Seals> seals) {
  const Identity peer = hello.from == setup_.self ? hello.to : hello.from;
  if (peer.rank == setup_.self.rank || !setup_.view.is_current(peer)) return setup_.counters.rejected.add();
  if (!seals && !same_machine(setup_.view.endpoint(peer.rank), setup_.listeners.endpoint))
    return setup_.counters.rejected.add();
  shortage_since_ = kNever;
  Connection& joined = connection(peer.rank);
  if (path_shared_.open_paths >= max_paths_) close_least_used(&joined, true);
  joined.on_path(hello, std::move(socket), tcp, std::move(seals), poll_began_);
  needs_service(joined);
}

std::optional<uint32_t> Network::on_attach(Identity writer, pid_t pid) {
  shortage_since_ = kNever;
  return setup_.view.is_current(writer) ? setup_.guard_table.admit(writer, pid) : std::nullopt;
}

void Network::on_mapping_handle(Identity writer, Fd handle) {
  setup_.guard_table.keep_handle(writer, MappingHandle(std::move(handle)), descriptor_limit() / 16);
}

void Network::on_granted(Identity owner, const Fd& heap, uint32_t writer_guard) {
  attaching_.erase(owner.rank);
  shortage_since_ = kNever;
  if (writer_guard < Segment::kWriterGuards) setup_.granted(owner, heap, writer_guard);
}

void Network::on_connect_failed(const Hello& hello, bool refused) {
  if (hello.purpose == Purpose::kAttach) {
    attaching_.erase(hello.to.rank);
  } else if (Connection* failed = find(hello.to.rank)) {
    failed->on_connect_failed(hello, refused, now());
    needs_service(*failed);
  }
}

}  // namespace halyard
