#include "app/plan/plan_rights.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/plan/names.h"
#include "core/base/taker_name.h"
#include "core/base/utc_text.h"
#include "core/control/overlaps.h"

namespace lockstep {
namespace {

/// The edges in each site, or in each region.
using Groups = std::map<std::string, std::vector<std::string>>;

/// It is never its edge's, since what is granted to that is not meant for the taker.
std::string region_of_taker(const Plan& plan, const std::string& site) {
  return plan.takers.contains(site) ? plan.takers.at(site).region : "";
}

Groups group_edges(const Plan& plan, std::string PlannedHost::* by) {
  Groups groups;
  for (const PlannedHost& host : plan.hosts) {
    if (host.role == Role::kEdge && !(host.*by).empty()) groups[host.*by].push_back(host.name);
    for (const auto& [site, feeds] : host.takers) {
      const std::string region = region_of_taker(plan, site);
      if (by == &PlannedHost::site) groups[site].push_back(taker_name(site, host.name));
      if (by == &PlannedHost::region && !region.empty())
        groups[region].push_back(taker_name(site, host.name));
    }
  }
  for (auto& [name, edges] : groups) std::ranges::sort(edges);
  return groups;
}

/// A time without its zone is refused: a right that ends hours early takes a site off air.
UtcTime read_date(const Setting& setting, UtcTime fallback) {
  std::optional<UtcTime> date;
  if (const auto text = setting.node().value_exact<std::string>(); text && text->ends_with('Z')) {
    date = parse_utc(*text);
  } else if (const auto given = setting.node().value_exact<toml::date_time>();
             given && given->offset) {
    date = parse_utc(fmt::format("{:04}-{:02}-{:02}T{:02}:{:02}:{:02}", given->date.year,
                                 given->date.month, given->date.day, given->time.hour,
                                 given->time.minute, given->time.second));
    if (date) *date -= 1min * given->offset->minutes;
  }
  if (date && Period{}.contains(*date)) return *date;
  setting.reject("a date before 2067 and a time, with Z for UTC or an offset such as +02:00");
  return fallback;
}

Period read_period(const std::optional<Setting>& from, const std::optional<Setting>& until) {
  Period period;
  if (from) period.from = read_date(*from, period.from);
  if (until) period.until = read_date(*until, period.until);
  if (until && period.until <= period.from) until->complain("it must be later than from");
  return period;
}

class RightsReader {
 public:
  explicit RightsReader(const Plan& plan)
      : sites_(group_edges(plan, &PlannedHost::site)),
        regions_(group_edges(plan, &PlannedHost::region)),
        edges_(group_edges(plan, &PlannedHost::name)),
        feeds_(plan.feeds),
        rights_{.matches = plan.matches, .groups = plan.groups} {
    feeds_.emplace_back(kEvery);
    for (const Groups* groups : {&sites_, &regions_, &edges_}) {
      for (const auto& [name, edges] : *groups) holders_.push_back(name);
    }
  }

  std::vector<Rights::Group> read_groups(const Setting& setting) {
    std::erase(holders_, kEvery);
    std::vector<Rights::Group> groups;
    for (const auto& [name, members] : setting.entries()) {
      if (!is_valid_name(name) || contains(holders_, name)) {
        members.complain(fmt::format(
            "a group's name has {}, and is not a site's, edge's or region's", kNameRule));
      }
      groups.push_back({name, read_names(members, "site, edge or region of edges", holders_)});
      for (const std::string& member : groups.back().members) resolve(members, member);
    }
    return groups;
  }

  Rights read(const std::vector<Setting>& grants) && {
    for (const Rights::Group& group : rights_.groups) {
      holders_.push_back(group.name);
      for (const std::string& member : group.members) {
        if (regions_.contains(member)) define(member, regions_.at(member));
      }
    }
    for (const auto& [name, edges] : sites_) define(name, edges);
    for (const Setting& item : grants) read_grant(item);
    for (const auto& [name, edges] : groups_) rights_.sites.push_back({name, edges});
    return std::move(rights_);
  }

