#include "archive/shared_directory.h"

#include <algorithm>

#include "archive/gated_folder.h"
#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/old_files.h"
#include "archive/ownership.h"
#include "archive/patience.h"
#include "archive/recut.h"
#include "archive/rejection.h"
#include "archive/same_work.h"
#include "archive/sealed_block.h"
#include "archive/sharing.h"
#include "archive/twin_guard.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

// A CheckpointId as it travels, with no padding. All zeros stand for none.
using IdWords = std::array<uint64_t, 4>;
IdWords words_of(const CheckpointId& id) { return {id.run, id.incarnation, id.count, id.step}; }
CheckpointId id_of(const IdWords& words) { return {words[0], static_cast<Incarnation>(words[1]), words[2], words[3]}; }

template <typename Value>
Bytes decision_of(const Value& value) {
  return {bytes_of(value).begin(), bytes_of(value).end()};
}

// Turns what the system refuses in `work` into an Error, with the reason between `what` and `cure`.
template <typename Work>
auto explained(const std::string& what, std::string_view cure, const Work& work) try {
  return work();
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "{}: {}{}", what, error.what(), cure);
}

template <typename Work>
auto reading(const std::filesystem::path& file, const Work& work) {
  return explained("cannot read the checkpoint " + file.string(), "; try again, or remove that file to do without it",
                   work);
}

}  // namespace

class SharedDirectory::Protocol {
 public:
  Protocol(Options options, Team& team)
      : options_(std::move(options)), rounds_(team, options_.owner.ranks, options_.member) {}

  void open();
  void accept() const;
  Ownership ownership() const { return {options_, held_since_}; }
  const History& history() const { return history_; }
  const Asks& asks() const { return asks_; }
  uint64_t least_choice() const;
  void withdraw_choice(const Label& label);
  std::optional<Label> restore(ByteSpan state, const Wish& wish, const Rival& rival);
  bool has_recut() const { return has_recut_; }
  const GapValues& gaps() const { return gaps_; }
  const Layout& restored_layout() const { return restored_layout_; }
  const NotesOfParts& restored_notes() const { return restored_notes_; }
  const Inputs& restored_former_inputs() const { return restored_former_inputs_; }
  Bytes take_restored_tail() { return std::exchange(restored_tail_, {}); }
  void note_fresh_start(uint64_t choice);
  void save(const Label& label, ByteView part);
  void release() {
    if (claim_) claim_->release();
    twin_guard_.reset();
  }

 private:
  struct Start {
    uint64_t run = 0;
    uint64_t member_folders = 0;
    uint64_t held_since = 0;
    uint64_t asks = 0;              // how many follow this
    std::array<char, 120> claim{};  // its name, which ends in a zero
  };

  // Each makes a step of a round from one that throws std::system_error.
  template <typename Step>
  auto failing_to(std::string_view action, Step step) const {
    return [this, action, step](const auto&... results) {
      const std::string what = fmt::format("rank {} on host {} cannot {} {}", options_.owner.ranks[options_.member],
                                           options_.host, action, options_.directory.c_str());
      return explained(what, "", [&] { return step(results...); });
    };
  }
  template <typename Step>
  auto using_it(Step step) const {
    return failing_to("use the checkpoint directory", step);
  }
  template <typename Step>
  auto writing(Step step) const {
    return failing_to("write a checkpoint to", step);
  }

  bool leads() const { return options_.member == 0; }
  const std::filesystem::path& object() const { return manifests_.path(); }
  Ticket writer() const { return {run_, options_.incarnation, holder_}; }

  [[noreturn]] void yield_to_intruder() const {
    fail(HALYARD_NO_RESOURCES,
         "another job has saved checkpoints named '{}' in {} while this one was restarting, and this one has none of "
         "its "
         "own left; give each its own name",
         options_.name, options_.directory.c_str());
  }

