#include "app/program/log_format.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "core/base/utc_text.h"

namespace lockstep {
namespace {

std::string_view level(Severity severity) {
  if (severity == Severity::kInfo) return "info";
  return severity == Severity::kWarning ? "warning" : "error";
}

std::string json(const Event::Value& value) {
  return std::visit([](const auto& held) { return nlohmann::json(held); }, value)
      .dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

std::string format_json(const LogEntry& entry) {
  const Event& event = entry.event;
  std::string line = fmt::format(R"({{"event": "{}")", event.name);
  for (const auto& [key, value] : event.fields) {
    line += fmt::format(R"(, "{}": {})", key, json(value));
  }
  return line +
         fmt::format(R"(, "time": "{}", "level": "{}", "message": {}}})", utc_text(entry.date),
                     level(event.severity), json(event.message)) +
         '\n';
}

std::string format_text(const LogEntry& entry) {
  const Event& event = entry.event;
  std::string line = fmt::format("{} {:7} {}: {}", utc_text(entry.date), level(event.severity),
                                 event.name, event.message);
  for (const auto& [key, value] : event.fields) line += fmt::format(" {}={}", key, json(value));
  // A peer's name must not be able to start a line or steer the terminal.
  std::ranges::replace_if(line, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
  return line + '\n';
}

}  // namespace lockstep
