#pragma once

#include <nlohmann/json.hpp>
#include <sstream>
#include <string>
#include <vector>

namespace lockstep::lab {

/// The lines of an edge's JSON log that tell of frames which it, or one of its outputs, missed.
inline std::vector<std::string> logged_gaps(const std::string& log) {
  std::vector<std::string> gaps;
  std::istringstream lines(log);
  for (std::string line; std::getline(lines, line);) {
    auto entry = nlohmann::json::parse(line, nullptr, false);
    if (!entry.is_object()) continue;
    const bool is_gap = entry["event"] == "gap" || entry["event"] == "output_gap";
    // What an edge passes over before its first frame is logged as information.
    if (is_gap && entry["level"] != "info") gaps.push_back(line);
  }
  return gaps;
}

}  // namespace lockstep::lab
