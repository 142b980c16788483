#pragma once

namespace CLI {
class App;
}

namespace lockstep {

void add_switch_command(CLI::App& app);

}  // namespace lockstep
