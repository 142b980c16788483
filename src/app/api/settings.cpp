#include "app/api/settings.h"

#include "app/config/applied_plan.h"
#include "app/config/values.h"
#include "app/keys/key_file.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

fs::path path_in(const std::optional<Setting>& setting) {
  return setting ? setting->path().value_or("") : "";
}

template <class T>
std::vector<T> list_in(const std::optional<Setting>& setting, const auto& read) {
  std::vector<T> list;
  for (const Setting& item : setting ? setting->items() : std::vector<Setting>{}) {
    if (const std::optional<T> value = std::invoke(read, item)) list.push_back(*value);
  }
  return list;
}

/// A port that is open on every address is open on loopback.
HostPort reached_at(Address address) {
  if (address.ip == Address{}.ip || address.ip == Address::v4(0, 0).ip)
    address.ip = kDefaultStatusAddress.ip;
  return HostPort::parse(address.to_string()).value();
}

}  // namespace

ApiSettings read_api_settings(const fs::path& file) {
  Document document(file);
  Section top(document);
  const auto listen = top.require("listen", R"(":7443")");
  ApiSettings settings{
      .listen = (listen ? read_listen(*listen) : std::nullopt).value_or(HostPort{}),
      .certificate = path_in(top.require("certificate", R"("fullchain.pem")")),
      .certificate_key = path_in(top.require("certificate_key", R"("privkey.pem")")),
      .key = path_in(top.require("key", R"("api.operator-key")")),
      .state_dir = path_in(top.find("state_dir", R"("/var/lib/lockstep-api")")),
      .node = path_in(top.find("node", R"("node.toml")")),
      .plan = path_in(top.find("plan", R"("cup.toml")")),
      .servers = list_in<HostPort>(top.find("servers", R"(["relay.example.net:7000"])"), read_peer),
      .status_ports =
          list_in<HostPort>(top.find("status_ports", R"(["10.0.0.2:7080"])"), read_peer),
      .records =
          list_in<fs::path>(top.find("records", R"(["/var/lib/lockstep"])"), &Setting::path)};
  top.reject_unknown_keys();
  if (settings.node.empty() && settings.servers.empty())
    document.complain(0, "name a source's file as `node`, or some `servers`");
  document.throw_complaints();
  if (settings.state_dir.empty())
    settings.state_dir = (document.folder() / file.filename()).replace_extension(".state");
  return settings;
}

void ApiSettings::consult_node() {
  if (node.empty()) return;
  Config config = read_running_config(node);
  config.look_up_listen_names();
  if (config.role() == Role::kEdge)
    throw std::runtime_error(node.string() +
                             " is an edge's file; name a source's or a relay's as `node`");
  node_state_dir = config.state_dir;
  servers.insert(servers.begin(), reached_at(config.listen));
  servers.insert(servers.end(), config.join.begin(), config.join.end());
  // A relay sees only itself, and keeps no edge's record.
  is_node_a_source = config.role() == Role::kSource;
  if (!is_node_a_source) return;
  status_ports.insert(status_ports.begin(),
                      reached_at(config.status.listen.value_or(kDefaultStatusAddress)));
  status_ports.insert(status_ports.end(), config.status.others.begin(), config.status.others.end());
  records.insert(records.begin(), node);
}

Credentials ApiSettings::load_key() const {
  if (kind_of(key) == FileKind::kAdmittingKey) {
    throw std::runtime_error(
        "the API never holds the admitting key; list it in the plan's `operators`, and give it "
        "that key");
  }
  return std::get<Credentials>(load_signer(key));
}

}  // namespace lockstep
