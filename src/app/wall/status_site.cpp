#include "app/wall/status_site.h"

#include <strings.h>

#include <charconv>

#include "app/status/assessment.h"
#include "app/status/charts.h"
#include "app/status/metrics.h"
#include "app/status/status_json.h"
#include "app/status/wording.h"
#include "app/viewers/watch_files.h"
#include "app/wall/web_files.h"

namespace lockstep {
namespace {

constexpr Duration kFreshFor = 200ms;
/// Only the wall's own scripts run; the players fetch from edges and feed <video> through blobs.
constexpr std::string_view kContentPolicy =
    "default-src 'self'; connect-src *; media-src * blob:; worker-src blob:; img-src 'self' data:";

/// Null if the request names a feed that is not here.
const Snapshot* feed_for(const HttpRequest& request, const Snapshots& feeds) {
  const std::optional<std::string> named = request.parameter("feed");
  for (const auto& feed : feeds) {
    if (feed->own.feed == named.value_or(feed->default_feed)) return feed.get();
  }
  return named ? nullptr : feeds.front().get();
}

/// A feed's own page shows no other feed's picture. A URL that names no feed, or the channel, is
/// made to name it.
std::optional<std::string> url_for_feed(std::string url, const std::string& feed) {
  const std::string part = "/feeds/" + feed;
  constexpr std::string_view kChannel = "/feeds/channel/";
  if (const size_t place = url.find(kChannel); place != std::string::npos)
    url.erase(place, kChannel.size() - 1);
  if (url.find("/feeds/") == std::string::npos)
    url.insert(std::min(url.rfind('/', url.find('?')), url.size()), part);
  return url.find(part + '/') != std::string::npos ? std::optional(url) : std::nullopt;
}

/// Nothing if `most` is no number.
std::optional<Excerpt> excerpt_for(const HttpRequest& request) {
  Excerpt excerpt{.find = request.parameter("find").value_or(""),
                  .name = request.parameter("name").value_or("")};
  const std::optional<std::string> most = request.parameter("most");
  if (!most) return excerpt;
  const char* end = most->data() + most->size();
  const auto [stop, error] = std::from_chars(most->data(), end, excerpt.most);
  return error == std::errc{} && stop == end ? std::optional(excerpt) : std::nullopt;
}

/// A browser shares its cookies among all ports of a host, and each wall may have other tokens.
std::string cookie_name(const StatusSettings& settings) {
  return "lockstep-wall-" + std::to_string(settings.listen.value_or(kDefaultStatusAddress).port);
}

std::string_view cookie_in(const HttpRequest& request, const std::string& name) {
  std::string_view cookies = request.header("cookie");
  const size_t place = cookies.find(name + '=');
  if (place == std::string_view::npos) return {};
  cookies.remove_prefix(place + name.size() + 1);
  return cookies.substr(0, cookies.find(';'));
}

bool is_loopback(const Address& peer) {
  return peer.is_v4() ? peer.ip[12] == 127
                      : std::count(peer.ip.begin(), peer.ip.end() - 1, 0) == 15;
}

HttpResponse not_found(const std::string& what) {
  return {404, "application/json", json_text({{"error", "this node knows no " + what}})};
}

/// A channel is as well as the feed that it carries, but has a playlist of its own.
HttpResponse health_of_channel(const Snapshots& feeds, LocalTime now) {
  std::string reason = "no such feed";
  // Each feed tells which that is, and at a cut they do so a tick apart.
  for (const auto& teller : feeds) {
    const NodeView* self = teller->own_view();
    if (self == nullptr || !self->summary->channel) continue;
    const auto carried = std::ranges::find_if(
        feeds, [&](const auto& feed) { return feed->own.feed == self->summary->channel; });
    reason = "silent";
    if (carried == feeds.end()) continue;
    Snapshot channel = **carried;
    channel.lacks_playlist = channel.on_channel.lacks_playlist;
    const std::optional<std::string> fault = unhealthy(channel, now);
    if (!fault) return {.body = std::string(state_name(channel.own.state)) + '\n'};
    reason = *fault;
  }
  return {.status = 503, .body = reason + '\n'};
}

/// One feed's trouble must not turn a balancer away from the others, unless it asks for that feed.
HttpResponse health(const HttpRequest& request, const Snapshots& feeds, LocalTime now) {
  const Snapshot* feed = feed_for(request, feeds);
  if (feed == nullptr && request.parameter("feed") == "channel")
    return health_of_channel(feeds, now);
  if (feed == nullptr) return {.status = 503, .body = "no such feed\n"};
  const auto is_resting = [](const Snapshot& one) {
    return one.own.state == NodeState::kNoRight || one.own.state == NodeState::kIdle ||
           (one.own.state == NodeState::kLive && one.on_channel.only_waits);
  };
  const auto worth = [&](const Snapshot& one) {
    return std::tuple(!is_resting(one), one.own.state != NodeState::kOffAir, !unhealthy(one, now));
  };
  if (!request.parameter("feed")) {
    for (const auto& other : feeds) feed = worth(*other) > worth(*feed) ? other.get() : feed;
  } else if (feed->own.state == NodeState::kNoRight) {
    return {.status = 503, .body = "no_right\n"};
  }
  if (const auto reason = unhealthy(*feed, now)) return {.status = 503, .body = *reason + '\n'};
  return {.body = std::string(state_name(feed->own.state)) + '\n'};
}

}  // namespace

StatusSite::StatusSite(const StatusSettings& settings)
    : settings_(settings), others_(settings.others) {}

HttpResponse StatusSite::serve(const HttpRequest& request, const std::string& key, LocalTime now,
                               const std::function<std::string()>& render) {
  std::erase_if(pages_, [now](const auto& page) { return now - page.second.made_at >= kFreshFor; });
  Page& page = pages_[request.path + '?' + request.query + ' ' + key];
  if (page.plain.empty()) page = {.made_at = now, .plain = render()};
  const std::string type =
      request.path == "/metrics" ? "text/plain; version=0.0.4; charset=utf-8" : "application/json";
  if (request.header("accept-encoding").find("gzip") == std::string_view::npos) {
    return {.content_type = type, .body = page.plain};
  }
  if (page.zipped.empty()) page.zipped = gzip(page.plain);
  return {.content_type = type, .body = page.zipped, .headers = {{"Content-Encoding", "gzip"}}};
}

HttpResponse StatusSite::answer(const HttpRequest& request, const Snapshots& feeds, LocalTime now) {
  if (request.method != "GET" && request.method != "HEAD") {
    return {.status = 405, .body = "this port only shows\n", .headers = {{"Allow", "GET, HEAD"}}};
  }
  if (request.path == "/health") return health(request, feeds, now);
  if (request.path == "/thumbnail.jpg") return thumbnail(request, feeds);
  if (!request.path.ends_with(".json") && request.path != "/metrics") return wall_file(request);
  // An old picture of a healthy cluster is worse than none.
  if (frozen(*feeds.front(), now))
    return {.status = 503, .body = "the node's loop is not running\n"};
  if (request.path == "/incidents.json")
    return serve(request, "", now, [&] { return json_text(incidents_json(feeds)); });
  const std::optional<Excerpt> excerpt = excerpt_for(request);
  if (!excerpt)
    return {400, "application/json", json_text({{"error", "most takes a number of sites"}})};
  if (request.path == "/metrics") {
    const size_t most = request.parameter("full") ? SIZE_MAX : kMostSitesInFull;
    return serve(request, "", now, [&] { return metrics_text(feeds, most); });
  }
  if (request.path == "/feeds.json") {
    const bool own_only = request.parameter("own").has_value();
    return serve(request, "", now, [&] { return json_text(overview(feeds, own_only, *excerpt)); });
  }
  if (request.path == "/matches.json") {
    const MatchBoard::Query query{request.parameter("match").value_or(""), excerpt->find,
                                  request.parameter("titles").has_value()};
    return serve(request, "", now, [&] { return json_text(board_.json(feeds, query)); });
  }
  const Snapshot* feed = feed_for(request, feeds);
  if (feed == nullptr) return not_found("feed named " + *request.parameter("feed"));
  return feed_page(request, feeds, *feed, *excerpt, now);
}

HttpResponse StatusSite::feed_page(const HttpRequest& request, const Snapshots& feeds,
                                   const Snapshot& feed, const Excerpt& excerpt, LocalTime now) {
  if (request.path == "/charts.json") {
    return serve(request, "", now, [&] { return json_text(feed.charts->of_feed()); });
  }
  if (request.path == "/history.json") {
    const std::string name = request.parameter("name").value_or("");
    const std::optional<Json> history = history_json(feed, name);
    if (!history) return not_found("site or node named " + name);
    return serve(request, "", now, [&] { return json_text(*history); });
  }
  if (request.path != "/status.json") return file(request.path);
  const bool with_tokens = may_see_tokens(request);
  const bool is_chosen = request.parameter("feed").has_value();
  return serve(request, with_tokens ? "tokens" : "", now, [&] {
    Json status = status_json(feed, excerpt);
    Json& monitors = status["monitors"] = Json::array();
    for (const Monitor& monitor : with_tokens ? settings_.monitors : std::vector<Monitor>{}) {
      const auto url = is_chosen ? url_for_feed(monitor.url, feed.own.feed) : monitor.url;
      if (url) monitors.push_back({{"name", monitor.name}, {"url", *url}});
    }
    status["monitors_withheld"] = !with_tokens && (!settings_.monitors.empty() || feed.thumbnail);
    status["has_other_feeds"] = feeds.size() > 1 || !settings_.others.empty();
    return json_text(status);
  });
}

HttpResponse StatusSite::thumbnail(const HttpRequest& request, const Snapshots& feeds) const {
  if (!may_see_tokens(request))
    return {.status = 403, .body = "add ?token= and one of [status] tokens\n"};
  const Snapshot* feed = feed_for(request, feeds);
  if (feed == nullptr || !feed->thumbnail) return not_found("recent picture of that feed");
  return {.content_type = "image/jpeg", .body = feed->thumbnail->jpeg};
}

Json StatusSite::overview(const Snapshots& feeds, bool own_only, const Excerpt& excerpt) const {
  std::vector<PortView> ports(1);
  for (const auto& feed : feeds) ports.front().feeds.push_back(feed_summary_json(*feed, excerpt));
  if (!own_only) std::ranges::move(others_.views(), std::back_inserter(ports));
  for (PortView& other : std::span(ports).subspan(1)) {
    for (Json& feed : other.feeds) excerpt.cut(feed);
  }
  return overview_json(ports, feeds.front()->feeds_due);
}

bool StatusSite::is_token(std::string_view offered) const {
  return std::ranges::any_of(settings_.tokens, std::bind_front(same_secret, offered));
}

// The cookie takes the token along to the wall's pictures, and to its other pages.
HttpResponse StatusSite::wall_file(const HttpRequest& request) const {
  HttpResponse response = file(request.path);
  if (const std::string token = request.parameter("token").value_or(""); is_token(token)) {
    response.headers.emplace_back(
        "Set-Cookie", cookie_name(settings_) + '=' + token + "; HttpOnly; SameSite=Strict");
  }
  return response;
}

// Neither a private address nor a name shows a right to the feed, so other hosts need a token. On
// this one, any web page can point a name of its own at this port, and then read the answers
// through the operator's browser. It cannot do that with an address, or with a name that the
// operator owns.
bool StatusSite::may_see_tokens(const HttpRequest& request) const {
  if (is_token(request.parameter("token").value_or("")) ||
      is_token(cookie_in(request, cookie_name(settings_)))) {
    return true;
  }
  std::string host(request.header("host"));
  if (const size_t colon = host.rfind(':'); colon != std::string::npos && !host.ends_with(']')) {
    host.resize(colon);
  }
  const auto is = [&](const std::string& name) {
    return strcasecmp(name.c_str(), host.c_str()) == 0;
  };
  return is_loopback(request.peer) && (Address::parse(host + ":1") || is("localhost") ||
                                       std::ranges::any_of(settings_.names, is));
}

HttpResponse StatusSite::file(std::string_view path) {
  const std::string_view name = path.size() <= 1 ? "index.html" : path.substr(1);
  std::optional<std::string_view> text = web_file(name);
  if (!text && name.ends_with(".js") && watch_files().contains(name)) text = watch_files().at(name);
  if (!text)
    return {.status = 404,
            .body = "try /, /status.json, /feeds.json, /matches.json, /metrics or /health\n"};
  return {.content_type = content_type_of_page(name),
          .body = std::string(*text),
          .headers = {{"Content-Security-Policy", std::string(kContentPolicy)}}};
}

}  // namespace lockstep
