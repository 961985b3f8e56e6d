#include "checkpoint/resumption.h"

#include <unistd.h>

#include <cstdio>
#include <map>

#include "archive/finish_marks.h"
#include "checkpoint/session/agreement.h"
#include "checkpoint/session/own_work.h"

namespace halyard::checkpoint {
namespace {

// Under another launcher, the job is taken to end as the first member's process does.
class MarksAtExit {
 public:
  static void add(const std::filesystem::path& directory, std::string mark) {
    static MarksAtExit& own = *new MarksAtExit;
    const std::lock_guard lock(own.mutex_);
    own.marks_[directory].insert(std::move(mark));
  }

 private:
  MarksAtExit() {
    on_exit([](int status, void* own) { static_cast<MarksAtExit*>(own)->write(status); }, this);
  }

  void write(int status) {
    if ((status != 0 && status != kFileInDoubtStatus) || getpid() != owner_) return;
    const std::lock_guard lock(mutex_);
    for (const auto& [directory, marks] : marks_)
      if (const std::string warning = archive::write_finish_marks(directory, marks); !warning.empty())
        std::fprintf(stderr, "halyard: warning: %s\n", warning.c_str());
  }

  const pid_t owner_ = getpid();
  std::mutex mutex_;
  std::map<std::filesystem::path, archive::FinishMarks> marks_;
};

}  // namespace

Resumption::Vote Resumption::Vote::of(const Storage::Loaded& loaded) {
  const archive::Provenance saved = loaded.layout ? loaded.layout->provenance() : archive::Provenance();
  return {loaded.layout.has_value(), saved.job, saved.all_inputs, !loaded.former_inputs.empty()};
}

bool Resumption::is_beyond_doubt(const Storage::Loaded& loaded, const archive::Provenance& own,
                                 const FormerInputs& former) {
  if (!loaded.layout || loaded.is_from_files || loaded.recut) return false;
  const archive::Provenance saved = loaded.layout->provenance();
  return saved.job == own.job && !archive::difference(saved.inputs, own.inputs) &&
         !former.contradicts(loaded.former_inputs);
}

// A script may run one program twice in a job.
bool Resumption::is_of_earlier_run(const Storage::Loaded& loaded, const Vote& found) const {
  return found.job != own_.job || (world_incarnation == 0 && loaded.is_from_files);
}

void Resumption::object_to_input(const Storage::Loaded& loaded, const Vote& found, const std::string& words) const {
  const std::string finding = fmt::format("the checkpoint of step {} {}", loaded.step, words);
  if (!is_of_earlier_run(loaded, found))
    fail(HALYARD_MISMATCH, "{}; it was changed while the job ran, so put it back, or start afresh", finding);
  if (!session_.stored().is_same_work) fail(HALYARD_MISMATCH, "{}. {}", finding, archive::kCureForOtherInput);
  session_.warn(finding + "; HALYARD_SAME_WORK lets it go on");
}

// A restart reads none of them again, as a calm run would not.
archive::Inputs Resumption::judge_former_inputs(const Storage::Loaded& loaded, const Vote& found,
                                                const FormerInputs& former, Agreement& agreement) const {
  if (!found.has_former_inputs) return {};
  const OwnWork work(session_);
  const archive::Inputs saved = moved_with_own_inputs(
      loaded.former_inputs, loaded.layout ? loaded.layout->provenance().inputs : archive::Inputs(), own_.inputs);
  archive::Inputs present = former.present_state_of(saved, is_of_earlier_run(loaded, found), agreement, session_);
  agreement.attempt([&] {
    if (const auto words = former.difference(saved, present)) object_to_input(loaded, found, *words);
  });
  return present;
}

void Resumption::judge(const Storage::Loaded& loaded, const Vote& found) {
  if (!found.exists) return;  // it is this process's own snapshot
  const archive::Provenance saved = loaded.layout ? loaded.layout->provenance() : archive::Provenance();
  const bool is_same_work = session_.stored().is_same_work;
  const auto refuse = [&](const std::string& words) {
    fail(HALYARD_MISMATCH, "the checkpoint of step {} {}", loaded.step, words);
  };
  const bool is_earlier = is_of_earlier_run(loaded, found);
  if (found.all_inputs != 0) {
    const auto words = other_input({found.job, found.all_inputs, saved.inputs}, loaded.recut.has_value());
    if (words) object_to_input(loaded, found, *words);
  }
  const bool has_no_input = are_inputs_declared_ && own_.all_inputs == 0;
  if (is_earlier && found.all_inputs == 0 && !has_no_input) unchecked_saver_ = found.job, step_ = loaded.step;
  if (unchecked_saver_ && !is_same_work && !session_.stored().command.is_described &&
      (loaded.is_finished || is_finished()))
    refuse(
        "is of a job that has finished, and nothing shows that the input is still the same. To start afresh, "
        "empty the directory or give another. To go on from it, run this with HALYARD_SAME_WORK=on. A job that "
        "declares its input, as with halyard run --input, needs neither");
}

// After a recut, the part that this member has read may be any other's.
std::optional<std::string> Resumption::other_input(const archive::Provenance& saved, bool is_recut) const {
  std::optional<std::string> words = archive::difference(saved.inputs, own_.inputs);
  if (!is_recut) return words;
  // The digest of all the lists does not say which path had which contents.
  for (const archive::Input& present : own_.inputs)
    if (const auto same = std::ranges::find(saved.inputs, present.path, &archive::Input::path);
        same != saved.inputs.end())
      if (std::optional<std::string> change = archive::difference({*same}, {present})) return change;
  if (saved.all_inputs == own_.all_inputs) return std::nullopt;
  if (words) return words;
  if (saved.all_inputs == archive::digest_of_inputs(saved.inputs))
    return std::nullopt;  // all had these, and have moved
  return "was saved by members that had other inputs";
}

bool Resumption::is_finished() const {
  const JobId saver = unchecked_saver_.value_or(0);
  if (session_.group().members().self() == 0 && !options_.directory.empty() &&
      archive::is_marked_finished(archive::read_finish_marks(options_.directory), saver, session_.stored().object))
    return true;
  return session_.launch().has_store() &&
         StoreCall(session_, {.kind = StoreRequest::Kind::kIsFinished, .count = saver}).await().count != 0;
}

// Work with a description or an input is never asked whether it has finished.
void Resumption::accept() const {
  static std::atomic<bool> has_said = false;
  if (unchecked_saver_ && session_.group().members().self() == 0 && !has_said.exchange(true))
    std::fprintf(stderr,
                 "halyard: note: the input has not been checked against that of the checkpoint of step %llu; to have "
                 "that done, declare it from the first job on, as with halyard run --input\n",
                 static_cast<unsigned long long>(step_));
  if (session_.stored().command.is_described) return;
  error_of([&] {
    if (!are_inputs_declared_) mark_at_end(own_.job);
    if (unchecked_saver_ && *unchecked_saver_ != own_.job) mark_at_end(*unchecked_saver_);
  });
}

void Resumption::mark_at_end(JobId saver) const {
  const bool names_directory = session_.group().members().self() == 0 && !options_.directory.empty();
  if (!session_.launch().has_store()) {
    if (names_directory)
      MarksAtExit::add(options_.directory,
                       archive::finish_mark(saver, saver == own_.job ? 0 : session_.stored().object));
    return;
  }
  Fd other_end;
  const Fd envelope =
      names_directory ? socket_with(std::as_bytes(std::span(options_.directory.native())), nullptr, other_end) : Fd();
  const StoreCall unawaited(session_, {.kind = StoreRequest::Kind::kMarkAtEnd, .count = saver},
                            envelope ? &envelope : nullptr);
}

}  // namespace halyard::checkpoint
