// `status` asks a running node's status port. It needs neither the feed's port nor a secret key.
#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

void add_status_command(CLI::App& app);

}  // namespace lockstep
