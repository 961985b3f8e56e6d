#include "base/settings.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <sstream>

#include "base/bytes.h"
#include "base/error.h"
#include "base/text.h"

namespace halyard {
namespace {

constexpr size_t kShortestSecret = 16;  // characters; an overheard handshake lets guesses be tested offline

using Text = std::string_view;

std::pair<Text, Text> split_at(Text text, char separator) {
  const size_t at = text.find(separator);
  if (at == Text::npos) return {text, {}};
  return {text.substr(0, at), text.substr(at + 1)};
}

void parse_paths(Settings& settings, Text text) {
  settings.use_shm = settings.use_tcp = false;
  for (const Text kind : split(text, ',')) {
    if (kind != "shm" && kind != "tcp") fail(HALYARD_BAD_SETTING, "'{}' is neither shm nor tcp", kind);
    (kind == "shm" ? settings.use_shm : settings.use_tcp) = true;
  }
}

void parse_interfaces(Settings& settings, Text text) {
  const auto names = split(text, ',');
  settings.interfaces = {names.begin(), names.end()};
}

void parse_ip_version(Settings& settings, Text text) {
  if (text != "auto" && text != "4" && text != "6") fail(HALYARD_BAD_SETTING, "'{}' is not auto, 4 or 6", text);
  if (text != "auto") settings.ip_version = text == "4" ? IpVersion::k4 : IpVersion::k6;
}

void parse_ports(Settings& settings, Text text) {
  if (text == "any") return;
  const auto [first, last] = split_at(text, '-');
  settings.ports.first = parse_integer(first, 1, UINT16_MAX);
  settings.ports.last = parse_integer(last.empty() ? first : last, settings.ports.first, UINT16_MAX);
}

void parse_impairment(Settings& settings, Text text) {
  static constexpr std::array<Text, 8> kKeys{"drop", "dup", "reset", "corrupt", "history", "delay", "jitter", "seed"};
  Impairment& impairment = settings.impairment;
  for (const Text item : split(text, ',')) {
    const auto [key, value] = split_at(item, '=');
    if (key == "drop")
      impairment.drop = parse_probability(value);
    else if (key == "dup")
      impairment.duplicate = parse_probability(value);
    else if (key == "reset")
      impairment.reset = parse_probability(value);
    else if (key == "corrupt")
      impairment.corrupt = parse_probability(value);
    else if (key == "history")
      impairment.history = parse_probability(value);
    else if (key == "delay")
      impairment.delay = parse_duration(value);
    else if (key == "jitter")
      impairment.jitter = parse_duration(value);
    else if (key == "seed")
      impairment.seed = parse_integer(value, 0, UINT64_MAX);
    else
      fail(HALYARD_BAD_SETTING, "'{}' is not an impairment{}", key, suggestion(key, kKeys));
  }
}

void parse_compress(Settings& settings, Text text) {
  if (text != "auto" && text != "on" && text != "off") fail(HALYARD_BAD_SETTING, "'{}' is not auto, on or off", text);
  settings.compress = text == "auto" ? Compress::kAuto : text == "on" ? Compress::kOn : Compress::kOff;
}

// A backslash keeps the character after it from parting two.
std::vector<std::string> parse_paths(Text text) {
  std::vector<std::string> paths(1);
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] == ':')
      paths.emplace_back();
    else
      paths.back() += text[at] == '\\' && at + 1 < text.size() ? text[++at] : text[at];
  }
  std::erase(paths, "");
  return paths;
}

std::vector<SurveyedInput> parse_surveyed_inputs(Text text) {
  std::vector<SurveyedInput> inputs;
  std::istringstream words{std::string(text)};
  for (SurveyedInput each; words >> std::hex >> each.stamp >> each.digest >> each.locator;) inputs.push_back(each);
  return inputs;
}

