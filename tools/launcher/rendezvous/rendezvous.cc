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
  for (Endpoint& endpoint : parse_endpoints(options.rendezvous))
    diallers_.emplace_back(loop, std::move(endpoint), secret_, options, token_, static_cast<Owner&>(*this));
  reminder_.set(kQuietWait, [this] { listener_.on_remark("still waiting: " + hold_up()); });
  deadline_.set(settings.startup_timeout, [this, timeout = in_seconds(settings.startup_timeout)] {
    const std::string reason = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): {}", timeout, hold_up());
    announce({.text = reason});
    abandon(reason);
  });
}

std::string Rendezvous::hold_up() const {
  for (const Dialler& dialler : diallers_) {
    const std::optional<Roll>& roll = dialler.roll();
    if (!dialler.attached() || !roll) continue;
    if (roll->meeting == 0) return name_some("host", roll->first_missing, roll->missing) + " did not turn up";
    return fmt::format("a job is already running there, and is not waiting for a new host {}", options_.host_index);
  }
  return diallers_.front().trouble();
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
          meeting_,
          static_cast<uint32_t>(age),
          digest_of_work(options_.work)};
}

void Rendezvous::on_connected(Dialler& dialler) {
  dialler.send(join());
  for (const Progress& each : progress_) {
    if (each.part) dialler.send(*each.part);
    if (each.absence) dialler.send(*each.absence);
  }
  if (done_) dialler.send(Done{});
}

void Rendezvous::on_message(Dialler& dialler, Message& message) {
  if (const Refusal* refusal = std::get_if<Refusal>(&message)) {
    if (refusal->final) abandon(refusal->reason);
  } else if (const Begin* start = std::get_if<Begin>(&message)) {
    begin(dialler, start->meeting, std::nullopt);
  } else if (Offer* running = std::get_if<Offer>(&message)) {
    const MeetingId meeting = running->meeting;
    if (std::ssize(running->cards) == options_.ranks) begin(dialler, meeting, std::move(*running));
  } else if (const Vacancy* vacancy = std::get_if<Vacancy>(&message)) {
    if (vacancy->host < options_.hosts) offer(dialler, vacancy->host);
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
    dialler.send(Heard{});
  } else if (std::holds_alternative<Heard>(message)) {
    all_heard_ = true;
    listener_.on_all_heard();
  }
}

void Rendezvous::on_changed() {
  if (meeting_ != 0) return listener_.on_hosts_lost();
  if (std::ranges::all_of(diallers_, &Dialler::wrong_secret)) abandon(diallers_.front().trouble());
}

void Rendezvous::begin(const Dialler& dialler, MeetingId meeting, std::optional<Offer> running) {
  if (meeting_ != 0) return;
  meeting_ = meeting;
  deadline_.cancel();
  reminder_.cancel();
  if (running) progress(Topic::kCards).round = running->next_round;
  send(join());
  // A launcher on the hub's own machine may have come by loopback while the others could not.
  const Ipv4 outside = dialler.roll().value_or(Roll{}).address;
  const Ipv4 local = dialler.local_address();
  listener_.on_begin(is_loopback(local) && outside != 0 ? outside : local, std::move(running));
}

void Rendezvous::offer(Dialler& dialler, HostIndex host) {
  std::optional<Offer> offer = listener_.offer_for(host);
  if (!offer) return;
  offer->host = host;
  offer->meeting = meeting_;
  offer->next_round = progress(Topic::kCards).round;
  dialler.send(*offer);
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
  for (const Topic topic : {Topic::kCards, Topic::kPmi}) {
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
  for (const Dialler& dialler : diallers_) {
    std::vector<HostIndex> hosts = dialler.hosts_lost();
    for (const HostIndex host : std::set(hosts.begin(), hosts.end())) votes[host] += dialler.attached();
  }
  const ptrdiff_t hubs = std::ranges::count_if(diallers_, &Dialler::attached);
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
  for (Dialler& dialler : diallers_) {
    if (needs_telling && (dialler.server() || std::has_single_bit(distance)))
      dialler.send(Relay{host, job, verdict.process, verdict.cause, witness});
    if (const std::optional<Roll>& roll = dialler.roll(); roll && roll->hub_host == host) dialler.doubt();
  }
}

void Rendezvous::announce(const Ending& ending) { send(End{ending}); }

bool Rendezvous::all_heard() const { return all_heard_ || std::ranges::none_of(diallers_, &Dialler::connected); }

void Rendezvous::stop_redialling() {
  for (Dialler& dialler : diallers_) dialler.stop_redialling();
}

void Rendezvous::report_done() {
  done_ = true;
  send(Done{});
}

// A host that one hub has lost may still be at work through another. One that is done may never call the other.
bool Rendezvous::finished() const {
  return std::ranges::any_of(diallers_, &Dialler::all_done) ||
         std::ranges::all_of(diallers_, [](const Dialler& each) { return each.finished() || !each.attached(); });
}

// The diallers go first, since what they say may have to pass through this launcher's own hub.
void Rendezvous::leave() {
  const auto linger = [&](auto&& gone) {
    const Time limit = now() + kLinger;
    while (!std::ranges::all_of(diallers_, gone) && now() < limit) loop_.turn(limit);
  };
  for (Dialler& dialler : diallers_) {
    dialler.hang_up();
    if (Server* server = dialler.server()) server->stop_listening();
  }
  linger([](Dialler& dialler) { return !dialler.connected(); });
  for (Dialler& dialler : diallers_)
    if (Server* server = dialler.server()) server->finish();
  linger([](Dialler& dialler) { return !dialler.server() || dialler.server()->idle(); });
}

void Rendezvous::send(const Message& message) {
  for (Dialler& dialler : diallers_) dialler.send(message);
}

}  // namespace halyard::launcher::rendezvous
