#pragma once

#include "core/control/desk.h"

namespace lockstep {

/// What a control comes to, by whichever way it is ordered. A source gives its `own_feeds`, and
/// acts on those if the request names none. Any other signer then acts on the whole set.
///
/// Throws RefusedChange if nobody could obey it, since its end has passed or the plan lacks a name.
Change change_of_control(const FactMap& facts, const DeskRequest& request, UtcTime date,
                         const std::string& author, std::span<const std::string> own_feeds = {});

}  // namespace lockstep
