#pragma once

// A LogMark lies beside a key, under the key's name with the ending `.begun`. Neither call throws.

#include <filesystem>

#include "core/control/log_mark.h"

namespace lockstep {

/// Nothing unless there is one of that set. One that cannot be read still shows that a log began.
std::optional<LogMark> mark_beside(std::filesystem::path key_file, const PublicKey& authority);

/// It does nothing in a folder that is only for reading, as many that hold keys are.
void leave_mark_beside(std::filesystem::path key_file, const PublicKey& authority,
                       const LogMark& mark);

}  // namespace lockstep
