#include "checkpoint/files/open_watch.h"

#include <aio.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>

#include <atomic>
#include <filesystem>

#include "base/digest.h"
#include "base/file_names.h"
#include "base/time.h"
#include "checkpoint/files/exec_calls.h"
#include "checkpoint/files/loaded_code.h"
#include "checkpoint/files/move_calls.h"
#include "checkpoint/files/watched_units.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// A child's environment needs these, to load the library that tells of its files.
struct ForChildren {
  std::string library, log_variable;
};
constinit std::atomic<const ForChildren*> for_children = nullptr;  // releases what it points to, which is never freed
constinit std::atomic<bool> preloads = true, is_watching = false;
constinit int number_of_log = -1;
constinit uint64_t taken_bytes = 0;

// Only the pages that are written take memory. Where System V memory is refused, only forked children reach the log.
OpenLog* make_log(size_t bytes) {
  number_of_log = shmget(IPC_PRIVATE, bytes, SHM_NORESERVE | S_IRUSR | S_IWUSR);
  void* memory = shmat(number_of_log, nullptr, 0);
  shmctl(number_of_log, IPC_RMID, nullptr);
  if (memory == MAP_FAILED)
    memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return nullptr;
  madvise(memory, bytes, MADV_DONTDUMP);
  auto* const log = static_cast<OpenLog*>(memory);
  log->token = mix(getpid(), now().time_since_epoch().count());
  log->tick = 1;
  log->room = bytes - sizeof(OpenLog);
  return log;
}

