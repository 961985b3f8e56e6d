#include "check/record.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "base/error.h"
#include "check/workload.h"

namespace halyard::check {

namespace fs = std::filesystem;
using nlohmann::json;

NLOHMANN_JSON_SERIALIZE_ENUM(Event::Kind, {{Event::Kind::kStarted, "started"},
                                           {Event::Kind::kJoined, "joined"},
                                           {Event::Kind::kResumed, "resumed"},
                                           {Event::Kind::kComputed, "computed"},
                                           {Event::Kind::kTold, "told"},
                                           {Event::Kind::kRecovering, "recovering"},
                                           {Event::Kind::kFenced, "fenced"},
                                           {Event::Kind::kRestoring, "restoring"},
                                           {Event::Kind::kRestored, "restored"},
                                           {Event::Kind::kSaving, "saving"},
                                           {Event::Kind::kSaved, "saved"},
                                           {Event::Kind::kDiskFull, "disk full"},
                                           {Event::Kind::kCompleted, "completed"},
                                           {Event::Kind::kEnded, "ended"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Event::Ending, {{Event::Ending::kNone, "none"},
                                             {Event::Ending::kFinished, "finished"},
                                             {Event::Ending::kOut, "out"},
                                             {Event::Ending::kGaveUp, "gave up"},
                                             {Event::Ending::kRejoined, "rejoined"},
                                             {Event::Ending::kNoReplacement, "no replacement"},
                                             {Event::Ending::kError, "error"}})
NLOHMANN_JSON_SERIALIZE_ENUM(Fault::Kind, {{Fault::Kind::kKill, "kill"},
                                           {Fault::Kind::kPause, "pause"},
                                           {Fault::Kind::kCut, "cut"},
                                           {Fault::Kind::kDrain, "drain"},
                                           {Fault::Kind::kFullDisk, "full-disk"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Process, rank, incarnation, host)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DiskWait, began, ended)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Range, first, last)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EpochMember, rank, host, incarnation, launcher_id, step, history)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Level, hosts, ranks, in_directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Event, kind, time, began, process, machine, group, group_hosts,
                                                job_size, is_guest, recovers, restarts, epoch, step, members, origin,
                                                wrong, level, call, cause, message, passed, changed, ending, counters)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Workload, load, strip_bytes, state_bytes, checkpoint_every, checkpoint_directory,
                                   machine, launcher_id, seed, seconds, groups, rate, round, batch_bytes, recover,
                                   restarts, share_faults, records, pages, host)

