#include "app/status/overview.h"

#include <fmt/format.h>

#include <map>
#include <mutex>
#include <thread>

#include "app/status/status_client.h"
#include "app/status/wording.h"

namespace lockstep {
namespace {

constexpr Duration kAskEvery = 500ms;
constexpr Duration kPatience = 1500ms;
/// Of each feed. A port could not list ten thousand in that time.
constexpr size_t kMostSites = 1000;

/// The leader hears every node first hand, and an edge or a relay knows only itself. A source that
/// is cut off leads too, but has lost its sites.
auto worth_of(const Json& feed, const PortView& port) {
  const Json& state = feed.at("state");
  const auto unheard =
      feed.contains("sites") ? std::ranges::count_if(feed["sites"], std::not_fn(is_heard)) : 0;
  const Json totals = feed.value("totals", Json());
  return std::tuple(feed.at("role") == "source", port.answers,
                    state != "stalled" && state != "starting", state != "standby",
                    totals.is_object() ? totals.value("sites_playing", 0) : 0, -unheard);
}

/// The keys of feed_summary_json() that mark_unseen() leaves alone.
Json never_seen(const std::string& name) {
  Json feed{{"version", 1}, {"feed", name}, {"node", ""}, {"role", "source"}, {"feed_mbps", 0}};
  for (const char* key :
       {"state", "date", "epoch", "latency_ms", "input", "counted_since", "match"})
    feed[key] = nullptr;
  return feed;
}

/// An old picture of a healthy feed is worse than none.
void mark_unseen(Json& feed, bool is_due) {
  const bool was_off_air = feed.at("state") == "off_air" && !is_due;
  feed.update({{"state", "silent"},
               {"severity", was_off_air ? "info" : "error"},
               {"headline", was_off_air ? "Off air" : "No source of this feed answers"},
               {"seen_by_viewers", !was_off_air},
               {"alignment", nullptr},
               {"alarms", Json::array()},
               {"totals", nullptr},
               {"sites", Json::array()}});
}

std::string headline_of(const Json& feeds) {
  const auto count = [&](const char* key, const Json& value) {
    return std::ranges::count_if(
        feeds, [&](const Json& feed) { return feed.value(key, Json()) == value; });
  };
  if (feeds.size() == 1) return feeds.front().at("headline");
  const std::string all = counted(feeds.size(), "feed");
  const auto with_alarms = count("severity", "error") + count("severity", "warning");
  for (const auto& [some, words] :
       {std::pair{count("seen_by_viewers", true), "in trouble"}, {with_alarms, "at risk"}}) {
    if (some > 0) return fmt::format("{} of {} {} {}", some, all, some == 1 ? "is" : "are", words);
  }
  const auto off_air = count("state", "off_air");
  return fmt::format("{}: nothing needs attention{}", all,
                     off_air > 0 ? fmt::format(", {} off air", off_air) : "");
}

}  // namespace

bool is_from_leader(const Json& feed) {
  const Json& state = feed.at("state");
  return feed.at("role") == "source" &&
         (state == "live" || state == "no_input" || state == "off_air");
}

bool is_heard(const Json& site) {
  if (!site.is_object()) return false;
  const Json state = site.value("state", Json());
  return state != "silent" && state != "absent" && state != "expected" &&
         site.value("standing_by", true);
}

Json overview_json(const std::vector<PortView>& ports, const std::set<std::string>& due) {
  std::map<std::string, std::pair<const Json*, const PortView*>> best;
  Json unreachable = Json::array();
  for (const PortView& port : ports) {
    if (!port.answers) unreachable.push_back(port.address);
    for (const Json& feed : port.feeds) {
      auto& held = best.try_emplace(feed.at("feed"), &feed, &port).first->second;
      if (worth_of(feed, port) > worth_of(*held.first, *held.second)) held = {&feed, &port};
    }
  }
  PortView unknown{.answers = false};
  if (std::ranges::any_of(ports, [](auto& port) { return !port.answers && port.feeds.empty(); })) {
    for (const std::string& name : due) unknown.feeds.push_back(never_seen(name));
  }
  for (const Json& feed : unknown.feeds) best.try_emplace(feed.at("feed"), &feed, &unknown);
  Json feeds = Json::array();
  Severity worst = unreachable.empty() ? Severity::kInfo : Severity::kWarning;
  for (const auto& [name, view] : best) {
    const auto [seen, port] = view;
    Json& feed = feeds.emplace_back(*seen);
    feed["port"] = port->address.empty() ? Json() : Json(port->address);
    if (!port->answers) mark_unseen(feed, due.contains(name));
    for (const Severity severity : {Severity::kWarning, Severity::kError}) {
      if (feed.at("severity") == severity_name(severity)) worst = std::max(worst, severity);
    }
  }
  // Shorter names first puts match-2 before match-10.
  std::ranges::stable_sort(feeds.get_ref<Json::array_t&>(), {}, [](const Json& feed) {
    const auto& name = feed.at("feed").get_ref<const std::string&>();
    return std::pair(name.substr(0, name.find_first_of("0123456789")), name.size());
  });
  std::string headline = headline_of(feeds);
  if (!unreachable.empty()) headline += "; no answer from " + counted(unreachable.size(), "port");
  return {{"version", 1},
          {"severity", severity_name(worst)},
          {"headline", std::move(headline)},
          {"unreachable", std::move(unreachable)},
          {"feeds", std::move(feeds)}};
}

Json fetch_feeds(const Address& port, Duration patience, size_t most) {
  // Only its own, or two ports that name each other would keep a dead feed alive between them.
  const Json feeds = fetch_status(port, fmt::format("/feeds.json?own=1&most={}", most), patience)
                         .value("feeds", Json());
  const auto is_feed = [](const Json& feed) {
    return std::ranges::all_of(
        std::array{"feed", "role", "state", "severity", "headline"},
        [&](auto key) { return feed.contains(key) && feed[key].is_string(); });
  };
  if (feeds.is_array() && std::ranges::all_of(feeds, is_feed)) return feeds;
  throw std::runtime_error(port.to_string() + " gave no list of feeds");
}

struct OtherPorts::State {
  std::mutex mutex;
  std::vector<PortView> views;

  static void ask(const std::weak_ptr<State>& owner, const HostPort& port, size_t index) {
    for (; !owner.expired(); std::this_thread::sleep_for(kAskEvery)) {
      std::optional<Json> feeds;
      try {
        feeds = fetch_feeds(resolve(port).front(), kPatience, kMostSites);
      } catch (const std::runtime_error&) {
        feeds.reset();
      }
      const std::shared_ptr<State> state = owner.lock();
      if (!state) return;
      const std::lock_guard lock(state->mutex);
      state->views[index].answers = feeds.has_value();
      if (feeds) state->views[index].feeds = std::move(*feeds);
    }
  }
};

OtherPorts::OtherPorts(const std::vector<HostPort>& ports) : state_(std::make_shared<State>()) {
  for (const HostPort& port : ports) state_->views.push_back({port.to_string()});
  for (size_t index = 0; index < ports.size(); ++index) {
    std::thread(State::ask, std::weak_ptr(state_), ports[index], index).detach();
  }
}

std::vector<PortView> OtherPorts::views() const {
  const std::lock_guard lock(state_->mutex);
  return state_->views;
}

}  // namespace lockstep
