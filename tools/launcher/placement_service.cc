#include "launcher/placement_service.h"

#include "launcher/thresholds.h"

namespace halyard::launcher {
namespace {

constexpr Duration kShortestHolderTimeout = 2s;  // a pause of 1.5 s is not a failure

// Survivors must take a lost host's ranks well before the job gives those ranks up.
placement::Timeouts timeouts_for(const Settings& settings) {
  return {.for_holder = std::max(settings.failure_timeout, kShortestHolderTimeout),
          .for_spare = std::min(kWaitForSpare, settings.startup_timeout / 2)};
}

}  // namespace

PlacementService::PlacementService(Loop& loop, Self& self, rendezvous::Rendezvous& rendezvous,
                                   placement::Node::Host& host, std::function<void()> on_change)
    : self_(self),
      rendezvous_(rendezvous),
      on_change_(std::move(on_change)),
      node_(self.options, self.token, timeouts_for(self.settings), host),
      timer_(loop) {
  rendezvous.subscribe<placement::Envelope>([this](Token from, placement::Envelope& envelope) {
    node_.handle(from, envelope, now());
    // A new version takes effect at once, since the next message may depend on it. Otherwise a whole batch of
    // messages is read before the node looks at them.
    const placement::Placement* placement = node_.placement();
    placement && placement->version() != version_ ? step() : review();
  });
}

placement::Holder PlacementService::begin(const IpAddress& address, bool founder, uint64_t input) {
  const bool replaces_ranks = !founder || self_.options.restarts > 0;
  standby_ = {.as_holder = {.token = self_.token,
                            .hub_address = address,
                            .command = self_.options.command,
                            .input = input,
                            .replaces_none = !replaces_ranks},
              .preferred = self_.host};
  standby_.as_holder.hub_port = rendezvous_.serve_backup_hub(address);
  if (!replaces_ranks) node_.retire();
  if (!founder) {
    self_.host = kNoHost;
    rendezvous_.rejoin();
    node_.stand_by(standby_);
    allow_backup_hubs();
  }
  return standby_.as_holder;
}

void PlacementService::found(std::vector<placement::Holder> holders) {
  node_.found(std::move(holders), now());
  node_.stand_by(standby_);
  step();
}

void PlacementService::allow_backup_hubs() {
  backup_hubs_allowed_ = true;
  review();
}

void PlacementService::ask(placement::Question::Kind kind, std::function<void(bool)> on_answer) {
  questions_[node_.ask(kind)] = std::move(on_answer);
  review();
}

uint32_t PlacementService::reserve(placement::Departure::Kind kind, std::function<void()> on_refusal) {
  questions_.erase(std::exchange(departure_, node_.reserve(kind)));
  if (on_refusal) questions_[departure_] = [on_refusal = std::move(on_refusal)](bool /*yes*/) { on_refusal(); };
  review();
  return departure_;
}

void PlacementService::release(std::vector<Rank> guests) {
  node_.release(std::move(guests));
  review();
}

void PlacementService::leave(bool stay_as_spare) {
  standby_.last_resort = 1;
  node_.stand_by(stay_as_spare ? std::optional(standby_) : std::nullopt);
  node_.leave();
  review();
}

void PlacementService::retire() { node_.retire(); }

void PlacementService::review() {
  if (self_.options.hosts > 1) timer_.set(0s, [this] { step(); });
}

void PlacementService::step() {
  node_.advance(now());
  for (placement::Outgoing& outgoing : node_.take_outgoing())
    rendezvous_.send_to(outgoing.to, std::move(outgoing.envelope));
  if (node_.busy(now())) timer_.set(kPlacementTick, [this] { step(); });
  // After a cut, TCP may wait many seconds before it tries an old connection again.
  if (const Time since = node_.unanswered_since(); since != kNever && now() - since > 1s && now() >= next_escalation_) {
    next_escalation_ = now() + kStandbyInterval;
    rendezvous_.shorten_timeouts();
  }

  const placement::Placement* placement = self_.placement = node_.placement();
  if (!placement) return;
  if (backup_hubs_allowed_) {
    std::vector<placement::Holder> holders;
    for (const HostIndex host : node_.coordinators()) holders.push_back(placement->holder(host));
    rendezvous_.use_backup_hubs(holders);
  }
  if (std::exchange(version_, placement->version()) != placement->version()) {
    if (node_.index() != self_.host) questions_.clear();
    on_change_();
    review();
  }
  for (const placement::Answer& answer : node_.take_answers())
    if (const auto question = questions_.extract(answer.question)) question.mapped()(answer.yes != 0);
}

bool PlacementService::is_coordinator() const { return std::ranges::count(node_.coordinators(), node_.index()) > 0; }

const placement::Holder* PlacementService::first_coordinator() const {
  if (!self_.placement || node_.coordinators().empty()) return nullptr;
  return &self_.placement->holder(node_.coordinators().front());
}

}  // namespace halyard::launcher
