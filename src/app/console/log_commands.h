#pragma once

namespace CLI {
class App;
}

namespace lockstep {

/// `history` and `keepers`.
void add_log_commands(CLI::App& app);

}  // namespace lockstep
