#include "launcher/rendezvous/rendezvous.h"

#include <fmt/format.h>

#include <algorithm>

#include "launcher/thresholds.h"
#include "launcher/wording.h"
#include "path/interfaces.h"

namespace halyard::launcher::rendezvous {
namespace {

constexpr Duration kQuietWait = 10s;               // before telling the user why nothing has started
constexpr Duration kLinger = 1s;                   // for each of the two steps of leaving
constexpr Duration kTimeToTellCallers = 3s;        // longer than a pause or a cut that is no failure
constexpr Duration kTimeForHubsToLoseHosts = 35s;  // a server drops a caller after 30 s of silence

}  // namespace

Rendezvous::Rendezvous(Loop& loop, const Self& self, Listener& listener)
    : loop_(loop), self_(self), listener_(listener), secret_(self.settings.secret) {
  if (self.options.hosts == 1) {
    alone_.set(0s, [this] { listener_.on_begin(loopback_address(), true); });
    return;
  }
  for (HubAddress& address : parse_hub_addresses(self.options.rendezvous))
    clients_.emplace_back(loop, std::move(address), HubClient::Kind::kListed, secret_, self,
                          static_cast<Owner&>(*this));
  reminder_.set(kQuietWait, [this] { listener_.on_remark("still waiting: " + reason_for_waiting()); });
  limit_wait();
  if (note_.inherited().are_majority()) hold_back();
}

void Rendezvous::hold_back() {
  earlier_job_.emplace(loop_, self_, secret_, note_.inherited(), [this] {
    earlier_job_.reset();
    explainer_.cancel();
    rejoin();
  });
  explainer_.set(kBeforeExplaining, [this] {
    listener_.on_remark(fmt::format(
        "a job with this command and secret had moved to other machines, and may still run there; waiting up to {:g}s "
        "(HALYARD_REJOIN_TIMEOUT) to hear of it. If it has ended, start again with a new secret, or without {}",
        in_seconds(self_.settings.rejoin_timeout), note_.path().native()));
  });
}

void Rendezvous::limit_wait() {
  deadline_.set(self_.settings.startup_timeout, [this] {
    const std::string reason = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): {}",
                                           in_seconds(self_.settings.startup_timeout), reason_for_waiting());
    announce({.text = reason});
    abandon(reason);
  });
}

std::string Rendezvous::reason_for_waiting() const {
  for (const HubClient& client : clients_) {
    const std::optional<HubStatus>& status = client.hub_status();
    if (!client.attached() || !status) continue;
    if (status->session != 0 && self_.host == kNoHost) return "the job that is running there is ending";
    if (status->session != 0)
      return fmt::format("a job is already running there, and is not waiting for a new host {}", self_.host);
    if (status->held_back_by != kNoHost)
      return fmt::format("host {} has yet to hear whether an earlier job is still running", status->held_back_by);
    const std::string missing = name_some("host", status->first_missing, status->missing);
    if (status->refusal.empty()) return missing + " did not turn up";
    return fmt::format("{} did not join, and a launcher was refused: {}", missing, status->refusal);
  }
  return clients_.front().trouble();
}

void Rendezvous::abandon(std::string reason) {
  listener_.on_ending({.kind = Ending::Kind::kAbort, .text = std::move(reason)});
}

void Rendezvous::rejoin() {
  done_.reset();
  send(make_join());
}

void Rendezvous::set_cut_off(bool cut_off) {
  if (std::exchange(cut_off_, cut_off) != cut_off) rejoin();
}

void Rendezvous::set_starting(Starting::Phase phase) {
  if (std::exchange(phase_, phase) != phase) give_sign_of_life();
}

void Rendezvous::give_sign_of_life() {
  send(Starting{phase_});
  started_at_ = now();
  if (phase_ == Starting::Phase::kOver) return starting_.cancel();
  // Nor does anything else watch the hubs' own hosts, once a rank here waits for the others.
  const bool waits = progress(Topic::kEndpoints).part || phase_ == Starting::Phase::kJoining;
  if (waits && self_.options.hosts <= kMostHostsOnSmallNetwork && self_.settings.failure_timeout != 0s)
    for (HubClient& client : clients_) client.doubt();
  starting_.set(kStartingInterval, [this] { give_sign_of_life(); });
}

