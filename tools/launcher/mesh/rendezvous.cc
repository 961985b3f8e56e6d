#include "launcher/mesh/rendezvous.h"

#include <fmt/format.h>

#include <set>

#include "base/digest.h"
#include "launcher/core/wording.h"
#include "launcher/mesh/beacon.h"
#include "launcher/mesh/earlier_job.h"
#include "launcher/mesh/hub_client.h"
#include "launcher/mesh/job_note.h"
#include "path/interfaces.h"
#include "path/translation.h"

namespace halyard::launcher::mesh {
namespace {

constexpr Duration kQuietWait = 10s;  // before telling the user why nothing has started
constexpr Duration kQuietHold = 1s;   // the same, when the reason is a note
constexpr Duration kLinger = 1s;
constexpr Duration kWaitForRoster = 500ms;  // from one hub, once another says that the job has been founded
constexpr Duration kMeetingGap = 2s;        // before a latecomer is shown other members
constexpr Duration kRosterOverdue = 2s;
constexpr Duration kBeforeBackupHub = 2s;
constexpr Duration kNoteCheck = 1s;
constexpr ptrdiff_t kEagerKeepers = 2;

}  // namespace

class Rendezvous::State final : HubClient::Owner {
 public:
  State(Loop& loop, const Settings& settings, Mesh& mesh, const Terms& terms, const Applicant& self, Listener& listener)
      : loop_(loop),
        settings_(settings),
        mesh_(mesh),
        listener_(listener),
        join_{.fit = {terms.ranks, terms.hosts, digest(std::as_bytes(std::span(terms.work))), settings.failure_timeout,
                      settings.failure_timeout == 0s ? settings.rejoin_timeout : 0s, settings.sealing, terms.folder,
                      terms.inputs},
              .applicant = self},
        context_{loop,  Secret(settings.secret),         {}, mesh.reserved_descriptors(),
                 join_, [&mesh] { mesh.count_damage(); }} {
    if (terms.hosts == 1) {
      route_ = loopback_address();
      meeter_.set(0s, [this] { found(Roster{{join_.applicant}}); });
      return;
    }
    context_.short_start = terms.short_start;
    context_.most_without_heads = terms.most_without_heads;
    mesh.subscribe(Channel::kRoster, [this](Token /*head*/, ByteView message) {
      if (is_looking()) found(encoding::decode<Roster>(message));
    });
    join_.allows_missing = terms.allows_missing;
    impatience_.set(settings.startup_timeout / 2, [this] {
      join_.is_impatient = true;
      tell_hubs();
    });
    context_.advertised = advertised_address(settings);
    join_.network = network_identity(settings);
    context_.listed = parse_hub_addresses(terms.rendezvous);
    for (const HubAddress& address : context_.listed) clients_.emplace_back(context_, address, owner());
    reminder_.set(kQuietWait, [this] { listener_.on_remark("still waiting: " + reason_for_waiting()); });
    limit_wait();
    const std::string how_started = fmt::format("{} {} {}\n{}", terms.ranks, terms.hosts, terms.rendezvous, terms.work);
    keepers_note_.emplace(token(), context_.secret, how_started);
    beacon_.emplace(loop, context_.secret, how_started);
    join_.ended_keepers = keepers_note_->ended_keepers();
    if (self.asked_index == kNoHost || (self.restarts == 0 && !terms.short_start.is_pool))
      return;  // it could never found a job that outlives it
    note_.emplace(context_.secret, fmt::format("{} {} {} {}\n{}", terms.ranks, terms.hosts, self.asked_index,
                                               terms.rendezvous, terms.work));
    const std::optional<Membership>& noted = note_->inherited();
    if (noted) join_.suspected_job = noted->job;
    if (noted && noted->has_moved) hold_back(*noted, note_->path());
    beacon_->watch([this] { heed_beacon(); });
  }

