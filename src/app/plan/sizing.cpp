#include "app/plan/sizing.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/plan/plan_rights.h"
#include "core/base/taker_name.h"

namespace lockstep {
namespace {

/// Headers, parity and repairs, at the default latency.
constexpr double kWire = 1.3;
/// A copy on a long, lossy path costs more. Relays that do not get one attach below those that do.
constexpr double kWireToRelay = 1.6;
constexpr size_t kRelaysOfSource = 2;
constexpr Duration kMonth = 30 * 24h;

/// A rate that changes as rights begin and end.
class Demand {
 public:
  void add(const Period& period, double bps) {
    steps_[period.from] += bps;
    steps_[period.until] -= bps;
  }
  void add(const Demand& other, double share) {
    for (const auto& [date, step] : other.steps_) steps_[date] += step * share;
  }

  [[nodiscard]] double peak() const {
    double bps = 0;
    double most = 0;
    for (const auto& [date, step] : steps_) most = std::max(most, bps += step);
    return most;
  }
  [[nodiscard]] double bytes_before(UtcTime end) const {
    double bits = 0;
    for (const auto& [date, step] : steps_) bits += step * to_seconds(std::max(end - date, 0ns));
    return bits / 8;
  }

 private:
  std::map<UtcTime, double> steps_;
};

using Servers = std::vector<const PlannedHost*>;

class Sizer {
 public:
  Sizer(const Plan& plan, UtcTime date) : plan_(plan), rights_(table_to_sign(plan)), date_(date) {
    std::optional<UtcTime> first;
    for (const Rights::Match& match : plan.matches) {
      const UtcTime rights_begin = match.period.from - Rights::Match::kLead;
      if (match.period.until > date) first = std::min(first.value_or(rights_begin), rights_begin);
    }
    month_begins_ = std::max(date, first.value_or(date));
    for (const PlannedHost& host : plan.hosts) {
      if (host.role == Role::kRelay) relays_.push_back(&host);
    }
  }

  std::vector<LineLoad> loads() && {
    for (const PlannedHost& host : plan_.hosts) {
      if (host.role == Role::kEdge) add_edge(host);
    }
    std::vector<LineLoad> all;
    for (const PlannedHost& host : plan_.hosts) {
      if (host.role == Role::kEdge) continue;
      const Demand usual = demand_on(host, relays_);
      LineLoad& load = all.emplace_back(load_of(host.name, true, usual, host.uplink_bps));
      for (const PlannedHost* dead : relays_) {
        Servers living = relays_;
        std::erase(living, dead);
        if (dead != &host)
          load.after_failure_bps = std::max(load.after_failure_bps, demand_on(host, living).peak());
      }
    }
    std::ranges::move(of_edges_, std::back_inserter(all));
    return all;
  }

 private:
  [[nodiscard]] LineLoad load_of(const std::string& host, bool is_uplink, const Demand& demand,
                                 std::optional<double> stated_bps) const {
    const double bytes =
        demand.bytes_before(month_begins_ + kMonth) - demand.bytes_before(month_begins_);
    return {host, is_uplink, demand.peak(), demand.peak(), stated_bps, bytes};
  }

  /// An encoder may run between matches, so a right counts for all of its time.
  [[nodiscard]] Demand demand_of(const std::string& holder, const std::string& feed) const {
    Demand demand;
    const auto rate = plan_.rates_bps.find(feed);
    if (rate == plan_.rates_bps.end()) return demand;
    for (const Period& period : rights_.periods(node_id(holder), feed)) {
      if (period.until > date_)
        demand.add({std::max(period.from, date_), period.until}, rate->second * kWire);
    }
    return demand;
  }

  void add_edge(const PlannedHost& edge) {
    Demand in;
    for (const std::string& feed : edge.feeds) {
      if (std::ranges::count(edge.unused_feeds, feed) > 0) continue;
      const Demand one = demand_of(edge.name, feed);
      in.add(one, 1);
      of_feeds_[feed].add(one, 1);
      for (const Period& period : rights_.periods(node_id(edge.name), feed))
        wanted_[feed].insert(period);
    }
    of_regions_[edge.region].add(in, 1);
    of_edges_.push_back(load_of(edge.name, false, in, edge.downlink_bps));
    if (edge.takers.empty()) return;
    Demand out;
    for (const auto& [site, feeds] : edge.takers) {
      for (const std::string& feed : feeds)
        out.add(demand_of(taker_name(site, edge.name), feed), 1);
    }
    of_edges_.push_back(load_of(edge.name, true, out, edge.uplink_bps));
  }

