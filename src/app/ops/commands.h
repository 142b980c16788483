// The commands that only look: `status` asks a running node's status port, and `report` reads the
// as-run record from disk. Neither needs the feed's port or a secret key.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// `status` and `report`.
void add_ops_commands(CLI::App& app);

}  // namespace lockstep
