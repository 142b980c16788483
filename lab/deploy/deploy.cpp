#include "lab/deploy/deploy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "app/config/config.h"
#include "app/keys/key_file.h"
#include "lab/deploy/node_file.h"
#include "os/net/os_clock.h"

namespace lockstep::lab {
namespace {

constexpr Duration kKeyLife = 24h * 365;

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

Authority authority_in(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / "feed.admitting-key";
  if (!exists(path))
    save_authority(path, {.feed = std::string(kMainFeed), .secret = random_seed()});
  return load_authority(path);
}

}  // namespace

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

void deploy(const World& world, const std::vector<Places>& places,
            const std::filesystem::path& folder) {
  create_directories(folder);
  const Authority authority = authority_in(folder);
  const UtcTime now = utc_now();
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const Role role = world.nodes()[node].role;
    const auto url_of = [role](size_t feed) {
      Address address = *Address::parse(role == Role::kSource ? kDeployedInput : kDeployedOutput);
      address.port += feed;
      return "udp://" + address.to_string();
    };
    NodeFile file = describe_node(world, node, url_of, [&](NodeIndex other) {
      std::vector<std::string> texts;
      for (const HostPort& place : places[other]) texts.push_back(place.to_string());
      return texts;
    });
    file.listen = listen_for(places[node]);
    for (const HostPort& place : places[node]) {
      if (places[node].size() > 1) file.lines.emplace_back(place.host, "");
    }
    if (role == Role::kSource) file.rights = world.rights(authority, now);
    write_node(folder, file, world.admit(authority, node, random_seed(), now, now + kKeyLife));
  }
}

}  // namespace lockstep::lab
