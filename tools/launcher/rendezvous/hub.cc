#include "launcher/rendezvous/hub.h"

#include <xxhash.h>

#include "base/error.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr int kTicksToRedial = 1500ms / Hub::kTick;
constexpr int kTicksToFindNewHub = 20s / Hub::kTick;
constexpr size_t kMostNamed = 8;

// Empty if the caller was started for the same job.
std::string misfit(const JobOptions& options, const Join& join) {
  if (join.ranks != options.ranks || join.hosts != options.hosts || join.host >= options.hosts)
    return fmt::format("host {} was started with -n {} --hosts {}, and this one with -n {} --hosts {}",
                       options.host_index, options.ranks, options.hosts, join.ranks, join.hosts);
  if (join.work != digest_of_work(options.work))
    return fmt::format(
        "host {} and host {} were started with different commands; if that is meant, give halyard run --mixed on every "
        "host",
        options.host_index, join.host);
  return {};
}

}  // namespace

Hub::Hub(JobOptions options, Token token) : options_(std::move(options)), token_(token) { reset(0); }

void Hub::reset(SessionId id) {
  session_ = {.id = id, .slots = std::vector<Slot>(options_.hosts, {.patience = kTicksToFindNewHub})};
}

bool Hub::seated(ConnectionId id) const {
  const auto caller = callers_.find(id);
  return caller != callers_.end() && session_.slots[caller->second.join.host].caller == id;
}

void Hub::handle(ConnectionId id, Message message, Time time) {
  if (const Join* join = std::get_if<Join>(&message))
    admit(id, {*join, time - std::chrono::milliseconds(join->age_ms)});
  else if (std::holds_alternative<Ping>(message))
    send(id, hub_status());
  else if (seated(id))
    std::visit([&](auto& body) { on(id, body); }, message);
}

void Hub::hang_up(ConnectionId id) {
  unseat(id);
  callers_.erase(id);
  check_heard();
  if (session_.id == 0 || session_.taken > 0) return;
  // Nothing is left of the running job, so the candidates are the beginnings of a new one.
  reset(0);
  for (const auto& [other, caller] : std::exchange(callers_, {})) admit(other, caller);
}

void Hub::admit(ConnectionId id, const Caller& caller) {
  const Join& join = caller.join;
  unseat(id);
  if (std::string reason = misfit(options_, join); !reason.empty())
    return refuse(id, session_.id == 0 && join.session == 0, std::move(reason));
  if (join.session != 0 && session_.id == 0) reset(join.session);  // whoever had a seat is now a candidate
  if (join.session != 0 && join.session != session_.id) return refuse(id, false, "another job is meeting there");

  callers_[id] = caller;
  send(id, hub_status());
  if (session_.id == 0) return call_roll(id, join);
  if (join.session != 0) return contest(id, caller);
  if (join.token != session_.slots[join.host].founder) return ask_about(join.host);
  send(id, Begin{session_.id});
}

void Hub::call_roll(ConnectionId id, const Join& join) {
  Slot& place = session_.slots[join.host];
  if (place.caller && place.founder != join.token)
    return refuse(id, true, fmt::format("another launcher was also started with --host-index {}", join.host));
  seat(id, join.host);
  place.founder = join.token;
  catch_up(id);
  if (session_.taken < options_.hosts) return;

  // Every hub of a list comes to the same id.
  for (const Slot& each : session_.slots)
    session_.id = XXH3_64bits_withSeed(&each.founder, sizeof(Token), session_.id) | 1;
  broadcast(hub_status());
  broadcast(Begin{session_.id});
}

void Hub::contest(ConnectionId id, const Caller& caller) {
  const HostIndex host = caller.join.host;
  const std::optional<ConnectionId> holder = session_.slots[host].caller;
  if (holder && callers_.at(*holder).join.token != caller.join.token) {
    const ConnectionId older = callers_.at(*holder).born < caller.born ? *holder : id;
    refuse(older, true, fmt::format("another launcher has taken over as host {}", host));
    if (older == id) return;
  }
  seat(id, host);
  catch_up(id);
}

void Hub::seat(ConnectionId id, HostIndex host) {
  Slot& place = session_.slots[host];
  if (place.caller)
    callers_.erase(*place.caller);  // the same launcher, on a connection that it has given up
  else
    ++session_.taken;
  place = {.caller = id, .founder = place.founder, .patience = kTicksToRedial};
}

void Hub::unseat(ConnectionId id) {
  if (!seated(id)) return;
  session_.slots[callers_.at(id).join.host].caller.reset();
  --session_.taken;
}

void Hub::refuse(ConnectionId id, bool final, std::string reason) {
  unseat(id);
  callers_.erase(id);
  send(id, Refusal{final, std::move(reason)});
}

