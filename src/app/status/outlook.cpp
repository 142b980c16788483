#include "app/status/outlook.h"

#include "app/status/quiet_sites.h"
#include "core/control/decisions.h"

namespace lockstep {
namespace {

using enum Readiness;
using Match = Rights::Match;

/// A match stays this long after its end, for the timeline.
constexpr Duration kKeptAfterEnd = 1h;

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

std::vector<const Match*> current_matches(const Rights& plan, UtcTime date) {
  std::vector<const Match*> all;
  for (const Match& match : plan.matches) {
    if (match.period.until + kKeptAfterEnd > date) all.push_back(&match);
  }
  std::ranges::stable_sort(all, {}, [](const Match* match) { return match->period.from; });
  std::set<std::string_view> has_next;
  std::vector<const Match*> current;
  for (const Match* match : all) {
    const size_t before = has_next.size();
    if (match->period.from > date) has_next.insert(match->feeds.begin(), match->feeds.end());
    if (match->period.from <= date || has_next.size() > before) current.push_back(match);
  }
  return current;
}

/// The making of one Outlook.
class SiteJudge {
 public:
  SiteJudge(const std::vector<const Snapshot*>& feeds, const Outlook& outlook)
      : tournament_(feeds.front()->tournament),
        outlook_(outlook),
        hosts_(*outlook.hosts),
        judge_(*tournament_.attendance, progress_of(tournament_.decisions->position()),
               tournament_.attendance_at) {
    for (const Snapshot* feed : feeds) feeds_[feed->own.feed] = &feed->own;
  }

  std::vector<Verdict> verdicts(const MatchOutlook& one) {
    if (one.sites->empty()) return {};
    const UtcTime date = std::max(one.match->period.from, tournament_.date);
    find_rates(date);
    Duration latency{};
    for (const NodeStatus* feed : feeds_of(*one.match)) {
      if (feed->latency > 0ns && (latency == 0ns || feed->latency < latency))
        latency = feed->latency;
    }
    std::vector<Verdict> all;
    all.reserve(one.sites->size());
    for (const EntitledSite& site : *one.sites) {
      Verdict& verdict = all.emplace_back(of_site(site, *one.match, latency));
      verdict.is_quiet =
          verdict.readiness != kReady && (is_quiet(site, tournament_.date) || is_quiet(site, date));
    }
    return all;
  }

 private:
  bool is_quiet(const EntitledSite& site, UtcTime date) {
    return !quiet_.try_emplace(date, tournament_, date).first->second.why(site.name).empty();
  }

  /// Those that this source has.
  [[nodiscard]] std::vector<const NodeStatus*> feeds_of(const Match& match) const {
    std::vector<const NodeStatus*> own;
    for (const std::string& name : match.feeds) {
      if (const auto feed = feeds_.find(name); feed != feeds_.end()) own.push_back(feed->second);
    }
    return own;
  }

  /// Each host's line has to carry all the matches that are on at once.
  void find_rates(UtcTime date) {
    if (std::exchange(rates_at_, date) == date) return;
    bps_.assign(hosts_.size(), 0);
    for (const MatchOutlook& one : outlook_.matches) {
      if (!one.match->period.contains(date)) continue;
      for (const NodeStatus* feed : feeds_of(*one.match)) {
        for (const EntitledSite& site : *one.sites) {
          for (const size_t host : site.hosts)
            bps_[host] += has(hosts_[host].feeds, feed->feed) ? feed->feed_bps : 0;
        }
      }
    }
  }

