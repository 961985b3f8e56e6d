#include "checkpoint/remote_files.h"

#include <poll.h>
#include <unistd.h>

#include <cstdio>
#include <set>

#include "base/digest.h"
#include "bootstrap/control.h"
#include "bootstrap/sources.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

FileQuery query_about(const Options& options, FileQuery::Kind kind) {
  return {.kind = kind,
          .directory = FixedText<PATH_MAX>(options.directory.native()),
          .name = FixedText<NAME_MAX + 1>(options.name)};
}

uint64_t key_of_run(const Store& store, uint64_t kind) {
  return mix(kind, digest(std::as_bytes(std::span(store.options.name))), store.namesakes);
}

FileQuery::Search probe_for(const Options& options) {
  return options.directory_was_relative ? FileQuery::Search::kProbeRelative : FileQuery::Search::kProbeAbsolute;
}

bool is_of(const Session& session, GenerationId id) { return id == generation_id(sequence_of(id), session.token()); }

// A launcher that runs answers every query, if only to say that a machine did not.
FileAnswer await_answer(const Session& session, const Fd& socket, Fd& contents,
                        Duration limit = kLauncherAnswerTimeout) {
  for (const Time end = now() + limit; !await_socket(socket.get(), POLLIN, now() + kFailureCheckPeriod);) {
    session.check();
    if (now() >= end)
      fail(HALYARD_NO_RESOURCES, "the launcher has not answered a query for checkpoint files; is it stopped?");
  }
  FileAnswer answer;
  if (!receive_packet(socket, writable_bytes_of(answer), contents) || (!contents && answer.error.view().empty()))
    fail(HALYARD_NO_RESOURCES, "the launcher could not look for checkpoints on other machines; raise ulimit -n");
  if (!contents) fail(HALYARD_NO_RESOURCES, "{}", answer.error.view());
  if (!answer.warning.view().empty()) std::fprintf(stderr, "halyard: warning: %s\n", answer.warning.bytes.data());
  return answer;
}

template <typename Record>
std::vector<Record> records_in(const Fd& contents) {
  std::vector<Record> records;
  Record record;
  for (off_t at = 0; pread(contents.get(), &record, sizeof record, at) == sizeof record; at += sizeof record)
    records.push_back(record);
  return records;
}

}  // namespace

void announce_directory(const Group& group, const Options& options, bool is_on_one_machine) {
  if (options.directory.empty()) return;
  FileQuery query = query_about(options, FileQuery::Kind::kUse);
  query.file.member = group.members().self();
  query.job = group.agent().job_id();
  if (is_on_one_machine) query.part.rank = group.agent().self().rank;
  group.agent().bootstrap().query_files(bytes_of(query));
}

void announce_settled(Bootstrap& bootstrap, std::string_view name) {
  if (!bootstrap.replaces_ranks()) return;
  const FileQuery query{.kind = FileQuery::Kind::kSettled, .name = FixedText<NAME_MAX + 1>(name)};
  capture_error([&] { bootstrap.query_files(bytes_of(query)); });
}

void record_run(const Session& session, const Store& store) {
  const History& history = store.history;
  FileQuery query = query_about(store.options, FileQuery::Kind::kRecord);
  if (!store.directory_is_shared || session.is_on_one_machine()) query.members = session.group().members().size();
  query.run = {key_of_run(store, history.run.kind),
               history.run.began,
               history.sequence,
               history.run.lineage,
               history.progress,
               history.step_offset};
  capture_error([&] { session.group().agent().bootstrap().query_files(bytes_of(query)); });
}

void announce_finished_files(const Session& session, const Store& store) {
  Bootstrap& bootstrap = session.group().agent().bootstrap();
  const GenerationId newest = store.history.in_directory;
  if (!bootstrap.replaces_ranks() || newest == kNoGeneration || session.machines().empty()) return;
  if (store.directory_is_shared && !session.is_on_one_machine()) return;
  FileQuery query = query_about(store.options, FileQuery::Kind::kFinished);
  query.members = session.group().members().size();
  if (session.is_on_one_machine()) query.search = probe_for(store.options);
  if (is_of(session, newest)) query.part.generation = newest;
  capture_error([&] { bootstrap.query_files(bytes_of(query)); });
}

void record_refusal(Bootstrap& bootstrap, const Store& store, const Run& run) {
  const FileQuery query{
      .kind = FileQuery::Kind::kRecord,
      .run = {.key = key_of_run(store, run.kind), .began = run.began, .lineage = run.lineage, .is_refused = 1}};
  capture_error([&] { bootstrap.query_files(bytes_of(query)); });
}

