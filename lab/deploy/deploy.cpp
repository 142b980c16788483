#include "lab/deploy/deploy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "app/config/config.h"
#include "lab/deploy/node_file.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

/// Port 0 if `text` has none.
std::optional<HostPort> parse_place(const std::string& text) {
  if (auto place = HostPort::parse(text)) return place->host.empty() ? std::nullopt : place;
  auto place = HostPort::parse(text + ":1");
  if (!place && Address::parse("[" + text + "]:1")) place = HostPort{.host = text};
  if (place) place->port = 0;
  return place;
}

bool is_loopback(const HostPort& place) {
  return place.numeric() && (place.host.starts_with("127.") || place.host == "::1");
}

/// A node with two lines listens on every address, and so meets all others on a loopback address.
bool clash(const Places& one, const Places& other) {
  if (one[0].port != other[0].port) return false;
  if (one.size() + other.size() > 2 && is_loopback(one[0]) && is_loopback(other[0])) return true;
  return std::ranges::find_first_of(one, other) != one.end();
}

/// Nodes without a port take the usual one, or the next that is free on their host.
void assign_ports(std::vector<Places>& nodes) {
  const auto is_taken = [&](const Places& own) {
    return std::ranges::any_of(
        nodes, [&](const Places& other) { return &other != &own && clash(own, other); });
  };
  for (const Places& own : nodes) {
    if (own[0].port != 0 && is_taken(own)) {
      throw std::runtime_error("two nodes are given the address " + own[0].to_string());
    }
  }
  for (Places& own : nodes) {
    if (own[0].port != 0) continue;
    for (std::uint16_t port = kDefaultPort; own[0].port == 0 || is_taken(own); ++port) {
      for (HostPort& place : own) place.port = port;
    }
  }
}

/// A machine's public address may not be one that it can bind, so a node listens on all of them.
/// Loopback addresses, though, stand for several machines on one.
std::string listen_for(const Places& own) {
  return own.size() == 1 && is_loopback(own[0]) ? own[0].to_string()
                                                : fmt::format(":{}", own[0].port);
}

/// Throws what is wrong with `words`, which are NAME and one or two addresses.
Places parse_places(const std::vector<std::string>& words) {
  Places places;
  for (size_t i = 1; i < words.size(); ++i) {
    if (const auto place = parse_place(words[i])) places.push_back(*place);
  }
  if (places.empty() || places.size() > kMostLines || places.size() + 1 != words.size()) {
    throw std::invalid_argument(
        "expected NAME ADDRESS, as in `source 192.0.2.1` or `source host:7000`");
  }
  if (places.size() == 1) return places;
  if (!places[0].numeric() || !places[1].numeric() || places[0].host == places[1].host) {
    throw std::invalid_argument("two lines need two different IP addresses");
  }
  const std::uint16_t port = std::max(places[0].port, places[1].port);
  for (HostPort& place : places) {
    if (place.port != 0 && place.port != port)
      throw std::invalid_argument("two lines share one port");
    place.port = port;
  }
  return places;
}

std::string url_of(std::string_view first_place, size_t feed) {
  return "udp://" + deployed_address(first_place, feed).to_string();
}

toml::table host_in_plan(const World& world, NodeIndex node, const Places& places) {
  NodeFile file;
  file.settings = world.settings(node, [](NodeLine) { return Address{}; });
  file.listen = listen_for(places);
  // The scenario's own addresses mean nothing on other machines.
  file.settings.public_address.reset();
  toml::array addresses;
  for (const HostPort& place : places) {
    addresses.push_back(place.to_string());
    if (places.size() > 1) file.lines.emplace_back(place.host, "");
  }
  toml::table host = host_table(file);
  host.insert("address", addresses);
  if (world.nodes()[node].role != Role::kEdge) return host;
  toml::array takes;
  for (size_t feed = 0; feed < world.feeds(); ++feed) {
    if (world.may_have(node, feed)) takes.push_back(world.feed_name(feed));
  }
  host.insert("takes", takes);
  return host;
}

/// The plan that an operator would write for `world`.
toml::table plan_of(const World& world, const std::vector<Places>& places) {
  std::map<Role, toml::table> hosts;
  toml::array sources;
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const NodeSpec& spec = world.nodes()[node];
    hosts[spec.role].insert(spec.name, host_in_plan(world, node, places[node]));
    if (spec.role == Role::kSource) sources.push_back(spec.name);
  }
  toml::table feeds;
  toml::array rights;
  for (size_t feed = 0; feed < world.feeds(); ++feed) {
    feeds.insert(world.feed_name(feed),
                 toml::table{{"sources", sources},
                             {"input", url_of(kDeployedInput, feed)},
                             {"outputs", toml::array{url_of(kDeployedOutput, feed)}}});
    std::set<std::string> regions;
    for (NodeIndex node = 0; node < world.size(); ++node) {
      const NodeSpec& spec = world.nodes()[node];
      if (spec.role != Role::kEdge || !world.may_have(node, feed)) continue;
      regions.emplace(feed == 0 ? kEvery : world.scenario().regions[spec.region].name);
    }
    toml::array to;
    for (const std::string& region : regions) to.push_back(region);
    if (!to.empty()) rights.push_back(toml::table{{"feeds", world.feed_name(feed)}, {"to", to}});
  }
  toml::table plan{{"name", kMainFeed},
                   {"latency", fmt::format("{} ms", to_ms(world.scenario().latency))},
                   {"feeds", feeds},
                   {"sources", hosts[Role::kSource]},
                   {"relays", hosts[Role::kRelay]},
                   {"edges", hosts[Role::kEdge]}};
  if (world.feeds() > 1) plan.insert("rights", rights);
  add_list(plan, "priority", world.priority());
  return plan;
}

}  // namespace

Address deployed_address(std::string_view first_place, size_t feed) {
  Address address = *Address::parse(first_place);
  address.port += feed;
  return address;
}

std::vector<Places> read_hosts(const World& world, std::istream& lines,
                               const std::string& file_name) {
  std::map<std::string, Places> listed;
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    const auto mistake = [&, at = ++number](std::string_view what) {
      return std::runtime_error(fmt::format("{}:{}: {}", file_name, at, what));
    };
    if (line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    std::istringstream text(line.substr(0, line.find('#')));
    const std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
    if (words.empty()) continue;
    try {
      if (!listed.emplace(words[0], parse_places(words)).second) {
        throw mistake(words[0] + " is listed twice");
      }
    } catch (const std::invalid_argument& error) {
      throw mistake(error.what());
    }
  }

  std::vector<Places> places;
  for (const NodeSpec& node : world.nodes()) {
    if (!listed.contains(node.name)) {
      throw std::runtime_error(fmt::format("{}: add a line `{} ADDRESS`", file_name, node.name));
    }
    if (places.emplace_back(listed[node.name]).size() < node.lines) {
      throw std::runtime_error(
          fmt::format("{}: {} has two lines; add its second address", file_name, node.name));
    }
  }
  assign_ports(places);
  return places;
}

Rollout deploy(const World& world, const std::vector<Places>& places,
               const std::filesystem::path& folder) {
  std::ostringstream text;
  text << plan_of(world, places);
  Document document("the scenario's plan", text.str());
  const Plan plan = read_plan(document);
  create_directories(folder);
  return roll_out(plan,
                  {.admitting_key = folder / "feed.admitting-key",
                   .stem_of = [&](const std::string& host) { return folder / host; }},
                  utc_now(), Writing::kFiles);
}

}  // namespace lockstep::lab
