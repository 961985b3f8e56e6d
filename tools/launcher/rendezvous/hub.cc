#include "launcher/rendezvous/hub.h"

#include "base/assert.h"
#include "base/digest.h"
#include "base/error.h"
#include "bootstrap/bootstrap.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr int kTicksToReconnect = 1500ms / Hub::kTick;
constexpr int kTicksToFindNewHub = 20s / Hub::kTick;
// By then the launchers of a running job have found a new hub at a listed address: a connect timeout and a backoff.
constexpr int kTicksToHearOfRunningJob = 10s / Hub::kTick;
constexpr size_t kMostNamed = 8;

std::string name_of(const Join& join) { return join.host == kNoHost ? "a spare" : fmt::format("host {}", join.host); }

// Why two launchers cannot be of one job. Empty if they can.
std::string describe_mismatch(const Join& hub, const Join& caller) {
  if (caller.ranks != hub.ranks || caller.hosts != hub.hosts || (caller.host >= hub.hosts && caller.host != kNoHost))
    return fmt::format("{} was started with -n {} --hosts {}, and this one with -n {} --hosts {}", name_of(hub),
                       hub.ranks, hub.hosts, caller.ranks, caller.hosts);
  if (caller.work != hub.work)
    return fmt::format(
        "{} and {} were started with different commands; if that is meant, give halyard run --mixed on every host",
        name_of(hub), name_of(caller));
  if (caller.failure_timeout != hub.failure_timeout)
    return describe_timeout_mismatch(name_of(caller), Duration(caller.failure_timeout), name_of(hub),
                                     Duration(hub.failure_timeout));
  return {};
}

}  // namespace

// Each hub asks different holders, so that a request through all of them does not depend on one.
Hub::Hub(const Self& self) : self_(self), next_asked_(self.token % self.options.hosts) { reset(0); }

void Hub::reset(SessionId id) {
  session_ = {.id = id, .slots = std::vector<Slot>(self_.options.hosts, {.ticks_left = kTicksToFindNewHub})};
}

bool Hub::has_slot(ConnectionId id) const {
  const auto caller = callers_.find(id);
  return caller != callers_.end() && caller->second.host != kNoHost && session_.slots[caller->second.host].caller == id;
}

bool Hub::in_session(ConnectionId id) const {
  const auto caller = callers_.find(id);
  return has_slot(id) || (caller != callers_.end() && session_.id != 0 && caller->second.session == session_.id);
}

void Hub::handle(ConnectionId id, Message message) {
  if (has_slot(id) && is_deposed(callers_.at(id))) leave_slot(id);
  if (const Join* join = std::get_if<Join>(&message))
    admit(id, *join);
  else if (std::holds_alternative<Ping>(message))
    send(id, status());
  else if (Routed* routed = std::get_if<Routed>(&message))
    route(id, *routed);
  else if (has_slot(id))
    std::visit([&](auto& body) { on(id, body); }, message);
}

void Hub::hang_up(ConnectionId id) {
  forget(id);
  check_heard();
  if (session_.id == 0 || session_.taken > 0) return;
  // Nothing is left of the running job, so those that came late are the beginnings of a new one.
  reset(0);
  connection_of_.clear();
  for (const auto& [other, join] : std::exchange(callers_, {})) admit(other, join);
}

void Hub::admit(ConnectionId id, const Join& join) {
  forget(id);
  if (const std::string reason = describe_mismatch(join_of(self_, 0), join); !reason.empty())
    return refuse_mismatch(id, join, reason);
  // Only a holder shows that a job is running. A spare may have outlived its job.
  if (join.session != 0 && join.host != kNoHost && session_.id == 0) reset(join.session);
  if (join.session != 0 && session_.id != 0 && join.session != session_.id)
    return refuse(id, false, "another job is meeting there");

  // A launcher that calls again has given up its earlier connection.
  if (const auto earlier = connection_of_.find(join.token); earlier != connection_of_.end()) forget(earlier->second);
  callers_[id] = join;
  connection_of_[join.token] = id;
  send(id, status());
  if (join.host == kNoHost)
    add_spare(id);
  else if (session_.id == 0)
    add_founder(id, join);
  else if (join.session != 0)
    claim_slot(id, join);
  else if (join.token == session_.slots[join.host].founder)
    send(id, Begin{session_.id});
}

// A caller with another command may belong to the job before or after this one, so it can try again. One that differs
// only in a setting was meant for this job. If it is the caller whose job is running, the mistake is at this end.
void Hub::refuse_mismatch(ConnectionId id, const Join& join, const std::string& reason) {
  Join corrected = join;
  corrected.failure_timeout = self_.settings.failure_timeout.count();
  const bool only_a_setting = describe_mismatch(join_of(self_, 0), corrected).empty();
  if (join.session == 0) last_refusal_ = reason;
  if (const auto own = connection_of_.find(self_.token); own != connection_of_.end())
    if (only_a_setting && join.session != 0 && callers_.at(own->second).session == 0) refuse(own->second, true, reason);
  refuse(id, join.session == 0 && (session_.id == 0 || only_a_setting), reason);
}

