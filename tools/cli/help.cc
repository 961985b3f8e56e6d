// `halyard help` and `halyard completion`, and what else needs to walk the tree of subcommands.
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <sstream>

#include "base/error.h"
#include "base/text.h"
#include "cli/commands.h"

namespace halyard {
namespace {

using Words = std::vector<std::string>;

const CLI::App* find_subcommand(const CLI::App& command, const std::string& name) {
  const auto found = command.get_subcommands([&](const CLI::App* each) { return each->get_name() == name; });
  return found.empty() ? nullptr : found.front();
}

// Follows a command line one word at a time, without parsing the options' values.
struct Cursor {
  const CLI::App* command;
  const CLI::Option* needs_value = nullptr;  // the next word is this option's value
  bool past_options = false;                 // the rest are positional, as a program and its arguments are

  void advance(const std::string& word) {
    if (std::exchange(needs_value, nullptr) || past_options) return;
    if (const CLI::App* subcommand = find_subcommand(*command, word)) {
      command = subcommand;
    } else if (word == "--" || !word.starts_with('-')) {
      past_options = word == "--" || command->get_option_no_throw("PROGRAM");
    } else if (const CLI::Option* option = command->get_option_no_throw(word == "-np" ? "-n" : word)) {
      if (option->get_expected_min() > 0) needs_value = option;
    }
  }
};

void print_help(const CLI::App& app, const Words& topic) {
  const CLI::App* command = &app;
  std::string parents;
  for (const std::string& name : topic) {
    const CLI::App* subcommand = find_subcommand(*command, name);
    if (!subcommand) {
      std::vector<std::string_view> choices;
      for (const CLI::App* choice : command->get_subcommands(nullptr)) choices.emplace_back(choice->get_name());
      fail(HALYARD_INVALID_ARGUMENT, "there is no command '{}'{}", name, suggestion(name, choices));
    }
    parents += (parents.empty() ? "" : " ") + command->get_name();
    command = subcommand;
  }
  fmt::print("{}",
             command->get_formatter()->make_help(command, (parents.empty() ? "" : parents + " ") + command->get_name(),
                                                 CLI::AppFormatMode::Normal));
}

// An option with a fixed set of values lists them in its help, as in "TEXT:{rank,slowest}".
Words values_of(const CLI::Option& option) {
  const std::string type = option.get_type_name();
  const size_t open = type.find('{');
  if (open == std::string::npos) return {};
  const auto values = split(std::string_view(type).substr(open + 1, type.find('}') - open - 1), ',');
  return {values.begin(), values.end()};
}

// With no candidates, the shell completes file names.
Words candidates(const Cursor& cursor) {
  if (cursor.past_options) return {};
  if (cursor.needs_value) return values_of(*cursor.needs_value);
  Words words;
  for (const CLI::App* subcommand : cursor.command->get_subcommands(nullptr)) words.push_back(subcommand->get_name());
  for (const CLI::Option* option : cursor.command->get_options())
    if (!option->get_group().empty())
      for (const std::string& name : option->get_lnames()) words.push_back("--" + name);
  return words;
}

// The shell runs this at each press of Tab, with the line in COMP_LINE and the cursor's offset in COMP_POINT.
void print_completions(const CLI::App& app, std::string line) {
  if (const char* point = std::getenv("COMP_POINT")) line = line.substr(0, std::strtoul(point, nullptr, 10));
  const size_t last_word = line.find_last_of(" \t") + 1;
  const std::string typed = line.substr(last_word);
  std::istringstream earlier(line.substr(0, last_word));
  Cursor cursor{&app};
  bool is_help = false;
  for (std::string word; earlier >> word;) {
    if (cursor.command == &app && word == "help")
      is_help = true;
    else
      cursor.advance(word);
  }
  for (const std::string& word : candidates(cursor)) {
    const bool unwanted_option = word.starts_with('-') && (is_help || !typed.starts_with('-'));
    if (word.starts_with(typed) && !unwanted_option) fmt::print("{}\n", word);
  }
}

}  // namespace

void add_help_commands(CLI::App& app) {
  CLI::App* help = app.add_subcommand("help", "Describe a command");
  help->prefix_command();
  help->footer("Examples:\n  halyard help run\n  halyard help bench halo");
  help->callback([&app, help] { print_help(app, help->remaining()); });

  CLI::App* completion = app.add_subcommand("completion", "Print the lines that make a shell complete this command");
  const auto shell = std::make_shared<std::string>("bash");
  completion->add_option("SHELL", *shell, "Which shell")->check(CLI::IsMember({"bash", "zsh"}));
  // Not for users: the shell passes it when it wants completions. It has no gain to measure, and no journal entry.
  const CLI::Option* answer = completion->add_flag("--answer")->group("");
  completion->footer("Example, for ~/.bashrc:\n  eval \"$(halyard completion bash)\"");
  completion->callback([&app, shell, answer] {
    if (const char* line = std::getenv("COMP_LINE"); line && *answer) return print_completions(app, line);
    if (*shell == "zsh") fmt::print("autoload -U +X compinit bashcompinit && compinit && bashcompinit\n");
    // The shell appends three arguments to the command, which the # discards.
    fmt::print("complete -o bashdefault -o default -C 'halyard completion --answer #' halyard\n");
  });
}

void respell_np(const CLI::App& app, std::span<char*> command_line) {
  static char short_form[] = "-n";
  Cursor cursor{&app};
  for (char*& word : command_line.subspan(1)) {
    if (word == std::string_view("-np") && !cursor.past_options && !cursor.needs_value) word = short_form;
    cursor.advance(word);
  }
}

}  // namespace halyard
