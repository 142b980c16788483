#include "lab/rights/model.h"

#include <algorithm>

namespace lockstep::lab::rights {
namespace {

std::set<Sale> less(std::set<Sale> all, const std::set<Sale>& some) {
  std::erase_if(all, [&](const Sale& sale) { return some.contains(sale); });
  return all;
}

bool is_sold(const Plan& plan, const std::set<Sale>& sales, const std::string& site,
             const std::string& feed) {
  return std::ranges::any_of(sales, [&](const Sale& sale) {
    return plan.sites_of(sale.holder).contains(site) && plan.feeds_of(sale).contains(feed);
  });
}

}  // namespace

Names Plan::sites_of(const std::string& holder) const {
  if (groups.contains(holder)) return groups.at(holder);
  Names names;
  for (const auto& [name, site] : sites) {
    if (holder == "*" || holder == name || holder == site.region) names.insert(name);
  }
  return names;
}

Names Plan::feeds_of(const Sale& sale) const {
  if (sale.match == kNoMatch) return {sale.feed};
  return matches.contains(sale.match) ? matches.at(sale.match).feeds : Names{};
}

Minute Tournament::end_of(int match) const {
  const Match& own = plan.matches.at(match);
  if (ends.contains(match)) return ends.at(match);
  if (own.until != kEndless) return own.until;
  Minute end = kEndless;
  for (const auto& [number, next] : plan.matches) {
    const auto is_shared = [&](const std::string& feed) { return own.feeds.contains(feed); };
    if (next.from > own.from && std::ranges::any_of(next.feeds, is_shared))
      end = std::min(end, next.from);
  }
  return end;
}

bool Tournament::covers(const Sale& sale, const std::string& feed, Minute at) const {
  if (!plan.feeds_of(sale).contains(feed)) return false;
  if (sale.match == kNoMatch) return sale.from <= at && at < sale.until;
  return plan.matches.at(sale.match).from <= at && at < end_of(sale.match);
}

bool Tournament::has(const std::string& site, const std::string& feed, Minute at) const {
  return std::ranges::any_of(sales, [&](const Sale& sale) {
    return covers(sale, feed, at) && plan.sites_of(sale.holder).contains(site);
  });
}

bool Tournament::edge_has(const std::string& edge, const std::string& feed, Minute at) const {
  return std::ranges::any_of(plan.sites, [&](const auto& site) {
    return (site.second.edges.contains(edge) || site.second.hubs.contains(edge)) &&
           has(site.first, feed, at);
  });
}

std::string Tournament::language_of(const std::string& taker, const std::string& feed) const {
  const auto found = languages.find({taker, feed});
  return found != languages.end() ? found->second : "";
}

std::set<Sale> Tournament::granted() const { return less(sales, plan.sales); }
std::set<Sale> Tournament::withdrawn() const { return less(plan.sales, sales); }

std::map<int, Minute> Tournament::ends_kept_in(const Tournament& later, Minute now) const {
  std::map<int, Minute> kept_ends;
  for (const auto& [number, match] : later.plan.matches) {
    if (!plan.matches.contains(number) || match.until != plan.matches.at(number).until) continue;
    const Minute end = end_of(number);
    if (match.from < end && (ends.contains(number) || (end <= now && later.end_of(number) != end)))
      kept_ends[number] = end;
  }
  return kept_ends;
}

Tournament Tournament::under(const Plan& next, bool keeps_commands, Minute now) const {
  Tournament later{next, keeps_commands ? less(next.sales, withdrawn()) : next.sales};
  for (const Sale& sale : keeps_commands ? granted() : std::set<Sale>{}) {
    const bool holder_stays = sale.holder == "*" || next.groups.contains(sale.holder) ||
                              !next.sites_of(sale.holder).empty();
    if (holder_stays && !next.feeds_of(sale).empty()) later.sales.insert(sale);
  }
  later.ends = ends_kept_in(later, now);
  for (const auto& [right, language] : languages) {
    const auto& [taker, feed] = right;
    if (next.sites.contains(taker) && !is_sold(next, next.sales, taker, feed))
      later.languages[right] = language;
  }
  for (const Sale& sale : next.sales) {
    if (!next.languages.contains(sale.holder)) continue;
    for (const std::string& feed : next.feeds_of(sale))
      later.languages[{sale.holder, feed}] = next.languages.at(sale.holder);
  }
  return later;
}

}  // namespace lockstep::lab::rights
