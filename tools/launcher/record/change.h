// The steps by which the record changes.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher::record {

// Admits a launcher, or changes what is known of a member.
struct SetMember {
  Member member;
  HALYARD_FIELDS(member)
};

struct SetKeepers {
  std::vector<Token> keepers;
  HALYARD_FIELDS(keepers)
};

struct AskToMove {
  WorldId world = 0;
  bool wanted = true;  // or it is called off
  HALYARD_FIELDS(world, wanted)
};

// Every host of the incarnation becomes a straggler.
struct Close {
  WorldId world = 0;
  Cause cause;
  HALYARD_FIELDS(world, cause)
};

// Those of a closed incarnation that may not know of the closing, and whose ranks may be watched.
struct LostHosts {
  std::vector<Token> hosts;
  Straggler::Bound bound = Straggler::Bound::kLease;
  HALYARD_FIELDS(hosts, bound)
};

// Each index's ranks go to its holder, so only the others are listed. A task waits until it is placed.
struct Open {
  WorldId world = 0;
  std::vector<Share> guests;
  // The rest are about the incarnation before.
  Cause cause;
  bool met = false;
  bool counts = false;  // against --restarts
  LostHosts lost;
  bool is_extra = false;  // it is for a lost host, and comes on top of --restarts
  HALYARD_FIELDS(world, guests, cause, met, counts, lost, is_extra)
};

// Gives hosts to a task that waits, or begins the next of the queue.
struct PlaceTask {
  WorldId task = 0;
  std::vector<Share> placement;
  HALYARD_FIELDS(task, placement)
};

struct DoneEarlier {
  DoneTasks tasks;
  bool has_own_redo = false;
  HALYARD_FIELDS(tasks, has_own_redo)
};

// No process of an earlier incarnation is left.
struct Release {
  WorldId world = 0;
  HALYARD_FIELDS(world)
};

// A new shape comes only in the entry that opens an incarnation, ahead of the members' new indices.
struct SetResizing {
  Resizing resizing;
  std::optional<Shape> shape{};
  HALYARD_FIELDS(resizing, shape)
};

struct NoteFlaw {
  std::string flaw;
  HALYARD_FIELDS(flaw)
};

struct NoteDoubt {
  std::string doubt;
  HALYARD_FIELDS(doubt)
};

struct NoteFailure {
  Cause cause;
  HALYARD_FIELDS(cause)
};

struct End {
  Cause cause;
  HALYARD_FIELDS(cause)
};

using Change =
    std::variant<SetMember, Departure, Refusal, SetKeepers, AskToMove, Close, Open, Release, NoteFlaw, End,
                 CatalogChange, PlaceTask, TaskEnding, DoneEarlier, NoteFailure, NoteDoubt, SetResizing, RecutFacts>;
using Entry = std::vector<Change>;  // what makes one version from the one before

void advance(Record& record, const Entry& entry);
// What Open does to any world. It leaves it waiting.
void reopen(World& world, const Open& change);

// Makes it the latest of `cuts`, if the cause is one.
void note_cut(std::vector<Cut>& cuts, const Cause& cause);

}  // namespace halyard::launcher::record
