#include "shmem/image.h"

#include <link.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <span>
#include <string_view>

namespace halyard::shmem {
namespace {

void widen(Range& range, Range part) {
  if (!part.empty()) range = {std::min(range.begin, part.begin), std::max(range.end, part.end)};
}

// The symbols that a loaded object takes from others.
class Imports {
 public:
  explicit Imports(const dl_phdr_info& object) : base_(object.dlpi_addr) {
    for (const auto& header : std::span(object.dlpi_phdr, object.dlpi_phnum))
      if (header.p_type == PT_DYNAMIC) entries_ = reinterpret_cast<const ElfW(Dyn)*>(base_ + header.p_vaddr);
  }

  bool has(std::string_view name) const { return has(name, DT_JMPREL, DT_PLTRELSZ) || has(name, DT_RELA, DT_RELASZ); }

  void list_libraries(std::set<std::string_view>& names) const {
    for (const auto* entry = entries_; entry && entry->d_tag != DT_NULL; ++entry)
      if (entry->d_tag == DT_NEEDED) names.insert(at<char>(DT_STRTAB) + entry->d_un.d_val);
  }

 private:
  bool has(std::string_view name, int64_t table, int64_t table_bytes) const {
    const std::span relocations(at<ElfW(Rela)>(table), value(table_bytes) / sizeof(ElfW(Rela)));
    const auto* const symbols = at<ElfW(Sym)>(DT_SYMTAB);
    const char* const names = at<char>(DT_STRTAB);
    return std::ranges::any_of(relocations, [&](const ElfW(Rela) & relocation) {
      const ElfW(Sym)& symbol = symbols[ELF64_R_SYM(relocation.r_info)];
      return symbol.st_shndx == SHN_UNDEF && names + symbol.st_name == name;
    });
  }

  uintptr_t value(int64_t tag) const {
    for (const auto* entry = entries_; entry && entry->d_tag != DT_NULL; ++entry)
      if (entry->d_tag == tag) return entry->d_un.d_val;
    return 0;
  }

  template <typename Item>
  const Item* at(int64_t tag) const {
    const uintptr_t address = value(tag);
    return reinterpret_cast<const Item*>(address < base_ ? address + base_ : address);  // it may still be relative
  }

  uintptr_t base_;
  const ElfW(Dyn) * entries_ = nullptr;
};

bool executable_forks_unusually(const Imports& imports) {
  return imports.has("syscall") || (imports.has("fork") && imports.has("makecontext"));
}

// A library's `syscall` shows nothing, since the C++ library and this one use it for other things.
bool any_object_forks_without_handlers() {
  const auto forks = [](dl_phdr_info* object, size_t, void*) {
    const Imports imports(*object);
    return imports.has("_Fork") || imports.has("clone") ? 1 : 0;
  };
  return dl_iterate_phdr(forks, nullptr) != 0;
}

// If the program has opened Halyard itself, its own fork handlers may run in a child before the variables are in place.
// The loader lists the executable first, and each library after one that needs it.
bool was_opened_late() {
  using Names = std::set<std::string_view>;
  const auto follow = [](dl_phdr_info* object, size_t, void* result) {
    Names& needed = *static_cast<Names*>(result);
    const std::string_view path = object->dlpi_name;
    if (path.empty() || needed.contains(path) || needed.contains(path.substr(path.rfind('/') + 1)))
      Imports(*object).list_libraries(needed);
    return 0;
  };
  Names needed;
  dl_iterate_phdr(follow, &needed);
  return std::ranges::none_of(needed, [](std::string_view name) { return name.starts_with("libhalyard"); });
}

Image read_headers(const dl_phdr_info& object) {
  const std::span headers(object.dlpi_phdr, object.dlpi_phnum);
  const auto range_of = [&](const auto& header) {
    return Range{object.dlpi_addr + header.p_vaddr, object.dlpi_addr + header.p_vaddr + header.p_memsz};
  };

  // The loader write-protects this front part of a writable segment once it has relocated it.
  Range protected_part;
  for (const auto& header : headers) {
    if (header.p_type == PT_GNU_RELRO) protected_part = range_of(header);
  }

  Image image;
  image.relocated = protected_part;
  image.forks_unusually = executable_forks_unusually(Imports(object));
  for (const auto& header : headers) {
    if (header.p_type != PT_LOAD) continue;
    Range segment = range_of(header);
    widen(image.whole, segment);
    if (segment.begin >= protected_part.begin) segment.begin = std::max(segment.begin, protected_part.end);
    if (!(header.p_flags & PF_W) || segment.empty()) continue;
    widen(image.variables, segment);
    image.writable_segments.push_back(segment);
  }
  return image;
}

}  // namespace

bool Image::is_movable() const {
  return writable_segments.size() == 1 && !forks_unusually &&
         !whole.contains(reinterpret_cast<const void*>(&std::malloc), 1);
}

Image Image::of_executable() {
  Image image;
  const auto take_first = [](dl_phdr_info* object, size_t, void* result) {
    *static_cast<Image*>(result) = read_headers(*object);
    return 1;
  };
  dl_iterate_phdr(take_first, &image);
  image.forks_unusually |= any_object_forks_without_handlers() || was_opened_late();
  return image;
}

}  // namespace halyard::shmem
