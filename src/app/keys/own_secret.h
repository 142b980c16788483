#pragma once

// A secret that a node's owner has made, and its public half as one word that survives a mail. The
// node's key file then holds only a certificate, so a renewal replaces no secret.

#include <filesystem>

#include "core/crypto/public_half.h"

namespace lockstep {

std::filesystem::path secret_file_beside(std::filesystem::path key_file);

/// These throw std::runtime_error. No secret is ever replaced.
SecretSeed load_secret(const std::filesystem::path& file);
void save_secret(const std::filesystem::path& file, const SecretSeed& secret);

/// Nothing if there is none that can be read.
std::optional<SecretSeed> secret_beside(const std::filesystem::path& key_file);

std::string public_text(const PublicHalf& half);
/// Nothing if a letter is wrong or missing, or if nothing could be sealed to that key.
std::optional<PublicHalf> parse_public_text(std::string_view text);

/// Completes "must be ...".
inline constexpr std::string_view kPublicTextRule =
    "the whole key that `lockstep keys make` printed at that host";

}  // namespace lockstep