  void follow(std::span<const Applicant> keepers) {
    if (is_over_ || job_ == 0) return;
    Membership& membership = become_member();
    membership.keepers.clear();
    for (const Applicant& keeper : keepers) membership.keepers.push_back(keeper.contact);
    const auto is_successor = [&](const Applicant& keeper) {
      return founders_.empty() ? keeper.asked_index == kNoHost : !founders_.contains(keeper.contact.token);
    };
    membership.has_moved = 2 * std::ranges::count_if(keepers, is_successor) > std::ssize(keepers);
    if (note_ && !membership.cut_off) note_->follow(membership, has_changed(keepers));
    const bool is_keeper = std::ranges::count(membership.keepers, token(), &Contact::token) > 0;
    if (keepers_note_) is_keeper ? keepers_note_->follow(membership, has_changed(keepers)) : keepers_note_->remove();
    tend_beacon(membership);
    if (note_ && membership.has_moved && !std::exchange(has_needed_note_, true)) watch_note(*note_);
    call_hubs(membership);
  }

  void watch_note(const JobNote& note) {
    if (note.error() == 0) return note_watcher_.set(kNoteCheck, [this, &note] { watch_note(note); });
    listener_.on_remark(
        fmt::format("warning: cannot note in {} that the job has moved to spares: {}; if this machine is started "
                    "again, give it --spare",
                    note.path().parent_path().native(), std::generic_category().message(note.error())));
  }

  void call_hubs(const Membership& membership) {
    using enum HubClient::Effort;
    const ptrdiff_t place =
        std::ranges::find(membership.keepers, token(), &Contact::token) - membership.keepers.begin();
    const bool is_keeper = place < std::ssize(membership.keepers);
    is_eager_ = is_keeper && place < kEagerKeepers;
    tell_hubs();
    for (HubClient& client : clients_)
      client.set_effort(is_eager_ ? kEager : (is_keeper || membership.cut_off || client.serves() ? kSteady : kNone));
  }

  void set_cut_off(bool cut_off) {
    if (!is_over_ && join_.membership && std::exchange(join_.membership->cut_off, cut_off) != cut_off) {
      tend_beacon(*join_.membership);
      call_hubs(*join_.membership);
    }
  }

  Token member_to_try() {
    const Running* shown = running();
    if (!shown || shown->job != job_ || shown->members.empty() || now() < next_try_) return kNoToken;
    next_try_ = now() + kMeetingGap;
    const Contact& member = shown->members[tries_++ % shown->members.size()];
    mesh_.learn(member);
    return member.token;
  }

  void announce_failure(int exit_status, const std::string& text) {
    if (!join_.membership) finish(join_.knows_running_job ? std::nullopt : std::optional(Ended{0, exit_status, text}));
  }

  void end_job(int exit_status, const std::string& text) {
    if (beacon_) beacon_->put_out();
    if (note_ && join_.membership) note_->remove();
    if (keepers_note_ && join_.membership && !join_.membership->has_moved) keepers_note_->remove();
    finish(join_.membership ? std::optional(Ended{job_, exit_status, text}) : std::nullopt);
  }

  void leave() {
    finish(std::nullopt);
    for (const Time end = now() + kLinger; now() < end && !std::ranges::all_of(clients_, &HubClient::idle);)
      loop_.run_once(end);
  }

  std::string translation;

 private:
  HubClient::Owner& owner() { return *this; }
  Token token() const { return join_.applicant.contact.token; }
  // A spare does not know the founders. Its note holds no job back, so it need not be exact.
  bool has_changed(std::span<const Applicant> keepers) const {
    const auto is_first = [&](const Applicant& each) {
      return !is_absent(each.contact.token) &&
             (join_.applicant.asked_index == kNoHost || founders_.contains(each.contact.token)) &&
             std::ranges::binary_search(context_.short_start.first_keepers, each.asked_index);
    };
    return std::ranges::count_if(keepers, is_first) < std::ssize(context_.short_start.first_keepers);
  }
  RosterTree tree() const { return RosterTree(join_.fit.hosts, context_.most_without_heads); }
  bool is_looking() const { return !is_over_ && !join_.membership; }

  void on_connected(HubClient& client) override {
    backup_.cancel();
    consider_route(client.local_address());
    if (!tell_hubs()) client.send(join_);
  }

