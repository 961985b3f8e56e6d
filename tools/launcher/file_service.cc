#include "launcher/file_service.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <charconv>

#include "bootstrap/control.h"
#include "launcher/descriptors.h"
#include "launcher/thresholds.h"
#include "launcher/wording.h"

namespace halyard::launcher {
namespace {

// The lowest descriptors must stay free for the ranks that are still to be started.
Fd keep_for_query(const Fd& descriptor) { return Fd(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, kFirstKeptDescriptor)); }

bool append_to(Fd& contents, ByteView bytes) {
  if (!contents) contents = keep_for_query(Fd(memfd_create("halyard-checkpoint", MFD_CLOEXEC)));
  return contents && (bytes.empty() || write(contents.get(), bytes.data(), bytes.size()) == std::ssize(bytes));
}

void send_answer(const Fd& socket, const FileAnswer& answer, const Fd& contents) {
  send_packet(socket, bytes_of(answer), contents && answer.error.view().empty() ? &contents : nullptr);
}

void send_contents(const Fd& socket, const FileAnswer& answer, ByteView bytes) {
  Fd contents;
  if (!append_to(contents, bytes)) contents = {};
  send_answer(socket, answer, contents);
}

// Empty if every index still has the holder that began the job.
std::string name_changed_hosts(const placement::Placement& placement) {
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; host < placement.host_count(); ++host)
    if (placement.holder(host).since > placement::kFirstVersion) hosts.push_back(host);
  return hosts.empty() ? std::string() : name_some("host", hosts, hosts.size());
}

}  // namespace

FileService::FileService(Loop& loop, const Self& self, rendezvous::Rendezvous& rendezvous)
    : self_(self),
      rendezvous_(rendezvous),
      left_shards_(loop, self, rendezvous, [this](const LeftPart& successor) { note_superseded(successor); }),
      server_(self, rendezvous, left_shards_),
      listing_timer_(loop),
      search_timer_(loop),
      chunk_timer_(loop) {
  rendezvous.subscribe<rendezvous::FileList>([this](Token from, auto& list) { on_list(from, list); });
  rendezvous.subscribe<rendezvous::FileChunk>([this](Token /*from*/, auto& chunk) { on_chunk(chunk); });
  rendezvous.subscribe<rendezvous::KeepRun>([this](Token /*from*/, auto& record) {
    keep(record);
    if (self_.host == kNoHost || server_.has_listed(record.location.name))
      server_.note_outdated(record,
                            [&](const checkpoint::FileName& file) { return file.progress < record.run.progress; });
  });
  rendezvous.subscribe<rendezvous::WantRuns>([this](Token from, auto& /*request*/) {
    for (const auto& [key, record] : runs_)
      if (record.members > 0) rendezvous_.reply(from, record);
  });
}

bool FileService::on_query(Rank rank, const Fd& socket) {
  FileQuery query;
  Bytes packet(sizeof query + self_.options.ranks * sizeof(uint32_t));
  const ssize_t bytes = recv(socket.get(), packet.data(), packet.size(), MSG_DONTWAIT);
  if (bytes < static_cast<ssize_t>(sizeof query)) return false;
  copy_bytes(ByteView(packet).first(sizeof query), writable_bytes_of(query));
  serve(rank, socket, query, ByteView(packet).first(bytes).subspan(sizeof query));
  return query.kind == FileQuery::Kind::kUse;
}

void FileService::note_finalizing(Identity process) {
  left_shards_.note_finalizing(process);
  folder_notes_.note_finished(process.rank, {});
}

