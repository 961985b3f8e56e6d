// Every HALYARD_* variable. One table in settings.cc gives their parsing, defaults and help.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ip_address.h"
#include "base/sealing.h"
#include "base/time.h"

namespace halyard {

// What HALYARD_IMPAIR does to each frame. The first three are probabilities.
struct Impairment {
  double drop = 0;
  double duplicate = 0;
  double reset = 0;
  double history = 0;  // that a compressed strip finds its decoder's history damaged; it harms no frame
  Duration delay{};
  Duration jitter{};
  uint64_t seed = 0;
  double corrupt = 0;  // that one bit is flipped in a sealed frame, a batch of small ones, or a datagram

  bool any() const {
    return drop > 0 || duplicate > 0 || reset > 0 || corrupt > 0 || delay + jitter > Duration::zero();
  }
};

struct PortRange {
  uint16_t first = 0;  // 0 lets the kernel choose
  uint16_t last = 0;
};

// An environment variable that is not a setting, but is close to one.
struct Misspelling {
  std::string name;
  std::string meant;
};

// A checkpoint that the user has chosen.
struct ResumeStep {
  std::string name;  // of its object, or empty for the first that is restored
  uint64_t step = 0;
};
std::vector<ResumeStep> parse_resume_steps(std::string_view text);

enum class Compress { kAuto, kOn, kOff };

// An input as a launcher of tasks has found it. See archive/inputs.h.
struct SurveyedInput {
  uint64_t stamp = 0, digest = 0, locator = 0;
};

struct Settings {
  bool use_shm{};
  bool use_tcp{};
  bool share_variables{};
  size_t tcp_paths{};
  bool short_rto{};
  bool io_uring{};
  Sealing sealing{};  // between hosts, so never kNone
  bool seal_local{};
  bool gcrypt{};
  bool move_slow_hosts{};
  std::vector<std::string> interfaces;
  std::string advertise;
  std::optional<IpVersion> ip_version;  // to prefer
  PortRange ports;
  Impairment impairment;
  Compress compress{};
  size_t checkpoint_window_bytes{};
  size_t compress_memory_bytes{};
  size_t heap_bytes{};   // zero for auto
  size_t arena_bytes{};  // likewise
  bool dump_heap{};
  Duration failure_timeout{};  // zero when silence is never a failure
  Duration first_contact_timeout{};
  Duration startup_timeout{};
  Duration rejoin_timeout{};
  Duration grace{};
  Duration step_timeout{};  // these two are zero when they are off
  Duration outside_timeout{};
  std::string secret;
  std::string trace_file;
  uint16_t status_port{};
  uint16_t reserved_port{};
  std::optional<uint64_t> task;
  bool same_work{};
  bool force_resume{};
  std::vector<std::string> inputs;
  std::vector<SurveyedInput> surveyed_inputs;  // as many, under --tasks
  std::vector<ResumeStep> resume_steps;
  uint64_t redone_at = 0;
  bool trust_levels{};
  bool trust_inputs{};
  std::vector<std::string> ignored_files;
  bool mixed_programs{};
  std::string rehearsal;
  // Only the program can ask for these seven.
  std::string program;
  bool leaves_sigterm{};
  bool will_rejoin{};
  bool is_rejoining{};
  bool early_set_up{};
  bool keep_memory{};
  int compares_types{};
  std::vector<Misspelling> misspellings;

  // `variables` are NAME=VALUE, as in `environ`. Throws on a malformed value. Unknown names are ignored.
  static Settings parse(std::span<const std::string_view> variables = {});
  static Settings from_environment();

  // Prints a warning for each misspelling that HALYARD_WARNED_OF does not list. Returns that variable's value for
  // child processes, so that a job warns only once.
  std::string warn_of_misspellings() const;
};

struct SettingInfo {
  std::string_view name;
  std::string_view fallback;
  std::string_view help;
  void (*parse)(Settings&, std::string_view);  // null for a variable that another layer reads
};

std::span<const SettingInfo> setting_table();

}  // namespace halyard