  /// A site plays if any of its hosts does, and is at risk unless all would.
  [[nodiscard]] Verdict of_site(const EntitledSite& site, const Match& match,
                                Duration latency) const {
    Verdict verdict;
    Readiness best = kNotReady;
    for (const size_t host : site.hosts) {
      Verdict own = judge_.of_edge(host, {latency, bps_[host]});
      for (const std::string& feed : match.feeds) {
        Verdict way_out = judge_.of_way_out(host, feed, match, tournament_.decisions->rights());
        if (way_out.readiness < own.readiness) own = std::move(way_out);
      }
      best = std::max(best, own.readiness);
      verdict.readiness = std::min(verdict.readiness, own.readiness);
      if (own.readiness != kReady)
        verdict.why += (verdict.why.empty() ? "" : "; ") + hosts_[host].name + ' ' + own.why;
    }
    if (best != kNotReady) verdict.readiness = std::max(verdict.readiness, kAtRisk);
    return verdict;
  }

  const Snapshot::Tournament& tournament_;
  const Outlook& outlook_;
  const std::vector<Rights::Host>& hosts_;
  ReadinessJudge judge_;
  std::map<std::string_view, const NodeStatus*> feeds_;
  std::map<UtcTime, QuietSites> quiet_;
  /// By host, at `rates_at_`.
  std::vector<double> bps_;
  std::optional<UtcTime> rates_at_;
};

}  // namespace

size_t MatchOutlook::count(Readiness readiness) const {
  return std::ranges::count(verdicts, readiness, &Verdict::readiness);
}

const Verdict* MatchOutlook::verdict_of(std::string_view site) const {
  const auto found = std::ranges::lower_bound(*sites, site, {}, &EntitledSite::name);
  return found != sites->end() && found->name == site ? &verdicts[found - sites->begin()] : nullptr;
}

const MatchOutlook* next_match_of(const Snapshot& feed) {
  if (!feed.outlook) return nullptr;
  const auto found = std::ranges::find_if(feed.outlook->matches, [&](const MatchOutlook& one) {
    return one.match->period.from > feed.tournament.date && has(one.match->feeds, feed.own.feed);
  });
  return found != feed.outlook->matches.end() ? &*found : nullptr;
}

const OutlookMaker::Sites& OutlookMaker::sites_of(const Match& match, const RightsIndex& rights) {
  Sites& known = sites_[&match];
  if (known) return known;
  std::map<std::string, std::vector<size_t>> hosts_by_site;
  for (size_t place = 0; place < hosts_->size(); ++place) {
    const Rights::Host& host = (*hosts_)[place];
    const auto takes = [&](const std::string& feed) {
      return has(host.feeds, feed) &&
             rights.allows_some(node_id(host.name), feed, match.own_time());
    };
    if (host.role == Role::kEdge && std::ranges::any_of(match.feeds, takes))
      hosts_by_site[host.site.empty() ? host.name : host.site].push_back(place);
  }
  const auto sites = std::make_shared<std::vector<EntitledSite>>();
  for (auto& [name, hosts] : hosts_by_site) sites->push_back({name, std::move(hosts)});
  return known = sites;
}

std::shared_ptr<const Outlook> OutlookMaker::review(const std::vector<const Snapshot*>& feeds) {
  static const auto kNoSites = std::make_shared<const std::vector<EntitledSite>>();
  const Snapshot::Tournament& tournament = feeds.front()->tournament;
  if (!tournament.attendance || tournament.attendance->rows.empty()) return nullptr;
  if (std::exchange(plan_, tournament.attendance->plan) != tournament.attendance->plan) {
    hosts_ = std::make_shared<std::vector<Rights::Host>>(plan_->placed_hosts());
    sites_.clear();
  }
  const auto outlook = std::make_shared<Outlook>(plan_, hosts_);
  for (const Match* match : current_matches(*plan_, tournament.date)) {
    const bool is_over = match->period.until <= tournament.date;
    outlook->matches.push_back(
        {match, is_over ? kNoSites : sites_of(*match, tournament.decisions->rights())});
  }
  SiteJudge judge(feeds, *outlook);
  for (MatchOutlook& one : outlook->matches) one.verdicts = judge.verdicts(one);
  return outlook;
}

}  // namespace lockstep