Join Rendezvous::make_join() const {
  Join join = join_of(self_, session_);
  join.cut_off = cut_off_;
  join.holds_back = earlier_job_.has_value();
  return join;
}

void Rendezvous::on_connected(HubClient& client) {
  client.send(make_join());
  for (const Progress& each : progress_) {
    if (each.part) client.send(*each.part);
    if (each.absence) client.send(*each.absence);
  }
  if (!given_up_.ranks.empty()) client.send(given_up_);
  if (job_has_subgroups_) client.send(HasSubgroups{});
  if (loss_) client.send(*loss_);
  if (finalized_) client.send(*finalized_);
  if (done_) client.send(*done_);
  if (leaving_) client.send(*leaving_);
}

void Rendezvous::on_message(HubClient& client, Message& message) {
  if (const Refusal* refusal = std::get_if<Refusal>(&message)) {
    if (refusal->final) abandon(refusal->reason);
  } else if (const HubStatus* status = std::get_if<HubStatus>(&message)) {
    if (session_ == 0 && status->held_back_by != kNoHost) limit_wait();
    if (session_ == 0 && status->session != 0 && !search_.pending())
      search_.set(0s, [this] { look_for_running_job(); });
    // A launcher that has missed a change finds that out here, and asks the hub's own launcher for the placement.
    if (status->session == session_ && self_.placement && status->version > self_.placement->version()) {
      Routed news{self_.token, status->hub, 0, placement::Envelope{status->version, placement::Status{}}};
      deliver(client, news);
    }
  } else if (std::holds_alternative<Ping>(message)) {
    client.send(Ping{});
  } else if (const Begin* start = std::get_if<Begin>(&message)) {
    if (session_ == 0 && !start->founders.empty()) repeat_until_placed(*start);
    begin(client, start->session, self_.host != kNoHost);
  } else if (Routed* routed = std::get_if<Routed>(&message)) {
    deliver(client, *routed);
  } else if (const Gather* whole = std::get_if<Gather>(&message)) {
    complete(*whole);
  } else if (const Absence* absence = std::get_if<Absence>(&message)) {
    if (note(*absence)) listener_.on_absence();
  } else if (const Relay* relay = std::get_if<Relay>(&message)) {
    if (relay->cause < HALYARD_CAUSE_LEFT)
      listener_.on_relayed(relay->job, {relay->process, static_cast<halyard_cause>(relay->cause)}, relay->witness);
  } else if (const Founder* founder = std::get_if<Founder>(&message)) {
    listener_.on_founder(*founder);
  } else if (const GivenUp* given_up = std::get_if<GivenUp>(&message)) {
    listener_.on_given_up(given_up->ranks);
  } else if (std::holds_alternative<HasSubgroups>(message)) {
    job_has_subgroups_ = true;
  } else if (const FullSet* set = std::get_if<FullSet>(&message)) {
    full_set_spread_ = std::min(full_set_spread_.value_or(Duration::max()), Duration(set->spread));
  } else if (const Done* done = std::get_if<Done>(&message)) {
    outcome_.merge(*done);
    unfinished_ = client.hosts_lost();
  } else if (const Loss* loss = std::get_if<Loss>(&message)) {
    announce_loss(loss->text);
  } else if (const Finalized* finalized = std::get_if<Finalized>(&message)) {
    for (Server* server : servers()) server->pass_on(session_, *finalized);
    listener_.on_finalized(finalized->job);
  } else if (const End* end = std::get_if<End>(&message)) {
    if (const auto* known = self_.placement; known && known->version() > end->version && !known->index_of(end->from))
      return;
    for (Server* server : servers()) server->pass_on(session_, *end);
    has_heard_end_ = true;
    listener_.on_ending(end->ending);
    client.send(Heard{});
  } else if (std::holds_alternative<Heard>(message)) {
    all_heard_ = true;
    listener_.on_all_heard();
  }
}

