#include "checkpoint/files/loaded_code.h"

#include <link.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>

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

uintptr_t dynamic_value(const dl_phdr_info& object, int tag) {
  for (const Elf64_Phdr& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto* entry = items_at<Elf64_Dyn>(object, object.dlpi_addr + segment.p_vaddr); entry->d_tag != DT_NULL;
         ++entry)
      if (entry->d_tag == tag) return entry->d_un.d_val;
  }
  return 0;
}

void for_each_import(const dl_phdr_info& object, FunctionRef<void(std::string_view)> visit) {
  const auto* const symbols = items_at<Elf64_Sym>(object, dynamic_value(object, DT_SYMTAB));
  const auto* const names = items_at<char>(object, dynamic_value(object, DT_STRTAB));
  for (const auto& [table, size] : {std::pair(DT_JMPREL, DT_PLTRELSZ), std::pair(DT_RELA, DT_RELASZ)})
    for (const Elf64_Rela& relocation : std::span(items_at<Elf64_Rela>(object, dynamic_value(object, table)),
                                                  dynamic_value(object, size) / sizeof(Elf64_Rela)))
      if (const size_t index = ELF64_R_SYM(relocation.r_info); index != 0 && symbols[index].st_shndx == SHN_UNDEF)
        visit(names + symbols[index].st_name);
}

// Halyard and fmt hold a stream's lock, and keep no file open. A program that has a static copy of the C++ library
// shows only what that imports for its files.
void look_at_object(const dl_phdr_info& object, LoadedCode& code) {
  const std::string_view file = without_folder(object.dlpi_name);
  if (file.starts_with("libhalyard.") || file.starts_with("libfmt.") || file.starts_with("libstdc++.")) return;
  code.has_cxx_files_over_streams |= file.starts_with("libc++.");
  int calls_of_static_copy = 0;
  for_each_import(object, [&](std::string_view function) {
    code.bypasses_stream_locks |= writes_with_no_lock(function);
    calls_of_static_copy += function == "fopen64" || function == "writev";
    if (!function.starts_with("_Z")) return;
    for (const char* name : {"basic_filebuf", "basic_ofstream", "basic_fstream"})
      code.has_cxx_files |= function.find(name) != function.npos;
  });
  code.has_cxx_files |= file.empty() && calls_of_static_copy >= 2;
}

}  // namespace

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