constexpr SettingInfo kTable[] = {
    {"HALYARD_PATHS", "shm,tcp", "whether to use shared memory and TCP; tcp alone sends same-host traffic by TCP too",
     parse_paths},
    {"HALYARD_TCP_PATHS", "2", "TCP connections kept open to each peer; there is at least one for each interface",
     [](Settings& s, Text text) { s.tcp_paths = parse_integer(text, 1, 4); }},
    {"HALYARD_SHORT_RTO", "on", "shorten TCP's minimum retransmit timeout, on kernels that allow it",
     [](Settings& s, Text text) { s.short_rto = parse_switch(text); }},
    {"HALYARD_IO_URING", "on", "send a halo's strips to other hosts with one system call, where io_uring is allowed",
     [](Settings& s, Text text) { s.io_uring = parse_switch(text); }},
    {"HALYARD_ENCRYPT", "on",
     "encrypt and authenticate the traffic between hosts; off, for a trusted network, keeps only a checksum",
     [](Settings& s, Text text) { s.sealing = parse_switch(text) ? Sealing::kEncrypted : Sealing::kChecksum; }},
    // Shows on one machine what sealing costs between hosts. Off because those bytes cross no network, so the cost buys
    // nothing. Turn it on in tests and benchmarks, with HALYARD_PATHS=tcp. See journal/sealed-paths.md.
    {"HALYARD_SEAL_LOCAL", "off", "seal the sockets within a host too, as HALYARD_ENCRYPT says; for benchmarks",
     [](Settings& s, Text text) { s.seal_local = parse_switch(text); }},
    {"HALYARD_GCRYPT", "on", "encrypt with libgcrypt where it is installed, and not with OpenSSL",
     [](Settings& s, Text text) { s.gcrypt = parse_switch(text); }},
    {"HALYARD_MOVE_SLOW_HOSTS", "on", "move the ranks of a machine that holds the job back, when a spare is free",
     [](Settings& s, Text text) { s.move_slow_hosts = parse_switch(text); }},
    {"HALYARD_RELAY", "on",
     "let this host's launcher carry the traffic of two other hosts that cannot reach each other", nullptr},
    {"HALYARD_COMPRESS", "auto",
     "lossless compression of strips of floats and doubles: auto where it makes steps faster, on over every TCP path, "
     "or off",
     parse_compress},
    {"HALYARD_CHECKPOINT_WINDOW", "4MiB",
     "the bytes of a rank's checkpoint that may be in flight; fewer delay each step less, but more steps",
     [](Settings& s, Text text) { s.checkpoint_window_bytes = std::max(parse_size(text), 4 * kKiB); }},
    {"HALYARD_COMPRESS_MEMORY", "256MiB",
     "the most that a rank spends on compression histories; larger strips get shorter histories, and then none",
     [](Settings& s, Text text) { s.compress_memory_bytes = parse_size(text); }},
    {"HALYARD_SHARE_VARIABLES", "on", "move OpenSHMEM's global variables to shared memory, where puts are faster",
     [](Settings& s, Text text) { s.share_variables = parse_switch(text); }},
    {"HALYARD_INTERFACES", "",
     "names or CIDR blocks of the interfaces to use; by default, the one that reaches the rendezvous",
     parse_interfaces},
    {"HALYARD_ADVERTISE", "", "the address at which other hosts reach this one, if that is not its own, as behind NAT",
     [](Settings& s, Text text) { s.advertise = text; }},
    {"HALYARD_IP_VERSION", "auto",
     "4 or 6: which to use where an interface or the rendezvous's name has both; auto follows the rendezvous, or "
     "takes 4",
     parse_ip_version},
    {"HALYARD_PORTS", "any", "the TCP and UDP ports for ranks and launchers, such as 9000-9999", parse_ports},
    // Shows on one machine how a program bears a bad network; that gain has no figure. Off because it harms on purpose:
    // drop=0.001,dup=0.001,jitter=2ms,reset=0.0001 took 64 KiB puts from 11,100 a second to 4,420, on a busy machine.
    // Turn it on only in tests. See journal/receiver-applied-signal.md.
    {"HALYARD_IMPAIR", "",
     "inject faults into the traffic between ranks: drop=0.001,dup=0.001,delay=200us,jitter=2ms,reset=0.0001,seed=7; "
     "corrupt=0.001 flips bits; history=0.01 damages compression histories",
     parse_impairment},
    {"HALYARD_HEAP_SIZE", "auto",
     "the size of the symmetric heap, of which only touched pages cost memory; auto is 8GiB, or less under ulimit -v "
     "or -f",
     [](Settings& s, Text text) { s.heap_bytes = text == "auto" ? 0 : parse_size(text); }},
    {"HALYARD_ARENA_SIZE", "auto",
     "the size of the memory that groups, halo objects and checkpoints share; auto is 16GiB, or less under those "
     "limits",
     [](Settings& s, Text text) { s.arena_bytes = text == "auto" ? 0 : parse_size(text); }},
    // Lets a debugger read the symmetric heap in a core file; that gain was not measured. Off because the kernel fills
    // in every hole up to the last allocation, in each rank's core: with 1 MiB allocated, one grew from 22 MB to 23.
    // Turn it on to debug a crash that depends on symmetric data. See journal/resource-limits.md.
    {"HALYARD_DUMP_HEAP", "off", "put what has been allocated from the symmetric heap into core files",
     [](Settings& s, Text text) { s.dump_heap = parse_switch(text); }},
    // It keeps the saved work of a program that has moved, or whose arguments have changed harmlessly. It is off
    // because another command's state gives a wrong result. Turn it on for one job. See journal/command-identity.md.
    {"HALYARD_SAME_WORK", "off", "resume from what was saved with other arguments, or by the program at another path",
     [](Settings& s, Text text) { s.same_work = parse_switch(text); }},
    // Saves the work of a job whose other machines are gone for good. Off because those may as well have gone on, with
    // later work. Turn it on for one job, once it has been refused. See journal/bugs/one-of-two-disks.md.
    {"HALYARD_FORCE_RESUME", "off", "resume from --checkpoint-dir though half of the disks, or more, are missing",
     [](Settings& s, Text text) { s.force_resume = parse_switch(text); }},
    {"HALYARD_INPUTS", "", "files and folders that the work reads, with ':' between; as halyard run --input",
     [](Settings& s, Text text) { s.inputs = parse_paths(text); }},
    // Lets a job go back behind a save that went wrong. It is off because the job then repeats saved work. Turn it on
    // for one job. See journal/one-label-one-rule.md.
    {"HALYARD_RESUME_STEP", "",
     "resume from the checkpoint of this step, and not the furthest: STEP, or a list of NAME:STEP",
     [](Settings& s, Text text) { s.resume_steps = parse_resume_steps(text); }},
    {"HALYARD_IGNORE_FILES", "", "output files that a restart may spoil, such as *.log,scratch/*",
     [](Settings& s, Text text) {
       for (const Text pattern : split(text, ',')) s.ignored_files.emplace_back(pattern);
     }},
    {"HALYARD_TRUST_LEVELS", "off", "let a restored step exchange another time level than was next in turn",
     [](Settings& s, Text text) { s.trust_levels = parse_switch(text); }},
    // It lets a job make its own input. It is off because an edit during the set-up looks the same, and gives a wrong
    // result after a restart. See journal/declared-inputs.md.
    {"HALYARD_TRUST_INPUTS", "off", "accept a declared input that was changed after the program had started",
     [](Settings& s, Text text) { s.trust_inputs = parse_switch(text); }},
    // It lets one job be made of several programs. It is off because a script whose first program is killed early would
    // bring its second to the other ranks' first. Turn it on if they differ on purpose. See journal/one-program.md.
    {"HALYARD_MIXED_PROGRAMS", "off", "let the ranks of one job run different programs; halyard run --mixed sets it",
     [](Settings& s, Text text) { s.mixed_programs = parse_switch(text); }},
    {"HALYARD_FAILURE_TIMEOUT", "2s", "how long a process may be silent before it has failed; off for a debugger",
     [](Settings& s, Text text) { s.failure_timeout = text == "off" ? Duration::zero() : parse_duration(text); }},
    // Keeps a healthy rank whose first packet is slow; how many it keeps was not measured. Off because a slow route
    // looks like a cut, which is then answered later than 3 s. Turn it on where a first packet can take over 2 s, as
    // seen only on more than 256 machines. See journal/bugs/first-contact-in-set-up-and-saves.md.
    {"HALYARD_FIRST_CONTACT_TIMEOUT", "0",
     "if longer than the failure timeout, how long a peer may take to answer at first, whatever holds it up",
     [](Settings& s, Text text) { s.first_contact_timeout = parse_duration(text); }},
    {"HALYARD_STARTUP_TIMEOUT", "60s",
     "the deadline for start-up, for connecting in set-up calls, and for a new group to meet",
     [](Settings& s, Text text) { s.startup_timeout = parse_duration(text); }},
    {"HALYARD_REJOIN_TIMEOUT", "900s",
     "how long a launcher that is cut off from a job with restarts keeps trying to return to it, as a spare",
     [](Settings& s, Text text) { s.rejoin_timeout = parse_duration(text); }},
    {"HALYARD_GRACE", "10s", "how long the survivors may run after a failure that ends the job",
     [](Settings& s, Text text) { s.grace = parse_duration(text); }},
    // These two end the hangs that the library cannot see, and cost a step nothing. Off because only the user knows how
    // long a step or a set-up may take. Turn them on for a job that nobody watches. See journal/step-deadlines.md.
    {"HALYARD_STEP_TIMEOUT", "off", "how long a job in a checkpoint loop may take no step before it has failed",
     [](Settings& s, Text text) { s.step_timeout = text == "off" ? Duration::zero() : parse_duration(text); }},
    {"HALYARD_OUTSIDE_TIMEOUT", "off", "the same for each stretch outside the loops, such as the set-up",
     [](Settings& s, Text text) { s.outside_timeout = text == "off" ? Duration::zero() : parse_duration(text); }},
    {"HALYARD_SECRET", "", "the job's key; the launcher makes one for a job on one machine",
     [](Settings& s, Text text) {
       if (text.size() < kShortestSecret)
         fail(HALYARD_BAD_SETTING,
              "a secret of under {} characters can be guessed; make one with `head -c 24 /dev/urandom | base64`",
              kShortestSecret);
       s.secret = text;
     }},
    // Shows what the ranks did just before a failure, the one that crashed too; neither gain nor cost was measured. Off
    // because a job promises to leave nothing behind. Turn it on to study a failure. See journal/status-page.md.
    {"HALYARD_TRACE", "", "a file in which the launcher writes its ranks' recent operations at the first failure",
     [](Settings& s, Text text) { s.trace_file = text; }},
    {"HALYARD_STATUS_PORT", "", "set by the launcher: the port on which it shows its ranks to halyard top and why",
     [](Settings& s, Text text) { s.status_port = parse_integer(text, 0, UINT16_MAX); }},
    {"HALYARD_RESERVED_PORT", "", "set by the launcher: the port that the rank keeps through restarts",
     [](Settings& s, Text text) { s.reserved_port = parse_integer(text, 0, UINT16_MAX); }},
    {"HALYARD_WARNED_OF", "", "set by the launcher: the misspelt settings that it has already warned of", nullptr},
    {"HALYARD_RANK", "", "set by the launcher: the process's rank", nullptr},
    {"HALYARD_TASK", "", "set by the launcher: in a job of tasks, this task's number, from 0",
     [](Settings& s, Text text) {
       if (!text.empty()) s.task = parse_integer(text, 0, UINT32_MAX);
     }},
    {"HALYARD_REDONE_AT", "",
     "set by the launcher: for a task of --redo, the time before which its checkpoints do not count",
     [](Settings& s, Text text) {
       if (!text.empty()) s.redone_at = parse_integer(text, 0, INT64_MAX);
     }},
    {"HALYARD_DONE_BEFORE", "", "set by the launcher: for a task of --redo, the tasks that earlier jobs have done",
     nullptr},
    {"HALYARD_TASKS", "", "set by the launcher: in a job of tasks, how many there are", nullptr},
    {"HALYARD_SURVEYED", "", "set by the launcher: in a job of tasks, the digests of the inputs",
     [](Settings& s, Text text) { s.surveyed_inputs = parse_surveyed_inputs(text); }},
    {"HALYARD_REHEARSAL", "", "set by the launcher: under --rehearse, the folder for the run's notes and checkpoints",
     [](Settings& s, Text text) { s.rehearsal = text; }},
    {"HALYARD_LAUNCHER_FD", "", "set by the launcher: the socket on which a rank talks to it", nullptr},
};

