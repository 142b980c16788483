// `report` reads the as-run record from disk. It needs neither a running node nor a secret key.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

void add_report_command(CLI::App& app);

}  // namespace lockstep
