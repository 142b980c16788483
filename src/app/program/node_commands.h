#pragma once

#include <CLI/App.hpp>

namespace lockstep {

/// `run` and `check`.
void add_node_commands(CLI::App& app);

}  // namespace lockstep
