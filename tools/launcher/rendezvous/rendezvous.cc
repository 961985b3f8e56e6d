#include "launcher/rendezvous/rendezvous.h"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/wording.h"
#include "path/interfaces.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr Duration kQuietWait = 10s;
constexpr Duration kLinger = 1s;

}  // namespace

Rendezvous::Rendezvous(Loop& loop, const JobOptions& options, const Settings& settings, Listener& listener)
    : loop_(loop), options_(options), listener_(listener), secret_(settings.secret) {
  if (options.hosts == 1) {
    alone_.set(0s, [this] { listener_.on_begin(loopback_address(), std::nullopt); });
    return;
  }
  for (HubAddress& hub_address : parse_hub_addresses(options.rendezvous))
    clients_.emplace_back(loop, std::move(hub_address), secret_, options, token_, static_cast<Owner&>(*this));
  reminder_.set(kQuietWait, [this] { listener_.on_remark("still waiting: " + hold_up()); });
  deadline_.set(settings.startup_timeout, [this, timeout = in_seconds(settings.startup_timeout)] {
    const std::string reason = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): {}", timeout, hold_up());
    announce({.text = reason});
    abandon(reason);
  });
}

std::string Rendezvous::hold_up() const {
  for (const HubClient& client : clients_) {
    const std::optional<HubStatus>& hub_status = client.hub_status();
    if (!client.attached() || !hub_status) continue;
    if (hub_status->session == 0)
      return name_some("host", hub_status->first_missing, hub_status->missing) + " did not turn up";
    return fmt::format("a job is already running there, and is not waiting for a new host {}", options_.host_index);
  }
  return clients_.front().trouble();
}

void Rendezvous::abandon(std::string reason) {
  listener_.on_ending({.kind = Ending::Kind::kAbort, .text = std::move(reason)});
}

Join Rendezvous::join() const {
  const auto age = std::min<int64_t>((now() - born_) / 1ms, UINT32_MAX);
  return {options_.ranks,
          options_.hosts,
          options_.host_index,
          token_,
          session_,
          static_cast<uint32_t>(age),
          digest_of_work(options_.work)};
}

void Rendezvous::on_connected(HubClient& client) {
  client.send(join());
  for (const Progress& each : progress_) {
    if (each.part) client.send(*each.part);
    if (each.absence) client.send(*each.absence);
  }
  if (done_) client.send(Done{});
}

void Rendezvous::on_message(HubClient& client, Message& message) {
  if (const Refusal* refusal = std::get_if<Refusal>(&message)) {
    if (refusal->final) abandon(refusal->reason);
  } else if (const Begin* start = std::get_if<Begin>(&message)) {
    begin(client, start->session, std::nullopt);
  } else if (Offer* running = std::get_if<Offer>(&message)) {
    const SessionId session = running->session;
    if (std::ssize(running->endpoints) == options_.ranks) begin(client, session, std::move(*running));
  } else if (const Vacancy* vacancy = std::get_if<Vacancy>(&message)) {
    if (vacancy->host < options_.hosts) offer(client, vacancy->host);
  } else if (const Gather* whole = std::get_if<Gather>(&message)) {
    complete(*whole);
  } else if (const Absence* absence = std::get_if<Absence>(&message)) {
    if (note(*absence)) listener_.on_absence();
  } else if (const Relay* relay = std::get_if<Relay>(&message)) {
    if (options_.block_of(options_.host_index).holds(relay->process.rank) && relay->cause < HALYARD_CAUSE_LEFT)
      listener_.on_relayed(relay->job, {relay->process, static_cast<halyard_cause>(relay->cause)}, relay->witness);
  } else if (const Founder* founder = std::get_if<Founder>(&message)) {
    listener_.on_founder(*founder);
  } else if (const End* end = std::get_if<End>(&message)) {
    listener_.on_ending(end->ending);
    client.send(Heard{});
  } else if (std::holds_alternative<Heard>(message)) {
    all_heard_ = true;
    listener_.on_all_heard();
  }
}

void Rendezvous::on_changed() {
  if (session_ != 0) return listener_.on_hosts_lost();
  if (std::ranges::all_of(clients_, &HubClient::wrong_secret)) abandon(clients_.front().trouble());
}

void Rendezvous::begin(const HubClient& client, SessionId session, std::optional<Offer> running) {
  if (session_ != 0) return;
  session_ = session;
  deadline_.cancel();
  reminder_.cancel();
  if (running) progress(Topic::kEndpoints).round = running->next_round;
  send(join());
  // A launcher on the hub's own machine may have come by loopback while the others could not.
  const IpAddress outside = client.hub_status().value_or(HubStatus{}).address;
  const IpAddress local = client.local_address();
  listener_.on_begin(is_loopback(local) && !outside.empty() ? outside : local, std::move(running));
}

