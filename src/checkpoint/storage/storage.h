// Where one member's checkpoints go, and come back from: its host's store, and the program's directory.
#pragma once

#include "archive/resumption.h"
#include "base/private_pages.h"
#include "checkpoint/session/store_call.h"
#include "checkpoint/session/thresholds.h"
#include "checkpoint/state/snapshots.h"
#include "checkpoint/storage/choices.h"
#include "checkpoint/storage/directory_thread.h"
#include "checkpoint/storage/stored_part.h"
#include "halyard/checkpoint.h"

namespace halyard::checkpoint {

// `load` and `save` are collective, may wait for a disk until the session breaks, and run on the messenger's thread.
class Storage {
 public:
  // What the members must still ask each other about a checkpoint. They merge these as they choose it.
  struct Concerns {
    uint64_t may_be_refused = true, has_files = true;
  };
  struct Loaded {
    halyard_origin origin = HALYARD_ORIGIN_START;
    std::optional<ByteView> state;  // valid until the next snapshot
    uint64_t count = 0;
    uint64_t step = 0;
    std::optional<archive::Label> label;        // of that checkpoint, even if it has been lost
    std::optional<archive::Label> passed_over;  // as in StoreAnswer
    bool is_from_files = false;                 // of the program's directory
    bool continues_store = false;               // it is the checkpoint that the store has, or descends from that
    bool is_of_format_3 = false;                // and from the store
    bool is_unwritten = false;                  // it is not on the disk where the user wants it; alike at every member
    bool records_choice = false;                // and no step may be taken until it is
    bool is_finished = false;                   // as in StoreAnswer
    bool is_forgotten = false;                  // an earlier incarnation has destroyed the object
    std::string loss;                           // with HALYARD_ORIGIN_LOST, what is missing
    std::optional<Error> error;                 // not every member need have it
    StoredPart part;                            // may hold `state`
    std::optional<archive::Layout> layout;      // as it was saved
    archive::NotesOfParts notes;
    archive::Inputs former_inputs;  // as in archive::Provenance; after a recut, of every part that this member has read
    Bytes tail;                     // if it is empty, `state` ends with any that there is
    size_t part_bytes = 0;          // fewer than its layout says, if it is compressed
    size_t members = 0;             // of the group that saved it
    bool needs_recut = false;       // `state` is of another cut
    bool is_sample = false;         // as in StoreAnswer
    std::optional<ByteSpan> recut;  // `state` again, if it has been cut anew and so has gaps
    archive::GapValues gaps;        // for those
    PrivatePages buffer;            // may hold that
    Concerns concerns;              // alike at every member
  };
  // The same at every member.
  struct Saved {
    bool is_saved = false;
    int hosts_lost = 0;
    bool in_store = false;
    bool is_too_late = false;  // another group's failure has closed the incarnation, and there will be no other
    bool in_directory = false;
    bool has_skipped_directory = false;
    bool lacks_disks = false;  // it is only in the hosts' memory, despite --checkpoint-dir
    std::optional<Error> error;
    std::optional<Error> missed_disks;  // it is in memory, despite --checkpoint-dir; that matters only for the last

    bool is_where_wanted() const { return is_saved && !error && !missed_disks; }
  };

  Storage(Messenger& messenger, const Options& options, archive::Layout layout)
      : messenger_(messenger), session_(messenger.session()), options_(options), layout_(std::move(layout)) {
    layout_.set_notes(Bytes(kFirstRoomForNotes));
  }

  const archive::Layout& layout() const { return layout_; }
  // After a `load` that has failed: that of a part which was of other blocks, or an empty one.
  const archive::Layout& misfit() const { return misfit_; }
  // As many as before.
  void set_homes(std::vector<HostIndex> homes) {
    archive::Provenance provenance = layout_.provenance();
    layout_ = archive::Layout(layout_.entries(), layout_.order(), std::move(homes));
    layout_.set_notes(Bytes(kFirstRoomForNotes));
    set_provenance(std::move(provenance));
  }
  // Before the first load.
  void set_provenance(archive::Provenance provenance) { layout_.set_provenance(std::move(provenance)); }

  Snapshots& snapshots() { return snapshots_; }
  // Makes the spare snapshot ahead of its use. If that fails, the use tries again, and reports the error.
  void prepare_spare();

