#include "launcher/rendezvous/hub.h"

#include "base/assert.h"
#include "base/digest.h"
#include "base/error.h"
#include "bootstrap/bootstrap.h"
#include "launcher/thresholds.h"
#include "launcher/wording.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr int kTicksToReconnect = 1500ms / Hub::kTick;
constexpr int kTicksToFindNewHub = 20s / Hub::kTick;
// By then the launchers of a running job have found a new hub at a listed address: a connect timeout and a backoff.
constexpr int kTicksToHearOfRunningJob = 10s / Hub::kTick;
// By then the coordinators of a running job have called a listed address that had been refusing them, several times.
constexpr int kTicksBeforeBeginning = 500ms / Hub::kTick;
// By then more hosts of a running job have called, or the first have found that they are still in it.
constexpr int kTicksToDisplaceRemains = 3s / Hub::kTick;
// By then a host of a small job has noticed that its hub has gone, and has called the new one.
constexpr Duration kTimeToCallNewHub = 5s;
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

Duration extra_patience(const Settings& settings) {
  constexpr Duration kUsualFailureTimeout = 2s;
  if (settings.failure_timeout == 0s) return settings.rejoin_timeout;
  return std::max(settings.failure_timeout - kUsualFailureTimeout, Duration{});
}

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
  if (has_slot(id)) session_.slots[callers_.at(id).host].silent_ticks = 0;
  if (const Join* join = std::get_if<Join>(&message))
    admit(id, *join);
  else if (std::holds_alternative<Ping>(message))
    send(id, status());
  else if (Routed* routed = std::get_if<Routed>(&message))
    route(id, *routed);
  else if (const Leaving* leaving = std::get_if<Leaving>(&message); leaving && in_session(id))
    note_leaving(id, *leaving);
  else if (has_slot(id) || (std::holds_alternative<Loss>(message) && in_session(id)))
    std::visit([&](auto& body) { on(id, body); }, message);
}

void Hub::note_leaving(ConnectionId id, const Leaving& leaving) {
  session_.left.insert(callers_.at(id).token);
  if (leaving.all_done && has_slot(id)) note_all_done(session_.id, Done{leaving.loss});
}

void Hub::hang_up(ConnectionId id) {
  forget(id);
  check_heard();
  if (session_.id != 0 && session_.taken == 0) start_afresh();
}

void Hub::note_silent(ConnectionId id) {
  if (has_slot(id)) session_.slots[callers_.at(id).host].ticks_left += extra_patience(self_.settings) / kTick;
}

// Nothing is left of the running job, so those that came late are the beginnings of a new one.
void Hub::start_afresh() {
  reset(0);
  connection_of_.clear();
  const auto callers = std::exchange(callers_, {});
  for (const bool is_new : {true, false})
    for (const auto& [id, join] : callers)
      if ((join.session == 0) == is_new) admit(id, join);
}

// A few hosts that were cut off may be all that is left of their job. No new launcher is made to join them.
bool Hub::is_only_remains() const {
  return session_.id != 0 && 2 * session_.taken <= self_.options.hosts &&
         std::ranges::all_of(session_.slots,
                             [&](const Slot& slot) { return !slot.caller || callers_.at(*slot.caller).cut_off; });
}

void Hub::displace_remains() {
  session_.ticks_of_remains = is_only_remains() ? std::min(session_.ticks_of_remains + 1, kTicksToDisplaceRemains) : 0;
  if (session_.ticks_of_remains < kTicksToDisplaceRemains) return;
  std::set<HostIndex> founders;
  for (const auto& [id, join] : callers_)
    if (join.session == 0 && join.host != kNoHost) founders.insert(join.host);
  if (founders.size() == self_.options.hosts) start_afresh();
}

// The first hosts of a job that has moved to spares can come back together, and meet before that job has called.
void Hub::note_other_job(const Join& join) {
  if (join.host == kNoHost || join.cut_off || join.version <= placement::kFirstVersion) return;
  session_.other_jobs_ranks[join.host] = self_.options.block_of(join.host).count + join.guests;
  size_t ranks = 0;
  for (const auto& [host, count] : session_.other_jobs_ranks) ranks += count;
  if (std::cmp_less_equal(2 * ranks, self_.options.ranks) || session_.slots[0].founder == 0) return;
  End end{{.kind = Ending::Kind::kAbort,
           .text = "an earlier job with this command, secret and rendezvous is still running; start these hosts again "
                   "to have them stand by for it"},
          self_.token,
          std::numeric_limits<placement::Version>::max()};
  spread(end);
}

