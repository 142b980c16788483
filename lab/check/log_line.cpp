#include "lab/check/log_line.h"

#include <nlohmann/json.hpp>

namespace lockstep::lab {
namespace {

std::uint64_t number_in(const Event& event, std::string_view key) {
  if (const auto* value = event.field<std::uint64_t>(key)) return *value;
  const auto* value = event.field<std::int64_t>(key);
  return value != nullptr ? *value : 0;
}

std::string text_in(const Event& event, std::string_view key) {
  const auto* value = event.field<std::string>(key);
  return value != nullptr ? *value : "";
}

std::uint64_t number_in(const nlohmann::json& line, const char* key) {
  return line.contains(key) && line[key].is_number_unsigned() ? line[key].get<std::uint64_t>() : 0;
}

std::string text_in(const nlohmann::json& line, const char* key) {
  return line.contains(key) && line[key].is_string() ? line[key].get<std::string>() : "";
}

LogLine read_fields(const auto& from, std::string_view event, bool warning,
                    std::string_view message) {
  return {.event = std::string(event),
          .warning = warning,
          .message = std::string(message),
          .epoch = number_in(from, "epoch"),
          .first = std::max(number_in(from, "first"), number_in(from, "number")),
          .last = number_in(from, "last"),
          .cause = text_in(from, "cause"),
          .name = text_in(from, "name"),
          .feed = text_in(from, "feed")};
}

}  // namespace

LogLine LogLine::from(const Event& event) {
  return read_fields(event, event.name, event.severity != Severity::kInfo, event.message);
}

std::optional<LogLine> LogLine::parse(std::string_view json) {
  const auto line = nlohmann::json::parse(json, nullptr, false);
  if (text_in(line, "event").empty()) return std::nullopt;
  const std::string level = text_in(line, "level");
  return read_fields(line, text_in(line, "event"), level == "warning" || level == "error",
                     text_in(line, "message"));
}

}  // namespace lockstep::lab
