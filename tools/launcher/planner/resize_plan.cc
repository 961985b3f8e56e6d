#include "launcher/planner/resize_plan.h"

#include <fmt/format.h>

#include <cmath>

#include "launcher/planner/layout.h"

namespace halyard::launcher::record {
namespace {

using Progress = WorldReport::Progress;

// A job that is running is stopped for spares only if they add a twentieth to it, or fill its range.
constexpr HostIndex kHostsPerSpareWorthAMove = 20;
// A kill or a hang may be an accident, or the new shape's want of memory.
constexpr uint32_t kFailuresThatEndATrial = 3;

const World& only_world(const Record& record) { return record.worlds.at(0); }

bool is_starting_a_trial(const Record& record) { return record.trial() && !record.trial()->has_started; }

size_t count_hosts_that(const Situation& situation, auto holds) {
  return std::ranges::count_if(only_world(situation.record).hosts(), [&](Token host) {
    const WorldReport* report = situation.report_of(host, 0);
    return report && holds(*report);
  });
}

size_t count_hosts_at(const Situation& situation, Progress least) {
  return count_hosts_that(situation, [&](const WorldReport& report) { return report.progress >= least; });
}

// Empty if there is none. A smaller group's checkpoint may be an earlier job's, of which no save has told.
std::string obstacle_to_resizing(const Situation& situation) {
  const Record& record = situation.record;
  if (record.has_tasks()) return "a pool of tasks grows and shrinks with its machines";
  if (record.restarts == 0) return "the job was not started with --restarts";
  if (std::ranges::min(record.commands) != std::ranges::max(record.commands)) return "its hosts run different commands";
  if (const std::string* objection = situation.objection()) return *objection;
  if (!record.recut.obstacle.empty()) return record.recut.obstacle;
  for (const auto& [id, object] : record.catalog.of(0).objects)
    if (object.is_accepted() &&
        std::cmp_not_equal(object.saved->checkpoint.members, object.saved->checkpoint.world_ranks))
      return "a group that is not the whole job keeps a checkpoint";
  return "";
}

// Adjacent machines fail together, and shards and keepers are spread by index. So the hosts keep their order, and those
// that were given a --host-index have the order of that, round the ring from the one that has rank 0.
void put_in_order(std::vector<Token>& holders, const Record& record) {
  const auto sort_among_themselves = [&](const auto& takes_part, const auto& key) {
    std::vector<const Member*> members;
    for (const Token host : holders)
      if (host != kNoToken && takes_part(*record.member(host))) members.push_back(record.member(host));
    if (members.empty()) return;
    const Member& first = *members.front();
    std::ranges::stable_sort(members, {}, [&](const Member* member) { return key(*member, first); });
    for (auto next = members.begin(); Token & host : holders)
      if (host != kNoToken && takes_part(*record.member(host))) host = (*next++)->token();
  };
  sort_among_themselves([](const Member&) { return true; },
                        [](const Member& each, const Member&) { return std::pair(each.index == kNoHost, each.index); });
  sort_among_themselves([](const Member& each) { return each.applicant.asked_index != kNoHost; },
                        [](const Member& each, const Member& first) {
                          const HostIndex asked = each.applicant.asked_index;
                          return std::pair(asked < first.applicant.asked_index, asked);
                        });
}

// The host for each index of that shape, if there is room for all its ranks.
std::optional<std::vector<Token>> holders_for(const Situation& situation, const Shape& shape) {
  Record record{.members = situation.record.members};
  record.commands = situation.record.commands;
  record.take_shape(shape);
  std::optional<Layout> layout = lay_out({record, situation.survey, situation.periods});
  if (!layout) return std::nullopt;
  if (shape.hosts() != situation.record.hosts) put_in_order(layout->holders, record);
  return std::move(layout->holders);
}

HostIndex count_usable_hosts(const Situation& situation) {
  return std::ranges::count_if(situation.record.members, [&](const auto& each) {
    const Member& member = each.second;
    return member.stays() && !member.stalled && !situation.avoids(member) &&
           (member.index != kNoHost || situation.hears(each.first));
  });
}

// A large prime factor would cut a grid into thin slabs. The hosts that are left over serve as spares. No number of
// hosts can avoid a factor of `ranks_each`.
bool cuts_well(int64_t hosts, Rank ranks_each) {
  const auto largest = std::max<int64_t>(13, std::llround(2 * std::cbrt(hosts * ranks_each)));
  for (int64_t factor = 2; factor <= largest; ++factor)
    while (hosts % factor == 0) hosts /= factor;
  return hosts == 1;
}

// Each host keeps as many ranks as it has, whichever index it then gets.
std::optional<Shape> shape_in_range(const Situation& situation) {
  const Record& record = situation.record;
  const HostRange& range = record.resizing.range;
  if (range.most == 0) return std::nullopt;
  const HostIndex usable = std::clamp(count_usable_hosts(situation), range.least, range.most);
  const auto has_failed = [&](HostIndex hosts) { return std::ranges::count(record.resizing.failed, hosts) > 0; };
  // Guests are better than fewer hosts, if there is room for them.
  const auto is_passed_over = [&](HostIndex hosts) {
    if (has_failed(hosts)) return has_failed(record.hosts) || !lay_out(situation);
    return hosts != record.hosts && !cuts_well(hosts, range.ranks_each);
  };
  HostIndex hosts = usable;
  while (hosts > range.least && is_passed_over(hosts)) --hosts;
  const bool gains_little =
      hosts >= record.hosts && (hosts - record.hosts) * kHostsPerSpareWorthAMove < record.hosts && hosts != range.most;
  if (hosts == record.hosts || gains_little || has_failed(hosts)) return std::nullopt;
  std::vector<Rank> counts(hosts, range.ranks_each);
  const std::optional<std::vector<Token>> holders = holders_for(situation, Shape::of(counts));
  if (!holders) return std::nullopt;
  for (HostIndex index = 0; index < hosts; ++index)
    if (const Member* holder = record.member((*holders)[index]); holder && holder->index != kNoHost)
      counts[index] = record.shape.count_of(holder->index);
  return Shape::of(counts);
}

// With only a number of hosts, each gets as many ranks as the hosts have now, on average.
Shape shape_asked_by(const ResizeRequest& request, const Record& record) {
  if (!request.shape.ends.empty()) return request.shape;
  const HostIndex hosts = request.hosts != 0 ? request.hosts : std::min<HostIndex>(record.hosts, request.ranks);
  const int64_t scaled =
      std::min<int64_t>((int64_t{record.ranks} * hosts + record.hosts / 2) / record.hosts, INT32_MAX);
  Shape shape = hosts == 0 ? Shape{record.shape.ends}
                           : Shape::even(request.ranks != 0 ? request.ranks : static_cast<Rank>(scaled), hosts);
  shape.cuts = request.shape.cuts;
  return shape;
}

// Empty if there is none.
std::string fault_of(const Shape& shape, const Situation& situation) {
  const Record& record = situation.record;
  for (HostIndex index = 0; index < shape.hosts(); ++index)
    if (const Rank count = shape.count_of(index); count < 1 || count > kMostRanksByResizing)
      return fmt::format("each host must get from 1 to {} ranks", kMostRanksByResizing);
  for (const GridCuts& axes : shape.cuts)
    if (!has_a_block_for_each_rank(axes, shape.ranks()))
      return fmt::format("the cuts must make one block for each of the {} ranks, on at most three axes", shape.ranks());
  if (!std::ranges::all_of(shape.cuts, [&](const GridCuts& axes) { return record.recut.has_grid_for(axes); }))
    return "the cuts do not add up to the cells of any grid that it has made, of all ranks and with no block_cells or "
           "members";
  // One host needs no lease, and so could not be told from a host that has been cut off.
  if ((shape.hosts() == 1) != (record.hosts == 1))
    return record.hosts == 1 ? "a job on one host takes in no other" : "a job on several hosts needs at least two";
  if (const HostIndex usable = count_usable_hosts(situation); usable < shape.hosts())
    return fmt::format("it has {} machines that can run ranks; start others with --spare", usable);
  return "";
}

Entry answering(const Record& record, uint64_t request, std::string refusal) {
  Resizing next = record.resizing;
  if (next.wish && next.wish->id == request) next.wish.reset();
  next.answer(request, std::move(refusal));
  return {SetResizing{std::move(next)}};
}

Entry plan_trial(const Situation& situation) {
  const Record& record = situation.record;
  if (!record.resizing.trial) return {};
  const bool is_over = !record.trial();
  if (!is_over && (record.resizing.trial->has_started || count_hosts_at(situation, Progress::kRefused) > 0 ||
                   count_hosts_at(situation, Progress::kStepping) < only_world(record).hosts().size()))
    return {};
  Resizing next = record.resizing;
  next.trial->has_started = true;
  next.answer(std::exchange(next.trial->request, 0), "");
  if (is_over) next.trial.reset();
  return {SetResizing{std::move(next)}};
}

Entry plan_wish(const Situation& situation, const ResizeRequest& wish) {
  std::string refusal = obstacle_to_resizing(situation);
  if (refusal.empty() && situation.is_settled()) refusal = fault_of(wish.shape, situation);
  const auto will_not_save = [](const WorldReport& each) { return each.readiness == WorldReport::Readiness::kUnsaved; };
  if (refusal.empty() && count_hosts_that(situation, will_not_save) == only_world(situation.record).hosts().size())
    refusal = "its ranks are in no checkpoint loop";
  return refusal.empty() ? Entry() : answering(situation.record, wish.id, std::move(refusal));
}

Entry plan_request(const Situation& situation, ResizeRequest request) {
  const Record& record = situation.record;
  std::string refusal = obstacle_to_resizing(situation);
  if (refusal.empty() && request.based_on.value_or(record.resizing.count) != record.resizing.count)
    refusal = "its shape has changed since this one was chosen";
  if (refusal.empty() && request.hosts > record.members.size())
    refusal = fmt::format("it has {} machines; start others with --spare", record.members.size());
  if (!refusal.empty()) return answering(record, request.id, std::move(refusal));
  request.shape = shape_asked_by(request, record);
  if (request.shape == record.shape) return answering(record, request.id, "");
  if (!(refusal = fault_of(request.shape, situation)).empty())
    return situation.is_settled() ? answering(record, request.id, std::move(refusal)) : Entry();
  Resizing next = record.resizing;
  next.wish = std::move(request);
  return {SetResizing{std::move(next)}};
}

// Or the job would at once take in again the hosts that it was told to give up.
HostRange range_after(const ResizeRequest& wish, const Record& record) {
  HostRange range = record.resizing.range;
  const HostIndex hosts = wish.shape.hosts();
  if (range.most == 0) return range;
  if (wish.ranks != 0) range.ranks_each = wish.shape.count_of(0);
  range.least = std::min(range.least, hosts);
  range.most = hosts < record.hosts ? hosts : std::max(range.most, hosts);
  return range;
}

void change_shape(Record& next, const Shape& shape, std::span<const Token> holders, bool goes_back) {
  if (shape.hosts() != next.hosts) {
    for (auto& [host, member] : next.members) member.index = kNoHost;
    for (HostIndex index = 0; index < shape.hosts(); ++index)
      if (holders[index] != kNoToken) next.members.at(holders[index]).index = index;
  }
  next.resizing.count += 1;
  next.resizing.has_gone_back = goes_back;
  next.resizing.most_hosts = std::max(next.resizing.most_hosts, next.hosts);
  next.take_shape(shape);
}

struct WayBack {
  Shape shape;
  HostRange range;
  std::vector<Token> holders;
};

// To the shape before a trial. After that it is to the job's first, since a later loop may be the first that does not
// suit the new one.
std::optional<WayBack> way_back(const Situation& situation) {
  const Record& record = situation.record;
  const Resizing::Trial* trial = record.trial();
  const Shape& shape = trial ? trial->former : record.resizing.first_shape;
  if (record.resizing.count == 0 || shape == record.shape || !record.recut.obstacle.empty()) return std::nullopt;
  std::optional<std::vector<Token>> holders = holders_for(situation, shape);
  if (!holders) return std::nullopt;
  return WayBack{shape, trial ? trial->former_range : record.resizing.first_range, std::move(*holders)};
}

// A drain must not end the job, so it fails if the shape that it has brought does.
std::optional<WayBack> way_back_with_drained_hosts(const Situation& situation) {
  Record record = situation.record;
  for (auto& [host, member] : record.members)
    if (member.leaving == Member::Leaving::kDrain) member.leaving = Member::Leaving::kNo;
  return way_back({record, situation.survey, situation.periods});
}

// With no way back, a range may have a way on.
void pass_over_failed_shape(const Situation& situation, Record& next) {
  next.resizing.failed.push_back(next.hosts);
  if (!shape_in_range({next, situation.survey, situation.periods})) next.resizing.failed.pop_back();
}

// The checkpoint that needs it keeps the job from any other shape, so there is no trial.
bool take_needed_shape(const Situation& situation, Record& next) {
  const Record& record = situation.record;
  const Shape& needed = record.recut.needed;
  if (record.trial() || needed.ends.empty() || needed == record.shape || needed == record.resizing.first_shape ||
      count_hosts_at(situation, Progress::kRefused) == 0 || (needed.hosts() == 1) != (record.hosts == 1) ||
      std::ranges::min(record.commands) != std::ranges::max(record.commands))
    return false;
  const std::optional<std::vector<Token>> holders = holders_for(situation, needed);
  if (!holders) return false;
  next.resizing.first_shape = needed;
  next.resizing.range = next.resizing.first_range = {};
  change_shape(next, needed, *holders, false);
  return true;
}

// A host that has never worked is likelier to be at fault, and has rules of its own.
bool may_be_fault_of_shape(const Record& record, const Cause& cause) {
  const Member* culprit = record.member(cause.host);
  return (cause.kind == Cause::Kind::kExit || cause.kind == Cause::Kind::kVerdict) && (!culprit || culprit->proven);
}

}  // namespace

Entry plan_recut_facts(const Situation& situation) {
  const RecutFacts& known = situation.record.recut;
  RecutFacts facts = known;
  for (const auto& [host, seen] : situation.survey.hosts) {
    facts.has_saved |= seen.report.recut.has_saved;
    if (facts.obstacle.empty()) facts.obstacle = seen.report.recut.obstacle;
    if (facts.needed.ends.empty()) facts.needed = seen.report.recut.needed;
    if (!known.obstacle.empty()) continue;
    for (const uint64_t cells : seen.report.recut.grids) facts.add_grid(cells);
  }
  const bool is_news = facts.has_saved != known.has_saved || facts.obstacle != known.obstacle ||
                       facts.grids != known.grids || facts.needed != known.needed;
  return is_news ? Entry{std::move(facts)} : Entry();
}

// One at a time, so that each is weighed against the shape that the one before has left.
Entry plan_resizing(const Situation& situation) {
  const Record& record = situation.record;
  if (Entry entry = plan_trial(situation); !entry.empty()) return entry;
  if (record.resizing.wish) return plan_wish(situation, *record.resizing.wish);
  if (is_starting_a_trial(record)) return {};
  for (const auto& [host, seen] : situation.survey.hosts)
    for (const ResizeRequest& request : seen.report.resizes)
      if (situation.hears(host) && record.member(host) && !record.resizing.answer_to(request.id))
        return plan_request(situation, request);
  return {};
}

std::optional<Cause> reason_to_resize(const Situation& situation) {
  const Record& record = situation.record;
  const std::optional<ResizeRequest>& wish = record.resizing.wish;
  if ((!wish && record.resizing.range.most == 0) || is_starting_a_trial(record) ||
      !obstacle_to_resizing(situation).empty())
    return std::nullopt;
  if (wish) return Cause{.kind = Cause::Kind::kMove, .text = wish->why};
  const std::optional<Shape> shape = shape_in_range(situation);
  if (!shape) return std::nullopt;
  return Cause{.kind = Cause::Kind::kMove,
               .text = shape->hosts() > record.hosts ? "spares have come" : "the job has fewer machines than it had"};
}

bool may_shrink(const Situation& situation) {
  return obstacle_to_resizing(situation).empty() && shape_in_range(situation).has_value();
}

bool trial_needs_drained_hosts(const Situation& situation) {
  const Record& record = situation.record;
  return is_starting_a_trial(record) && record.recut.has_saved && !way_back(situation) &&
         way_back_with_drained_hosts(situation);
}

Cause account_on_trial(const Situation& situation, Cause account) {
  const Record& record = situation.record;
  if (!record.trial()) return account;
  const bool may_be_refusal = account.is_final() && account.kind != Cause::Kind::kInterrupt;
  if (may_be_refusal && account.exit_status != 0 && way_back(situation)) {
    account.kind = Cause::Kind::kExit;
    return account;
  }
  // A loop that had finished may well step before a later one is refused.
  const bool was_refused = count_hosts_at(situation, Progress::kRefused) > 0;
  if (!was_refused && (!is_starting_a_trial(record) || !record.recut.has_saved)) return account;
  const bool has_restored = !was_refused && count_hosts_at(situation, Progress::kRestored) > 0;
  const auto has_finished = [&](Token host) { return situation.has_finished(host, 0); };
  if (account.kind == Cause::Kind::kNone && !has_restored &&
      std::ranges::all_of(only_world(record).hosts(), has_finished))
    return {.kind = Cause::Kind::kExit, .text = "the ranks have exited without going on from the checkpoint"};
  const bool has_begun =
      has_restored && (account.exit_status == 0 || count_hosts_at(situation, Progress::kStepping) > 0);
  if (may_be_refusal && !has_begun) account.kind = Cause::Kind::kExit;
  return account;
}

bool go_back_if_failed(const Situation& situation, const Cause& cause, bool is_last, Record& next) {
  const Record& record = situation.record;
  if (cause.kind == Cause::Kind::kMove) return false;
  if (take_needed_shape(situation, next)) return true;
  const Resizing::Trial* trial = record.trial();
  const bool is_suspect = may_be_fault_of_shape(record, cause);
  const bool gives_up =
      trial ? is_last || (is_suspect && (cause.is_programs_error() || trial->failures + 1 >= kFailuresThatEndATrial))
            : is_last && is_suspect && !has_lost_checkpoint(record, situation.survey, 0);
  if (!gives_up) return false;
  std::optional<WayBack> back = way_back(situation);
  if (!back && trial) back = way_back_with_drained_hosts(situation);
  if (!back && trial && is_suspect) pass_over_failed_shape(situation, next);
  if (!back) return false;
  for (const Token host : back->holders)
    if (host != kNoToken) next.members.at(host).leaving = Member::Leaving::kNo;
  Resizing& resizing = next.resizing;
  if (trial)
    resizing.answer(trial->request, fmt::format("with {}, {}; so the job has gone back to {}", record.shape.text(),
                                                cause.text, back->shape.text()));
  if (record.hosts != back->shape.hosts()) resizing.failed.push_back(record.hosts);
  resizing.range = back->range;
  resizing.trial.reset();
  change_shape(next, back->shape, back->holders, true);
  return true;
}

void take_wanted_shape(const Situation& situation, const Cause& cause, Record& next) {
  const Record& record = situation.record;
  Resizing& resizing = next.resizing;
  if (record.trial()) resizing.trial.value().failures += may_be_fault_of_shape(record, cause);
  if (!obstacle_to_resizing(situation).empty()) return;
  const Situation after{next, situation.survey, situation.periods};
  // Until a save has shown that the state can be cut anew, guests are safer.
  if (!record.recut.has_saved && lay_out(after)) return;
  const bool has_wish = resizing.wish && record.recut.has_saved && holders_for(after, resizing.wish->shape);
  if (resizing.wish && !has_wish && lay_out(after)) return;
  const std::optional<Shape> shape = has_wish ? resizing.wish->shape : shape_in_range(after);
  if (!shape) return;
  const std::optional<std::vector<Token>> holders = holders_for(after, *shape);
  if (!holders) return;
  // The shape to go back to is the latest that has saved.
  Resizing::Trial trial = record.trial() ? *record.trial() : Resizing::Trial{record.shape, resizing.range};
  resizing.answer(trial.request, fmt::format("the job has gone on to {} before it could step", shape->text()));
  resizing.trial = {std::move(trial.former), trial.former_range, only_world(record).incarnation + 1};
  if (has_wish) {
    const ResizeRequest wish = std::exchange(resizing.wish, std::nullopt).value();
    resizing.trial->request = wish.id;
    resizing.range = range_after(wish, record);
  }
  change_shape(next, *shape, *holders, false);
}

}  // namespace halyard::launcher::record