void FileService::serve(Rank rank, const Fd& socket, const FileQuery& query, ByteView rest) {
  switch (query.kind) {
    case FileQuery::Kind::kUse:
      if (query.part.rank != kNoRank)
        folder_notes_.add(query.job, query.part.rank,
                          checkpoint_folder(query.directory.view(), query.name.view(), query.file.member));
      return server_.note_directory(query.directory.view());
    case FileQuery::Kind::kList:
      return start_listing(socket, query, rest);
    case FileQuery::Kind::kFetch:
      if (const Fd* left = left_shards_.find(query.name.view()); left && query.directory.view().empty())
        return send_answer(socket, {}, *left);
      fetches_.push_back({keep_for_query(socket), {++queries_, std::string(query.name.view()), query.file}, {}});
      if (fetches_.size() == 1) ask_for_chunk(0s);
      return;
    case FileQuery::Kind::kRecord: {
      const rendezvous::KeepRun record{query.run, server_.locate(query), query.members};
      if (self_.placement) rendezvous_.send_to(placement::kEveryone, record);
      return keep(record);
    }
    case FileQuery::Kind::kRecall:
      return recall(socket, query.run.key);
    case FileQuery::Kind::kListLeft:
      searches_.push_back({keep_for_query(socket), query.part, query.job});
      return review_searches();
    case FileQuery::Kind::kFinished:
      folder_notes_.note_finished(rank, query.name.view());
      left_shards_.note_settled(rank, query.name.view());
      return finished_files_.note(query);
    case FileQuery::Kind::kSettled:
      return left_shards_.note_settled(rank, query.name.view());
    case FileQuery::Kind::kRemoveOlder:
    case FileQuery::Kind::kRemoveLast:
      return make_room(socket, query);
    case FileQuery::Kind::kMountDepthOfAWrite:
      mount_depths_[std::string(query.directory.view())] = query.members;
      return;
    case FileQuery::Kind::kMountDepth: {
      int32_t& deepest = mount_depths_[std::string(query.directory.view())];
      deepest = std::max(deepest, query.members);
      return send_contents(socket, {}, bytes_of(deepest));
    }
  }
}

void FileService::probe(const FileQuery& query, OnList on_list) {
  const uint32_t own_id = launcher_id_of(self_.token);
  start_listing({}, query, bytes_of(own_id));
  listings_.at(queries_).own_probe = std::move(on_list);
}

void FileService::probe_finished_files() {
  for (const FileQuery& query : finished_files_.take_probes())
    probe(query, [this, query](Token from, auto files) { finished_files_.on_list(query, from, files); });
}

void FileService::stay_for_unclaimed_files(Identity process) {
  const rendezvous::FolderNotes::Files own = folder_notes_.unclaimed_files(process.rank);
  if (own.names.empty()) return;
  stay_unless_shared({.rank = process.rank, .incarnation = process.incarnation, .twin = LeftPart::kKnownFiles}, own);
}

// Only interrupted work is awaited by its name. The program may well skip what it had finished.
void FileService::stay_for_earlier_jobs_files(JobId job) {
  for (Rank rank = 0; rank < self_.options.ranks; ++rank) {
    const auto stay_for = [&](const rendezvous::FolderNotes::Files& files, std::string_view name) {
      if (files.are_superseded) return;
      if (const std::optional<LeftPart> part = left_shards_.part_of_earlier_job(rank, name))
        stay_unless_shared(*part, files);
    };
    if (self_.host_of(rank) != self_.host) stay_for(folder_notes_.unclaimed_files(rank), {});
    const rendezvous::FolderNotes::Files interrupted = folder_notes_.interrupted_files(job, rank);
    stay_for(interrupted, interrupted.folder.stem().native());
  }
}

void FileService::stay_unless_shared(const LeftPart& part, const rendezvous::FolderNotes::Files& own) {
  left_shards_.keep(part, {});

  const std::string suffix = own.folder.extension();
  int32_t member = 0;
  if (!suffix.empty()) std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), member);
  FileQuery query{.members = member + 1,
                  .directory = FixedText<PATH_MAX>(own.folder.parent_path().native()),
                  .name = FixedText<NAME_MAX + 1>(own.folder.stem().native())};
  // The program may have given a relative path, which on another machine leads from its own working directory.
  query.search =
      server_.locate(query).relative.empty() ? FileQuery::Search::kProbeAbsolute : FileQuery::Search::kProbeRelative;
  probe(query, [this, part, member, names = own.names](Token from, std::span<const RemoteFile> files) {
    const auto is_there = [&](const std::string& name) {
      return std::ranges::any_of(
          files, [&](const RemoteFile& file) { return file.member == member && file.name.view() == name; });
    };
    const std::optional<HostIndex> host = self_.placement ? self_.placement->index_of(from) : std::nullopt;
    if (host && !self_.placement->is_leaving(*host) && std::ranges::all_of(names, is_there)) left_shards_.drop(part);
  });
}

std::vector<RunRecord> FileService::runs() const {
  std::vector<RunRecord> all;
  for (const auto& [key, record] : runs_) all.push_back(record.run);
  return all;
}