namespace {

std::string line_of(const Event& event) {
  static const json blank = Event{};
  const json full = event;
  json brief{{"kind", event.kind}};
  for (const auto& [key, value] : full.items())
    if (value != blank[key]) brief[key] = value;
  return brief.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

std::string line_of(const Fault& fault) {
  json line{{"kind", fault.kind}, {"name", fault.name}, {"at", fault.at}, {"until", fault.until}};
  if (fault.process) line["process"] = *fault.process;  // the injector hits nothing larger
  return line.dump() + '\n';
}

// People write these by hand, so nothing is guessed.
Fault parse_fault(const json& line) {
  Fault fault;
  fault.kind = line.at("kind");
  if (json(fault.kind) != line["kind"])
    throw std::invalid_argument("the kind must be kill, pause, cut, drain or full-disk");
  fault.name = line.value("name", line["kind"].get<std::string>());
  fault.at = line.at("at");
  fault.until = fault.kind == Fault::Kind::kKill ? line.value("until", fault.at) : line.at("until").get<UnixTime>();
  if (line.contains("process"))
    fault.process = line["process"].get<Process>();
  else if (line.contains("machines"))
    line["machines"].get_to(fault.machines);
  else if (fault.kind != Fault::Kind::kFullDisk)
    line.at("hosts").get_to(fault.hosts);
  fault.others = line.value("others", fault.others);
  fault.others_may_fail = line.value("others_may_fail", true);
  std::ranges::sort(fault.hosts);
  std::ranges::sort(fault.others);
  return fault;
}

template <typename Parse>
void for_each_line(const fs::path& path, Parse parse) {
  std::ifstream file(path);
  if (!file) fail_errno("read " + path.string());
  std::string line;
  for (int number = 1; std::getline(file, line); ++number) {
    try {
      if (!line.empty()) parse(line);
    } catch (const std::exception& error) {
      if (file.eof() && path.extension() != ".faults") return;
      fail(HALYARD_INVALID_ARGUMENT, "{}, line {}: {}", path.string(), number, error.what());
    }
  }
}

std::vector<Entry> load_traffic(const fs::path& path) {
  std::vector<Entry> entries(fs::file_size(path) / sizeof(Entry));
  std::ifstream file(path, std::ios::binary);
  if (!file.read(reinterpret_cast<char*>(entries.data()), entries.size() * sizeof(Entry)))
    fail_errno("read " + path.string());
  return entries;
}

ProcessLog load_log(fs::path path) {
  ProcessLog log;
  for_each_line(path, [&](const std::string& line) {
    const Event& event = log.events.emplace_back(json::parse(line).get<Event>());
    if (event.kind == Event::Kind::kStarted || event.kind == Event::Kind::kJoined) log.process = event.process;
  });
  if (fs::exists(path.replace_extension(".traffic"))) log.traffic = load_traffic(path);
  if (fs::exists(path.replace_extension(".waits")))
    for_each_line(path, [&](const std::string& line) { log.disk_waits.push_back(json::parse(line).get<DiskWait>()); });
  return log;
}

// A process that had ended or been replaced before the fault began is not among them.
std::vector<Process> processes_hit(const Fault& fault, const std::vector<ProcessLog>& logs) {
  std::vector<Process> processes;
  for (const ProcessLog& log : logs) {
    const Event& started = log.events.front();
    if (started.time > fault.until || std::ranges::count(fault.machines, started.machine) == 0) continue;
    const auto replaced_it = [&](const ProcessLog& other) {
      const Event* joined = other.process.rank == log.process.rank ? other.first(Event::Kind::kJoined) : nullptr;
      return joined && joined->time < fault.at && joined->time > started.time &&
             other.process.incarnation > log.process.incarnation;
    };
    const Event* ended = log.first(Event::Kind::kEnded);
    if (!(ended && ended->time < fault.at) && std::ranges::none_of(logs, replaced_it)) processes.push_back(log.process);
  }
  return processes;
}

}  // namespace

const Event* ProcessLog::first(Event::Kind kind, UnixTime from) const {
  const auto found = std::ranges::find_if(events, [&](const Event& e) { return e.kind == kind && e.time >= from; });
  return found == events.end() ? nullptr : &*found;
}

Event::Ending ProcessLog::ending() const {
  const Event* ended = first(Event::Kind::kEnded);
  return ended ? ended->ending : Event::Ending::kNone;
}

UnixTime ProcessLog::last_time() const {
  return std::max(events.back().time, traffic && !traffic->empty() ? traffic->back().time : 0);
}

bool ProcessLog::waited_for_disk(UnixTime from, UnixTime to) const {
  return std::ranges::any_of(disk_waits, [&](const DiskWait& wait) { return wait.began < to && wait.ended > from; });
}

Records load_records(const std::vector<fs::path>& places) {
  std::set<fs::path> files;
  for (const fs::path& place : places) {
    if (!fs::is_directory(place)) {
      files.insert(fs::canonical(place));
      continue;
    }
    for (const auto& entry : fs::recursive_directory_iterator(place)) files.insert(fs::canonical(entry));
  }

  Records records;
  std::set<std::string> fault_lines;  // hosts keep copies of each other's
  for (const fs::path& path : files) {
    if (path.extension() == ".events") {
      if (ProcessLog log = load_log(path); !log.events.empty()) records.logs.push_back(std::move(log));
    } else if (path.extension() == ".faults") {
      for_each_line(path, [&](const std::string& line) {
        if (fault_lines.insert(line).second) records.faults.push_back(parse_fault(json::parse(line)));
      });
    }
  }
  for (Fault& fault : records.faults) fault.on_machines = processes_hit(fault, records.logs);
  std::ranges::sort(records.faults, {}, &Fault::at);
  return records;
}

std::string to_text(const Workload& workload) { return json(workload).dump(); }
Workload parse_workload(std::string_view text) { return json::parse(text); }

RecordFile::RecordFile(const fs::path& path)
    : file_(Fd::checked(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), "create a record")) {}

void RecordFile::append(const Entry& entry) { write(bytes_of(entry)); }
void RecordFile::append(const Event& event) { write(line_of(event)); }
void RecordFile::append(const Fault& fault) { write(line_of(fault)); }
void RecordFile::append(const DiskWait& wait) { write(json(wait).dump() + '\n'); }

void RecordFile::write(ByteView item) {
  while (!item.empty()) {
    const ssize_t written = ::write(file_.get(), item.data(), item.size());
    if (written < 0) fail_errno("append to a record");
    item = item.subspan(written);
  }
}

}  // namespace halyard::check
