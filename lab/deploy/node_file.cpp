#include "lab/deploy/node_file.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <fstream>
#include <sstream>

#include "app/keys/key_file.h"

namespace lockstep::lab {
namespace {

toml::table to_table(const StatusSettings& status) {
  toml::table table{{"listen", status.listen->to_string()}};
  toml::table monitors;
  for (const Monitor& monitor : status.monitors) monitors.insert(monitor.name, monitor.url);
  if (!monitors.empty()) table.insert("monitors", monitors);
  return table;
}

void add_rates(const auto& settings, toml::table& table) {
  const auto mbps = [](double bps) { return fmt::format("{} Mbps", bps / 1e6); };
  if (settings.uplink_bps) table.insert("uplink", mbps(*settings.uplink_bps));
  if (settings.downlink_bps) table.insert("downlink", mbps(*settings.downlink_bps));
}

toml::table to_table(const NodeFile& file) {
  toml::table table = host_table(file);
  table.insert("key", file.name + ".key");
  add_list(table, "join", file.join);
  add_list(table, "priority", file.priority);
  if (!file.rights.empty()) table.insert("rights", file.name + ".rights");
  toml::table extra_feeds;
  for (const auto& [name, url] : file.feeds) {
    toml::table& feed = name == kMainFeed
                            ? table
                            : *extra_feeds.emplace<toml::table>(name).first->second.as_table();
    if (file.role == Role::kEdge) {
      feed.insert("outputs", toml::array{url});
      continue;
    }
    feed.insert("input", url);
    feed.insert("latency", fmt::format("{} ms", to_ms(file.feed.latency)));
    if (file.feed.standby) feed.insert("standby", true);
  }
  if (!extra_feeds.empty()) table.insert("feeds", extra_feeds);
  if (!file.slate.empty()) table.insert("slate", file.slate);
  if (!file.channel.empty())
    table.insert("channel", toml::table{{"outputs", file.channel}, {"feed", kMainFeed}});
  if (file.status.listen) table.insert("status", to_table(file.status));
  if (file.viewers_listen) {
    table.insert(
        "viewers",
        toml::table{{"listen", file.viewers_listen->to_string()}, {"open", true}, {"threads", 1}});
  }
  return table;
}

}  // namespace

void add_list(toml::table& table, std::string_view key, const std::vector<std::string>& list) {
  toml::array items;
  for (const std::string& item : list) items.push_back(item);
  if (!items.empty()) table.insert(key, items);
}

toml::table host_table(const NodeFile& file) {
  const NodeSettings& settings = file.settings;
  toml::table table{{"region", settings.region}, {"listen", file.listen}};
  add_rates(settings, table);
  toml::array lines;
  for (const auto& [address, public_address] : file.lines) {
    toml::table line{{"name", fmt::format("line-{}", lines.size())}, {"address", address}};
    if (!public_address.empty()) line.insert("public_address", public_address);
    if (lines.size() < settings.lines.size()) add_rates(settings.lines[lines.size()], line);
    lines.push_back(std::move(line));
  }
  if (!lines.empty()) table.insert("lines", lines);
  if (settings.public_address) table.insert("public_address", settings.public_address->to_string());
  if (settings.site) table.insert("site", *settings.site);
  if (settings.trusted_clock) table.insert("trusted_clock", true);
  return table;
}

NodeFile describe_node(const World& world, NodeIndex node,
                       const std::function<std::string(size_t feed)>& url_of,
                       const std::function<std::vector<std::string>(NodeIndex)>& places_of) {
  const NodeSpec& spec = world.nodes()[node];
  NodeFile file{.name = spec.name,
                .role = spec.role,
                .settings = world.settings(node, [](NodeLine) { return Address{}; }),
                .feed = world.feed_settings(node).front(),
                .priority = world.priority()};
  for (const NodeLine contact : world.contacts(node)) {
    if (contact.line == 0) std::ranges::move(places_of(contact.node), back_inserter(file.join));
  }
  for (size_t feed = 0; feed < world.feeds() && spec.role != Role::kRelay; ++feed) {
    if (world.may_have(node, feed)) file.feeds.emplace_back(world.feed_name(feed), url_of(feed));
  }
  return file;
}

std::string toml_of(const NodeFile& file) {
  std::ostringstream text;
  // With no flags, strings get the double quotes that the manual uses.
  text << toml::toml_formatter(to_table(file), toml::format_flags::none) << '\n';
  return text.str();
}

void write_node(const std::filesystem::path& folder, const NodeFile& file,
                const Credentials& credentials) {
  save_credentials(folder / (file.name + ".key"), credentials);
  if (!file.rights.empty()) save_rights(folder / (file.name + ".rights"), file.rights);

  const std::filesystem::path path = folder / (file.name + ".toml");
  std::ofstream out(path);
  out << toml_of(file) << std::flush;
  if (!out) throw std::runtime_error("cannot write " + path.string());
}

}  // namespace lockstep::lab
