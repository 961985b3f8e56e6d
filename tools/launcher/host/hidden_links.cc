#include "launcher/host/hidden_links.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <deque>
#include <filesystem>
#include <fstream>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/text.h"

namespace halyard::launcher {
namespace {

constexpr size_t kLongestScript = 64 * kKiB;
constexpr size_t kMostScripts = 32;

std::string start_of_file(const std::filesystem::path& file) {
  std::string text(kLongestScript, 0);
  text.resize(std::ifstream(file).read(text.data(), std::ssize(text)).gcount());
  return text;
}

bool is_name_of_shell(const std::filesystem::path& word) {
  const std::string name = word.filename();
  return name == "sh" || name == "bash" || name == "dash" || name == "zsh" || name == "source" || name == ".";
}

std::vector<std::string> words_of_script(std::string text) {
  std::ranges::replace_if(
      text, [](char each) { return std::string_view("\t\n;|&()<>\"'`=").find(each) != std::string_view::npos; }, ' ');
  std::vector<std::string> words;
  for (const std::string_view word : split(text, ' '))
    if (!word.empty()) words.emplace_back(word);
  return words;
}

// Where Python may find it.
std::vector<std::string> files_of_module(std::string name) {
  std::ranges::replace(name, '.', '/');
  const char* const path = std::getenv("PYTHONPATH");
  const std::string folders = std::string(".:") + (path ? path : "");
  std::vector<std::string> files;
  for (const std::string_view folder : split(folders, ':'))
    for (const char* ending : {".py", "/__main__.py"}) files.push_back(std::filesystem::path(folder) / (name + ending));
  return files;
}

class LinkSearch {
 public:
  store::ProgramLinks run(const std::vector<std::string>& command) {
    std::string text;
    for (const std::string& word : command) text += word + ' ';
    for (texts_.push_back(text); !texts_.empty(); texts_.pop_front()) search(words_of_script(texts_.front()));
    return links_;
  }

 private:
  void search(const std::vector<std::string>& words) {
    std::string before;  // the latest word that is no option
    for (size_t index = 0; index < words.size(); ++index) {
      const std::string& word = words[index];
      if (word.starts_with('-')) continue;
      if (index > 0 && words[index - 1] == "-m")
        for (const std::string& file : files_of_module(word)) look_at(file, false);
      look_at(word, is_name_of_shell(std::exchange(before, word)));
    }
  }

  // As for the command's own words, a link to data does not count. Nor does one among the system's own programs.
  void look_at(const std::string& word, bool follows_a_shell) {
    namespace fs = std::filesystem;
    std::error_code error;
    const fs::path file = fs::canonical(word, error);
    if (error || !fs::is_regular_file(file, error) || file.native().starts_with("/usr/bin/")) return;
    const bool is_script = follows_a_shell || word.ends_with(".sh");
    if (!is_script && !word.ends_with(".py") && access(file.c_str(), X_OK) != 0) return;
    if (file != fs::absolute(word, error).lexically_normal()) links_[word] = file;
    if (scripts_.size() >= kMostScripts || !scripts_.insert(file).second) return;
    std::string text = start_of_file(file);
    const std::string first_line = text.substr(0, text.find('\n'));
    if (is_script || (first_line.starts_with("#!") && first_line.find("sh") != std::string::npos))
      texts_.push_back(std::move(text));
  }

  std::deque<std::string> texts_;
  std::set<std::filesystem::path> scripts_;
  store::ProgramLinks links_;
};

}  // namespace

store::ProgramLinks links_named_in_scripts(const std::vector<std::string>& command) {
  return LinkSearch().run(command);
}

}  // namespace halyard::launcher
