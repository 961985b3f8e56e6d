#include "checkpoint/files/gfortran_units.h"

#include <dlfcn.h>
#include <link.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/function_ref.h"
#include "checkpoint/files/watched_units.h"

namespace halyard::checkpoint {

// What the compiler passes to version 5 of its runtime for an INQUIRE. A FLUSH takes the same, as far as `status`.
struct UnitInquiry {
  static constexpr uint32_t kHasStatus = 1 << 5, kHasNumber = 1 << 9, kHasRecordLength = 1 << 12,
                            kHasPosition = 1 << 13, kHasFile = 1 << 14, kHasAccess = 1 << 15, kHasForm = 1 << 16,
                            kHasMoreFlags = 1U << 31;
  static constexpr uint32_t kHasAsynchronous = 1 << 0, kHasSize = 1 << 6;

  uint32_t flags = kHasStatus;
  int32_t unit = 0;
  std::array<void*, 4> source_and_message{};
  int32_t* status = nullptr;
  std::array<void*, 2> before_number{};
  int32_t* number = nullptr;
  std::array<void*, 2> before_record_length{};
  int64_t* record_length = nullptr;
  int64_t* position = nullptr;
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

namespace {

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
  int64_t record_length = 0, position = 0, size = 0;
  std::string access = "   ", form = "   ", asynchronous = "   ";

