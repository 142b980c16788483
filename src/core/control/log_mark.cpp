#include "core/control/log_mark.h"

#include <algorithm>

namespace lockstep {
namespace {

constexpr size_t kMostServers = 2000;

}  // namespace

bool add_server(std::vector<KnownServer>& servers, const KnownServer& server) {
  const auto known = std::ranges::find(servers, server.name, &KnownServer::name);
  if (known != servers.end()) {
    if (known->issued >= server.issued) return false;
    *known = server;
    return true;
  }
  if (servers.size() >= kMostServers || !is_valid_name(server.name)) return false;
  servers.push_back(server);
  return true;
}

}  // namespace lockstep
