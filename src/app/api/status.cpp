#include "app/api/status.h"

#include "app/api/readings.h"
#include "app/api/scope.h"
#include "app/status/overview.h"
#include "app/status/status_client.h"

namespace lockstep::api {
namespace {

using enum ApiFailure::Status;

/// A port that does not answer keeps the feeds that it last had, as on the wall.
std::vector<PortView> ask_ports(ApiBackend& backend) {
  const std::vector<HostPort>& places = backend.settings.status_ports;
  const auto feeds_at = [&places](size_t port) {
    return fetch_feeds(resolve(places[port]).front(), ApiBackend::kWaitForStatus);
  };
  const LocalTime began = local_now();
  auto answers = backend.status_ports.ask(feeds_at);
  // The others' answers have grown old while one port was waited for in vain.
  if (local_now() >= began + ApiBackend::kWaitForStatus)
    answers = backend.status_ports.ask(feeds_at);
  std::vector<PortView> ports;
  for (size_t port = 0; port < places.size(); ++port) {
    std::optional<Json>& answer = answers[port];
    if (answer) backend.last_feeds[port].swap(*answer);
    ports.push_back({places[port].to_string(), backend.last_feeds[port], answer.has_value()});
  }
  return ports;
}

std::shared_ptr<const SourcesStatus> status_of_sources(ApiBackend& backend) {
  require_setting(backend.settings.status_ports, "status_ports");
  return backend.status.get([&] {
    std::vector<PortView> ports = ask_ports(backend);
    if (std::ranges::none_of(ports, &PortView::answers))
      throw ApiFailure(kUnavailable, "no source's status port answers");
    std::set<std::string> due;
    if (const std::optional<InForce> known = backend.log.last_known()) {
      for (const std::string& feed : known->table().feeds) {
        if (!known->decisions->is_off_air(feed, known->date)) due.insert(feed);
      }
    }
    Json overview = overview_json(ports, due);
    return SourcesStatus{std::move(ports), std::move(overview)};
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
  for (const char* key :
       {"state", "standing_by", "severity", "hosts", "hosts_delivering", "frames_played",
        "frames_missed", "unrecorded_seconds", "unknown_seconds", "outages"}) {
    row[key] = site.is_null() ? Json() : site.value(key, Json());
  }
  if (site.contains("next_match")) row["next_match"] = site.at("next_match");
  return row;
}

/// Two sources that are cut off from each other both lead, and each hears only its own sites.
const Json* as_seen_with(const std::string& site, const Json& feed,
                         const std::vector<PortView>& ports) {
  const auto hears_site = [&](const Json& view) {
    const Json& row = find_in(view.at("sites"), "name", site);
    return !row.is_null() && is_heard(row);
  };
  if (hears_site(feed)) return &feed;
  for (const PortView& port : ports) {
    const Json& other = find_in(port.feeds, "feed", feed.at("feed").get_ref<const std::string&>());
    if (port.answers && !other.is_null() && is_from_leader(other) && hears_site(other))
      return &other;
  }
  return &feed;
}

}  // namespace

HttpResponse show_status(const ApiCall& call) {
  const auto all = status_of_sources(call.backend);
  if (!call.token.is_limited()) return json_response(all->overview);
  std::vector<PortView> ports(1);
  for (const Json& feed : all->overview.at("feeds")) {
    if (call.token.covers(feed.at("feed").get<std::string>())) ports.front().feeds.push_back(feed);
  }
  for (const Json& address : all->overview.at("unreachable"))
    ports.push_back({.address = address, .answers = false});
  return json_response(overview_json(ports));
}

HttpResponse show_feed(const ApiCall& call) {
  const std::string name = call.text("feed");
  require_feed(call.token, name);
  const auto all = status_of_sources(call.backend);
  const Json& feed = find_in(all->overview.at("feeds"), "feed", name);
  if (feed.is_null() || feed.at("port").is_null())
    throw ApiFailure(all->overview.at("unreachable").empty() ? kNotFound : kUnavailable,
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
  const auto all = status_of_sources(call.backend);
  std::map<std::string, Json> rows;
  for (const auto& [name, periods] : rights) {
    if (name != kEvery) rows[name] = site_row(name, {}, {});
  }
  for (const Json& on_wall : all->overview.at("feeds")) {
    const Json& feed = *as_seen_with(site, on_wall, all->ports);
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
