#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// `lockstep plan`.
void add_plan_command(CLI::App& app);

}  // namespace lockstep