 private:
  void read_grant(const Setting& item) {
    Section section(item);
    const auto matches = section.find("matches", R"(["semi-final", "final"])");
    constexpr std::string_view kFeeds = R"(["match-a"])";
    const auto feeds = matches ? section.find("feeds", kFeeds) : section.require("feeds", kFeeds);
    const auto to = section.require("to", R"(["oslo", "europe"])");
    const auto from = section.find("from", "2027-06-14T18:30:00Z");
    const auto until = section.find("until", "2027-06-14T22:00:00Z");
    // PlanTakers reads these.
    for (const char* key : {"program", "audio"}) std::ignore = section.find(key, "");
    section.reject_unknown_keys();

    const Period period = read_period(from, until);
    const std::vector<std::string> holders =
        to ? read_names(*to, "site, edge or region of edges", holders_)
           : std::vector<std::string>{};
    for (const std::string& holder : holders) resolve(*to, holder);
    if (matches && (feeds || from || until)) {
      return matches->complain("a match has its own feeds and times; leave those out here");
    }
    if (matches) grant_matches(*matches, holders);
    if (!feeds) return;
    for (const std::string& feed : read_names(*feeds, "feed", feeds_)) {
      rights_.grants.push_back({feed, holders, period});
    }
  }

  void grant_matches(const Setting& setting, const std::vector<std::string>& holders) {
    std::vector<std::string> known;
    std::ranges::transform(rights_.matches, std::back_inserter(known), &Rights::Match::name);
    for (const std::string& name : read_names(setting, "match", known)) {
      rights_.match_grants.push_back({name, holders});
    }
  }

  /// The signed table knows only sites and edges, so a region goes into it as a site.
  void resolve(const Setting& place, const std::string& holder) {
    const auto region = regions_.find(holder);
    if (region == regions_.end()) return;
    const Groups& namesakes = sites_.contains(holder) ? sites_ : edges_;
    if (namesakes.contains(holder) && namesakes.at(holder) != region->second) {
      place.complain(holder + " is both a region and a site or edge; rename one of them");
    } else if (!is_valid_name(holder)) {
      place.complain(fmt::format("a region that has rights needs a name of {}", kNameRule));
    }
    define(holder, region->second);
  }

  void define(const std::string& name, const std::vector<std::string>& edges) {
    if (edges != std::vector{name}) groups_[name] = edges;
  }

  Groups sites_;
  Groups regions_;
  Groups edges_;
  std::vector<std::string> feeds_;

