#include "checkpoint/directory_restore.h"

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <fstream>
#include <set>

#include "base/digest.h"
#include "checkpoint/catalog.h"
#include "checkpoint/rank_notes.h"
#include "checkpoint/reassembly.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

using State = FileName::State;

constexpr Position kBeyondAll{UINT64_MAX, UINT64_MAX, UINT64_MAX};

struct FinishedLineages {
  std::mutex mutex;
  std::set<std::pair<JobId, uint64_t>> all;
};

// It is never destroyed, since a program may finalize in an exit handler.
FinishedLineages& finished_lineages() {
  static auto* const finished = new FinishedLineages;
  return *finished;
}

bool has_finished(const Group& group, uint64_t lineage) {
  const std::lock_guard lock(finished_lineages().mutex);
  return finished_lineages().all.contains({group.agent().job_id(), lineage});
}

uint64_t digest_of_arguments() {
  std::string command;
  std::getline(std::ifstream("/proc/self/cmdline"), command, '\xff');
  return digest(std::as_bytes(std::span(command)).subspan(std::min(command.size(), command.find('\0'))));
}

uint64_t wall_clock() {
  return std::chrono::duration_cast<std::chrono::microseconds>(std::chrono::system_clock::now().time_since_epoch())
      .count();
}

void mark_saved(Store& store, const Session& session, const FileName& file) {
  store.disk.run(session,
                 [&directory = *store.directory, file] { directory.mark_saved(file.in_state(State::kWritten)); });
}

class DirectoryRestore {
 public:
  DirectoryRestore(Store& store, Session& session, Agreement& agreement, bool is_new_job)
      : store_(store),
        history_(store.history),
        session_(session),
        agreement_(agreement),
        catalog_(store, session, agreement),
        is_new_job_(is_new_job),
        has_lineage_(history_.run.lineage != 0) {}

  bool run();

 private:
  enum class Outcome { kRestored, kNothingSaved, kMissing, kElsewhere, kPartial };

  void describe_run();
  void recall();
  void require_lock() const;
  [[noreturn]] void fail_finished_loop();
  void begin_run();
  void choose_lineage();
  void mention_files_passed_over();
  void mention_absent_machines() const;
  void check_rank_notes(Outcome outcome);
  Outcome restore_newest();
  bool restore_an_earlier_one();
  bool has_gone_on_elsewhere();
  std::optional<Member> member_without_file();
  Outcome restore_with_late_spares();
  bool restore(const FileName& checkpoint);
  void throw_everywhere_if_any(const std::exception_ptr& error);
  void warn(const std::string& text) const;
  bool await_spares(Time deadline);
  std::optional<FileName> newest_below(Position limit, bool must_be_saved);
  // The run has got further than any file that can be found.
  bool is_out_of_date() const { return (last_saved_ ? last_saved_->progress : 0) < history_.progress; }
  bool is_ours(const Catalog::File& file) const { return file.name.run.lineage == run_.lineage; }

  Store& store_;
  History& history_;
  Session& session_;
  Agreement& agreement_;
  Catalog catalog_;
  bool is_new_job_;   // or one whose first processes all ended before they had restored
  bool has_lineage_;  // from an earlier restore
  bool wants_every_file_ = true;
  Run run_ = history_.run;
  std::optional<FileName> last_saved_;  // the lineage's latest checkpoint that is known to have been saved
  std::exception_ptr list_error_;
};

bool DirectoryRestore::run() {
  if (!has_lineage_) describe_run();
  if (!has_lineage_ && !is_new_job_) recall();
  if (!has_lineage_) agreement_.attempt([&] { require_lock(); });
  // Once the lineage is known, one unreadable disk cannot hide it, and the others' shards may stand in for its files.
  if (has_lineage_)
    list_error_ = capture_error([&] { catalog_.list_here(); });
  else
    agreement_.attempt([&] { catalog_.list_here(); });
  catalog_.list_elsewhere();
  // A run that knows how far it had got needs a silent host only if it cannot get so far without it.
  if (!has_lineage_) catalog_.await_every_host();
  const Outcome outcome = restore_with_late_spares();
  if (!has_lineage_) check_rank_notes(outcome);
  if (outcome == Outcome::kRestored) return true;
  if (outcome == Outcome::kNothingSaved) {
    if (!has_lineage_) mention_absent_machines();
    history_.run = run_;
    return false;
  }

  throw_everywhere_if_any(list_error_);
  if (outcome == Outcome::kElsewhere) {
    agreement_.wait_until_all_know();
    fail(HALYARD_NO_RESOURCES,
         "the checkpoints in {} end at step {}, where the ranks left these machines and went on elsewhere; start the "
         "job with the machines that ran last too, as hosts or spares, or remove the *.left files to resume from what "
         "is here",
         store_.options.directory.c_str(), last_saved_->step);
  }
  if (!is_out_of_date() && restore_an_earlier_one()) return true;
  store_.missing_step = is_out_of_date() ? history_.progress - history_.step_offset : last_saved_->step;
  // Whatever is saved from now on begins a lineage, so these files stay for a job that can reach the rest of them.
  begin_run();
  run_.lineage = run_.began;
  history_.run = run_;
  history_.has_saved = 1;
  return false;
}