  /// Either source may come to lead every feed of its own.
  [[nodiscard]] Demand demand_on_source(const PlannedHost& source, size_t relays) const {
    Demand demand;
    for (const auto& [feed, bps] : plan_.rates_bps) {
      if (std::ranges::count(source.feeds, feed) == 0 || !wanted_.contains(feed)) continue;
      if (relays == 0) demand.add(of_feeds_.at(feed), 1);
      const auto copies = static_cast<double>(std::min(relays, kRelaysOfSource));
      UtcTime counted = date_;
      for (const Period& period : wanted_.at(feed)) {
        if (period.until <= counted) continue;
        demand.add({std::max(period.from, counted), period.until}, bps * kWireToRelay * copies);
        counted = period.until;
      }
    }
    return demand;
  }

  /// A region's edges share its relays by their uplinks, or all relays if it has none.
  [[nodiscard]] Demand demand_on(const PlannedHost& server, const Servers& relays) const {
    if (server.role == Role::kSource) return demand_on_source(server, relays.size());
    Demand demand;
    for (const auto& [region, wanted] : of_regions_) {
      Servers near = relays;
      if (std::ranges::count(near, region, &PlannedHost::region) > 0)
        std::erase_if(near, [&](const PlannedHost* relay) { return relay->region != region; });
      if (std::ranges::count(near, &server) == 0) continue;
      const bool are_stated = std::ranges::all_of(
          near, [](const auto* relay) { return relay->uplink_bps.has_value(); });
      const auto weight = [=](const PlannedHost& relay) {
        return are_stated ? *relay.uplink_bps : 1;
      };
      double all = 0;
      for (const PlannedHost* relay : near) all += weight(*relay);
      demand.add(wanted, weight(server) / all);
    }
    return demand;
  }

  const Plan& plan_;
  RightsIndex rights_;
  UtcTime date_;
  UtcTime month_begins_;
  Servers relays_;
  // What all edges draw.
  std::map<std::string, Demand> of_regions_;
  std::map<std::string, Demand> of_feeds_;
  /// By feed, the times in which some edge has a right to it.
  std::map<std::string, std::set<Period>> wanted_;
  std::vector<LineLoad> of_edges_;
};

std::string mbps(std::optional<double> bps) {
  return bps ? fmt::format("{:.1f}", *bps / 1e6) : "-";
}

std::string some_of(const std::vector<std::string>& names) {
  return names.size() == 1 ? names.front()
                           : fmt::format("{} and {} more", names.front(), names.size() - 1);
}

}  // namespace

std::vector<LineLoad> loads_of(const Plan& plan, UtcTime date) {
  return plan.rates_bps.empty() ? std::vector<LineLoad>{} : Sizer(plan, date).loads();
}

std::string table_of_loads(const std::vector<LineLoad>& loads) {
  if (loads.empty()) return {};
  constexpr std::string_view kRow = "{:<5}{:>12}{:>17}{:>12}{:>15}  ";
  std::vector<std::string> rows;
  std::map<std::string, std::vector<std::string>> hosts;
  double bytes_out = 0;
  for (const LineLoad& load : loads) {
    const std::string row = fmt::format(
        kRow, load.is_uplink ? "out" : "in", mbps(load.peak_bps), mbps(load.after_failure_bps),
        mbps(load.stated_bps), fmt::format("{:.0f}", std::max(load.bytes_in_month, 0.0) / 1e9));
    if (!hosts.contains(row)) rows.push_back(row);
    hosts[row].push_back(load.host);
    bytes_out += load.is_uplink ? load.bytes_in_month : 0;
  }
  std::string table =
      fmt::format(kRow, "line", "peak Mbps", "after a failure", "stated", "GB in 30 days") +
      "hosts\n";
  for (const std::string& row : rows) table += row + some_of(hosts[row]) + '\n';
  return table + fmt::format("These are estimates. All hosts send at most {:.0f} GB in 30 days.\n",
                             bytes_out / 1e9);
}

std::vector<std::string> warn_of_loads(const Plan& plan, const std::vector<LineLoad>& loads) {
  std::map<std::string, std::vector<std::string>> hosts;
  for (const std::string& feed : plan.feeds) {
    if (!loads.empty() && !plan.rates_bps.contains(feed))
      hosts["the loads leave out what has no `rate`"].push_back(feed);
  }
  for (const LineLoad& load : loads) {
    if (!load.lacks_reserve()) continue;
    hosts[fmt::format("{} of {} Mbps cannot carry {} Mbps{}",
                      load.is_uplink ? "an uplink" : "a downlink", mbps(load.stated_bps),
                      mbps(load.is_short() ? load.peak_bps : load.after_failure_bps),
                      load.is_short() ? "" : " once a relay has died")]
        .push_back(load.host);
  }
  std::vector<std::string> warnings;
  warnings.reserve(hosts.size());
  for (const auto& [words, names] : hosts) warnings.push_back(words + ": " + some_of(names));
  return warnings;
}

}  // namespace lockstep
