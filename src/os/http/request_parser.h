#pragma once

#include "os/http/message.h"

namespace lockstep {

/// Head and body together.
inline constexpr size_t kMaxRequestBytes = 16 * 1024;

struct ParsedRequest {
  enum class State : std::uint8_t { kWhole, kIncomplete, kMalformed, kTooLarge };

  State state = State::kIncomplete;
  /// How much of the input a whole request took.
  size_t size = 0;
  bool keep_alive = false;
};

/// Reads the first request of `input` into `request`, all but its `peer`.
ParsedRequest parse_request(std::string_view input, HttpRequest& request);

}  // namespace lockstep
