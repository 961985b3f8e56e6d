#include "checkpoint/gfortran_units.h"

#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <new>
#include <string>
#include <string_view>

namespace halyard::checkpoint {
namespace {

// What the compiler passes to version 5 of its runtime for an INQUIRE. A FLUSH takes the same, as far as `status`.
struct UnitInquiry {
  static constexpr uint32_t kHasStatus = 1 << 5, kHasNumber = 1 << 9, kHasRecordLength = 1 << 12, kHasFile = 1 << 14,
                            kHasAccess = 1 << 15, kHasForm = 1 << 16, kHasMoreFlags = 1U << 31;
  static constexpr uint32_t kHasAsynchronous = 1 << 0, kHasSize = 1 << 6;

  uint32_t flags = kHasStatus;
  int32_t unit = 0;
  std::array<void*, 4> source_and_message{};
  int32_t* status = nullptr;
  std::array<void*, 2> before_number{};
  int32_t* number = nullptr;
  std::array<void*, 2> before_record_length{};
  int64_t* record_length = nullptr;
  void* before_file = nullptr;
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

// Of each word, only the first three letters.
struct UnitFacts {
  int32_t number = -1;
  int64_t record_length = 0;
  std::string access = "   ", form = "   ", asynchronous = "   ";

  // A write to a string takes a number from NEWUNIT, and leaves a unit with no file behind. FNUM and FLUSH crash on
  // that. It looks like one for sequential text, but its records are only as long as the string.
  bool has_file() const {
    return number != -1 && (access == "STR" || access == "DIR" || form == "UNF" || record_length >= 1 << 30);
  }
};

UnitFacts inquire_of_unit(const UnitCalls& calls, UnitInquiry inquiry) {
  UnitFacts facts;
  int32_t status = 0;
  int64_t size = 0;
  inquiry.flags |= UnitInquiry::kHasNumber | UnitInquiry::kHasRecordLength | UnitInquiry::kHasAccess |
                   UnitInquiry::kHasForm | UnitInquiry::kHasMoreFlags;
  inquiry.status = &status;
  inquiry.number = &facts.number;
  inquiry.record_length = &facts.record_length;
  inquiry.access = facts.access.data();
  inquiry.form = facts.form.data();
  inquiry.asynchronous = facts.asynchronous.data();
  inquiry.access_length = inquiry.form_length = inquiry.asynchronous_length = facts.access.size();
  inquiry.size = &size;
  calls.inquire(&inquiry);
  return status == 0 ? facts : UnitFacts();
}

// Fortran has no list of its units, so each is found by its file. Only one of a file's units is.
UnitFacts inquire_by_file(const UnitCalls& calls, int descriptor, uint32_t more_flags = 0) {
  const std::string path = "/proc/thread-self/fd/" + std::to_string(descriptor);
  return inquire_of_unit(calls, {.flags = UnitInquiry::kHasStatus | UnitInquiry::kHasFile,
                                 .file = path.data(),
                                 .file_length = path.size(),
                                 .more_flags = more_flags});
}

void flush_by_number(const UnitCalls& calls, int32_t unit) {
  int32_t status = 0;
  UnitInquiry statement{.unit = unit, .status = &status};
  calls.flush(&statement);
}

// Another thread may close a unit from NEWUNIT at any time, and a write to a string then takes its number. So such a
// number is used only while the others rest. These two return false if they need that.
//
// The runtime flushes a unit to tell its size, which takes no number. But that leaves out asynchronous writes, and a
// text stream's unfinished line.
bool flush_found_unit(const UnitCalls& calls, const UnitFacts& unit, int descriptor, bool do_others_rest) {
  if (unit.asynchronous != "YES") {
    inquire_by_file(calls, descriptor, UnitInquiry::kHasSize);
    if (unit.access != "STR" || unit.form != "FOR") return true;
  }
  if (unit.number < 0 && !do_others_rest) return false;
  flush_by_number(calls, unit.number);
  return true;
}

// The standard units are passed over, since a statement may be holding them.
bool flush_other_unit(const UnitCalls& calls, int descriptor, bool do_others_rest) {
  constexpr int32_t kFurthestUnit = 10'000, kFirstNewUnit = -10;
  for (int32_t unit = 1; unit <= kFurthestUnit; ++unit)
    if (unit != 5 && unit != 6 && calls.descriptor_of(&unit) == descriptor) return flush_by_number(calls, unit), true;
  if (!do_others_rest) return false;
  for (int32_t unit = kFirstNewUnit; unit >= -kFurthestUnit; --unit)
    if (inquire_of_unit(calls, {.unit = unit}).has_file() && calls.descriptor_of(&unit) == descriptor)
      return flush_by_number(calls, unit), true;
  return true;
}

// Only errno shows that a flush has failed.
int error_of_unit_flush() { return errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO ? errno : 0; }

int flush_unit_in(void* runtime, int descriptor, bool is_shared, bool do_others_rest) try {
  const UnitCalls calls{reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(runtime, "_gfortran_st_inquire")),
                        reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(runtime, "_gfortran_st_flush")),
                        reinterpret_cast<int32_t (*)(int32_t*)>(dlsym(runtime, "_gfortran_fnum_i4"))};
  if (!calls.inquire || !calls.flush || !calls.descriptor_of) return 0;
  errno = 0;
  if (descriptor == STDOUT_FILENO) flush_by_number(calls, 6);  // which may share its file with the error unit
  const UnitFacts unit = inquire_by_file(calls, descriptor, UnitInquiry::kHasAsynchronous);
  if (unit.number == -1) return error_of_unit_flush();
  bool is_done = flush_found_unit(calls, unit, descriptor, do_others_rest);
  if (is_shared && error_of_unit_flush() == 0) is_done &= flush_other_unit(calls, descriptor, do_others_rest);
  const int error = error_of_unit_flush();
  return error != 0 || is_done ? error : EBUSY;
} catch (const std::bad_alloc&) {
  return ENOMEM;
}

int flush_unit_in_each_runtime(int descriptor, bool is_shared, bool do_others_rest) {
  bool is_done = true;
  for (size_t index = 0; const char* path = gfortran_runtime(index); ++index) {
    void* const runtime = dlopen(path, RTLD_LAZY | RTLD_NOLOAD);
    if (!runtime) continue;
    const int error = flush_unit_in(runtime, descriptor, is_shared, do_others_rest);
    dlclose(runtime);
    if (error != 0 && error != EBUSY) return error;
    is_done &= error == 0;
  }
  return is_done ? 0 : EBUSY;
}

}  // namespace

bool has_gfortran_runtime() { return gfortran_runtime(0) != nullptr; }

int flush_gfortran_unit(int descriptor, bool do_others_rest) {
  return flush_unit_in_each_runtime(descriptor, false, do_others_rest);
}

int flush_gfortran_unit_of_shared_file(int descriptor, bool do_others_rest) {
  return flush_unit_in_each_runtime(descriptor, true, do_others_rest);
}

}  // namespace halyard::checkpoint
