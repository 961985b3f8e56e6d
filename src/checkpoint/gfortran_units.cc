#include "checkpoint/gfortran_units.h"

#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <string_view>

namespace halyard::checkpoint {
namespace {

// What the compiler passes to version 5 of its runtime for an INQUIRE.
struct UnitInquiry {
  static constexpr int32_t kHasStatus = 1 << 5, kHasNumber = 1 << 9, kHasFile = 1 << 14, kHasAccess = 1 << 15,
                           kHasForm = 1 << 16;

  int32_t flags = kHasStatus | kHasNumber | kHasFile;
  int32_t unit = 0;
  std::array<void*, 4> source_and_message{};
  int32_t* status = nullptr;
  std::array<void*, 2> earlier_answers{};
  int32_t* number = nullptr;
  std::array<void*, 4> later_answers{};
  const char* file = nullptr;
  size_t file_length = 0;
  size_t access_length = 0;
  char* access = nullptr;
  char* form = nullptr;
  size_t form_length = 0;
  std::array<void*, 96> rest{};
};

// A Python package may bring a copy of its own, under another name.
const char* gfortran_runtime(size_t index) {
  struct Search {
    size_t to_skip;
    const char* found = nullptr;
  } search{index};
  const auto look = [](dl_phdr_info* object, size_t, void* argument) {
    Search& search = *static_cast<Search*>(argument);
    const std::string_view path = object->dlpi_name, name = path.substr(path.rfind('/') + 1);
    if (!name.starts_with("libgfortran") || name.find(".so.5") == name.npos || search.to_skip-- > 0) return 0;
    search.found = object->dlpi_name;
    return 1;
  };
  dl_iterate_phdr(look, &search);
  return search.found;
}

// FNUM crashes on the number that a write to a string has left behind, which looks like a unit for sequential text.
// A real one of those needs no search: on a pipe it has no buffer, and on a file it would overwrite the other's lines.
bool is_binary_or_positioned(int32_t unit, void (*inquire)(UnitInquiry*)) {
  std::array<char, 3> access{}, form{};
  int32_t status = 0;
  UnitInquiry inquiry{.flags = UnitInquiry::kHasStatus | UnitInquiry::kHasAccess | UnitInquiry::kHasForm,
                      .unit = unit,
                      .status = &status,
                      .access_length = access.size(),
                      .access = access.data(),
                      .form = form.data(),
                      .form_length = form.size()};
  inquire(&inquiry);
  const auto is = [](const std::array<char, 3>& answer, std::string_view word) {
    return word.starts_with(std::string_view(answer.data(), answer.size()));
  };
  return status == 0 && (is(access, "STREAM") || is(access, "DIRECT") || is(form, "UNFORMATTED"));
}

// INQUIRE gives only one of a file's units. NEWUNIT counts down from -10. The standard ones are passed over, since a
// statement may be holding them.
int32_t other_unit_with(int descriptor, int32_t (*descriptor_of)(int32_t*), void (*inquire)(UnitInquiry*)) {
  constexpr int32_t kFurthestUnit = 10'000;
  for (int32_t unit = 1; unit <= kFurthestUnit; ++unit)
    if (unit != 5 && unit != 6 && descriptor_of(&unit) == descriptor) return unit;
  for (int32_t unit = -10; unit >= -kFurthestUnit; --unit)
    if (is_binary_or_positioned(unit, inquire) && descriptor_of(&unit) == descriptor) return unit;
  return -1;
}

// Fortran has no list of its units, so each is found by its file. Only errno shows that a flush has failed.
int flush_unit_in(void* runtime, int descriptor) {
  const auto inquire = reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(runtime, "_gfortran_st_inquire"));
  const auto flush = reinterpret_cast<void (*)(int32_t*)>(dlsym(runtime, "_gfortran_flush_i4"));
  const auto descriptor_of = reinterpret_cast<int32_t (*)(int32_t*)>(dlsym(runtime, "_gfortran_fnum_i4"));
  if (!inquire || !flush || !descriptor_of) return 0;
  char path[40];
  const size_t length = std::snprintf(path, sizeof path, "/proc/thread-self/fd/%d", descriptor);
  int32_t unit = -1, status = 0, output_unit = 6;
  UnitInquiry inquiry{.status = &status, .number = &unit, .file = path, .file_length = length};
  inquire(&inquiry);
  if (status == 0 && unit != -1 && descriptor > STDERR_FILENO && descriptor_of(&unit) != descriptor)
    unit = other_unit_with(descriptor, descriptor_of, inquire);
  errno = 0;
  if (descriptor == STDOUT_FILENO) flush(&output_unit);  // which may share its file with the error unit
  if (status == 0 && unit != -1) flush(&unit);
  return errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO ? errno : 0;
}

}  // namespace

bool has_gfortran_runtime() { return gfortran_runtime(0) != nullptr; }

int flush_gfortran_unit(int descriptor) {
  for (size_t index = 0; const char* path = gfortran_runtime(index); ++index) {
    void* const runtime = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
    if (!runtime) continue;
    const int error = flush_unit_in(runtime, descriptor);
    dlclose(runtime);
    if (error != 0) return error;
  }
  return 0;
}

}  // namespace halyard::checkpoint
