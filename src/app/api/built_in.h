#pragma once

#include <optional>
#include <string_view>

namespace lockstep {

/// A file of the site's page, or schemas.json, as it was when the program was built.
std::optional<std::string_view> built_in_file(std::string_view name);

}  // namespace lockstep
