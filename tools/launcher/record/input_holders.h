// Which launchers keep rank 0's input. Like a checkpoint it cannot be replaced, so it must outlive the same losses.
#pragma once

#include "launcher/record/record.h"

namespace halyard::launcher::record {

// Those that are to have a copy. Rank 0's host is among them unless it is leaving.
std::vector<Token> wanted_input_holders(const Record& record);
// Some launcher has the input, and one of those has yet to fetch it.
bool is_input_spreading(const Record& record);
// Whether rank 0's host has copies of it to wait for, as far as the record shows.
bool is_input_awaited(const Record& record);
// That host may not leave yet.
bool input_needs(const Record& record, Token host);

}  // namespace halyard::launcher::record
