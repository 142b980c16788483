#pragma once

#include "app/config/document.h"
#include "app/plan/plan.h"

namespace lockstep {

/// See Rights::titles. `plan` has its hosts, takers and matches.
std::map<std::string, std::string> read_titles(const Setting& table, const Plan& plan);

}  // namespace lockstep
