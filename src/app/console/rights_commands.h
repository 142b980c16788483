#pragma once

#include "app/console/commands.h"

namespace lockstep {

/// `grant`, `withdraw`, `site`, `trust` and `rights`.
void add_rights_commands(CLI::App& app);

}  // namespace lockstep
