#pragma once

#include <map>
#include <string_view>

namespace lockstep {

/// The watch page and its scripts, by the names under which they are served.
const std::map<std::string_view, std::string_view>& watch_files();

}  // namespace lockstep
