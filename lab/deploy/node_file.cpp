#include "lab/deploy/node_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <fstream>

#include "app/keys/key_file.h"

namespace lockstep::lab {
namespace {

toml::table to_table(const StatusSettings& status) {
  toml::table table{{"listen", status.listen->to_string()}};
  toml::table monitors;
  for (const Monitor& monitor : status.monitors) monitors.insert(monitor.name, monitor.url);
  if (!monitors.empty()) table.insert("monitors", monitors);
  if (!status.players.empty()) table.insert("players", status.players.string());
  return table;
}

toml::table to_table(const NodeFile& file) {
  const NodeSettings& settings = file.settings;
  toml::table table{
      {"key", file.name + ".key"}, {"region", settings.region}, {"listen", file.listen}};
  toml::array join;
  for (const std::string& place : file.join) join.push_back(place);
  if (!join.empty()) table.insert("join", join);

  const auto mbps = [](double bps) { return fmt::format("{} Mbps", bps / 1e6); };
  if (settings.uplink_bps) table.insert("uplink", mbps(*settings.uplink_bps));
  if (settings.downlink_bps) table.insert("downlink", mbps(*settings.downlink_bps));
  if (settings.public_address) table.insert("public_address", settings.public_address->to_string());
  if (settings.site) table.insert("site", *settings.site);
  if (settings.trusted_clock) table.insert("trusted_clock", true);
  if (file.feed.standby) table.insert("standby", true);
  if (file.role == Role::kSource) {
    table.insert("input", file.feed_url);
    table.insert("latency", fmt::format("{} ms", to_ms(file.feed.latency)));
  }
  if (file.role == Role::kEdge) table.insert("outputs", toml::array{file.feed_url});
  if (file.status.listen) table.insert("status", to_table(file.status));
  if (file.viewers_listen) {
    table.insert(
        "viewers",
        toml::table{{"listen", file.viewers_listen->to_string()}, {"open", true}, {"threads", 1}});
  }
  return table;
}

}  // namespace

NodeFile describe_node(const World& world, NodeIndex node, const std::string& feed_url,
                       const std::function<std::string(NodeLine)>& place_of) {
  const NodeSpec& spec = world.nodes()[node];
  NodeFile file{.name = spec.name,
                .role = spec.role,
                .settings = world.settings(node, [](NodeLine) { return Address{}; }),
                .feed = world.feed_settings(node),
                .feed_url = feed_url};
  for (const NodeLine contact : world.contacts(node)) file.join.push_back(place_of(contact));
  return file;
}

void write_node(const std::filesystem::path& folder, const NodeFile& file,
                const Credentials& credentials) {
  save_credentials(folder / (file.name + ".key"), credentials);

  const std::filesystem::path path = folder / (file.name + ".toml");
  std::ofstream out(path);
  // With no flags, strings get the double quotes that the manual uses.
  out << toml::toml_formatter(to_table(file), toml::format_flags::none) << '\n' << std::flush;
  if (!out) throw std::runtime_error("cannot write " + path.string());
}

}  // namespace lockstep::lab
