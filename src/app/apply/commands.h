#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}  // namespace CLI

namespace lockstep {

void add_apply_command(CLI::App& app);

}  // namespace lockstep
