#pragma once

#include "core/crypto/credentials.h"

namespace lockstep {

/// See Credentials::sources_secret.
inline SecretSeed sources_secret_of(const Authority& key) {
  return keyed_digest(key.secret, bytes_of("lockstep secret of the sources"));
}

}  // namespace lockstep