// It cannot refuse, since the machines that remain look just the same in a job that has nothing to resume.
void DirectoryRestore::mention_absent_machines() const {
  if (catalog_.absence().empty()) return;
  warn(
      fmt::format("rank {}'s group starts afresh, with no checkpoint in {}, but this job no longer has {} as it began; "
                  "if an earlier job's files are there, stop this one and start it again with every machine",
                  session_.group().members().rank_of(0), store_.options.directory.c_str(), catalog_.absence()));
}

DirectoryRestore::Outcome DirectoryRestore::restore_with_late_spares() {
  Outcome outcome = restore_newest();
  // A group that shares its directory now may have gone on to machines that do not, one member after another.
  const bool shows_more = outcome != Outcome::kRestored && outcome != Outcome::kNothingSaved;
  if (is_new_job_ && shows_more && catalog_.look_beyond_shared_directory()) {
    catalog_.list_elsewhere();
    catalog_.await_every_host();
    outcome = restore_newest();
  }
  if (outcome == Outcome::kMissing && catalog_.await_every_host()) outcome = restore_newest();
  const Time deadline = now() + kLateSpareTimeout;
  while (outcome != Outcome::kRestored && outcome != Outcome::kNothingSaved && await_spares(deadline))
    if (catalog_.list_elsewhere()) outcome = restore_newest();
  if (outcome != Outcome::kPartial) return outcome;
  wants_every_file_ = false;
  outcome = restore_newest();
  if (const std::optional<Member> member = outcome == Outcome::kRestored ? member_without_file() : std::nullopt)
    warn(fmt::format(
        "no machine of this job has rank {}'s file of step {} in {}; the other ranks' files make up for it, "
        "but if the machine that wrote it ran on, a newer checkpoint is there",
        session_.group().members().rank_of(*member), last_saved_->step, store_.options.directory.c_str()));
  return outcome;
}

// There are more than two if a backup has been copied in.
bool DirectoryRestore::restore_an_earlier_one() {
  std::optional<FileName> before = newest_below(last_saved_->position(), true);
  while (before && !restore(*before)) before = newest_below(before->position(), true);
  if (!before) return false;
  warn(fmt::format("files of the checkpoint of step {} in {} are missing or damaged, so the one of step {} is restored",
                   last_saved_->step, store_.options.directory.c_str(), before->step));
  return true;
}

// Every member is a replacement.
void DirectoryRestore::recall() {
  RunRecord record;
  if (session_.group().members().self() == 0)
    agreement_.attempt([&] { record = recall_run(session_, store_, run_.kind).value_or(record); });
  agreement_.maximum(record);
  is_new_job_ = record.lineage == 0;
  if (is_new_job_) return;
  if (record.is_refused && store_.is_in_loop) fail_finished_loop();
  has_lineage_ = true;
  run_.lineage = record.lineage;
  run_.began = record.began;
  history_.run = run_;
  history_.sequence = record.sequence;
  history_.progress = record.progress;
  history_.step_offset = record.step_offset;
}

void DirectoryRestore::describe_run() {
  run_.kind = agreement_.sum(digest_of(store_.directory->provenance()));
  run_.command = agreement_.sum(session_.group().members().self() == 0 ? digest_of_arguments() : 0);
}