  void on_message(HubClient& client, const Message& message) override {
    if (const SeenAt* seen = std::get_if<SeenAt>(&message))
      return note_translation(client.local_address(), seen->address);
    if (std::holds_alternative<Superseded>(message) && !std::exchange(is_superseded_, true))
      listener_.on_failure(1,
                           "an earlier job with this command, secret and rendezvous is still running; start these "
                           "hosts again to have them stand by for it");
    if (!is_looking()) return;
    if (const HubStatus* status = std::get_if<HubStatus>(&message)) {
      if (status->held_back_by != kNoHost) limit_wait();
      if (!status->address.empty()) consider_route(status->address);
    } else if (const Refusal* refusal = std::get_if<Refusal>(&message); refusal && refusal->final) {
      fail_alone(refusal->reason);
    } else if (const Roster* roster = std::get_if<Roster>(&message)) {
      found(*roster);
    } else if (const Ended* ended = std::get_if<Ended>(&message); ended && (ended->job || !join_.knows_running_job)) {
      finish(*ended);  // some who wait at another hub may not have called this one
      listener_.on_failure(ended->exit_status, ended->text);
    }
    review();
  }

  void on_disconnected() override {
    if (is_looking() && std::ranges::all_of(clients_, &HubClient::wrong_secret)) fail_alone(clients_.front().trouble());
    review();
    if (is_eager_ && !is_over_ && !backup_.pending() && clients_.size() == context_.listed.size() &&
        std::ranges::none_of(clients_, &HubClient::connected))
      backup_.set(kBeforeBackupHub, [this] { serve_backup_hub(); });
  }

  void on_error(const Error& error) override {
    if (is_looking()) fail_alone(error.what());
  }

  // That alone is no fault: the rendezvous may be behind a proxy, and the hosts still reach each other.
  void note_translation(const IpAddress& own, const IpAddress& seen) {
    if (!context_.advertised && own != seen && !seen.empty() && !is_loopback(own) && !is_loopback(seen))
      translation = describe_translation(own, seen);
  }

  // A machine's own name may resolve to loopback there. Its hub knows at which address the other machines came.
  void consider_route(const IpAddress& address) try {
    if (job_ != 0 || !(route_.empty() || (is_loopback(route_) && !is_loopback(address)))) return;
    route_ = address;
    join_.applicant.contact = mesh_.listen(address);
  } catch (const Error& error) {
    on_error(error);
  }

  // Returns whether there was any change to tell.
  bool tell_hubs() {
    Bytes encoded = encoding::encode(join_);
    if (encoded == told_) return false;
    told_ = std::move(encoded);
    for (HubClient& client : clients_) client.send(join_);
    return true;
  }

  JobId pledged() const {
    for (const HubClient& client : clients_)
      if (client.news().has_pledged) return client.news().proposal.job;
    return 0;
  }

  // If hubs differ, it keeps to the job that it has met.
  const Running* running() const {
    const Running* found = nullptr;
    for (const HubClient& client : clients_)
      if (const Running& each = client.news().running; each.job != 0 && (!found || each.job == job_)) found = &each;
    return found;
  }

  void review() {
    if (!is_looking()) return;
    const Running* shown = running();
    join_.knows_running_job = shown && shown->job != pledged();
    tell_hubs();
    if (!shown) {
      for (HubClient& client : clients_)
        if (const JobId job = client.news().proposal.job; job != 0 && (pledged() == 0 || pledged() == job))
          client.pledge();
      if (tree().has_heads())
        await_head();
      else if (job_ == 0 && pledged() != 0 && !doubter_.pending())
        doubter_.set(kRosterOverdue, [this] { await_call(); });
    } else if (shown->job != job_ && pledged() == 0) {
      come_late();
    } else if (!meeter_.pending() && (shown->job == job_ || shown->job == pledged())) {
      meeter_.set(shown->job == job_ ? kMeetingGap : kWaitForRoster, [this] { come_late(); });
    }
  }

  void found(const Roster& roster) {
    const JobId job = roster.job();
    const auto own =
        std::ranges::find(roster.founders, token(), [](const Applicant& each) { return each.contact.token; });
    if (own == roster.founders.end() || job == job_ || (pledged() != 0 && pledged() != job)) return;
    join_.applicant = *own;
    mesh_.join(job_ = job);
    for (const Applicant& founder : roster.founders) {
      mesh_.learn(founder.contact);
      founders_.insert(founder.contact.token);
    }
    for (const HostIndex index : tree().served_by(own->asked_index))
      if (const Token other = roster.founders.at(index).contact.token; !is_absent(other))
        mesh_.send(other, Channel::kRoster, encoding::encode(roster));
    if (context_.short_start.is_pool) name_absent(roster.founders);
    become_member();
    listener_.on_met(
        {.job = job, .self = *own, .route = route_, .founders = roster.founders, .has_spare = roster.has_spare});
    tell_hubs();
  }

