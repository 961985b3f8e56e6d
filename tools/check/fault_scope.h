// What the contract says that a fault may do, and must do.
#pragma once

#include "check/record.h"

namespace halyard::check {

constexpr double kAnswerSeconds = 3;

// Could a process that it hits rightly be declared failed?
bool may_fail(const Fault& fault);
// Must somebody be?
bool must_fail(const Fault& fault);
// Must everybody that it hits be?
bool fails_all(const Fault& fault);

// `started` is when the process began, if that is known.
bool hits(const Fault& fault, const Process& process, UnixTime started);
bool hits(const Fault& fault, const ProcessLog& log);

// Given a member's kJoined event: does the fault hit any of its group?
bool touches_group(const Fault& fault, const Event& joined);
// Does it take away a member, or come between two?
bool breaks_group(const Fault& fault, const Event& joined);

// The first incarnation after that of `process` in which its rank has a log, and the last one before. They may be null.
const ProcessLog* successor_of(const Records& records, const Process& process);
const ProcessLog* predecessor_of(const Records& records, const Process& process);

// Whether the process had joined by then, and had not ended.
bool is_alive(const Records& records, const ProcessLog& log, UnixTime time);
// Whether it had resumed by then, and had neither been told of a failure since, nor finished.
bool is_working(const ProcessLog& log, UnixTime time);

}  // namespace halyard::check
