#include "checkpoint/gfortran_units.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <new>
#include <string>
#include <string_view>

#include "base/program_threads.h"

namespace halyard::checkpoint {
namespace {

// What the compiler passes to version 5 of its runtime for an INQUIRE. A FLUSH takes the same, as far as `status`.
struct UnitInquiry {
  static constexpr uint32_t kHasStatus = 1 << 5, kHasNumber = 1 << 9, kHasFile = 1 << 14, kHasAccess = 1 << 15,
                            kHasForm = 1 << 16, kHasMoreFlags = 1U << 31;
  static constexpr uint32_t kHasAsynchronous = 1 << 0, kHasSize = 1 << 6;

  uint32_t flags = kHasStatus;
  int32_t unit = 0;
  std::array<void*, 4> source_and_message{};
  int32_t* status = nullptr;
  std::array<void*, 2> before_number{};
  int32_t* number = nullptr;
  std::array<void*, 4> before_file{};
  const char* file = nullptr;
  size_t file_length = 0;
  size_t access_length = 0;
  char* access = nullptr;
  char* form = nullptr;
  size_t form_length = 0;
  std::array<void*, 28> before_more_flags{};
  uint32_t more_flags = 0;
  char* asynchronous = nullptr;
  size_t asynchronous_length = 0;
  std::array<void*, 9> before_size{};
  int64_t* size = nullptr;
  std::array<void*, 48> rest{};
};

struct UnitCalls {
  void (*inquire)(UnitInquiry*);
  void (*flush)(UnitInquiry*);
  int32_t (*descriptor_of)(int32_t*);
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

// A write to a string takes a number from NEWUNIT, and leaves a unit with no file behind. FNUM and FLUSH crash on that.
// It looks like a unit for sequential text. A real one of those needs no search: on a pipe it has no buffer, and on a
// file it would overwrite the other's lines.
bool is_binary_or_positioned(const UnitCalls& calls, int32_t unit) {
  std::array<char, 3> access{}, form{};
  int32_t status = 0;
  UnitInquiry inquiry{.flags = UnitInquiry::kHasStatus | UnitInquiry::kHasAccess | UnitInquiry::kHasForm,
                      .unit = unit,
                      .status = &status,
                      .access_length = access.size(),
                      .access = access.data(),
                      .form = form.data(),
                      .form_length = form.size()};
  calls.inquire(&inquiry);
  const auto is = [](const std::array<char, 3>& answer, std::string_view word) {
    return word.starts_with(std::string_view(answer.data(), answer.size()));
  };
  return status == 0 && (is(access, "STREAM") || is(access, "DIRECT") || is(form, "UNFORMATTED"));
}

void flush_by_number(const UnitCalls& calls, int32_t unit) {
  int32_t status = 0;
  UnitInquiry statement{.unit = unit, .status = &status};
  calls.flush(&statement);
}

struct FirstUnit {
  int32_t number = -1;
  char asynchronous = 0;
};

// Fortran has no list of its units, so each is found by its file. Only one of a file's units is.
FirstUnit inquire_by_file(const UnitCalls& calls, int descriptor, uint32_t more_flags = 0) {
  const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
  FirstUnit unit;
  int32_t status = 0;
  int64_t size = 0;
  UnitInquiry inquiry{
      .flags = UnitInquiry::kHasStatus | UnitInquiry::kHasNumber | UnitInquiry::kHasFile | UnitInquiry::kHasMoreFlags,
      .status = &status,
      .number = &unit.number,
      .file = path.data(),
      .file_length = path.size(),
      .more_flags = more_flags,
      .asynchronous = &unit.asynchronous,
      .asynchronous_length = 1,
      .size = &size};
  calls.inquire(&inquiry);
  return status == 0 ? unit : FirstUnit();
}

// The runtime flushes a unit to tell its size. That takes no number, so no other thread can close the unit in between.
// But it waits for no asynchronous write. Returns whether the file has a unit.
bool flush_by_file(const UnitCalls& calls, int descriptor) {
  const FirstUnit unit = inquire_by_file(calls, descriptor, UnitInquiry::kHasAsynchronous);
  if (unit.number == -1) return false;
  if (unit.asynchronous == 'Y')
    flush_by_number(calls, unit.number);
  else
    inquire_by_file(calls, descriptor, UnitInquiry::kHasSize);
  return true;
}

// It is open, but no file leads to it. One that another thread keeps opening and closing looks so only now and then.
bool is_second_unit(const UnitCalls& calls, int32_t unit) {
  constexpr int kLooksBesideThreads = 32;
  const auto leads_to_it = [&](int descriptor) {
    struct stat facts {};
    return descriptor > STDERR_FILENO && fstat(descriptor, &facts) == 0 && S_ISREG(facts.st_mode) &&
           inquire_by_file(calls, descriptor).number == unit;
  };
  for (int look = 0; is_binary_or_positioned(calls, unit); ++look) {
    if (look == kLooksBesideThreads || (look == 0 && has_one_program_thread())) return true;
    if (std::ranges::any_of(numbers_in_folder("/proc/thread-self/fd"), leads_to_it)) return false;
  }
  return false;
}

// NEWUNIT counts down from -10. The standard units are passed over, since a statement may be holding them.
void flush_other_unit(const UnitCalls& calls, int descriptor) {
  constexpr int32_t kFurthestUnit = 10'000;
  for (int32_t unit = 1; unit <= kFurthestUnit; ++unit)
    if (unit != 5 && unit != 6 && calls.descriptor_of(&unit) == descriptor) return flush_by_number(calls, unit);
  for (int32_t unit = -10; unit >= -kFurthestUnit; --unit)
    if (is_second_unit(calls, unit) && calls.descriptor_of(&unit) == descriptor) return flush_by_number(calls, unit);
}

// Only errno shows that a flush has failed.
int error_of_unit_flush() { return errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO ? errno : 0; }

int flush_unit_in(void* runtime, int descriptor, bool is_shared) try {
  const UnitCalls calls{reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(runtime, "_gfortran_st_inquire")),
                        reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(runtime, "_gfortran_st_flush")),
                        reinterpret_cast<int32_t (*)(int32_t*)>(dlsym(runtime, "_gfortran_fnum_i4"))};
  if (!calls.inquire || !calls.flush || !calls.descriptor_of) return 0;
  errno = 0;
  if (descriptor == STDOUT_FILENO) flush_by_number(calls, 6);  // which may share its file with the error unit
  if (flush_by_file(calls, descriptor) && is_shared && error_of_unit_flush() == 0) flush_other_unit(calls, descriptor);
  return error_of_unit_flush();
} catch (const std::bad_alloc&) {
  return ENOMEM;
}

int flush_unit_in_each_runtime(int descriptor, bool is_shared) {
  for (size_t index = 0; const char* path = gfortran_runtime(index); ++index) {
    void* const runtime = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
    if (!runtime) continue;
    const int error = flush_unit_in(runtime, descriptor, is_shared);
    dlclose(runtime);
    if (error != 0) return error;
  }
  return 0;
}

}  // namespace

bool has_gfortran_runtime() { return gfortran_runtime(0) != nullptr; }

int flush_gfortran_unit(int descriptor) { return flush_unit_in_each_runtime(descriptor, false); }

int flush_gfortran_unit_of_shared_file(int descriptor) { return flush_unit_in_each_runtime(descriptor, true); }

}  // namespace halyard::checkpoint
