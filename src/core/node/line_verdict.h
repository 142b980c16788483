#pragma once

// Only a running node can measure its line, so it alone judges that, in its troubles. The doctor
// and the wall know its verdict by these words, and pass it on.

#include <string_view>

namespace lockstep {

inline constexpr std::string_view kTooThinFor = "is too thin for";
inline constexpr std::string_view kHasGivenWay = "the feed has given way to others";

constexpr bool tells_of_giving_way(std::string_view trouble) {
  return trouble.find(kHasGivenWay) != std::string_view::npos;
}

constexpr bool tells_of_thin_line(std::string_view trouble) {
  return tells_of_giving_way(trouble) || trouble.find(kTooThinFor) != std::string_view::npos;
}

}  // namespace lockstep