  void require_no_twin() const;
  void make_again_if_removed() const;
  void look_around() const;
  Start claim();
  Bytes with_asks(Start start) const;
  IdWords enter(const Start& start);
  History take_inventory(const std::vector<IdWords>& seen);
  std::optional<Manifest> first_whole_manifest(const std::vector<Held>& among);
  std::optional<PartFile> open_part(const Manifest& manifest, size_t member, bool is_for_recut) const;
  bool read_state(const Manifest& manifest, ByteSpan state);

  bool may_write() { return parts_.has_gate() && (!leads() || manifests_.has_gate()) && is_open_; }
  bool is_crowded(const Label& next) const;
  void verify(const CheckpointId& id);
  void make_room(const Label& next, bool spares_fallback);
  bool write(const Label& label, ByteView part, bool may_try_again);
  Bytes commit(const Manifest& manifest);
  void note_choice(uint64_t choice, const std::string& name) const;
  void withdraw_manifest(const CheckpointId& id) const;
  void withdraw_ancestors(const Label& latest, Fate fate, Bytes& gone) const;
  void note_withdrawn(ByteView gone);
  bool is_stray(const CheckpointId& id) const;
  void remove_unwanted_parts();

  const Options options_;
  const uint64_t holder_ =
      mix(options_.job, options_.is_whole_job ? 0 : digest(std::as_bytes(std::span(options_.owner.ranks))));
  Rounds rounds_;
  GatedFolder manifests_{object_folder(options_.directory, options_.name)};  // only member 0 enters it
  GatedFolder parts_{member_folder(object(), options_.member)};
  bool may_have_former_parts_ = true;
  bool may_have_strays_ = true;
  GapValues gaps_;
  Layout restored_layout_;
  NotesOfParts restored_notes_;
  Inputs restored_former_inputs_;
  Bytes restored_tail_;

  // These are the same at every member.
  bool is_open_ = false;  // not if the latest opening has failed
  bool has_made_room_ = false;
  bool has_recut_ = false;
  uint64_t held_since_ = UINT64_MAX;  // as Claim has it
  uint64_t run_ = 0;
  size_t member_folders_ = 0;  // that earlier jobs have left
  History history_;
  Asks asks_;
  std::optional<CheckpointId> verified_;  // the latest that these members have read or written
  std::vector<CheckpointId> withdrawn_;   // their manifests have just gone
  CommandIdentity previous_command_;

  std::optional<Claim> claim_;  // these two are member 0's
  std::optional<TwinGuard> twin_guard_;
};

void SharedDirectory::Protocol::open() try {
  is_open_ = false;
  if (options_.was_used && run_ == 0) rounds_.run([] {}, using_it([&] { return make_again_if_removed(), Bytes(); }));
  const Bytes start = rounds_.run(using_it([&] { look_around(); }), using_it([&] { return with_asks(claim()); }));
  ValueReader noted(start);
  asks_.resize(noted.get<Start>().asks);
  for (Ask& each : asks_) each = noted.get<Ask>();
  history_ = History::decode(
      rounds_.run<IdWords>(using_it([&] { return enter(ValueReader(start).get<Start>()); }),
                           using_it([&](const std::vector<IdWords>& seen) { return take_inventory(seen).encode(); })));
  // The name belongs to whoever has saved last, even if the state is to come from elsewhere.
  std::vector<Held> wanted = history_.held();
  std::erase_if(wanted, [least = options_.wish.has_step ? 0 : least_choice()](const Held& each) {
    return each.label && each.label->choice < least;
  });
  if (const auto latest = wanted.empty() ? std::nullopt : first_whole_manifest(wanted)) {
    rounds_.run([&, &whole = *latest] { open_part(whole, options_.member % whole.parts.size(), false); },
                [] { return Bytes(); });
    previous_command_ = latest->command;
  }
  is_open_ = true;
  if (!options_.on_claimed) return;
  const std::string name = ValueReader(start).get<Start>().claim.data();
  if_possible([&] { options_.on_claimed(LastingClaim::of(object(), name), nearest_mount(object())); });
} catch (const AgreedError&) {
  if (claim_) claim_->withdraw();
  twin_guard_.reset();
  throw;
}

