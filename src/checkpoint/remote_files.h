// The checkpoint files on the job's machines that run no member of the group: its spares, and other groups' hosts.
// They are read through the launchers, so a job that halyard run did not start has none.
#pragma once

#include "bootstrap/file_query.h"
#include "checkpoint/session.h"
#include "checkpoint/store.h"

namespace halyard::checkpoint {

// Lets this machine's launcher find the directory's files for others.
void announce_directory(const Group& group, const Options& options, bool is_on_one_machine);
// The object of that name needs no earlier job's files any more, so no drained machine need stay for them.
void announce_settled(Bootstrap& bootstrap, std::string_view name);
// The object is being destroyed, so the launcher must know by itself whether a move would leave its files behind.
void announce_finished_files(const Session& session, const Store& store);

// Has the launchers keep the run's lineage and progress, and asks for what they have kept. Only the last throws.
void record_run(const Session& session, const Store& store);
void record_refusal(Bootstrap& bootstrap, const Store& store, const Run& run);
std::optional<RunRecord> recall_run(const Session& session, const Store& store, uint64_t kind);

// Has the launcher free a full disk of files that other objects have superseded elsewhere, as FileQuery describes.
// Returns whether another write is worth trying.
bool make_room(const Session& session, const Options& options, uint64_t own_lineage, FileQuery::Kind kind);

// Whether an earlier process on this machine had the member's folder on a file system that is no longer mounted. The
// launcher remembers that, and if it does not answer soon, the answer is no.
bool was_unmounted_earlier(const Session& session, const Directory& directory);
// Tells it where a write has just gone, if that differs from `last_depth`, since a directory may be moved on purpose.
void note_mount_of_a_write(const Session& session, const Directory& directory, std::atomic<int>& last_depth);

struct RemoteList {
  std::vector<RemoteFile> files;
  bool may_grow = false;  // a spare can still join
  std::string silence;    // as in FileAnswer
  std::string absence;    // likewise
};

// These throw HALYARD_NO_RESOURCES if a machine cannot read its files.
RemoteList list_remote_files(const Session& session, const Options& options, FileQuery::Search search = {});
// Whether one of those machines sees a file that this session has written, and so shares the directory.
bool is_seen_elsewhere(const Session& session, const Options& options);
// Those of the same rank and object that any launcher offers.
std::vector<OfferedPart> list_left_parts(const Session& session, const LeftPart& like);
Fd fetch_remote_file(const Session& session, const Options& options, const RemoteFile& file);

}  // namespace halyard::checkpoint
