// The end of a checked run, for people or as one line of JSON.
#pragma once

#include <string>

#include "check/judge.h"

namespace halyard::check {

std::string report_as_text(const Records& records, const JudgeOptions& options, const Judgement& judgement);
std::string report_as_json(const Records& records, const JudgeOptions& options, const Judgement& judgement);

}  // namespace halyard::check