uint64_t SharedDirectory::Protocol::least_choice() const {
  return std::max(
      {options_.wish.least_choice, least_choice_after(history_.noted_choice()), date_of_redo(asks_, options_.task)});
}

void SharedDirectory::Protocol::accept() const {
  if (leads() && options_.is_same_work && difference(previous_command_, options_.command))
    if_possible([&] { note_same_work(options_.directory, {previous_command_.key(), options_.command.key()}); });
}

void SharedDirectory::Protocol::require_no_twin() const {
  if (twin_guard_ && twin_guard_->must_give_way())
    fail(HALYARD_NO_RESOURCES,
         "another job with this command and rendezvous is using {}, perhaps behind a cut; end one of them, and bring "
         "its machines to the other with --spare",
         options_.directory.c_str());
}

void SharedDirectory::Protocol::make_again_if_removed() const {
  if (options_.last_mount != 0 && nearest_mount(object()) == options_.last_mount) Folder::make_own(object());
}

// A folder that the job has used is no new name, so one that is missing is not waited for. A job that goes on without
// it comes here at every save.
void SharedDirectory::Protocol::look_around() const {
  refuse_old_files(options_.directory, options_.name, options_.member, options_.has_name_of_outer);
  if (options_.was_used && run_ == 0 && !std::filesystem::exists(object()))
    throw std::system_error(
        ENOENT, std::generic_category(),
        fmt::format("it is not shared, or has been unmounted; if {} was removed, make that folder again",
                    object().filename().c_str()));
}

// The run is chosen before the claim is made. So if a later incarnation has already taken a run, the claim is refused,
// and otherwise that incarnation's run will be at least as high.
SharedDirectory::Protocol::Start SharedDirectory::Protocol::claim() {
  Folder::make_own(object());
  Folder::make_own(parts_.path().parent_path());  // before the claim, so that whoever sees that sees this too

  Start start{.run = highest_run(object()) + 1};
  start.member_folders = names_in(parts_.path().parent_path()).size();
  try {
    const Claim& own = claim_.emplace(object(), holder_, options_.incarnation, start.run);
    held_since_ = start.held_since = own.held_since();
    own.name().copy(start.claim.data(), start.claim.size() - 1);
  } catch (const Claim::InUse&) {
    fail(HALYARD_NO_RESOURCES,
         "another job or group is using the checkpoints named '{}' in {}; end it, or give each its own name",
         options_.name, options_.directory.c_str());
  }
  twin_guard_.emplace(options_.directory, options_.launch, options_.job, held_since_ != UINT64_MAX);
  require_no_twin();
  // A job that cannot go on does not fence one that can.
  if (held_since_ != UINT64_MAX && !options_.has_own_state)
    if (const std::vector<CheckpointId> ids = Inventory::of(object()).committed; !ids.empty())
      if (const auto latest = read_manifest(object(), ids.front()); latest && ownership().is_intruders(*latest))
        yield_to_intruder();
  manifests_.enter({start.run, options_.incarnation, holder_});
  return start;
}

Bytes SharedDirectory::Protocol::with_asks(Start start) const {
  const Asks asks = note_asks(options_.directory, options_.asks);
  start.asks = asks.size();
  Bytes bytes = decision_of(start);
  std::ranges::copy(std::as_bytes(std::span(asks)), std::back_inserter(bytes));
  return bytes;
}

// Returns the latest checkpoint of which this member sees its part and the manifest.
IdWords SharedDirectory::Protocol::enter(const Start& start) {
  run_ = start.run;
  held_since_ = start.held_since;
  member_folders_ = start.member_folders;
  await_file(options_, object() / start.claim.data());
  parts_.enter(writer());
  const Folder folder = Folder::reach_own(object());
  for (const CheckpointId& id : ids_among(list_privately(parts_.path()), kPartSuffix))
    if (has_name(folder, file_name(id, kManifestSuffix))) return words_of(id);
  return {};
}

