#include "checkpoint/storage/storage.h"

#include <algorithm>

#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/patience.h"
#include "archive/rejection.h"
#include "base/threads.h"
#include "checkpoint/session/own_work.h"
#include "checkpoint/session/thresholds.h"
#include "codec/kernels.h"
#include "path/secret.h"

namespace halyard::checkpoint {
namespace {

using Files = DirectoryThread::Files;

// A loop's initial state has step 0 and an odd count, and all other checkpoints have even ones.
uint64_t count_after(uint64_t count, bool is_initial) { return is_initial ? (count + 1) | 1 : (count | 1) + 1; }
bool is_initial_state(const Storage::Loaded& loaded) { return loaded.step == 0 && loaded.count % 2 == 1; }

// Only a move to a host with another build is a good reason for another name. Arguments may change from one start to
// the next, but with no description not to those that another member had.
bool has_changed_roles(const OwnProgram& earlier, const Options& options) {
  return earlier.name != 0 &&
         (earlier.name != options.program_digest() ||
          (!options.command.is_described && std::ranges::count(earlier.other_commands, options.command_digest()) != 0));
}

// Of a file that is to be cut anew, only the preamble is kept in memory.
std::optional<StoredPart> take_part(Fd& file, const StoreAnswer& answer, const archive::Cut& own, bool is_anothers) {
  std::optional<archive::Layout> seen;
  if (!cannot_shrink(file)) archive::if_possible([&] { seen = archive::read_layout(file, answer.bytes); });
  const ByteView head =
      seen && (is_anothers || archive::difference({*seen, answer.members}, own)) ? seen->preamble() : ByteView();
  std::optional<StoredPart> part = StoredPart::take(file, answer, head.empty() ? answer.bytes : head.size());
  if (part && (head.empty() ? part->bytes().size() < answer.bytes : !std::ranges::equal(head, part->bytes())))
    part.reset();
  return part;
}

archive::Offer offer_of(const Storage::Loaded& loaded) {
  using enum archive::Offer::Kind;
  const auto if_stateless = loaded.origin == HALYARD_ORIGIN_LOST ? kLost : kNothing;
  return {loaded.state ? kWhole : if_stateless, loaded.count, loaded.label, loaded.passed_over, loaded.loss};
}

// For collective work, whose errors every member has. A failed allocation is one member's, and must break the session.
std::optional<Error> shared_error_of(FunctionRef<void()> work) {
  try {
    work();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
}

}  // namespace

void Storage::set_wish(const WishVote& vote, archive::Asks own_asks) {
  wish_ = vote.wish(session_.launch().job);
  is_unnamed_ = vote.is_unnamed != 0;
  own_asks_ = std::move(own_asks);
  follow_ask(vote.ask);
}

void Storage::follow_ask(const archive::Ask& ask) {
  ask_ = std::max(ask_, ask);
  const bool is_open = !wish_.has_step && !ask_.is_withdrawn;
  wish_.asked_at = is_open ? ask_.date : 0;
  wish_.asked_step = is_open ? ask_.step : 0;
}

void Storage::follow_choices_in(const archive::SharedDirectory& files) {
  const archive::Ask ask = latest_ask(files.asks(), archive::name_in_asks(options_.full_name()));
  follow_ask(ask);
  wish_.is_asked_in_directory = wish_.asked_at != 0 && ask == ask_;
  wish_.least_choice = std::max(wish_.least_choice, files.least_choice());
  wish_.own_choice = std::max(wish_.own_choice, date_of_job(files.asks(), wish_.job));
}

// A --checkpoint-dir has them already.
void Storage::pass_on(const archive::Asks& asks) const {
  if (session_.launch().disk != 0 || session_.agent().settings().task || session_.group().members().self() != 0) return;
  for (const archive::Ask& ask : asks) notify({.kind = StoreRequest::Kind::kAskAt, .ask = ask});
}

// A survey goes on with its other tasks, so their asks stand.
void Storage::withdraw_asks() {
  if (!wish_.has_step || (has_accepted_ && !has_unrecorded_choice_)) return;
  const auto task = session_.agent().settings().task;
  const std::string listed = archive::name_on_local_disks(task.value_or(0), session_.stored().object);
  const archive::Ask own =
      latest_ask(own_asks_, archive::name_in_asks(options_.full_name()), archive::name_in_asks(listed));
  if (own.date == 0) return;
  archive::Asks asks = task ? archive::Asks{own} : own_asks_;
  for (archive::Ask& ask : asks) {
    ask.date = std::max({archive::date_of_choice(), ask_.date + 1, wish_.own_choice + 1});
    ask.is_withdrawn = true;
    notify({.kind = StoreRequest::Kind::kAskAt, .ask = ask});
  }
  if (options_.directory.empty() || session_.group().members().self() != 0) return;
  const auto note = [asks, directory = options_.directory](Files&, auto&) {
    archive::if_possible([&] { archive::note_asks(directory, asks); });
  };
  error_of([&] { directory_.run(note); });
}

Storage::Loaded Storage::load(ConcernsOf concerns_of) {
  Loaded loaded;
  if (const std::optional<Error> error = shared_error_of([&] { find(loaded, concerns_of); }))
    loaded.error = error, loaded.concerns = {};
  session_.check();
  if (loaded.error) return loaded;
  if (loaded.origin != HALYARD_ORIGIN_MEMORY || loaded.is_unwritten)
    notify({.kind = StoreRequest::Kind::kBegin, .count = count_, .step = loaded.state ? loaded.step : 0});
  if (loaded.state && is_initial_state(loaded)) loaded.origin = HALYARD_ORIGIN_START;
  return loaded;
}

void Storage::accept(const Loaded& loaded) {
  using enum StoreRequest::Accepted;
  has_accepted_ = true;
  StoreRequest request{.kind = StoreRequest::Kind::kAccept,
                       .accepted = kAfresh,
                       .own_program = {options_.program_digest(), session_.stored().commands}};
  request.wish = {.has_step = wish_.has_step, .least_choice = choice()};
  std::ranges::replace(request.own_program.other_commands, options_.command_digest(), uint64_t{0});
  if (loaded.state && loaded.continues_store) {
    request.count = loaded.count;
    request.step = loaded.step;
    request.accepted = loaded.is_from_files ? kElsewhere : kStored;
  }
  notify(request);
}

void Storage::note_same_work() {
  if (directory_.files()) use_directory([](Files& files, auto&) { files->accept(); });
}

// What this throws, every member has, unless the session has broken.
void Storage::find(Loaded& loaded, ConcernsOf concerns_of) {
  const bool has_directory = !options_.directory.empty();
  patience_ = 0s;
  if (!agree_on_memory(loaded, concerns_of, !has_directory)) return;
  // A running job does without a directory that has become unusable, as it does when a write fails.
  const bool was_used = world_incarnation > 0 && loaded.count > 0;
  if (const std::optional<Error> error =
          shared_error_of([&] { open_directory(was_used, loaded.origin != HALYARD_ORIGIN_START); })) {
    session_.check();
    if (!was_used || !loaded.state || error->status() != HALYARD_NO_RESOURCES) throw Error(*error);
  }
  const auto await_hosts = [&] {
    const Duration cost = cost_of_going_back(loaded);
    const bool waits_in_full = cost >= session_.agent().settings().startup_timeout;
    patience_ = waits_in_full ? 0s : cost;
    return agree_on_memory(loaded, concerns_of, waits_in_full) ? std::optional(offer_of(loaded)) : std::nullopt;
  };
  const auto read = [&](const archive::Rival& rival) { return read_directory(loaded, rival); };
  const archive::SharedDirectory* files = directory_.files();
  if (files) follow_choices_in(*files);
  const archive::Quest quest{wish_,
                             options_.full_name(),
                             options_.directory,
                             options_.place.names != 0,
                             fresh_id_,
                             clock_,
                             options_.directory_interval_steps};
  if (const auto found =
          archive::resume(quest, {offer_of(loaded), files ? &files->history() : nullptr, await_hosts, read}))
    go_on_from(*found, loaded);
  if (files && files->history().held().empty() && loaded.origin == HALYARD_ORIGIN_START) warn_of_other_names();
}

// A job looks through the directory once for each of its outermost objects, and a survey does not.
void Storage::warn_of_other_names() {
  if (world_incarnation > 0 || !options_.place.text.empty() || !session_.is_whole_job() ||
      session_.group().members().self() != 0)
    return;
  const auto remark = std::make_shared<std::optional<std::string>>();
  use_directory([remark](Files& files, auto&) { *remark = files->remark_on_other_names(); });
  if (*remark) session_.warn(**remark);
}

// To wait for as long as that, and then go back, costs at most twice what the better choice would have. A job whose
// directory was to have every checkpoint has not agreed to repeat any work.
Duration Storage::cost_of_going_back(const Loaded& lost) const {
  const archive::SharedDirectory* files = directory_.files();
  if (options_.directory_interval_steps == 0 || !files || !lost.label || step_time_ == 0s) return Duration::max();
  const archive::Held* fallback = files->history().nearest_ancestor_of(*lost.label);
  if (!fallback || !fallback->label) return Duration::max();
  const uint64_t steps = lost.label->distance - fallback->label->distance;
  return std::cmp_less(steps, Duration::max() / step_time_) ? static_cast<int64_t>(steps) * step_time_
                                                            : Duration::max();
}

uint64_t Storage::measure_step(uint64_t distance) const {
  if (options_.directory_interval_steps == 0 || distance <= loaded_distance_) return 0;
  return std::max<uint64_t>((now() - loaded_at_).count() / (distance - loaded_distance_), 1);
}

// Collective. Unless it returns a label, `loaded` is as it was.
std::optional<archive::Label> Storage::read_directory(Loaded& loaded, const archive::Rival& rival) {
  ByteSpan state;
  if (const std::optional<Error> error = error_of([&] { state = snapshots_.spare().room(); })) session_.fail(*error);
  session_.check();
  const auto read = std::make_shared<std::optional<archive::Label>>();
  use_directory([read, state, rival, wish = wish_, memory = snapshots_.spare().memory()](Files& files, auto&) {
    *read = files->restore(state, wish, rival);
  });
  const std::optional<archive::Label>& label = *read;
  if (!label) return label;
  loaded = {.origin = HALYARD_ORIGIN_DIRECTORY,
            .state = state,
            .count = label->point.count,
            .step = label->step,
            .label = label,
            .is_from_files = true};
  if (directory_.files()->has_recut()) loaded.recut = state;
  loaded.gaps = directory_.files()->gaps();
  loaded.layout = directory_.files()->restored_layout();
  loaded.notes = directory_.files()->restored_notes();
  loaded.former_inputs = directory_.files()->restored_former_inputs();
  loaded.tail = directory_.files()->take_restored_tail();
  return label;
}

void Storage::go_on_from(const archive::Resumption& resumption, Loaded& loaded) {
  const std::optional<archive::Label>& label = resumption.label;
  if (!label && loaded.origin != HALYARD_ORIGIN_START) loaded = {};
  timeline_ = resumption.timeline;
  odometer_ = label ? archive::Odometer(*label) : archive::Odometer();
  loaded_at_ = now(), loaded_distance_ = odometer_.distance();
  count_ = std::max(count_, resumption.highest_count);
  loaded.continues_store = resumption.continues_offer;
  if (resumption.loss) loaded = {.origin = HALYARD_ORIGIN_LOST, .loss = *resumption.loss};
  loaded.records_choice = resumption.is_chosen_step && (resumption.is_unwritten || loaded.is_unwritten);
  has_unrecorded_choice_ = loaded.records_choice && label->job != wish_.job;
  loaded.is_unwritten = resumption.is_unwritten || (options_.directory.empty() && loaded.is_unwritten);
  loaded.is_unwritten = loaded.records_choice || (loaded.is_unwritten && label && !is_initial_state(loaded));
  keep_if_skipped(loaded);
  if (resumption.needs_note)
    use_directory([choice = wish_.least_choice](Files& files, auto&) { files->note_fresh_start(choice); });

  for (const std::string& warning : resumption.warnings) session_.warn(warning);
  if (is_unnamed_ && label && label->job != wish_.job)
    session_.warn(fmt::format("--resume-step does not name '{}', so that resumes as usual, from step {}",
                              options_.full_name(), label->step));
  if (loaded.is_forgotten && loaded.origin == HALYARD_ORIGIN_START)
    session_.warn(fmt::format(
        "the checkpoint object '{}' had been destroyed before the restart, so its work runs again; to keep its "
        "checkpoint, destroy it later or give it a directory",
        options_.full_name()));
}

// The job may end before its next save. A state that has been cut anew is in no part, and another job's label would
// pass for an intruder's, so those are saved again at once.
void Storage::keep_if_skipped(Loaded& loaded) {
  skipped_.reset();
  const archive::SharedDirectory* files = directory_.files();
  if (!files || !loaded.state || !loaded.label || loaded.is_unwritten || is_initial_state(loaded) ||
      files->history().has_copy_of(*loaded.label))
    return;
  if (loaded.needs_recut || loaded.label->job != wish_.job) {
    loaded.is_unwritten = true;
  } else if (const Snapshot* own = snapshots_.latest()) {
    skipped_ = {*loaded.label, own->part(), own->memory()};
  } else {
    const auto part = std::make_shared<const StoredPart>(std::exchange(loaded.part, {}));
    skipped_ = {*loaded.label, part->bytes().first(loaded.part_bytes), part};
  }
}

std::optional<Error> Storage::write_to_directory(const WholePart& part) {
  std::optional<Error> error =
      shared_error_of([&] { use_directory([part](Files& files, auto&) { files->save(part.label, part.bytes); }); });
  if (error) session_.check();
  return error;
}

std::optional<Error> Storage::write_skipped_save() {
  std::optional<Error> error = write_to_directory(skipped_.value());
  if (!error) skipped_.reset();
  return error;
}

bool Storage::leaves_claim_with_launcher() const { return session_.launch().restarts && is_claim_keeper(session_); }

void Storage::use_directory(DirectoryThread::Call call) {
  team_.use([&] { directory_.run(std::move(call)); });
}

void Storage::open_directory(bool was_used, bool has_state) {
  if (directory_.files() || options_.directory.empty()) return;
  archive::SharedDirectory::Options options = options_for_files(session_, options_, layout_, was_used);
  options.has_own_state = has_state;
  options.asks = own_asks_;
  options.wish = wish_;
  options.task = session_.agent().settings().task;
  const bool leaves_claim = leaves_claim_with_launcher();
  if (leaves_claim && was_used && options.member == 0)
    options.last_mount = notify({.kind = StoreRequest::Kind::kLastMount}).count;
  use_directory([this, leaves_claim, options = std::move(options)](Files& files, DirectoryThread::Link& link) mutable {
    if (leaves_claim)
      options.on_claimed = [this, &link](const archive::LastingClaim& claim, uint64_t mount) {
        Fd other_end;
        const Fd envelope = socket_with(std::as_bytes(std::span(claim.file.native())), &claim.lock, other_end);
        link.call_back([&] { notify({.kind = StoreRequest::Kind::kClaim, .count = mount}, &envelope); });
      };
    options.on_misfit = [this, &link](const archive::Layout& found) { link.call_back([&] { misfit_ = found; }); };
    files = std::make_unique<archive::SharedDirectory>(std::move(options), link);
  });
  count_ = std::max(count_, directory_.files()->history().highest_count());
}

Storage::Loaded Storage::find_in_memory(bool waits_for_holders, Rank other_rank, int bad_reads) {
  using Found = StoreAnswer::Found;
  if (const Snapshot* own = snapshots_.latest())
    return {.origin = HALYARD_ORIGIN_MEMORY,
            .state = own->state(),
            .count = latest_.point.count,
            .step = latest_.step,
            .label = latest_,
            .notes = {{0, archive::Layout::parse(own->part()).value_or(archive::Layout()).notes()}}};
  if (!session_.launch().has_store()) return {};
  const archive::SharedDirectory* files = directory_.files();
  StoreCall call(session_, {.kind = StoreRequest::Kind::kRestore,
                            .hosts_lost = options_.hosts_lost,
                            .redundancy = options_.redundancy,
                            .count = waits_for_holders ? 0 : UINT64_MAX,
                            .other_rank = other_rank,
                            .takes_sample = takes_sample_ && other_rank < 0,
                            .has_fallback = files && files->history().best(wish_),
                            .wish = wish_,
                            .patience = static_cast<uint64_t>(patience_.count())});
  const StoreAnswer answer = call.await();
  if (answer.status != HALYARD_OK) throw Error(answer.status, answer.reason.data());
  Loaded loaded{.origin = answer.found == Found::kLost ? HALYARD_ORIGIN_LOST : HALYARD_ORIGIN_START,
                .count = answer.count,
                .step = answer.step,
                .label = answer.label.unpacked(),
                .passed_over = answer.passed_over.unpacked(),
                .is_of_format_3 = answer.is_of_format_3 != 0,
                .is_forgotten = answer.found == Found::kForgotten,
                .loss = answer.reason.data(),
                .is_sample = answer.found == Found::kSample};
  earlier_pace_ = answer.pace;
  shards_to_come_ = answer.shards_to_come;
  step_time_ = Duration(answer.step_time);
  earlier_exchanges_ = answer.exchanges;
  if (other_rank < 0) has_disk_ = answer.has_disk != 0;
  expects_two_snapshots_ = answer.found == Found::kNothing && answer.has_disk == 0;
  compresses_ = answer.has_disk == 0 && options_.directory.empty() && session_.launch().hosts > 1 &&
                !codec::best_kernels().is_emulated;
  if (answer.found == Found::kOfOtherRanks) {
    loaded.origin = HALYARD_ORIGIN_MEMORY, loaded.state = ByteView(), loaded.is_unwritten = answer.on_disk == 0;
    loaded.members = answer.members, loaded.needs_recut = true;
  }
  if (answer.found != Found::kPart && answer.bytes == 0) return loaded;

  if (other_rank < 0 && has_changed_roles(answer.own_program, options_) && !session_.stored().is_same_work)
    fail(HALYARD_MISMATCH,
         "this rank runs '{}', but ran another command beside the same first member before the restart; a script has "
         "presumably gone on after one that failed, so join its commands with &&, and start afresh",
         options_.program);
  if (!call.part()) fail(HALYARD_NO_RESOURCES, "no descriptor is free for the checkpoint; raise ulimit -n");
  const archive::Cut own{layout_, session_.group().members().ranks().size()};
  std::optional<StoredPart> taken = take_part(call.part(), answer, own, other_rank >= 0);
  if (!taken && bad_reads == kMostBadReads)
    fail(HALYARD_NO_RESOURCES, "the disk of --checkpoint-dir gives other bytes at each read of step {}; replace it",
         answer.step);
  if (!taken) return find_in_memory(waits_for_holders, other_rank, bad_reads + 1);
  loaded.part = std::move(*taken);
  loaded.is_unwritten = answer.on_disk == 0;
  const ByteView part = loaded.part.bytes();
  const std::optional<archive::Layout> found = archive::Layout::parse(part);
  if (!found || answer.bytes < found->preamble().size())
    fail(HALYARD_MISMATCH, "the checkpoint is not in the format of this version of Halyard");
  loaded.layout = *found;
  loaded.notes = {{0, found->notes()}};
  loaded.former_inputs = found->provenance().former_inputs;
  loaded.is_finished = answer.is_finished != 0;
  loaded.members = answer.members;
  const archive::Cut saved{*found, loaded.members};
  loaded.needs_recut = other_rank >= 0 || archive::difference(saved, own);
  if (loaded.needs_recut && other_rank <= 0) misfit_ = *found;
  if (const auto obstacle = loaded.needs_recut ? archive::obstacle_to_recut(saved, own) : std::nullopt)
    archive::refuse_checkpoint(*obstacle);
  loaded.part_bytes = answer.bytes;
  if (compresses_ && !loaded.needs_recut) snapshots_.expect(answer.bytes);
  loaded.state = loaded.needs_recut ? ByteView() : part.first(answer.bytes).subspan(found->preamble().size());
  if (!loaded.needs_recut && answer.has_disk == 0 && cannot_shrink(call.part()) &&
      part.size() == layout_.part_bytes()) {
    restored_file_ = std::move(call.part());
    expects_two_snapshots_ = true;
  }
  // A first incarnation has this from an earlier job, unless it has saved it itself.
  const bool is_from_disk = world_incarnation == 0 && latest_.point.count == 0;
  loaded.origin = is_from_disk ? HALYARD_ORIGIN_DIRECTORY : HALYARD_ORIGIN_MEMORY;
  return loaded;
}

// Returns false if any member has an error. The store names one checkpoint to all, but may be able to rebuild only some
// members' parts.
bool Storage::agree_on_memory(Loaded& loaded, ConcernsOf concerns_of, bool waits_for_holders, bool asks_again) {
  Concerns concerns;
  const std::optional<Error> error = error_of([&] {
    loaded = find_in_memory(waits_for_holders);
    concerns = concerns_of(loaded);
  });
  const bool leads = session_.group().members().self() == 0;
  struct {
    Unanimous checkpoint;
    uint64_t count, step, exists, is_missing, is_forgotten, has_error, needs_recut, is_sample, is_unwritten, lacks_disk,
        step_time;
    archive::PackedLabel label, passed_over;
    Concerns concerns;
    uint64_t fresh_id = random_word(), earliest_clock = ~archive::date_of_choice();
  } words{Unanimous(mix(loaded.count, loaded.label ? loaded.label->point.timeline : 0)),
          loaded.count,
          loaded.step,
          loaded.origin != HALYARD_ORIGIN_START,
          !loaded.state,
          loaded.is_forgotten,
          error.has_value(),
          loaded.needs_recut,
          loaded.is_sample,
          loaded.is_unwritten,
          !has_disk_,
          static_cast<uint64_t>(step_time_.count()),
          archive::PackedLabel::of(loaded.label),
          archive::PackedLabel::of(leads ? loaded.passed_over : std::nullopt),
          concerns};
  messenger_.maximum(words);
  loaded.concerns = words.concerns;
  has_disk_ = words.lacks_disk == 0;
  step_time_ = Duration(words.step_time);
  fresh_id_ = words.fresh_id;
  clock_ = ~words.earliest_clock;
  if (words.is_sample) {
    loaded = {.error = error};
    takes_sample_ = words.has_error != 0;
    return !words.has_error && agree_on_memory(loaded, concerns_of, waits_for_holders);
  }
  // The store has gone back to the checkpoint before, when some members already had their parts of the latest.
  if (!words.checkpoint.holds() && !words.is_missing && !words.has_error && !asks_again) {
    restored_file_ = {};
    return agree_on_memory(loaded, concerns_of, waits_for_holders, true);
  }
  if (words.exists && (words.is_missing || !words.checkpoint.holds()))
    loaded = {.origin = HALYARD_ORIGIN_LOST,
              .loss = fmt::format("the checkpoint of step {} has been lost: {}", words.step,
                                  loaded.loss.empty() ? "another member's part cannot be rebuilt" : loaded.loss)};
  loaded.count = words.count;
  loaded.label = words.checkpoint.holds() ? words.label.unpacked() : std::nullopt;
  loaded.passed_over = words.passed_over.unpacked();
  loaded.is_forgotten = words.is_forgotten != 0;
  loaded.is_unwritten = has_disk_ && words.is_unwritten != 0;
  loaded.error = error;
  loaded.needs_recut = words.needs_recut != 0;
  if (words.needs_recut && !words.has_error && loaded.state) recut_from_store(loaded);
  return !words.has_error;
}

// Waiting for the pages keeps the first pauses as short as later ones. A restart is in too much of a hurry for that.
void Storage::prepare_spare() {
  error_of([&] {
    snapshots_.prepare(expects_two_snapshots_ && !restored_file_, layout_.part_bytes() / 100 * shards_to_come_);
  });
  for (; world_incarnation == 0 && !snapshots_.is_ready(); std::this_thread::sleep_for(kPagesCheckPeriod))
    session_.check();
}

void Storage::set_former_inputs(archive::Inputs inputs) {
  archive::Provenance provenance = layout_.provenance();
  if (inputs.empty() && provenance.former_inputs.empty()) return;
  const size_t earlier_bytes = layout_.preamble().size();
  provenance.former_inputs = std::move(inputs);
  layout_.set_provenance(std::move(provenance));
  if (layout_.preamble().size() != earlier_bytes) restored_file_ = {};
}

// Fields that do not compress would be read twice at every save.
void Storage::take_snapshot(KeptMemory& memory, uint64_t turn, size_t notes_bytes) {
  const size_t tail = [&] {
    const ProgramsWork calling(session_);
    return memory.functions().save().size();
  }();
  if (tail > layout_.tail_bytes()) layout_.set_tail_bytes(tail + tail / kSlackOfTail), restored_file_ = {};
  if (turn != layout_.turn()) layout_.set_turn(turn);
  if (notes_bytes > layout_.notes().size()) layout_.set_notes(Bytes(2 * notes_bytes)), restored_file_ = {};
  const auto check = [&] { session_.check(); };
  compresses_ = snapshots_.whole_spare(check).copy(memory, compresses_, check);
  snapshots_.expect(snapshots_.spare().part().size());
}

void Storage::set_notes(Bytes notes) {
  HALYARD_ASSERT(notes.size() <= layout_.notes().size());
  notes.resize(layout_.notes().size());
  layout_.set_notes(std::move(notes));
  snapshots_.spare().copy_preamble();
}

// The store works while the files are written. But a job that is to go back to its directory must have something there
// before it has anything to lose.
StoreAnswer Storage::deliver(const archive::Label& label, Occasion occasion, Saved& saved) {
  const Snapshot& snapshot = snapshots_.spare();
  const archive::SharedDirectory* directory = directory_.files();
  saved.in_store = session_.launch().has_store() && !store_has_closed_;
  const uint64_t interval = saved.in_store && directory ? options_.directory_interval_steps : 0;
  const bool is_directory_first = (saved.in_store && directory && has_unrecorded_choice_) ||
                                  (interval != 0 && !directory->history().nearest_ancestor_of(label));
  saved.has_skipped_directory =
      interval != 0 && occasion == Occasion::kPeriodic && !directory->history().is_due(label, interval);
  const StoreRequest request{.kind = StoreRequest::Kind::kSave,
                             .hosts_lost = options_.hosts_lost,
                             .redundancy = options_.redundancy,
                             .count = count_,
                             .step = label.step,
                             .bytes = snapshot.part().size(),
                             .label = archive::PackedLabel::of(label),
                             .step_time = measure_step(label.distance)};
  std::optional<StoreCall> call;
  if (saved.in_store && !is_directory_first) call.emplace(session_, request, &snapshot.file());
  if (std::exchange(expects_two_snapshots_, false))
    error_of([&] { snapshots_.make_second(std::exchange(restored_file_, {})); });
  const bool writes = directory && !saved.has_skipped_directory;
  if (writes) saved.error = write_to_directory({label, snapshot.part(), snapshot.memory()});
  if (saved.error) session_.check();
  saved.in_directory = writes && !saved.error;
  if (saved.in_directory) skipped_.reset();
  if (has_unrecorded_choice_ && saved.error) saved.in_store = false;
  if (is_directory_first && saved.in_store) call.emplace(session_, request, &snapshot.file());
  const StoreAnswer answer = call ? call->await() : StoreAnswer{.on_disk = saved.in_directory};
  // A choice is recorded in every place, or in none.
  has_unrecorded_choice_ &= saved.error || answer.status != HALYARD_OK || (has_disk_ && answer.on_disk == 0);
  if (has_unrecorded_choice_ && saved.in_directory)
    shared_error_of([&] { use_directory([label](Files& files, auto&) { files->withdraw_choice(label); }); });
  return answer;
}

Storage::Saved Storage::save(uint64_t step, uint64_t distance, Occasion occasion) {
  const bool is_initial = occasion == Occasion::kInitialState;
  if (!has_accepted_) accept({});  // a loop of the program's own has gone on after HALYARD_NO_CHECKPOINT
  Saved saved{.error = shared_error_of([&] { open_directory(true, true); })};
  count_ = count_after(count_, is_initial);
  const archive::Label label = timeline_.label(count_, step, distance);
  const StoreAnswer answer = deliver(label, occasion, saved);
  if (answer.status == HALYARD_PEER_FAILED && !std::exchange(store_has_closed_, true))
    session_.warn("a rank outside this group has failed, so the hosts keep no more checkpoints; use --restarts");
  if (store_has_closed_) {
    saved.in_store = false;
    saved.is_saved = saved.in_directory;
    saved.is_too_late = !saved.is_saved;
    return saved;
  }
  if (answer.status != HALYARD_OK) return {.error = Error(answer.status, answer.reason.data())};
  if (!saved.in_store && saved.error) return saved;  // it is nowhere but in this process
  saved.is_saved = true;
  saved.hosts_lost = answer.hosts_lost;
  saved.in_directory |= options_.directory.empty() && answer.on_disk != 0;
  saved.lacks_disks = has_disk_ && answer.on_disk == 0;
  if (saved.lacks_disks && options_.directory.empty() && !is_initial)
    saved.missed_disks = Error(
        HALYARD_NO_RESOURCES,
        fmt::format(
            "the checkpoint of step {} could not be written to --checkpoint-dir, so a later job cannot resume from it",
            step));
  latest_ = label;
  skipped_.reset();
  if (saved.has_skipped_directory) skipped_ = {label, snapshots_.spare().part(), snapshots_.spare().memory()};
  snapshots_.on_saved(answer.on_disk == 0 || saved.has_skipped_directory);
  error_of([&] { prepare_spare(); });  // it is saved, even if a member fails meanwhile
  return saved;
}

void Storage::note_pace(SavePace pace) const {
  if (session_.launch().has_store())
    error_of([&] { const StoreCall unawaited(session_, {.kind = StoreRequest::Kind::kPace, .pace = pace}); });
}

void Storage::release_directory() {
  if (!directory_.files()) return;
  if (leaves_claim_with_launcher()) notify({.kind = StoreRequest::Kind::kClaim});
  error_of([&] { directory_.run([](Files& files, auto&) { files->release(); }); });
}

Duration Storage::processor_time() const { return thread_processor_time() + directory_.processor_time(); }

StoreAnswer Storage::notify(const StoreRequest& request, const Fd* attachment) const {
  StoreAnswer answer;
  if (session_.launch().has_store())
    error_of([&] { answer = StoreCall(session_, request, attachment).await(now() + kStoreReceiptTimeout); });
  return answer;
}

}  // namespace halyard::checkpoint