void Rendezvous::on_changed() {
  if (session_ != 0) {
    call_backup_hubs_if_alone();
    advertise_backup_hub();
    return listener_.on_hosts_lost();
  }
  if (std::ranges::all_of(clients_, &HubClient::wrong_secret)) abandon(clients_.front().trouble());
}

// A new launcher knows only the address that it is given, so once the listed hubs are gone the user needs another.
void Rendezvous::advertise_backup_hub() {
  const auto own = backup_hubs_.find(self_.token);
  if (own == backup_hubs_.end() || advertised_ || done_ || !reconnecting_) return;
  const auto listed_end = std::next(clients_.begin(), std::ssize(clients_) - std::ssize(backup_hubs_));
  if (std::any_of(clients_.begin(), listed_end,
                  [](const HubClient& each) { return each.attached() || each.connected() || each.finished(); }))
    return;
  advertised_ = true;
  listener_.on_remark(fmt::format("nothing serves the rendezvous; a new spare can join with --rendezvous {}",
                                  own->second.client->address().text()));
}

void Rendezvous::begin(const HubClient& client, SessionId session, bool founder) {
  if (session_ != 0) return;
  session_ = session;
  reminder_.cancel();
  explainer_.cancel();
  earlier_job_.reset();
  watch_for_silence(now());
  // A launcher on the hub's own machine may have come by loopback while the others could not.
  const IpAddress outside = client.hub_status().value_or(HubStatus{}).address;
  const IpAddress local = client.local_address();
  if (founder) rejoin();
  listener_.on_begin(is_loopback(local) && !outside.empty() ? outside : local, founder);
}

// Every host of a large job would send every host's token, so there only the first few do.
void Rendezvous::repeat_until_placed(const Begin& beginning) {
  if (self_.placement || self_.host >= kMostHostsOnSmallNetwork) return;
  beginning_.set(kStartingInterval, [this, beginning] {
    if (!self_.placement) send(beginning);
    repeat_until_placed(beginning);
  });
}

// A launcher that asks for an index in a job that is already running joins it as a spare, but only if a holder answers.
// None does if the job replaces no ranks, or is ending: the launcher may then be meant for the next job.
void Rendezvous::look_for_running_job() {
  if (session_ != 0) return;
  send_to(placement::kAnyHolder, placement::Envelope{.body = placement::WantSnapshot{}});
  search_.set(kAttentionInterval, [this] { look_for_running_job(); });
}

// A launcher with no ranks has nobody to tell it that the job has gone. A hub forgets its session once no holder is
// left, but holders that have no ranks either can remain.
void Rendezvous::watch_for_silence(Time heard_at) {
  const auto has_job = [&](const HubClient& each) {
    return each.attached() && each.hub_status().value_or(HubStatus{}).session == session_;
  };
  const bool has_ranks = self_.host != kNoHost && (!self_.placement || self_.placement->runs_ranks(self_.host));
  if (has_ranks || (std::ranges::any_of(clients_, has_job) && hears_of_ranks())) heard_at = now();
  if (now() - heard_at > self_.settings.startup_timeout && !may_be_cut_off(heard_at))
    return abandon(fmt::format("this spare has heard nothing of the job for {:.0f}s", in_seconds(now() - heard_at)));
  deadline_.set(1s, [this, heard_at] { watch_for_silence(heard_at); });
}

bool Rendezvous::hears_of_ranks() const {
  if (!self_.placement) return true;
  const std::vector<HostIndex> lost = hosts_lost();
  for (HostIndex host = 0; host < self_.options.hosts; ++host)
    if (self_.placement->runs_ranks(host) && !std::ranges::binary_search(lost, host)) return true;
  return false;
}

bool Rendezvous::hears_half_of_job() const {
  if (!self_.placement || std::ranges::none_of(clients_, &HubClient::attached)) return false;
  size_t lost_ranks = 0;
  for (const HostIndex host : hosts_lost()) lost_ranks += self_.placement->ranks_on(host).size();
  return std::cmp_less_equal(2 * lost_ranks, self_.options.ranks);
}

