#include "launcher/world/admission.h"

#include "base/command.h"
#include "base/digest.h"
#include "base/file_names.h"
#include "bootstrap/bootstrap.h"
#include "detector/launcher_notices.h"
#include "launcher/core/wording.h"
#include "launcher/watch/mpi_watch.h"
#include "launcher/world/delta_code.h"
#include "path/translation.h"

namespace halyard::launcher {
namespace {

bool is_waiting(const RankProcess& process) {
  return process.stage() == RankProcess::Stage::kWaiting && process.rejoin() != RankProcess::Rejoin::kBetween;
}

Fd sealed_table(std::span<const Endpoint> endpoints) {
  const ByteView bytes = std::as_bytes(endpoints);
  Fd file = make_memory_file("halyard-endpoints", bytes.size());
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes)) fail_errno("write the table of ranks");
  // The plain write seal would also forbid read-only shared mappings before Linux 6.7.
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  return file;
}

}  // namespace

Admission::Admission(const Host& host, const Start& start, LocalRanks& ranks, Time& began,
                     mesh::SharedBaseline baseline)
    : host_(host),
      start_(start),
      ranks_(ranks),
      began_(began),
      number_(start.index),
      gather_(host.gathers, start.job, start.world.hosts(),
              {.on_gathered = std::bind_front(&Admission::on_gathered, this), .on_absence = [] {}},
              std::move(baseline)) {
  copy_bytes(std::as_bytes(std::span(cuts_)),
             {page_.data() + sizeof(LauncherPage), page_.size() - sizeof(LauncherPage)});
  Rank world_ranks = 0;
  for (const record::Share& share : start.world.placement) world_ranks += share.ranks.count;
  page().is_resized = start.resizings != 0 && (world_ranks != host.options.ranks || !start.shape.cuts.empty());
  if (const std::string& words = host.options.rendezvous; !words.empty())
    page().launch = mix(digest(std::as_bytes(std::span(words))), digest(std::as_bytes(std::span(host.options.work))));
  std::map<Token, size_t> numbers;
  std::vector<PmiServer::Run> layout;
  layout.reserve(start.world.placement.size());
  for (const record::Share& share : start.world.placement)
    layout.push_back({numbers.emplace(share.host, numbers.size()).first->second, share.ranks.count});
  if (host.options.tasks > 0) number_ = numbers.at(host.token);
  ranks.pmi().begin(layout, start.ranks.size());
  ranks.begin_pmix(start.job, layout, numbers.at(host.token),
                   host.settings.failure_timeout == 0s ? Duration() : host.settings.startup_timeout);
}

JobId Admission::job() const { return jobs_ <= 1 ? start_.job : mix(start_.job, jobs_); }

void Admission::update(bool may_admit) {
  if (!has_mpi_ && start_.can_restart && ranks_.use_mpi()) on_start_of_mpi();
  if (state_ == State::kAwaitingRanks && ranks_.count(is_waiting) == start_.ranks.size()) contribute();
  if (may_admit) page().has_stragglers = 0;
  if (state_ == State::kGathered && !may_admit && std::exchange(may_set_up_early_, false) && !find_mismatch()) {
    state_ = State::kAwaitingRanks;
    page().has_stragglers = 1;
    return welcome(Welcome::Kind::kWhole);
  }
  if (state_ == State::kGathered && !may_admit && std::exchange(may_connect_early_, false) && !find_mismatch()) {
    state_ = State::kConnecting;
    return welcome(Welcome::Kind::kEarly);
  }
  if (state_ < State::kGathered || !may_admit) return;
  if (std::exchange(state_, State::kAwaitingRanks) == State::kConnecting) return welcome(Welcome::Kind::kAdmission);
  const std::optional<Error> mismatch = find_mismatch();
  if (!mismatch) return welcome(Welcome::Kind::kWhole);
  for (auto& [rank, process] : ranks_.processes())
    if (is_waiting(process)) process.refuse(*mismatch);
}

// No relay carries MPI's traffic, which would wait out a cut that the job had got round. A restart moves one end.
void Admission::on_start_of_mpi() {
  has_mpi_ = true;
  host_.relay.remove_job(job());
  if (std::ssize(start_.ranks) < start_.world.ranks)
    gather_.contribute(mesh::Topic::kAddresses, MpiWatch::own_addresses());
}

void Admission::enter_fence(Bytes data) {
  FencePart part{.data = std::move(data)};
  if (ranks_.pmix().is_beginning_a_program() && start_.can_restart && std::ssize(start_.ranks) < start_.world.ranks)
    part.mpi_ports = ResetWatch::own_ports(ranks_);
  gather_.contribute(mesh::Topic::kPmix, encoding::encode(part));
}

