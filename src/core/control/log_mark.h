#pragma once

// What is known of a set's servers outside their state folders, and so outlives those.

#include "core/base/identity.h"
#include "core/base/log_rank.h"
#include "core/base/time.h"
#include "core/crypto/credentials.h"

namespace lockstep {

struct KnownServer {
  Role role = Role::kRelay;
  std::string name;
  /// The date of its latest key that is known, if any is.
  UtcTime issued{};

  auto operator<=>(const KnownServer&) const = default;
  static auto fields(auto& self) { return std::tie(self.role, self.name, self.issued); }
};

/// Keeps one of each name, with the later key. Returns whether that has changed the list.
bool add_server(std::vector<KnownServer>& servers, const KnownServer& server);

/// Says that the set's log has begun. Servers and commands leave it beside their keys, so that an
/// empty state folder does not pass for a new set, nor an old one for the latest. It needs no
/// signature, since it only makes a server wait.
struct LogMark {
  /// The servers that held the log.
  std::vector<KnownServer> servers;
  std::uint32_t generation = 0;
  bool has_rights = false;
  /// The hash of the entry that first named the log's keepers, and how far that log is confirmed.
  Digest beginning{};
  LogRank confirmed;

  bool operator==(const LogMark&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.servers, self.generation, self.has_rights, self.beginning, self.confirmed);
  }
};

}  // namespace lockstep