const placement::Placement* Hub::known_placement() const {
  return own_session_ == 0 || own_session_ == session_.id ? self_.placement : nullptr;
}

void Hub::admit(ConnectionId id, const Join& join) {
  // What a launcher sent during a cut, on a connection that it has since given up, can arrive after its new call.
  if (const auto later = connection_of_.find(join.token); later != connection_of_.end() && later->second > id) return;
  forget(id);
  if (const std::string reason = describe_mismatch(join_of(self_, 0), join); !reason.empty())
    return refuse_mismatch(id, join, reason);
  if (join.token == self_.token) own_session_ = join.session;
  // Only a holder shows that a job is running. A spare may have outlived its job.
  if (join.session != 0 && join.host != kNoHost && session_.id == 0) adopt_session(join.session);
  if (join.session != 0 && session_.id != 0 && join.session != session_.id) {
    note_other_job(join);
    return refuse(id, false, "another job is meeting there");
  }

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
    send(id, describe_beginning());
  else
    add_latecomer(join);
}

// One launcher cannot tell whether it is a host that has come back, or a part of a second job. A full set may be able
// to.
void Hub::add_latecomer(const Join& join) {
  if (Latecomer& latest = session_.latecomers[join.host]; latest.token != join.token) latest = {join.token, age_};
  if (session_.latecomers.size() < self_.options.hosts) return;
  std::erase_if(session_.latecomers, [&](const auto& each) { return !connection_of_.contains(each.second.token); });
  if (session_.latecomers.size() < self_.options.hosts) return;
  Duration spread{};
  for (const auto& [host, each] : session_.latecomers) spread = std::max(spread, age_ - each.came_at);
  for (const auto& [host, each] : session_.latecomers) send(connection_of_.at(each.token), FullSet{spread.count()});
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
  begin_if_ready();
}

// Every hub of a list comes to the same id.
SessionId Hub::session_of_founders() const {
  SessionId id = 0;
  for (const Slot& slot : session_.slots) id = mix(id, slot.founder) | 1;
  return id;
}

// It may be the very job that this hub was about to begin. Otherwise those that were waiting here have come late.
void Hub::adopt_session(SessionId id) {
  const bool is_expected = id == session_of_founders();
  const std::vector<Slot> waiting = std::move(session_.slots);
  reset(id);
  for (HostIndex host = 0; host < waiting.size(); ++host) {
    if (is_expected)
      session_.slots[host].founder = waiting[host].founder;
    else if (const std::optional<ConnectionId> caller = waiting[host].caller)
      add_latecomer(callers_.at(*caller));
  }
}

HostIndex Hub::host_that_holds_back() const {
  for (HostIndex host = 0; host < self_.options.hosts; ++host)
    if (const std::optional<ConnectionId> caller = session_.slots[host].caller;
        caller && callers_.at(*caller).holds_back)
      return host;
  return kNoHost;
}

// Only a job that replaces ranks can have outlived all its first hosts.
void Hub::begin_if_ready() {
  if (session_.id != 0 || session_.taken < self_.options.hosts || host_that_holds_back() != kNoHost) return;
  if (self_.options.restarts > 0 && ticks_ < kTicksBeforeBeginning) return;

  session_.id = session_of_founders();
  broadcast(status());
  broadcast(describe_beginning());
  for (const auto& [other, caller] : callers_) {
    if (caller.host != kNoHost || caller.session != 0) continue;
    send(other, status());
    add_spare(other);
  }
}

Begin Hub::describe_beginning() const {
  Begin begin{session_.id};
  if (self_.options.restarts > 0)
    std::ranges::transform(session_.slots, std::back_inserter(begin.founders), &Slot::founder);
  return begin;
}

// Another hub began the job before every host had called this one. It can now stand in for those that are lost, and
// tell those that missed the beginning.
void Hub::on(ConnectionId /*id*/, Begin& begin) {
  if (begin.session != session_.id || begin.founders.size() != session_.slots.size() || session_.slots[0].founder != 0)
    return;
  for (HostIndex host = 0; host < self_.options.hosts; ++host) session_.slots[host].founder = begin.founders[host];
  for (const Token founder : begin.founders)
    if (const auto call = connection_of_.find(founder);
        call != connection_of_.end() && callers_.at(call->second).session == 0)
      send(call->second, begin);
}

