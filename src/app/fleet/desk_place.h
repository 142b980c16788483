#pragma once

#include "app/console/visit.h"
#include "app/keys/key_file.h"

namespace lockstep {

/// Where a command reaches the set, and with which key.
struct DeskPlace {
  Signer signer;
  std::vector<HostPort> servers;

  /// `where` is a plan, a node's file or a server's HOST:PORT. Without a `key`, one is looked for
  /// beside that file. Throws std::runtime_error.
  static DeskPlace find(const std::string& where, const std::string& key);
};

}  // namespace lockstep
