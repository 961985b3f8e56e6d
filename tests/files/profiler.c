/* Like the profilers that are built on GOTCHA, it turns the program's import of fopen to itself as it starts. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <link.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

static FILE* (*next)(const char*, const char*);

static FILE* profiled(const char* path, const char* mode) {
  mkdir("profiled", 0777);
  return next(path, mode);
}

/* NOLINTBEGIN(performance-no-int-to-ptr) */
__attribute__((constructor)) static void begin(void) {
  const struct link_map* program = _r_debug.r_map;
  Elf64_Addr values[DT_NUM] = {0};
  for (const Elf64_Dyn* each = program->l_ld; each->d_tag != DT_NULL; each++)
    if (each->d_tag < DT_NUM) values[each->d_tag] = each->d_un.d_ptr;
  *(void**)&next = dlsym(RTLD_NEXT, "fopen");
  const Elf64_Addr page = (Elf64_Addr)getpagesize();
  const int tables[2][2] = {{DT_JMPREL, DT_PLTRELSZ}, {DT_RELA, DT_RELASZ}};
  for (int table = 0; table < 2; table++)
    for (size_t index = 0; index < values[tables[table][1]] / sizeof(Elf64_Rela); index++) {
      const Elf64_Rela* slot = (Elf64_Rela*)values[tables[table][0]] + index;
      const Elf64_Sym* symbol = (Elf64_Sym*)values[DT_SYMTAB] + ELF64_R_SYM(slot->r_info);
      const int is_data = ELF64_R_TYPE(slot->r_info) == R_X86_64_64 || ELF64_R_TYPE(slot->r_info) == R_AARCH64_ABS64;
      if (is_data || strcmp((char*)values[DT_STRTAB] + symbol->st_name, "fopen") != 0) continue;
      const Elf64_Addr address = program->l_addr + slot->r_offset;
      mprotect((void*)(address / page * page), page, PROT_READ | PROT_WRITE);
      *(FILE * (**)(const char*, const char*)) address = profiled;
    }
}
/* NOLINTEND(performance-no-int-to-ptr) */
