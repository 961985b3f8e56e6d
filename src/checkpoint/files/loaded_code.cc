#include "checkpoint/files/loaded_code.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <mutex>
#include <span>
#include <string_view>
#include <tuple>
#include <utility>

#include "base/function_ref.h"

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

void for_each_dynamic_value(const dl_phdr_info& object, int tag, FunctionRef<void(uintptr_t)> visit) {
  for (const Elf64_Phdr& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto* entry = items_at<Elf64_Dyn>(object, object.dlpi_addr + segment.p_vaddr); entry->d_tag != DT_NULL;
         ++entry)
      if (entry->d_tag == tag) visit(entry->d_un.d_val);
  }
}

uintptr_t dynamic_value(const dl_phdr_info& object, int tag) {
  uintptr_t found = 0;
  for_each_dynamic_value(object, tag, [&](uintptr_t value) { found = value; });
  return found;
}

void for_each_import(const dl_phdr_info& object,
                     FunctionRef<void(const char*, const Elf64_Sym&, const Elf64_Rela&)> visit) {
  const auto* const symbols = items_at<Elf64_Sym>(object, dynamic_value(object, DT_SYMTAB));
  const auto* const names = items_at<char>(object, dynamic_value(object, DT_STRTAB));
  for (const auto& [table, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), std::pair(DT_RELA, DT_RELASZ)})
    for (const Elf64_Rela& relocation : std::span(items_at<Elf64_Rela>(object, dynamic_value(object, table)),
                                                  dynamic_value(object, size) / sizeof(Elf64_Rela)))
      if (const size_t index = ELF64_R_SYM(relocation.r_info); index != 0 && symbols[index].st_shndx == SHN_UNDEF)
        visit(names + symbols[index].st_name, symbols[index], relocation);
}

// Halyard and fmt hold a stream's lock, and keep no file open. A program that has a static copy of the C++ library
// shows only what that imports for its files.
void look_at_object(const dl_phdr_info& object, LoadedCode& code) {
  const std::string_view file = without_folder(object.dlpi_name);
  if (file.starts_with("libhalyard.") || file.starts_with("libfmt.") || file.starts_with("libstdc++.")) return;
  code.has_cxx_files_over_streams |= file.starts_with("libc++.");
  int calls_of_static_copy = 0;
  for_each_import(object, [&](std::string_view function, const auto&, const auto&) {
    code.bypasses_stream_locks |= writes_with_no_lock(function);
    calls_of_static_copy += function == "fopen64" || function == "writev";
    if (!function.starts_with("_Z")) return;
    for (const char* name : {"basic_filebuf", "basic_ofstream", "basic_fstream"})
      code.has_cxx_files |= function.find(name) != function.npos;
  });
  code.has_cxx_files |= file.empty() && calls_of_static_copy >= 2;
}

bool has_in_segment(const dl_phdr_info& object, uintptr_t address, uint32_t type, uint32_t flags = 0) {
  return std::ranges::any_of(std::span(object.dlpi_phdr, object.dlpi_phnum), [&](const Elf64_Phdr& segment) {
    return segment.p_type == type && (segment.p_flags & flags) == flags &&
           address - (object.dlpi_addr + segment.p_vaddr) < segment.p_memsz;
  });
}

// The loader has closed those pages whose last byte is in the segment for that.
void set_slot(const dl_phdr_info& object, void** slot, void* function) {
  const uintptr_t page_bytes = getauxval(AT_PAGESZ),
                  first = reinterpret_cast<uintptr_t>(slot) / page_bytes * page_bytes;
  void* const page = reinterpret_cast<void*>(first);  // NOLINT(performance-no-int-to-ptr)
  const bool is_closed = has_in_segment(object, first + page_bytes - 1, PT_GNU_RELRO);
  if (is_closed && mprotect(page, page_bytes, PROT_READ | PROT_WRITE) != 0) return;
  __atomic_store_n(slot, function, __ATOMIC_RELEASE);
  if (is_closed) mprotect(page, page_bytes, PROT_READ);
}

constinit std::atomic<bool> is_an_import_lost = false;

// A pointer in the program's data, unlike a slot for calls, is the program's to change.
void divert_slot(const dl_phdr_info& object, void** slot, bool is_for_calls, const Diversion& diversion) {
  void* const present = __atomic_load_n(slot, __ATOMIC_RELAXED);
  const auto& [own, over_a_tool] = std::tie(diversion.own, diversion.over_a_tool);
  if (!present || present == own.replacement || present == over_a_tool.replacement) return;
  const bool is_unbound = is_for_calls && has_in_segment(object, reinterpret_cast<uintptr_t>(present), PT_LOAD);
  if (is_unbound && !*own.real) return;
  if (is_unbound || present == *own.real || diversion.is_in_library) return set_slot(object, slot, own.replacement);
  if (!is_for_calls || !over_a_tool.replacement) return;
  void* tools = nullptr;
  if (__atomic_compare_exchange_n(over_a_tool.real, &tools, present, false, __ATOMIC_RELAXED, __ATOMIC_RELAXED) ||
      tools == present)
    set_slot(object, slot, over_a_tool.replacement);
  else
    is_an_import_lost = true;
}

// `tag` is DT_NEEDED or DT_SONAME.
bool names_library(const dl_phdr_info& object, int64_t tag, std::string_view library) {
  const auto* const names = items_at<char>(object, dynamic_value(object, DT_STRTAB));
  bool is_named = false;
  for_each_dynamic_value(object, tag, [&](uintptr_t name) { is_named |= names + name == library; });
  return is_named;
}

constinit std::atomic<uint64_t> loads_diverted = 0;

