// A survey may call its program from a script, by way of a link such as `current` that is later pointed elsewhere.
#pragma once

#include <string>
#include <vector>

#include "launcher/store/task_ledger.h"

namespace halyard::launcher {

// The programs behind links that are named in the command's words, as after `sh -c` or `python3 -m`, or in the shell
// scripts that those name in turn. A name that a script puts together from variables is not found.
store::ProgramLinks links_named_in_scripts(const std::vector<std::string>& command);

}  // namespace halyard::launcher
