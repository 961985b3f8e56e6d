// What `halyard why` prints.
#pragma once

#include <string>

#include "common/json.h"
#include "inspect/diagnosis.h"

namespace halyard::inspect {

// A paragraph for each finding, with at most `most_waits` of its waits, the nearest to the cause first.
std::string explain(const Diagnosis& diagnosis, const Survey& survey, size_t most_waits);

Json explain_in_json(const Diagnosis& diagnosis, const Survey& survey);

// The fields with which every JSON answer about a job starts.
Json job_in_json(const Survey& survey);

}  // namespace halyard::inspect
