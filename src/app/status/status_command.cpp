#include "app/status/status_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "app/config/applied_plan.h"
#include "app/record/print.h"
#include "app/status/overview.h"
#include "app/status/status_client.h"
#include "app/status/status_text.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

struct StatusOptions {
  std::vector<std::string> nodes;
  std::string feed;
  bool feeds = false;
  bool json = false;
  bool all = false;
};

Address port_of_file(const fs::path& file) {
  const Config config = read_running_config(file);
  Address address = config.status.listen.value_or(kDefaultStatusAddress);
  // A port that is open on every address is open on loopback.
  if (address.ip == Address{}.ip) address.ip = kDefaultStatusAddress.ip;
  const Json owner = fetch_status(address).at("node");
  if (owner == config.name()) return address;
  throw std::runtime_error(
      fmt::format("the status port {} belongs to {}; give {} a [status] listen address of its own",
                  address.to_string(), json_text(owner), config.name()));
}

Address port_of(const std::string& node) {
  const auto host = HostPort::parse(node);
  return host ? resolve(*host).front() : port_of_file(node);
}

Address only_port_of(const StatusOptions& options) {
  return options.nodes.empty() ? kDefaultStatusAddress : port_of(options.nodes.front());
}

Json overview_of(const std::vector<std::string>& nodes) {
  std::vector<PortView> ports;
  for (const std::string& node : nodes) {
    PortView& port = ports.emplace_back(PortView{node});
    try {
      port.feeds = fetch_feeds(port_of(node), 5s);
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "{}\n", error.what());
      port.answers = false;
    }
  }
  if (std::ranges::none_of(ports, &PortView::answers)) throw std::runtime_error("no node answers");
  return overview_json(ports);
}

Json status_of(const StatusOptions& options) {
  if (!options.feed.empty() && (options.nodes.size() > 1 || !is_valid_name(options.feed))) {
    throw std::runtime_error("--feed takes a feed's name, and one NODE");
  }
  if (options.nodes.size() > 1) return overview_of(options.nodes);
  const Address port = only_port_of(options);
  if (options.feeds) return fetch_status(port, "/feeds.json");
  if (!options.feed.empty()) return fetch_status(port, "/status.json?feed=" + options.feed);
  Json status = fetch_status(port);
  // A person should see every feed. A script gets the same keys however many there are.
  if (!options.json && status.value("has_other_feeds", false))
    return fetch_status(port, "/feeds.json");
  return status;
}

/// With `all`, each match that has more sites than are listed is asked after by itself.
Json board_at(const Address& port, bool all) {
  Json board = fetch_status(port, "/matches.json");
  for (Json& match : board.at("matches")) {
    if (!all || match.value("sites_found", size_t{0}) <= match.value("sites", Json()).size())
      continue;
    const std::string name = match.at("name");
    const Json whole = fetch_status(port, "/matches.json?match=" + name);
    for (const Json& other : whole.at("matches")) {
      if (other.at("name") == name) match = other;
    }
  }
  return board;
}

/// That of the one node, or of the first of several that leads a feed and has a plan.
Json board_of(const StatusOptions& options, const Json& status) {
  if (options.nodes.size() <= 1) return board_at(only_port_of(options), options.all);
  for (const Json& feed : status.at("feeds")) {
    if (!is_from_leader(feed)) continue;
    if (Json board = board_at(port_of(feed.at("port")), options.all); !board.at("plan").is_null())
      return board;
  }
  return {};
}

void show_status(const StatusOptions& options) {
  const Json status = status_of(options);
  if (options.json) return print(json_text(status, 2) + '\n');
  const Json board = board_of(options, status);
  print(status.contains("feeds") ? overview_text(status, options.all, board)
                                 : status_text(status, options.all, board));
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto view = std::make_shared<StatusOptions>();
  CLI::App* status =
      app.add_subcommand("status", "Show a running node; on a source, the whole cluster");
  status->add_option("NODE", view->nodes,
                     "The node's file, or HOST:PORT of its status port (default 127.0.0.1:7080). "
                     "Several show all their feeds together");
  CLI::Option* feed = status->add_option("--feed", view->feed, "Show this feed in full");
  status->add_flag("--feeds", view->feeds, "Show a line for each feed")->excludes(feed);
  status->add_flag("--json", view->json, "Print JSON");
  status->add_flag("--all", view->all, "Do not shorten long lists");
  status->callback([view] { show_status(*view); });
}

}  // namespace lockstep
