#include "checkpoint/loaded_code.h"

#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>

namespace halyard::checkpoint {
namespace {

std::string_view without_folder(std::string_view path) { return path.substr(path.rfind('/') + 1); }

// Where putc_unlocked is inlined, it calls the first.
bool writes_with_no_lock(std::string_view function) {
  constexpr std::array kWriters{"put", "fput", "fwrite", "fflush"};
  return function == "__overflow" ||
         (function.ends_with("_unlocked") &&
          std::ranges::any_of(kWriters, [&](const char* start) { return function.starts_with(start); }));
}

// The loader has added the object's base to most addresses, but not to those that it cannot write.
template <typename Item>
const Item* items_at(const dl_phdr_info& object, uintptr_t address) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<const Item*>(address < object.dlpi_addr ? object.dlpi_addr + address : address);
}

uintptr_t dynamic_value(const dl_phdr_info& object, int tag) {
  for (const Elf64_Phdr& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto* entry = items_at<Elf64_Dyn>(object, object.dlpi_addr + segment.p_vaddr); entry->d_tag != DT_NULL;
         ++entry)
      if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  return 0;
}

// Halyard and fmt hold the lock around such calls.
bool imports_a_writer_with_no_lock(const dl_phdr_info& object) {
  const std::string_view file = without_folder(object.dlpi_name);
  if (file.starts_with("libhalyard.") || file.starts_with("libfmt.")) return false;
  const auto* const symbols = items_at<Elf64_Sym>(object, dynamic_value(object, DT_SYMTAB));
  const auto* const names = items_at<char>(object, dynamic_value(object, DT_STRTAB));
  const auto is_among = [&](int table, int size) {
    const std::span relocations(items_at<Elf64_Rela>(object, dynamic_value(object, table)),
                                dynamic_value(object, size) / sizeof(Elf64_Rela));
    return std::ranges::any_of(relocations, [&](const Elf64_Rela& relocation) {
      const size_t index = ELF64_R_SYM(relocation.r_info);
      return index != 0 && symbols[index].st_shndx == SHN_UNDEF && writes_with_no_lock(names + symbols[index].st_name);
    });
  };
  return is_among(DT_JMPREL, DT_PLTRELSZ) || is_among(DT_RELA, DT_RELASZ);
}

// Each thread's lies at the same place in the C library's record of that thread.
uintptr_t robust_list_of(pid_t thread) {
  uintptr_t head = 0;
  size_t bytes = 0;
  return syscall(SYS_get_robust_list, thread, &head, &bytes) == 0 ? head : 0;
}

}  // namespace

// The loader's lock is held throughout a search, which is made again only when it has loaded more.
bool can_bypass_stream_locks() {
  static std::atomic<uint64_t> loads_found_clean = 0;
  uint64_t loads = 0;
  enum Finding { kGoOn, kAsBefore, kImported };
  const auto look = [](dl_phdr_info* object, size_t, void* count) -> int {
    *static_cast<uint64_t*>(count) = object->dlpi_adds;
    if (object->dlpi_adds == loads_found_clean) return kAsBefore;
    return imports_a_writer_with_no_lock(*object) ? kImported : kGoOn;
  };
  static std::atomic<bool> is_imported = false;
  if (is_imported || dl_iterate_phdr(look, &loads) == kImported)
    is_imported = true;
  else
    loads_found_clean = loads;
  return is_imported;
}

// For debuggers, the C library exports the size, the count and the offset of that field of a thread's record. It is
// read through the kernel, since the thread may have ended.
std::string library_in_which_began(pid_t thread) {
  static const auto* const field =
      static_cast<const uint32_t*>(dlsym(RTLD_DEFAULT, "_thread_db_pthread_start_routine"));
  const uintptr_t own = robust_list_of(0), other = robust_list_of(thread);
  if (!field || own == 0 || other == 0) return "";
  void* function = nullptr;
  const iovec to{static_cast<void*>(&function), sizeof function};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const iovec from{reinterpret_cast<void*>(other - own + pthread_self() + field[2]), sizeof function};
  Dl_info home{};
  if (process_vm_readv(gettid(), &to, 1, &from, 1, 0) <= 0 || dladdr(function, &home) == 0) return "";
  return std::string(without_folder(home.dli_fname));
}

}  // namespace halyard::checkpoint
