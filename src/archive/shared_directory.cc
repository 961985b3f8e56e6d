#include "archive/shared_directory.h"

#include <algorithm>
#include <cstdio>

#include "archive/gated_folder.h"
#include "archive/history.h"
#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/old_files.h"
#include "archive/patience.h"
#include "archive/recut.h"
#include "archive/same_work.h"
#include "archive/sealed_block.h"
#include "archive/sharing.h"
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

void warn(const std::string& text) { std::fprintf(stderr, "halyard: warning: %s\n", text.c_str()); }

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

void refuse_if_differs(const std::filesystem::path& file, const std::optional<std::string>& difference) {
  if (difference) refuse_checkpoint(fmt::format("{} {}", file.c_str(), *difference));
}

}  // namespace

class SharedDirectory::Protocol {
 public:
  Protocol(Options options, Team& team)
      : options_(std::move(options)), rounds_(team, options_.owner.ranks, options_.member) {}

  void open();
  void accept() const;
  std::optional<CheckpointId> latest() const { return latest_; }
  uint64_t distance() const { return distance_; }
  bool is_latest_of_this_job() const { return is_latest_of_this_job_; }
  bool is_latest_an_intruders() const { return is_latest_an_intruders_; }
  std::optional<CheckpointId> restore(ByteSpan state);
  bool has_recut() const { return has_recut_; }
  const GapValues& gaps() const { return gaps_; }
  const Layout& restored_layout() const { return restored_layout_; }
  const NotesOfParts& restored_notes() const { return restored_notes_; }
  Bytes take_restored_tail() { return std::exchange(restored_tail_, {}); }
  void save(uint64_t count, uint64_t step, ByteView part);
  void release() {
    if (claim_) claim_->release();
  }

 private:
  struct Start {
    uint64_t run = 0;
    uint64_t member_folders = 0;
    uint64_t held_since = 0;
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

  bool is_intruders(const Manifest& manifest) const {
    return manifest.job != options_.job && manifest.id.run >= held_since_;
  }
  [[noreturn]] void yield_to_intruder() const {
    fail(HALYARD_NO_RESOURCES,
         "another job has saved checkpoints named '{}' in {} while this one was restarting, and this one has none of "
         "its "
         "own left; give each its own name",
         options_.name, options_.directory.c_str());
  }

  bool has_followed(const CommandIdentity& earlier) const;
  void make_again_if_removed() const;
  void look_around() const;
  Start claim();
  IdWords enter(const Start& start);
  IdWords take_inventory(const std::vector<IdWords>& seen);
  std::optional<Manifest> next_manifest(size_t& index);
  std::optional<PartFile> open_part(const Manifest& manifest, size_t member, bool is_for_recut) const;
  bool read_state(const Manifest& manifest, ByteSpan state);
  void go_on_from(const std::optional<Manifest>& manifest);

  bool may_write() { return parts_.has_gate() && (!leads() || manifests_.has_gate()) && is_open_; }
  void make_room();
  bool write(const CheckpointId& id, ByteView part, bool may_open_again);
  Bytes commit(Manifest manifest);
  void withdraw_manifest(const CheckpointId& id) const;
  bool is_obsolete(const CheckpointId& id, const CheckpointId& newest) const {
    return id < newest && id != previous_ && id.run >= first_run_;
  }
  // A manifest that has just gone may still be seen here.
  bool may_remove_parts(const CheckpointId& id, const CheckpointId& newest) const {
    return is_obsolete(id, newest) && (std::ranges::count(withdrawn_, id) > 0 ||
                                       !has_name(Folder::reach_own(object()), file_name(id, kManifestSuffix)));
  }
  std::vector<CheckpointId> own_parts() const { return ids_among(list_privately(parts_.path()), kPartSuffix); }
  void remove_uncommitted_parts() const;
  void remove_parts_of_former_members(const CheckpointId& newest);

  const Options options_;
  const uint64_t holder_ = mix(options_.job, digest(std::as_bytes(std::span(options_.owner.ranks))));
  Rounds rounds_;
  GatedFolder manifests_{object_folder(options_.directory, options_.name)};  // only member 0 enters it
  GatedFolder parts_{member_folder(object(), options_.member)};
  bool may_have_former_parts_ = true;
  GapValues gaps_;
  Layout restored_layout_;
  NotesOfParts restored_notes_;
  Bytes restored_tail_;

