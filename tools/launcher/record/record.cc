#include "launcher/record/record.h"

#include <set>

#include "base/digest.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {
namespace {

// If host 0 is missing, and every other has been given one file, that is taken for the job's.
const Applicant& giver_of_input(std::span<const Applicant> founders) {
  const auto is_present = [](const Applicant& each) { return !is_absent(each.contact.token); };
  const Applicant& first = *std::ranges::find_if(founders, is_present);
  const bool are_alike = std::ranges::all_of(founders, [&](const Applicant& each) {
    return !is_present(each) || (each.input_file != 0 && each.input_file == first.input_file);
  });
  return are_alike ? first : founders.front();
}

}  // namespace

const Share& World::share_of(Rank rank) const {
  HALYARD_ASSERT(rank >= 0 && rank < ranks);
  return *std::ranges::partition_point(placement, [&](const Share& share) { return share.ranks.end() <= rank; });
}

std::vector<Rank> World::ranks_on(Token host) const {
  std::vector<Rank> found;
  for (const Share& share : placement)
    for (Rank rank = share.ranks.first; share.host == host && rank < share.ranks.end(); ++rank) found.push_back(rank);
  return found;
}

std::vector<Token> World::hosts() const {
  std::set<Token> seen;
  std::vector<Token> found;
  for (const Share& share : placement)
    if (seen.insert(share.host).second) found.push_back(share.host);
  return found;
}

const Member* Record::member(Token token) const {
  const auto found = members.find(token);
  return found == members.end() ? nullptr : &found->second;
}

const Departure* Record::departure_of(Token token) const {
  const auto found = std::ranges::find(departures, token, &Departure::host);
  return found == departures.end() ? nullptr : &*found;
}

bool Record::is_placed(Token host) const {
  return std::ranges::any_of(worlds, [&](const auto& each) { return each.second.uses(host); });
}

bool Record::has_drain() const {
  return std::ranges::any_of(members, [](const auto& each) { return each.second.leaving == Member::Leaving::kDrain; });
}

bool Record::saves_in_vain(const World& world, const Cause& cause) const {
  return (cause.is_programs_error() && world.unresumed.errors >= restarts + kErrorsOnTrust) ||
         (cause.kind != Cause::Kind::kHostLost && world.unresumed.restarts >= restarts + kRestartsOnTrust);
}

const Resizing::Trial* Record::trial() const {
  return resizing.trial && worlds.at(0).new_work_in < resizing.trial->since ? &*resizing.trial : nullptr;
}

void Record::note_progress(WorldId id) {
  World& world = worlds.at(id);
  world.restarts_in_a_row = world.losses_in_a_row = 0;
  world.progressed_in = world.incarnation;
  world.failed_starts.clear();
  for (const Share& share : world.placement)
    if (const auto found = members.find(share.host); found != members.end()) {
      found->second.blames = 0;
      found->second.unpinned = false;
    }
}

void Record::take_shape(const Shape& next) {
  shape = next;
  ranks = shape.ranks();
  hosts = shape.hosts();
  commands.assign(hosts, uint64_t{commands.at(0)});
}

// Evenly spread, since adjacent hosts tend to fail together.
std::vector<HostIndex> first_keepers(HostIndex hosts) {
  std::vector<HostIndex> indices(std::min<size_t>(hosts, kMostKeepers));
  for (size_t keeper = 0; keeper < indices.size(); ++keeper) indices[keeper] = keeper * hosts / indices.size();
  return indices;
}

namespace {

// A founder that lacks the option follows the others.
void add_choice(Record& record, const UsersChoice& choice) {
  std::string& steps = record.choice.resume_steps;
  record.choice.date = std::max(record.choice.date, choice.date);
  if (steps.empty()) steps = choice.resume_steps;
  if (choice.resume_steps.empty() || choice.resume_steps == steps) return;
  record.ending = {.kind = Cause::Kind::kAbort,
                   .text = "one host has --resume-step " + steps + ", and another " + choice.resume_steps +
                           "; give all of them the same list, with commas between its items"};
}

}  // namespace

Record found_job(JobId job, Rank ranks, std::span<const Applicant> founders, const Tasks& tasks,
                 const HostRange& range) {
  Record record{.job = job, .version = 1, .ranks = ranks, .hosts = static_cast<HostIndex>(founders.size())};
  record.shape = Shape::even(ranks, record.hosts);
  record.resizing.range = record.resizing.first_range = range;
  record.resizing.first_shape = record.shape;
  World& world = record.worlds[0] = {.ranks = ranks};
  for (HostIndex index = 0; index < record.hosts; ++index) {
    const Applicant& founder = founders[index];
    record.restarts = std::max(record.restarts, founder.restarts);
    record.commands.push_back(founder.command);
    add_choice(record, founder.choice);
    record.members[founder.contact.token] = {.applicant = founder, .index = index, .proven = true};
    world.placement.push_back({founder.contact.token, index, record.shape.block_of(index)});
  }
  const Applicant& giver = giver_of_input(founders);
  record.input_host = giver.contact.token;
  record.input = giver.input;
  record.tasks = tasks;
  if (record.has_tasks()) record.worlds.clear();
  for (const HostIndex index : first_keepers(record.hosts)) record.keepers.push_back(founders[index].contact.token);
  return record;
}

JobId job_id_of(const Record& record, WorldId world) {
  const JobId first = mix(record.job, world, 0);
  return first >> 32 << 32 | static_cast<uint32_t>(first + record.worlds.at(world).incarnation);
}

}  // namespace halyard::launcher::record