std::optional<RunRecord> recall_run(const Session& session, const Store& store, uint64_t kind) {
  const FileQuery query{.kind = FileQuery::Kind::kRecall, .run = {.key = key_of_run(store, kind)}};
  const Fd socket = session.group().agent().bootstrap().query_files(bytes_of(query));
  if (!socket) return std::nullopt;
  Fd contents;
  await_answer(session, socket, contents);
  RunRecord run;
  return pread(contents.get(), &run, sizeof run, 0) == sizeof run ? std::optional(run) : std::nullopt;
}

bool make_room(const Session& session, const Options& options, uint64_t own_lineage, FileQuery::Kind kind) {
  FileQuery query = query_about(options, kind);
  query.run.lineage = own_lineage;
  Fd contents;
  capture_error([&] {
    if (const Fd socket = session.group().agent().bootstrap().query_files(bytes_of(query)))
      await_answer(session, socket, contents);
  });
  return contents && !records_in<std::byte>(contents).empty();
}

static FileQuery query_about_mount(FileQuery::Kind kind, const Directory& directory) {
  return {.kind = kind,
          .members = directory.mount_depth(),
          .directory = FixedText<PATH_MAX>(directory.folder_of(directory.provenance().member).native())};
}

void note_mount_of_a_write(const Session& session, const Directory& directory, std::atomic<int>& last_depth) {
  capture_error([&] {
    const FileQuery query = query_about_mount(FileQuery::Kind::kMountDepthOfAWrite, directory);
    if (last_depth.exchange(query.members) != query.members)
      session.group().agent().bootstrap().query_files(bytes_of(query));
  });
}

// A file system that is mounted again may get another device number, but its mount point stays.
bool was_unmounted_earlier(const Session& session, const Directory& directory) {
  bool is_unmounted = false;
  capture_error([&] {
    const FileQuery query = query_about_mount(FileQuery::Kind::kMountDepth, directory);
    const Fd socket = session.group().agent().bootstrap().query_files(bytes_of(query));
    if (!socket || session.group().agent().self().incarnation == 0) return;
    Fd contents;
    await_answer(session, socket, contents, kMountAnswerTimeout);
    is_unmounted =
        std::ranges::any_of(records_in<int32_t>(contents), [&](int32_t depth) { return depth > query.members; });
  });
  return is_unmounted;
}

RemoteList list_remote_files(const Session& session, const Options& options, FileQuery::Search search) {
  FileQuery query = query_about(options, FileQuery::Kind::kList);
  query.search = search;
  query.members = session.group().members().size();
  Bytes packet(bytes_of(query).begin(), bytes_of(query).end());
  for (const uint32_t launcher : std::set<uint32_t>(session.machines().begin(), session.machines().end()))
    std::ranges::copy(bytes_of(launcher), std::back_inserter(packet));
  const Fd socket = session.group().agent().bootstrap().query_files(packet);
  if (!socket) return {};
  Fd contents;
  const FileAnswer answer = await_answer(session, socket, contents);
  return {records_in<RemoteFile>(contents), answer.may_grow != 0, std::string(answer.silence.view()),
          std::string(answer.absence.view())};
}

bool is_seen_elsewhere(const Session& session, const Options& options) {
  return std::ranges::any_of(list_remote_files(session, options, probe_for(options)).files,
                             [&](const RemoteFile& file) {
                               const std::optional<FileName> name = FileName::parse(file.name.view());
                               return name && is_of(session, name->id);
                             });
}

std::vector<OfferedPart> list_left_parts(const Session& session, const LeftPart& like) {
  const FileQuery query{.kind = FileQuery::Kind::kListLeft, .part = like, .job = session.group().agent().job_id()};
  const Fd socket = session.group().agent().bootstrap().query_files(bytes_of(query));
  if (!socket) return {};
  Fd contents;
  await_answer(session, socket, contents);
  return records_in<OfferedPart>(contents);
}

Fd fetch_remote_file(const Session& session, const Options& options, const RemoteFile& file) {
  FileQuery query = query_about(options, FileQuery::Kind::kFetch);
  query.file = file;
  Fd contents;
  await_answer(session, session.group().agent().bootstrap().query_files(bytes_of(query)), contents, kFetchTimeout);
  return contents;
}

}  // namespace halyard::checkpoint