  // In any other job the record says so.
  void name_absent(std::span<const Applicant> founders) {
    std::vector<HostIndex> absent;
    for (const Applicant& founder : founders)
      if (is_absent(founder.contact.token)) absent.push_back(founder.asked_index);
    if (!absent.empty())
      listener_.on_remark(name_some("host", absent, absent.size()) +
                          " did not turn up; the pool starts with the others");
  }

  // The hub may have failed when only some had the roster. A call that names the job shows that it was founded.
  void await_call() {
    const JobId job = pledged();
    if (job == 0 || job_ != 0) return;
    mesh_.join(job, [this, job](Token founder) { follow_caller(job, founder); });
  }

  void follow_caller(JobId job, Token founder) {
    if (!is_looking() || job_ != 0 || (pledged() != 0 && pledged() != job)) return;
    job_ = job;
    listener_.on_met({.job = job, .self = join_.applicant, .route = route_, .members = {founder}});
  }

  void await_head() {
    const JobId job = pledged();
    if (job == 0 || job_ != 0 || std::exchange(awaited_, job) == job) return;
    doubter_.cancel();
    mesh_.join(job, [this, job](Token founder) {
      if (!doubter_.pending()) doubt_roster(job, founder);
    });
  }

  // A latecomer is sent the whole record by a keeper, which thousands must not need. So it waits while a hub is there.
  void doubt_roster(JobId job, Token founder) {
    doubter_.set(kRosterOverdue,
                 [=, this] { pledged() == job ? doubt_roster(job, founder) : follow_caller(job, founder); });
  }

  void come_late() {
    const Running* shown = running();
    if (!shown || (pledged() != 0 && pledged() != shown->job)) return;
    std::vector<Token> members;
    std::ranges::transform(shown->members, std::back_inserter(members), &Contact::token);
    std::erase(members, token());
    if (shown->job == job_ && members == members_shown_) return;
    members_shown_ = members;
    mesh_.join(job_ = shown->job);
    for (const Contact& member : shown->members) mesh_.learn(member);
    mesh_.set_relays(members);
    listener_.on_met({.job = job_, .self = join_.applicant, .route = route_, .members = members});
  }

  Membership& become_member() {
    if (join_.membership) return *join_.membership;
    stop_looking();
    join_.ended_keepers.clear();
    return join_.membership.emplace(Membership{.job = job_});
  }

  void stop_looking() {
    for (Timer* timer : {&deadline_, &impatience_, &reminder_, &explainer_, &meeter_, &doubter_}) timer->cancel();
    earlier_job_.reset();
    if (beacon_) beacon_->stop_watching();
  }

  void finish(const std::optional<Ended>& ended) {
    if (std::exchange(is_over_, true)) return;
    stop_looking();
    backup_.cancel();
    for (HubClient& client : clients_) client.finish(ended);
  }

  void fail_alone(const std::string& reason) {
    finish(std::nullopt);
    listener_.on_failure(1, reason);
  }

  void hold_back(const Membership& noted, const std::string& path) {
    join_.suspects_earlier_job = true;
    earlier_job_.emplace(loop_, context_.secret, noted, settings_.rejoin_timeout, [this] {
      earlier_job_.reset();
      explainer_.cancel();
      join_.suspects_earlier_job = beacon_->is_seen();
      tell_hubs();
    });
    explainer_.set(kQuietHold, [this, path] {
      listener_.on_remark(fmt::format(
          "a job with this command and secret had moved to other machines, and may still run there; waiting up to "
          "{:g}s "
          "(HALYARD_REJOIN_TIMEOUT) to hear of it. If it has ended, start again with a new secret, or without {}",
          in_seconds(settings_.rejoin_timeout), path));
    });
  }

  void tend_beacon(const Membership& membership) {
    const bool is_keeper = std::ranges::count(membership.keepers, token(), &Contact::token) > 0;
    if (beacon_) beacon_->set_lit(is_keeper && membership.has_moved && !membership.cut_off);
  }

  void heed_beacon() {
    join_.suspects_earlier_job = beacon_->is_seen() || earlier_job_.has_value();
    tell_hubs();
  }

