#include "app/status/quiet_sites.h"

#include "app/config/opening_hours.h"
#include "core/control/decisions.h"
#include "core/control/mutes.h"
#include "core/host/check_in.h"

namespace lockstep {

QuietSites::QuietSites(const Snapshot::Tournament& tournament, UtcTime date) {
  if (!tournament.decisions) return;
  for (const auto& [name, mute] : mutes_in(tournament.decisions->facts(), date))
    reasons_.emplace(name, "muted");
  if (!tournament.decisions->table()) return;
  // Thousands of sites share a few texts.
  std::map<std::string_view, bool> is_closed;
  for (const auto& [site, text] : tournament.decisions->table()->opening_hours) {
    const auto [known, is_new] = is_closed.try_emplace(text);
    if (is_new) {
      const std::optional<OpeningHours> hours = OpeningHours::parse(text);
      known->second = hours && !hours->is_open(date);
    }
    if (known->second) reasons_.emplace_hint(reasons_.end(), site, "closed");
  }
}

QuietSites::QuietSites(const Snapshot& feed) : QuietSites(feed.tournament, feed.tournament.date) {
  if (feed.tournament.attendance) add_those_without_use(feed);
}

// A host that has died since is told of by its other feeds.
void QuietSites::add_those_without_use(const Snapshot& feed) {
  const AttendanceSheet& sheet = *feed.tournament.attendance;
  std::set<std::string_view> hosts;
  for (size_t host = 0; host < sheet.rows.size(); ++host) {
    if (sheet.rows[host].last.output_states.find(OutputStates::kNotDrawn, feed.own.feed))
      hosts.insert(sheet.plan->hosts[host].name);
  }
  if (hosts.empty()) return;
  for (const SiteView& site : feed.cluster.sites) {
    const auto has_no_use = [&](size_t host) {
      return hosts.contains(feed.cluster.nodes[host].summary->name);
    };
    // Twins that differ are a mistake, and the site has lost its protection.
    if (std::ranges::all_of(site.hosts, has_no_use)) reasons_.emplace(site.name, kHasNoUse);
  }
}

std::string_view QuietSites::why(std::string_view site) const {
  const auto found = reasons_.find(site);
  return found != reasons_.end() ? found->second : "";
}

std::string_view QuietSites::why(const NodeSummary& node) const {
  const std::string_view own = why(node.name);
  return own.empty() && node.role == Role::kEdge ? why(node.site()) : own;
}

}  // namespace lockstep
