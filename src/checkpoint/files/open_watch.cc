#include "checkpoint/files/open_watch.h"

#include <alloca.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/sysmacros.h>

#include <atomic>
#include <filesystem>

#include "base/digest.h"
#include "base/handles.h"
#include "checkpoint/files/exec_calls.h"
#include "checkpoint/files/fill.h"
#include "checkpoint/files/loaded_code.h"
#include "checkpoint/files/watched_units.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// A table with no lock. Whoever sets a slot's key fills it in.
struct OpeningSlot {
  std::atomic<uint64_t> key;
  std::atomic<bool> is_filled;  // releases `first`
  std::atomic<bool> was_emptied, was_cut;
  std::atomic<uint32_t> measured_in;  // a count of goings_back
  Opening first;
};
constinit std::array<OpeningSlot, kMostFirstOpenings> first_openings{};

// A child's environment needs these, to load the library that tells of its files.
struct ForChildren {
  OpenLog log;
  std::string library, log_variable;
};
constinit std::atomic<const ForChildren*> for_children = nullptr;  // releases what it points to, which is never freed
// In shared memory, so that it reaches a worker which was forked before there was a log.
struct ForForks {
  pid_t parent;
  std::atomic<bool> has_log = false;  // releases `log`
  OpenLog log{};
};
constinit ForForks* for_forks = nullptr;
constinit std::atomic<uint32_t> goings_back = 0;
constinit std::atomic<LengthHandler*> length_handler = nullptr;
constinit std::atomic<bool> is_watching = false, is_past_set_up = false, preloads = true;
constinit std::atomic<StaleReadHandler*> stale_read_handler = nullptr;

OpeningSlot* slot_of(uint64_t key, const Opening* first) {
  for (size_t tries = 0; tries < kMostTriedSlots; ++tries) {
    OpeningSlot& slot = first_openings[(key / 2 + tries) % first_openings.size()];
    uint64_t found = slot.key;
    if (found == 0 && !first) break;
    if (found == 0 && slot.key.compare_exchange_strong(found, key)) slot.first = *first, slot.is_filled = true;
    if (found == 0 || found == key) return &slot;
  }
  return nullptr;
}

const OpenLog* current_log() {
  if (const ForChildren* const logging = for_children) return &logging->log;
  return for_forks && for_forks->has_log ? &for_forks->log : nullptr;
}

[[gnu::noinline]] void log_bytes(const OpenLog& log, int descriptor, const Opening& opening) {
  OpeningAndPath<kLongestTotalBytes> entry{opening, {}};
  const long bytes = syscall(SYS_pread64, descriptor, entry.path, sizeof entry.path, 0L);
  entry.opening.how = Opening::How::kBytes, entry.opening.path_bytes = static_cast<uint32_t>(bytes);
  if (bytes > 0) log.add(entry);
}

void seen(int descriptor, Opening::How how) {
  using enum Opening::How;
  const bool is_for_its_bytes = how == kRead || how == kWritable;
  if (how == kWritableOrNew) how = kWritable;
  with_opening(descriptor, how, [=](auto& entry) {
    const ForChildren* const logging = for_children;
    Opening& opening = entry.opening;
    if (StaleReadHandler* const handle = stale_read_handler; handle && is_reader_of_stale_file(descriptor, how)) {
      opening.how = kReadTooSoon;
      if (!handle({entry.path, opening.path_bytes}, descriptor) && logging) logging->log.add(entry);
      return;
    }
    // Fortran opens its input for writing too.
    const bool may_be_read = how == kRead || (how == kWritable && opening.length > 0);
    OpeningSlot* const slot =
        may_be_read || !is_past_set_up ? slot_of(key_of_path({entry.path, opening.path_bytes}), &opening) : nullptr;
    if (slot && opening.has_no_old_bytes()) slot->was_emptied = true;
    if (slot && how == kCut) slot->was_cut = true;
    const uint32_t going = goings_back;
    const bool is_small = is_for_its_bytes && opening.length <= kLongestTotalBytes;
    const bool is_measured =
        slot && (is_small || (how == kWritable && opening.is_container)) && slot->measured_in.exchange(going) != going;
    if (is_measured && is_small && logging) log_bytes(logging->log, descriptor, opening);
    if (is_measured && opening.is_container) opening.blank_bytes = Fill::of(descriptor, opening.length).blank_bytes;
    if (how == kRead && !is_measured) return;
    if (logging && (is_past_set_up || std::cmp_not_equal(getpid(), logging->log.rank_process))) logging->log.add(entry);
    if (!logging && for_forks && for_forks->has_log) for_forks->log.add(entry);
  });
}