void Hub::add_spare(ConnectionId id) {
  Join& join = callers_.at(id);
  if (session_.id != 0 && join.session == 0 && !is_ending() && !is_only_remains()) {
    join.session = session_.id;
    send(id, Begin{session_.id});
  }
  if (in_session(id)) catch_up(id);
}

// A placement makes a spare of a latecomer. It will say so itself, but the job may end before that.
void Hub::count_as_spare(ConnectionId id) {
  Join& join = callers_.at(id);
  const auto late = session_.latecomers.find(join.host);
  if (join.session != 0 || late == session_.latecomers.end() || late->second.token != join.token) return;
  join.host = kNoHost;
  join.session = session_.id;
  catch_up(id);
}

// The loser stays connected, and learns from the other launchers that it has become a spare.
void Hub::claim_slot(ConnectionId id, const Join& join) {
  // One of the first hosts seems to come late to a hub that did not begin the job.
  if (const auto late = session_.latecomers.find(join.host);
      late != session_.latecomers.end() && late->second.token == join.token && join.version <= placement::kFirstVersion)
    session_.latecomers.erase(late);
  const std::optional<ConnectionId> rival = session_.slots[join.host].caller;
  if (!is_deposed(join) && (!rival || callers_.at(*rival).version < join.version)) {
    if (rival) leave_slot(*rival);
    take_slot(id, join.host);
  }
  catch_up(id);
}

// Whether this hub's own launcher knows that the caller has since lost its index.
bool Hub::is_deposed(const Join& join) const {
  const placement::Placement* known = known_placement();
  return known && join.session != 0 && known->version() > join.version && known->holder(join.host).token != join.token;
}

// Such a host has no part to give and nothing to finish, so nobody waits for it.
bool Hub::has_no_ranks(HostIndex host) const { return known_placement() && !known_placement()->runs_ranks(host); }

void Hub::take_slot(ConnectionId id, HostIndex host) {
  Slot& slot = session_.slots[host];
  HALYARD_ASSERT(!slot.caller);
  ++session_.taken;
  slot = {.caller = id, .founder = slot.founder, .ticks_left = kTicksToReconnect, .has_called = true};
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
  if (const auto& ending = session_.outcome.first()) send(id, End{*ending, session_.ended_by, session_.ended_in});
  if (!session_.lost.empty()) send(id, describe_lost());
  if (!session_.given_up.empty()) send(id, GivenUp{{session_.given_up.begin(), session_.given_up.end()}});
  if (session_.has_subgroups) send(id, HasSubgroups{});
  if (session_.loss) send(id, *session_.loss);
  for (const JobId job : session_.finalized) send(id, Finalized{job});
  if (session_.finished) send(id, session_.done);
}

void Hub::tick() {
  age_ += kTick;
  ticks_ = std::min(ticks_ + 1, kTicksToHearOfRunningJob);
  begin_if_ready();
  displace_remains();
  if (session_.id == 0 || is_ending()) return;
  const bool someone_joins = std::ranges::any_of(
      session_.slots, [&](const Slot& slot) { return slot.phase == Starting::Phase::kJoining && !is_lost(slot); });
  for (HostIndex host = 0; host < self_.options.hosts; ++host) {
    Slot& slot = session_.slots[host];
    if (has_no_ranks(host))
      slot.ticks_left = std::max<int64_t>(slot.ticks_left, kTicksToReconnect);
    else if (!slot.caller && !slot.done)
      slot.ticks_left = std::max<int64_t>(slot.ticks_left - 1, -1);
    count_silence(host, someone_joins);
    if (owes_address(host) && is_lost(slot)) stand_in_for(host);
  }
  for (Gathering& gathering : session_.gatherings) complete_if_whole(gathering);  // the placement may have changed
  if (!session_.newly_given_up.empty()) broadcast(GivenUp{std::exchange(session_.newly_given_up, {})});
  review_hosts();
}

