#pragma once

// The relays and sources that were admitted by hand are listed beside the admitting key, and in
// each source's key file. The list needs no signature, since it only makes its own reader wait for
// them.

#include <filesystem>

#include "core/control/log_mark.h"

namespace lockstep {

/// Notes the key that was just saved to `file`, in whatever role. Returns the other sources' key
/// files that have changed, of those that are still where they were written. Throws
/// std::runtime_error.
std::vector<std::filesystem::path> list_server(std::filesystem::path admitting_key,
                                               const Credentials& key,
                                               const std::filesystem::path& file);

/// All that this folder knows of: by that list, by the plan's, and by the key files that an earlier
/// release has left in it. None if there is no such admitting key.
std::vector<KnownServer> servers_admitted_by(const std::filesystem::path& admitting_key,
                                             const PublicKey& authority);

}  // namespace lockstep
