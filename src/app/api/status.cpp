#include "app/api/status.h"

#include <future>

#include "app/api/readings.h"
#include "app/api/scope.h"
#include "app/status/overview.h"
#include "app/status/status_client.h"

namespace lockstep::api {
namespace {

using enum ApiFailure::Status;

PortView view_of(const HostPort& port) {
  try {
    return {port.to_string(), fetch_feeds(resolve(port).front(), 3s)};
  } catch (const std::runtime_error&) {
    return {.address = port.to_string(), .answers = false};
  }
}

std::shared_ptr<const Json> overview(ApiBackend& backend) {
  require_setting(backend.settings.status_ports, "status_ports");
  return backend.overview.get([&] {
    std::vector<std::future<PortView>> answers;
    for (const HostPort& port : backend.settings.status_ports)
      answers.push_back(std::async(view_of, port));
    std::vector<PortView> ports;
    for (auto& answer : answers) ports.push_back(answer.get());
    if (std::ranges::none_of(ports, &PortView::answers))
      throw ApiFailure(kUnavailable, "no source's status port answers");
    return overview_json(ports);
  });
}

/// Null if the list has none.
const Json& find_in(const Json& list, const char* key, const std::string& name) {
  static const Json kNone;
  for (const Json& row : list) {
    if (row.at(key).get_ref<const std::string&>() == name) return row;
  }
  return kNone;
}

/// Only the keys that are named here reach a site, whatever the wall may come to show.
Json site_row(const std::string& name, const Json& feed, const Json& site) {
  Json row{{"feed", name}};
  row["feed_state"] = feed.is_null() ? Json() : feed.at("state");
  row["counted_since"] = site.is_null() ? Json() : feed.value("counted_since", Json());
  for (const char* key : {"state", "severity", "hosts", "hosts_delivering", "frames_played",
                          "frames_missed", "unrecorded_seconds", "outages"}) {
    row[key] = site.is_null() ? Json() : site.value(key, Json());
  }
  return row;
}

}  // namespace

HttpResponse show_status(const ApiCall& call) {
  const auto all = overview(call.backend);
  if (!call.token.is_limited()) return json_response(*all);
  std::vector<PortView> ports(1);
  for (const Json& feed : all->at("feeds")) {
    if (call.token.covers(feed.at("feed").get<std::string>())) ports.front().feeds.push_back(feed);
  }
  for (const Json& address : all->at("unreachable"))
    ports.push_back({.address = address, .answers = false});
  return json_response(overview_json(ports));
}

HttpResponse show_feed(const ApiCall& call) {
  const std::string name = call.text("feed");
  require_feed(call.token, name);
  const auto all = overview(call.backend);
  const Json& feed = find_in(all->at("feeds"), "feed", name);
  if (feed.is_null())
    throw ApiFailure(all->at("unreachable").empty() ? kNotFound : kUnavailable,
                     "no source that answers has a feed named " + name);
  const HostPort port = HostPort::parse(feed.at("port").get<std::string>()).value();
  Json status = failing_as(kUnavailable, [&] {
    return fetch_status(resolve(port).front(), "/status.json?feed=" + name);
  });
  // The monitors' addresses hold viewers' tokens.
  for (const char* key : {"monitors", "monitors_withheld", "has_other_feeds"}) status.erase(key);
  return json_response(status);
}

HttpResponse show_site(const ApiCall& call) {
  const std::string site = required_site_in(call);
  const auto rights = rights_of_site(*call.backend.log.in_force(), site, call.token);
  const auto all = overview(call.backend);
  std::map<std::string, Json> rows;
  for (const auto& [name, periods] : rights) {
    if (name != kEvery) rows[name] = site_row(name, {}, {});
  }
  for (const Json& feed : all->at("feeds")) {
    const std::string name = feed.at("feed");
    const Json& own = find_in(feed.at("sites"), "name", site);
    if (rights.contains(name) || (rights.contains(std::string(kEvery)) && !own.is_null()))
      rows[name] = site_row(name, feed, own);
  }
  Json feeds = Json::array();
  for (auto& [name, row] : rows) feeds.push_back(std::move(row));
  return json_response({{"site", site}, {"feeds", feeds}});
}

}  // namespace lockstep::api