  // A write to a string takes a number from NEWUNIT, and leaves a unit with no file behind. FNUM and FLUSH crash on
  // that. It looks like one for sequential text, but its records are only as long as the string.
  bool has_file() const {
    return number != -1 && (access == "STR" || access == "DIR" || form == "UNF" || record_length >= 1 << 30);
  }
  Flushed flushed() const { return access == "SEQ" ? Flushed::kSequential : Flushed::kYes; }
};

UnitFacts inquire_of_unit(const UnitCalls& calls, UnitInquiry inquiry) {
  UnitFacts facts;
  int32_t status = 0;
  inquiry.flags |= UnitInquiry::kHasPosition | UnitInquiry::kHasNumber | UnitInquiry::kHasRecordLength |
                   UnitInquiry::kHasAccess | UnitInquiry::kHasForm | UnitInquiry::kHasMoreFlags;
  inquiry.status = &status;
  inquiry.number = &facts.number;
  inquiry.record_length = &facts.record_length;
  inquiry.access = facts.access.data();
  inquiry.form = facts.form.data();
  inquiry.asynchronous = facts.asynchronous.data();
  inquiry.access_length = inquiry.form_length = inquiry.asynchronous_length = facts.access.size();
  inquiry.position = &facts.position;
  inquiry.size = &facts.size;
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
// number is used only if there is no other thread.
//
// The runtime flushes a unit to tell its size, which takes no number. But that leaves out asynchronous writes, and a
// text stream's unfinished line.
Flushed flush_found_unit(const UnitCalls& calls, const UnitFacts& unit, int descriptor, bool is_only_thread) {
  if (unit.number >= 0 || is_only_thread) return flush_by_number(calls, unit.number), unit.flushed();
  if (unit.asynchronous == "YES") return Flushed::kNo;
  const UnitFacts after = inquire_by_file(calls, descriptor, UnitInquiry::kHasSize);
  return unit.access == "STR" && unit.form == "FOR" && after.position != after.size + 1 ? Flushed::kNo : unit.flushed();
}

// `visit` returns whether to go on. The standard units are passed over, since a statement may be holding them.
void for_each_unit(const UnitCalls& calls, bool is_only_thread, FunctionRef<bool(int32_t unit, int descriptor)> visit) {
  constexpr int32_t kFurthestUnit = 10'000, kFirstNewUnit = -10;
  for (int32_t unit = 1; unit <= kFurthestUnit; ++unit)
    if (unit != 5 && unit != 6 && !visit(unit, calls.descriptor_of(&unit))) return;
  for (int32_t unit = kFirstNewUnit; is_only_thread && unit >= -kFurthestUnit; --unit)
    if (inquire_of_unit(calls, {.unit = unit}).has_file() && !visit(unit, calls.descriptor_of(&unit))) return;
}

Flushed flush_known_unit(const UnitCalls& calls, int32_t unit) {
  flush_by_number(calls, unit);
  return inquire_of_unit(calls, {.unit = unit}).flushed();
}

Flushed flush_unit_by_descriptor(const UnitCalls& calls, int descriptor, bool is_only_thread) {
  Flushed flushed = Flushed::kUnknown;
  for_each_unit(calls, is_only_thread, [&](int32_t unit, int its_descriptor) {
    if (its_descriptor == descriptor) flushed = flush_known_unit(calls, unit);
    return flushed == Flushed::kUnknown;
  });
  return flushed;
}

// Only errno shows that a flush has failed.
int error_of_unit_flush() { return errno == ENOSPC || errno == EDQUOT || errno == EFBIG || errno == EIO ? errno : 0; }

Flushed flush_unit_in(const UnitCalls& calls, int descriptor, bool is_open_twice, bool is_only_thread) {
  // It may share its file with the error unit.
  if (descriptor == STDOUT_FILENO) return flush_by_number(calls, 6), Flushed::kYes;
  const UnitFacts unit = inquire_by_file(calls, descriptor, UnitInquiry::kHasAsynchronous);
  if (unit.number == -1) return Flushed::kUnknown;
  const Flushed found = flush_found_unit(calls, unit, descriptor, is_only_thread);
  return is_open_twice ? flush_unit_by_descriptor(calls, descriptor, is_only_thread) : found;
}

}  // namespace

bool has_gfortran_runtime() { return gfortran_runtime(0) != nullptr; }

struct GfortranRuntimes::Runtime {
  std::unique_ptr<void, int (*)(void*)> library;
  UnitCalls calls;
  void* open_unit;
};

GfortranRuntimes::GfortranRuntimes() {
  for (size_t index = 0; const char* path = gfortran_runtime(index); ++index) {
    Runtime runtime{{dlopen(path, RTLD_LAZY | RTLD_NOLOAD), dlclose}};
    void* const library = runtime.library.get();
    if (!library) continue;
    const UnitCalls calls{reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(library, "_gfortran_st_inquire")),
                          reinterpret_cast<void (*)(UnitInquiry*)>(dlsym(library, "_gfortran_st_flush")),
                          reinterpret_cast<int32_t (*)(int32_t*)>(dlsym(library, "_gfortran_fnum_i4"))};
    runtime.calls = calls, runtime.open_unit = dlsym(library, "_gfortran_st_open");
    if (calls.inquire && calls.flush && calls.descriptor_of) runtimes_.push_back(std::move(runtime));
  }
}

GfortranRuntimes::~GfortranRuntimes() = default;

std::map<int, Flushed> GfortranRuntimes::flush_by_numbers(std::span<const Output> wanted, bool is_only_thread) const {
  std::map<int, Flushed> flushed;
  for (const Runtime& runtime : runtimes_)
    for_each_unit(runtime.calls, is_only_thread, [&](int32_t unit, int descriptor) {
      if (descriptor <= STDERR_FILENO || !std::ranges::binary_search(wanted, descriptor, {}, &Output::descriptor))
        return true;
      errno = 0;
      flushed[descriptor] = flush_known_unit(runtime.calls, unit);
      note_failed_flush(error_of_unit_flush());
      return true;
    });
  return flushed;
}

// Code that has been loaded since the last look may have closed it unseen.
int GfortranRuntimes::flush_watched(int descriptor) const {
  int result = 0;
  with_watched_unit(descriptor, [&](int32_t unit) {
    for (const Runtime& runtime : runtimes_) {
      if (reinterpret_cast<void*>(real_open_unit) != runtime.open_unit) continue;
      const UnitFacts facts = inquire_of_unit(runtime.calls, {.unit = unit});
      if (!facts.has_file() || runtime.calls.descriptor_of(&unit) != descriptor) return;
      errno = 0;
      flush_by_number(runtime.calls, unit);
      result = error_of_unit_flush() != 0 ? -errno : static_cast<int>(facts.flushed());
    }
  });
  return result;
}

int GfortranRuntimes::flush(int descriptor, bool is_open_twice, bool is_only_thread) const {
  Flushed flushed = Flushed::kUnknown;
  for (const Runtime& runtime : runtimes_) {
    errno = 0;
    flushed = std::max(flushed, flush_unit_in(runtime.calls, descriptor, is_open_twice, is_only_thread));
    if (error_of_unit_flush() != 0) return -errno;
  }
  return static_cast<int>(flushed);
}

}  // namespace halyard::checkpoint