// Earlier writers are fenced by now, so no checkpoint can be added to what this finds.
History SharedDirectory::Protocol::take_inventory(const std::vector<IdWords>& seen) {
  require_sharing_beyond_the_group(options_);
  if (const IdWords newest = std::ranges::max(seen); newest != IdWords())
    await_file(options_, object() / file_name(id_of(newest), kManifestSuffix));
  const Inventory inventory = Inventory::of(object());
  for (const CheckpointId& id : inventory.torn) withdraw_manifest(id);  // a paused writer could yet finish it
  return ownership().history_of(inventory.committed);
}

// Collective. Throws if it is not this job's to go on from.
std::optional<Manifest> SharedDirectory::Protocol::first_whole_manifest(const std::vector<Held>& among) {
  const auto find = [&] {
    for (const Held& each : among) {
      const std::optional<Manifest> manifest =
          reading(object() / file_name(each.id, kManifestSuffix), [&] { return read_manifest(object(), each.id); });
      if (manifest) return ownership().require_own(*manifest), manifest->encode();
    }
    return Bytes();
  };
  return Manifest::decode(rounds_.run([] {}, find));
}

// Throws unless the part can be restored as it is, or cut anew.
std::optional<PartFile> SharedDirectory::Protocol::open_part(const Manifest& manifest, size_t member,
                                                             bool is_for_recut) const {
  const std::filesystem::path file = part_path(object(), manifest.id, member);
  std::optional<PartFile> part = reading(file, [&] { return PartFile::open(object(), manifest, member); });
  const Cut own{options_.layout, options_.owner.ranks.size()};
  if (!part) return part;
  if (const Cut found{part->layout(), manifest.parts.size()}; is_for_recut || difference(found, own)) {
    if (options_.on_misfit && member == 0 && leads()) options_.on_misfit(found.layout);
    refuse_if_differs(file, obstacle_to_recut(found, own));
  }
  return part;
}

// Collective. Returns whether the checkpoint is whole.
bool SharedDirectory::Protocol::read_state(const Manifest& manifest, ByteSpan state) {
  const auto read = [&](const PartFile& part, size_t member, ByteSpan into) {
    return reading(part_path(object(), manifest.id, member), [&] { return part.read(into, &restored_tail_); });
  };
  enum Outcome : uint8_t { kDamaged, kCutOtherwise, kRestored };
  const auto read_own = [&] {
    if (manifest.parts.size() != options_.owner.ranks.size()) return kCutOtherwise;
    const std::optional<PartFile> part = open_part(manifest, options_.member, false);
    if (part && difference(part->layout(), options_.layout)) return kCutOtherwise;
    if (part) restored_layout_ = part->layout(), restored_notes_ = {{0, part->layout().notes()}};
    if (part) restored_former_inputs_ = part->layout().provenance().former_inputs;
    return part && read(*part, options_.member, state) ? kRestored : kDamaged;
  };
  const auto worst = [](const std::vector<Outcome>& all) { return decision_of(std::ranges::min(all)); };
  const auto outcome = ValueReader(rounds_.run<Outcome>(read_own, worst)).get<Outcome>();
  has_recut_ = outcome == kCutOtherwise;
  if (!has_recut_) return outcome == kRestored;

  restored_notes_.clear();
  restored_former_inputs_.clear();
  return recut(
      rounds_, manifest.parts.size(), options_.layout, state,
      [&](size_t member, UsePart use) {
        const std::optional<PartFile> part = open_part(manifest, member, true);
        if (part) restored_layout_ = part->layout();
        if (part) add_inputs(restored_former_inputs_, part->layout().provenance().former_inputs);
        if (part && member % rounds_.members() == rounds_.member()) restored_notes_[member] = part->layout().notes();
        return part && reading(part_path(object(), manifest.id, member), [&, &file = *part] { return file.show(use); });
      },
      gaps_);
}