  // These are the same at every member.
  bool is_open_ = false;  // not if the latest opening has failed
  bool has_made_room_ = false;
  bool has_recut_ = false;
  bool is_latest_of_this_job_ = false;
  bool is_latest_an_intruders_ = false;
  uint64_t held_since_ = UINT64_MAX;  // as Claim has it
  uint64_t run_ = 0;
  uint64_t distance_ = 0;
  size_t member_folders_ = 0;  // that earlier jobs have left
  uint64_t first_run_ = 0;     // as in Manifest; the checkpoints of earlier runs are other work, and stay
  std::optional<CheckpointId> latest_;
  std::optional<CheckpointId> previous_;  // the one that the next save keeps beside its own
  std::vector<CheckpointId> withdrawn_;   // by the latest commit
  CommandIdentity previous_command_;

  // These are member 0's.
  std::optional<Claim> claim_;
  History history_;
};

void SharedDirectory::Protocol::open() try {
  is_open_ = false;
  if (options_.was_used && run_ == 0) rounds_.run([] {}, using_it([&] { return make_again_if_removed(), Bytes(); }));
  const Bytes start = rounds_.run(using_it([&] { look_around(); }), using_it([&] { return decision_of(claim()); }));
  const Bytes found = rounds_.run<IdWords>(
      using_it([&] { return enter(ValueReader(start).get<Start>()); }),
      using_it([&](const std::vector<IdWords>& seen) { return decision_of(take_inventory(seen)); }));
  const CheckpointId latest = id_of(ValueReader(found).get<IdWords>());
  latest_ = latest == CheckpointId() ? std::nullopt : std::optional(latest);

  size_t index = 0;
  const std::optional<Manifest> manifest = latest_ ? next_manifest(index) : std::nullopt;
  if (manifest)
    rounds_.run([&, &whole = *manifest] { open_part(whole, options_.member % whole.parts.size(), false); },
                [] { return Bytes(); });
  go_on_from(manifest);
  is_latest_of_this_job_ = manifest && manifest->job == options_.job;
  is_latest_an_intruders_ = manifest && is_intruders(*manifest);
  is_open_ = true;
  if (!options_.on_claimed) return;
  const std::string name = ValueReader(start).get<Start>().claim.data();
  if_possible([&] { options_.on_claimed(LastingClaim::of(object(), name), nearest_mount(object())); });
} catch (const AgreedError&) {
  if (claim_) claim_->withdraw();
  throw;
}

void SharedDirectory::Protocol::accept() const {
  if (leads() && options_.is_same_work && difference(previous_command_, options_.command))
    if_possible([&] { note_same_work(options_.directory, {previous_command_.key(), options_.command.key()}); });
}

bool SharedDirectory::Protocol::has_followed(const CommandIdentity& earlier) const {
  std::vector<SameWork> known;
  if_possible([&] { known = read_same_work(options_.directory); });
  return std::ranges::count(former_commands(options_.command, known), earlier.key()) != 0;
}

void SharedDirectory::Protocol::make_again_if_removed() const {
  if (options_.last_mount != 0 && nearest_mount(object()) == options_.last_mount) Folder::make_own(object());
}

// A folder that the job has used is no new name, so one that is missing is not waited for. A job that goes on without
// it comes here at every save.
void SharedDirectory::Protocol::look_around() const {
  refuse_old_files(options_.directory, options_.name, options_.member);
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
  // A job that cannot go on does not fence one that can.
  if (held_since_ != UINT64_MAX && !options_.has_own_state)
    if (const std::vector<CheckpointId> ids = Inventory::of(object()).committed; !ids.empty())
      if (const auto latest = read_manifest(object(), ids.front()); latest && is_intruders(*latest))
        yield_to_intruder();
  manifests_.enter({start.run, options_.incarnation, holder_});
  return start;
}

// Returns the latest checkpoint of which this member sees its part and the manifest.
IdWords SharedDirectory::Protocol::enter(const Start& start) {
  run_ = start.run;
  held_since_ = start.held_since;
  member_folders_ = start.member_folders;
  await_file(options_, object() / start.claim.data());
  parts_.enter(writer());
  const Folder folder = Folder::reach_own(object());
  for (const CheckpointId& id : own_parts())
    if (has_name(folder, file_name(id, kManifestSuffix))) return words_of(id);
  return {};
}

// Earlier writers are fenced by now, so no checkpoint can be added to what this finds.
IdWords SharedDirectory::Protocol::take_inventory(const std::vector<IdWords>& seen) {
  require_sharing_beyond_the_group(options_);
  if (const IdWords newest = std::ranges::max(seen); newest != IdWords())
    await_file(options_, object() / file_name(id_of(newest), kManifestSuffix));
  const Inventory inventory = Inventory::of(object());
  for (const CheckpointId& id : inventory.torn) withdraw_manifest(id);  // a paused writer could yet finish it
  history_.read(object(), inventory.committed, options_.job, options_.may_resize);
  if (const auto other = history_.passed_over(); other && !options_.was_used)
    warn(
        fmt::format("{} also holds step {} of another job, which this one passes over and leaves; to resume from that, "
                    "give its files a directory of their own",
                    options_.directory.c_str(), other->step));
  return history_.ids().empty() ? IdWords() : words_of(history_.ids().front());
}

// Collective. Gives the next whole manifest of the history, from `index` on.
std::optional<Manifest> SharedDirectory::Protocol::next_manifest(size_t& index) {
  const auto find = [&] {
    while (index < history_.ids().size()) {
      const CheckpointId& id = history_.ids()[index++];
      const std::filesystem::path file = object() / file_name(id, kManifestSuffix);
      if (const std::optional<Manifest> manifest = reading(file, [&] { return read_manifest(object(), id); })) {
        Owner owner = manifest->owner;
        // A spare may have another build. But in one incarnation, a job's script may run several commands in turn.
        const bool is_own_restart = manifest->job == options_.job && id.incarnation < options_.incarnation;
        // A program that has finished has given up its claim, and the hosts have nothing of one that was refused.
        if (is_own_restart && options_.was_used && id.run >= held_since_) owner.program = options_.owner.program;
        refuse_if_differs(file, difference(owner, options_.owner, options_.may_resize));
        if (manifest->outer != 0 && manifest->outer != options_.outer)
          refuse_if_differs(file, "was saved inside a loop that has another name or description");
        if (!is_own_restart && !options_.is_same_work)
          if (const auto words = difference(manifest->command, options_.command);
              words && !has_followed(manifest->command))
            fail(HALYARD_MISMATCH, "the checkpoint in {} {}", options_.directory.c_str(), *words);
        return manifest->encode();
      }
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
  if (const Cut found{part->layout(), manifest.parts.size()}; is_for_recut || difference(found, own))
    refuse_if_differs(file, obstacle_to_recut(found, own));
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
    return part && read(*part, options_.member, state) ? kRestored : kDamaged;
  };
  const auto worst = [](const std::vector<Outcome>& all) { return decision_of(std::ranges::min(all)); };
  const auto outcome = ValueReader(rounds_.run<Outcome>(read_own, worst)).get<Outcome>();
  has_recut_ = outcome == kCutOtherwise;
  if (!has_recut_) return outcome == kRestored;

  restored_notes_.clear();
  return recut(
      rounds_, manifest.parts.size(), options_.layout, state,
      [&](size_t member, UsePart use) {
        const std::optional<PartFile> part = open_part(manifest, member, true);
        if (part) restored_layout_ = part->layout();
        if (part && member % rounds_.members() == rounds_.member()) restored_notes_[member] = part->layout().notes();
        return part && reading(part_path(object(), manifest.id, member), [&, &file = *part] { return file.show(use); });
      },
      gaps_);
}

void SharedDirectory::Protocol::go_on_from(const std::optional<Manifest>& manifest) {
  previous_ = manifest ? std::optional(manifest->id) : std::nullopt;
  previous_command_ = manifest ? manifest->command : CommandIdentity();
  distance_ = manifest ? manifest->distance : 0;
  first_run_ = manifest ? manifest->first_run : run_;
  manifest ? history_.go_on_from(*manifest) : history_.start_afresh(mix(options_.job, run_));
}

std::optional<CheckpointId> SharedDirectory::Protocol::restore(ByteSpan state) {
  HALYARD_ASSERT(state.size() == options_.layout.state_bytes());
  if (!latest_) return std::nullopt;
  const CheckpointId latest = *latest_;
  size_t index = 0;
  while (const std::optional<Manifest> manifest = next_manifest(index)) {
    const CheckpointId id = manifest->id;
    if (is_intruders(*manifest)) rounds_.run([] {}, [&]() -> Bytes { yield_to_intruder(); });
    if (!read_state(*manifest, state)) {
      history_.note_damage(id);
      continue;
    }
    const auto accept = [&] {
      if (id != latest)
        warn(fmt::format(
            "files of the checkpoint of step {} in {} are missing or damaged, so the one of step {} is restored",
            latest.step, options_.directory.c_str(), id.step));
      if_possible([&] {  // it mostly has its mark already
        manifests_.sync(file_name(id, kManifestSuffix));
        parts_.write(file_name(id, kMarkSuffix), {});
      });
      return Bytes();
    };
    rounds_.run([] {}, accept);
    go_on_from(manifest);
    return id;
  }
  go_on_from(std::nullopt);
  rounds_.run([] {},
              [&]() -> Bytes {
                fail(HALYARD_NO_CHECKPOINT,
                     "files of the checkpoint of step {} in {} are missing or damaged, and no earlier one is whole; "
                     "'halyard checkpoint "
                     "verify' names them; put them back, or give another directory to start afresh",
                     latest.step, options_.directory.c_str());
              });
  return std::nullopt;
}

void SharedDirectory::Protocol::save(uint64_t count, uint64_t step, ByteView part) {
  HALYARD_ASSERT(part.size() >= options_.layout.part_bytes() - options_.layout.tail_bytes());
  const auto id = [&] { return CheckpointId{run_, options_.incarnation, count, step}; };
  if (!std::exchange(has_made_room_, true)) make_room();
  try {
    if (!write(id(), part, true)) {
      open();
      write(id(), part, false);
    }
  } catch (const AgreedError&) {
    if (is_open_) remove_uncommitted_parts();
    throw;
  }
  if_possible([&] {
    for (const CheckpointId& older : own_parts())
      if (may_remove_parts(older, id())) parts_.remove(file_name(older, kPartSuffix));
    remove_parts_of_former_members(id());
  });
  latest_ = previous_ = id();
  is_latest_of_this_job_ = true;
  is_latest_an_intruders_ = false;
}

// The folders of a larger group's other members are dealt to this one's. It needs no gate, since no job will restore a
// checkpoint that is obsolete. It looks for no folder that is absent, since a file system may remember that answer.
void SharedDirectory::Protocol::remove_parts_of_former_members(const CheckpointId& newest) {
  const size_t members = options_.owner.ranks.size();
  if (!std::exchange(may_have_former_parts_, false)) return;
  for (size_t member = options_.member + members; member < member_folders_; member += members) {
    const Folder folder = Folder::reach_own(member_folder(object(), member));
    for (const CheckpointId& id : ids_among(list_privately(member_folder(object(), member)), kPartSuffix)) {
      if (may_remove_parts(id, newest))
        remove_file(folder, file_name(id, kPartSuffix));
      else
        may_have_former_parts_ |= id.run >= first_run_;
    }
  }
}

// Collective. An earlier writer may have died before its commit, or before it had removed the third checkpoint. What it
// left goes before any member writes, so that room for three is enough.
void SharedDirectory::Protocol::make_room() {
  constexpr size_t kKept = 2;
  const auto remove_manifests = [&] {
    const std::vector<CheckpointId>& ids = history_.ids();
    for (size_t index = kKept; index < ids.size(); ++index)
      if (previous_ && is_obsolete(ids[index], *previous_) && history_.is_overtaken(ids[index]))
        if_possible([&] { withdraw_manifest(ids[index]); });
    return Bytes();
  };
  rounds_.run([] {}, remove_manifests);
  rounds_.run([&] { remove_uncommitted_parts(); }, [] { return Bytes(); });
}

// Collective. Returns false, having committed nothing, if a member has no gate and opening again may give it one.
bool SharedDirectory::Protocol::write(const CheckpointId& id, ByteView part, bool may_open_again) {
  const auto write_part = [&] {
    if (!may_write()) {
      if (may_open_again) return PartSummary();
      throw std::system_error(ENOSPC, std::generic_category());
    }
    parts_.write(file_name(id, kPartSuffix), part);
    return PartSummary::of(part);
  };
  const auto commit_if_whole = [&](const std::vector<PartSummary>& parts) {
    if (std::ranges::count(parts, 0, &PartSummary::bytes) != 0) return Bytes();
    return commit({id, first_run_, options_.owner, parts, options_.job, options_.command, options_.outer});
  };
  const Bytes decision = rounds_.run<PartSummary>(writing(write_part), writing(commit_if_whole));
  ValueReader reader(decision);
  withdrawn_.resize(decision.size() / sizeof(IdWords));
  for (CheckpointId& each : withdrawn_) each = id_of(reader.get<IdWords>());
  return !decision.empty();
}

// An older checkpoint's manifest goes before any member hears that its part may, so none looks damaged on its way out.
// Returns the ids of those that have gone, and one byte more.
Bytes SharedDirectory::Protocol::commit(Manifest manifest) {
  history_.label(manifest);
  manifests_.write(file_name(manifest.id, kManifestSuffix), manifest.encode());
  try {
    parts_.write(file_name(manifest.id, kMarkSuffix), {});
  } catch (const std::system_error&) {
    if_possible([&] { withdraw_manifest(manifest.id); });
    throw;
  }
  history_.add(manifest);
  Bytes gone;
  history_.remove_if([&](const CheckpointId& id) {
    return is_obsolete(id, manifest.id) && history_.is_overtaken(id) && if_possible([&] {
             withdraw_manifest(id);
             std::ranges::copy(decision_of(words_of(id)), std::back_inserter(gone));
           });
  });
  gone.emplace_back();
  return gone;
}

void SharedDirectory::Protocol::withdraw_manifest(const CheckpointId& id) const {
  parts_.remove(file_name(id, kMarkSuffix));
  manifests_.remove(file_name(id, kManifestSuffix));
}

// A commit that failed may have left its manifest, and the part must then stay too.
void SharedDirectory::Protocol::remove_uncommitted_parts() const {
  if_possible([&] {
    const Folder folder = Folder::reach_own(object());
    for (const CheckpointId& id : own_parts())
      if ((id > latest_ || (previous_ && is_obsolete(id, *previous_))) &&
          !has_name(folder, file_name(id, kManifestSuffix)))
        parts_.remove(file_name(id, kPartSuffix));
  });
}

SharedDirectory::SharedDirectory(Options options, Team& team)
    : protocol_(std::make_unique<Protocol>(std::move(options), team)) {
  protocol_->open();
}
SharedDirectory::~SharedDirectory() = default;

std::optional<CheckpointId> SharedDirectory::latest() const { return protocol_->latest(); }
std::optional<CheckpointId> SharedDirectory::restore(ByteSpan state) { return protocol_->restore(state); }
uint64_t SharedDirectory::distance() const { return protocol_->distance(); }
bool SharedDirectory::is_latest_of_this_job() const { return protocol_->is_latest_of_this_job(); }
bool SharedDirectory::is_latest_an_intruders() const { return protocol_->is_latest_an_intruders(); }
bool SharedDirectory::has_recut() const { return protocol_->has_recut(); }
const GapValues& SharedDirectory::gaps() const { return protocol_->gaps(); }
const Layout& SharedDirectory::restored_layout() const { return protocol_->restored_layout(); }
const NotesOfParts& SharedDirectory::restored_notes() const { return protocol_->restored_notes(); }
Bytes SharedDirectory::take_restored_tail() const { return protocol_->take_restored_tail(); }
void SharedDirectory::save(uint64_t count, uint64_t step, ByteView part) { protocol_->save(count, step, part); }
void SharedDirectory::accept() const { protocol_->accept(); }
void SharedDirectory::release() { protocol_->release(); }

}  // namespace halyard::archive
