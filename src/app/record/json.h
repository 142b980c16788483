#pragma once

#include <cmath>
#include <nlohmann/json.hpp>

#include "core/base/time.h"

namespace lockstep {

using Json = nlohmann::ordered_json;

/// Text from other nodes need not be valid UTF-8.
inline std::string json_text(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

inline double rounded(double value, double steps_per_unit = 1000) {
  return std::round(value * steps_per_unit) / steps_per_unit;
}

}  // namespace lockstep
