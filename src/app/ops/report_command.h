#pragma once

#include "app/ops/commands.h"

namespace lockstep {

void add_report_command(CLI::App& app);

}  // namespace lockstep