std::optional<Label> SharedDirectory::Protocol::restore(ByteSpan state, const Wish& wish, const Rival& rival) {
  HALYARD_ASSERT(state.size() == options_.layout.state_bytes());
  if (!rival.label && !history_.held().empty() && history_.held().front().standing == Held::Standing::kIntruders)
    rounds_.run([] {}, [&]() -> Bytes { yield_to_intruder(); });
  while (const Held* best = history_.best(wish, rival)) {
    const CheckpointId id = best->id;
    const std::optional<Manifest> manifest = first_whole_manifest({*best});
    if (!manifest || !read_state(*manifest, state)) {
      history_.note_damage(id);
      continue;
    }
    const auto make_durable = [&] {
      if_possible([&] {  // it mostly has its mark already
        manifests_.sync(file_name(id, kManifestSuffix));
        parts_.write(file_name(id, kMarkSuffix), encode_mark(manifest->label));
      });
      return Bytes();
    };
    rounds_.run([] {}, make_durable);
    verified_ = id;
    previous_command_ = manifest->command;
    return manifest->label;
  }
  return std::nullopt;
}

void SharedDirectory::Protocol::save(const Label& label, ByteView part) {
  HALYARD_ASSERT(part.size() > options_.layout.state_bytes());
  if (!std::exchange(has_made_room_, true)) make_room(label, true);
  try {
    if (!write(label, part, true)) {
      open();
      make_room(label, !is_crowded(label));
      write(label, part, false);
    }
  } catch (const AgreedError&) {
    may_have_strays_ = true;
    if (is_open_) remove_unwanted_parts();
    throw;
  }
  remove_unwanted_parts();
}

// Whether a checkpoint of another branch takes up room.
bool SharedDirectory::Protocol::is_crowded(const Label& next) const {
  return std::ranges::any_of(history_.held(),
                             [&](const Held& each) { return !each.label || !is_ancestor(*each.label, next); });
}

// Collective. Members that have had their state from the hosts have read nothing here.
void SharedDirectory::Protocol::verify(const CheckpointId& id) {
  const auto read_share = [&] {
    bool is_whole = false;
    if_possible([&] {
      const std::optional<Manifest> manifest = read_manifest(object(), id);
      if (!manifest) return;
      for (size_t member = rounds_.member(); member < manifest->parts.size(); member += rounds_.members())
        if (const auto part = PartFile::open(object(), *manifest, member); !part || !part->read({})) return;
      is_whole = true;
    });
    return static_cast<uint8_t>(is_whole);
  };
  const auto worst = [](const std::vector<uint8_t>& all) { return decision_of(std::ranges::min(all)); };
  if (ValueReader(rounds_.run<uint8_t>(read_share, worst)).get<uint8_t>()) verified_ = id;
}

// Collective. An earlier writer may have died before its commit, or before it had removed the third checkpoint. What it
// left goes before any member writes, so that room for three is enough.
void SharedDirectory::Protocol::make_room(const Label& next, bool spares_fallback) {
  if (const Held* latest = history_.nearest_ancestor_of(next); latest && !spares_fallback && latest->id != verified_)
    verify(latest->id);
  const auto remove_manifests = [&] {
    Bytes gone;
    if (const Held* latest = history_.nearest_ancestor_of(next); latest && latest->label) {
      withdraw_ancestors(*latest->label, Fate::kSuperseded, gone);
      if (!spares_fallback && latest->id == verified_) withdraw_ancestors(*latest->label, Fate::kFallback, gone);
    }
    return gone;
  };
  note_withdrawn(rounds_.run([] {}, remove_manifests));
  may_have_strays_ = true;
  rounds_.run([&] { remove_unwanted_parts(); }, [] { return Bytes(); });
}