// Two machines that have held one index in turn may both come back, before this hub has heard that their job is still
// running. Both must then become spares, so at first the second is only told to try again.
void Hub::add_founder(ConnectionId id, const Join& join) {
  if (session_.slots[join.host].caller)
    return refuse(id, ticks_ >= kTicksToHearOfRunningJob,
                  fmt::format("another launcher was also started with --host-index {}", join.host));
  take_slot(id, join.host);
  session_.slots[join.host].founder = join.token;
  catch_up(id);
  if (session_.taken < self_.options.hosts) return;

  // Every hub of a list comes to the same id.
  for (const Slot& slot : session_.slots) session_.id = mix(session_.id, slot.founder) | 1;
  broadcast(status());
  broadcast(Begin{session_.id});
  for (const auto& [other, caller] : callers_) {
    if (caller.host != kNoHost || caller.session != 0) continue;
    send(other, status());
    add_spare(other);
  }
}

void Hub::add_spare(ConnectionId id) {
  Join& join = callers_.at(id);
  if (session_.id != 0 && join.session == 0 && !is_ending()) {
    join.session = session_.id;
    send(id, Begin{session_.id});
  }
  if (in_session(id)) catch_up(id);
}

// The loser stays connected, and learns from the other launchers that it has become a spare.
void Hub::claim_slot(ConnectionId id, const Join& join) {
  const std::optional<ConnectionId> rival = session_.slots[join.host].caller;
  if (!is_deposed(join) && (!rival || callers_.at(*rival).version < join.version)) {
    if (rival) leave_slot(*rival);
    take_slot(id, join.host);
  }
  catch_up(id);
}

// Whether this hub's own launcher knows that the caller has since lost its index.
bool Hub::is_deposed(const Join& join) const {
  const placement::Placement* known = self_.placement;
  return known && join.session != 0 && known->version() > join.version && known->holder(join.host).token != join.token;
}

// Such a host has no part to give and nothing to finish, so nobody waits for it.
bool Hub::has_no_ranks(HostIndex host) const { return self_.placement && !self_.placement->runs_ranks(host); }

void Hub::take_slot(ConnectionId id, HostIndex host) {
  Slot& slot = session_.slots[host];
  HALYARD_ASSERT(!slot.caller);
  ++session_.taken;
  slot = {.caller = id, .founder = slot.founder, .ticks_left = kTicksToReconnect};
}

void Hub::leave_slot(ConnectionId id) {
  if (!has_slot(id)) return;
  session_.slots[callers_.at(id).host].caller.reset();
  --session_.taken;
}

void Hub::forget(ConnectionId id) {
  leave_slot(id);
  if (const auto caller = callers_.extract(id)) connection_of_.erase(caller.mapped().token);
}

void Hub::refuse(ConnectionId id, bool final, std::string reason) {
  forget(id);
  send(id, Refusal{final, std::move(reason)});
}

void Hub::catch_up(ConnectionId id) {
  for (const Gathering& gathering : session_.gatherings)
    if (gathering.absence) send(id, *gathering.absence);
  if (const auto& ending = session_.outcome.first()) send(id, End{*ending});
  if (!session_.lost.empty()) send(id, Lost{session_.lost});
  if (!session_.given_up.empty()) send(id, GivenUp{{session_.given_up.begin(), session_.given_up.end()}});
  if (session_.has_subgroups) send(id, HasSubgroups{});
  if (session_.finished) send(id, session_.done);
}

void Hub::tick() {
  ticks_ = std::min(ticks_ + 1, kTicksToHearOfRunningJob);
  if (session_.id == 0 || is_ending()) return;
  std::vector<HostIndex> lost;
  for (HostIndex host = 0; host < self_.options.hosts; ++host) {
    Slot& slot = session_.slots[host];
    if (has_no_ranks(host)) slot.ticks_left = std::max(slot.ticks_left, kTicksToReconnect);
    if (slot.caller || slot.done || has_no_ranks(host)) continue;
    slot.ticks_left = std::max(slot.ticks_left - 1, -1);
    if (slot.ticks_left < 0) lost.push_back(host);
  }
  if (std::exchange(session_.lost, lost) != lost) broadcast(Lost{lost});
  if (!session_.newly_given_up.empty()) broadcast(GivenUp{std::exchange(session_.newly_given_up, {})});
  check_finished();
}

// A hub whose own launcher is cut off loses every other host, which is not the end of the job.
void Hub::check_finished() {
  for (HostIndex host = 0; host < self_.options.hosts; ++host)
    if (!session_.slots[host].done && session_.slots[host].ticks_left >= 0 && !has_no_ranks(host)) return;
  if (std::ranges::none_of(session_.slots, &Slot::done)) return;
  if (!std::exchange(session_.finished, true)) broadcast(session_.done);
}

void Hub::note_all_done(SessionId session, Done done) {
  if (session != session_.id || (session_.finished && session_.lost.empty())) return;
  if (!std::exchange(session_.lost, {}).empty()) broadcast(Lost{});
  session_.finished = true;
  session_.done = std::move(done);
  broadcast(session_.done);
}