// A program that is not position-independent gives all other code its own stub as a function's address. So the slot
// behind that stub serves them too.
void divert_in(const dl_phdr_info& object, std::span<const Diversion> diversions) {
  if (has_in_segment(object, reinterpret_cast<uintptr_t>(&loads_diverted), PT_LOAD)) return;
  for_each_import(object, [&](const char* name, const Elf64_Sym&, const Elf64_Rela& relocation) {
#ifdef __aarch64__
    constexpr uint32_t kCall = R_AARCH64_JUMP_SLOT, kAddress = R_AARCH64_GLOB_DAT, kData = R_AARCH64_ABS64;
#else
    constexpr uint32_t kCall = R_X86_64_JUMP_SLOT, kAddress = R_X86_64_GLOB_DAT, kData = R_X86_64_64;
#endif
    const uint32_t kind = ELF64_R_TYPE(relocation.r_info);
    const uintptr_t address = object.dlpi_addr + relocation.r_offset;
    const auto fits = [&](const Diversion& each) {
      return *name == *each.name && std::strcmp(name, each.name) == 0 && (*each.own.real || each.over_a_tool.real) &&
             (!each.library || names_library(object, each.is_in_library ? DT_SONAME : DT_NEEDED, each.library));
    };
    if ((kind != kCall && kind != kAddress && kind != kData) || address % alignof(void*) != 0) return;
    const bool is_for_calls = kind == kCall || (kind == kAddress && _r_debug.r_map->l_addr != 0);
    if (const auto found = std::ranges::find_if(diversions, fits);
        found != diversions.end() && has_in_segment(object, address, PT_LOAD, PF_W))
      divert_slot(object, reinterpret_cast<void**>(address), is_for_calls,
                  *found);  // NOLINT(performance-no-int-to-ptr)
  });
}

// By the object's GNU hash table, or null. Of several versions it gives the default one.
void* function_in(const dl_phdr_info& object, std::string_view name) {
  const uintptr_t table = dynamic_value(object, DT_GNU_HASH), versions = dynamic_value(object, DT_VERSYM);
  if (table == 0) return nullptr;
  uint32_t hash = 5381;
  for (const unsigned char letter : name) hash = 33 * hash + letter;
  const auto* const head = items_at<uint32_t>(object, table);  // buckets, first symbol, and words of a filter
  const uint32_t* const buckets = head + 4 + 2 * size_t{head[2]};
  const uint32_t* const chain = buckets + head[0];
  uintptr_t found = 0;
  for (uint32_t index = buckets[hash % head[0]]; index >= head[1] && index != 0; ++index) {
    const Elf64_Sym& symbol = items_at<Elf64_Sym>(object, dynamic_value(object, DT_SYMTAB))[index];
    const bool is_hidden = versions != 0 && (items_at<uint16_t>(object, versions)[index] & 0x8000) != 0;
    if (symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) == STT_FUNC && (found == 0 || !is_hidden) &&
        items_at<char>(object, dynamic_value(object, DT_STRTAB)) + symbol.st_name == name)
      found = object.dlpi_addr + symbol.st_value;
    if ((chain[index - head[1]] & 1) != 0) break;
  }
  return reinterpret_cast<void*>(found);  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace

// The loader lists an object before it has relocated it. dladdr waits until that is over, and a later load shows in
// the count, which leaves the work to the next call. New objects are the last of the list.
void divert_imports(std::span<const Diversion> diversions, Objects objects) {
  if (objects == Objects::kAll) loads_diverted = 0;
  struct Search {
    std::span<const Diversion> diversions;
    uint64_t loads = 0, left = 0;
  } search{diversions};
  const auto count = [](dl_phdr_info* object, size_t, void* argument) -> int {
    Search& search = *static_cast<Search*>(argument);
    return search.loads = object->dlpi_adds, ++search.left, search.loads == loads_diverted;
  };
  if (dl_iterate_phdr(count, &search) != 0) return;
  Dl_info ignored{};
  dladdr(&loads_diverted, &ignored);
  const auto divert = [](dl_phdr_info* object, size_t, void* argument) {
    Search& search = *static_cast<Search*>(argument);
    if (object->dlpi_adds != search.loads) return 1;
    if (search.left-- <= search.loads - loads_diverted) divert_in(*object, search.diversions);
    return 0;
  };
  if (dl_iterate_phdr(divert, &search) == 0 && search.left == 0) loads_diverted = search.loads;
}

bool has_lost_an_import() { return is_an_import_lost; }

// Only the program, which is the first object, has such stubs. The search goes as the loader's does.
// dlopen would be simpler, but is not safe before the constructors have run.
void* definition_of(const char* name, void* address) {
  struct Search {
    const char* name;
    void* address;
    bool is_first = true;
  } search{name, address};
  const auto look = [](dl_phdr_info* object, size_t, void* argument) -> int {
    Search& search = *static_cast<Search*>(argument);
    if (std::exchange(search.is_first, false) &&
        !has_in_segment(*object, reinterpret_cast<uintptr_t>(search.address), PT_LOAD))
      return 1;
    search.address = function_in(*object, search.name);
    return search.address != nullptr;
  };
  dl_iterate_phdr(look, &search);
  return search.address;
}

// The loader's lock is held throughout a search, which is made again only when it has loaded more.
LoadedCode look_at_loaded_code() {
  static std::mutex mutex;
  static LoadedCode code;
  static uint64_t loads_seen = 0;
  const std::lock_guard lock(mutex);
  uint64_t loads = 0;
  const auto look = [](dl_phdr_info* object, size_t, void* count) -> int {
    *static_cast<uint64_t*>(count) = object->dlpi_adds;
    if (object->dlpi_adds != loads_seen) look_at_object(*object, code);
    return object->dlpi_adds == loads_seen;
  };
  dl_iterate_phdr(look, &loads);
  loads_seen = loads;
  return code;
}

}  // namespace halyard::checkpoint
