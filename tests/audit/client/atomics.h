// Every atomic, in both widths.
#pragma once

#include "team.h"

namespace audit {

// A fenced chain of them, blocking and not, on words that only this member writes. So each fetch has one right value.
// `fetched` has a place for each, and must last until the next quiet of the side context.
void chain_atomics(const Team& team, Recorder& recorder, uint64_t key, std::span<uint64_t> fetched);

// All members work on the same words, of a member that `key` chooses. After a barrier, that one sees what is left.
void contend(const Team& team, Recorder& recorder, uint64_t key);
void settle_contest(const Team& team, Recorder& recorder, uint64_t key);

}  // namespace audit
