#pragma once

#include "core/base/time.h"

namespace lockstep {

/// An edge plays no frame that is due so near the end of its right, and may then let go of the
/// feed. Its host reviews the rights that often, and so leaves before any supplier turns it away.
inline constexpr Duration kLetGoBefore = 100ms;

}  // namespace lockstep