bool Rendezvous::may_be_cut_off(Time out_of_touch_since) {
  const Duration timeout = self_.settings.rejoin_timeout;
  if (now() - out_of_touch_since >= timeout || std::ranges::all_of(clients_, &HubClient::connected) ||
      std::ranges::any_of(clients_, &HubClient::refused))
    return false;
  if (now() - out_of_touch_since > kTimeForHubsToLoseHosts && hears_half_of_job()) return false;
  if (std::exchange(remarked_on_cut_, out_of_touch_since) != out_of_touch_since)
    listener_.on_remark(fmt::format(
        "this machine is cut off from the job, and waits up to {:g}s (HALYARD_REJOIN_TIMEOUT) for the network",
        in_seconds(timeout)));
  return true;
}

void Rendezvous::send_to(Token to, PeerMessage body) { send(Routed{to, self_.token, ++sent_, std::move(body)}); }

void Rendezvous::deliver(HubClient& client, Routed& routed) {
  uint64_t& latest = latest_from_[routed.from];
  if (routed.sequence != 0 && routed.sequence <= latest) return;
  latest = std::max(latest, routed.sequence);
  const auto* envelope = std::get_if<placement::Envelope>(&routed.body);
  if (envelope && std::holds_alternative<placement::Snapshot>(envelope->body))
    begin(client, client.hub_status().value_or(HubStatus{}).session, false);
  if (envelope && session_ != 0) latest_version_ = std::max(latest_version_, envelope->version);
  delivering_ = &client;
  if (const auto& handler = handlers_[routed.body.index()]; handler && session_ != 0) handler(routed.from, routed.body);
  delivering_ = nullptr;
}

// A firewall is known to pass HALYARD_PORTS and the rendezvous's own port. The ranks and the status server come first
// in the former. The latter is not taken on loopback, where a launcher that serves the rendezvous may yet need it.
uint16_t Rendezvous::serve_backup_hub(const IpAddress& address) {
  PortRange ports = self_.settings.ports;
  if (ports.first != 0 && ports.last - ports.first <= self_.options.block_of(0).count) {
    if (is_loopback(address)) return 0;
    ports.first = ports.last = clients_.front().address().port;
  }
  try {
    BoundSocket listener = bind_socket(SOCK_STREAM, address, ports);
    backup_server_.emplace(loop_, std::move(listener.socket), secret_, self_);
    return listener.port;
  } catch (const Error&) {
    return 0;  // the other coordinators' hubs will have to do
  }
}

void Rendezvous::use_backup_hubs(std::span<const placement::Holder> holders) {
  for (auto& [token, hub] : backup_hubs_) {
    const bool wanted = std::ranges::count(holders, token, &placement::Holder::token) > 0;
    hub.unwanted_since = wanted ? kNever : std::min(hub.unwanted_since, now());
    if (!wanted && !backup_cleaner_.pending())
      backup_cleaner_.set(kBackupHubLinger, [this] { drop_unwanted_backup_hubs(); });
  }
  const bool is_coordinator = std::ranges::count(holders, self_.token, &placement::Holder::token) > 0;
  std::for_each_n(clients_.begin(), clients_.size() - backup_hubs_.size(),
                  [&](HubClient& listed) { listed.set_eager(is_coordinator); });
  for (const placement::Holder& holder : holders) {
    if (holder.hub_port == 0 || !reconnecting_ || backup_hubs_.contains(holder.token)) continue;
    HubAddress address{address_text(holder.hub_address), static_cast<uint16_t>(holder.hub_port)};
    backup_hubs_[holder.token].client =
        clients_.emplace(clients_.end(), loop_, std::move(address), HubClient::Kind::kBackup, secret_, self_,
                         static_cast<Owner&>(*this));
    // The delay is the same for every hub, so that launchers which have called one new hub have it in common.
    if (const HostIndex hosts = self_.options.hosts; hosts > kMostHostsOnSmallNetwork && !is_coordinator)
      clients_.back().call_first_after(kBackupHubCallGap * (self_.token % hosts));
  }
  call_backup_hubs_if_alone();
}

void Rendezvous::call_backup_hubs_if_alone() {
  if (std::ranges::any_of(clients_, &HubClient::seems_well)) return;
  for (HubClient& client : clients_) client.call_first_after(0s);
}