constexpr Text kPrefix = "HALYARD_";

// Returns false if `name` is not a setting.
bool assign(Settings& settings, Text name, Text value) {
  const SettingInfo* setting = std::ranges::find(kTable, name, &SettingInfo::name);
  if (setting == std::end(kTable)) return false;
  try {
    if (setting->parse && !value.empty()) setting->parse(settings, value);
  } catch (const Error& error) {
    fail(HALYARD_BAD_SETTING, "{}: {}", name, error.what());
  }
  return true;
}

// Module systems define HALYARD_ROOT, HALYARD_DIR and the like, so an unknown name matters only if it is close to a
// setting. The common prefix is left out of the comparison, since it would make any two short names look close.
void note_if_misspelt(Settings& settings, Text name) {
  std::vector<Text> known;
  for (const SettingInfo& setting : kTable) known.push_back(setting.name.substr(kPrefix.size()));
  if (const auto meant = near_match(name.substr(kPrefix.size()), known))
    settings.misspellings.push_back({std::string(name), fmt::format("{}{}", kPrefix, *meant)});
}

}  // namespace

std::vector<ResumeStep> parse_resume_steps(Text text) {
  std::vector<ResumeStep> steps;
  const std::vector<Text> items = split(text, ',');
  for (const Text item : items) {
    const size_t colon = item.rfind(':');
    const Text name = colon == Text::npos ? "" : item.substr(0, colon);
    if ((name.empty() && items.size() > 1) || std::ranges::count(steps, name, &ResumeStep::name) > 0)
      fail(HALYARD_BAD_SETTING, "'{}' must give each step another object's name, as in forward:900,backward:40", text);
    steps.push_back({std::string(name), parse_integer(item.substr(colon + 1), 0, UINT64_MAX)});
  }
  return steps;
}

std::span<const SettingInfo> setting_table() { return kTable; }

Settings Settings::parse(std::span<const Text> variables) {
  Settings settings;
  for (const SettingInfo& setting : kTable) assign(settings, setting.name, setting.fallback);
  for (const Text variable : variables) {
    const auto [name, value] = split_at(variable, '=');
    if (name.starts_with(kPrefix) && !assign(settings, name, value)) note_if_misspelt(settings, name);
  }
  return settings;
}

std::string Settings::warn_of_misspellings() const {
  const char* inherited = std::getenv("HALYARD_WARNED_OF");
  const std::vector<Text> warned_of = split(inherited ? inherited : "", ',');
  std::string names;
  for (const auto& [name, meant] : misspellings) {
    if (std::ranges::count(warned_of, name) == 0)
      std::fprintf(stderr, "halyard: warning: %s is not a setting, and is ignored; did you mean %s?\n", name.c_str(),
                   meant.c_str());
    names += name + ',';
  }
  return names;
}

Settings Settings::from_environment() {
  std::vector<Text> variables;
  for (char** variable = environ; *variable; ++variable) variables.emplace_back(*variable);
  return parse(variables);
}

}  // namespace halyard