size_t bytes_of_log() {
  rlimit limit{};
  getrlimit(RLIMIT_AS, &limit);
  return std::min<size_t>(kOpenLogBytes, limit.rlim_cur / kAddressesPerByteOfLog);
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

// Python starts its children with an environment of its own making.
int for_child(bool has_32_bits, char* const* given, FunctionRef<int(char* const*)> use) {
  return has_32_bits ? without_preloaded_library(given, use) : with_childs_environment(given, use);
}

// Only the rank does this, since an allocator may map memory before a preloaded library has found the real call.
int for_mapping(int descriptor, int protection, int flags) {
  if (descriptor < 0 || (flags & MAP_ANONYMOUS) != 0 || !open_log) return descriptor;
  const KeptErrno kept;
  struct stat facts {};
  if ((flags & MAP_SHARED) != 0 && (protection & PROT_WRITE) != 0 && facts_of_descriptor(descriptor, &facts) &&
      S_ISREG(facts.st_mode) && facts.st_nlink > 0)
    log_at_descriptor({.how = FileEvent::How::kMapped, .device = facts.st_dev, .found = Stamp::of(facts)}, descriptor);
  return for_reading(descriptor);
}
#define MAPPING_CALL(X, name)                                                                \
  X(void*, name, (void* place, size_t bytes, int protection, int flags, int file, off_t at), \
    real(place, bytes, protection, flags, for_mapping(file, protection, flags), at))

// So with these, which an older C library has in another file, that a preloaded library may never find.
aiocb* const* for_requests(aiocb* const* requests, int count) {
  for (const aiocb* each : std::span(requests, std::max(count, 0)))
    if (each) for_any_use(each->aio_fildes);
  return requests;
}
#define LATER_CALLS(X, WIDTH)                                                                   \
  X(int, aio_read##WIDTH, (aiocb * request), (for_reading(request->aio_fildes), real(request))) \
  X(int, lio_listio##WIDTH, (int mode, aiocb* const* list, int count, sigevent* notice),        \
    real(mode, for_requests(list, count), count, notice))

// ROMIO writes a file's scattered parts by reading what lies between them, and writing that back. The program cannot
// read through a file that it has opened so. The mode has this bit in MPICH and in Open MPI.
int opening_for_mpi(int mode, FunctionRef<int()> open) {
  constexpr int kWriteOnly = 4;
  if ((mode & kWriteOnly) != 0) thread_that_only_writes.store(syscall(SYS_gettid), std::memory_order_relaxed);
  const int result = open();
  if ((mode & kWriteOnly) != 0) thread_that_only_writes.store(0, std::memory_order_relaxed);
  return result;
}
#define MPI_CALL(X, name)                                                          \
  X(int, name, (void* group, const char* path, int mode, void* hints, void* file), \
    opening_for_mpi(mode, [&] { return real(group, path, mode, hints, file); }))

// The second of each is for an import that another tool has taken.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define DEFINE_CALL(Result, name, parameters, expression) \
  Result(*real_##name) parameters = nullptr;              \
  Result watched_##name parameters {                      \
    [[maybe_unused]] const auto real = real_##name;       \
    [[maybe_unused]] va_list rest;                        \
    return expression;                                    \
  }
#define DEFINE_CALLS(Result, name, parameters, expression)              \
  DEFINE_CALL(Result, name, parameters, expression)                     \
  Result(*tools_##name) parameters = nullptr;                           \
  Result watched_tools_##name parameters {                              \
    const auto real = __atomic_load_n(&tools_##name, __ATOMIC_RELAXED); \
    return expression;                                                  \
  }
#define HOOK(prefix, real, name) \
  { reinterpret_cast<void*>(prefix##name), reinterpret_cast<void**>(&real##name) }
#define LIST_CALL(Result, name, ...) Diversion{#name, HOOK(watched_, real_, name)},
#define LIST_CALLS(Result, name, ...) Diversion{#name, HOOK(watched_, real_, name), HOOK(watched_tools_, tools_, name)},
// NOLINTEND(bugprone-macro-parentheses)
HALYARD_OPEN_CALLS(DEFINE_CALLS)
HALYARD_MOVE_CALLS(DEFINE_CALLS)
HALYARD_DESCRIPTOR_CALLS(DEFINE_CALLS)
HALYARD_EXEC_CALLS(DEFINE_CALL)
MAPPING_CALL(DEFINE_CALL, mmap)
MAPPING_CALL(DEFINE_CALL, mmap64)
LATER_CALLS(DEFINE_CALLS, )
LATER_CALLS(DEFINE_CALLS, 64)
MPI_CALL(DEFINE_CALLS, MPI_File_open)
MPI_CALL(DEFINE_CALLS, PMPI_File_open)

constinit std::atomic<FreeWatcher*> free_watcher = nullptr;
void (*real_free)(void*) = nullptr;
void* (*real_realloc)(void*, size_t) = nullptr;
size_t (*size_of_block)(void*) = nullptr;  // unless the allocator has none of its own
void tell_of_block(void* block) {
  if (FreeWatcher* const watcher = free_watcher.load(std::memory_order_relaxed); watcher && block)
    watcher(block, size_of_block ? size_of_block(block) : 1);  // it publishes nothing
}
void watched_free(void* block) {
  tell_of_block(block);
  real_free(block);
}
void* watched_realloc(void* block, size_t bytes) {
  tell_of_block(block);
  return real_realloc(block, bytes);
}

// dlsym gives the default version of a function, but glibc's check of the heap has only the one that code imports.
void find_allocator() {
  void* const free = definition_of("free", reinterpret_cast<void*>(&std::free));
  void* const size = definition_of("malloc_usable_size", reinterpret_cast<void*>(&malloc_usable_size));
  real_free = reinterpret_cast<decltype(real_free)>(free);
  real_realloc =
      reinterpret_cast<decltype(real_realloc)>(definition_of("realloc", reinterpret_cast<void*>(&std::realloc)));
  Dl_info of_free{}, of_size{};
  if (dladdr(free, &of_free) != 0 && dladdr(size, &of_size) != 0 && of_free.dli_fbase == of_size.dli_fbase)
    size_of_block = reinterpret_cast<decltype(size_of_block)>(size);
}

// The first that fits an import counts.
auto diversions() {
  const auto of_fortran = [](const char* name, auto* replacement, auto** real, bool is_in_library = false) {
    return Diversion{name,
                     {reinterpret_cast<void*>(replacement), reinterpret_cast<void**>(real)},
                     {},
                     "libgfortran.so.5",
                     is_in_library};
  };
  // Such code may have the runtime within it.
  const auto of_module_user = [&](const char* name, auto* replacement, auto** real) {
    Diversion diversion = of_fortran(name, replacement, real);
    diversion.library = "libhalyard-fortran.so.2";
    return diversion;
  };
  return std::array{of_fortran("free", watched_free, &real_free),
                    of_fortran("realloc", watched_realloc, &real_realloc),
                    of_module_user("free", watched_free, &real_free),
                    of_module_user("realloc", watched_realloc, &real_realloc),
                    of_fortran("_gfortran_st_open", open_watched_unit, &real_open_unit),
                    of_fortran("_gfortran_st_close", close_watched_unit, &real_close_unit),
                    of_fortran("_gfortran_st_read", read_watched_unit, &real_read_unit),
                    of_fortran("_gfortran_st_write", write_watched_unit, &real_write_unit),
                    of_fortran("write", write_for_unit, &real_write_for_unit, true),
                    of_module_user("write", write_for_unit, &real_write_for_unit),
                    HALYARD_OPEN_CALLS(LIST_CALLS) HALYARD_MOVE_CALLS(LIST_CALLS) HALYARD_DESCRIPTOR_CALLS(LIST_CALLS)
                        HALYARD_EXEC_CALLS(LIST_CALL) MAPPING_CALL(LIST_CALL, mmap) MAPPING_CALL(LIST_CALL, mmap64)
                            LATER_CALLS(LIST_CALLS, ) LATER_CALLS(LIST_CALLS, 64) MPI_CALL(LIST_CALLS, MPI_File_open)
                                MPI_CALL(LIST_CALLS, PMPI_File_open)};
}
#undef DEFINE_CALL
#undef DEFINE_CALLS
#undef HOOK
#undef LIST_CALL
#undef LIST_CALLS
#undef MAPPING_CALL
#undef LATER_CALLS
#undef MPI_CALL

// The children's library lies there too.
std::string folder_of_library() {
  Dl_info own{};
  std::error_code error;
  return dladdr(&preloads, &own) == 0 ? "" : std::filesystem::canonical(own.dli_fname, error).parent_path();
}

// The loader's list cannot have a space or a colon, so such a folder is kept open, and named by its descriptor.
std::string library_for_children() {
  if (!preloads) return "";
  std::string folder = folder_of_library();
  if (folder.find_first_of(" :") != folder.npos)
    folder = fmt::format("/proc/{}/fd/{}", getpid(), open(folder.c_str(), O_PATH | O_CLOEXEC));
  std::string path = fmt::format("{}/{}", folder, kPreloadedLibrary);
  if (access(path.c_str(), R_OK) == 0) return path;
  std::fprintf(stderr, "halyard: warning: cannot preload '%s', so children are not watched\n", path.c_str());
  return "";
}

// Unlike setenv, it frees nothing that another thread may be reading. The program's own strings stay, since it may
// change one that it has given to putenv.
int replace_environment(char* const* all) {
  const auto end_of = [](char* const* list) {
    while (list && *list) ++list;
    return list;
  };
  static std::atomic<char**> kept;  // for a leak checker, should setenv replace it
  char** const copy = kept = new char* [end_of(all) - all + 1] {};
  char* const* const own_end = end_of(environ);
  std::transform(all, end_of(all), copy, [&](char* each) {
    return std::find<char* const*>(environ, own_end, each) != own_end ? each : strdup(each);
  });
  environ = copy;
  return 0;
}

}  // namespace

void watch_opens() {
  const KeptErrno kept;
  open_log = make_log(bytes_of_log());
  for (const Diversion& each : diversions()) *each.own.real = definition_of(each.name, dlsym(RTLD_DEFAULT, each.name));
  find_allocator();
  real_write_for_unit = watched_write;
  dlerror();  // the program must not find ours
  is_watching = true;
  watch_opens_of_new_code();
}

void set_free_watcher(FreeWatcher* watcher) { free_watcher = watcher; }

void watch_opens_of_new_code() {
  if (is_watching) divert_imports(diversions(), Objects::kNew);
}

void watch_opens_again() {
  if (is_watching) divert_imports(diversions(), Objects::kAll);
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

void log_own_read(const char* path) {
  const std::string resolved = path_of_file(name_of_file(path));
  Named::of(AT_FDCWD, resolved.c_str(), 0).log(FileEvent::How::kRead, AT_FDCWD, resolved.c_str());
}

void log_own_replacement(const char* path, FunctionRef<void()> replace) {
  const std::string resolved = path_of_file(name_of_file(path));
  const Named before = Named::of(AT_FDCWD, resolved.c_str(), 0);
  replace();
  FileEvent event{.how = FileEvent::How::kReplaced, .device = before.device, .found = before.stamp};
  event.made_at = Named::of(AT_FDCWD, resolved.c_str(), 0).stamp.changed_at;
  if (open_log) open_log->add(event, {resolved});
}

uint64_t present_tick() { return open_log ? open_log->tick.load(std::memory_order_relaxed) : 0; }

uint64_t next_tick() { return open_log ? open_log->tick.fetch_add(1, std::memory_order_relaxed) + 1 : 0; }

void raise_tick_to(uint64_t least) {
  if (const uint64_t tick = present_tick(); open_log && tick < least)
    open_log->tick.fetch_add(least - tick, std::memory_order_relaxed);
}

bool is_log_long() { return open_log && open_log->used.load(std::memory_order_relaxed) > kLongOpenLogBytes; }

void leave_children_alone() { preloads = false; }

void watch_children() {
  if (!open_log || for_children) return;
  for_children = new ForChildren{library_for_children(),
                                 fmt::format("{}={} {}", OpenLog::kVariable, number_of_log, open_log->token)};
  if (!for_children.load()->library.empty())
    with_childs_environment(environ, [](char* const* all) { return replace_environment(all); });
  watches_children = preloads.load();
}

bool take_events(FunctionRef<void(const FileEvent&, std::string_view path)> visit) {
  if (!open_log) return true;
  const uint64_t begun = open_log->used.load(std::memory_order_relaxed);
  while (taken_bytes + sizeof(OpenLog::Record) <= open_log->room) {
    OpenLog::Record* const record = open_log->record_at(taken_bytes);
    const uint64_t bytes = record->bytes.load(std::memory_order_acquire);
    if (bytes == 0) break;
    visit(record->event, {reinterpret_cast<const char*>(record + 1), record->path_bytes});
    std::memset(static_cast<void*>(record), 0, bytes);
    taken_bytes += bytes;
  }
  const bool has_taken_all = taken_bytes >= begun;
  uint64_t all = taken_bytes;
  if (open_log->used.compare_exchange_strong(all, 0, std::memory_order_release)) taken_bytes = 0;
  return has_taken_all;
}

bool has_watch_been_blind() {
  return is_watching && (!open_log || open_log->is_full.load(std::memory_order_relaxed) != 0 || has_lost_an_import());
}

}  // namespace halyard::checkpoint