  // Before the first `load`, alike at every member.
  void set_wish(const WishVote& vote, archive::Asks own_asks);
  archive::Asks asks_in_directory() const { return directory_.files() ? directory_.files()->asks() : archive::Asks(); }
  // To the next program of a script, which may have another directory.
  void pass_on(const archive::Asks& asks) const;
  // The job has been refused, so what it has asked is not left for the next one.
  void withdraw_asks();
  // Finds the checkpoint that the rule prefers, which is the same at every member, and begins a timeline after it.
  // `concerns_of` gives this member's, of a part from its store.
  using ConcernsOf = FunctionRef<Concerns(const Loaded&)>;
  Loaded load(ConcernsOf concerns_of);
  // Tells the store that every member goes on from that, or afresh if it has no state.
  void accept(const Loaded& loaded);
  // After that. It may wait for a disk.
  void note_same_work();
  // Before that copy.
  void set_former_inputs(archive::Inputs inputs);
  // Copies the state into the spare snapshot, and leaves room for so many bytes of notes.
  void take_snapshot(KeptMemory& memory, uint64_t turn, size_t notes_bytes);
  // Fills that room, before the save.
  void set_notes(Bytes notes);
  // The user's latest choice that the present timeline follows, or 0.
  uint64_t choice() const { return timeline_.choice(); }
  // Before a save, alike at every member.
  void carry_choice(uint64_t choice) { timeline_.carry_choice(choice); }
  // For the program's thread, which tells it each step. `load` sets it.
  archive::Odometer& odometer() { return odometer_; }
  enum class Occasion : uint8_t {
    kPeriodic,      // it goes to the directory only if that is due one
    kAsked,         // by the program, or for a move, after which the job may end
    kInitialState,  // `load` gives it back as HALYARD_ORIGIN_START
  };
  // Saves the spare snapshot.
  Saved save(uint64_t step, uint64_t distance, Occasion occasion);

  // Whether the latest that was saved or restored is only with the hosts, by `directory_interval_steps`. It is alike at
  // every member.
  bool has_skipped_save() const { return skipped_.has_value(); }
  // Collective, on any thread, between saves. Every member gets the same.
  std::optional<Error> write_skipped_save();

  // For the thread that waits for one of those.
  void watch_directory() { team_.watch(options_.directory); }

  // Of the calling thread, and of the one that works for it.
  Duration processor_time() const;

  // The store carries these over a restart.
  SavePace earlier_pace() const { return earlier_pace_; }
  const ExchangeNotes& earlier_exchanges() const { return earlier_exchanges_; }
  void note_pace(SavePace pace) const;
  // Lets the store drop the object's checkpoint.
  void forget() const { notify({.kind = StoreRequest::Kind::kForget}); }
  // Lets another job use the object's name in the directory.
  void release_directory();

 private:
  struct WholePart {
    archive::Label label;
    ByteView bytes;
    std::shared_ptr<const void> memory;  // holds them
  };

  std::optional<Error> write_to_directory(const WholePart& part);
  void follow_ask(const archive::Ask& ask);
  void follow_choices_in(const archive::SharedDirectory& files);
  void keep_if_skipped(Loaded& loaded);
  void find(Loaded& loaded, ConcernsOf concerns_of);
  void warn_of_other_names();
  Loaded find_in_memory(bool waits_for_holders, Rank other_rank = -1, int bad_reads = 0);
  bool agree_on_memory(Loaded& loaded, ConcernsOf concerns_of, bool waits_for_holders, bool asks_again = false);
  Duration cost_of_going_back(const Loaded& lost) const;
  uint64_t measure_step(uint64_t distance) const;
  StoreAnswer deliver(const archive::Label& label, Occasion occasion, Saved& saved);
  void recut_from_store(Loaded& loaded);
  void use_directory(DirectoryThread::Call call);
  void open_directory(bool was_used, bool has_state);
  std::optional<archive::Label> read_directory(Loaded& loaded, const archive::Rival& rival);
  void go_on_from(const archive::Resumption& resumption, Loaded& loaded);
  bool leaves_claim_with_launcher() const;
  // The answer is all zeros if none comes.
  StoreAnswer notify(const StoreRequest& request, const Fd* attachment = nullptr) const;

  Messenger& messenger_;
  Session& session_;
  const Options& options_;
  archive::Layout layout_;
  archive::Layout misfit_;
  Snapshots snapshots_{layout_, session_};
  MessengerTeam team_{messenger_};
  DirectoryThread directory_{session_, team_};
  bool expects_two_snapshots_ = false;  // the store keeps parts in memory
  uint64_t shards_to_come_ = 0;         // as in StoreAnswer
  Fd restored_file_;                    // the first save frees it, and its pages need not be made
  bool compresses_ = false;             // parts go to other hosts, and to no file
  bool has_disk_ = false;               // every member's host has --checkpoint-dir
  bool store_has_closed_ = false;
  bool takes_sample_ = true;
  bool has_accepted_ = false;
  std::optional<WholePart> skipped_;
  archive::Wish wish_;
  archive::Ask ask_;  // the latest for this object
  archive::Asks own_asks_;
  bool has_unrecorded_choice_ = false;
  bool is_unnamed_ = false;  // as in WishVote
  SavePace earlier_pace_;
  ExchangeNotes earlier_exchanges_{};
  uint64_t count_ = 0;     // the highest that any checkpoint of the object is known to have had
  archive::Label latest_;  // of the latest snapshot
  uint64_t fresh_id_ = 0;  // a random number that the members have agreed on, for the next timeline
  uint64_t clock_ = 0;     // likewise agreed, as in archive::Quest
  Duration step_time_{};   // before the restart; likewise agreed
  Duration patience_{};    // with hosts that do not answer, if that is less than HALYARD_STARTUP_TIMEOUT
  Time loaded_at_{};
  uint64_t loaded_distance_ = 0;
  archive::Timeline timeline_;
  archive::Odometer odometer_;
};

}  // namespace halyard::checkpoint
