#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace lockstep {

void add_doctor_command(CLI::App& app);

}  // namespace lockstep