// Runs `use` on the environment with what a child needs. It is built on the stack, since this may be a child of vfork.
// The address sanitizer would refuse to run after a preloaded library.
int with_childs_environment(char* const* given, FunctionRef<int(char* const*)> use) {
  const ForChildren* const needs = for_children;
  if (!needs || needs->library.empty()) return use(given);
  size_t count = 0;
  while (given && given[count]) ++count;
  const std::array<std::pair<const char*, const char*>, 2> additions{
      {{"LD_PRELOAD=", needs->library.c_str()}, {"ASAN_OPTIONS=", "verify_asan_link_order=0"}}};
  auto** const all = static_cast<char**>(alloca((count + additions.size() + 2) * sizeof(char*)));
  char** end = std::copy_if(given, given + count, all,
                            [](std::string_view each) { return !each.starts_with(OpenLog::kVariable); });
  *end++ = const_cast<char*>(needs->log_variable.c_str());
  for (const auto& [name, item] : additions) {
    char** const place =
        std::find_if(all, end, [name = name](std::string_view each) { return each.starts_with(name); });
    const char* const old = place == end ? name : *place;
    if (std::strstr(old, item)) continue;
    *place = static_cast<char*>(alloca(std::strlen(old) + std::strlen(item) + 2));
    stpcpy(stpcpy(stpcpy(*place, old), place == end ? "" : ":"), item);
    end += place == end;
  }
  *end = nullptr;
  return use(all);
}

// NOLINTBEGIN(bugprone-macro-parentheses)
#define DEFINE_CALL(Result, name, parameters, expression) \
  Result(*real_##name) parameters = nullptr;              \
  Result watched_##name parameters {                      \
    const auto real = real_##name;                        \
    return expression;                                    \
  }
