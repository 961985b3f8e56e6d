#include "launcher/file_server.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/private_files.h"
#include "launcher/thresholds.h"

namespace halyard::launcher {
namespace {

bool is_one_name(std::string_view name) { return name.find('/') == std::string_view::npos; }

// Each machine may be told of its own disk in a variable. The one that names most of the path is the likeliest.
void find_variable(rendezvous::FileLocation& location) {
  size_t longest = 1;
  for (char** entry = environ; *entry; ++entry) {
    const std::string_view both = *entry;
    const std::string_view variable = both.substr(0, both.find('='));
    std::string_view value = both.substr(std::min(both.size(), variable.size() + 1));
    if (value.ends_with('/')) value.remove_suffix(1);
    if (value.size() <= longest || !(location.directory + "/").starts_with(std::string(value) + "/")) continue;
    longest = value.size();
    location.variable = variable;
    location.rest = location.directory.substr(longest);
  }
}

// Returns nothing if one is not outdated. A file that is not marked as saved counts too, since another member's may be.
std::optional<checkpoint::FileName> last_outdated_file(const Folder& folder, uint64_t lineage,
                                                       FunctionRef<bool(const checkpoint::FileName&)> is_outdated) {
  std::optional<checkpoint::FileName> last;
  const auto order = [](const checkpoint::FileName& file) { return std::tuple(file.run.began, file.id, file.state); };
  for (const std::string& name : folder.own_names()) {
    const std::optional<checkpoint::FileName> file = checkpoint::FileName::parse(name);
    if (!file || file->run.lineage != lineage) continue;
    if (!is_outdated(*file)) return std::nullopt;
    if (!last || order(*file) > order(*last)) last = file;
  }
  return last;
}

void note_left(const Folder& folder, const checkpoint::FileName& last) {
  folder.open(last.in_state(checkpoint::FileName::State::kLeft).text(), O_WRONLY | O_CREAT | O_NOFOLLOW);
  folder.sync();
}

// Of the lineage's files that are behind the run. Unless `all`, the newest saved one stays, and any that are newer.
bool remove_files(const Folder& folder, const RunRecord& run, bool all) {
  using State = checkpoint::FileName::State;
  std::vector<checkpoint::FileName> files;
  checkpoint::Position newest_saved;
  for (const std::string& name : folder.own_names()) {
    const std::optional<checkpoint::FileName> file = checkpoint::FileName::parse(name);
    if (!file || file->state == State::kLeft || file->run.lineage != run.lineage) continue;
    if (file->progress < run.progress) files.push_back(*file);
    if (file->state == State::kSaved) newest_saved = std::max(newest_saved, file->position());
  }
  bool has_removed = false;
  for (const checkpoint::FileName& file : files)
    if (all || file.position() < newest_saved) has_removed |= unlinkat(folder.get(), file.text().c_str(), 0) == 0;
  return has_removed;
}

// Every process that writes checkpoints of that name there locks a byte of this file.
bool has_writers(const std::filesystem::path& directory, const std::string& name) {
  const Fd file = Folder::reach(directory).open(name + ".lock", O_RDONLY | O_NOFOLLOW);
  struct flock range {
    .l_type = F_WRLCK, .l_whence = SEEK_SET
  };
  return fcntl(file.get(), F_OFD_GETLK, &range) != 0 || range.l_type != F_UNLCK;
}

bool are_on_one_disk(const std::filesystem::path& one, const std::filesystem::path& other) {
  std::array<struct stat, 2> status{};
  return stat(one.c_str(), status.data()) == 0 && stat(other.c_str(), &status[1]) == 0 &&
         status[0].st_dev == status[1].st_dev;
}

}  // namespace

FileServer::FileServer(const Self& self, rendezvous::Rendezvous& rendezvous, const LeftShards& left_shards)
    : self_(self), rendezvous_(rendezvous), left_shards_(left_shards) {
  rendezvous.subscribe<rendezvous::WantFiles>([this](Token from, auto& request) { list(from, request); });
  rendezvous.subscribe<rendezvous::WantChunk>([this](Token from, auto& request) { read(from, request); });
}

rendezvous::FileLocation FileServer::locate(const FileQuery& query) const {
  std::error_code ignored;
  const std::filesystem::path directory = query.directory.view();
  const std::string relative = directory.lexically_relative(std::filesystem::current_path(ignored));
  if (query.search != FileQuery::Search::kEveryLikelyPath) {
    const bool is_relative = query.search == FileQuery::Search::kProbeRelative && !relative.empty();
    return {.directory = is_relative ? relative : directory.native(),
            .name = std::string(query.name.view()),
            .is_probe = 1};
  }
  rendezvous::FileLocation location{directory, relative.starts_with("..") ? "" : relative,
                                    std::string(query.name.view()), used_.size() == 1};
  find_variable(location);
  return location;
}

// The program may have given the path as it is, from its working directory or from a variable, or have another for each
// machine.
std::set<std::filesystem::path> FileServer::directories_for(const rendezvous::FileLocation& location) const {
  if (!is_one_name(location.name) || location.directory.empty()) return {};
  std::error_code ignored;
  std::set<std::filesystem::path> directories{std::filesystem::absolute(location.directory, ignored)};
  if (const auto probed = probed_.find(location.name); probed != probed_.end() && !location.is_probe)
    directories.insert(probed->second.begin(), probed->second.end());
  if (!location.relative.empty()) directories.insert(std::filesystem::absolute(location.relative, ignored));
  if (const char* value = std::getenv(location.variable.c_str()); value && *value == '/')
    directories.insert(value + location.rest);
  const bool keeps_files = !location.is_probe && left_shards_.has_checkpoints();
  if (keeps_files || (location.is_only_directory && used_.size() == 1)) directories.insert(used_.begin(), used_.end());
  return directories;
}

std::string FileServer::describe(const std::filesystem::path& path, const std::exception& error) const {
  return fmt::format("{} cannot read the checkpoint {}: {}", self_.name(), path.c_str(), error.what());
}

void FileServer::list(Token asker, const rendezvous::WantFiles& request) {
  const rendezvous::FileLocation& location = request.location;
  const bool knows_more = !location.is_probe && probed_.contains(location.name);
  if (std::ranges::count(request.excused, launcher_id_of(self_.token)) > 0 && !knows_more) return;
  first_asked_ = std::min(first_asked_, now());
  if (!self_.came_as_spare && used_.empty() && now() < first_asked_ + kTimeToNameDirectory) return;  // it asks again

  rendezvous::FileList answer{.query = request.query, .is_spare = self_.came_as_spare};
  for (const std::filesystem::path& directory : directories_for(request.location)) {
    for (int32_t member = 0; member < std::min(request.members, self_.options.ranks); ++member) {
      const std::filesystem::path folder = checkpoint_folder(directory, request.location.name, member);
      try {
        for (const std::string& name : list_privately(folder)) {
          if (name.find("-step-") == std::string::npos) continue;
          answer.files.push_back({self_.token, member, self_.came_as_spare, decltype(RemoteFile::name)(name)});
          listed_[location.name].insert(directory);
        }
      } catch (const std::system_error& error) {
        answer.error = describe(folder, error);
      }
    }
  }
  if (location.is_probe && !answer.files.empty()) probed_[location.name].merge(directories_for(location));
  rendezvous_.reply(asker, std::move(answer));
}

void FileServer::note_outdated(const rendezvous::KeepRun& record,
                               FunctionRef<bool(const checkpoint::FileName&)> is_outdated) const {
  using State = checkpoint::FileName::State;
  for (const std::filesystem::path& directory : directories_for(record.location)) {
    for (int32_t member = 0; member < std::min(record.members, self_.options.ranks); ++member) {
      try {
        const Folder folder = Folder::reach_own(checkpoint_folder(directory, record.location.name, member));
        const std::optional<checkpoint::FileName> last = last_outdated_file(folder, record.run.lineage, is_outdated);
        if (last && last->state != State::kLeft) note_left(folder, *last);
      } catch (const std::system_error&) {  // most members have no folder here
      }
    }
  }
}

// A file goes only if its run has restored or saved a later step. A folder's last file still serves one who removes the
// note, so it goes last, and only once the note is durable. A group that writes here keeps its own two newest.
bool FileServer::remove_outdated(const rendezvous::KeepRun& record, const std::filesystem::path& full, bool all) const {
  const auto is_outdated = [&](const checkpoint::FileName& file) { return file.progress < record.run.progress; };
  const auto is_of_earlier_job = [&](const checkpoint::FileName& file) { return file.run.began < record.run.began; };
  bool has_removed = false;
  for (const std::filesystem::path& directory : directories_for(record.location)) {
    for (int32_t member = 0; member < std::min(record.members, self_.options.ranks); ++member) {
      const std::filesystem::path path = checkpoint_folder(directory, record.location.name, member);
      if (!are_on_one_disk(path, full)) continue;
      try {
        const Folder folder = Folder::reach_own(path);
        const std::optional<checkpoint::FileName> last = last_outdated_file(folder, record.run.lineage, is_outdated);
        // Two groups that have resumed on each other's disks may each need room before either can save a later step.
        const auto has_resumed_elsewhere = [&] {
          return !all && last_outdated_file(folder, record.run.lineage, is_of_earlier_job) &&
                 !has_writers(directory, record.location.name);
        };
        if (!last && !has_resumed_elsewhere()) continue;
        if (all) note_left(folder, *last);
        has_removed |= remove_files(folder, record.run, all);
      } catch (const std::system_error&) {  // the rank then reports its failed write
      }
    }
  }
  return has_removed;
}

void FileServer::read(Token asker, const rendezvous::WantChunk& request) {
  const std::string_view name = request.file.name.view();
  rendezvous::FileChunk answer{.query = request.query,
                               .offset = request.offset,
                               .error = fmt::format("{} no longer has the checkpoint {}", self_.name(), name)};
  const auto read_from = [&](const Fd& file) {
    Bytes bytes(kFileChunkBytes);
    bytes.resize(require_success(
        static_cast<int>(pread(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(request.offset)))));
    answer.bytes = std::move(bytes);
    answer.error.clear();
  };
  if (const Fd* left = left_shards_.find(request.name); left && name.empty()) read_from(*left);
  for (const std::filesystem::path& directory : listed_[request.name]) {
    const std::filesystem::path path = checkpoint_folder(directory, request.name, request.file.member) / name;
    try {
      if (!is_one_name(name)) continue;
      read_from(open_privately(path, O_RDONLY));
      break;
    } catch (const std::system_error& error) {
      if (!shows_absence(error)) answer.error = describe(path, error);
    }
  }
  rendezvous_.reply(asker, std::move(answer));
}

}  // namespace halyard::launcher
