#include "launcher/store/directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <charconv>
#include <thread>

#include "archive/durable_files.h"
#include "archive/manifest.h"
#include "archive/names.h"
#include "archive/old_files.h"
#include "archive/rejection.h"
#include "base/digest.h"
#include "base/text.h"
#include "launcher/store/blob.h"
#include "launcher/store/old_format.h"

namespace halyard::launcher::store {
namespace {

namespace fs = std::filesystem;

// An empty file, with the time and a launcher's token in its name. Only the latest are kept.
constexpr std::string_view kTenancyPrefix = "tenant-";
constexpr size_t kMostTenancies = 64;
// How long a job waits for the locks of one that may just have been killed.
constexpr Duration kLockTimeout = 2s;
// In a shared directory a folder is left so long for the host that has the index of its last owner, and so its ranks.
constexpr Duration kFirstRefusal = 1s;
constexpr Duration kFolderCheckPeriod = 50ms;

uint32_t digest_of_machine() {
  utsname names{};
  uname(&names);
  return static_cast<uint32_t>(digest(bytes_of(names.nodename)));
}

std::string stem_of(const Checkpoint& checkpoint) {
  const auto& [world, object, stamp] = checkpoint.id;
  const archive::CheckpointId id{stamp.run, static_cast<Incarnation>(stamp.incarnation), stamp.count, checkpoint.step};
  return fmt::format("{}-{:016x}-{}", world, object, id.text());
}

void note_unreadable(std::string_view name, record::Finding::Flaw flaw, Disk::Contents& contents) {
  const std::string_view stem = name.substr(0, name.find('.'));
  const auto id = archive::CheckpointId::parse(stem.substr(stem.find('-', stem.find('-') + 1) + 1));
  if (!id) return;
  const auto world = static_cast<record::WorldId>(archive::number_in(stem, 0));
  const CheckpointId named{world, archive::number_in(stem, 1, 16), {id->run, id->incarnation, id->count}};
  record::Finding& finding = contents.unreadable[named];
  finding = {.checkpoint = {named, id->step}, .flaw = std::max(flaw, finding.flaw)};
}

bool lacks_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

// Nothing unless every byte of the file is right.
std::optional<Trailer> verified(const Folder& folder, const fs::path& name) try {
  const Fd file = folder.open(name, O_RDONLY);
  const std::optional<Trailer> trailer = read_trailer(file);
  return trailer && has_its_digests(file, *trailer) ? trailer : std::nullopt;
} catch (const std::system_error&) {
  return std::nullopt;
}

bool is_note(std::string_view name, bool with_done_tasks) {
  return name.find_first_of("/.") == std::string_view::npos &&
         (name.starts_with("finished-") || name.starts_with("same-work-") || name.starts_with(archive::kChoicePrefix) ||
          (with_done_tasks && name.starts_with("done-tasks-")));
}

bool is_other_users(const fs::path& file) {
  struct stat status {};
  return lstat(file.c_str(), &status) == 0 && status.st_uid != geteuid();
}

bool is_locked(const fs::path& folder) {
  const Fd lock = archive::open_if_there(folder / kLockName);
  if (!lock || flock(lock.get(), LOCK_SH | LOCK_NB) == 0) return false;
  if (errno != EWOULDBLOCK) require_success(-1);
  return true;
}

}  // namespace

std::string Directory::Tenant::name() const {
  return fmt::format("{}{:016x}-{:x}-{:08x}-{:016x}", kFolderPrefix, job, index, machine, token);
}

std::optional<Directory::Tenant> Directory::Tenant::parse(std::string_view name) {
  const std::vector<std::string_view> words = split(name, '-');
  if (words.size() != 5) return std::nullopt;
  const auto read = [&](size_t at, auto& number) { std::from_chars(words[at].begin(), words[at].end(), number, 16); };
  Tenant tenant;
  read(1, tenant.job), read(2, tenant.index), read(3, tenant.machine), read(4, tenant.token);
  return tenant.name() == name ? std::optional(tenant) : std::nullopt;
}

Directory::Directory(const fs::path& path, Token self)
    : path_(fs::absolute(path)), self_{.machine = digest_of_machine(), .token = self} {
  try {
    archive::refuse_old_local_files(path_);
    make_locked_folder(fmt::format("probe-{:016x}", self));
  } catch (const std::system_error& error) {
    // A spare with a full disk can still hold shards in memory.
    if (!lacks_room(error)) {
      remove_folder_if_empty();
      fail(HALYARD_NO_RESOURCES,
           "cannot use {} as --checkpoint-dir: {}; give a directory in which files can be written, locked and renamed",
           path_.string(), error.what());
    }
  }
  remove_folder_if_empty();
}

Directory::~Directory() { remove_folder_if_empty(); }

// It gets its name once it is locked, so that nobody takes it over.
void Directory::make_locked_folder(const std::string& name) {
  folder_name_ = name + std::string(kUnfinishedEnding);
  own_ = std::make_unique<StoreFolder>(StoreFolder{Folder::make_own(path_ / folder_name_), path_, self_.token});
  lock_ = own_->folder.open(kLockName, O_RDWR | O_CREAT);
  require_success(flock(lock_.get(), LOCK_EX | LOCK_NB));
  const Folder top = Folder::reach(path_);
  require_success(renameat(top.get(), folder_name_.c_str(), top.get(), name.c_str()));
  folder_name_ = name;
  top.sync();
}

// A full disk has no room for a new folder. Returns false if another launcher has taken that one.
bool Directory::adopt_folder(const std::string& old_name, const std::string& name) try {
  Folder folder = Folder::reach_own(path_ / old_name);
  Fd lock = folder.open(kLockName, O_RDWR | O_CREAT);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) return false;
  const Folder top = Folder::reach(path_);
  require_success(renameat(top.get(), old_name.c_str(), top.get(), name.c_str()));
  own_ = std::make_unique<StoreFolder>(StoreFolder{std::move(folder), path_, self_.token});
  lock_ = std::move(lock);
  folder_name_ = name;
  return true;
} catch (const std::system_error& error) {
  if (!shows_absence(error)) throw;
  return false;
}

