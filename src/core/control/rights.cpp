#include "core/control/rights.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/base/host_name.h"

namespace lockstep {
namespace {

/// An edge lets go of a feed up to 250 ms before its right ends.
constexpr Duration kAfterLastFrame = 300ms;

std::map<std::string, Duration> lags_of(const Rights& rights) {
  std::map<std::string, Duration> lags;
  for (const Rights::Host& host : rights.hosts) {
    if (host.lag > 0ns) lags[host.name] = host.lag;
  }
  return lags;
}

std::vector<std::uint32_t> hashes_left_out_of(const std::string& holder, const Rights& rights) {
  std::vector<std::uint32_t> hashes;
  for (const std::string& name : left_out_of(holder)) {
    // A site is left out with whatever hosts it has now. An edge that bears its site's name is not
    // the site.
    std::vector<std::string> edges = rights.edges_of(name);
    if (std::ranges::count(edges, name) > 0) edges.clear();
    edges.push_back(name);
    for (const std::string& edge : edges) {
      for (const std::string_view mark : kHostMarks)
        hashes.push_back(name_hash(edge + std::string(mark)));
    }
  }
  return hashes;
}

}  // namespace

std::string period_text(const Period& period) {
  std::string text;
  if (period.from != Period{}.from) text += " from " + date_text(period.from);
  if (period.until != Period{}.until) text += " until " + date_text(period.until);
  return text;
}

Rights Rights::open_to_all() { return {.grants = {{std::string(kEvery), {std::string(kEvery)}}}}; }

void Rights::grant(const std::string& feed, const std::string& holder, Period period) {
  const auto alike = std::ranges::find_if(
      grants, [&](const Grant& held) { return held.feed == feed && held.period == period; });
  if (alike == grants.end()) {
    grants.push_back({feed, {holder}, period});
  } else if (std::ranges::count(alike->holders, holder) == 0) {
    alike->holders.push_back(holder);
  }
}

size_t Rights::Grant::take_out(std::string_view holder) {
  return std::erase_if(holders,
                       [&](const std::string& held) { return plain_name(held) == holder; });
}

bool Rights::Grant::names(std::string_view holder) const {
  return std::ranges::count(holders, holder, plain_name) > 0;
}

bool Rights::withdraw(const std::string& feed, const std::string& holder) {
  size_t removed = 0;
  for (Grant& held : grants) {
    // Withdrawing what is open to all must leave the feeds that were granted to all by name.
    if (plain_name(held.feed) == feed || (feed == kEvery && holder != kEvery))
      removed += held.take_out(holder);
  }
  tidy_grants();
  return removed > 0;
}

void Rights::tidy_grants() {
  std::vector<std::string> feeds_for_all;
  for (const Grant& held : grants) {
    if (held.names(kEvery)) feeds_for_all.push_back(held.feed);
  }
  for (Grant& held : grants) {
    const auto takes_it_in = [&](const std::string& feed) { return stands_for(feed, held.feed); };
    if (std::ranges::none_of(feeds_for_all, takes_it_in)) std::erase_if(held.holders, is_via_every);
  }
  std::erase_if(grants, [](const Grant& held) { return held.holders.empty(); });
}

std::vector<std::string> Rights::leave_sites(const std::string& edge) {
  std::vector<std::string> left;
  for (Site& site : sites) {
    const bool is_region = std::ranges::count(hosts, site.name, &Host::region) > 0 &&
                           std::ranges::count(hosts, site.name, &Host::site) == 0;
    if (!is_region && std::erase(site.nodes, edge) > 0) left.push_back(site.name);
  }
  return left;
}

bool Rights::leaves_some_of(const Grant& withdrawn) const {
  const RightsIndex index(*this);
  const auto has_some = [&](const std::string& edge) {
    return index.allows_some(node_id(edge), withdrawn.feed, withdrawn.period);
  };
  return std::ranges::any_of(withdrawn.holders, [&](const std::string& holder) {
    // That ends "every feed for everyone", and is meant to leave what was granted by name.
    if (withdrawn.feed == kEvery && holder == kEvery) return false;
    return std::ranges::any_of(edges_of(holder), has_some);
  });
}

bool Rights::is_for_a_match(const Grant& grant) const {
  return std::ranges::any_of(matches, [&](const Match& match) {
    return match.right() == grant.period && std::ranges::count(match.feeds, grant.feed) > 0;
  });
}

const Rights::Match* Rights::find_match(std::string_view name) const {
  const auto found = std::ranges::find(matches, name, &Match::name);
  return found != matches.end() ? &*found : nullptr;
}

std::vector<std::string> Rights::edges_of(const std::string& holder) const {
  if (is_wide(holder)) return {holder};
  const std::string name(plain_name(holder));
  const auto site = std::ranges::find(sites, name, &Site::name);
  std::vector<std::string> edges = site != sites.end() ? site->nodes : std::vector{name};
  for (const std::string& edge : left_out_of(holder)) std::erase(edges, edge);
  return edges;
}

UtcTime Rights::key_date_of(std::string_view server) const {
  const auto key = std::ranges::find(server_keys, server, &ServerKey::host);
  return key != server_keys.end() ? key->issued : std::max(planned_at, applied_at);
}

void Rights::note_server_keys(std::span<const Certificate> admitted) {
  for (const Certificate& key : admitted) {
    if (key.role != Role::kEdge) server_keys.push_back({key.name, key.issued});
  }
}

Membership Rights::membership() const {
  Membership known{.is_complete = is_complete};
  for (const Site& site : sites) {
    std::ranges::transform(site.nodes, std::back_inserter(known.sites[site_id(site.name)]),
                           node_id);
  }
  for (const TrustedClock& clock : trusted_clocks) {
    known.trusted_clocks[node_id(clock.node)] = clock.region;
  }
  return known;
}

std::string Rights::listing() const {
  std::string lines;
  for (const Site& site : sites) {
    lines += fmt::format("the site {} is {}\n", site.name, fmt::join(site.nodes, ", "));
  }
  for (const TrustedClock& clock : trusted_clocks) {
    lines += fmt::format("the clock of {} is trusted\n", clock.node);
  }
  for (const Match& match : matches) {
    lines += fmt::format("the match {} is on {}{}\n", match.name, fmt::join(match.feeds, ", "),
                         period_text(match.period));
  }
  for (const Grant& held : grants) {
    lines += fmt::format("the feed {} is granted to {}{}\n", held.feed,
                         fmt::join(held.holders, ", "), period_text(held.period));
  }
  return grants.empty() ? lines + "no feed is granted to anyone\n" : lines;
}

RightsIndex::RightsIndex(const Rights& rights, const Latencies& latencies) {
  std::map<std::string_view, const Rights::Site*> sites;
  for (const Rights::Site& site : rights.sites) sites[site.name] = &site;
  const std::map<std::string, Duration> lags = lags_of(rights);
  for (const Rights::Grant& grant : rights.grants) {
    Right right{grant.feed, grant.period};
    const auto latency = latencies.find(grant.feed);
    const bool has_tail = latency != latencies.end() && rights.is_for_a_match(grant);
    if (has_tail) right.period.until += latency->second + kAfterLastFrame;
    const auto give = [&](const std::string& node) {
      add(node, right, has_tail && lags.contains(node) ? lags.at(node) : 0ns);
    };
    for (const std::string& holder : grant.holders) {
      if (is_wide(holder)) {
        of_all_.push_back({right.feed, right.period, hashes_left_out_of(holder, rights)});
        const auto is_meant = [this](const std::string& edge) {
          return of_all_.back().is_for(node_id(edge));
        };
        std::ranges::for_each(std::views::keys(lags) | std::views::filter(is_meant), give);
      } else if (const auto site = sites.find(holder); site != sites.end()) {
        std::ranges::for_each(site->second->nodes, give);
      } else if (plain_name(holder) != holder) {
        std::ranges::for_each(rights.edges_of(holder), give);
      } else {
        give(holder);
      }
    }
  }
}

bool RightsIndex::Right::is_for(NodeId edge) const {
  // A name's hash is the lower half of its id.
  return std::ranges::count(left_out, static_cast<std::uint32_t>(edge)) == 0;
}

void RightsIndex::add(const std::string& edge, Right right, Duration longer_by) {
  right.period.until += longer_by;
  for (const NodeId id : ids_with_key_of(edge)) by_edge_[id].push_back(right);
}

bool RightsIndex::has_any(NodeId edge, std::optional<std::string_view> feed, auto suits) const {
  const auto applies = [&](const Right& right) {
    return right.is_for(edge) && (!feed || stands_for(right.feed, *feed)) && suits(right.period);
  };
  if (std::ranges::any_of(of_all_, applies)) return true;
  const auto own = by_edge_.find(edge);
  return own != by_edge_.end() && std::ranges::any_of(own->second, applies);
}

bool RightsIndex::allows(NodeId edge, std::string_view feed, std::optional<UtcTime> date) const {
  return has_any(edge, feed, [&](const Period& period) {
    return !date || period == Period{} || period.contains(*date);
  });
}

bool RightsIndex::allows_some(NodeId edge, std::string_view feed, Period period) const {
  return has_any(edge, feed == kEvery ? std::nullopt : std::optional(feed),
                 [&](const Period& held) { return held.overlaps(period); });
}

bool RightsIndex::allows_all(NodeId edge, std::string_view feed, Period period) const {
  return has_any(edge, feed, [&](const Period& held) {
    return held.from <= period.from && period.until <= held.until;
  });
}

std::set<std::string> RightsIndex::timed_feeds(NodeId edge) const {
  std::set<std::string> feeds;
  const auto note = [&](const Right& right) {
    if (right.is_for(edge) && !is_wide(right.feed) && right.period != Period{})
      feeds.insert(right.feed);
  };
  std::ranges::for_each(of_all_, note);
  if (const auto own = by_edge_.find(edge); own != by_edge_.end()) {
    std::ranges::for_each(own->second, note);
  }
  return feeds;
}

bool RightsIndex::depends_on_date(NodeId edge, std::string_view feed) const {
  return !has_any(edge, feed, [](const Period& period) { return period == Period{}; }) &&
         allows(edge, feed, std::nullopt);
}

}  // namespace lockstep
