#include "launcher/hostfile/host_file.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <sstream>

#include "base/error.h"
#include "base/text.h"
#include "path/socket_address.h"

namespace halyard::launcher::hostfile {
namespace {

constexpr size_t kLargestHostFile = 4 * kMiB;

std::string text_of_host_file(const std::string& path) {
  std::ifstream file(path);
  std::string text(kLargestHostFile + 1, '\0');
  if (!file || file.read(text.data(), std::ssize(text)).bad()) fail_errno("read the host file " + path);
  text.resize(file.gcount());
  if (text.size() > kLargestHostFile || text.find('\0') != std::string::npos)
    fail(HALYARD_INVALID_ARGUMENT, "{} is not a host file, which is ASCII or UTF-8 text of at most 4 MiB", path);
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

// "slots = 4" is one word.
std::vector<std::string> words_of_line(const std::string& line) {
  if (line.find('\r') < line.find_last_not_of(" \t\r") && line.find_first_not_of(" \t\r") != std::string::npos)
    fail(HALYARD_INVALID_ARGUMENT, "a line must end in LF or CRLF, and not in CR alone");
  std::vector<std::string> words;
  std::istringstream stream(line.substr(0, line.find('#')));
  for (std::string word; stream >> word;) {
    if (words.empty() || !(words.back().ends_with('=') || word.starts_with('='))) words.emplace_back();
    words.back() += word;
  }
  return words;
}

// Neither ssh nor a shell can take such a word for anything else.
bool is_plain_name(std::string_view name) {
  const auto is_plain = [](unsigned char each) {
    return std::isalnum(each) || each == '.' || each == '-' || each == '_';
  };
  return !name.empty() && name.front() != '-' && std::ranges::all_of(name, is_plain);
}

uint64_t parse_slots(std::string_view text) try { return parse_integer(text, 1, UINT32_MAX); } catch (const Error&) {
  fail(HALYARD_INVALID_ARGUMENT, "the slots must be a whole number from 1, and not {:?}", text);
}

// [USER@]NAME[:SLOTS], where an IPv6 address needs brackets only if slots follow.
Machine parse_machine(const std::string& word) {
  const size_t start = word.find('@') + 1;  // zero if there is no user
  Machine machine{.user = word.substr(0, start), .name = word.substr(start)};
  std::string& name = machine.name;
  if (const size_t colon = name.rfind(':');
      colon != std::string::npos && !name.ends_with(']') && !parse_address(name)) {
    machine.slots = parse_slots(name.substr(colon + 1));
    name.resize(colon);
  }
  if (name.starts_with('[') && name.ends_with(']') && parse_address(name.substr(1, name.size() - 2)))
    name = name.substr(1, name.size() - 2);
  if (!(is_plain_name(name) || parse_address(name)) || (start > 0 && !is_plain_name(word.substr(0, start - 1))))
    fail(HALYARD_INVALID_ARGUMENT, "{:?} is not a machine's name or address; write one machine on each line", word);
  return machine;
}

Machine parse_machine_line(const std::vector<std::string>& words) {
  Machine machine = parse_machine(words.front());
  std::optional<uint64_t> most;
  for (const std::string_view word : std::span(words).subspan(1)) {
    const std::string_view key = word.substr(0, word.find('=') + 1), value = word.substr(key.size());
    if (key == "slots=" || key == "cpu=" || key == "count=") {
      if (std::exchange(machine.slots, parse_slots(value))) fail(HALYARD_INVALID_ARGUMENT, "the slots are given twice");
    } else if (key == "max_slots=" || key == "max-slots=") {
      most = parse_slots(value);
    } else {
      fail(HALYARD_INVALID_ARGUMENT, "{:?} is neither slots=N nor max_slots=N; write one machine on each line", word);
    }
  }
  if (!machine.slots) machine.slots = most;
  return machine;
}

}  // namespace

bool Machine::is_loopback() const {
  const std::optional<IpAddress> address = parse_address(name);
  return address ? halyard::is_loopback(*address) : name == "localhost";
}

std::vector<Machine> read_host_file(const std::string& path) {
  std::vector<Machine> machines;
  std::map<std::string, size_t> places;
  std::istringstream lines(text_of_host_file(path));
  size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    try {
      const std::vector<std::string> words = words_of_line(line);
      if (words.empty()) continue;
      Machine machine = parse_machine_line(words);
      machine.line = number;
      const auto [place, is_new] = places.try_emplace(machine.name, machines.size());
      if (is_new) {
        machines.push_back(std::move(machine));
        continue;
      }
      Machine& known = machines[place->second];
      if (known.user != machine.user)
        fail(HALYARD_INVALID_ARGUMENT, "{} has another user on line {}", known.name, known.line);
      if (known.slots || machine.slots) known.slots = known.slots.value_or(1) + machine.slots.value_or(1);
    } catch (const Error& error) {
      fail(HALYARD_INVALID_ARGUMENT, "{}, line {}: {}", path, number, error.what());
    }
  }
  if (machines.empty()) fail(HALYARD_INVALID_ARGUMENT, "the host file {} names no machine", path);
  return machines;
}

}  // namespace halyard::launcher::hostfile