// A host that is starting gives signs of life unasked. The others are asked for them while some host's ranks are
// joining.
void Hub::count_silence(HostIndex host, bool someone_joins) {
  Slot& slot = session_.slots[host];
  const Gathering& endpoints = session_.gatherings[static_cast<size_t>(Topic::kEndpoints)];
  const bool is_halyard_job = someone_joins || endpoints.last || !endpoints.parts.empty();
  const bool is_starting = slot.phase != Starting::Phase::kOver || owes_address(host);
  // The hub that had heard from it may have been lost just after it.
  const bool is_due = slot.has_called || (self_.options.restarts > 0 && slot.ticks_left >= 0);
  // In a large job its silence takes longer to count than its slot takes to lapse, or the ranks wait to hear it.
  const bool is_still_due = self_.options.hosts > kMostHostsOnSmallNetwork && !slot.has_called && slot.silent_ticks > 0;
  const bool is_asked =
      !is_starting && ((someone_joins && is_due) || is_still_due) && !slot.done && !has_no_ranks(host);
  if (!(slot.has_called || is_starting ? is_lost(slot) : is_silent(slot)))
    slot.silent_ticks = is_asked || (is_starting && is_halyard_job) ? slot.silent_ticks + 1 : 0;
  if (is_asked && slot.caller && slot.silent_ticks == kStartingInterval / kTick) send(*slot.caller, Ping{});
  const bool has_not_answered = is_asked && (slot.has_called || is_silent(slot));
  const bool is_named = is_lost(slot) && (slot.lost_while_starting || is_starting || has_not_answered);
  session_.has_named_more |= is_named && !slot.lost_while_starting;
  slot.lost_while_starting = is_named;
}

// Whether the first placement of a job that replaces hosts is waiting for this one's part.
bool Hub::owes_address(HostIndex host) const {
  const Gathering& launchers = session_.gatherings[static_cast<size_t>(Topic::kLaunchers)];
  return self_.options.restarts > 0 && session_.slots[host].founder != 0 && !known_placement() && !launchers.last &&
         !launchers.parts.contains(host);
}

// The lost host is put into the first placement all the same, so that a takeover can change that. Hubs that differ on
// whether it is lost give the same holders, and differ only on whether that one has a backup hub.
void Hub::stand_in_for(HostIndex host) {
  const Slot& slot = session_.slots[host];
  session_.gatherings[static_cast<size_t>(Topic::kLaunchers)].parts[host] = {
      Topic::kLaunchers, 0, launchers_part({slot.founder}, host == 0 ? std::optional(InputCopy{}) : std::nullopt)};
}

bool Hub::is_lost(const Slot& slot) const { return slot.ticks_left < 0 || is_silent(slot); }

bool Hub::is_silent(const Slot& slot) const {
  const Duration timeout = self_.settings.failure_timeout;
  const Duration margin =
      self_.options.hosts <= kMostHostsOnSmallNetwork ? 2 * kStartingInterval : kJoiningTimeoutOnLargeNetwork;
  const Duration to_call = slot.has_called || slot.founder != 0 ? 0s : kTimeToCallNewHub;
  return timeout != 0s && slot.silent_ticks * kTick > timeout + margin + to_call;
}

Lost Hub::describe_lost() const {
  Lost lost{session_.lost};
  std::ranges::copy_if(lost.hosts, std::back_inserter(lost.starting),
                       [&](HostIndex host) { return session_.slots[host].lost_while_starting; });
  return lost;
}

// A Done means success only if it has no loss and no host is lost. A lost host may yet report, and the Done is then
// sent again. A hub whose own launcher is cut off loses every other host, which is not the end of the job.
void Hub::review_hosts() {
  std::vector<HostIndex> lost;
  std::vector<HostIndex> unheld;  // and with ranks that nobody has run to their end
  bool any_working = false;
  for (HostIndex host = 0; host < self_.options.hosts; ++host) {
    const Slot& slot = session_.slots[host];
    if (slot.done) continue;
    if (has_no_ranks(host)) {
      if (!known_placement()->ranks_on(host).empty()) unheld.push_back(host);
    } else if (is_lost(slot)) {
      lost.push_back(host);
    } else {
      any_working = true;
    }
  }
  if (session_.finished && (any_working || session_.lost.empty())) return;
  const bool changed = std::exchange(session_.lost, lost) != lost;
  if (std::exchange(session_.has_named_more, false) || changed) broadcast(describe_lost());
  if (any_working || std::ranges::none_of(session_.slots, &Slot::done)) return;
  if (!unheld.empty()) session_.done.merge({describe_lost_hosts(unheld), false});
  if (!std::exchange(session_.finished, true) || changed) broadcast(session_.done);
}

void Hub::pass_on(SessionId session, Message news) {
  if (session != 0 && session == session_.id) std::visit([&](auto& body) { spread(body); }, news);
}

