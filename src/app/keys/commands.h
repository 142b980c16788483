#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// `keys new`, `keys admit`, `keys revoke` and `keys show`.
void add_key_commands(CLI::App& app);

}  // namespace lockstep
