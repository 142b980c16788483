#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

/// `statement` and `verify`.
void add_statement_commands(CLI::App& app);

}  // namespace lockstep
