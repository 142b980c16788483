#pragma once

#include <string>

#include "app/program/log_queue.h"

namespace lockstep {

// Each gives one line with its newline, whatever bytes the event holds.

std::string format_json(const LogEntry& entry);
std::string format_text(const LogEntry& entry);

}  // namespace lockstep