// The time also names a lineage, and many groups begin within a few microseconds. So it is rounded up to one that is
// the first member's own, and no process uses one twice.
void DirectoryRestore::begin_run() {
  static std::atomic<uint64_t> latest = 0;  // it orders nothing
  run_.began = std::max({run_.began + 1, wall_clock(), latest + 1});
  for (const Catalog::File& file : catalog_.files()) run_.began = std::max(run_.began, file.name.run.began + 1);
  agreement_.maximum(run_.began);
  const uint64_t ranks = session_.group().agent().size();
  run_.began += (session_.group().members().rank_of(0) + ranks - run_.began % ranks) % ranks;
  latest = run_.began;
}

// A spare's disk may hold any earlier run of the program, on input that the description does not show. So a lineage of
// which the job's first hosts have no trace is this job's only if the same command wrote it.
void DirectoryRestore::choose_lineage() {
  const std::optional<FileName> chosen = catalog_.greatest([&](const Catalog::File& file) {
    const Run& run = file.name.run;
    const bool is_same_command = run.command == run_.command;
    const Catalog::Key key{file.name.state != State::kWritten, is_same_command, run.began, file.name.id};
    return run.kind == run_.kind && (is_same_command || !file.is_on_spare) ? std::optional(key) : std::nullopt;
  });
  if (chosen) {
    catalog_.refuse_other_formats_since(chosen->run);
  } else {
    catalog_.refuse_other_kinds(run_.kind);
    mention_files_passed_over();
  }
  begin_run();
  run_.lineage = chosen ? chosen->run.lineage : run_.began;
  uint64_t is_finished =
      store_.is_in_loop && chosen && chosen->state == State::kSaved && has_finished(session_.group(), run_.lineage);
  agreement_.maximum(is_finished);
  if (!is_finished) return;
  // The program may exit on the error, and its replacements may skip the loop that has finished.
  if (session_.group().members().self() == 0) record_refusal(session_.group().agent().bootstrap(), store_, run_);
  fail_finished_loop();
}

void DirectoryRestore::fail_finished_loop() {
  agreement_.wait_until_all_know();
  fail(HALYARD_MISMATCH,
       "the checkpoints named '{}' in {} are of a loop that this job has finished; give each loop its own name",
       store_.options.name, store_.options.directory.c_str());
}

void DirectoryRestore::require_lock() const {
  if (store_.disk.run(session_, [&directory = *store_.directory] { return directory.claim(); }) == EBUSY)
    fail(HALYARD_NO_RESOURCES,
         "another job or group is using the checkpoints named '{}' in {}; end it, or give each its own name",
         store_.options.name, store_.options.directory.c_str());
}

void DirectoryRestore::mention_files_passed_over() {
  const std::optional<FileName> other = catalog_.greatest([&](const Catalog::File& file) {
    const bool would_fit = file.name.run.kind == run_.kind && file.name.state == State::kSaved;
    return would_fit ? std::optional(Catalog::Key{file.name.run.began, file.name.id}) : std::nullopt;
  });
  if (other)
    warn(fmt::format("a spare has a checkpoint of step {} in {}, but of a run with other arguments, so it is not used",
                     other->step, store_.options.directory.c_str()));
  uint64_t has_other_format = catalog_.has_other_format_on_spare();
  agreement_.maximum(has_other_format);
  if (has_other_format)
    warn(fmt::format(
        "a spare has a checkpoint in {}, but not in the format of this version of Halyard, so it is not used",
        store_.options.directory.c_str()));
}

// Other arguments may mean other work, so they make it a warning.
void DirectoryRestore::check_rank_notes(Outcome outcome) {
  Agent& agent = session_.group().agent();
  if (agent.bootstrap().serves_files() || session_.group().members().size() == agent.size()) return;
  if (store_.directory_is_shared && !session_.is_on_one_machine()) return;
  const RankNotes notes =
      store_.disk.run(session_, [&path = store_.options.directory, &session = session_, command = run_.command] {
        return RankNotes(path, session, command);
      });
  if (outcome == Outcome::kNothingSaved) {
    std::array<uint64_t, 2> displaced = store_.disk.run(session_, [notes] {
      const auto plus_one = [](std::optional<Rank> rank) -> uint64_t { return rank ? *rank + 1 : 0; };
      return std::array{plus_one(notes.displaced_rank(false)), plus_one(notes.displaced_rank(true))};
    });
    agreement_.maximum(displaced);
    const auto explain = [&](uint64_t rank_plus_one) {
      return fmt::format(
          "this group's machines have no checkpoint of its own in {}, but rank {} used one of them, so its files may "
          "be "
          "on a machine that only halyard run can reach; give the machines in their earlier order, or use halyard run",
          store_.options.directory.c_str(), rank_plus_one - 1);
    };
    if (displaced[0] != 0) {
      agreement_.wait_until_all_know();
      fail(HALYARD_NO_RESOURCES, "{}; to start afresh, remove the folder 'ranks' there", explain(displaced[0]));
    }
    if (displaced[1] != 0) warn(explain(displaced[1]));
  }
  store_.disk.run(session_, [notes] { notes.add_own(); });
}

