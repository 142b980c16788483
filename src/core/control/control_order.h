#pragma once

#include "core/control/desk.h"

namespace lockstep {

/// What a control comes to, by whichever way it is ordered. If the request names no feed, it is for
/// those in `scope`. Beside the plan's feeds it may name those that sources are known to have
/// `published`.
///
/// Throws RefusedChange if nobody could obey it, since its end has passed or a name is unknown.
Change change_of_control(const FactMap& facts, const DeskRequest& request, UtcTime date,
                         const std::string& author, std::span<const std::string> scope,
                         std::span<const std::string> published);

}  // namespace lockstep