void FileService::keep(const rendezvous::KeepRun& record) {
  rendezvous::KeepRun& known = runs_[record.run.key];
  if (std::pair(record.run.began, record.run.sequence) >= std::pair(known.run.began, known.run.sequence))
    known.run = record.run;
  if (record.members > 0) std::tie(known.location, known.members) = std::tie(record.location, record.members);
}

void FileService::expect_early_spares() { early_spares_due_ = now() + kTimeForEarlySpares; }

void FileService::ask_for_runs() { rendezvous_.send_to(placement::kAnyHolder, rendezvous::WantRuns{}); }

// A drained launcher ends once the replacements have saved the same step again, and will not hear how far they get.
void FileService::note_superseded(const LeftPart& successor) {
  if (successor.lineage == 0 || std::exchange(superseded_by_, successor.generation) == successor.generation) return;
  const auto is_older = [&](const checkpoint::FileName& file) { return file.id < successor.generation; };
  for (const auto& [key, record] : runs_)
    if (record.run.lineage == successor.lineage) server_.note_outdated(record, is_older);
}

void FileService::make_room(const Fd& socket, const FileQuery& query) {
  const auto remove = [&](bool all) {
    bool has_removed = false;
    for (const auto& [key, record] : runs_)
      if (record.run.lineage != query.run.lineage)
        has_removed |= server_.remove_outdated(record, query.directory.view(), all);
    return has_removed;
  };
  has_made_room_ |= remove(false) || (query.kind == FileQuery::Kind::kRemoveLast && remove(true));
  send_contents(socket, {}, has_made_room_ ? bytes_of(has_made_room_) : ByteView());
}

void FileService::recall(const Fd& socket, uint64_t key) const {
  const auto found = runs_.find(key);
  send_contents(socket, {}, found == runs_.end() ? ByteView() : bytes_of(found->second.run));
}

// An offer may be on its way, as from a host whose cut has just healed. An old one is waited out, which takes less time
// than a fetch that gets no answer.
void FileService::review_searches() {
  std::erase_if(searches_, [&](const Search& search) {
    const std::vector<OfferedPart> parts = left_shards_.list(search.like, search.job);
    if (parts.empty() && self_.placement && now() - search.began < kTimeForSpares) return false;
    if (!left_shards_.are_offers_fresh(search.like, search.began)) return false;
    send_contents(search.socket, {}, std::as_bytes(std::span(parts)));
    return true;
  });
  if (!searches_.empty()) search_timer_.set(kFileQueryPeriod, [this] { review_searches(); });
}

void FileService::start_listing(const Fd& socket, const FileQuery& query, ByteView excused_ids) {
  std::vector<uint32_t> excused(excused_ids.size() / sizeof(uint32_t));
  copy_bytes(excused_ids.first(excused.size() * sizeof(uint32_t)), std::as_writable_bytes(std::span(excused)));
  ++queries_;
  Listing& listing = listings_[queries_] = {keep_for_query(socket),
                                            {queries_, server_.locate(query), query.members, std::move(excused)}};
  listing.answer.may_grow = self_.placement && self_.options.restarts > 0;
  for (const HostIndex host : unanswered(listing)) listing.asked[host] = self_.placement->holder(host).token;
  if (self_.placement)
    rendezvous_.send_to(listing.asked.empty() ? placement::kEverySpare : placement::kEveryone, listing.request);
  listing_timer_.set(listing.answer.may_grow ? kFileQueryPeriod : 0s, [this] { review_listings(); });
}

std::vector<HostIndex> FileService::unanswered(const Listing& listing) const {
  std::vector<HostIndex> hosts;
  for (HostIndex host = 0; self_.placement && host < self_.placement->host_count(); ++host) {
    const Token token = self_.placement->holder(host).token;
    if (token != 0 && token != self_.token && !listing.answered.contains(token) &&
        !std::ranges::binary_search(listing.request.excused, launcher_id_of(token)))
      hosts.push_back(host);
  }
  return hosts;
}

// A spare's bad disk must not keep a job from starting. If it has files that are needed, the rest shows that.
void FileService::on_list(Token from, const rendezvous::FileList& list) {
  const auto found = listings_.find(list.query);
  if (found == listings_.end()) return;
  Listing& listing = found->second;
  listing.answered.insert(from);
  if (listing.own_probe) return listing.own_probe(from, list.files);
  if (!list.error.empty())
    (list.is_spare ? listing.answer.warning : listing.answer.error) = decltype(FileAnswer::error)(list.error);
  for (const RemoteFile& file : list.files)
    listing.files.try_emplace({file.member, std::string(file.name.view()), file.is_on_spare}, file);
}