  std::vector<std::string> holders_{std::string(kEvery)};
  Groups groups_;
  Rights rights_;
};

}  // namespace

std::vector<Rights::Match> read_matches(const Setting& setting, const Plan& plan) {
  std::vector<Rights::Match> matches;
  for (const auto& [name, table] : setting.entries()) {
    // `lockstep grant` takes either kind of name.
    if (!is_valid_name(name) || contains(plan.feeds, name)) {
      table.complain(fmt::format("a match's name has {}, and is not a feed's", kNameRule));
    }
    Section section(table);
    const auto feeds = section.require("feeds", R"(["match-a", "match-a-low"])");
    const auto from = section.require("from", "2027-06-14T18:30:00Z");
    const auto until = section.find("until", "2027-06-14T22:00:00Z");
    section.reject_unknown_keys();
    matches.push_back({name,
                       feeds ? read_names(*feeds, "feed", plan.feeds) : std::vector<std::string>{},
                       read_period(from, until)});
  }
  return matches;
}

std::vector<Rights::Group> read_groups(const Setting& setting, const Plan& plan) {
  return RightsReader(plan).read_groups(setting);
}

Rights read_rights(const Setting& setting, const Plan& plan) {
  return RightsReader(plan).read(setting.items());
}

Rights table_to_sign(const Plan& plan) {
  Rights table = plan.rights.value_or(RightsReader(plan).read({}));
  if (!plan.rights) table.grants = Rights::open_to_all().grants;
  for (const PlannedHost& host : plan.hosts) {
    if (host.has_trusted_clock) table.trusted_clocks.push_back({host.name, host.region});
    Rights::Host& listed = table.hosts.emplace_back(
        Rights::Host{host.name, host.role, host.region, host.role == Role::kEdge ? host.site : ""});
    if (!plan.matches.empty()) listed.lag = host.lag;
    std::ranges::copy_if(plan.feeds, std::back_inserter(listed.feeds),
                         [&](const std::string& feed) { return contains(host.feeds, feed); });
    for (const Duration lag = listed.lag; const auto& taker : host.takers) {
      Rights::Host& carried =
          table.hosts.emplace_back(Rights::Host{taker_name(taker.first, host.name),
                                                Role::kEdge,
                                                region_of_taker(plan, taker.first),
                                                taker.first,
                                                {},
                                                lag});
      carried.is_hub_taker =
          plan.takers.contains(taker.first) && contains(plan.takers.at(taker.first).via, host.name);
      std::ranges::copy_if(plan.feeds, std::back_inserter(carried.feeds),
                           [&](const std::string& feed) { return contains(taker.second, feed); });
    }
  }
  for (const auto& [name, taker] : plan.takers) {
    if (const TrackSelection& own = taker.served.channel.selection; !own.is_whole_feed())
      table.selections[name].push_back({std::string(kEvery), own.program, own.audio});
  }
  table.feeds = plan.feeds;
  table.seal = plan.seal;
  table.taker_secrets = plan.taker_secrets;
  table.opening_hours = plan.opening_hours;
  table.titles = plan.titles;
  std::ranges::copy_if(plan.feeds, std::back_inserter(table.slates), [&](const std::string& feed) {
    return std::ranges::all_of(plan.hosts, [&](const PlannedHost& host) {
      return host.role != Role::kSource || !contains(host.feeds, feed) ||
             contains(host.slates, feed);
    });
  });

  table.is_complete = true;
  return table;
}

bool is_holder(const Rights& rights, const std::string& name) {
  const auto names_it = [&](const auto& grant) { return contains(grant.holders, name); };
  const auto has_it = [&](const Rights::Group& group) { return contains(group.members, name); };
  return std::ranges::any_of(rights.grants, names_it) ||
         std::ranges::any_of(rights.match_grants, names_it) ||
         std::ranges::any_of(rights.groups, has_it);
}

bool is_region_in_use(const std::string& region, const Plan& plan) {
  const auto is_server_there = [&](const PlannedHost& host) {
    return host.role != Role::kEdge && host.region == region;
  };
  return std::ranges::any_of(plan.hosts, is_server_there) ||
         (plan.rights && is_holder(*plan.rights, region));
}

std::vector<std::string> warn_of_unused(const Rights& rights, const Plan& plan) {
  const RightsIndex index(rights);
  std::vector<std::string> idle_edges;
  std::set<std::string> idle_feeds(plan.feeds.begin(), plan.feeds.end());
  for (const PlannedHost& host : plan.hosts) {
    bool gets_any = host.role != Role::kEdge;
    for (const std::string& feed : host.feeds) {
      if (host.role != Role::kEdge || !index.allows(node_id(host.name), feed, std::nullopt))
        continue;
      gets_any = true;
      idle_feeds.erase(feed);
    }
    if (!gets_any) idle_edges.push_back(host.name);
  }
  for (const auto& [site, taker] : plan.takers) {
    if (!taker.via.empty() && !index.allows_some(node_id(taker_name(site, taker.via[0])), kEvery))
      idle_edges.push_back(site);
  }
  std::vector<std::string> warnings;
  if (!idle_edges.empty()) {
    warnings.push_back(fmt::format("no [[rights]] give a feed to {}", fmt::join(idle_edges, ", ")));
  }
  if (!idle_feeds.empty()) {
    warnings.push_back(
        fmt::format("no [[rights]] give {} to an edge", fmt::join(idle_feeds, ", ")));
  }
  if (std::string overlaps = describe_planned_overlaps(rights); !overlaps.empty()) {
    overlaps.pop_back();
    warnings.push_back("two matches share a feed:\n" + overlaps);
  }
  const Groups regions = group_edges(plan, &PlannedHost::region);
  const bool go_by_region = std::ranges::any_of(
      regions, [&](const auto& region) { return is_holder(rights, region.first); });
  for (const auto& [region, edges] : regions) {
    if (!go_by_region || is_region_in_use(region, plan)) continue;
    warnings.push_back(fmt::format("no right, relay or source names the region {:?} of {}", region,
                                   fmt::join(edges, ", ")));
  }
  return warnings;
}

}  // namespace lockstep
