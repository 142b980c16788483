#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// `status` and `report`.
void add_ops_commands(CLI::App& app);

}  // namespace lockstep
