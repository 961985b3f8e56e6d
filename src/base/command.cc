#include "base/command.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "base/digest.h"

namespace halyard {
namespace {

// A program may cut up its arguments, or overwrite them to change what ps shows, or change its working directory.
struct Invocation {
  Invocation() noexcept {
    std::error_code ignored;
    executable = std::filesystem::read_symlink("/proc/self/exe", ignored);
    constexpr std::string_view kReplaced = " (deleted)";
    if (executable.ends_with(kReplaced)) executable.resize(executable.size() - kReplaced.size());
    folder = std::filesystem::current_path(ignored);
    std::ifstream words("/proc/self/cmdline");
    std::string word;
    std::getline(words, word, '\0');
    while (std::getline(words, word, '\0')) arguments.push_back(word);
  }

  std::string executable;
  std::filesystem::path folder;
  std::vector<std::string> arguments;
};

const Invocation& invocation() {
  static const Invocation& own = *new Invocation;  // an exit handler may yet make a checkpoint object
  return own;
}

[[gnu::constructor]] void note_invocation() { invocation(); }

uint64_t digest_of_words(std::span<const std::string> words) {
  uint64_t all = 0;
  for (const std::string& word : words) all = mix(all, digest(std::as_bytes(std::span(word))));
  return all;
}

std::string_view text_of_command(const CommandIdentity& command) {
  return {command.text.data(), strnlen(command.text.data(), command.text.size())};
}

}  // namespace

CommandIdentity CommandIdentity::of(const std::string& program, std::span<const std::string> arguments) {
  const std::string folder = invocation().folder;
  CommandIdentity command{.program = digest_of_words({&program, 1}),
                          .arguments = digest_of_words(arguments),
                          .folder = digest_of_words({&folder, 1})};
  std::string text = program;
  for (const std::string& argument : arguments) text += " " + argument;
  text += fmt::format(" (in {})", folder);
  std::ranges::replace_if(
      text, [](unsigned char each) { return each < ' '; }, ' ');
  const size_t most = command.text.size() - 1;
  if (text.size() > most) text.replace(most / 2, text.size() - most + 3, "...");
  text.copy(command.text.data(), most);
  return command;
}

uint64_t CommandIdentity::key() const {
  if (is_described) return program;
  return mix(program, arguments, has_disk_in_folder ? 0 : folders != 0 ? folders : folder);
}

std::vector<uint64_t> former_commands(const CommandIdentity& own, std::span<const SameWork> known) {
  std::vector<uint64_t> keys{own.key()};
  for (size_t next = 0; next < keys.size(); ++next)
    for (const SameWork& each : known)
      if (each.later == keys[next] && std::ranges::count(keys, each.earlier) == 0) keys.push_back(each.earlier);
  keys.erase(keys.begin());
  return keys;
}

std::optional<std::string> difference(const CommandIdentity& saved, const CommandIdentity& own) {
  if (!saved.is_known() || !own.is_known()) return std::nullopt;
  const auto refusal = [&](std::string_view how, std::string_view further_cure) {
    return fmt::format(
        "was saved {}: by '{}', and this is '{}'. Give this work a directory of its own. If it is the same work, run "
        "it with HALYARD_SAME_WORK=on{}",
        how, text_of_command(saved), text_of_command(own), further_cure);
  };
  // With no description a copy is another program, since it may read whatever lies beside it.
  if (saved.is_described && own.is_described && (saved.program == own.program || saved.has_contents_of(own)))
    return std::nullopt;
  if (saved.program != own.program) return refusal("by another program", "");
  if (saved.arguments != own.arguments) return refusal("with other arguments", kCureOfDescribing);
  const bool has_same_machines = saved.folders != 0 && saved.folders == own.folders;
  if (saved.folder != own.folder && !has_same_machines && !(saved.has_disk_in_folder && own.has_disk_in_folder))
    return refusal("in another working directory, where it may have read other files", kCureOfDescribing);
  return std::nullopt;
}

std::string own_executable() { return invocation().executable; }
std::vector<std::string> own_arguments() { return invocation().arguments; }

uint64_t digest_of_file(const char* path) {
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) return 0;
  std::ifstream file(path, std::ios::binary);
  std::vector<char> piece(64 * kKiB);
  uint64_t all = 0;
  while (file.read(piece.data(), std::ssize(piece)).gcount() > 0)
    all = mix(all, digest(std::as_bytes(std::span(piece).first(file.gcount()))));
  return file.eof() ? all : 0;
}

}  // namespace halyard
