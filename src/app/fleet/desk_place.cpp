#include "app/fleet/desk_place.h"

#include "app/config/applied_plan.h"
#include "app/config/document.h"
#include "app/console/log_client.h"
#include "app/plan/rollout.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

DeskPlace beside_node(const std::string& file, fs::path key) {
  const Config config = read_running_config(file);
  if (key.empty()) {
    key = config.key_file.parent_path() / (config.credentials.certificate.feed + ".admitting-key");
    if (!exists(key)) throw std::runtime_error("to reach another host, name a key with --key");
  }
  DeskPlace place{load_signer(key), config.join};
  if (config.role() != Role::kEdge) {
    const bool any = config.listen.ip == Address{}.ip || config.listen.ip == Address::v4(0, 0).ip;
    const Address own = any ? Address::v4(INADDR_LOOPBACK, config.listen.port) : config.listen;
    place.servers.push_back(HostPort::parse(own.to_string()).value());
  }
  return place;
}

}  // namespace

DeskPlace DeskPlace::find(const std::string& where, const std::string& key) {
  if (!is_node_file(where)) {
    const std::optional<HostPort> server = HostPort::parse(where);
    if (!server) throw std::runtime_error(where + " is no plan, node's file or HOST:PORT");
    if (key.empty())
      throw std::runtime_error("to reach a server by its address, name a key with --key");
    return {load_signer(key), {*server}};
  }
  Document document(where);
  if (!document.root().contains("sources")) return beside_node(where, key);
  const Plan plan = read_plan(document);
  return {load_signer(key.empty() ? key_beside(layout_of(plan, where, {}), document.folder())
                                  : fs::path(key)),
          servers_of(plan)};
}

}  // namespace lockstep
