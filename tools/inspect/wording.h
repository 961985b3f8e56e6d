// Formats the values and sentences that the tools print.
#pragma once

#include <string>

#include "inspect/diagnosis.h"

namespace halyard::inspect {

// Single words, for columns and for JSON.
std::string_view name_of(Activity activity);
std::string_view name_of(Condition condition);
std::string_view name_of(Finding::Cause cause);
std::string_view name_of(Dependence::Basis basis);
std::string_view symbol_of(uint16_t compare);

std::string duration_text(Duration span);                     // 1.2 s
std::string quantity_text(double amount);                     // 4.9M
std::string count_text(size_t count, std::string_view noun);  // 6 ranks
std::string numbers_text(std::span<const Rank> ranks);        // 3-5, 7 and 9
std::string ranks_text(std::span<const Rank> ranks);          // ranks 4-7, 9 and 12 more
std::string address_text(Address address);                    // heap+0x40
std::string value_text(uint64_t value, uint16_t type);        // as a word of that type
std::string job_text(JobId job);

// The step that a wait in a halo exchange belongs to. Steps count from 1, and start again in each incarnation.
inline uint64_t halo_step_of(const WaitRecord& wait) { return wait.awaited.round; }

// As in "rank 17 has been stopped for 1.2 s; 6 ranks wait on it and 18 on them".
std::string headline(const Finding& finding, const Diagnosis& diagnosis, const Survey& survey);
// Completes "rank 3 ...", as in "has waited 1.2 s in a barrier for rank 17".
std::string account(const Dependence& dependence, const Snapshot& waiter, const Survey& survey);
std::string account(const Survey::UnseenHost& host);

}  // namespace halyard::inspect
