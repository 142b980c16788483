#pragma once

// A plan's tables refer to each other by name, and a slip in one must not pass for a new thing.

#include "app/config/document.h"

namespace lockstep {

/// Complains unless `name` is one of `known`. `what` is a noun, such as "feed".
bool check_known(const Setting& place, const std::string& name, std::string_view what,
                 const std::vector<std::string>& known);

/// A list of one or more of `known`, each once. It complains of any others, and leaves them out.
std::vector<std::string> read_names(const Setting& setting, std::string_view what,
                                    const std::vector<std::string>& known);

/// Whether one letter more, less, wrong or out of turn makes one name of the other. Digits and
/// short words are left out: "zone-b" is no slip for "zone-a", nor "eu" for "au".
[[nodiscard]] bool is_slip(std::string_view one, std::string_view other);

[[nodiscard]] bool contains(const std::vector<std::string>& names, std::string_view name);

}  // namespace lockstep