// Collective. Returns false, having committed nothing, if a member lacks a gate or room, and may yet get it.
bool SharedDirectory::Protocol::write(const Label& label, ByteView part, bool may_try_again) {
  const CheckpointId id{run_, options_.incarnation, label.point.count, label.step};
  const auto write_part = [&] {
    if (!may_write()) {
      if (may_try_again) return PartSummary();
      throw std::system_error(ENOSPC, std::generic_category());
    }
    try {
      parts_.write(file_name(id, kPartSuffix), part);
    } catch (const std::system_error& error) {
      const bool is_full = error.code().value() == ENOSPC || error.code().value() == EDQUOT;
      if (is_full && may_try_again && is_crowded(label) && history_.has_fallback_for(label)) return PartSummary();
      throw;
    }
    return PartSummary::of(part);
  };
  const auto commit_if_whole = [&](const std::vector<PartSummary>& parts) {
    if (std::ranges::count(parts, 0, &PartSummary::bytes) != 0) return Bytes();
    return commit({id, label, options_.owner, parts, options_.command, options_.outer});
  };
  const Bytes decision = rounds_.run<PartSummary>(writing(write_part), writing(commit_if_whole));
  if (decision.empty()) return false;
  if (!leads()) history_.add(id, label);
  note_withdrawn(decision);
  verified_ = id;
  return true;
}

// Returns the ids of the checkpoints that have gone, and one byte more.
Bytes SharedDirectory::Protocol::commit(const Manifest& manifest) {
  require_no_twin();
  manifests_.write(file_name(manifest.id, kManifestSuffix), manifest.encode());
  try {
    if (const auto name = note_of_choice(manifest.label)) note_choice(manifest.label.choice, *name);
    parts_.write(file_name(manifest.id, kMarkSuffix), encode_mark(manifest.label));
  } catch (const std::system_error&) {
    if_possible([&] { withdraw_manifest(manifest.id); });
    throw;
  }
  history_.add(manifest.id, manifest.label);
  Bytes gone;
  withdraw_ancestors(manifest.label, Fate::kSuperseded, gone);
  gone.emplace_back();
  return gone;
}

void SharedDirectory::Protocol::note_choice(uint64_t choice, const std::string& name) const {
  if (latest_choice_among(list_privately(object())).value_or(Label()).choice < choice) manifests_.write(name, {});
}

void SharedDirectory::Protocol::note_fresh_start(uint64_t choice) {
  const auto write_note = [&] {
    if (!manifests_.has_gate()) throw std::system_error(ENOSPC, std::generic_category());
    note_choice(choice, note_of_fresh_start(choice, history_.highest_count()));
    return Bytes();
  };
  rounds_.run([] {}, failing_to("record that --resume-step or --redo has left the checkpoints in", write_note));
}

// The note goes first, since a job would be refused for one that has no checkpoint.
void SharedDirectory::Protocol::withdraw_choice(const Label& label) {
  const CheckpointId id{run_, options_.incarnation, label.point.count, label.step};
  const auto withdraw = [&] {
    if (const auto note = note_of_choice(label)) manifests_.remove(*note);
    withdraw_manifest(id);
    Folder::reach_own(object()).sync();
    return decision_of(words_of(id));
  };
  note_withdrawn(rounds_.run([] {}, writing(withdraw)));
  remove_unwanted_parts();
}

void SharedDirectory::Protocol::withdraw_manifest(const CheckpointId& id) const {
  parts_.remove(file_name(id, kMarkSuffix));
  manifests_.remove(file_name(id, kManifestSuffix));
}

// This is the only way in which a committed checkpoint goes. Its manifest goes before any member hears that its part
// may, so none looks damaged on its way out.
void SharedDirectory::Protocol::withdraw_ancestors(const Label& latest, Fate fate, Bytes& gone) const {
  HALYARD_ASSERT(history_.has_copy_of(latest));
  for (const Held& each : history_.with_fate(fate, latest)) {
    HALYARD_ASSERT(each.label && is_ancestor(*each.label, latest));
    if (if_possible([&] { withdraw_manifest(each.id); }))
      std::ranges::copy(decision_of(words_of(each.id)), std::back_inserter(gone));
  }
}

