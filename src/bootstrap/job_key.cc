#include "bootstrap/job_key.h"

#include <link.h>
#include <unistd.h>
#include <unwind.h>

#include <bit>
#include <utility>
#include <vector>

#include "base/digest.h"
#include "base/proc.h"

namespace halyard {
namespace {

// The notes hold the build id, if there is one.
uint64_t digest_of_build(const dl_phdr_info& object) {
  uint64_t build = 0;
  for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
    build = mix(build, segment.p_memsz);
    if (segment.p_type == PT_NOTE)
      build =
          mix(build, digest({std::bit_cast<const std::byte*>(object.dlpi_addr + segment.p_vaddr), segment.p_memsz}));
  }
  return build;
}

struct CallPath {
  std::vector<uintptr_t> addresses;
  JobKey key;
  bool is_executable = true;  // which comes first

  void add(const dl_phdr_info& object) {
    const bool is_program = std::exchange(is_executable, false);
    uint32_t& build = key.parts[is_program ? JobKey::kProgramBuild : JobKey::kLibrariesBuild];
    uint32_t& place = key.parts[is_program ? JobKey::kProgramPlace : JobKey::kLibrariesPlace];
    bool is_on_path = false;
    for (const uintptr_t address : addresses) {
      const uintptr_t offset = address - object.dlpi_addr;
      for (const auto& segment : std::span(object.dlpi_phdr, object.dlpi_phnum)) {
        if (segment.p_type != PT_LOAD || offset - segment.p_vaddr >= segment.p_memsz) continue;
        place = static_cast<uint32_t>(mix(place, offset));
        is_on_path = true;
      }
    }
    if (is_on_path) build = static_cast<uint32_t>(mix(build, digest_of_build(object)));
  }
};

JobKey key_of_call_path() {
  CallPath path;
  const auto take_frame = [](_Unwind_Context* frame, void* path) {
    static_cast<CallPath*>(path)->addresses.push_back(_Unwind_GetIP(frame));
    return _URC_NO_REASON;
  };
  const auto take_object = [](dl_phdr_info* object, size_t /*size*/, void* path) {
    static_cast<CallPath*>(path)->add(*object);
    return 0;
  };
  _Unwind_Backtrace(take_frame, &path);
  dl_iterate_phdr(take_object, &path);
  return path.key;
}

uint32_t digest_of_text(std::string_view text) { return static_cast<uint32_t>(digest(std::as_bytes(std::span(text)))); }

}  // namespace

JobKey job_key_of_caller(const Settings& settings) {
  if (!settings.job_name.empty()) return {.is_named = 1, .parts = {digest_of_text(settings.job_name)}};
  const auto& given = settings.call_path;
  JobKey key = given == decltype(settings.call_path){} ? key_of_call_path()
                                                       : JobKey{.parts = {0, given[0], given[1], given[2], given[3]}};
  key.parts[JobKey::kCommand] = digest_of_text(read_proc_file(getpid(), "cmdline"));
  return key;
}

}  // namespace halyard