// While no hub answers, this launcher's placement may be out of date, and so may its idea of which hubs are wanted.
void Rendezvous::drop_unwanted_backup_hubs() {
  const bool is_in_touch = std::ranges::any_of(clients_, &HubClient::seems_well);
  for (auto hub = backup_hubs_.begin(); hub != backup_hubs_.end();) {
    const Time since = hub->second.unwanted_since;
    if (since != kNever && now() - since >= kBackupHubLinger && is_in_touch) {
      clients_.erase(hub->second.client);
      hub = backup_hubs_.erase(hub);
      continue;
    }
    if (since != kNever) backup_cleaner_.set(kBackupHubLinger, [this] { drop_unwanted_backup_hubs(); });
    ++hub;
  }
}

void Rendezvous::shorten_timeouts() {
  for (HubClient& client : clients_) client.shorten_timeouts();
}

void Rendezvous::contribute(Topic topic, Bytes part, size_t ranks) {
  Progress& state = progress(topic);
  send(state.part.emplace(
      Gather{topic, state.round, std::move(part), static_cast<uint32_t>(ranks), handover_for(topic)}));
  if (self_.options.hosts > 1) return;
  alone_.set(0s, [this] {
    for (const Progress& each : progress_)
      if (const std::optional<Gather> whole = each.part) complete(*whole);
  });
}

placement::Version Rendezvous::handover_for(Topic topic) const {
  if (topic != Topic::kEndpoints || next_round(topic) != 0) return 0;
  placement::Version latest = placement::kFirstVersion;
  for (HostIndex host = 0; self_.placement && host < self_.options.hosts; ++host)
    latest = std::max(latest, self_.placement->holder(host).since);
  return latest;
}

bool Rendezvous::renew_endpoints() {
  std::optional<Gather>& part = progress(Topic::kEndpoints).part;
  if (!part || part->handover >= handover_for(Topic::kEndpoints)) return false;
  part->handover = handover_for(Topic::kEndpoints);
  send(*part);
  return true;
}

void Rendezvous::complete(const Gather& whole) {
  Progress& state = progress(whole.topic);
  // A spare that had to ask for the first placement would be left with no hub if this one were lost first.
  const bool is_wanted = state.part || (whole.topic == Topic::kLaunchers && session_ != 0 && !self_.placement);
  if (!is_wanted || whole.round != state.round || (state.part && state.part->handover != whole.handover)) return;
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
    if (count == hubs && host < self_.options.hosts && host != self_.host) lost.push_back(host);
  return lost;
}

std::set<HostIndex> Rendezvous::hosts_lost_unwatched(bool ranks_have_met) const {
  std::set<HostIndex> lost;
  for (const HubClient& client : clients_) {
    std::vector<HostIndex> hosts = ranks_have_met ? client.hosts_lost_while_starting() : client.hosts_lost();
    // No hub says that its own host was starting.
    if (starting_.pending() || now() < started_at_ + kWaitForSpare)
      hosts.push_back(client.lost_hub().value_or(kNoHost));
    for (const HostIndex host : hosts)
      if (host < self_.options.hosts && host != self_.host) lost.insert(host);
  }
  return lost;
}

// Every host hears a verdict, so only a few pass it on: one that serves the rendezvous, and those whose index follows
// the failed rank's host by a power of two.
void Rendezvous::note_verdict(JobId job, const Verdict& verdict, Identity witness) {
  const HostIndex host = self_.host_of(verdict.process.rank);
  const HostIndex distance = (self_.host + self_.options.hosts - host) % self_.options.hosts;
  const bool needs_telling = distance != 0 && verdict.cause != HALYARD_CAUSE_EXITED;
  for (HubClient& client : clients_) {
    if (needs_telling && (client.server() || std::has_single_bit(distance)))
      client.send(Relay{host, job, verdict.process, verdict.cause, witness});
    if (const std::optional<HubStatus>& status = client.hub_status(); status && status->hub_host == host)
      client.doubt();
  }
}

