#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// The commands that talk to a running node: `pin`, `ban`, `latency`, `off-air`, `revoke`, their
/// opposites, `controls`, `reload` and `drain`.
void add_control_commands(CLI::App& app);

}  // namespace lockstep
