#pragma once

// A node file may hold passphrases and tokens, and an editor saves it readable by every user.

#include <filesystem>
#include <optional>

#include "core/base/event.h"

namespace lockstep {

/// Takes other users' rights away from a node file that holds a secret, and returns a warning if it
/// did. Throws std::runtime_error, with the cure, if this process may not.
[[nodiscard]] std::optional<Event> keep_secrets_private(const std::filesystem::path& file);

}  // namespace lockstep