void Rendezvous::offer(HubClient& client, HostIndex host) {
  std::optional<Offer> offer = listener_.offer_for(host);
  if (!offer) return;
  offer->host = host;
  offer->session = session_;
  offer->next_round = progress(Topic::kEndpoints).round;
  client.send(*offer);
}

void Rendezvous::contribute(Topic topic, Bytes part) {
  Progress& state = progress(topic);
  send(state.part.emplace(Gather{topic, state.round, std::move(part)}));
  if (options_.hosts > 1) return;
  alone_.set(0s, [this] {
    for (const Progress& each : progress_)
      if (const std::optional<Gather> whole = each.part) complete(*whole);
  });
}

void Rendezvous::complete(const Gather& whole) {
  Progress& state = progress(whole.topic);
  if (!state.part || whole.round != state.round) return;
  state.part.reset();
  ++state.round;
  listener_.on_gathered(whole.topic, whole.bytes);
}

void Rendezvous::excuse(Rank rank) {
  for (const Topic topic : {Topic::kEndpoints, Topic::kPmi}) {
    const Progress& state = progress(topic);
    const Absence absence{topic, state.round + state.part.has_value(), rank};
    if (note(absence)) send(absence);
  }
}

bool Rendezvous::note(const Absence& absence) {
  std::optional<Absence>& known = progress(absence.topic).absence;
  if (known && known->round <= absence.round) return false;
  known = absence;
  return true;
}

std::optional<Rank> Rendezvous::absent(Topic topic) const {
  const Progress& state = progress_[static_cast<size_t>(topic)];
  if (!state.absence || state.absence->round > state.round) return std::nullopt;
  return state.absence->rank;
}

std::vector<HostIndex> Rendezvous::hosts_lost() const {
  std::map<HostIndex, ptrdiff_t> votes;  // of the hubs that are there
  for (const HubClient& client : clients_) {
    std::vector<HostIndex> hosts = client.hosts_lost();
    for (const HostIndex host : std::set(hosts.begin(), hosts.end())) votes[host] += client.attached();
  }
  const ptrdiff_t hubs = std::ranges::count_if(clients_, &HubClient::attached);
  std::vector<HostIndex> lost;
  for (const auto& [host, count] : votes)
    if (count == hubs && host < options_.hosts && host != options_.host_index) lost.push_back(host);
  return lost;
}

// Every host hears a verdict, so only a few pass it on: a hub's own, and those that follow the rank's by a power of
// two.
void Rendezvous::note_verdict(JobId job, const Verdict& verdict, Identity witness) {
  const HostIndex host = options_.host_of(verdict.process.rank);
  const HostIndex distance = (options_.host_index + options_.hosts - host) % options_.hosts;
  const bool needs_telling = distance != 0 && verdict.cause != HALYARD_CAUSE_EXITED;
  for (HubClient& client : clients_) {
    if (needs_telling && (client.server() || std::has_single_bit(distance)))
      client.send(Relay{host, job, verdict.process, verdict.cause, witness});
    if (const std::optional<HubStatus>& hub_status = client.hub_status(); hub_status && hub_status->hub_host == host)
      client.doubt();
  }
}

void Rendezvous::announce(const Ending& ending) { send(End{ending}); }

bool Rendezvous::all_heard() const { return all_heard_ || std::ranges::none_of(clients_, &HubClient::connected); }

void Rendezvous::stop_redialling() {
  for (HubClient& client : clients_) client.stop_redialling();
}

void Rendezvous::report_done() {
  done_ = true;
  send(Done{});
}

// A host that one hub has lost may still be at work through another. One that is done may never call the other.
bool Rendezvous::finished() const {
  return std::ranges::any_of(clients_, &HubClient::all_done) ||
         std::ranges::all_of(clients_, [](const HubClient& each) { return each.finished() || !each.attached(); });
}

// The diallers go first, since what they say may have to pass through this launcher's own hub.
void Rendezvous::leave() {
  const auto linger = [&](auto&& gone) {
    const Time limit = now() + kLinger;
    while (!std::ranges::all_of(clients_, gone) && now() < limit) loop_.run_once(limit);
  };
  for (HubClient& client : clients_) {
    client.hang_up();
    if (Server* server = client.server()) server->stop_listening();
  }
  linger([](HubClient& client) { return !client.connected(); });
  for (HubClient& client : clients_)
    if (Server* server = client.server()) server->finish();
  linger([](HubClient& client) { return !client.server() || client.server()->idle(); });
}

void Rendezvous::send(const Message& message) {
  for (HubClient& client : clients_) client.send(message);
}

}  // namespace halyard::launcher::rendezvous