bool Hub::has_callers_to_tell() const {
  const auto stays = [&](Token token) { return !session_.left.contains(token); };
  return std::ranges::any_of(session_.waiting, stays) || std::ranges::any_of(callers_, [&](const auto& caller) {
           return in_session(caller.first) && stays(caller.second.token);
         });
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
  if (!in_session(id) && (sender->second.session != 0 || is_ending() || is_only_remains())) return;
  if (routed.to == placement::kEveryone) return broadcast(std::move(routed), id);
  if (routed.to == placement::kEverySpare) {
    Delivery& delivery = deliveries_.emplace_back(Delivery{.message = std::move(routed)});
    for (const auto& [other, caller] : callers_)
      if (in_session(other) && !has_slot(other)) delivery.to.push_back(other);
    return;
  }
  if (const auto receiver = connection_of_.find(routed.to); receiver != connection_of_.end()) {
    const auto* envelope = std::get_if<placement::Envelope>(&routed.body);
    const bool admits = envelope && std::holds_alternative<placement::Snapshot>(envelope->body);
    send(receiver->second, std::move(routed));
    if (admits) count_as_spare(receiver->second);
    return;
  }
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
  if (gathering.last && gathering.last->round == part.round && gathering.last->handover >= part.handover)
    return send(id, *gathering.last);
  if (part.round < gathering.round) return;
  if (part.round > gathering.round) gathering.parts.clear();  // another hub completed it
  gathering.round = part.round;
  if (Gather& kept = gathering.parts[callers_.at(id).host]; kept.handover <= part.handover) kept = std::move(part);
  complete_if_whole(gathering);
}

void Hub::complete_if_whole(Gathering& gathering) {
  std::vector<const Gather*> parts;
  const placement::Placement* known = known_placement();
  for (HostIndex host = 0; host < self_.options.hosts; ++host) {
    const size_t ranks = known ? known->ranks_on(host).size() : self_.options.block_of(host).count;
    if (ranks == 0) continue;
    const auto part = gathering.parts.find(host);
    if (part == gathering.parts.end() || (part->second.ranks != 0 && part->second.ranks != ranks)) return;
    parts.push_back(&part->second);
    if (part->second.handover != parts.front()->handover) return;
  }
  Gather whole{.topic = parts.front()->topic, .round = gathering.round, .handover = parts.front()->handover};
  for (const Gather* part : parts) whole.bytes.insert(whole.bytes.end(), part->bytes.begin(), part->bytes.end());
  gathering.parts.clear();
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

void Hub::spread(Loss& loss) {
  if (!session_.loss) broadcast(session_.loss.emplace(std::move(loss)));
}

void Hub::spread(Finalized& finalized) {
  if (session_.finalized.insert(finalized.job).second) broadcast(finalized);
}

void Hub::spread(End& end) {
  if (!session_.outcome.consider(end.ending)) return;
  session_.ended_by = end.from;
  session_.ended_in = end.version;
  // If the hosts have given up before beginning, the spares that were waiting for them end too.
  for (const auto& [other, caller] : callers_)
    if (session_.id == 0 && caller.host == kNoHost && caller.session == 0) send(other, end);
  broadcast(std::move(end));
}

void Hub::on(ConnectionId id, Heard& /*heard*/) {
  session_.slots[callers_.at(id).host].heard = true;
  check_heard();
}

void Hub::on(ConnectionId id, Starting& starting) { session_.slots[callers_.at(id).host].phase = starting.phase; }

void Hub::on(ConnectionId id, Done& done) {
  session_.slots[callers_.at(id).host].done = true;
  session_.waiting.insert(callers_.at(id).token);
  session_.done.merge(done);
  review_hosts();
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
  if (known_placement()) status.version = known_placement()->version();
  if (session_.id != 0) return status;
  status.missing = self_.options.hosts - session_.taken;
  for (HostIndex host = 0; host < self_.options.hosts && status.first_missing.size() < kMostNamed; ++host)
    if (!session_.slots[host].caller) status.first_missing.push_back(host);
  status.refusal = last_refusal_;
  if (status.missing == 0) status.held_back_by = host_that_holds_back();
  return status;
}

void Hub::broadcast(Message message, std::optional<ConnectionId> except) {
  Delivery& delivery = deliveries_.emplace_back(Delivery{.message = std::move(message), .is_broadcast = true});
  for (const auto& [id, caller] : callers_)
    if (id != except && in_session(id)) delivery.to.push_back(id);
}

}  // namespace halyard::launcher::rendezvous