// The disk may have had no room for it so far.
StoreFolder& Directory::own_folder() try {
  if (!own_) make_locked_folder(self_.name());
  return *own_;
} catch (const std::system_error& error) {
  remove_folder_if_empty();
  throw std::system_error(error.code(), "cannot write to " + path_.string());
}

void Directory::remove_folder_if_empty() try {
  const std::unique_ptr<StoreFolder> own = std::move(own_);
  lock_ = {};
  if (!own) return;
  const std::vector<std::string> names = own->folder.names();
  const auto is_empty_file = [](const std::string& name) {
    return name == kLockName || name.starts_with(kTenancyPrefix);
  };
  if (!std::ranges::all_of(names, is_empty_file)) return;
  for (const std::string& name : names) archive::remove_file(own->folder, name);
  unlinkat(Folder::reach(path_).get(), folder_name_.c_str(), AT_REMOVEDIR);
} catch (const std::system_error&) {
  return;  // the next job removes it
}

// Some file systems show a lock only on its own machine. So this job's folders on others count as ended only if the
// lock of some such folder can be seen.
std::vector<Directory::Tenant> Directory::ended_tenants() const {
  const Time deadline = now() + kLockTimeout;
  std::vector<Tenant> ended;
  bool sees_all_locks = false;
  for (const std::string& name : names_in(path_)) {
    const std::optional<Tenant> tenant = Tenant::parse(name);
    if (!tenant || tenant->token == self_.token) continue;
    for (; tenant->job != self_.job && is_locked(path_ / name); std::this_thread::sleep_for(kFolderCheckPeriod))
      if (now() >= deadline)
        fail(HALYARD_NO_RESOURCES, "cannot use {}, which another job is using; give each job its own --checkpoint-dir",
             path_.string());
    if (tenant->job == self_.job && is_locked(path_ / name))
      sees_all_locks |= tenant->machine != self_.machine;
    else
      ended.push_back(*tenant);
  }
  std::erase_if(ended, [&](const Tenant& tenant) {
    return tenant.job == self_.job && tenant.machine != self_.machine && !sees_all_locks;
  });
  return ended;
}