void DirectoryRestore::warn(const std::string& text) const {
  if (session_.group().members().self() == 0) std::fprintf(stderr, "halyard: warning: %s\n", text.c_str());
}

DirectoryRestore::Outcome DirectoryRestore::restore_newest() {
  if (!has_lineage_) choose_lineage();
  last_saved_ = catalog_.greatest([&](const Catalog::File& file) {
    const Catalog::Key key{file.name.run.began, file.name.id};
    return is_ours(file) && file.name.state != State::kWritten ? std::optional(key) : std::nullopt;
  });
  for (const Catalog::File& file : catalog_.files())
    if (is_ours(file)) history_.sequence = std::max(history_.sequence, sequence_of(file.name.id));
  agreement_.maximum(history_.sequence);
  if (last_saved_ && is_new_job_ && has_gone_on_elsewhere()) return Outcome::kElsewhere;
  if (last_saved_ && is_new_job_ && wants_every_file_ && member_without_file()) return Outcome::kPartial;

  // Those above `last_saved_` were being saved when a job ended, or were out of reach when a later job resumed.
  const Position floor = std::max(last_saved_ ? last_saved_->position() : Position(), Position{history_.progress});
  for (std::optional<FileName> checkpoint = newest_below(kBeyondAll, false);
       checkpoint && checkpoint->position() >= floor; checkpoint = newest_below(checkpoint->position(), false))
    if (restore(*checkpoint)) return Outcome::kRestored;
  return last_saved_ || is_out_of_date() ? Outcome::kMissing : Outcome::kNothingSaved;
}

// A note says that the group went on. If all the files here have one, nothing shows how much further it got.
bool DirectoryRestore::has_gone_on_elsewhere() {
  std::vector<uint64_t> has_left(session_.group().members().size());
  for (const Catalog::File& file : catalog_.files())
    if (file.name.id == last_saved_->id && file.name.state == State::kLeft) has_left[file.member] = 1;
  agreement_.maximum_of_each(has_left);
  uint64_t has_stayed = std::ranges::any_of(catalog_.files(), [&](const Catalog::File& file) {
    return file.name.id == last_saved_->id && !has_left[file.member];
  });
  agreement_.maximum(has_stayed);
  return !has_stayed;
}

// A group on local disks goes on only by a restore, which writes a checkpoint on the survivors' disks and on their new
// members'. So if its last machines are absent, the newest checkpoint here lacks a file.
std::optional<Member> DirectoryRestore::member_without_file() {
  if (!last_saved_) return std::nullopt;
  std::vector<uint64_t> has_file(session_.group().members().size());
  for (const Catalog::File& file : catalog_.files())
    if (file.name.id == last_saved_->id && file.name.state != State::kLeft) has_file[file.member] = 1;
  agreement_.maximum_of_each(has_file);
  const auto lacking = std::ranges::find(has_file, 0);
  return lacking == has_file.end() ? std::nullopt : std::optional(static_cast<Member>(lacking - has_file.begin()));
}

std::optional<FileName> DirectoryRestore::newest_below(Position limit, bool must_be_saved) {
  return catalog_.greatest([&](const Catalog::File& file) -> std::optional<Catalog::Key> {
    const Position position = file.name.position();
    const bool is_saved = file.name.state != State::kWritten;
    if (!is_ours(file) || position >= limit || (must_be_saved && !is_saved)) return std::nullopt;
    return Catalog::Key{position.progress, position.run, position.id, is_saved};
  });
}

