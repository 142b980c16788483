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
  const Address port =
      options.nodes.empty() ? kDefaultStatusAddress : port_of(options.nodes.front());
  if (options.feeds) return fetch_status(port, "/feeds.json");
  if (!options.feed.empty()) return fetch_status(port, "/status.json?feed=" + options.feed);
  Json status = fetch_status(port);
  // A person should see every feed. A script gets the same keys however many there are.
  if (!options.json && status.value("has_other_feeds", false))
    return fetch_status(port, "/feeds.json");
  return status;
}

void show_status(const StatusOptions& options) {
  const Json status = status_of(options);
  print(options.json               ? json_text(status, 2) + '\n'
        : status.contains("feeds") ? overview_text(status, options.all)
                                   : status_text(status, options.all));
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
