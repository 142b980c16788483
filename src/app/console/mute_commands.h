#pragma once

namespace CLI {
class App;
}

namespace lockstep {

/// `mute` and `unmute`.
void add_mute_commands(CLI::App& app);

}  // namespace lockstep
