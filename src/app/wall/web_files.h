#pragma once

#include <optional>
#include <string_view>

namespace lockstep {

/// A file of web/wall, as it was when the program was built.
std::optional<std::string_view> web_file(std::string_view name);

}  // namespace lockstep