// Of the hosts that try to move one folder, exactly one succeeds.
void Directory::take_over_folders(Contents& contents) {
  const Folder top = Folder::reach(path_);
  std::vector<Tenant> ended = ended_tenants();
  const Time deadline = now() + (ended.size() > 1 ? kFirstRefusal : 0s);
  const auto is_taken = [&](const Tenant& tenant) {
    const std::string name = tenant.name();
    if ((tenant.index != self_.index || self_.index == kNoHost) && now() < deadline)
      return !archive::has_name(top, name);
    refuse_old_folder(path_ / name);
    if (!own_) {
      if (adopt_folder(name, self_.name())) contents.tenants.insert(tenant.token);
      return true;
    }
    if (renameat(top.get(), name.c_str(), own_->folder.get(), name.c_str()) != 0 && errno != ENOENT)
      require_success(-1);
    return true;
  };
  for (std::erase_if(ended, is_taken); !ended.empty(); std::erase_if(ended, is_taken))
    std::this_thread::sleep_for(kFolderCheckPeriod);
}

// A launcher that was killed while it did this has left folders inside its own.
void Directory::gather(const fs::path& inner, Contents& contents) {
  for (const std::string& name : list_privately(path_ / folder_name_ / inner)) {
    count_operation();
    if (const std::optional<Tenant> tenant = Tenant::parse(name)) {
      contents.tenants.insert(tenant->token);
      gather(inner / name, contents);
      own_->folder.sync();
      unlinkat(own_->folder.get(), (inner / name).c_str(), AT_REMOVEDIR);
    } else if (name != kLockName && !name.ends_with(kUnfinishedEnding)) {
      const int folder = own_->folder.get();
      if (!inner.empty() && (!archive::has_name(own_->folder, name) || settle_duplicate(inner / name)))
        require_success(renameat(folder, (inner / name).c_str(), folder, name.c_str()));
    } else if (!inner.empty() || name != kLockName) {
      archive::remove_file(own_->folder, inner / name);
    }
  }
}

// Two folders have had the same file. One gives way only to a copy that has been verified, and a receipt only to a
// later one. Returns whether this one is to replace the other. If neither is whole, both stay.
bool Directory::settle_duplicate(const fs::path& name) {
  const std::optional<Trailer> own = verified(own_->folder, name.filename());
  const std::optional<Trailer> other = own && !own->receipt ? std::nullopt : verified(own_->folder, name);
  const auto age = [](const Trailer& each) {
    return each.receipt ? std::pair(each.receipt->run, each.receipt->layout) : std::pair<uint64_t, uint64_t>();
  };
  if (other && (!own || age(*other) > age(*own))) return true;
  if (own) archive::remove_file(own_->folder, name);
  return false;
}

void Directory::read_file(const fs::path& name, Contents& contents) {
  count_operation();
  std::optional<Trailer> trailer;
  std::string error_text;
  try {
    trailer = read_trailer(own_->folder.open(name, O_RDONLY));
  } catch (const std::system_error& error) {
    error_text = error.what();
  }
  if (!trailer) {
    using enum record::Finding::Flaw;
    note_unreadable(name.native(), error_text.empty() ? kDamaged : kUnreadable, contents);
    return contents.warnings.push_back(fmt::format("cannot read {}: {}; it stays until you remove it",
                                                   (path_ / folder_name_ / name).string(),
                                                   error_text.empty() ? "it is damaged" : error_text));
  }
  contents.tenants.insert(trailer->writer);
  contents.found.push_back({trailer->label, std::move(trailer->digests), trailer->receipt, trailer->writer,
                            std::make_unique<StoreFile>(*own_, name)});
}

