#pragma once

#include <optional>
#include <set>
#include <string_view>

namespace lockstep {

/// The one of `known` that `word` may be a slip for.
std::optional<std::string_view> nearest_word(std::string_view word,
                                             const std::set<std::string_view>& known);

}  // namespace lockstep