  void limit_wait() {
    deadline_.set(settings_.startup_timeout, [this] {
      const std::string reason = fmt::format("gave up after {:g}s (HALYARD_STARTUP_TIMEOUT): {}",
                                             in_seconds(settings_.startup_timeout), reason_for_waiting());
      announce_failure(1, reason);
      listener_.on_failure(1, reason);
    });
  }

  std::string reason_for_waiting() const {
    if (running())
      return "a job is already running there, but its launchers do not answer; a firewall must pass HALYARD_PORTS";
    for (const HubClient& client : clients_) {
      const std::optional<HubStatus>& status = client.news().status;
      if (!status) continue;
      if (!status->obstacle.empty()) return status->obstacle;
      if (status->held_back_by != kNoHost && beacon_ && beacon_->is_seen())
        return fmt::format(
            "a job with this command and secret still runs in this directory, on machines that cannot be reached; it "
            "keeps rewriting {}",
            beacon_->path().filename().native());
      if (status->held_back_by != kNoHost)
        return fmt::format("host {} has yet to hear whether an earlier job is still running", status->held_back_by);
      if (status->missing == 0)
        return "every host has called, but one has fallen silent, or has met other launchers at another rendezvous";
      const std::string missing = name_some("host", status->first_missing, status->missing);
      if (status->refusal.empty()) return missing + " did not turn up";
      return fmt::format("{} did not join, and a launcher was refused: {}", missing, status->refusal);
    }
    return clients_.front().trouble();
  }

  // A new launcher knows only the address that it is given, so once the listed hubs are gone the user needs another.
  void serve_backup_hub() try {
    if (!join_.membership || join_.membership->cut_off) return;
    BoundSocket bound = bind_socket(SOCK_STREAM, route_, settings_.ports);
    const HubAddress address{address_text(route_), bound.port};
    const HubAddress told{address_text(context_.advertised.value_or(route_)), bound.port};
    clients_.emplace_back(context_, address, owner(), std::move(bound.socket));
    listener_.on_remark("nothing serves the rendezvous; a new spare can join with --rendezvous " + told.text());
  } catch (const Error&) {
    return;  // it is tried again after the next failed call
  }

  Loop& loop_;
  const Settings& settings_;
  Mesh& mesh_;
  Listener& listener_;
  Join join_;
  Bytes told_;  // that, as the hubs have it
  HubContext context_;
  std::list<HubClient> clients_;
  std::optional<JobNote> note_;
  std::optional<JobNote> keepers_note_;
  std::optional<EarlierJob> earlier_job_;
  std::optional<Beacon> beacon_;

  IpAddress route_;
  JobId job_ = 0;      // the latest that it has met
  JobId awaited_ = 0;  // the one whose roster it would take from a head
  std::set<Token> founders_;
  std::vector<Token> members_shown_;
  size_t tries_ = 0;
  Time next_try_{};
  bool has_needed_note_ = false;
  bool is_eager_ = false;
  bool is_superseded_ = false;
  bool is_over_ = false;

  Timer deadline_{loop_};
  Timer impatience_{loop_};
  Timer reminder_{loop_};
  Timer explainer_{loop_};
  Timer meeter_{loop_};
  Timer doubter_{loop_};
  Timer backup_{loop_};
  Timer note_watcher_{loop_};
};

Rendezvous::Rendezvous(Loop& loop, const Settings& settings, Mesh& mesh, const Terms& terms, const Applicant& self,
                       Listener& listener)
    : state_(std::make_unique<State>(loop, settings, mesh, terms, self, listener)) {}

Rendezvous::~Rendezvous() = default;

void Rendezvous::follow(std::span<const Applicant> keepers) { state_->follow(keepers); }

void Rendezvous::set_cut_off(bool cut_off) { state_->set_cut_off(cut_off); }

Token Rendezvous::member_to_try() { return state_->member_to_try(); }

void Rendezvous::announce_failure(int exit_status, const std::string& text) {
  state_->announce_failure(exit_status, text);
}

void Rendezvous::end_job(int exit_status, const std::string& text) { state_->end_job(exit_status, text); }

const std::string& Rendezvous::translation() const { return state_->translation; }

void Rendezvous::leave() { state_->leave(); }

}  // namespace halyard::launcher::mesh
