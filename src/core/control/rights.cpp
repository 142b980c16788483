#include "core/control/rights.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>

#include "core/base/host_name.h"
#include "core/control/hubs.h"
#include "core/control/right_end.h"
#include "core/log/format.h"

namespace lockstep {
namespace {

constexpr Duration kAfterLastFrame = 3 * kLetGoBefore;

/// A name stands for a group if there is one, or else for a site, or else for an edge.
class Names {
 public:
  explicit Names(const Rights& rights) {
    for (const Rights::Site& site : rights.sites) sites_[site.name] = site.nodes;
    for (const Rights::Group& group : rights.groups) groups_[group.name] = group.members;
  }

  void for_each_edge(const std::string& holder, const auto& visit) const {
    for (const std::string& member : members(groups_, holder)) {
      for (const std::string& edge : members(sites_, member)) visit(edge);
    }
  }

 private:
  using Lists = std::unordered_map<std::string_view, std::span<const std::string>>;

  static std::span<const std::string> members(const Lists& lists, const std::string& name) {
    const auto found = lists.find(name);
    return found != lists.end() ? found->second : std::span(&name, 1);
  }

  Lists sites_;
  Lists groups_;
};

/// The table lists a region among its sites once something is granted to it.
std::set<std::string_view> regions_of(const std::vector<Rights::Host>& hosts) {
  std::set<std::string_view> regions;
  for (const Rights::Host& host : hosts) regions.insert(host.region);
  for (const Rights::Host& host : hosts) regions.erase(host.site);
  return regions;
}

size_t take_out(auto& grants, const std::string& holder, const auto& is_meant) {
  size_t removed = 0;
  for (auto& held : grants) removed += is_meant(held) ? std::erase(held.holders, holder) : 0;
  std::erase_if(grants, [](const auto& held) { return held.holders.empty(); });
  return removed;
}

}  // namespace

std::string period_text(const Period& period) {
  std::string text;
  if (period.from != Period{}.from) text += " from " + date_text(period.from);
  if (period.has_end()) text += " until " + date_text(period.until);
  return text;
}

bool GrantExceptions::leave_out(NodeId edge, std::string_view feed) const {
  return std::ranges::count(edges, static_cast<std::uint32_t>(edge)) > 0 ||
         (!feeds.empty() &&
          std::ranges::count(feeds, static_cast<std::uint32_t>(stable_hash(feed))) > 0);
}

Rights Rights::open_to_all() { return {.grants = {{std::string(kEvery), {std::string(kEvery)}}}}; }

bool Rights::is_open_to_all() const {
  return std::ranges::any_of(grants, [](const Grant& held) {
    return held.feed == kEvery && std::ranges::count(held.holders, kEvery) > 0;
  });
}

void Rights::grant(const std::string& feed, const std::string& holder, Period period) {
  grants.push_back({feed, {holder}, period});
}

bool Rights::withdraw(const std::string& feed, const std::string& holder) {
  // Withdrawing what is open to all must leave the feeds that were granted to all by name.
  const bool takes_all = feed == kEvery && holder != kEvery;
  const auto is_on_feed = [&](const MatchGrant& held) {
    const Match* match = find_match(held.match);
    return takes_all || (match != nullptr && std::ranges::count(match->feeds, feed) > 0);
  };
  // The holder keeps the other feeds of such a match, for the match's present times.
  for (const MatchGrant& held : match_grants) {
    if (takes_all || !is_on_feed(held) || std::ranges::count(held.holders, holder) == 0) continue;
    const Match& match = *find_match(held.match);
    for (const std::string& other : match.feeds) grant(other, holder, match.right());
  }
  const size_t removed = take_out(match_grants, holder, is_on_feed);
  const auto is_meant = [&](const Grant& held) { return takes_all || held.feed == feed; };
  return removed + take_out(grants, holder, is_meant) > 0;
}

bool Rights::withdraw_match(const std::string& match, const std::string& holder) {
  const auto is_meant = [&](const MatchGrant& held) { return held.match == match; };
  return take_out(match_grants, holder, is_meant) > 0;
}

std::vector<Rights::Host> Rights::placed_hosts() const {
  const std::set<std::string_view> regions = regions_of(hosts);
  std::set<std::string_view> listed;
  std::map<std::string_view, std::set<std::string_view>> sites_by_edge;
  for (const Site& site : sites) {
    if (regions.contains(site.name)) continue;
    listed.insert(site.name);
    for (const std::string& edge : site.nodes) sites_by_edge[edge].insert(site.name);
  }
  std::vector<Host> placed = hosts;
  for (Host& host : placed) {
    const std::set<std::string_view>& its = sites_by_edge[host.name];
    if (host.role != Role::kEdge || its.contains(host.site)) continue;
    if (!its.empty() || listed.contains(host.site))
      host.site = its.empty() ? host.name : *its.begin();
  }
  return placed;
}

Rights::Site Rights::region_as_site(const std::string& region) const {
  Site site{region};
  for (const Host& host : hosts) {
    if (host.role == Role::kEdge && host.region == region) site.nodes.push_back(host.name);
  }
  return site;
}

std::vector<std::string> Rights::leave_sites(const std::string& edge) {
  std::vector<std::string> left;
  const std::set<std::string_view> regions = regions_of(hosts);
  for (Site& site : sites) {
    if (!regions.contains(site.name) && std::erase(site.nodes, edge) > 0) left.push_back(site.name);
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

const Rights::Match* Rights::find_match(std::string_view name) const {
  const auto found = std::ranges::find(matches, name, &Match::name);
  return found != matches.end() ? &*found : nullptr;
}

std::vector<std::string> Rights::edges_of(const std::string& holder) const {
  std::vector<std::string> edges;
  Names(*this).for_each_edge(holder, [&](const std::string& edge) { edges.push_back(edge); });
  return edges;
}

std::map<std::string, std::vector<std::string>> Rights::holders_by_edge() const {
  std::set<std::string> holders;
  for (const Grant& held : grants) holders.insert(held.holders.begin(), held.holders.end());
  for (const MatchGrant& held : match_grants)
    holders.insert(held.holders.begin(), held.holders.end());
  std::map<std::string, std::vector<std::string>> by_edge;
  for (const Names names(*this); const std::string& holder : holders) {
    names.for_each_edge(holder, [&](const std::string& edge) { by_edge[edge].push_back(holder); });
  }
  return by_edge;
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
  for (const Group& group : groups) {
    if (is_for_takers(group.name)) continue;
    lines += fmt::format("the group {} is {}\n", group.name, fmt::join(group.members, ", "));
  }
  for (const TrustedClock& clock : trusted_clocks) {
    lines += fmt::format("the clock of {} is trusted\n", clock.node);
  }
  for (const Match& match : matches) {
    lines += fmt::format("the match {} is on {}{}{}\n", match.name, fmt::join(match.feeds, ", "),
                         period_text(match.period),
                         match.period.has_end() ? "" : " until `lockstep end`");
  }
  for (const Grant& held : grants) {
    lines +=
        fmt::format("the feed {} is granted to {}{}{}\n", held.feed, fmt::join(held.holders, ", "),
                    period_text(held.period),
                    held.exceptions.empty() ? "" : ", but for what was withdrawn at the same time");
  }
  for (const MatchGrant& held : match_grants) {
    lines +=
        fmt::format("the match {} is granted to {}\n", held.match, fmt::join(held.holders, ", "));
  }
  return grants.empty() && match_grants.empty() ? lines + "no feed is granted to anyone\n" : lines;
}

struct RightsIndex::Table {
  struct Holder {
    std::vector<std::tuple<std::string, Period, GrantExceptions>> feeds;
    /// By their places in the table.
    std::vector<bool> matches;
    /// Of its feeds, and its matches' names.
    Digest digest{};

    [[nodiscard]] Digest digest_by(std::span<const Rights::Match> planned) const {
      std::vector<std::string> names;
      std::vector<Period> periods;
      for (const auto& [name, period, exceptions] : feeds) {
        names.push_back(name);
        periods.push_back(period);
      }
      for (size_t place = 0; place < matches.size(); ++place) {
        if (matches[place]) names.push_back(planned[place].name);
      }
      return digest_of(pack(names, periods));
    }
  };
  struct Edge {
    std::vector<const Holder*> holders;
    Duration lag{};

    [[nodiscard]] bool has_match(size_t place) const {
      return std::ranges::any_of(holders, [place](const Holder* holder) {
        return !holder->matches.empty() && holder->matches[place];
      });
    }
  };

  std::map<std::string, Holder> holders;
  /// By feed: the place of each of its matches, and what a right to it lasts for.
  std::map<std::string, std::vector<std::pair<size_t, Period>>, std::less<>> matches;
  std::unordered_map<std::string, size_t> places;
  std::unordered_map<NodeId, Edge> edges;
  /// It has only what is granted to everyone, as all the others have too.
  Edge stranger;

  [[nodiscard]] const Edge& find(NodeId id) const {
    const auto found = edges.find(id);
    return found != edges.end() ? found->second : stranger;
  }
  /// Such a grant is what the withdrawal of one of a match's feeds leaves of the others.
  [[nodiscard]] bool is_that_of_a_match(std::string_view feed, const Period& period) const {
    const auto found = matches.find(feed);
    return found != matches.end() &&
           std::ranges::count(std::views::values(found->second), period) > 0;
  }
};

RightsIndex::RightsIndex(const Rights& rights, Latencies latencies)
    : latencies_(std::move(latencies)) {
  auto table = std::make_shared<Table>();
  auto& places = table->places;
  for (size_t place = 0; const Rights::Match& match : rights.matches) {
    for (const std::string& feed : match.feeds)
      table->matches[feed].emplace_back(place, match.right());
    places[match.name] = place++;
  }
  for (const Rights::Grant& held : rights.grants) {
    for (const std::string& name : held.holders)
      table->holders[name].feeds.emplace_back(held.feed, held.period, held.exceptions);
  }
  for (const Rights::MatchGrant& held : rights.match_grants) {
    const auto place = places.find(held.match);
    for (const std::string& name : held.holders) {
      std::vector<bool>& granted = table->holders[name].matches;
      granted.resize(rights.matches.size());
      if (place != places.end()) granted[place->second] = true;
    }
  }
  for (auto& [name, holder] : table->holders) holder.digest = holder.digest_by(rights.matches);
  if (const auto all = table->holders.find(std::string(kEvery)); all != table->holders.end())
    table->stranger.holders = {&all->second};
  const auto change = [&table](const std::string& edge, const auto& how) {
    for (const NodeId id : ids_with_key_of(edge))
      how(table->edges.try_emplace(id, table->stranger).first->second);
  };
  for (const Names names(rights); const auto& named : table->holders) {
    if (named.first == kEvery) continue;
    names.for_each_edge(named.first, [&](const std::string& name) {
      change(name, [&](Table::Edge& edge) { edge.holders.push_back(&named.second); });
    });
  }
  for (const Rights::Host& host : rights.hosts) {
    if (host.lag > 0ns) change(host.name, [&](Table::Edge& edge) { edge.lag = host.lag; });
  }
  table_ = std::move(table);
}

RightsIndex RightsIndex::with(Latencies latencies) const {
  RightsIndex copy = *this;
  copy.latencies_ = std::move(latencies);
  return copy;
}

Duration RightsIndex::latency_of(std::string_view feed) const {
  const auto found = latencies_.find(feed);
  return found != latencies_.end() ? found->second : 0ns;
}

bool RightsIndex::has_any(NodeId edge, std::string_view feed, bool with_tail,
                          const auto& suits) const {
  const Table::Edge& known = table_->find(edge);
  const auto latency = latencies_.find(feed);
  const Duration tail = with_tail && latency != latencies_.end()
                            ? latency->second + kAfterLastFrame + known.lag
                            : 0ns;
  const auto suits_grant = [&](Period period) {
    if (tail > 0ns && period.has_end() && table_->is_that_of_a_match(feed, period))
      period.until += tail;
    return suits(period);
  };
  for (const Table::Holder* holder : known.holders) {
    for (const auto& [name, period, exceptions] : holder->feeds) {
      if ((name == feed || name == kEvery) && !exceptions.leave_out(edge, feed) &&
          suits_grant(period))
        return true;
    }
  }
  const auto matches = table_->matches.find(feed);
  if (matches == table_->matches.end()) return false;
  return std::ranges::any_of(matches->second, [&](const auto& match) {
    const auto& [place, right] = match;
    return known.has_match(place) && suits(Period{right.from, right.until + tail});
  });
}

bool RightsIndex::covers(NodeId edge, std::string_view feed, UtcTime captured) const {
  const auto latency = latencies_.find(feed);
  const auto has_it = [&](const Period& period) {
    return period == Period{} || period.contains(captured);
  };
  return has_any(edge, feed, false, has_it) &&
         (latency == latencies_.end() ||
          allows(edge, feed, captured + latency->second + kLetGoBefore));
}

bool RightsIndex::allows(NodeId edge, std::string_view feed, std::optional<UtcTime> date) const {
  return has_any(edge, feed, true, [&](const Period& period) {
    return !date || period == Period{} || period.contains(*date);
  });
}

bool RightsIndex::allows_some(NodeId edge, std::string_view feed, Period period) const {
  const auto overlaps = [&](const Period& held) { return held.overlaps(period); };
  if (feed != kEvery) return has_any(edge, feed, true, overlaps);
  std::set<std::string> feeds = timed_feeds(edge);
  for (const Table::Holder* holder : table_->find(edge).holders) {
    for (const auto& [name, held, exceptions] : holder->feeds) feeds.insert(name);
  }
  return std::ranges::any_of(
      feeds, [&](const std::string& name) { return has_any(edge, name, true, overlaps); });
}

bool RightsIndex::allows_all(NodeId edge, std::string_view feed, Period period) const {
  return has_any(edge, feed, true, [&](const Period& held) { return held.covers(period); });
}

std::set<std::string> RightsIndex::timed_feeds(NodeId edge) const {
  std::set<std::string> feeds;
  for (const Table::Holder* holder : table_->find(edge).holders) {
    for (const auto& [name, period, exceptions] : holder->feeds) {
      if (name != kEvery && period != Period{}) feeds.insert(name);
    }
    if (holder->matches.empty()) continue;
    const auto is_granted = [holder](const auto& match) { return holder->matches[match.first]; };
    for (const auto& [name, matches] : table_->matches) {
      if (std::ranges::any_of(matches, is_granted)) feeds.insert(name);
    }
  }
  return feeds;
}

bool RightsIndex::depends_on_date(NodeId edge, std::string_view feed) const {
  return !has_any(edge, feed, false, [](const Period& period) { return period == Period{}; }) &&
         allows(edge, feed, std::nullopt);
}

std::vector<Period> RightsIndex::periods(NodeId edge, std::string_view feed) const {
  std::set<Period> all;
  has_any(edge, feed, false, [&all](const Period& period) {
    all.insert(period);
    return false;
  });
  std::vector<Period> joined;
  for (const Period& period : all) {
    if (joined.empty() || joined.back().until < period.from) joined.push_back(period);
    joined.back().until = std::max(joined.back().until, period.until);
  }
  return joined;
}

std::vector<Period> RightsIndex::grants_of_feed(NodeId edge, std::string_view feed) const {
  std::vector<Period> all;
  for (const Table::Holder* holder : table_->find(edge).holders) {
    for (const auto& [name, period, exceptions] : holder->feeds) {
      if ((name == feed || name == kEvery) && !exceptions.leave_out(edge, feed))
        all.push_back(period);
    }
  }
  return all;
}

Digest RightsIndex::digest_of_grants(NodeId edge) const {
  std::vector<Digest> digests;
  for (const Table::Holder* holder : table_->find(edge).holders) {
    digests.push_back(holder->digest);
    for (const auto& [name, period, exceptions] : holder->feeds) {
      if (!exceptions.empty()) digests.push_back(digest_of(pack(name, edge, period, exceptions)));
    }
  }
  return digest_of(pack(digests));
}

bool RightsIndex::has_match(NodeId edge, const std::string& match) const {
  const auto place = table_->places.find(match);
  return place != table_->places.end() && table_->find(edge).has_match(place->second);
}

}  // namespace lockstep
