// An SQLite database may keep its latest pages in a second file, and its locks in a third. Its own length and times
// then say little.
#pragma once

#include <optional>
#include <string>

#include "checkpoint/files/fill.h"

namespace halyard::checkpoint {

constexpr const char* kEndOfLog = "-wal";
constexpr const char* kEndOfLocks = "-shm";

bool has_write_ahead_log(int database);
// Whether no transaction is writing such a database. False unless this process has its locks open.
bool is_log_idle(const std::string& name);
// Whether `name` is the second or third file of one that this process has open.
bool serves_open_database(const std::string& name);
// With each committed page in its place. Nothing if the log has none.
std::optional<Fill> fill_with_log(const std::string& name, int database);

}  // namespace halyard::checkpoint