void Admission::leave_fence(const std::vector<Bytes>& parts) {
  std::vector<Bytes> data, ports;
  for (const Bytes& encoded : parts) {
    auto part = encoding::decode<FencePart>(encoded);
    data.push_back(std::move(part.data));
    ports.push_back(std::move(part.mpi_ports));
  }
  if (ranks_.pmix().is_beginning_a_program()) mpi_ports_ = std::move(ports);
  ranks_.pmix().release(data);
}

void Admission::contribute() {
  own_.clear();
  for (const auto& [rank, process] : ranks_.processes()) {
    Endpoint endpoint = process.application().endpoint;
    endpoint.set_host(number_, host_.options.tasks > 0 ? host_.options.home_in_task(rank) : start_.shape.home_of(rank));
    endpoint.launcher_id = launcher_id_of(host_.token);
    endpoint.incarnation = 0;
    own_.push_back({rank, process.application().failure_timeout_ms, endpoint, process.application().program,
                    process.application().encrypts, process.will_rejoin(), process.application().early_set_up != 0});
  }
  std::vector<Entry> entries = own_;
  for (Entry& entry : entries) entry.endpoint.addresses = as_advertised(host_.settings, entry.endpoint.addresses);
  // Ranks that have their earlier ports then give the same part as before, which need not be sent.
  if (start_.keeps_ports)
    for (Entry& entry : entries) entry.endpoint.forget_process();
  gather_.contribute(mesh::Topic::kEndpoints, delta_encode<Entry>(entries), (now() - began_) / 1s);
  state_ = State::kGathering;
}

void Admission::on_gathered(mesh::Topic topic, const std::vector<Bytes>& parts) {
  if (topic == mesh::Topic::kPmi) return ranks_.pmi().release(parts);
  if (topic == mesh::Topic::kPmix) return leave_fence(parts);
  if (topic == mesh::Topic::kAddresses) {
    addresses_ = parts;
    return;
  }
  host_.output.events().record("endpoints");
  gathered_.clear();
  for (const Bytes& part : parts) std::ranges::copy(delta_decode<Entry>(part), std::back_inserter(gathered_));
  std::ranges::sort(gathered_, {}, &Entry::rank);
  seconds_run_ = gather_.greatest(topic);
  state_ = State::kGathered;
  may_set_up_early_ = !start_.world.stragglers.empty() && std::ranges::all_of(gathered_, &Entry::early_set_up);
  // A process that rejoins takes its endpoint on to the next incarnation, if this one is closed before it is let in.
  may_connect_early_ = !start_.world.stragglers.empty() && std::ranges::none_of(gathered_, &Entry::will_rejoin);
}

std::optional<Error> Admission::find_mismatch() const {
  if (std::ssize(gathered_) != start_.world.ranks)
    return Error(HALYARD_LAUNCH_FAILED, "the hosts run different versions of Halyard");
  const auto name = [&](const Entry& entry) {
    return fmt::format("rank {} on host {}", entry.rank, start_.world.share_of(entry.rank).index);
  };
  const Entry& first = gathered_.front();
  for (const Entry& entry : gathered_)
    if (entry.failure_timeout_ms != first.failure_timeout_ms)
      return Error(HALYARD_BAD_SETTING, describe_timeout_mismatch(name(entry), entry.failure_timeout_ms * 1ms,
                                                                  name(first), first.failure_timeout_ms * 1ms));
  for (const Entry& entry : gathered_)
    if (entry.encrypts != first.encrypts)
      return Error(HALYARD_BAD_SETTING, describe_sealing_mismatch(name(entry), entry.encrypts, name(first)));
  std::vector<PlacedProgram> programs;
  for (const Entry& entry : gathered_) programs.push_back({entry.program, entry.endpoint.host});
  return find_other_program(programs);
}

void Admission::make_table() {
  host_.relay.remove_job(job());
  ++jobs_;
  table_.clear();
  exited_.clear();
  std::ranges::transform(gathered_, std::back_inserter(table_), &Entry::endpoint);
  for (const Entry& entry : own_) table_[entry.rank] = entry.endpoint;
  if (!own_.empty()) program_ = own_.front().program;
  began_ = std::min(began_, now() - seconds_run_ * 1s);
  if (!has_mpi_) host_.relay.add_job(job(), table_);
}