void FileService::review_listings() {
  for (auto each = listings_.begin(); each != listings_.end();)
    each = ask_again_or_answer(each->second) ? listings_.erase(each) : std::next(each);
  if (!listings_.empty()) listing_timer_.set(kFileQueryPeriod, [this] { review_listings(); });
}

// Only the hubs know which spares have joined, so those get a fixed time in which to answer.
bool FileService::ask_again_or_answer(Listing& listing) {
  const Duration waited = now() - listing.began;
  const std::vector<HostIndex> hosts = unanswered(listing);
  const bool awaits_spares =
      listing.answer.may_grow && (waited < kTimeForSpares || (listing.files.empty() && now() < early_spares_due_));
  const auto is_silent_leaver = [&](Token keeper) {
    return !listing.answered.contains(keeper) && self_.placement && !self_.placement->index_of(keeper);
  };
  const bool awaits_leavers = std::ranges::any_of(left_shards_.keepers_of_files(), is_silent_leaver);
  if (awaits_spares || ((awaits_leavers || !hosts.empty()) && waited < kFileListTimeout)) {
    if (awaits_spares || awaits_leavers) rendezvous_.send_to(placement::kEverySpare, listing.request);
    for (const HostIndex host : hosts) rendezvous_.send_to(self_.placement->holder(host).token, listing.request);
    return false;
  }
  if (listing.own_probe) return true;
  const auto describe = [&](const std::vector<HostIndex>& silent) {
    return decltype(FileAnswer::silence)(fmt::format("{} did not say which checkpoints are in {} there",
                                                     name_some("host", silent, silent.size()),
                                                     listing.request.location.directory));
  };
  if (!hosts.empty())
    listing.answer.silence = describe(hosts);
  else if (std::ranges::any_of(left_shards_.awaited_keepers(), is_silent_leaver))
    listing.answer.silence = decltype(FileAnswer::silence)("a drained machine did not say which checkpoints it has");
  std::vector<HostIndex> lost;
  for (const auto& [host, token] : listing.asked)
    if (!listing.answered.contains(token) && !self_.placement->index_of(token)) lost.push_back(host);
  if (!lost.empty()) listing.answer.warning = describe(lost);
  if (self_.placement) listing.answer.absence = decltype(FileAnswer::absence)(name_changed_hosts(*self_.placement));
  Bytes files;
  for (const auto& [key, file] : listing.files) std::ranges::copy(bytes_of(file), std::back_inserter(files));
  send_contents(listing.socket, listing.answer, files);
  return true;
}

// Each wait is as long as all before it, so that a hub which is only slow is not sent ever more.
void FileService::ask_for_chunk(Duration waited) {
  const rendezvous::WantChunk& request = fetches_.front().request;
  if (waited >= kFileChunkTimeout)
    return end_fetch(
        fmt::format("the machine that has the checkpoint {} has stopped answering", request.file.name.view()));
  rendezvous_.send_to(request.file.launcher, request);
  const Duration wait = std::max<Duration>(waited, kFirstChunkWait);
  chunk_timer_.set(wait, [this, total = waited + wait] { ask_for_chunk(total); });
}

void FileService::on_chunk(const rendezvous::FileChunk& chunk) {
  if (fetches_.empty()) return;
  Fetch& fetch = fetches_.front();
  if (chunk.query != fetch.request.query || chunk.offset != fetch.request.offset) return;
  if (!append_to(fetch.contents, chunk.bytes)) return end_fetch("the launcher has no memory for a checkpoint file");
  if (chunk.bytes.empty()) return end_fetch(chunk.error);
  fetch.request.offset += chunk.bytes.size();
  ask_for_chunk(0s);
}

void FileService::end_fetch(std::string_view error) {
  send_answer(fetches_.front().socket, {.error = decltype(FileAnswer::error)(error)}, fetches_.front().contents);
  fetches_.pop_front();
  chunk_timer_.cancel();
  if (!fetches_.empty()) ask_for_chunk(0s);
}

}  // namespace halyard::launcher