void SharedDirectory::Protocol::note_withdrawn(ByteView gone) {
  ValueReader reader(gone);
  withdrawn_.resize(gone.size() / sizeof(IdWords));
  for (CheckpointId& each : withdrawn_) history_.remove(each = id_of(reader.get<IdWords>()));
}

// Whether its parts belong to no checkpoint, and never will. A commit that failed may have left its manifest.
bool SharedDirectory::Protocol::is_stray(const CheckpointId& id) const {
  const bool is_over = id.run < run_ || (id.run == run_ && id.incarnation == options_.incarnation);
  return is_over && !history_.has(id) && !has_name(Folder::reach_own(object()), file_name(id, kManifestSuffix));
}

// The folders of a larger group's other members are dealt to this one's. They need no gate, since no job will restore
// what is removed there. It looks for no folder that is absent, since a file system may remember that answer.
void SharedDirectory::Protocol::remove_unwanted_parts() {
  const auto is_unwanted = [&](const CheckpointId& id) {
    return std::ranges::count(withdrawn_, id) > 0 || (may_have_strays_ && is_stray(id));
  };
  may_have_strays_ = !if_possible([&] {
    for (const CheckpointId& id : ids_among(list_privately(parts_.path()), kPartSuffix))
      if (is_unwanted(id)) parts_.remove(file_name(id, kPartSuffix));
    const size_t members = options_.owner.ranks.size();
    bool has_former_parts = false;
    for (size_t member = options_.member + members; may_have_former_parts_ && member < member_folders_;
         member += members)
      for (const CheckpointId& id : ids_among(list_privately(member_folder(object(), member)), kPartSuffix)) {
        if (is_unwanted(id))
          remove_file(Folder::reach_own(member_folder(object(), member)), file_name(id, kPartSuffix));
        else
          has_former_parts = true;
      }
    may_have_former_parts_ = has_former_parts;
  });
}

SharedDirectory::SharedDirectory(Options options, Team& team)
    : protocol_(std::make_unique<Protocol>(std::move(options), team)) {
  protocol_->open();
}
SharedDirectory::~SharedDirectory() = default;

const History& SharedDirectory::history() const { return protocol_->history(); }
uint64_t SharedDirectory::least_choice() const { return protocol_->least_choice(); }
const Asks& SharedDirectory::asks() const { return protocol_->asks(); }
void SharedDirectory::withdraw_choice(const Label& label) { protocol_->withdraw_choice(label); }
std::optional<Label> SharedDirectory::restore(ByteSpan state, const Wish& wish, const Rival& rival) {
  return protocol_->restore(state, wish, rival);
}
bool SharedDirectory::has_recut() const { return protocol_->has_recut(); }
const GapValues& SharedDirectory::gaps() const { return protocol_->gaps(); }
const Layout& SharedDirectory::restored_layout() const { return protocol_->restored_layout(); }
const NotesOfParts& SharedDirectory::restored_notes() const { return protocol_->restored_notes(); }
const Inputs& SharedDirectory::restored_former_inputs() const { return protocol_->restored_former_inputs(); }
Bytes SharedDirectory::take_restored_tail() const { return protocol_->take_restored_tail(); }
void SharedDirectory::note_fresh_start(uint64_t choice) { protocol_->note_fresh_start(choice); }
void SharedDirectory::save(const Label& label, ByteView part) { protocol_->save(label, part); }
std::optional<std::string> SharedDirectory::remark_on_other_names() const {
  std::optional<std::string> remark;
  if_possible([&] { remark = protocol_->ownership().remark_on_other_names(); });
  return remark;
}
void SharedDirectory::accept() const { protocol_->accept(); }
void SharedDirectory::release() { protocol_->release(); }

}  // namespace halyard::archive