void Directory::read_folder(Contents& contents) {
  std::vector<std::string> names = own_->folder.own_names();
  std::ranges::sort(names, std::greater());
  size_t tenancies = 0;
  for (const std::string& name : names) {
    if (name.starts_with(kTenancyPrefix)) {
      contents.tenants.insert(archive::number_in(name, 2, 16));
      if (++tenancies > kMostTenancies) archive::remove_file(own_->folder, name);
    } else if (name != kLockName && !name.ends_with(kUnfinishedEnding) && !Tenant::parse(name)) {
      read_file(name, contents);
    }
  }
}

Disk::Contents Directory::open(JobId job, HostIndex index) try {
  self_.job = job;
  self_.index = index;
  try {
    own_folder();
  } catch (const std::system_error& error) {
    if (!lacks_room(error)) throw;
  }
  Contents contents{.least_run = static_cast<uint64_t>(unix_now()) * record::kRunsPerSecond};
  if (own_ || fs::exists(path_)) take_over_folders(contents);
  if (!own_) return contents;
  gather({}, contents);
  read_folder(contents);
  return contents;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot search {} for checkpoints: {}", path_.string(), error.what());
}

void Directory::note_tenancy() try {
  if (!std::exchange(has_noted_tenancy_, true)) add_tenant(self_.token);
} catch (const std::system_error&) {
  return;  // the folder's name tells the next launcher
}

void Directory::add_tenant(Token launcher) try {
  const Folder& folder = own_folder().folder;
  const std::string name =
      fmt::format("{}{:016x}-{:016x}", kTenancyPrefix, static_cast<uint64_t>(unix_now()), launcher);
  if (!archive::has_name(folder, name)) archive::make_empty_file(folder, name);
  folder.sync();
} catch (const std::system_error& error) {
  throw std::system_error(error.code(), "cannot write to " + path_.string());
}

std::unique_ptr<Space> Directory::allocate(const Label& label) {
  const auto [data, index] = label.shard;
  auto file = std::make_unique<StoreFile>(
      own_folder(), fmt::format("{}.rank-{}.{}", stem_of(label.checkpoint), label.rank,
                                label.shard == kWhole ? "part" : fmt::format("{}-{}.shard", data, index)));
  file->create(label.bytes(), label.shard == kWhole);  // any restart reads a whole part, but only a lost host's shards
  return file;
}

std::map<std::string, Bytes> Directory::notes(bool with_done_tasks) const try {
  std::map<std::string, Bytes> found;
  for (const std::string& name : names_in(path_))
    if (const Fd file = is_note(name, with_done_tasks) && !is_other_users(path_ / name)
                            ? archive::open_if_there(path_ / name)
                            : Fd())
      found[name] = archive::read_whole(file);
  return found;
} catch (const std::system_error& error) {
  if (shows_absence(error)) return {};
  throw std::system_error(error.code(), "cannot read " + path_.string());
}

void Directory::add_note(const std::string& name, ByteView bytes) try {
  if (!is_note(name, true)) encoding::fail_malformed();
  const Folder top = Folder::reach(path_);
  if (archive::has_name(top, name)) return;
  const std::string draft = fmt::format("{}.{:x}{}", name, self_.token, kUnfinishedEnding);
  archive::write_new_file(top, draft, {bytes});
  require_success(renameat(top.get(), draft.c_str(), top.get(), name.c_str()));
  top.sync();
} catch (const std::system_error& error) {
  throw std::system_error(error.code(), "cannot write to " + path_.string());
}

// Another host's receipt gets a name that no receipt here can have.
std::unique_ptr<Space> Directory::write_receipt(const Checkpoint& checkpoint, const record::Receipt& receipt,
                                                const Space* replaced, Token writer) {
  const std::string name =
      fmt::format("{}.{:016x}.{}", stem_of(checkpoint), writer == self_.token ? writer : mix(self_.token, writer),
                  receipt.kind == record::Receipt::Kind::kIntent ? "intent" : "receipt");
  auto file =
      std::make_unique<StoreFile>(own_folder(), replaced ? static_cast<const StoreFile*>(replaced)->name() : name);
  file->create(0);
  file->finish({{checkpoint}, receipt, {}, writer});
  return file;
}

}  // namespace halyard::launcher::store