void Hub::catch_up(ConnectionId id) {
  for (const Gathering& gathering : session_.gatherings)
    if (gathering.absence) send(id, *gathering.absence);
  if (const auto& ending = session_.outcome.first()) send(id, End{*ending});
  if (!session_.lost.empty()) send(id, Lost{session_.lost});
  if (session_.finished) send(id, Done{});
}

void Hub::tick() {
  if (session_.id == 0 || session_.finished || session_.outcome.first()) return;
  std::vector<HostIndex> lost;
  for (HostIndex host = 0; host < options_.hosts; ++host) {
    Slot& place = session_.slots[host];
    if (place.caller || place.done) continue;
    place.patience = std::max(place.patience - 1, -1);
    if (place.patience < 0) lost.push_back(host);
  }
  if (std::exchange(session_.lost, lost) != lost) broadcast(Lost{lost});
  check_finished();
  for (const auto& [id, caller] : callers_)
    if (!seated(id)) ask_about(caller.join.host);
}

// A different launcher each time, since any of them may be dead or cut off.
void Hub::ask_about(HostIndex host) {
  for (HostIndex tries = 0; tries < options_.hosts; ++tries) {
    next_asked_ = (next_asked_ + 1) % options_.hosts;
    const std::optional<ConnectionId> asked = session_.slots[next_asked_].caller;
    if (asked && next_asked_ != host) return send(*asked, Vacancy{host});
  }
}

void Hub::check_finished() {
  for (const Slot& place : session_.slots)
    if (!place.done && place.patience >= 0) return;
  if (!std::exchange(session_.finished, true)) broadcast(Done{});
}

void Hub::check_heard() {
  if (!session_.outcome.first()) return;
  for (const Slot& place : session_.slots)
    if (place.caller && !place.heard) return;
  if (!std::exchange(session_.all_heard, true)) broadcast(Heard{});
}

void Hub::on(ConnectionId id, Gather& part) {
  Gathering& gathering = session_.gatherings[static_cast<size_t>(part.topic)];
  if (gathering.last && gathering.last->round == part.round) return send(id, *gathering.last);
  if (part.round < gathering.round) return;
  if (part.round > gathering.round) gathering.parts.clear();  // another hub completed it
  gathering.round = part.round;
  gathering.parts[callers_.at(id).join.host] = std::move(part.bytes);
  if (gathering.parts.size() < options_.hosts) return;

  Gather whole{part.topic, part.round};
  for (const auto& [host, bytes] : std::exchange(gathering.parts, {}))
    whole.bytes.insert(whole.bytes.end(), bytes.begin(), bytes.end());
  gathering.last = whole;
  broadcast(std::move(whole));
}

void Hub::on(ConnectionId /*id*/, Offer& offer) {
  for (const auto& [id, caller] : callers_) {
    if (caller.join.host != offer.host || seated(id)) continue;
    send(id, hub_status());
    return send(id, std::move(offer));
  }
}

// Every host has the same news to give, so only the first of its kind is passed on.
void Hub::on(ConnectionId /*id*/, Absence& absence) {
  std::optional<Absence>& known = session_.gatherings[static_cast<size_t>(absence.topic)].absence;
  if (known && known->round <= absence.round) return;
  known = absence;
  broadcast(absence);
}

void Hub::on(ConnectionId /*id*/, Relay& relay) {
  if (relay.host >= options_.hosts) return;
  if (const std::optional<ConnectionId> caller = session_.slots[relay.host].caller) send(*caller, relay);
}

void Hub::on(ConnectionId /*id*/, Founder& founder) { broadcast(founder); }

void Hub::on(ConnectionId /*id*/, End& end) {
  if (session_.outcome.consider(end.ending)) broadcast(std::move(end));
}

void Hub::on(ConnectionId id, Heard& /*heard*/) {
  session_.slots[callers_.at(id).join.host].heard = true;
  check_heard();
}

void Hub::on(ConnectionId id, Done& /*done*/) {
  session_.slots[callers_.at(id).join.host].done = true;
  check_finished();
}

HubStatus Hub::hub_status() const {
  HubStatus hub_status{token_, options_.host_index, address_, session_.id};
  if (session_.id != 0) return hub_status;
  hub_status.missing = options_.hosts - session_.taken;
  for (HostIndex host = 0; host < options_.hosts && hub_status.first_missing.size() < kMostNamed; ++host)
    if (!session_.slots[host].caller) hub_status.first_missing.push_back(host);
  return hub_status;
}

void Hub::broadcast(Message message) {
  Delivery& delivery = deliveries_.emplace_back(Delivery{.message = std::move(message)});
  for (const Slot& place : session_.slots)
    if (place.caller) delivery.to.push_back(*place.caller);
}

}  // namespace halyard::launcher::rendezvous
