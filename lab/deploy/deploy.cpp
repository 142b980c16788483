#include "lab/deploy/deploy.h"

#include <fmt/format.h>

#include <map>
#include <set>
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

/// Nodes without a port take the usual one, or the next that is free on their host.
void assign_ports(std::vector<HostPort>& places) {
  std::set<std::string> taken;
  for (const HostPort& place : places) {
    if (place.port != 0 && !taken.insert(place.to_string()).second) {
      throw std::runtime_error("two nodes are given the address " + place.to_string());
    }
  }
  for (HostPort& place : places) {
    if (place.port != 0) continue;
    place.port = kDefaultPort;
    while (!taken.insert(place.to_string()).second) ++place.port;
  }
}

/// A machine's public address may not be one that it can bind, so a node listens on all of them.
/// Loopback addresses, though, stand for several machines on one.
std::string listen_for(const HostPort& place) {
  const bool loopback = place.numeric() && (place.host.starts_with("127.") || place.host == "::1");
  return loopback ? place.to_string() : fmt::format(":{}", place.port);
}

Authority authority_in(const std::filesystem::path& folder) {
  const std::filesystem::path path = folder / "feed.admitting-key";
  if (!exists(path)) save_authority(path, {.feed = "feed", .secret = random_seed()});
  return load_authority(path);
}

}  // namespace

std::vector<HostPort> read_hosts(const World& world, std::istream& lines,
                                 const std::string& file_name) {
  std::map<std::string, HostPort> listed;
  size_t number = 0;
  for (std::string line; std::getline(lines, line);) {
    const auto mistake = [&, at = ++number](std::string_view what) {
      return std::runtime_error(fmt::format("{}:{}: {}", file_name, at, what));
    };
    if (line.starts_with("\xef\xbb\xbf")) line.erase(0, 3);
    std::istringstream text(line.substr(0, line.find('#')));
    const std::vector<std::string> words{std::istream_iterator<std::string>(text), {}};
    if (words.empty()) continue;
    const auto place = words.size() == 2 ? parse_place(words[1]) : std::nullopt;
    if (!place)
      throw mistake("expected NAME ADDRESS, as in `source 192.0.2.1` or `source host:7000`");
    if (!listed.emplace(words[0], *place).second) throw mistake(words[0] + " is listed twice");
  }

  std::vector<HostPort> places;
  for (const NodeSpec& node : world.nodes()) {
    if (!listed.contains(node.name)) {
      throw std::runtime_error(fmt::format("{}: add a line `{} ADDRESS`", file_name, node.name));
    }
    places.push_back(listed[node.name]);
  }
  assign_ports(places);
  return places;
}

void deploy(const World& world, const std::vector<HostPort>& places,
            const std::filesystem::path& folder) {
  create_directories(folder);
  const Authority authority = authority_in(folder);
  const UtcTime now = utc_now();
  for (NodeIndex node = 0; node < world.size(); ++node) {
    const Role role = world.nodes()[node].role;
    const std::string url =
        fmt::format("udp://{}", role == Role::kSource ? kDeployedInput : kDeployedOutput);
    NodeFile file = describe_node(world, node, url,
                                  [&](NodeLine other) { return places[other.node].to_string(); });
    file.listen = listen_for(places[node]);
    write_node(folder, file, authority.admit(file.name, role, random_seed(), now, now + kKeyLife));
  }
}

}  // namespace lockstep::lab
