#pragma once

#include <functional>
#include <memory>

#include "core/base/event.h"

namespace CLI {
class App;
}

namespace lockstep {

/// `lockstep api`. The server reports to the log that `open_log` gives it.
void add_api_commands(CLI::App& app, const std::function<std::unique_ptr<EventSink>()>& open_log);

}  // namespace lockstep