void Rendezvous::announce_given_up(Rank rank) {
  given_up_.ranks.push_back(rank);
  send(GivenUp{{rank}});
}

void Rendezvous::announce(const Ending& ending) {
  send(End{ending, self_.token, self_.placement ? self_.placement->version() : placement::kNoVersion});
}

void Rendezvous::announce(const Finalized& finalized) {
  if (!finalized_ || finalized_->job != finalized.job) send(finalized_.emplace(finalized));
}

// Every launcher repeats it to every hub, so that it outlives the host that it comes from.
void Rendezvous::announce_loss(std::string text) {
  if (!loss_) send(loss_.emplace(Loss{std::move(text)}));
}

void Rendezvous::announce_subgroup() {
  if (!std::exchange(job_has_subgroups_, true)) send(HasSubgroups{});
}

bool Rendezvous::all_heard() const { return all_heard_ || std::ranges::none_of(clients_, &HubClient::connected); }

void Rendezvous::stop_reconnecting() {
  reconnecting_ = false;
  for (HubClient& client : clients_) client.stop_reconnecting();
}

void Rendezvous::report_done(Done done) {
  was_ever_done_ = true;
  send(done_.emplace(std::move(done)));
}

bool Rendezvous::all_done() const { return clients_.empty() || std::ranges::any_of(clients_, &HubClient::all_done); }

bool Rendezvous::serves_hub() const {
  return backup_hubs_.contains(self_.token) || std::ranges::any_of(clients_, &HubClient::serves);
}

std::vector<Server*> Rendezvous::servers() {
  std::vector<Server*> servers;
  if (backup_server_) servers.push_back(&*backup_server_);
  for (HubClient& client : clients_)
    if (Server* server = client.server()) servers.push_back(server);
  return servers;
}

// A host that one hub has lost may still be at work through another. One that is done may never call the other. The
// hubs' own launchers may reach more hubs than this one does, so it waits for them to leave, with their last word.
bool Rendezvous::finished() const {
  if (!done_ && std::ranges::none_of(clients_, &HubClient::finished)) return false;
  return all_done() || std::ranges::all_of(clients_, [&](const HubClient& each) {
           return !each.attached() || (each.finished() && (serves_hub() || !each.connected()));
         });
}

std::string Rendezvous::loss() const {
  Done known = outcome_;
  if (done_) known.merge(*done_);
  if (loss_) known.merge({loss_->text});
  if (!known.loss.empty() || all_done()) return known.loss;
  const std::vector<HostIndex> lost = unfinished_.empty() ? hosts_lost() : unfinished_;
  return lost.empty() ? "lost touch with the other hosts before their ranks were known to have ended well"
                      : describe_lost_hosts(lost);
}

// A launcher that does not hear that every host is done must assume a loss, so the hubs here stay until it has. Then
// the clients go first, since what they say may have to pass through this launcher's own hubs.
void Rendezvous::leave() {
  const auto linger = [&](auto&& gone, Duration longest = kLinger) {
    const Time limit = now() + longest;
    while (!gone() && now() < limit) loop_.run_once(limit);
  };
  stop_reconnecting();
  leaving_ = all_done() ? Leaving{1, loss()} : Leaving{};
  earlier_job_.reset();
  if (session_ != 0 && (has_heard_end_ || all_done())) note_.remove();
  send(*leaving_);
  if (all_done()) {
    for (Server* server : servers()) server->note_all_done(session_, Done{loss()});
    linger([&] { return std::ranges::none_of(servers(), &Server::has_callers_to_tell); }, kTimeToTellCallers);
  }
  for (HubClient& client : clients_) client.hang_up();
  for (Server* server : servers()) server->stop_listening();
  linger([&] { return std::ranges::none_of(clients_, &HubClient::connected); });
  for (Server* server : servers()) server->finish();
  linger([&] { return std::ranges::all_of(servers(), &Server::idle); });
}

void Rendezvous::send(const Message& message) {
  if (clients_.empty()) return;
  const Encoded bytes = std::make_shared<Bytes>(encode(message));
  for (HubClient& client : clients_) client.send(bytes);
}

}  // namespace halyard::launcher::rendezvous
