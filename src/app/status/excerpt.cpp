#include "app/status/excerpt.h"

#include "app/status/wording.h"

namespace lockstep {
namespace {

/// As many as the wall's list of the worst edges holds.
constexpr size_t kWorstByEachReading = 12;

/// Those of web/wall/readings.js. A lower value is worse.
using Reading = double (*)(const NodeView&);
constexpr std::array<Reading, 6> kReadings{
    [](const NodeView& edge) {
      return edge.summary->parent ? -to_ms(edge.summary->parent->round_trip) : 0;
    },
    [](const NodeView& edge) {
      return edge.summary->parent ? -std::fmax(edge.summary->parent->loss, 0.0) : 0;
    },
    [](const NodeView& edge) { return to_ms(edge.summary->time_to_spare.value_or(kForever)); },
    [](const NodeView& edge) { return -to_ms(edge.summary->lowest_latency.value_or(0s)); },
    [](const NodeView& edge) { return -to_ms(edge.summary->clock.estimated_error); },
    [](const NodeView& edge) { return -static_cast<double>(edge.tally.in_match.frames_missed); }};

void list_worst(const ClusterSnapshot& cluster, Reading reading, std::vector<bool>& is_listed) {
  std::vector<std::pair<double, size_t>> values;
  for (size_t site = 0; site < cluster.sites.size(); ++site) {
    for (const size_t host : cluster.sites[site].hosts) {
      if (cluster.nodes[host].delivers()) values.emplace_back(reading(cluster.nodes[host]), site);
    }
  }
  const std::span worst(values.data(), std::min(values.size(), kWorstByEachReading));
  std::ranges::nth_element(values, values.begin() + std::ssize(worst));
  for (const auto& [value, site] : worst) is_listed[site] = true;
}

/// How much a site needs a look. The higher go first, and one with nothing set is left out.
struct Claim {
  bool is_named = false;
  bool is_found = false;
  Severity severity = Severity::kInfo;

  auto operator<=>(const Claim&) const = default;
};

std::vector<bool> highest(const std::vector<Claim>& claims, size_t most) {
  std::vector<size_t> order;
  for (size_t site = 0; site < claims.size(); ++site) {
    if (claims[site] > Claim{}) order.push_back(site);
  }
  std::ranges::stable_sort(order, std::greater{}, [&](size_t site) { return claims[site]; });
  order.resize(std::min(order.size(), most));
  std::vector<bool> is_listed(claims.size());
  for (const size_t site : order) is_listed[site] = true;
  return is_listed;
}

}  // namespace

std::vector<bool> Excerpt::choose(const ClusterSnapshot& cluster,
                                  const std::vector<Severity>& severities, bool with_worst) const {
  std::vector<bool> is_listed(cluster.sites.size(), true);
  if (cluster.sites.size() <= most) return is_listed;
  std::vector<Claim> claims(cluster.sites.size());
  for (size_t index = 0; index < claims.size(); ++index) {
    const SiteView& site = cluster.sites[index];
    claims[index].severity = severities[index];
    for (const size_t place : site.hosts) {
      const NodeSummary& host = *cluster.nodes[place].summary;
      claims[index].is_named |= !name.empty() && (site.name == name || host.name == name);
      claims[index].is_found |=
          !find.empty() && mentions({site.name, host.name, host.region}, find);
    }
  }
  is_listed = highest(claims, most);
  for (const Reading reading : std::span(kReadings).first(with_worst ? kReadings.size() : 0))
    list_worst(cluster, reading, is_listed);
  return is_listed;
}

void Excerpt::cut(Json& feed) const {
  Json& sites = feed["sites"];
  if (sites.size() <= most) return;
  std::vector<Claim> claims;
  for (const Json& site : sites) {
    const std::string severity = site.value("severity", "");
    claims.push_back(
        {false, !find.empty() && mentions({site.value("name", ""), site.value("region", "")}, find),
         severity == "error"     ? Severity::kError
         : severity == "warning" ? Severity::kWarning
                                 : Severity::kInfo});
  }
  const std::vector<bool> is_listed = highest(claims, most);
  Json kept = Json::array();
  for (size_t site = 0; site < is_listed.size(); ++site) {
    if (is_listed[site]) kept.push_back(std::move(sites[site]));
  }
  sites = std::move(kept);
}

}  // namespace lockstep