#define LIST_CALL(Result, name, ...) \
  Diversion{#name, reinterpret_cast<void*>(watched_##name), reinterpret_cast<void**>(&real_##name)},
// NOLINTEND(bugprone-macro-parentheses)
HALYARD_OPEN_CALLS(DEFINE_CALL)

// Python starts its children with an environment of its own making.
int for_child(bool has_32_bits, char* const* given, FunctionRef<int(char* const*)> use) {
  return has_32_bits ? without_preloaded_library(given, use) : with_childs_environment(given, use);
}
HALYARD_EXEC_CALLS(DEFINE_CALL)

int with_written_length(int result, struct stat* facts) {
  if (LengthHandler* const handle = length_handler; handle && result == 0 && S_ISREG(facts->st_mode))
    facts->st_size = static_cast<off_t>(handle(facts->st_dev, facts->st_ino).value_or(facts->st_size));
  return result;
}

int with_written_length(int result, struct statx* facts) {
  if (LengthHandler* const handle = length_handler; handle && result == 0 && S_ISREG(facts->stx_mode))
    facts->stx_size =
        handle(makedev(facts->stx_dev_major, facts->stx_dev_minor), facts->stx_ino).value_or(facts->stx_size);
  return result;
}

// Code that was built for a glibc before 2.33 calls those with a version.
#define STAT_CALL(X, name, parameters, arguments) X(int, name, parameters, with_written_length(real arguments, facts))
#define STAT_CALLS_OF(X, WIDTH)                                                                                     \
  STAT_CALL(X, stat##WIDTH, (const char* path, struct stat* facts), (path, facts))                                  \
  STAT_CALL(X, lstat##WIDTH, (const char* path, struct stat* facts), (path, facts))                                 \
  STAT_CALL(X, fstatat##WIDTH, (int at, const char* path, struct stat* facts, int flags), (at, path, facts, flags)) \
  STAT_CALL(X, __xstat##WIDTH, (int version, const char* path, struct stat* facts), (version, path, facts))         \
  STAT_CALL(X, __lxstat##WIDTH, (int version, const char* path, struct stat* facts), (version, path, facts))
#define STAT_CALLS(X)                                                                            \
  STAT_CALLS_OF(X, )                                                                             \
  STAT_CALLS_OF(X, 64)                                                                           \
  STAT_CALL(X, statx, (int at, const char* path, int flags, unsigned mask, struct statx* facts), \
            (at, path, flags, mask, facts))
STAT_CALLS(DEFINE_CALL)

constinit std::atomic<FreeWatcher*> free_watcher = nullptr;
void (*real_free)(void*) = nullptr;
void watched_free(void* block) {
  if (FreeWatcher* const watcher = free_watcher.load(std::memory_order_relaxed))
    watcher(block);  // it publishes nothing
  real_free(block);
}

auto diversions() {
  const auto of_fortran = [](const char* name, void (*replacement)(void*), void (**real)(void*)) {
    return Diversion{name, reinterpret_cast<void*>(replacement), reinterpret_cast<void**>(real), "libgfortran.so.5"};
  };
  return std::array{of_fortran("free", watched_free, &real_free),
                    of_fortran("_gfortran_st_open", open_watched_unit, &real_open_unit),
                    of_fortran("_gfortran_st_close", close_watched_unit, &real_close_unit),
                    Diversion{"write", reinterpret_cast<void*>(write_for_unit),
                              reinterpret_cast<void**>(&real_write_for_unit), "libgfortran.so.5", true},
                    of_fortran("_gfortran_st_read", read_watched_unit, &real_read_unit),
                    of_fortran("_gfortran_st_write", write_watched_unit, &real_write_unit),
                    HALYARD_OPEN_CALLS(LIST_CALL) HALYARD_EXEC_CALLS(LIST_CALL) STAT_CALLS(LIST_CALL)};
}
#undef DEFINE_CALL
#undef LIST_CALL
#undef STAT_CALL
#undef STAT_CALLS_OF
#undef STAT_CALLS

// The children's library lies there too.
std::string folder_of_library() {
  Dl_info own{};
  std::error_code error;
  return dladdr(&is_watching, &own) == 0 ? "" : std::filesystem::canonical(own.dli_fname, error).parent_path();
}

// The loader's list cannot have a space or a colon, so such a folder is kept open, and named by its descriptor.
std::string library_for_children() {
  if (!preloads) return "";
  std::string folder = folder_of_library();
  if (folder.find_first_of(" :") != folder.npos)
    folder = fmt::format("/proc/{}/fd/{}", getpid(), open(folder.c_str(), O_PATH | O_CLOEXEC));
  std::string path = fmt::format("{}/{}", folder, kPreloadedLibrary);
  if (access(path.c_str(), R_OK) == 0) return path;
  std::fprintf(stderr, "halyard: warning: cannot preload '%s', so what short-lived children write is not checked\n",
               path.c_str());
  return "";
}

// Unlike setenv, it frees nothing that another thread may be reading.
int replace_environment(char* const* all) {
  size_t count = 0;
  while (all[count]) ++count;
  static std::atomic<char**> kept;  // for a leak checker, should setenv replace it
  char** const copy = kept = new char* [count + 1] {};
  std::transform(all, all + count, copy, strdup);
  environ = copy;
  return 0;
}

}  // namespace

void watch_opens() {
  for (const Diversion& each : diversions()) *each.real = dlsym(RTLD_DEFAULT, each.name);
  dlerror();  // the program must not find ours
  divert_imports(diversions());
  if (void* const page = mmap(nullptr, sizeof(ForForks), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
      page != MAP_FAILED)
    for_forks = new (page) ForForks{getpid()};
  is_watching = true;
}

void set_free_watcher(FreeWatcher* watcher) { free_watcher = watcher; }

void watch_opens_of_new_code() {
  if (is_watching) divert_imports(diversions());
}

// The children's library comes last in the loader's search here, so its other functions are never chosen.
void watch_opens_of_later_code() {
  if (!is_watching || !preloads) return;
  const std::string path = fmt::format("{}/{}", folder_of_library(), kPreloadedLibrary);
  if (void* const library = dlopen(path.c_str(), RTLD_NOW | RTLD_GLOBAL))
    if (void* const set = dlsym(library, "halyard_watch_on_load"))
      reinterpret_cast<void (*)(void (*)())>(set)(watch_opens_of_new_code);
  dlerror();  // the program must not find ours
}

uint64_t key_of_path(std::string_view path) { return digest(std::as_bytes(std::span(path))) | 1; }

std::optional<FirstOpening> first_opening_by_key(uint64_t key) {
  const OpeningSlot* const slot = slot_of(key, nullptr);
  if (!slot || !slot->is_filled) return std::nullopt;
  return FirstOpening{slot->first, slot->was_emptied, slot->was_cut};
}

void on_stale_read(StaleReadHandler* handler) { stale_read_handler = handler; }

void on_length(LengthHandler* handler) { length_handler = handler; }

void measure_next_openings() { ++goings_back; }

void on_first_read(int descriptor) {
  const OpenLog* const log = current_log();
  if (!log || goings_back == 0) return;
  with_opening(descriptor, Opening::How::kRead, [&](const auto& entry) {
    if (entry.opening.length <= kLongestTotalBytes) log_bytes(*log, descriptor, entry.opening), log->add(entry);
  });
}

void ask_for_next_unwatched_folder() {
  struct stat facts {};
  if (const OpenLog* const log = current_log();
      log && fstat(log->descriptor, &facts) == 0 && facts.st_ino == log->inode)
    fchmod(log->descriptor, facts.st_mode | OpenLog::kAsking);
}

void leave_children_alone() { preloads = false; }

void end_set_up() { begin_open_log(), is_past_set_up = true; }

void begin_open_log() {
  if (!is_watching || for_children) return;
  Fd log = Fd::checked(memfd_create("halyard-opens", MFD_CLOEXEC), "make a log of the opened files");
  struct stat facts {};
  fstat(log.get(), &facts), fcntl(log.get(), F_SETFL, O_APPEND);
  for_children = new ForChildren{{static_cast<unsigned>(getpid()), log.get(), facts.st_ino},
                                 library_for_children(),
                                 fmt::format("{}={} {} {}", OpenLog::kVariable, getpid(), log.get(), facts.st_ino)};
  log.release();
  if (for_forks && for_forks->parent == getpid()) for_forks->log = for_children.load()->log, for_forks->has_log = true;
  if (!for_children.load()->library.empty())
    with_childs_environment(environ, [](char* const* all) { return replace_environment(all); });
}

void take_openings(FunctionRef<void(const Opening&, const std::string& path)> visit) {
  static off_t taken = 0;
  const ForChildren* const logging = for_children;
  struct stat facts {};
  if (!logging || fstat(logging->log.descriptor, &facts) != 0 || facts.st_ino != logging->log.inode) return;
  if (facts.st_size <= taken) return;
  std::string bytes(facts.st_size - taken, 0);
  bytes.resize(std::max<ssize_t>(pread(logging->log.descriptor, bytes.data(), bytes.size(), taken), 0));
  for (std::string_view rest = bytes; rest.size() >= sizeof(Opening);) {
    Opening opening;
    std::memcpy(&opening, rest.data(), sizeof opening);
    const size_t size = sizeof opening + opening.path_bytes;
    if (rest.size() < size) break;  // it is being written
    taken += static_cast<off_t>(size);
    visit(opening, std::string(rest.substr(sizeof opening, opening.path_bytes)));
    rest.remove_prefix(size);
  }
  fallocate(logging->log.descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, taken);
}

}  // namespace halyard::checkpoint