void Admission::welcome(Welcome::Kind kind) {
  const bool is_early = kind == Welcome::Kind::kEarly;
  have_met_ |= !is_early;
  Fd table;
  if (kind != Welcome::Kind::kAdmission) make_table(), table = sealed_table(table_);
  const uint64_t folder = CommandIdentity::of("", {}).folder;
  const std::string disk = host_.options.checkpoint_dir.empty() ? "" : name_of_file(host_.options.checkpoint_dir);
  Welcome welcome{.job = job(),
                  .lasting_job = start_.lasting_job,
                  .folder = folder,
                  .folder_around_disk = host_.has_disk_in_folder ? folder : 0,
                  .disk = disk.empty() ? 0 : digest(std::as_bytes(std::span(disk))),
                  .choices = choices_,
                  .time_run = static_cast<uint64_t>((now() - began_).count()),
                  .host = number_,
                  .launcher_id = launcher_id_of(host_.token),
                  .restarts = start_.can_restart,
                  .incarnation = start_.world.shown,
                  .failures = start_.world.failures,
                  .restarts_in_a_row = start_.world.restarts_in_a_row,
                  .hosts = static_cast<uint32_t>(start_.world.hosts().size()),
                  .spans_a_cut = start_.spans_a_cut,
                  .kind = kind};
  for (const Rank rank : start_.ranks) {
    welcome.rank = rank;
    RankProcess* process = ranks_.find(rank);
    const bool waits = process && is_waiting(*process);
    if (waits && process->application().endpoint.token == table_[rank].token) {
      process->welcome(welcome, table, page_file_);
      tables_given_ += kind != Welcome::Kind::kAdmission;
      continue;
    }
    if (is_early) continue;
    if (waits) process->refuse(Error(HALYARD_LAUNCH_FAILED, "the job has begun with this rank's earlier halyard_init"));
    announce_exit(rank);
  }
}

void Admission::note_choices(const StoreRequest& request) {
  choices_.job_has_asks |= request.ask.date != 0;
  if (request.kind != StoreRequest::Kind::kAccept) return;
  choices_.has_met_chosen_object |= request.wish.has_step != 0;
  choices_.latest = std::max(choices_.latest, request.wish.least_choice);
}

void Admission::refuse_as_overdue(RankProcess& process) {
  if (process.stage() != RankProcess::Stage::kWaiting) return;
  if (!is_waiting(process) || state_ >= State::kGathered)
    return process.refuse(Error(HALYARD_TIMED_OUT, "the job did not restart within HALYARD_STARTUP_TIMEOUT"));
  std::vector<uint32_t> late;
  for (const Rank rank : start_.ranks)
    if (const RankProcess* other = ranks_.find(rank);
        other && !is_waiting(*other) && (other->application().endpoint.token == 0 || other->has_finalized()))
      late.push_back(rank);
  const std::string who = late.empty() ? "some rank on another host" : name_some("rank", late, late.size());
  process.refuse(Error(HALYARD_TIMED_OUT, who + " did not call halyard_init within HALYARD_STARTUP_TIMEOUT"));
}

void Admission::announce_exit(const RankProcess& process, const std::optional<Verdict>& heard) {
  if (have_met() && process.stage() >= RankProcess::Stage::kWelcomed) announce_exit(process.rank(), heard);
}

void Admission::announce_exit(Rank rank, const std::optional<Verdict>& heard) {
  exited_.insert(rank);
  announce_verdict(
      host_.secret, job(), table_, {{rank, 0}, HALYARD_CAUSE_EXITED},
      [&](Rank other) { return exited_.contains(other); }, heard);
}

std::optional<Rank> Admission::awaited_in_vain() const {
  if (const std::optional<Rank> rank = gather_.absent(mesh::Topic::kPmi); rank && ranks_.pmi().barrier_in_progress())
    return rank;
  if (const std::optional<Rank> rank = gather_.absent(mesh::Topic::kPmix); rank && ranks_.pmix().fence_in_progress())
    return rank;
  const std::optional<Rank> rank = gather_.absent(mesh::Topic::kEndpoints);
  return rank && state_ < State::kGathered && ranks_.count(is_waiting) > 0 ? rank : std::nullopt;
}

bool Admission::may_have_mixed_runs() const {
  const bool is_in_mpi = ranks_.pmi().barrier_in_progress() || ranks_.pmix().fence_in_progress();
  const auto may_repeat = [&](const RankProcess& process) {
    // One that starts MPI first has not yet said which program it is.
    return is_waiting(process) ? may_be_mixed(process.application().program, *program_)
                               : is_in_mpi && process.has_finalized();
  };
  return have_met_ && program_ && ranks_.count(may_repeat) > 0;
}

void Admission::tell_ranks(std::span<const Verdict> verdicts) const {
  for (const auto& [rank, process] : ranks_.processes())
    if (have_met() && !verdicts.empty() && process.stage() >= RankProcess::Stage::kWelcomed)
      tell_verdicts(host_.secret, job(), rank, table_[rank], verdicts);
}

}  // namespace halyard::launcher
