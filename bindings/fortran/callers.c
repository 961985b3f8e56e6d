#define _GNU_SOURCE
#include "callers.h"

#include <fcntl.h>
#include <link.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

typedef struct {
  uintptr_t begin, end;  // of the segment that holds the code
  const char* path;
  int version;
} Caller;

static int find_segment(struct dl_phdr_info* object, size_t size, void* argument) {
  (void)size;
  Caller* caller = argument;
  for (const ElfW(Phdr)* each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; ++each) {
    const uintptr_t begin = object->dlpi_addr + each->p_vaddr;
    if (each->p_type != PT_LOAD || caller->begin - begin >= each->p_memsz) continue;
    *caller = (Caller){begin, begin + each->p_memsz, *object->dlpi_name ? object->dlpi_name : "/proc/self/exe", 0};
    return 1;
  }
  return 0;
}

static bool read_at(int file, void* into, size_t bytes, size_t offset) {
  return pread(file, into, bytes, (off_t)offset) == (ssize_t)bytes;
}

// Each string is like "GCC: (Debian 12.2.0-14) 12.2.0".
static int newest_gcc_in_comment(int file, const ElfW(Shdr) * section) {
  char text[4096] = {0};
  const size_t bytes = section->sh_size < sizeof text ? section->sh_size : sizeof text - 1;
  if (!read_at(file, text, bytes, section->sh_offset)) return 0;
  int newest = 0;
  for (const char* each = text; each < text + bytes; each += strlen(each) + 1) {
    const char* const end_of_vendor = strncmp(each, "GCC: (", strlen("GCC: (")) == 0 ? strstr(each, ") ") : NULL;
    const int version = end_of_vendor ? atoi(end_of_vendor + 1) : 0;
    if (version > newest) newest = version;
  }
  return newest;
}

static int newest_gcc_in(int file) {
  ElfW(Ehdr) header;
  ElfW(Shdr) names, section;
  if (!read_at(file, &header, sizeof header, 0) ||
      !read_at(file, &names, sizeof names, header.e_shoff + header.e_shstrndx * sizeof names))
    return 0;
  for (size_t index = 0; index < header.e_shnum; ++index) {
    char name[sizeof ".comment"];
    if (read_at(file, &section, sizeof section, header.e_shoff + index * sizeof section) &&
        read_at(file, name, sizeof name, names.sh_offset + section.sh_name) &&
        memcmp(name, ".comment", sizeof name) == 0)
      return newest_gcc_in_comment(file, &section);
  }
  return 0;
}

int newest_gcc_around(const void* code) {
  static _Thread_local Caller latest;
  const uintptr_t address = (uintptr_t)code;
  if (address >= latest.begin && address < latest.end) return latest.version;
  latest = (Caller){.begin = address};
  const int file = dl_iterate_phdr(find_segment, &latest) ? open(latest.path, O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) return 0;
  latest.version = newest_gcc_in(file);
  close(file);
  return latest.version;
}