void Hub::check_heard() {
  if (!session_.outcome.first()) return;
  for (const Slot& slot : session_.slots)
    if (slot.caller && !slot.heard) return;
  if (!std::exchange(session_.all_heard, true)) broadcast(Heard{});
}

void Hub::route(ConnectionId id, Routed& routed) {
  const auto sender = callers_.find(id);
  if (sender == callers_.end() || session_.id == 0 || sender->second.token != routed.from) return;
  if (!in_session(id) && (sender->second.session != 0 || is_ending())) return;
  if (routed.to == placement::kEveryone) return broadcast(std::move(routed), id);
  if (routed.to == placement::kEverySpare) {
    Delivery& delivery = deliveries_.emplace_back(Delivery{.message = std::move(routed)});
    for (const auto& [other, caller] : callers_)
      if (in_session(other) && !has_slot(other)) delivery.to.push_back(other);
    return;
  }
  if (const auto receiver = connection_of_.find(routed.to); receiver != connection_of_.end())
    return send(receiver->second, std::move(routed));
  if (routed.to != placement::kAnyHolder) return;

  // A different holder each time, since any of them may be dead or cut off.
  for (HostIndex tries = 0; tries < self_.options.hosts; ++tries) {
    next_asked_ = (next_asked_ + 1) % self_.options.hosts;
    const std::optional<ConnectionId> holder = session_.slots[next_asked_].caller;
    if (holder && holder != id && !has_no_ranks(next_asked_)) return send(*holder, std::move(routed));
  }
}

void Hub::on(ConnectionId id, Gather& part) {
  Gathering& gathering = session_.gatherings[static_cast<size_t>(part.topic)];
  if (gathering.last && gathering.last->round == part.round) return send(id, *gathering.last);
  if (part.round < gathering.round) return;
  if (part.round > gathering.round) gathering.parts.clear();  // another hub completed it
  gathering.round = part.round;
  gathering.parts[callers_.at(id).host] = std::move(part.bytes);
  HostIndex expected = 0;
  for (HostIndex host = 0; host < self_.options.hosts; ++host) expected += !has_no_ranks(host);
  if (gathering.parts.size() < expected) return;

  Gather whole{part.topic, part.round};
  for (const auto& [host, bytes] : std::exchange(gathering.parts, {}))
    whole.bytes.insert(whole.bytes.end(), bytes.begin(), bytes.end());
  gathering.last = whole;
  broadcast(std::move(whole));
}

// Every host has the same news to give, so only the first of its kind is passed on.
void Hub::on(ConnectionId /*id*/, Absence& absence) {
  std::optional<Absence>& known = session_.gatherings[static_cast<size_t>(absence.topic)].absence;
  if (known && known->round <= absence.round) return;
  known = absence;
  broadcast(absence);
}

void Hub::on(ConnectionId /*id*/, Relay& relay) {
  if (relay.host >= self_.options.hosts) return;
  if (const std::optional<ConnectionId> caller = session_.slots[relay.host].caller) send(*caller, relay);
}

void Hub::on(ConnectionId /*id*/, Founder& founder) { broadcast(founder); }

void Hub::on(ConnectionId /*id*/, End& end) {
  if (!session_.outcome.consider(end.ending)) return;
  // If the hosts have given up before beginning, the spares that were waiting for them end too.
  for (const auto& [other, caller] : callers_)
    if (session_.id == 0 && caller.host == kNoHost && caller.session == 0) send(other, end);
  broadcast(std::move(end));
}

void Hub::on(ConnectionId id, Heard& /*heard*/) {
  session_.slots[callers_.at(id).host].heard = true;
  check_heard();
}

void Hub::on(ConnectionId id, Done& done) {
  session_.slots[callers_.at(id).host].done = true;
  if (session_.done.loss.empty()) session_.done = std::move(done);
  check_finished();
}

void Hub::on(ConnectionId /*id*/, GivenUp& given_up) {
  for (const Rank rank : given_up.ranks)
    if (rank >= 0 && rank < self_.options.ranks && session_.given_up.insert(rank).second)
      session_.newly_given_up.push_back(rank);
}

void Hub::on(ConnectionId /*id*/, HasSubgroups& news) {
  if (!std::exchange(session_.has_subgroups, true)) broadcast(news);
}

HubStatus Hub::status() const {
  HubStatus status{self_.token, self_.host, address_, session_.id};
  if (self_.placement) status.version = self_.placement->version();
  if (session_.id != 0) return status;
  status.missing = self_.options.hosts - session_.taken;
  for (HostIndex host = 0; host < self_.options.hosts && status.first_missing.size() < kMostNamed; ++host)
    if (!session_.slots[host].caller) status.first_missing.push_back(host);
  status.refusal = last_refusal_;
  return status;
}

void Hub::broadcast(Message message, std::optional<ConnectionId> except) {
  Delivery& delivery = deliveries_.emplace_back(Delivery{.message = std::move(message), .is_broadcast = true});
  for (const auto& [id, caller] : callers_)
    if (id != except && in_session(id)) delivery.to.push_back(id);
}

}  // namespace halyard::launcher::rendezvous