// A failed read counts only if the checkpoint cannot be had without that file.
bool DirectoryRestore::restore(const FileName& checkpoint) {
  const Member self = session_.group().members().self();
  std::exception_ptr read_error;
  const auto load = [&](Member member) -> std::shared_ptr<Generation> {
    try {
      return catalog_.load(member, checkpoint.id);
    } catch (const Error& error) {
      if (error.status() != HALYARD_NO_RESOURCES) throw;
      read_error = std::current_exception();
      return nullptr;
    }
  };
  const std::optional<FileName> before = newest_below(checkpoint.position(), true);
  const std::optional<FileName> furthest = newest_below(kBeyondAll, true);
  const Exchanged exchanged = catalog_.exchanged_after(checkpoint.id);
  // A failure from here on may leave the checkpoint in memory, where the next restore takes it with no more questions.
  history_.run = run_;
  agreement_.attempt([&] { store_.stable = load(self); });
  const auto find_orphan = [&](Member member) { return member == self ? nullptr : load(member); };
  if (!reassemble(store_, session_, agreement_, checkpoint.id, find_orphan)) {
    store_.stable = nullptr;
    if (!has_lineage_) history_.run = {};
    throw_everywhere_if_any(read_error);
    return false;
  }
  // With other arguments a job may do something else from the same state, such as run backwards.
  if (checkpoint.run.command == run_.command) store_.stable->exchanged = exchanged;
  store_.stable->is_of_earlier_job = checkpoint.run.began != run_.began;
  history_.has_saved = 1;
  history_.in_directory = checkpoint.id;
  history_.previous_in_directory = before ? before->id : kNoGeneration;
  history_.progress = checkpoint.progress;
  history_.furthest = furthest ? furthest->progress : 0;
  history_.step_offset = checkpoint.progress - checkpoint.step;
  store_.newest_seen_saved = last_saved_ ? last_saved_->id : kNoGeneration;
  mark_saved(store_, session_, checkpoint);
  return true;
}

void DirectoryRestore::throw_everywhere_if_any(const std::exception_ptr& error) {
  if (error) agreement_.attempt([&] { std::rethrow_exception(error); });
  agreement_.maximum_of_each({});
}

bool DirectoryRestore::await_spares(Time deadline) {
  uint64_t is_over = !is_new_job_ || !catalog_.may_grow() || now() >= deadline;
  agreement_.maximum(is_over);
  return !is_over;
}

// The vote on the checkpoint in memory may have ended at members that have failed since. Its files then serve, if all
// are there that the survivors wrote, since those hold the same shards as their memory.
void adopt_restored_checkpoint(Store& store, const Session& session, Agreement& agreement, bool is_survivor) {
  History& history = store.history;
  const GenerationId id = store.stable->label.id;
  const Directory& directory = *store.directory;
  const std::optional<FileName> own = store.disk.run(session, [&directory, id] {
    std::optional<FileName> whole;
    capture_error([&] {
      for (const std::string& file : directory.list(directory.provenance().member))
        if (const std::optional<FileName> name = FileName::parse(file); name && name->id == id)
          if (directory.open(directory.provenance().member, file)) whole = name;
    });
    return whole;
  });
  std::array<uint64_t, 2> words{!own && (is_survivor || store.directory_is_shared), own ? own->progress + 1 : 0};
  agreement.maximum(words);
  const auto [is_lacking, progress_plus_one] = words;
  if (is_lacking || progress_plus_one == 0) return;
  if (own) mark_saved(store, session, *own);
  history.note_in_directory(id, progress_plus_one - 1);
}

}  // namespace

bool restore_from_directory(Store& store, Session& session, Agreement& agreement, bool is_new_job) {
  return DirectoryRestore(store, session, agreement, is_new_job).run();
}

void tidy_directory(Store& store, Session& session, Agreement& agreement, bool is_survivor) {
  const History& history = store.history;
  if (store.stable && store.stable->label.id > history.in_directory)
    adopt_restored_checkpoint(store, session, agreement, is_survivor);
  const auto is_obsolete = [history, newest_seen_saved = store.newest_seen_saved](const FileName& file) {
    if (file.id == history.in_directory || file.id == history.previous_in_directory) return false;
    if (file.state == State::kWritten) return file.id != newest_seen_saved;
    return file.progress < history.progress || (file.run.began == history.run.began && file.id < history.in_directory);
  };
  const auto machines = store.machines_with_own_directories(session.machines());
  store.disk.run(session, [&directory = *store.directory, lineage = history.run.lineage, machines, is_obsolete] {
    directory.remove(lineage, machines, is_obsolete);
  });
}

void note_finished_loop(const Store& store, const Group& group) {
  const std::lock_guard lock(finished_lineages().mutex);
  if (store.directory) finished_lineages().all.insert({group.agent().job_id(), store.history.run.lineage});
}

}  // namespace halyard::checkpoint
